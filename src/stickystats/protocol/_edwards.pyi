def create_table(coordinates: bytes, is_base: bool, /) -> bytes:
    """Return multiples of the curve point whose x and y are `coordinates`, little-endian."""

def add_multiples(base_table: bytes, key_tables: tuple[bytes, ...], scalars: bytes, /) -> bytes:
    """Return the encoding of s * base + k * key, for each key.

    `scalars` has s and k for each key: little-endian, in 32 bytes each, and below 2**253.
    """

def multiply_limbs(limbs: bytes, /) -> tuple[bytes, bytes]:
    """For tests of the limb bounds. Return the limbs and the encoding of two elements' product."""
