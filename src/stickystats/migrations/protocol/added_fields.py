"""What protocol version 8 added to released types, and how to encode those for version 7.

Decoders reject unknown fields. So a `Since8` field is omitted while it has its default, and a value
without anything new has exactly the bytes of version 0.7.0. In a positional struct, such fields
come last.
"""

from collections.abc import Iterator
from functools import cache
from typing import Annotated, Any, NamedTuple, TypeVar

import msgspec
from msgspec import inspect
from msgspec.structs import astuple

Value = TypeVar("Value")
Since8 = Annotated[Value, msgspec.Meta(extra={"protocol_version": 8})]
BASE_PROTOCOL_VERSION = 7


class _Layout(NamedTuple):
    defaults: dict[int, object]  # Of the added fields, by index.
    nested_indexes: list[int]  # Of the fields whose values can contain added fields.
    inline_indexes: list[int]  # Of the `FormerlyInline` fields.


def _has_marker(field: inspect.Field, marker: str) -> bool:
    return isinstance(field.type, inspect.Metadata) and marker in (field.type.extra or ())


def _is_added(field: inspect.Field) -> bool:
    return _has_marker(field, "protocol_version")


def _iterate_fields(value_type: inspect.Type, seen_types: set[type]) -> Iterator[inspect.Field]:
    """Yield the fields of every struct that a value of `value_type` can contain."""
    match value_type:
        case inspect.Metadata(type=inner) | inspect.CollectionType(item_type=inner):
            yield from _iterate_fields(inner, seen_types)
        case inspect.DictType(value_type=inner):
            yield from _iterate_fields(inner, seen_types)
        case inspect.UnionType(types=members) | inspect.TupleType(item_types=members):
            for member in members:
                yield from _iterate_fields(member, seen_types)
        case inspect.StructType(cls=struct_type, fields=fields) if struct_type not in seen_types:
            seen_types.add(struct_type)
            for field in fields:
                yield field
                yield from _iterate_fields(field.type, seen_types)


@cache
def find_layout(value_type: type) -> _Layout | None:
    """Return `None` unless `value_type` is a struct that has or contains an added field."""
    if not issubclass(value_type, msgspec.Struct):
        return None
    description, layout = inspect.type_info(value_type), _Layout({}, [], [])
    assert isinstance(description, inspect.StructType)
    for index, field in enumerate(description.fields):
        if _is_added(field):
            factory = field.default_factory
            layout.defaults[index] = factory() if callable(factory) else field.default
        if any(map(_is_added, _iterate_fields(field.type, set()))):
            layout.nested_indexes.append(index)
        if _has_marker(field, "was_inline"):
            layout.inline_indexes.append(index)
    return layout if any(layout) else None


def omit_added_fields(value: Any) -> Any:
    """Return what to encode in place of `value`."""
    if (layout := find_layout(value.__class__)) is None:
        if isinstance(value, (tuple, list)):
            return list(map(omit_added_fields, value))
        if isinstance(value, dict):
            return {key: omit_added_fields(item) for key, item in value.items()}
        return value
    fields, defaults, config = list(astuple(value)), layout.defaults, value.__struct_config__
    for index in layout.nested_indexes:
        if fields[index]:
            fields[index] = omit_added_fields(fields[index])
    if config.array_like:
        while (index := len(fields) - 1) in defaults and fields[index] == defaults[index]:
            fields.pop()
        return fields if config.tag is None else [config.tag, *fields]
    assert config.tag is None and not config.omit_defaults
    members: dict[str, object] = {}
    for index, (name, item) in enumerate(zip(value.__struct_encode_fields__, fields, strict=True)):
        if index in layout.inline_indexes:
            members.update(item if isinstance(item, dict) else msgspec.to_builtins(item))
        elif index not in defaults or item != defaults[index]:
            members[name] = item
    return members
