"""The bounded part of the coordinator's replicated state. History is in `archive`."""

from bisect import bisect_left
from collections.abc import Iterable
from hashlib import sha256
from typing import Literal

import msgspec

from stickystats.coordinator.state.request_parts import (
    Delivery,
    QuotaReservation,
    RecordedVotes,
    RequestForm,
)
from stickystats.coordinator.state.sign_on_settings import SignOnSettings
from stickystats.privacy.amounts import Unit
from stickystats.protocol.messages import (
    CancellationLists,
    DatasetView,
    DecisionRecord,
    Position,
    Refusal,
    ReleaseOrigin,
    Restriction,
)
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
    quota_version: int = 0  # Counts the changes of `quota`.
    identity: Identity | None = None  # See `registry.sign_on`.
    # `quota` and `has_default_quota`, while the provider's groups make this an administrator.
    quota_before_promotion: tuple[dict[str, QuotaLimit], bool] | None = None
    # The secret of the role's revocation id: the session hash of the latest promotion, so that each
    # demotion has another id. Otherwise the hash of the first token, once that is replaced.
    promotion_id: bytes = b""


class Site(msgspec.Struct, forbid_unknown_fields=True):
    member: Member
    authority: bytes  # Empty once the site is removed.
    event_number: int = 0
    position: Position | None = None
    datasets: dict[str, DatasetView] = {}
    # `authority` is empty because a rollback lost its replacement, and not by a removal.
    is_authority_lost: bool = False
    archived_position: Position | None = None  # See `recovery.archived_positions`.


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
    # Most releases cost every site of the roster the same, and change only this account.
    common_account: Account = msgspec.field(default_factory=Account)
    common_sites: tuple[str, ...] = ()
    default_quota: QuotaLimit = "default"
    default_margin: int | None = None  # `None` is automatic; see `privacy.default_margin`.
    retry_sweep: Sweep | None = None  # Over the waiting requests.
    needs_retry: bool = False  # Another such sweep must follow.
    drop_sweep: Sweep | None = None  # From a roster change; see `admission.drops`.
    schema_aliases: dict[bytes, int] = {}  # See `schemas`.
    aliased_schemas: list[bytes] = []  # Their content, which a restored site needs.
    withdrawn_schema_versions: list[int] = []
    requested_lineage: bytes = b""  # Of a `CreateDataset` that took the sites' lineage instead.
    inherited_release_count: int = 0  # Of those that kept a form which their network would change.
    # Dropped under a standing approval, and still in the roster that some steward approved.
    missing_sites: tuple[str, ...] = ()
    revocation_sweeps: dict[str, Sweep] = {}  # By analyst; see `admission.cancellation`.
    min_schema_version: int = 1  # Of a new current network snapshot. It never decreases.
    # `proposed_roster_id` predates a rollback, whose lost entries can have replaced it.
    is_proposal_restored: bool = False
    lost_roster_id: bytes | None = None  # See `Gate.record_lost_roster`.

    @property
    def accounts(self) -> dict[str, Account]:
        """Return a copy of every site's account."""
        common = dict.fromkeys(self.common_sites, self.common_account)
        return {
            site: offset + common.get(site, Account())
            for site, offset in self.account_offsets.items()
        }

    def get_charged_amount(self, site: str) -> int:
        """As in `accounts`, without copying those of the other sites."""
        if (offset := self.account_offsets.get(site)) is None:
            return 0
        return offset.charged + (self.common_account.charged if site in self.common_sites else 0)

    epoch_sweep: Sweep | None = None  # From a rollback until the dataset has recovered.
    opened_epoch: int = 0  # The latest whose sweep has finished.
    staged_key: bytes | None = None  # Of the next one to apply; see `recovery.decisions`.

    @property
    def is_open(self) -> bool:
        """A closed dataset admits no request, and starts no attempt."""
        return self.epoch_sweep is None

    @property
    def is_dropping(self) -> bool:
        """In an epoch, lost entries can have decided any request, so the sweep pauses."""
        return self.drop_sweep is not None and self.is_open

    @property
    def can_continue_sweep(self) -> bool:
        return self.is_dropping or self.needs_retry or self.retry_sweep is not None


class Requester(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    analyst: str
    purpose: str
    is_cancelled: bool = False  # Only a payer, until its withdrawn attempt is closed.

    @property
    def size_bytes(self) -> int:
        return len(self.purpose.encode()) + REQUESTER_OVERHEAD_BYTES


def get_source_digest(source: bytes) -> bytes:
    return sha256(source).digest()


class Request(msgspec.Struct, forbid_unknown_fields=True):
    """An accepted request. `transitions` has its life.

    Only with an `attempt` is it sent to sites. It holds budget and quota until the `decision`.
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
    decision: DecisionRecord | None = None  # With one, it is charged and holds nothing.
    withdrawal: Refusal | None = None  # The answer, once the sites have acknowledged the abort.
    dropped_sites: tuple[str, ...] = ()  # That abort omits them; see `admission.drops`.
    document_part_keys: list[bytes] = []  # Saved, but not yet published.

    form: RequestForm = msgspec.field(default_factory=RequestForm)
    quota: QuotaReservation = msgspec.field(default_factory=QuotaReservation)
    votes: RecordedVotes = msgspec.field(default_factory=RecordedVotes)
    delivery: Delivery = msgspec.field(default_factory=Delivery)

    @property
    def is_decided(self) -> bool:
        return self.decision is not None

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
        if others:
            sizes += [(item.analyst, item.size_bytes) for item in others]
        return sizes

    def create_origin(self, site: str) -> ReleaseOrigin:
        time_ms = self.votes.site_times_ms.get(site, self.votes.time_ms)
        requester = (self.analyst, self.requesters[0].purpose)
        return ReleaseOrigin(self.release_id, self.attempt, time_ms, *requester, self.decision)

    def copy(self, **changes: object) -> "Request":
        """Unlike `msgspec.structs.replace`, it shares no part with the original."""
        names = ("form", "quota", "votes", "delivery")
        parts = {name: msgspec.structs.replace(getattr(self, name)) for name in names}
        return msgspec.structs.replace(self, **parts | changes)

    def copy_without_attempt(self) -> "Request":
        request = self.copy(attempt=0, document_part_keys=[])
        request.quota = QuotaReservation()
        request.votes, request.withdrawal = RecordedVotes(), None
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
    removed_sites: list[str] = []  # Those that the restore's `ConfirmSites` has removed.


class ColdStart(msgspec.Struct, forbid_unknown_fields=True):
    """See `recovery.cold_start`."""

    cold_start_id: bytes
    unchecked_sites: list[str]
    has_rollback_id: bool = False  # A new `rollback_id` covers whatever this log has lost.
    lost_since_ms: int = 0  # No lost entry has an earlier `time_ms`.


class CoordinatorState(msgspec.Struct, forbid_unknown_fields=True):
    is_initialized: bool = False
    time_ms: int = 0
    last_attempt: int = 0
    decision_count: int = 0
    # No vote on a prepare from before this `log_sequence` counts: at any site, and by site.
    min_vote_sequence: int = 0
    min_site_vote_sequences: dict[str, int] = {}
    # By roster id: the lowest catalogue number of a release whose document is yet to be collected.
    awaited_documents: dict[bytes, int] = {}
    incarnation_term: int = 0  # The Raft term of the latest `StartIncarnation`.
    catalogue_size: int = 0
    offer_version: int = 1  # Counts changes to sites, rosters and schemas.
    analysts: dict[str, Analyst] = {}
    sign_on: SignOnSettings | None = None
    analyst_sessions: dict[bytes, AnalystSession] = {}  # By the hash of a token, oldest first.
    sites: dict[str, Site] = {}
    invitations: dict[str, Invitation] = {}  # By site.
    datasets: dict[str, Dataset] = {}
    requests: dict[bytes, Request] = {}  # By release id.
    sessions: dict[bytes, Session] = {}  # By origin, least recently used first.
    protocol_versions: dict[str, int] = {}  # By group; see `group_versions`.
    last_request_sequence: int = 0
    rollback: Rollback | None = None
    rollback_id: bytes = b""  # Random, and new after each rollback that this coordinator knows of.
    revocation_ids: list[bytes] = []  # Oldest first; see `revocations`.
    cancellations: CancellationLists = {}  # See `recovery.repair.cancellations`.
    # Up to this number, an attempt may have been committed with no `RecordVotes` in this log:
    # by version 0.5.0 or an earlier one, or in the time that a rollback of version 0.6.0 lost.
    last_unrecorded_attempt: int = 0
    cold_start: ColdStart | None = None
    outdated_sites: list[str] = []  # From the start of an epoch until their `ConfirmSite`.
    # What remains of `cold_start` while only sites that are in no roster have yet to report.
    nonmember_check: ColdStart | None = None
    repaired_sites: list[str] = []  # Those with a `FinishRepair` in this epoch, sorted.
    awaited_sites: list[str] = []  # Absent from the latest repair, which needed their values.
    repair_failures: dict[str, str] = {}  # By site: why a release of it stays lost.
    # Those whose reports a `ConfirmSites` has skipped. Rebooted sites' checks stay open for them.
    skipped_sites: list[str] = []
    position_sample: PositionSample | None = None
    last_archived_attempt: int = 0  # Of the sample of the latest `Site.archived_position`.
    are_lost_commits_signed: bool = False  # False if version 0.6.0 can have decided any of them.
    has_skipped_check: bool = False  # A `ConfirmSites` has ended a check, and may hide a rollback.
    # The fields of a `LogPosition`; see `recovery.positions`.
    epoch: int = 0
    fence_id: bytes = b""
    log_sequence: int = 0
    log_chain_hash: bytes = b""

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
        return list(dataset.revocation_sweeps if dataset else ())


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
