def send_buffers(writes: tuple[tuple[int, bytes], ...], helper_count: int, /) -> list[int]:
    """Call `send` once for each (descriptor, data), without blocking, starting in that order.

    Return the bytes sent of each, which is 0 after an error. The descriptors must be distinct.
    At least `helper_count` threads take part, and stay until the process exits.
    """
