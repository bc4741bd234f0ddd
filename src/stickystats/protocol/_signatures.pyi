def start_batch(open_address: int, items: bytes, thread_count: int, /) -> object:
    """Start `thread_count` threads on `items`, and return a handle for `finish_batch`.

    An item is a signature (64 bytes), a message (32) and a public key (32). `open_address` is the
    address of libsodium's `crypto_sign_open`.
    """

def finish_batch(batch: object, /) -> bytes:
    """Check what no thread has started, and return one byte per item: 1 if it is valid."""
