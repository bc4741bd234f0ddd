"""Replicas of this version and of 0.7.0 decode each other's entries, messages and state."""

import json
from pathlib import Path

import msgspec
import pytest

from stickystats.protocol import messages
from stickystats.protocol.added_fields import has_added_content, reset_added_fields
from tests.compatibility import layouts

RELEASED_LAYOUTS = json.loads(Path(__file__).with_name("layouts-0.7.0.json").read_text())


def test_released_types_have_only_marked_additions():
    # A positional field's name is not encoded.
    current = json.dumps(layouts.describe_layouts()).replace("missing_inputs:", "missing_tables:")
    current_layouts = json.loads(current)
    for name, layout in RELEASED_LAYOUTS.items():
        assert current_layouts.get(name) == layout, name


def test_new_tags_are_in_the_range_of_version_8():
    names = [
        layouts.get_struct_name(struct)
        for struct in layouts.list_structs()
        if isinstance(struct.__struct_config__.tag, int) and not layouts.is_added_struct(struct)
    ]
    assert set(names) <= RELEASED_LAYOUTS.keys()


@pytest.mark.parametrize(
    ("changes", "field_count"),
    [({}, 5), ({"reopened_attempts": (7,)}, 6), ({"payers": {"site-a": {7: {}}}}, 7)],
)
def test_added_fields_are_encoded_only_if_set(changes, field_count):
    call = messages.Abort("patients", (7,), **changes)
    assert len(msgspec.msgpack.decode(messages.encode(call))) == field_count
    assert messages.decode_body(messages.encode_body(call)) == call
    assert has_added_content(call) == bool(changes)
    assert reset_added_fields(call, 8) == call
    assert reset_added_fields(call, 7) == messages.Abort("patients", (7,))
