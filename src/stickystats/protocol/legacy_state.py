"""Opens a state of version 0.6.0 or earlier, which has fields that were removed since."""

from typing import Any

import msgspec
from msgspec import inspect

LAST_LEGACY_STATE_FORMAT = 2


def remove_obsolete_fields(encoded: bytes, state_type: type) -> bytes:
    """Return the JSON `encoded` without the fields that `state_type` and its parts lack."""
    state = msgspec.json.decode(encoded)
    _remove_fields(state, inspect.type_info(state_type))
    return msgspec.json.encode(state)


def _remove_fields(value: Any, value_type: inspect.Type) -> None:
    match value, value_type:
        case _, inspect.UnionType(types=member_types):
            for member_type in member_types:
                _remove_fields(value, member_type)
        case list(), inspect.CollectionType(item_type=item_type):
            for item in value:
                _remove_fields(item, item_type)
        case dict(), inspect.DictType(value_type=item_type):
            for item in value.values():
                _remove_fields(item, item_type)
        case dict(), inspect.StructType(fields=fields):
            field_types = {field.encode_name: field.type for field in fields}
            for name in value.keys() - field_types.keys():
                del value[name]
            for name, item in value.items():
                _remove_fields(item, field_types[name])
