"""The limits, field types and parts that several messages share."""

import zlib
from typing import Annotated

import msgspec

from stickystats.protocol.roster import MAX_MEMBERS
from stickystats.query.limits import MAX_STATISTICS

LEADER_NONCE_BYTES = 8
NETWORK_DIGEST_BYTES = 32  # Every encoded `NetworkSnapshot` is longer.
VOTE_SIGNATURE_BYTES = 16
SHORT_DIGEST_BYTES = 16
MAX_BATCH_ATTEMPTS = 256
MAX_BODY_BYTES = 16 * 2**20  # Of a call, once it is decompressed.
MAX_SEALED_BYTES = 1_000_000  # Fits the largest release under the largest roster.
# A call or reply up to this size is sent on a second connection too.
MAX_COPIED_BYTES = 16_000
# The limit for a sealed reply to a collector, whose link is busy.
MAX_COPIED_COLLECTOR_BYTES = 4000
REVOCATION_ID_BYTES = 16
MAX_REVOCATION_IDS = 16_384  # The coordinator and every site keep this many of the latest.

Number = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
OptionalDigest = Annotated[bytes, msgspec.Meta(max_length=32)]  # Empty if there is none.
ShortDigest = Annotated[bytes, msgspec.Meta(max_length=SHORT_DIGEST_BYTES)]
# One statistic id per definition, or none if a site draws the definitions themselves.
RestrictedIds = Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_STATISTICS)]
AttemptNumbers = Annotated[tuple[Number, ...], msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS)]
CallId = Annotated[bytes, msgspec.Meta(max_length=32)]
# Random for each leader of a site. Unlike a term, it is not used again after a rollback.
LeaderNonce = Annotated[bytes, msgspec.Meta(max_length=LEADER_NONCE_BYTES)]
Name = Annotated[str, msgspec.Meta(max_length=200)]
Amount = Annotated[str, msgspec.Meta(pattern=r"\A[0-9]{1,30}(\.[0-9]{1,25})?\Z")]
RevocationIds = Annotated[
    tuple[Annotated[bytes, msgspec.Meta(max_length=REVOCATION_ID_BYTES)], ...],
    msgspec.Meta(max_length=MAX_REVOCATION_IDS),
]
Text = Annotated[str, msgspec.Meta(max_length=8192)]

COORDINATOR_GROUP = "coordinator"
# The vote on an attempt that was aborted because of another site's refusal.
ABORTED = "aborted"


class Message(msgspec.Struct, array_like=True, frozen=True, gc=False, forbid_unknown_fields=True):
    """Base of all wire types. Fields are positional, and fixed once a type is released."""


class Refusal(Message, frozen=True):
    code: Name
    detail: Text
    sites: tuple[Name, ...] = ()
    earlier: tuple[Digest, Digest] | None = None  # Release and network snapshot of a saved answer.
    is_charged: bool = False  # The release was decided, and has no document.


class Position(Message, frozen=True):
    """A point in a site's hash-chained ledger. Only that site can make or check `signature`."""

    sequence: Number
    chain_hash: Digest
    signature: Digest


class LogPosition(Message, frozen=True):
    """A point in the coordinator's hash-chained log. Only it can make or check `signature`."""

    epoch: Number
    fence_id: ShortDigest  # New at each cold start and each epoch.
    sequence: Number
    chain_hash: ShortDigest
    signature: ShortDigest = b""


class NetworkSnapshot(Message, frozen=True):
    """Every site's snapshot id, in roster order."""

    roster_id: Digest
    snapshots: tuple[str, ...]


class Restriction(Message, frozen=True):
    """The statistics that `sites` draw for a release, since their snapshots have an older schema.

    Each id is that of a definition, or of its restriction to that schema; see
    `query.statistics.restriction`.
    """

    sites: Annotated[tuple[Name, ...], msgspec.Meta(max_length=MAX_MEMBERS)]
    statistic_ids: RestrictedIds


def get_restricted_ids(restrictions: tuple[Restriction, ...], site: str) -> tuple[bytes, ...]:
    for restriction in restrictions:
        if site in restriction.sites:
            return restriction.statistic_ids
    return ()


def get_collector(collectors: tuple[str, ...], site: str) -> str:
    """Return the replica that gets the sealed reply of `site`, or "" for the caller."""
    return collectors[zlib.crc32(site.encode()) % len(collectors)] if collectors else ""


REUSED_REFUSAL = Refusal("site_policy", "the attempt number belongs to another release")
REPLACED_ROSTER_REFUSAL = Refusal(
    "site_policy",
    "a later roster has replaced this one; if a rollback of the coordinator lost that change, "
    "the operator must repeat it, as `network repair` describes",
)
