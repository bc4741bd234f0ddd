"""The queries by which either side reads what it has lost in a rollback."""

from typing import Annotated, Literal

import msgspec

from stickystats.protocol.messages.decisions import DecisionRecord
from stickystats.protocol.messages.fields import (
    CallId,
    Digest,
    Message,
    Name,
    Number,
    Position,
    RestrictedIds,
    Text,
)
from stickystats.protocol.messages.status import DatasetOffer, DatasetView
from stickystats.protocol.roster import MAX_MEMBERS, Roster

# With "recovery", the cursor is the id of a request for a repair, which the query polls.
Section = Literal["view", "open", "catalogue", "recovery"]


class ReleaseOrigin(Message, frozen=True):
    """What a restored site needs for its audit trail and its period cap."""

    release_id: bytes  # Empty for charges that belong to no release.
    attempt: Number = 0
    time_ms: Number = 0  # When every site had voted; 0 if unknown.
    analyst: Name = ""
    purpose: Text = ""
    decision: DecisionRecord | None = None  # Versions up to 0.8.0 recorded none.


class ChargedStatistics(Message, frozen=True):
    """The statistics of one release, on the site's own `snapshot`."""

    dataset: Name
    snapshot: Name
    definitions: tuple[bytes, ...]
    origin: ReleaseOrigin | None = None
    restricted_ids: RestrictedIds = ()
    roster_id: bytes = b""  # Set with `origin`.


class ChargedDraws(Message, frozen=True):
    """The draws of any number of releases on the site's own `snapshot`, without definitions."""

    dataset: Name
    snapshot: Name
    drawn_ids: bytes  # Concatenated; see `list_drawn_ids`.
    costs: tuple[str, ...]  # One per id, as in its definition, such as "rho=0.1".


class UsedNetwork(Message, frozen=True):
    """A network snapshot on which the site has prepared a release."""

    dataset: Name
    roster_version: Number
    snapshots: Annotated[dict[Name, str], msgspec.Meta(max_length=MAX_MEMBERS)]  # By site.
    roster_id: Digest | None = None  # Version 0.3.0 logged none.


class HistoryQuery(Message, frozen=True, tag=16):
    """A site asks for one page of what the coordinator has recorded about it."""

    query_id: Number
    section: Section
    cursor: Number
    is_restoring: bool = False  # The site has stopped serving, because of a rollback.
    omits_definitions: bool = False  # "catalogue" may fill `draws` instead of `charges`.


class HistoryPage(Message, frozen=True, tag=16):
    """Section "view" fills `views` and `offers`, with the rosters that the site had pinned."""

    position: Position | None
    query_id: Number
    charges: tuple[ChargedStatistics, ...] = ()
    cursor: Number = 0  # Where the next page starts.
    is_last: bool = True
    views: dict[Name, DatasetView] = msgspec.field(default_factory=dict)
    offers: dict[Name, DatasetOffer] = msgspec.field(default_factory=dict)
    problems: tuple[Text, ...] = ()  # As in `RepairReport`.
    rollback_id: CallId = b""  # As in `Acknowledgement`.
    rosters: tuple[Roster, ...] = ()  # Those of `charges`.
    notices: tuple[Text, ...] = ()  # What no further repair can recover.
    draws: tuple[ChargedDraws, ...] = ()
    epoch: Number = 0  # The coordinator's.


class RecoveryQuery(Message, frozen=True, tag=17):
    """The coordinator's leader asks for something that a rollback lost; see `recovery`."""

    position: Position | None
    query_id: CallId
    body: bytes


class RecoveryAnswer(Message, frozen=True, tag=17):
    position: Position
    query_id: CallId
    body: bytes
