"""The bounded part of the coordinator's replicated state. History is in `archive`."""

from bisect import bisect_left
from collections.abc import Iterable
from hashlib import sha256
from typing import Literal

import msgspec

from stickystats.migrations.coordinator.request_parts import (
    Delivery,
    LegacyFields,
    QuotaReservation,
    RecordedVotes,
    RequestForm,
)
from stickystats.migrations.coordinator.sign_on_settings import SignOnSettings
from stickystats.migrations.protocol.added_fields import Since8
from stickystats.migrations.protocol.legacy_state import FormerlyInline
from stickystats.migrations.protocol.messages import (
    CancellationLists,
    DatasetView,
    Position,
    Refusal,
    Restriction,
)
from stickystats.privacy.amounts import Unit
from stickystats.protocol.roster import Member
from stickystats.protocol.times import MILLISECONDS_PER_DAY

MAX_DETAIL_LENGTH = 4000
MAX_SITES_IN_DETAIL = 3
MAX_REQUESTERS = 1024  # Per request.
REQUESTER_OVERHEAD_BYTES = 128

QuotaLimit = int | Literal["default"] | None  # `None` is no limit.


class Outcome(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The result of a command. An admitted or already saved release has a `release_id`."""

    release_id: bytes = b""
    refusal: Refusal | None = None


class Account(msgspec.Struct, forbid_unknown_fields=True):
    charged: int = 0
    reserved: int = 0

    def __add__(self, other: "Account") -> "Account":
        return Account(self.charged + other.charged, self.reserved + other.reserved)


class QuotaAccount(Account):
    """`charged` is the most that the analyst has caused at any one site; see `quotas`."""

    roster_id: bytes = b""  # Of the latest charge.
    roster_maximum: int = 0  # As `charged`, but among the sites of that roster.
    common_charge: int = 0  # Caused at each of those sites, and not yet in the archive.
    # Versions up to 0.3.0 stored only this sum. It counts for each site that the archive lacks.
    legacy_charge: int = 0
    # By site: the deferred charges that a recovery may still add. Admission counts them.
    deferred_charges: dict[str, int] = msgspec.field(default_factory=dict)


class Identity(msgspec.Struct, forbid_unknown_fields=True):
    issuer: str
    subject: str
    link_id: bytes  # Random, so that a link which is made again has another revocation id.
    issued_ms: int = 0  # Of the ID token that last set the role.


class AnalystSession(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    analyst: str
    expires_ms: int


class Analyst(msgspec.Struct, forbid_unknown_fields=True):
    token_hash: bytes | None
    is_administrator: bool
    quota: dict[str, QuotaLimit]
    accounts: dict[str, QuotaAccount] = {}  # By dataset.
    has_default_quota: bool = False  # For the datasets that `quota` omits; otherwise no limit.
    token_expires_ms: int | None = None
    is_token_suspended: bool = False
    quota_version: int = 0  # Counts the changes of `quota`, except under `rules_version` 0.
    identity: Since8[Identity | None] = None  # See `registry.sign_on`.
    # `quota` and `has_default_quota`, while the provider's groups make this an administrator.
    quota_before_promotion: Since8[tuple[dict[str, QuotaLimit], bool] | None] = None
    # The secret of the role's revocation id: the session hash of the latest promotion, so that each
    # demotion has another id. Otherwise the hash of the first token, once that is replaced.
    promotion_id: Since8[bytes] = b""


class Site(msgspec.Struct, forbid_unknown_fields=True):
    member: Member
    authority: bytes  # Empty once the site is removed.
    event_number: int = 0
    position: Position | None = None
    datasets: dict[str, DatasetView] = {}
    unsettled_attempts: dict[int, str] = {}  # The dataset, by attempt number; see `settlement`.
    # The unsettled attempts that can never be opened. Checkpoints keep the earlier name.
    void_attempts: dict[int, None] = msgspec.field(default_factory=dict, name="sealed_attempts")
    # `authority` is empty because a rollback lost its replacement, and not by a removal.
    is_authority_lost: bool = False
    # By unsettled attempt: its payer at this site's drop, if not `UnsettledAttempt.payer`.
    unsettled_payers: dict[int, str] = {}
    archived_position: Since8[Position | None] = None  # See `recovery.archived_positions`.


class PositionSample(msgspec.Struct, forbid_unknown_fields=True):
    """See `recovery.archived_positions`."""

    log_sequence: int  # Of its latest check.
    last_attempt: int
    positions: dict[str, Position]  # By site.


class Invitation(msgspec.Struct, forbid_unknown_fields=True):
    authority: bytes
    certificate_hash: bytes
    expires_ms: int
    is_used: bool = False
    is_recorded_by_site: bool = False  # Since 0.6.0, a site saves which invitation it has used.


class Sweep(msgspec.Struct, forbid_unknown_fields=True):
    """A pass over open requests, in order of `Request.sequence`, that takes several entries."""

    next_sequence: int
    last_sequence: int

    @property
    def is_finished(self) -> bool:
        return self.next_sequence > self.last_sequence


class Dataset(msgspec.Struct, forbid_unknown_fields=True):
    lineage: bytes
    unit: Unit
    schemas: list[bytes]  # Version 1 comes first.
    roster_id: bytes
    proposed_roster_id: bytes | None = None
    network_snapshot_id: bytes | None = None  # `None` until every member has published.
    totals: dict[str, int] = {}  # Budgets, by site.
    # By site: its account, less `common_account` if it is one of `common_sites`.
    account_offsets: dict[str, Account] = msgspec.field(default_factory=dict, name="accounts")
    # By the id of a roster in use: the roster of its sites that stay, if the proposed one has more.
    transitional_roster_ids: dict[bytes, bytes] = {}
    # Most releases cost every site of the roster the same, and change only this account.
    common_account: Account = msgspec.field(default_factory=Account)
    common_sites: tuple[str, ...] = ()
    default_quota: QuotaLimit = "default"
    default_margin: Since8[int | None] = None  # `None` is automatic; see `privacy.default_margin`.
    retry_sweep: Sweep | None = None  # Over the waiting requests.
    needs_retry: bool = False  # Another such sweep must follow.
    # Until it ends, no attempt starts and no further roster becomes active.
    supersession_sweep: Sweep | None = None
    successor_roster_ids: dict[bytes, bytes] = {}  # That sweep's `transitional_roster_ids`.
    schema_aliases: dict[bytes, int] = {}  # See `schemas`.
    aliased_schemas: list[bytes] = []  # Their content, which a restored site needs.
    withdrawn_schema_versions: list[int] = []
    requested_lineage: bytes = b""  # Of a `CreateDataset` that took the sites' lineage instead.
    is_draining: bool = False  # The proposed roster is approved, and waits for decided attempts.
    inherited_release_count: int = 0  # Of those that kept a form which their network would change.
    # Dropped under a standing approval, and still in the roster that some steward approved.
    missing_sites: Since8[tuple[str, ...]] = ()
    revocation_sweeps: Since8[dict[str, Sweep]] = {}  # By analyst; see `admission.cancellation`.
    min_schema_version: Since8[int] = 1  # Of a new current network snapshot. It never decreases.
    # `proposed_roster_id` predates a rollback, whose lost entries can have replaced it.
    is_proposal_restored: Since8[bool] = False
    lost_roster_id: Since8[bytes | None] = None  # See `Gate.record_lost_roster`.

    @property
    def accounts(self) -> dict[str, Account]:
        """Return a copy of every site's account."""
        common = dict.fromkeys(self.common_sites, self.common_account)
        return {
            site: offset + common.get(site, Account())
            for site, offset in self.account_offsets.items()
        }

    is_settling: bool = False  # A site of the active roster has an unsettled attempt.
    epoch_sweep: Sweep | None = None  # From a rollback until the dataset has recovered.

    @property
    def is_open(self) -> bool:
        """A closed dataset admits no request, and starts no attempt."""
        return self.epoch_sweep is None

    @property
    def is_superseding(self) -> bool:
        """The sweep pauses while a member has no usable snapshot."""
        return self.supersession_sweep is not None and self.network_snapshot_id is not None

    @property
    def can_continue_sweep(self) -> bool:
        if self.supersession_sweep is not None:
            return self.is_superseding
        return self.needs_retry or self.retry_sweep is not None

    def list_proposed_roster_ids(self) -> list[bytes]:
        """Return the rosters that must all be approved before the proposed one is active."""
        if self.proposed_roster_id is None:
            return []
        return [self.proposed_roster_id, *dict.fromkeys(self.transitional_roster_ids.values())]


class Requester(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    analyst: str
    purpose: str
    rollback_id: bytes | None = None  # Only in checkpoints of version 0.6.0.
    is_cancelled: bool = False  # Only a payer, until its withdrawn attempt is closed.

    @property
    def size_bytes(self) -> int:
        return len(self.purpose.encode()) + REQUESTER_OVERHEAD_BYTES


def get_source_digest(source: bytes) -> bytes:
    return sha256(source).digest()


class Request(msgspec.Struct, forbid_unknown_fields=True):
    """An accepted request. `transitions` has its life.

    Only with an `attempt` does it hold budget and quota, and only then is it sent to sites.
    """

    release_id: bytes
    dataset: str
    network_snapshot_id: bytes
    definitions: tuple[bytes, ...]
    costs: dict[bytes, int]  # By statistic id, in the unit of the budgets.
    requesters: list[Requester]  # The first is the payer: its quota is held, and sites judge it.
    restrictions: tuple[Restriction, ...] = ()
    value_count: int = 0  # Per site. Used only for scheduling and for packed replies.

    sequence: int = 0  # Ascends in order of admission.
    attempt: int = 0
    supersedes: list[int] = []  # See `drops.supersession`.
    is_decided: bool = False  # A commit may have been sent for `attempt` or for `supersedes`.
    withdrawal: Refusal | None = None  # The answer, once the sites have acknowledged the abort.
    dropped_sites: tuple[str, ...] = ()  # That abort omits them; see `drops.settlement`.
    document_part_keys: list[bytes] = []  # Saved, but not yet published.

    form: FormerlyInline[RequestForm] = msgspec.field(default_factory=RequestForm)
    quota: FormerlyInline[QuotaReservation] = msgspec.field(default_factory=QuotaReservation)
    votes: FormerlyInline[RecordedVotes] = msgspec.field(default_factory=RecordedVotes)
    delivery: FormerlyInline[Delivery] = msgspec.field(default_factory=Delivery)
    legacy: FormerlyInline[LegacyFields] = msgspec.field(default_factory=LegacyFields)

    @property
    def is_legacy(self) -> bool:
        """If so, its entries must write the records that version 0.3.0 wrote for them."""
        return not self.quota.is_per_site

    @property
    def analyst(self) -> str:
        return self.requesters[0].analyst

    @property
    def active_requesters(self) -> list[Requester]:
        """Return those who have not cancelled. Without any, the release is no longer pending."""
        return [requester for requester in self.requesters if not requester.is_cancelled]

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.definitions))

    @property
    def body_size_bytes(self) -> int:
        return sum(map(len, self.definitions), len(self.form.source))

    def list_sizes(self) -> list[tuple[str, int]]:
        """Return the size in bytes of each part, with the analyst whose share it takes."""
        payer, *others = self.requesters
        sizes = [(payer.analyst, self.body_size_bytes + payer.size_bytes)]
        if others or self.legacy.sources:
            sizes += [(item.analyst, item.size_bytes) for item in others]
            sizes += [(analyst, len(source)) for source, analyst in self.legacy.sources.items()]
        return sizes

    def copy(self, **changes: object) -> "Request":
        """Unlike `msgspec.structs.replace`, it shares no part with the original."""
        names = ("form", "quota", "votes", "delivery", "legacy")
        parts = {name: msgspec.structs.replace(getattr(self, name)) for name in names}
        return msgspec.structs.replace(self, **parts | changes)

    def copy_without_attempt(self) -> "Request":
        request = self.copy(attempt=0, supersedes=[], document_part_keys=[])
        request.quota = QuotaReservation(is_per_site=self.quota.is_per_site)
        request.votes, request.is_decided, request.withdrawal = RecordedVotes(), False, None
        return request

    def merge_requesters(self, other: "Request") -> None:
        """Answer those who wait for `other` too. The payer stays."""
        self.requesters = list(dict.fromkeys(self.requesters + other.active_requesters))
        analysts = {requester.analyst for requester in other.active_requesters}
        self.delivery.deferred_cancellations = tuple(
            name for name in self.delivery.deferred_cancellations if name not in analysts
        )
        self.delivery.key_groups = self.delivery.key_groups + other.delivery.key_groups
        for analyst, call_ids in other.delivery.call_ids.items():
            self.delivery.add_call_ids(analyst, call_ids)
        self.form.has_margin |= other.form.has_margin
        self.delivery.personal_refusals = (
            self.delivery.personal_refusals | other.delivery.personal_refusals
        )
        for requester in self.active_requesters:
            self.delivery.personal_refusals.pop(requester.analyst, None)


class Session(msgspec.Struct, forbid_unknown_fields=True):
    """The outcomes that one API process may still ask for again."""

    floor: int = 0
    outcomes: dict[int, Outcome] = {}


class Rollback(msgspec.Struct, forbid_unknown_fields=True):
    """What has happened since the latest restore of a backup or override of the quorum."""

    needs_id: bool = True  # Until the next `StartIncarnation` changes `rollback_id`.
    are_sites_suspended: bool = True  # Until the operator's `ConfirmSites`.
    last_attempt: int | None = None  # The last one that was started before the lost entries.
    changed_rosters: list[str] = []  # Only for `legacy.repair`.
    removed_sites: list[str] = []  # Those that the restore's `ConfirmSites` has removed.


class ColdStart(msgspec.Struct, forbid_unknown_fields=True):
    """See `recovery.cold_start`."""

    cold_start_id: bytes
    unchecked_sites: list[str]
    skipped_ranges: list[tuple[int, int]] = []  # Only in checkpoints of version 0.6.0.
    has_rollback_id: bool = False  # A new `rollback_id` covers whatever this log has lost.
    lost_since_ms: Since8[int] = 0  # No lost entry has an earlier `time_ms`.


class CoordinatorState(msgspec.Struct, forbid_unknown_fields=True):
    is_initialized: bool = False
    time_ms: int = 0
    last_attempt: int = 0
    incarnation_term: int = 0  # The Raft term of the latest `StartIncarnation`.
    catalogue_size: int = 0
    offer_version: int = 1  # Counts changes to sites, rosters and schemas.
    analysts: dict[str, Analyst] = {}
    sign_on: Since8[SignOnSettings | None] = None
    analyst_sessions: Since8[
        dict[bytes, AnalystSession]
    ] = {}  # By the hash of a token, oldest first.
    sites: dict[str, Site] = {}
    invitations: dict[str, Invitation] = {}  # By site.
    datasets: dict[str, Dataset] = {}
    requests: dict[bytes, Request] = {}  # By release id.
    sessions: dict[bytes, Session] = {}  # By origin, least recently used first.
    keeps_legacy_charges: bool = False  # Version 0.4.0 set no `QuotaAccount.legacy_charge`.
    # Selects the rules of `apply`. It is 0 in logs of version 0.5.0 or earlier, and a leader's
    # entry raises it to `get_rules_version`, so that every entry replays with its first result.
    rules_version: int = 0
    protocol_versions: dict[str, int] = {}  # By group; see `group_versions`.
    last_request_sequence: int = 0
    unindexed_entry_count: int = 0  # Of the catalogue; see `earlier`.
    rollback: Rollback | None = None
    rollback_id: bytes = b""  # Random, and new after each rollback that this coordinator knows of.
    revocation_ids: list[bytes] = []  # Oldest first; see `revocations`.
    revocation_sweeps: dict[str, Sweep] = {}  # As in `Dataset`, up to `rules_version` 2.
    cancellations: Since8[CancellationLists] = {}  # See `recovery.repair.cancellations`.
    # Up to this number, an attempt may have been committed with no `RecordVotes` in this log:
    # by version 0.5.0 or an earlier one, or in the time that a rollback of version 0.6.0 lost.
    last_unrecorded_attempt: int = 0
    cold_start: ColdStart | None = None
    outdated_sites: list[str] = []  # From the start of an epoch until their `ConfirmSite`.
    # Those that were open at a rollback. Lost entries can have published them.
    reopened_attempts: dict[int, None] = {}
    # What remains of `cold_start` while only sites that are in no roster have yet to report.
    nonmember_check: ColdStart | None = None
    repaired_sites: list[str] = []  # Those with a `FinishRepair` in this epoch, sorted.
    awaited_sites: list[str] = []  # Absent from the latest repair, which needed their values.
    repair_failures: Since8[dict[str, str]] = {}  # By site: why a release of it stays lost.
    # Those whose reports a `ConfirmSites` has skipped. Rebooted sites' checks stay open for them.
    skipped_sites: Since8[list[str]] = []
    position_sample: Since8[PositionSample | None] = None
    last_archived_attempt: Since8[int] = 0  # Of the sample of the latest `Site.archived_position`.
    are_lost_commits_signed: bool = False  # False if version 0.6.0 can have decided any of them.
    has_skipped_check: bool = False  # A `ConfirmSites` has ended a check, and may hide a rollback.
    # The fields of a `LogPosition`; see `recovery.positions`.
    epoch: int = 0
    fence_id: bytes = b""
    log_sequence: int = 0
    log_chain_hash: bytes = b""
    # Only in checkpoints of version 0.6.0; see `legacy.rollback`.
    last_cold_start_attempt: int = 0
    unrecovered_charges: dict[str, dict[str, int]] = {}
    min_unrecovered_charges: dict[str, dict[str, int]] = {}

    def get_open_check(self) -> ColdStart | None:
        return self.cold_start or self.nonmember_check

    def is_site_unchecked(self, site: str) -> bool:
        return (check := self.get_open_check()) is not None and site in check.unchecked_sites

    def needs_report(self, site: str) -> bool:
        """Return whether the site has not reported since a cold start or a rollback."""
        return site in self.outdated_sites or self.may_reveal_rollback(site)

    def may_reveal_rollback(self, site: str) -> bool:
        """Return whether its log position is untested since a cold start."""
        return self.is_site_unchecked(site) or site in self.skipped_sites

    def is_site_recovered(self, site: str) -> bool:
        """Return whether the log has all that the site knows of the latest rollback."""
        return site not in self.outdated_sites and not self.needs_repair(site)

    def needs_repair(self, site: str) -> bool:
        index = bisect_left(self.repaired_sites, site)
        return self.epoch > 0 and self.repaired_sites[index : index + 1] != [site]

    def select_suspended_sites(self, sites: Iterable[str]) -> set[str]:
        """Return those that get no call until their report or repair is logged."""
        if not (self.outdated_sites or self.get_open_check() or self.skipped_sites or self.epoch):
            return set()
        return {site for site in sites if self.needs_report(site) or self.needs_repair(site)}

    def list_revoked_requesters(self, dataset_name: str) -> list[str]:
        """Return the analysts whose open requests on the dataset a sweep has yet to cancel."""
        dataset = self.datasets.get(dataset_name)
        return [*self.revocation_sweeps, *(dataset.revocation_sweeps if dataset else ())]

    def record_reopened_attempts(self) -> None:
        attempts = (request.attempt for request in self.requests.values())
        self.reopened_attempts |= dict.fromkeys(filter(None, attempts))

    def predates_rollback(self, request: Request) -> bool:
        """Only in logs of version 0.6.0: whether lost entries can have ended `request`."""
        needs_id = self.rollback is not None and self.rollback.needs_id
        return self.rules_version == 1 and (
            needs_id or request.legacy.rollback_id != self.rollback_id
        )

    def may_have_sent_commit(self, request: Request) -> bool:
        """Return whether any leader can have sent a commit of its attempt or of a predecessor."""
        if self.rules_version >= 2:
            return request.is_decided
        is_unrecorded = min((request.attempt, *request.supersedes)) <= self.last_unrecorded_attempt
        return bool(request.votes.signatures) or is_unrecorded or not self.rules_version


def select_later_dates(site_times_ms: dict[str, int], time_ms: int) -> dict[str, int]:
    """Return the times on a later day than `time_ms`. A period cap follows the site's own date."""
    next_day_ms = (time_ms // MILLISECONDS_PER_DAY + 1) * MILLISECONDS_PER_DAY
    return {site: item for site, item in site_times_ms.items() if item >= next_day_ms}


def describe_sites(details: list[str]) -> str:
    hidden_count = len(details) - MAX_SITES_IN_DETAIL
    suffix = f"; and {hidden_count} more sites" if hidden_count > 0 else ""
    return "; ".join(details[:MAX_SITES_IN_DETAIL]) + suffix


class Refused(Exception):
    """Raised by a command before it changes anything."""

    def __init__(self, code: str, detail: str, sites: tuple[str, ...] = ()) -> None:
        super().__init__(detail)
        # A refusal is replicated, and a longer detail would make its checkpoint undecodable.
        self.refusal = Refusal(code, detail[:MAX_DETAIL_LENGTH], sites)
