"""Describes the encoding of every type that a log, a checkpoint or a record of 0.8.0 contains.

In a checkout of 0.8.0, `PYTHONPATH=src python THIS_FILE coordinator.state site.state` wrote
`layouts-0.8.0.json`.
"""

import json
import pkgutil
import sys
from importlib import import_module

import msgspec
from msgspec import inspect


def _describe_type(node, layouts):
    if isinstance(node, inspect.Metadata):
        return _describe_type(node.type, layouts)
    if isinstance(node, inspect.StructType | inspect.NamedTupleType):
        fields = [
            f"{field.encode_name}: {_describe_type(field.type, layouts)}{_describe_default(field)}"
            for field in node.fields
        ]
        form = "array" if getattr(node, "array_like", True) else "map"
        layouts.add(f"{node.cls.__name__} {form} {getattr(node, 'tag', None)}: {'; '.join(fields)}")
        return node.cls.__name__
    if isinstance(node, inspect.UnionType):
        return " | ".join(sorted(_describe_type(member, layouts) for member in node.types))
    if isinstance(node, inspect.Type):
        arguments = [_describe_type(item, layouts) for item in msgspec.structs.astuple(node)]
        return f"{type(node).__name__}({', '.join(it for it in arguments if it != 'None')})"
    if isinstance(node, tuple):
        return f"({', '.join(_describe_type(item, layouts) for item in node)})"
    return repr(node)


def _describe_default(field):
    if field.required:
        return ""
    factory = field.default_factory
    return f" = {factory() if callable(factory) else field.default!r}"


def describe_layouts(*package_names):
    """Return one line for each struct that the packages define, and for each that those contain."""
    layouts = set()
    for name in package_names:
        package = import_module(f"stickystats.{name}")
        for module in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
            for item in vars(import_module(module.name)).values():
                is_struct = isinstance(item, type) and issubclass(item, msgspec.Struct)
                if is_struct and item.__struct_config__.forbid_unknown_fields:
                    _describe_type(inspect.type_info(item), layouts)
    return sorted(layouts)


if __name__ == "__main__":
    print(json.dumps(describe_layouts(*sys.argv[1:]), indent=0))
