"""Describes the encoding of every type that replicas send or store.

Run it in the checkout of a release: `PYTHONPATH=src python THIS_FILE > layouts-VERSION.json`.
"""

import json
import pkgutil
from importlib import import_module

import msgspec
from msgspec import inspect

PACKAGES = ("consensus", "protocol", "runtime", "site", "coordinator")
# Only a process of the same installation decodes these.
LOCAL_MODULES = ("coordinator.api", "coordinator.server", "protocol.document", "runtime.config")
MIN_ADDED_TAG = 100


def _iterate_subclasses(base):
    for subclass in base.__subclasses__():
        yield subclass
        yield from _iterate_subclasses(subclass)


def get_struct_name(struct):
    tag = struct.__struct_config__.tag
    return f"{struct.__module__.split('.')[1]}.{struct.__name__}" + (f" {tag}" if tag else "")


def is_added_struct(struct):
    tag = struct.__struct_config__.tag
    return isinstance(tag, int) and tag >= MIN_ADDED_TAG


def _describe_type(node):
    if isinstance(node, inspect.Metadata):
        return _describe_type(node.type)
    if isinstance(node, inspect.StructType | inspect.NamedTupleType):
        return node.cls.__name__
    if isinstance(node, inspect.UnionType):
        members = [
            member
            for member in node.types
            if not (isinstance(member, inspect.StructType) and is_added_struct(member.cls))
        ]
        return " | ".join(sorted(map(_describe_type, members)))
    if isinstance(node, inspect.Type):
        arguments = [_describe_type(item) for item in msgspec.structs.astuple(node)]
        return f"{type(node).__name__}({', '.join(arguments)})".replace(", None", ",")
    return f"({', '.join(map(_describe_type, node))})" if isinstance(node, tuple) else repr(node)


def _iterate_fields(description):
    """Yield the name and description of each field that protocol version 7 has."""
    has_added_field = False
    for field in description.fields:
        markers = getattr(field.type, "extra", None) or {}
        if "protocol_version" in markers:
            assert not field.required, field
            has_added_field = True
        elif "was_inline" in markers:
            yield from _iterate_fields(field.type.type)
        else:
            assert not (has_added_field and description.array_like), f"{field} follows Since8"
            yield field.encode_name, _describe_type(field.type) + "?" * (not field.required)


def list_structs():
    for name in PACKAGES:
        package = import_module(f"stickystats.{name}")
        for module in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
            import_module(module.name)
    prefixes, local_prefixes = (
        tuple(f"stickystats.{name}" for name in names) for names in (PACKAGES, LOCAL_MODULES)
    )
    return [
        struct
        for struct in set(_iterate_subclasses(msgspec.Struct))
        if struct.__module__.startswith(prefixes)
        and not struct.__module__.startswith(local_prefixes)
        and struct.__struct_config__.forbid_unknown_fields
    ]


def describe_struct(struct):
    """Return a list for a positional struct, and otherwise a dict."""
    description = inspect.type_info(struct)
    fields = dict(_iterate_fields(description))
    return (
        [f"{name}: {text}" for name, text in fields.items()] if description.array_like else fields
    )


def describe_layouts():
    """Return those of each name. Modules of one package can have equal names."""
    layouts = {}
    for struct in list_structs():
        layouts.setdefault(get_struct_name(struct), []).append(describe_struct(struct))
    return {name: sorted(items, key=str) for name, items in sorted(layouts.items())}


if __name__ == "__main__":
    lines = (f"{json.dumps(name)}: {json.dumps(it)}" for name, it in describe_layouts().items())
    print("{\n" + ",\n".join(lines) + "\n}")
