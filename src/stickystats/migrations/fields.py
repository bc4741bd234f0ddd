"""Copies a frozen state into the active types, by field name.

A field that only the active type has gets its default. One that only the frozen type has must be
listed as removed, so that no data is dropped unnoticed.
"""

from collections.abc import Mapping
from functools import cache
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

Active = TypeVar("Active", bound=msgspec.Struct)
RemovedFields = Mapping[str, tuple[str, ...]]  # By the name of the frozen type.

_get_type_info = cache(inspect.type_info)


def convert_struct(
    value: msgspec.Struct, active_type: type[Active], removed: RemovedFields
) -> Active:
    result: Active = _convert_value(value, _get_type_info(active_type), removed)
    return result


def _convert_value(value: Any, target: inspect.Type, removed: RemovedFields) -> Any:
    match target:
        case inspect.Metadata(type=inner):
            return _convert_value(value, inner, removed)
        case inspect.UnionType(types=members) if value is not None:
            # A struct is only ever in a union with `None`.
            member = next(item for item in members if not isinstance(item, inspect.NoneType))
            return _convert_value(value, member, removed)
        case inspect.StructType(cls=active_type, fields=fields):
            names = set(value.__struct_fields__)
            dropped = names.difference(active_type.__struct_fields__)
            dropped.difference_update(removed.get(type(value).__name__, ()))
            assert not dropped, f"{active_type.__name__} lacks {dropped}; list them as removed"
            return active_type(
                **{
                    field.name: _convert_value(getattr(value, field.name), field.type, removed)
                    for field in fields
                    if field.name in names
                }
            )
        case inspect.DictType(value_type=item_type):
            return {key: _convert_value(item, item_type, removed) for key, item in value.items()}
        case inspect.ListType(item_type=item_type):
            return [_convert_value(item, item_type, removed) for item in value]
        case inspect.VarTupleType(item_type=item_type):
            return tuple(_convert_value(item, item_type, removed) for item in value)
    return value
