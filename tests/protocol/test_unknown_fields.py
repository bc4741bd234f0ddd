"""No decoder of a message, a log entry or the replicated state ignores a field."""

import pkgutil
from importlib import import_module

import msgspec
import pytest

from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol import messages
from stickystats.protocol.state_format import STATE_FORMAT, decode_state
from stickystats.site.state.model import SiteState

PACKAGES = ("consensus", "protocol", "runtime", "site", "coordinator")
# Every struct of these modules is sent or stored, as are its subclasses and its fields' types.
ENCODED_MODULES = (
    "consensus.messages",
    "coordinator.state.model",
    "coordinator.state.overview",
    "protocol.messages.fields",
    "runtime.net.connection",
    "runtime.net.rpc",
    "site.server.methods",
    "site.state.audit",
    "site.state.draws",
    "site.state.model",
)


def iterate_subclasses(base):
    for subclass in base.__subclasses__():
        yield subclass
        yield from iterate_subclasses(subclass)


def iterate_struct_classes(node):
    """`node` is a result of `msgspec.inspect`, or one of its attributes."""
    if isinstance(node, msgspec.inspect.StructType):
        yield node.cls
    if isinstance(node, msgspec.inspect.Type | msgspec.inspect.Field):
        node = msgspec.structs.astuple(node)
    if isinstance(node, tuple):
        for child in node:
            yield from iterate_struct_classes(child)


def test_every_encoded_struct_forbids_unknown_fields():
    for name in PACKAGES:
        package = import_module(f"stickystats.{name}")
        for module in pkgutil.walk_packages(package.__path__, f"{package.__name__}."):
            import_module(module.name)
    module_names = {f"stickystats.{name}" for name in ENCODED_MODULES}
    roots = [
        struct
        for struct in iterate_subclasses(msgspec.Struct)
        if struct.__module__.startswith("stickystats.")
        and any(base.__module__ in module_names for base in struct.__mro__)
    ]
    classes = set(iterate_struct_classes(msgspec.inspect.multi_type_info(roots)))
    assert {SiteState, CoordinatorState, messages.Status, messages.Roster} <= classes
    assert {item for item in classes if not item.__struct_config__.forbid_unknown_fields} == set()


def test_message_with_an_unknown_field_is_rejected():
    fields = msgspec.to_builtins(messages.Status(1, True, 0, None), builtin_types=[bytes])
    assert messages.decode_site_message(messages.encode(fields))
    with pytest.raises(msgspec.ValidationError, match="at most length"):
        messages.decode_site_message(messages.encode([*fields, True]))


@pytest.mark.parametrize("state_type", [SiteState, CoordinatorState])
def test_state_with_an_unknown_field_is_rejected(state_type):
    with pytest.raises(msgspec.ValidationError, match="unknown field `later_field`"):
        decode_state(bytes([STATE_FORMAT]) + b'{"later_field": 1}', state_type)
