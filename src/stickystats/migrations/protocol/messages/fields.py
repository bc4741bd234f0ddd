"""The limits, field types and parts that several messages share."""

from typing import Annotated

import msgspec

from stickystats.protocol.roster import MAX_MEMBERS
from stickystats.query.limits import MAX_STATISTICS

NETWORK_DIGEST_BYTES = 32  # Every encoded `NetworkSnapshot` is longer.
SHORT_DIGEST_BYTES = 16
REVOCATION_ID_BYTES = 16
MAX_REVOCATION_IDS = 16_384  # The coordinator and every site keep this many of the latest.

Number = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
NumberRanges = tuple[tuple[Number, Number], ...]  # Ascending; first and last number of each.
Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
ShortDigest = Annotated[bytes, msgspec.Meta(max_length=SHORT_DIGEST_BYTES)]
# One statistic id per definition, or none if a site draws the definitions themselves.
RestrictedIds = Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_STATISTICS)]
CallId = Annotated[bytes, msgspec.Meta(max_length=32)]
Name = Annotated[str, msgspec.Meta(max_length=200)]
Amount = Annotated[str, msgspec.Meta(pattern=r"\A[0-9]{1,30}(\.[0-9]{1,25})?\Z")]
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


class EarlierPayer(Message, frozen=True):
    """`analyst` pays for a draw at `sites`, since that analyst's attempt was decided first."""

    analyst: Name
    statistic_id: Digest  # As drawn; see `Restriction`.
    sites: Annotated[tuple[Name, ...], msgspec.Meta(max_length=MAX_MEMBERS)]  # Empty for all.


NETWORK_SCHEMA_MARKER = 0  # No roster with a release has this site count.


class Decision(Message, frozen=True):
    """What a site records with a commit, and returns after a rollback of the coordinator."""

    payer: Name
    earlier_payers: tuple[EarlierPayer, ...] = ()
    # Each schema digest and site count from which the release kept its definitions through a drop.
    # The count `NETWORK_SCHEMA_MARKER` instead names the schema of its network snapshot.
    inherited_contexts: tuple[tuple[Digest, Number], ...] = ()
    supersedes: tuple[Number, ...] = ()  # As in `ReleaseRequest`, and maybe `UNPUBLISHED_MARKER`.
    signature: ShortDigest = b""  # The coordinator's, also over attempt number and release id.

    def get_payer(self, site: str, statistic_id: bytes) -> str:
        for earlier in self.earlier_payers:
            if earlier.statistic_id == statistic_id and site in (earlier.sites or (site,)):
                return earlier.analyst
        return self.payer


NO_PAYER = Decision("")


class SignedPayer(Message, frozen=True):
    """Replaces the `Decision` for one draw that a site's restore charges."""

    analyst: Name
    signature: ShortDigest  # The coordinator's, also over the site, the draw id and the cost.


SignedPayers = dict[Digest, SignedPayer]  # By draw id.


REPLACED_ROSTER_REFUSAL = Refusal(
    "site_policy",
    "a later roster has replaced this one; if a rollback of the coordinator lost that change, "
    "the operator must repeat it, as `network repair` describes",
)
