"""Ordinals: a scalar value as `units - column.minimum`, with null after the maximum."""

import numpy as np

from stickystats.query.schema.model import Column


def get_null_ordinal(column: Column) -> int:
    return column.maximum - column.minimum + 1


def get_ordinal_count(column: Column) -> int:
    return get_null_ordinal(column) + column.nullable


def get_ordinal_dtype(column: Column) -> np.dtype[np.unsignedinteger]:
    return np.min_scalar_type(get_null_ordinal(column))
