"""The parts of messages that version 0.8.0 logged or stored. Import every type from here."""

from typing import Any

import msgspec

from stickystats.migrations.protocol.added_fields import find_layout, omit_added_fields
from stickystats.migrations.protocol.messages.cancellations import *  # noqa: F403
from stickystats.migrations.protocol.messages.fields import *  # noqa: F403
from stickystats.migrations.protocol.messages.history import *  # noqa: F403
from stickystats.migrations.protocol.messages.status import *  # noqa: F403
from stickystats.protocol.roster import Roster
from stickystats.query.identity import hash_fields

_encode = msgspec.msgpack.Encoder().encode
decode_roster = msgspec.msgpack.Decoder(Roster).decode


def encode(value: Any) -> bytes:
    """A bare tuple, list or dict with added fields needs `omit_added_fields` first."""
    has_added_fields = find_layout(value.__class__) is not None
    return _encode(omit_added_fields(value) if has_added_fields else value)


def get_network_digest(encoded_network: bytes) -> bytes:
    return hash_fields("used network", encoded_network)
