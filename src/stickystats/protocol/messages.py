"""Messages between the coordinator and the sites.

Each side treats the other's messages as untrusted. No message has a size or a content that depends
on a site's records, except `Committed.sealed`, whose size is fixed by the requests of its batch.
"""

import logging
import zlib
from typing import Annotated, Literal

import msgspec
import zstandard

from stickystats.privacy.amounts import Unit
from stickystats.protocol.roster import MAX_MEMBERS, Roster
from stickystats.query.identity import hash_fields
from stickystats.query.limits import MAX_STATISTICS
from stickystats.versions import BASE_PROTOCOL_VERSION

logger = logging.getLogger(__name__)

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
NumberRanges = tuple[tuple[Number, Number], ...]  # Ascending; first and last number of each.
Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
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


class Policy(Message, frozen=True):
    """A steward's limits on one dataset. Amounts are in the unit of the budget."""

    is_paused: bool = False
    statistic_cap: Amount | None = None
    period_cap: Amount | None = None
    period_days: Annotated[int, msgspec.Meta(ge=1, le=366)] = 30
    forbidden_columns: tuple[Name, ...] = ()
    blocked_analysts: tuple[Name, ...] = ()
    requires_purpose: bool = False
    pooled_max_colluding: Annotated[int, msgspec.Meta(ge=0, lt=MAX_MEMBERS)] | None = None
    pooled_roster_id: Digest | None = None  # The roster that `pooled_max_colluding` refers to.


class SnapshotView(Message, frozen=True):
    as_of: Name | None
    schema_version: Number
    binding: Digest  # Keyed digest of the snapshot id and its fingerprint.
    is_retired: bool
    encrypted_fingerprint: bytes = b""  # Only the site can decrypt it, after a rollback.
    missing_schema_digest: bytes = b""  # Set while `schema_version` is 0, after a restore.
    missing_tables: tuple[Name, ...] = ()  # The event tables that its export lacks.


class DatasetView(Message, frozen=True):
    """What a site tells the coordinator about one dataset."""

    lineage: bytes
    total: Amount
    policy: Policy
    roster_ids: tuple[Digest, ...]
    current_snapshot: Name | None
    snapshots: dict[Name, SnapshotView]
    schema_count: Number = 1  # The schema versions that the steward has approved.
    # Of those versions, in the site's order. Empty in events of version 0.5.0 or earlier.
    schema_digests: tuple[Digest, ...] = ()
    unit: Unit | None = None
    # These return to the site after a rollback. The coordinator does not read them.
    erasure_count: Number = 0
    publication_ids: tuple[bytes, ...] = ()
    withdrawal_id: bytes = b""
    total_signature: bytes = b""
    lost_spending: Amount = "0"
    published_ms: Number = 0
    change_ids: dict[str, tuple[bytes, ...]] = msgspec.field(default_factory=dict)  # By setting.
    settings_signature: bytes = b""


class SchemaRange(Message, frozen=True):
    """Asks for the part of an encoded schema that starts at `offset`."""

    dataset: Name
    digest: Digest
    offset: Number


class SchemaPart(Message, frozen=True):
    range: SchemaRange
    content: bytes  # Empty if the sender lacks the schema.


class DatasetOffer(Message, frozen=True):
    """What the coordinator asks a site's steward to approve."""

    unit: Unit
    schemas: tuple[bytes, ...]  # Empty in a message: the site fetches them by `schema_digests`.
    rosters: tuple[Roster, ...]  # The active roster, then any proposed and transitional ones.
    schema_digests: tuple[Digest, ...] = ()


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


class ReleaseRequest(Message, frozen=True):
    attempt: Number
    release_id: Digest
    # An encoded `NetworkSnapshot`, or its digest. A site postpones a digest that it does not know.
    network_snapshot: Annotated[bytes, msgspec.Meta(max_length=2**20)]
    definitions: tuple[bytes, ...]
    analyst: Name
    purpose: Text
    supersedes: Annotated[tuple[Number, ...], msgspec.Meta(max_length=4096)] = ()
    schema_version: Number = 0  # The coordinator's, under which `definitions` are canonical.
    # Those of `Votes.signatures` that the coordinator has logged for this attempt or for
    # `supersedes`. A site that lost its vote in a rollback finds its own among them.
    vote_signatures: bytes = b""
    requires_charged_draws: bool = False  # The request must cost the site nothing more.
    restrictions: Annotated[tuple[Restriction, ...], msgspec.Meta(max_length=MAX_MEMBERS)] = ()


class Prepare(Message, frozen=True, tag=1):
    dataset: Name
    floor: Number  # Every attempt of this dataset with a lower number is closed.
    requests: Annotated[tuple[ReleaseRequest, ...], msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS)]
    # By the digest of a schema: the coordinator's first version that has all of its values.
    schema_versions: dict[Digest, Number] = msgspec.field(default_factory=dict)
    time_ms: Number = 0  # Unix time at the coordinator, in case the site's clock is behind.

    @property
    def attempts(self) -> tuple[int, ...]:
        return tuple([request.attempt for request in self.requests])


class EarlierPayer(Message, frozen=True):
    """`analyst` pays for a draw at `sites`, since that analyst's attempt was decided first."""

    analyst: Name
    statistic_id: Digest  # As drawn; see `Restriction`.
    sites: Annotated[tuple[Name, ...], msgspec.Meta(max_length=MAX_MEMBERS)]  # Empty for all.


class Decision(Message, frozen=True):
    """What a site records with a commit, and returns after a rollback of the coordinator."""

    payer: Name
    earlier_payers: tuple[EarlierPayer, ...] = ()
    # Each schema digest and site count from which the release kept its definitions through a drop.
    inherited_contexts: tuple[tuple[Digest, Number], ...] = ()
    supersedes: tuple[Number, ...] = ()  # As in `ReleaseRequest`.
    signature: ShortDigest = b""  # The coordinator's, also over attempt number and release id.

    def get_payer(self, site: str, statistic_id: bytes) -> str:
        for earlier in self.earlier_payers:
            if earlier.statistic_id == statistic_id and site in (earlier.sites or (site,)):
                return earlier.analyst
        return self.payer


class Commit(Message, frozen=True, tag=2):
    dataset: Name
    attempts: AttemptNumbers  # Of one roster. The seal covers their releases in this order.
    # In bytes, by attempt. The values of the other attempts are sent as int64.
    packed_sizes: dict[Number, Number] = msgspec.field(default_factory=dict)
    # The coordinator replicas that get the sealed replies instead of the caller, a slice of the
    # sites each. They share the assembly of the documents.
    collectors: tuple[Name, ...] = ()
    decisions: dict[Number, Decision] = msgspec.field(default_factory=dict)  # By attempt.


def get_collector(collectors: tuple[str, ...], site: str) -> str:
    """Return the replica that gets the sealed reply of `site`, or "" for the caller."""
    return collectors[zlib.crc32(site.encode()) % len(collectors)] if collectors else ""


class Abort(Message, frozen=True, tag=3):
    dataset: Name
    attempts: AttemptNumbers
    # By attempt number. It decides an attempt that is in doubt, and affects no other.
    keeps_charge: dict[Number, bool] = msgspec.field(default_factory=dict)
    floor: Number = 0


CallBody = Prepare | Commit | Abort


class Call(Message, frozen=True, tag=1):
    """One round of one batch. Any replica of the site accepts it."""

    position: Position | None  # The latest that the coordinator has seen from this site.
    call_id: CallId  # Never used for another body.
    transmission: Number  # Counts resends. The copies of one transmission are equal.
    body: bytes  # From `encode_body`: compressed once, for every site.
    log_position: LogPosition | None = None  # A site with another `fence_id` ignores the call.


REUSED_REFUSAL = Refusal("site_policy", "the attempt number belongs to another release")


class Votes(Message, frozen=True, tag=1):
    """The vote is yes on every attempt of the call that is neither refused nor postponed."""

    refusals: Annotated[dict[Number, Refusal], msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS)]
    postponed: AttemptNumbers = ()  # The site could not compute these draws yet, and has not voted.
    # The site aborted every attempt that these supersede without a commit, so none can be opened.
    void_predecessors: AttemptNumbers = ()
    # `VOTE_SIGNATURE_BYTES` per attempt, in the order of the call. Zeros unless the vote is yes.
    signatures: Annotated[
        bytes, msgspec.Meta(max_length=MAX_BATCH_ATTEMPTS * VOTE_SIGNATURE_BYTES)
    ] = b""
    time_ms: Number = 0  # Unix time at the site, which dates its charges after a restore.


class Committed(Message, frozen=True, tag=2):
    # Empty if it was sent to one of `Commit.collectors`.
    sealed: Annotated[bytes, msgspec.Meta(max_length=MAX_SEALED_BYTES)]


class Aborted(Message, frozen=True, tag=3):
    refunded: AttemptNumbers
    # The site had committed these, which takes a rollback or the site's own drop in between. It
    # keeps their charges, and the coordinator records them.
    charged: AttemptNumbers = ()
    # A rollback may have lost the site's commit. It holds the draws until `Abort.keeps_charge`.
    in_doubt: AttemptNumbers = ()


class NotPrepared(Message, frozen=True, tag=4):
    """The answer to a commit, unless the site holds a yes vote for each of its attempts."""


class Failure(Message, frozen=True, tag=5):
    """A transient error: this copy of the call had no effect."""


Answer = Votes | Committed | Aborted | NotPrepared | Failure


class SparseFloor(Message, frozen=True):
    """Every attempt below `number`, in any dataset, is closed, except those of `open_numbers`."""

    number: Number
    open_numbers: tuple[Number, ...]


class Acknowledgement(Message, frozen=True, tag=2):
    """The coordinator leader's answer to a `Status`."""

    position: Position | None
    event_number: Number  # The latest event of this site in the coordinator's log.
    oldest_roster_versions: dict[Name, Number]
    offer_version: Number
    offers: dict[Name, DatasetOffer] | None  # Omitted if the site has `offer_version`.
    floors: dict[Name, Number] = msgspec.field(default_factory=dict)  # As `Prepare.floor`.
    # When to send the next status. Statuses that arrive together cost one wake-up.
    status_delay_ms: Annotated[int, msgspec.Meta(ge=100, le=1100)] = 1000
    schema_part: SchemaPart | None = None  # Answers `Status.schema_range`.
    revocation_ids: RevocationIds = ()  # Sent with `offers`.
    rollback_id: CallId = b""  # It changes with each rollback of the coordinator.
    sparse_floor: SparseFloor | None = None  # Answers `Status.needs_sparse_floor`.
    is_cold_start: bool = False  # The coordinator has yet to test some site's `log_position`.
    site_rollback_id: CallId = b""  # `Status.rollback_id` of the site's latest status.
    log_position: LogPosition | None = None
    # The site's, which the coordinator has tested. Only then does the site adopt a new `fence_id`.
    replaced_position: LogPosition | None = None
    # Set until the site has reported after a cold start or a rollback.
    open_attempts: tuple[Number, ...] | None = None
    protocol_version: Number = BASE_PROTOCOL_VERSION  # The one that the coordinator has logged.


class Reply(Message, frozen=True, tag=1):
    position: Position | None  # `None` only with a `Failure`.
    call_id: CallId
    answer: Answer
    leader_nonce: LeaderNonce = b""


class SiteEvent(Message, frozen=True):
    """A site's whole view after the steward action with ledger sequence `number`."""

    number: Number
    position: Position
    datasets: dict[Name, DatasetView]


# Why a site makes no new draw of a dataset, where the coordinator's ledger cannot show it.
BlockReason = Literal[
    "restoring", "data_drift", "source_unavailable", "store_missing", "budget_exhausted"
]


class Status(Message, frozen=True, tag=2):
    """Sent periodically by a site's leader to every coordinator replica."""

    term: Number
    is_serving: bool
    offer_version: Number
    event: SiteEvent | None  # Present until it is acknowledged.
    # By dataset. It shows a coordinator that was rolled back that its ledger is behind.
    charged: dict[Name, Amount] = msgspec.field(default_factory=dict)
    last_attempt: Number = 0  # The highest that the site has seen; such a coordinator skips it.
    is_routine: bool = False  # Nothing at the site waits for an acknowledgement.
    leader_nonce: LeaderNonce = b""
    event_number: Number = 0  # The site's latest.
    schema_range: SchemaRange | None = None
    lost_revocation_ids: RevocationIds = ()  # Those that the site has and the coordinator omitted.
    drifted_datasets: tuple[Name, ...] = ()  # For display only: a site decides each vote itself.
    needs_sparse_floor: bool = False  # The site remembers many attempts above a dataset's floor.
    rollback_id: CallId = b""  # The coordinator's, as the site's ledger has it.
    is_position_checked: bool = False  # An acknowledgement has shown no rollback of the site.
    log_position: LogPosition | None = None  # The latest in the site's log.
    # By committed attempt. Answers `open_attempts`, once the site has logged that `fence_id`.
    commit_proofs: dict[Number, Decision] | None = None
    protocol_version: Number = BASE_PROTOCOL_VERSION  # The one that the site has logged.
    package_version: Name = ""  # Of the site's leader. For display only.
    blocked_datasets: dict[Name, BlockReason] = msgspec.field(default_factory=dict)  # Likewise.


# With "recovery", the cursor is the id of a request for a repair, which the query polls.
Section = Literal["view", "open", "catalogue", "recovery"]


class ReleaseOrigin(Message, frozen=True):
    """What a restored site needs for its audit trail and its period cap."""

    release_id: bytes  # Empty for charges that belong to no published release.
    attempt: Number = 0
    time_ms: Number = 0  # When every site had voted; 0 if unknown.
    analyst: Name = ""
    purpose: Text = ""


class ChargedStatistics(Message, frozen=True):
    """The statistics of one release, on the site's own `snapshot`."""

    dataset: Name
    snapshot: Name
    definitions: tuple[bytes, ...]
    attempt: Number = 0  # Set if the release is open, and the site may have committed it.
    origin: ReleaseOrigin | None = None
    restricted_ids: RestrictedIds = ()
    roster_id: bytes = b""  # Set with `origin`.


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


class HistoryPage(Message, frozen=True, tag=16):
    """Section "view" fills `views` and `offers`, with the rosters that the site had pinned."""

    position: Position | None
    query_id: Number
    charges: tuple[ChargedStatistics, ...] = ()
    cursor: Number = 0  # Where the next page starts.
    is_last: bool = True
    views: dict[Name, DatasetView] = msgspec.field(default_factory=dict)
    offers: dict[Name, DatasetOffer] = msgspec.field(default_factory=dict)
    closed_ranges: dict[Name, NumberRanges] = msgspec.field(default_factory=dict)  # Of attempts.
    problems: tuple[Text, ...] = ()  # As in `RepairReport`.
    rollback_id: CallId = b""  # As in `Acknowledgement`.
    rosters: tuple[Roster, ...] = ()  # Those of `charges`.
    superseded_attempts: tuple[Number, ...] = ()  # An open request inherits their votes.
    notices: tuple[Text, ...] = ()  # What no further repair can recover.


class RecoveryQuery(Message, frozen=True, tag=17):
    """The coordinator's leader asks for something that a rollback lost; see `recovery`."""

    position: Position | None
    query_id: CallId
    body: bytes


class RecoveryAnswer(Message, frozen=True, tag=17):
    position: Position
    query_id: CallId
    body: bytes


CoordinatorMessage = Call | Acknowledgement | HistoryPage | RecoveryQuery
SiteMessage = Reply | Status | HistoryQuery | RecoveryAnswer

encode = msgspec.msgpack.Encoder().encode
_decode_body = msgspec.msgpack.Decoder(CallBody).decode
# Not thread-safe: calls are handled on the event loop only.
_compress = zstandard.ZstdCompressor(level=1).compress
_decompress = zstandard.ZstdDecompressor().decompress
decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage).decode
decode_site_message = msgspec.msgpack.Decoder(SiteMessage).decode
decode_network_snapshot = msgspec.msgpack.Decoder(NetworkSnapshot).decode
decode_roster = msgspec.msgpack.Decoder(Roster).decode
# What the decoders raise on malformed input.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def log_decode_error(sender: str, payload: bytes, error: Exception) -> None:
    # The error can quote the payload, whose length the sender controls.
    extra = {"peer": sender, "size_bytes": len(payload), "reason": str(error)[:200]}
    logger.warning("dropping an undecodable message", extra=extra)


def get_network_digest(encoded_network: bytes) -> bytes:
    return hash_fields("used network", encoded_network)


def encode_body(body: CallBody) -> bytes:
    return _compress(encode(body))


def decode_body(encoded: bytes) -> CallBody:
    try:
        size_bytes = zstandard.frame_content_size(encoded)
        if not 0 <= size_bytes <= MAX_BODY_BYTES:
            raise msgspec.DecodeError(
                f"the body of a call states {size_bytes} bytes, expected 0 to {MAX_BODY_BYTES}"
            )
        body: CallBody = _decode_body(_decompress(encoded))
    except zstandard.ZstdError as error:
        raise msgspec.DecodeError(f"invalid compressed body of a call: {error}") from None
    return body
