def reserve_arenas() -> None:
    """Allocate the next 32 MiB of small Python objects contiguously. Call this before imports."""

def collapse_pages() -> None:
    """Copy what was allocated since `reserve_arenas` into huge pages, if the kernel has any.

    This blocks for some milliseconds. After a later fork, each write splits its page again.
    """
