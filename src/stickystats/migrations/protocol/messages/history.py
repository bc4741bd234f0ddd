"""The queries by which either side reads what it has lost in a rollback."""

from typing import Annotated

import msgspec

from stickystats.migrations.protocol.messages.fields import (
    Digest,
    Message,
    Name,
    Number,
    Text,
)
from stickystats.protocol.roster import MAX_MEMBERS


class ReleaseOrigin(Message, frozen=True):
    """What a restored site needs for its audit trail and its period cap."""

    release_id: bytes  # Empty for charges that belong to no published release.
    attempt: Number = 0
    time_ms: Number = 0  # When every site had voted; 0 if unknown.
    analyst: Name = ""
    purpose: Text = ""


class UsedNetwork(Message, frozen=True):
    """A network snapshot on which the site has prepared a release."""

    dataset: Name
    roster_version: Number
    snapshots: Annotated[dict[Name, str], msgspec.Meta(max_length=MAX_MEMBERS)]  # By site.
    roster_id: Digest | None = None  # Version 0.3.0 logged none.
