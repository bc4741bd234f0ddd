"""The versioned encoding of a group's bounded state.

It is JSON because amounts are integers wider than the 64 bits that MessagePack holds.
"""

from typing import Protocol, TypeVar

import msgspec

from stickystats.migrations.protocol.added_fields import omit_added_fields
from stickystats.migrations.protocol.legacy_state import (
    LAST_LEGACY_STATE_FORMAT,
    convert_legacy_state,
)

State = TypeVar("State")

LAST_RULES_VERSION = 3
STATE_FORMAT = 4  # Also versions the records that are stored with the state.


class _State(Protocol):
    rules_version: int


def encode_state(state: _State) -> bytes:
    if state.rules_version < 3:  # A replica of version 0.7.0 may copy it.
        return bytes([LAST_LEGACY_STATE_FORMAT]) + msgspec.json.encode(omit_added_fields(state))
    return bytes([STATE_FORMAT]) + msgspec.json.encode(state)


def decode_state(encoded: bytes, state_type: type[State]) -> State:
    if encoded[0] <= LAST_LEGACY_STATE_FORMAT:
        return msgspec.json.decode(convert_legacy_state(encoded[1:], state_type), type=state_type)
    return msgspec.json.decode(memoryview(encoded)[1:], type=state_type)
