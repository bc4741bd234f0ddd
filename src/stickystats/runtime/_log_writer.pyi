class LogWriter:
    def __init__(self, directory_descriptor: int, completion_eventfd: int, /) -> None:
        """The caller keeps both descriptors open until `serve_writes` has returned."""

    def serve_writes(self) -> None:
        """Run the writes on the calling thread, without the GIL, until `stop_serving`."""

    def start_write(self, name: str, offset: int, data: bytes, /) -> None:
        """Durably create the file `name` if needed, write `data` at `offset`, and sync it.

        The eventfd is then incremented by 1, plus the errno of a failure. One write runs at a time.
        """

    def stop_serving(self) -> None:
        """Make `serve_writes` return, after the write in progress."""
