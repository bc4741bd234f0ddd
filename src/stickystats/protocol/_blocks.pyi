def encode_blocks(text: bytes, /) -> bytes:
    """Return Zstandard blocks of `text`, none marked as the last. Releases the GIL on a long text.

    They neither use nor change a frame's history of offsets, so they fit anywhere in a frame.
    """

def compute_checksum(fragments: tuple[bytes, ...], /) -> bytes:
    """Return the last field of a frame that holds `fragments`. Releases the GIL."""
