"""The versioned encoding of a group's bounded state.

It is JSON because amounts are integers wider than the 64 bits that MessagePack holds.
"""

from typing import TypeVar

import msgspec

State = TypeVar("State")

STATE_FORMAT = 5  # Also versions the records that are stored with the state.


def encode_state(state: msgspec.Struct) -> bytes:
    return bytes([STATE_FORMAT]) + msgspec.json.encode(state)


def decode_state(encoded: bytes, state_type: type[State]) -> State:
    """Only `migrations` reads the earlier formats."""
    if encoded[0] > STATE_FORMAT:
        raise ValueError(
            f"the stored state has format {encoded[0]}, but this version of stickystats reads "
            f"formats up to {STATE_FORMAT}; upgrade stickystats"
        )
    assert encoded[0] == STATE_FORMAT, f"a state of format {encoded[0]} was not migrated"
    return msgspec.json.decode(memoryview(encoded)[1:], type=state_type)
