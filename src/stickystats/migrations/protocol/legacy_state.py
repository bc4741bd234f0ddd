"""Opens a state of version 0.7.0 or earlier, which has fields that were removed or moved since."""

from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import inspect

LAST_LEGACY_STATE_FORMAT = 3

Part = TypeVar("Part")
# A struct whose fields those versions stored in the struct that now holds it.
FormerlyInline = Annotated[Part, msgspec.Meta(extra={"was_inline": True})]


def convert_legacy_state(encoded: bytes, state_type: type) -> bytes:
    """Return the JSON `encoded` with only the fields of `state_type`, each in its current part."""
    state = msgspec.json.decode(encoded)
    _convert_fields(state, inspect.type_info(state_type))
    return msgspec.json.encode(state)


def _convert_fields(value: Any, value_type: inspect.Type) -> None:
    match value, value_type:
        case _, inspect.Metadata(type=inner_type):
            _convert_fields(value, inner_type)
        case _, inspect.UnionType(types=member_types):
            for member_type in member_types:
                _convert_fields(value, member_type)
        case list(), inspect.CollectionType(item_type=item_type):
            for item in value:
                _convert_fields(item, item_type)
        case dict(), inspect.DictType(value_type=item_type):
            for item in value.values():
                _convert_fields(item, item_type)
        case dict(), inspect.StructType(fields=fields):
            field_types = {field.encode_name: field.type for field in fields}
            stored_fields = dict(value)
            for name, field_type in field_types.items():
                if isinstance(field_type, inspect.Metadata) and "was_inline" in (
                    field_type.extra or ()
                ):
                    value[name] = dict(stored_fields)
            for name in value.keys() - field_types.keys():
                del value[name]
            for name, item in value.items():
                _convert_fields(item, field_types[name])
