"""Reading a float edge at its column's scale.

The server rounds an edge up to the scale, so a rounding error could move a boundary by one unit.
"""

import math
from collections.abc import Callable
from fractions import Fraction

import msgspec

from stickystats.client.errors import InvalidRequest
from stickystats.client.resources import Dataset
from stickystats.query.schema.units import format_units

# An edge within this relative distance of a column's value is that value. See
# journal/float-edges.md for both limits.
_RELATIVE_PRECISION = Fraction(1, 10**13)
# In units of the scale. A smaller excess over a value may be an accumulated rounding error.
_MIN_DELIBERATE_OFFSET = Fraction(1, 100)
# For the check of a defined value's edge. An excess under 1e-8 over a shorter decimal is ambiguous.
_ASSUMED_SCALE = 6


class ColumnScales:
    """Caches the scales of columns, which no schema version can change."""

    def __init__(self) -> None:
        self._scales: dict[tuple[str, str], int | None] = {}

    def find_scale(
        self, get_dataset: Callable[[str], Dataset], dataset: str, column: str
    ) -> int | None:
        """Return None unless `column` is an integer or decimal column of `dataset`."""
        if (key := (dataset, column.lower())) not in self._scales:
            for name, fields in get_dataset(dataset).schema["columns"].items():
                scale = 0 if fields["type"] == "integer" else fields.get("scale")
                self._scales[dataset, name.lower()] = scale
        return self._scales.get(key)


def is_fractional_float(edge: object) -> bool:
    return isinstance(edge, float) and not edge.is_integer()


def remove_rounding_error(column: str, edge: float) -> float:
    """Round an edge of unknown scale to `_RELATIVE_PRECISION`. Raises InvalidRequest."""
    edge = float(f"{edge:.13g}")
    convert_float_edge(column, edge, _ASSUMED_SCALE)
    return edge


def convert_float_edge(column: str, edge: float, scale: int) -> msgspec.Raw:
    """Return `edge` as a JSON number with at most `scale` decimal places. Raises InvalidRequest."""
    units = Fraction(repr(edge)) * 10**scale
    if abs(units - round(units)) <= _RELATIVE_PRECISION * abs(units):
        units = round(units)
    floor, ceiling = (
        format_units(round_units(units), "decimal", scale)
        for round_units in (math.floor, math.ceil)
    )
    if 0 < units % 1 < _MIN_DELIBERATE_OFFSET:
        raise InvalidRequest(
            f"the float edge {edge!r} of column {column!r} is ambiguous: write {floor!r} if its "
            f"excess is a rounding error, or {ceiling!r} if the value {floor} belongs below the "
            f"edge. round(edge, {scale}) removes the error of computed edges"
        )
    return msgspec.Raw(ceiling.encode())
