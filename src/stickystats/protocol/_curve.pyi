from typing import NewType

Table = NewType("Table", object)

def create_table(point: bytes, window_bits: int, /) -> Table:
    """Precompute multiples of an encoded point: 61 KB for `window_bits` 4, and 492 KB for 8."""

def sum_multiples(tables: tuple[Table, ...], scalars: bytes, /) -> bytes:
    """Return the encoded a * P + b * Q for each consecutive pair of tables, concatenated.

    `scalars` has 32 little-endian bytes per table, each below 2**255. Releases the GIL.
    """
