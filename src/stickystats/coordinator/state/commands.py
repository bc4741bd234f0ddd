"""The entries of the coordinator's replicated log."""

from typing import Final

import msgspec

from stickystats.coordinator.state.sign_on_settings import SignOnSettings
from stickystats.privacy.amounts import Unit
from stickystats.protocol.library import ItemKind
from stickystats.protocol.messages import (
    Cancellation,
    DecisionRecord,
    LogPosition,
    Message,
    Position,
    Refusal,
    Restriction,
    SiteEvent,
    UsedNetwork,
)
from stickystats.protocol.roster import Member, Roster
from stickystats.versions import MIN_PROTOCOL_VERSION

# An RPC on the group port whose payload is a `Command` and its `Call`. Any replica accepts it.
SUBMIT_METHOD = "submit_command"
CALL_ID_BYTES = 16

# By dataset: an amount in the unit of its budgets, `DEFAULT_QUOTA`, or `None` for no limit.
Quota = dict[str, str | None]
DEFAULT_QUOTA: Final = "default"
# By the digest of an older schema: one restricted statistic id per definition; see `restrictions`.
IdsBySchema = dict[bytes, tuple[bytes, ...]]


class Admit(Message, frozen=True, tag=1):
    """Request a release. `definitions` are canonical under `schema_version`."""

    analyst: str
    dataset: str
    network_snapshot_id: bytes | None  # `None` is the current one.
    schema_version: int
    definitions: tuple[bytes, ...]
    costs: tuple[str, ...]  # As `format_cost`, one per definition.
    purpose: str = ""
    idempotency_key: str | None = None
    site_count: int = 0  # For which margins were resolved to costs; 0 fits any roster.
    value_count: int = 0  # Per site, over all definitions. Only for scheduling and packing.
    token_hash: bytes | None = None  # If set, it must be active when this is applied.
    columns: tuple[str, ...] = ()  # Those that the definitions read.
    # The body, if the definitions are too large for the catalogue to write them as a request.
    source: bytes = b""
    has_margin: bool = False
    restricted_ids: IdsBySchema = msgspec.field(default_factory=dict)
    inherited_release_count: int | None = None  # The dataset's, before the API searched them.
    # The schemas that `restricted_ids` were computed for. `None` if no schema needs that.
    older_schema_digests: tuple[bytes, ...] | None = None
    site_event_count: int | None = None  # Likewise; see `PooledMechanisms.may_miss_release`.
    source_digest: bytes = b""  # Of the body; see `redirects`.
    protocol_version: int = MIN_PROTOCOL_VERSION  # The earliest that can evaluate `definitions`.
    # Set without a pin, or if the API selected `network_snapshot_id` as an equivalent of one: the
    # dataset's current network snapshot at that time. See `registry.returning_rosters`.
    lookup_network_id: bytes | None = None
    # Per definition, for which its margin was resolved. Empty if all equal `site_count`.
    # See `registry.site_counts`.
    margin_site_counts: tuple[int, ...] = ()


class BindIdempotencyKey(Message, frozen=True, tag=80):
    """Stands for the `Admit` of a saved release with a new key. A key that is bound stays so."""

    idempotency_id: bytes
    request_digest: bytes
    network_snapshot_id: bytes


class CancelRelease(Message, frozen=True, tag=85):
    """Cancel the analyst's request, or every request if the analyst is an administrator."""

    analyst: str
    release_id: bytes


class RecordOutcome(Message, frozen=True, tag=81):
    """Changes nothing but the outcome of its `Call`, which the API has decided without the log."""

    release_id: bytes = b""
    refusal: Refusal | None = None


class CreateAnalyst(Message, frozen=True, tag=2):
    name: str
    token_hash: bytes
    is_administrator: bool = False
    quota: Quota = msgspec.field(default_factory=dict)
    has_default_quota: bool = False  # For the datasets that `quota` omits; otherwise no limit.
    token_expires_ms: int | None = None


class SetQuota(Message, frozen=True, tag=3):
    """Replace all quotas of an analyst."""

    name: str
    quota: Quota


class UpdateQuota(Message, frozen=True, tag=9):
    """Change the quotas of the datasets in `changes` only."""

    name: str
    changes: Quota


class SetDefaultQuota(Message, frozen=True, tag=10):
    dataset: str
    total: str | None  # As in `Quota`. With `DEFAULT_QUOTA`, it follows the smallest site budget.


class SetDefaultMargin(Message, frozen=True, tag=131):
    dataset: str
    margin: int | None  # `None` is automatic.


class RecordEquivalentNetwork(Message, frozen=True, tag=185):
    """Record an old pin's equivalent under the active roster; see `returning_rosters`."""

    dataset: str
    network_snapshot_id: bytes


class SaveItem(Message, frozen=True, tag=110):
    """Add a version of a named cohort or code set. The API has validated it."""

    kind: ItemKind
    name: str
    analyst: str
    title: str
    dataset: str
    column: str
    content: bytes  # A JSON object.


class WithdrawItem(Message, frozen=True, tag=111):
    kind: ItemKind
    name: str
    analyst: str


class SetToken(Message, frozen=True, tag=4):
    """Replace an analyst's token, or revoke it with `None`."""

    name: str
    token_hash: bytes | None
    expires_ms: int | None = None


class ConfirmToken(Message, frozen=True, tag=11):
    """Reactivate a token that the restore of a backup has suspended."""

    name: str


class ConfigureSignOn(Message, frozen=True, tag=120):
    """Enable single sign-on, or disable it with `None`. Either ends every session."""

    settings: SignOnSettings | None


class LinkIdentity(Message, frozen=True, tag=121):
    """Let `subject` of the configured issuer sign in as the analyst `name`."""

    name: str
    subject: str
    link_id: bytes  # See `Identity`.


class OpenSession(Message, frozen=True, tag=122):
    """A sign-in whose ID token, issued at `issued_ms`, the API has validated."""

    settings_id: bytes
    subject: str
    issued_ms: int
    is_administrator: bool
    session_hash: bytes
    opened_ms: int
    # These two apply only if the sign-in creates an account.
    name: str | None  # `None` without a usable name claim.
    initial_token_hash: bytes


class CloseSession(Message, frozen=True, tag=123):
    session_hash: bytes


class RemoveRole(Message, frozen=True, tag=124):
    """As `OpenSession`, for an ID token with no group that maps to a role."""

    settings_id: bytes
    subject: str
    issued_ms: int


SignOnCommand = ConfigureSignOn | LinkIdentity | OpenSession | CloseSession | RemoveRole


class RegisterSite(Message, frozen=True, tag=5):
    member: Member
    authority: bytes  # The site's own certificate authority, PEM.


class CreateDataset(Message, frozen=True, tag=6):
    """Create a dataset whose roster, version 1, is `sites`. The schema holds its name.

    With no sites, the roster is empty and has version 0.
    """

    lineage: bytes
    schema: bytes
    unit: Unit
    sites: tuple[str, ...]


class ProposeRoster(Message, frozen=True, tag=7):
    """Offer a roster. It takes effect once each member has pinned it and has a snapshot."""

    dataset: str
    sites: tuple[str, ...]


class ExtendSchema(Message, frozen=True, tag=8):
    schema: bytes


class InviteSite(Message, frozen=True, tag=20):
    """Issue the invitation of `site`, which replaces any earlier one."""

    site: str
    authority: bytes  # The issuer of the invitation's certificate, PEM.
    certificate_hash: bytes
    expires_ms: int


class RedeemInvitation(Message, frozen=True, tag=21):
    """Register a site. Repeating it with the same keys and authority changes nothing."""

    certificate_hash: bytes
    member: Member
    authority: bytes
    previous_members: tuple[Member, ...] = ()  # The public keys that the site has replaced.
    is_recorded_by_site: bool = False  # See `Invitation`.


class RemoveSite(Message, frozen=True, tag=22):
    """Revoke a site's invitation, and refuse its certificates. Its history stays."""

    site: str
    is_forced: bool = False  # Even while a roster lists it.


class UpdateSite(Message, frozen=True, tag=24):
    """Replace a site's public keys and authority. New keys propose new rosters."""

    member: Member
    authority: bytes


class ChangeRoster(Message, frozen=True, tag=23):
    """Propose a roster relative to the proposed one, or else to the active one."""

    dataset: str
    added_sites: tuple[str, ...]
    dropped_sites: tuple[str, ...]
    discards_proposal: bool = False


class RecordNetworks(Message, frozen=True, tag=17):
    """Network snapshots that a site has used, and that a rollback lost here."""

    networks: tuple[UsedNetwork, ...]


class RecordLostRevocations(Message, frozen=True, tag=40):
    """Revocations that a site has kept, and that a rollback lost here."""

    revocation_ids: tuple[bytes, ...]


class ConfirmOperatorToken(Message, frozen=True, tag=41):
    """Reactivate the suspended token of an administrator."""

    token_hash: bytes
    backup_attempt: int | None = None  # As in `ConfirmSites`.


class ConfirmSites(Message, frozen=True, tag=47):
    """Let the sites connect after a rollback, once `removed_sites` are removed."""

    removed_sites: tuple[str, ...]
    # Random, from `override-quorum`. A disk from before an earlier override raises no term.
    override_id: bytes = b""
    # From `backup restore`: the backup's `last_attempt`. Each restored replica submits the command
    # at its first start, which can be much later.
    backup_attempt: int | None = None


class RecoverDataset(Message, frozen=True, tag=42):
    lineage: bytes
    schema: bytes  # A site's first version.
    unit: Unit


class RecoverSchema(Message, frozen=True, tag=43):
    dataset: str
    schema: bytes
    may_append: bool  # As a new version, if no version has all of its values.
    version: int = 0  # If set, it is appended only as that version, even if it is known.


class RecoverRoster(Message, frozen=True, tag=44):
    roster: Roster


class CopiedDecision(Message, frozen=True):
    """What the sites of `snapshots` have committed, and a rollback lost here."""

    dataset: str
    network_snapshot_id: bytes  # Empty if it is not recorded, or the sites may have invented it.
    snapshots: dict[str, str]  # By site.
    definitions: tuple[bytes, ...]
    costs: tuple[str, ...]  # In the unit of the budgets, one per definition.
    restrictions: tuple[Restriction, ...]  # As those sites report them.
    decision: DecisionRecord  # An empty payer costs no quota.
    purpose: str
    time_ms: int
    site_times_ms: dict[str, int]  # As in `RecordedVotes`.


class CopyDecisions(Message, frozen=True, tag=48):
    positions: dict[str, Position]
    decisions: tuple[CopiedDecision, ...]


class VoidVotes(Message, frozen=True, tag=25):
    """`site` may have lost its votes on the undecided attempts, so none of them decides one."""

    site: str


class SaveDocuments(Message, frozen=True, tag=45):
    """Publish releases that were closed as unpublished."""

    positions: dict[str, Position]
    documents: dict[bytes, bytes]  # In their stored form, by release id.


class AbandonDocuments(Message, frozen=True, tag=46):
    """A site can never supply its values of these unpublished releases."""

    refusals: dict[bytes, Refusal]  # By release id.


class FinishRepair(Message, frozen=True, tag=49):
    """The log has every charge that `sites` made before `epoch`."""

    epoch: int
    sites: tuple[str, ...]
    awaited_sites: tuple[str, ...]  # As in `CoordinatorState`.
    failures: tuple[tuple[str, str], ...] = ()  # As its `repair_failures`; "" removes one.


class RecoverCancellations(Message, frozen=True, tag=310):
    """Sites have reported these, and the leader has verified their signatures."""

    cancellations: tuple[Cancellation, ...]


Command = (
    Admit
    | BindIdempotencyKey
    | CancelRelease
    | RecordOutcome
    | CreateAnalyst
    | SetQuota
    | UpdateQuota
    | SetDefaultQuota
    | SetDefaultMargin
    | RecordEquivalentNetwork
    | SaveItem
    | WithdrawItem
    | SetToken
    | ConfirmToken
    | SignOnCommand
    | RegisterSite
    | CreateDataset
    | ProposeRoster
    | ExtendSchema
    | RecordNetworks
    | RecordLostRevocations
    | ConfirmOperatorToken
    | ConfirmSites
    | RecoverDataset
    | RecoverSchema
    | RecoverRoster
    | CopyDecisions
    | VoidVotes
    | SaveDocuments
    | AbandonDocuments
    | FinishRepair
    | RecoverCancellations
    | InviteSite
    | RedeemInvitation
    | RemoveSite
    | UpdateSite
    | ChangeRoster
)


class Call(Message, frozen=True):
    """Names one call of a client, which may send several copies of it. See `calls`."""

    call_id: bytes
    copy_number: int = 0
    token_hash: bytes | None = None  # If set, it must be active when the call takes effect.


class GenesisSecret(Message, frozen=True, tag=341):
    """In a genesis file from version 0.8.0 on, and never in the log; see `commit.signatures`."""

    secret: bytes


GenesisItem = Command | GenesisSecret


class Genesis(Message, frozen=True, tag=1):
    commands: tuple[Command, ...]


class Submission(Message, frozen=True, tag=2):
    """A command from any replica's API, applied once however often it is proposed."""

    origin: bytes  # Random per process.
    sequence: int
    floor: int  # The origin no longer waits for a lower sequence.
    time_ms: int
    command: Command
    call: Call | None = None


class RecordSiteEvent(Message, frozen=True, tag=3):
    site: str
    event: SiteEvent


class RecordVotes(Message, frozen=True, tag=70):
    """Decides attempts on which every site has voted yes. No commit is sent before this."""

    call_id: bytes  # Of the prepare.
    log_sequence: int  # When that was sent; see `admission.decisions`.
    time_ms: int
    positions: dict[str, Position]
    votes: tuple[tuple[bytes, int, bytes], ...]  # Release id, attempt, and the sites' signatures.
    site_times_ms: dict[str, int] = msgspec.field(default_factory=dict)  # As in `RecordedVotes`.


class CloseAttempt(Message, frozen=True):
    release_id: bytes
    attempt: int
    positions: dict[str, Position]


class Publish(CloseAttempt, frozen=True, tag=4):
    document: bytes  # In its stored form, without the parts that precede it.
    part_keys: tuple[bytes, ...] = ()


class SaveDocumentPart(Message, frozen=True, tag=6):
    """Part of a large document. No client can read it until a `Publish` lists its `key`."""

    release_id: bytes
    attempt: int
    key: bytes
    content: bytes


class Refuse(CloseAttempt, frozen=True, tag=5):
    """Logged once every site has acknowledged the abort of an undecided attempt."""

    refusal: Refusal
    is_personal: bool = False  # It concerns the payer, and not the other requesters.


class CloseUnpublished(CloseAttempt, frozen=True, tag=7):
    """After a rollback, a site has refused to repeat its vote on a decided attempt."""


AttemptEnd = Publish | Refuse | CloseUnpublished


class CloseBatch(Message, frozen=True, tag=30):
    """Closes several attempts. `positions` stands for those of `entries`, which are empty."""

    positions: dict[str, Position]
    entries: tuple[AttemptEnd, ...]


class StartIncarnation(Message, frozen=True, tag=31):
    """See `numbering`."""

    term: int
    highest_attempt: int
    step: int
    nonce: bytes = b""  # Random per process, for `CoordinatorState.log_chain_hash`.


class RecordColdStart(Message, frozen=True, tag=50):
    """See `recovery.cold_start`."""

    cold_start_id: bytes


class StartEpoch(Message, frozen=True, tag=52):
    """A site holds `lost_position`, whose signature the leader has verified."""

    lost_position: LogPosition


class ConfirmSite(Message, frozen=True, tag=53):
    """What a site reported after it had logged `fence_id`."""

    fence_id: bytes
    site: str
    lost_revocation_ids: tuple[bytes, ...]
    event_number: int | None  # The site's latest. `None` if its own ledger may be incomplete.


class RecordGroupVersion(Message, frozen=True, tag=90):
    """The protocol version that a site, or the coordinator itself, has logged."""

    group: str
    protocol_version: int  # It decreases if the site is restored from a backup.


class ContinueSweeps(Message, frozen=True, tag=60):
    """See `admission`."""


AnyEntry = (
    Genesis
    | Submission
    | RecordSiteEvent
    | RecordVotes
    | Publish
    | SaveDocumentPart
    | Refuse
    | CloseUnpublished
    | CloseBatch
    | StartIncarnation
    | RecordColdStart
    | StartEpoch
    | ConfirmSite
    | RecordGroupVersion
    | ContinueSweeps
)

decode_entry = msgspec.msgpack.Decoder(AnyEntry).decode
decode_commands = msgspec.msgpack.Decoder(tuple[Command, ...]).decode
decode_genesis = msgspec.msgpack.Decoder(tuple[GenesisItem, ...]).decode
