import numpy as np
from numpy.typing import NDArray

_Table = NDArray[np.int64]

def format_rows(table: _Table, template: bytes, places: bytes, /) -> bytes:
    """Return a JSON array with one copy of `template` per row of the C-contiguous `table`.

    Placeholder `%` number i becomes column i divided by 10**places[i], in plain decimal notation.
    Trailing zeros after the first decimal place are dropped, and -2**63 becomes null.
    """

_Field = tuple[bytes, _Table, bytes, bytes]

def format_objects(keys: tuple[bytes, ...], first: _Field, second: _Field = ..., /) -> bytes:
    """Return `KEY:{NAME:ROWS,NAME:ROWS}` for each key, separated by commas.

    A field is a name and the arguments of `format_rows`. Each key gets an equal share of the rows.
    """
