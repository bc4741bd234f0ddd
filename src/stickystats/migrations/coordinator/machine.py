"""The coordinator's replicated state machine: decodes each committed entry and applies it."""

import logging
from collections import deque
from collections.abc import Collection, Iterable

from stickystats.consensus.interface import Records
from stickystats.migrations.coordinator import commands, numbering
from stickystats.migrations.coordinator.admission import sweeps
from stickystats.migrations.coordinator.admission.cancellation import CANCELLED_REFUSAL
from stickystats.migrations.coordinator.admission.idempotency import bind_idempotency_key
from stickystats.migrations.coordinator.admission.open_requests import Observer
from stickystats.migrations.coordinator.admission.refusals import (
    collect_personal_refusals,
    find_own_refusal,
)
from stickystats.migrations.coordinator.admission.requests import Admission
from stickystats.migrations.coordinator.admission.saved_release_lookup import index_legacy_releases
from stickystats.migrations.coordinator.archive import (
    Archive,
    ClosedRelease,
    Redirect,
    RefusedRelease,
    Saved,
)
from stickystats.migrations.coordinator.calls import CALL_PREFIX, apply_call
from stickystats.migrations.coordinator.drops.settlement import (
    settle_attempts,
    update_settling_flag,
)
from stickystats.migrations.coordinator.legacy.admission import LegacyAdmission
from stickystats.migrations.coordinator.legacy.rollback import may_have_lost_quota_charge
from stickystats.migrations.coordinator.legacy.upgrade import (
    upgrade_to_rules_1,
    upgrade_to_rules_2,
    upgrade_to_rules_3,
)
from stickystats.migrations.coordinator.model import (
    CoordinatorState,
    Outcome,
    Refused,
    Request,
    Session,
)
from stickystats.migrations.coordinator.registry.datasets import Registry
from stickystats.migrations.coordinator.registry.library import Library
from stickystats.migrations.coordinator.registry.revocations import assign_role_secrets
from stickystats.migrations.protocol.messages import Position, Refusal
from stickystats.migrations.protocol.state_format import decode_state

logger = logging.getLogger(__name__)

MAX_SESSIONS = 64
MAX_UNMATCHED_IDS = 8

# These commands start no sweep. Neither they nor these entries change a total, policy or roster.
_ADMISSIONS = (commands.Admit, commands.BindIdempotencyKey, commands.RecordOutcome)
_CACHE_PRESERVING_ENTRIES = (commands.RecordVotes, commands.CloseBatch, commands.CloseAttempt)


class CoordinatorMachine:
    def __init__(self, records: Records, encoded: bytes | None, observer: Observer) -> None:
        self.state = (
            CoordinatorState() if encoded is None else decode_state(encoded, CoordinatorState)
        )
        self._records = records
        self.archive = Archive(records)
        self.registry = Registry(self.state, self.archive)
        self.library = Library(self.state, records)
        self._observer = observer
        self._create_admission()
        # Of the latest documents that matched no attempt. Not replicated.
        self.unmatched_release_ids: deque[bytes] = deque(maxlen=MAX_UNMATCHED_IDS)
        self.sweep_entry_count = 0  # `ContinueSweeps` entries that this object has applied.

    def get_release(self, release_id: bytes) -> Request | ClosedRelease | None:
        """Return the open request, or else how the release last ended."""
        return self.state.requests.get(release_id) or self.archive.get_release(release_id)

    def get_visible_release(self, release_id: bytes) -> Request | ClosedRelease | None:
        """As `get_release`, but for clients a cancelled release ends before its abort does."""
        release = self.get_release(release_id)
        if isinstance(release, Request) and not release.active_requesters:
            refusals = collect_personal_refusals(self.archive, release)
            is_lost = release.delivery.has_lost_commit
            return RefusedRelease(CANCELLED_REFUSAL, refusals, has_lost_commit=is_lost)
        return release

    def has_outcome(self, call: commands.Call | None) -> bool:
        return call is not None and self._records.get(CALL_PREFIX + call.call_id) is not None

    def can_continue_sweeps(self) -> bool:
        return self.state.unindexed_entry_count > 0 or sweeps.can_continue_sweeps(
            self.state, self.admission
        )

    def apply(self, entry: commands.AnyEntry) -> None:
        rules_version = self.state.rules_version
        self._apply_entry(entry)
        if self.state.rules_version and not rules_version:
            upgrade_to_rules_1(self.state, self.admission)
        if rules_version < 2 <= self.state.rules_version:
            self._create_admission()
            upgrade_to_rules_2(self.state, self.admission)
            self._activate_held_rosters()
        if rules_version < 3 <= self.state.rules_version:
            upgrade_to_rules_3(self.state, self.archive, self.admission)
            assign_role_secrets(self.state)
            self._activate_held_rosters()
        if not (isinstance(entry, commands.Submission) and isinstance(entry.command, _ADMISSIONS)):
            if not isinstance(entry, _CACHE_PRESERVING_ENTRIES):
                self.admission.clear_caches()
            self._continue_sweeps(only_new=not isinstance(entry, commands.ContinueSweeps))

    def _create_admission(self) -> None:
        admission_class = LegacyAdmission if self.state.rules_version < 2 else Admission
        self.admission = admission_class(self.state, self.archive, self.registry, self._observer)
        self.registry.open_roster_ids = self.admission.queue.roster_counts.keys()

    def _continue_sweeps(self, *, only_new: bool) -> None:
        superseding = [item for item in self.state.datasets.values() if item.supersession_sweep]
        sweeps.continue_sweeps(self.state, self.admission, only_new=only_new)
        if any(item.proposed_roster_id and not item.supersession_sweep for item in superseding):
            self._refresh_datasets()

    def _apply_entry(self, entry: commands.AnyEntry) -> None:
        match entry:
            case commands.Submission():
                self._apply_submission(entry)
            case commands.RecordVotes():
                self._record_votes(entry)
            case commands.CloseBatch():
                self._close_attempts(entry.positions, entry.entries)
            case commands.CloseAttempt():
                self._close_attempts(entry.positions, [entry])
            case commands.SaveDocumentPart():
                self.admission.catalogue.save_document_part(entry)
            case commands.RecordSiteEvent():
                self.registry.record_event(entry.site, entry.event)
                self._refresh_datasets(self._list_drained_names(entry))
            case commands.ActivateRosters():
                self._refresh_datasets(self._list_drained_names(entry))
            case commands.SettleAttempts():
                self.registry.record_position(entry.site, entry.position)
                for number, charges in settle_attempts(self.state, self.archive, entry):
                    defers_quota = may_have_lost_quota_charge(self.state, number)
                    self.admission.catalogue.record_site_charges(charges, defers_quota=defers_quota)
                for name in self.state.datasets:
                    update_settling_flag(self.state, self.archive, name)
                self._refresh_datasets()
            case commands.StartIncarnation():
                numbering.start_incarnation(self.state, entry)
                self.state.keeps_legacy_charges |= entry.keeps_legacy_charges
            case commands.RecordGroupVersion():
                self.state.protocol_versions[entry.group] = entry.protocol_version
            case commands.AdoptRules():
                self.state.rules_version = max(self.state.rules_version, entry.rules_version)
            case commands.ContinueSweeps():
                self.sweep_entry_count += 1
                index_legacy_releases(self.state, self.archive)
            case commands.SkipAttempts():
                self.state.last_attempt = max(self.state.last_attempt, entry.last_attempt)
            case commands.Genesis() if not self.state.is_initialized:
                self.state.is_initialized = True
                self.state.rules_version = entry.rules_version
                for command in entry.commands:
                    self.registry.apply(command)

    def _record_votes(self, entry: commands.RecordVotes) -> None:
        for site, position in entry.positions.items():
            self.registry.record_position(site, position)
        for release_id, attempt, signatures in entry.votes:
            request = self.state.requests.get(release_id)
            if request is None or request.attempt != attempt:
                continue
            self.admission.cancellations.apply_before_decision(request)
            if self.admission.supersession.decide_request(request):
                request.votes.signatures.setdefault(attempt, signatures)
                if not request.votes.time_ms:
                    request.votes.time_ms, request.votes.site_times_ms = (
                        entry.time_ms,
                        entry.site_times_ms,
                    )

    def _close_attempts(
        self, positions: dict[str, Position], entries: Iterable[commands.CloseAttempt]
    ) -> None:
        for site, position in positions.items():
            self.registry.record_position(site, position)
        for entry in entries:
            if isinstance(entry, commands.Publish) and not self._is_attempt_known(entry):
                self.unmatched_release_ids.append(entry.release_id)
                message = "the document of release %s matches no attempt: attempt=%d"
                logger.error(message, entry.release_id.hex(), entry.attempt)
            self.admission.close(entry)
        if self.state.rules_version >= 2:
            self._activate_held_rosters()

    def _activate_held_rosters(self) -> None:
        if any(dataset.is_draining for dataset in self.state.datasets.values()):
            self._refresh_datasets()

    def _abandon_releases(self, command: commands.AbandonReleases) -> None:
        dataset = self.registry.get_dataset(command.dataset)
        if dataset.roster_id == command.roster_id:
            return
        if dataset.proposed_roster_id != command.roster_id or not dataset.is_draining:
            raise ValueError("the proposed roster has changed, or is not approved by every site")
        requests = self.admission.supersession.list_holding_requests(command.roster_id)
        if not set(command.release_ids).issuperset(request.release_id for request in requests):
            raise ValueError("other releases now hold the roster change too; repeat the command")
        self._refresh_datasets([command.dataset])

    def _is_attempt_known(self, entry: commands.Publish) -> bool:
        """Only a publication or a supersession can end an attempt that every site committed."""
        if isinstance(release := self.get_release(entry.release_id), Saved | Redirect):
            return True
        if isinstance(release, Request) and entry.attempt in (release.attempt, *release.supersedes):
            return True
        return self.archive.has_unsettled_attempt(entry.attempt)

    def _apply_submission(self, entry: commands.Submission) -> None:
        # A late duplicate of an admission would start a second attempt after the client was told
        # that the first was refused, or on the next snapshot, and charge for it.
        numbering.replay_legacy_gaps(self.state, entry)
        sessions = self.state.sessions
        session = sessions[entry.origin] = sessions.pop(entry.origin, Session())
        if len(sessions) > MAX_SESSIONS:
            del sessions[next(iter(sessions))]
        if entry.floor > session.floor:
            session.floor = entry.floor
            session.outcomes = {
                sequence: outcome
                for sequence, outcome in session.outcomes.items()
                if sequence >= entry.floor
            }
        if entry.sequence >= session.floor and entry.sequence not in session.outcomes:
            self.state.time_ms = entry.time_ms
            session.outcomes[entry.sequence] = (
                self._apply_command(entry.command)
                if entry.call is None
                else self._apply_call(entry.call, entry.command)
            )

    def _apply_call(self, call: commands.Call, command: commands.Command) -> Outcome:
        def apply_authenticated(command: commands.Command) -> Outcome:
            """A paused replica can submit a call long after it has checked the token."""
            try:
                if call.token_hash is not None and not self.has_outcome(call):
                    self.registry.analysts.check_token(call.token_hash, self.state.time_ms)
            except Refused as error:
                return Outcome(refusal=error.refusal)
            outcome = self._apply_command(command)
            request = self.state.requests.get(outcome.release_id)
            if request and isinstance(command, commands.Admit) and self.state.rules_version >= 3:
                request.delivery.add_call_ids(command.analyst, (call.call_id,))
            return outcome

        def is_aborted(release_id: bytes) -> bool:
            """A client retries a retryable refusal with the same call."""
            release = self.get_visible_release(release_id)
            if isinstance(command, commands.Admit) and self.state.rules_version >= 3:
                refusal = find_own_refusal(self.archive, release, command.analyst)
                return refusal is not None and refusal.code == "unavailable"
            return isinstance(release, RefusedRelease) and release.is_retryable

        return apply_call(self.state, self._records, call, command, apply_authenticated, is_aborted)

    def _apply_command(self, command: commands.Command) -> Outcome:
        try:
            return self._run_command(command)
        except Refused as error:
            return Outcome(refusal=error.refusal)
        except ValueError as error:
            return Outcome(refusal=Refusal("invalid_request", str(error)[:1000]))

    def _run_command(self, command: commands.Command) -> Outcome:
        if isinstance(command, commands.Admit):
            return Outcome(self.admission.admit(command))
        if isinstance(command, commands.BindIdempotencyKey):
            bind_idempotency_key(self.archive, command)
            return Outcome()
        if isinstance(command, commands.CancelRelease):
            self.admission.cancellations.cancel_release(command)
            return Outcome()
        if isinstance(command, commands.RecordOutcome):
            return Outcome(command.release_id, command.refusal)
        if isinstance(command, commands.ResolveRequest):
            if isinstance(self.admission, LegacyAdmission):
                self.admission.supersession.resolve_request(command)
            return Outcome()
        if isinstance(command, commands.AbandonReleases):
            self._abandon_releases(command)
            return Outcome()
        if isinstance(command, commands.SaveItem | commands.WithdrawItem):
            self.library.apply(command)
            return Outcome()
        if isinstance(command, commands.RecordSiteCharges):
            self.admission.catalogue.record_site_charges(command)
            return Outcome()
        self.registry.apply(command)
        if isinstance(command, commands.SetQuota | commands.UpdateQuota | commands.SetDefaultQuota):
            self.admission.retry_waiting()
        elif isinstance(command, commands.SetToken):
            if command.token_hash is None and self.state.rules_version >= 2:
                self.admission.cancellations.start_revocation_sweep(command.name)
        elif isinstance(command, commands.CreateAnalyst):
            self.admission.ledger.quotas.open_recovered_accounts(command.name)
        elif isinstance(command, commands.OpenSession):
            if session := self.state.analyst_sessions.get(command.session_hash):
                self.admission.ledger.quotas.open_recovered_accounts(session.analyst)
            self.admission.retry_waiting()  # The role, and so the quota, may have changed.
        elif isinstance(
            command,
            commands.CreateDataset
            | commands.ProposeRoster
            | commands.ChangeRoster
            | commands.ExtendSchema,
        ) or (
            isinstance(command, commands.UpdateSite | commands.RedeemInvitation)
            and self.state.rules_version >= 1
        ):
            self._refresh_datasets()
        return Outcome()

    def _list_drained_names(
        self, entry: commands.RecordSiteEvent | commands.ActivateRosters
    ) -> list[str]:
        if self.state.rules_version >= 2:
            return []
        datasets, roster_ids = self.state.datasets.items(), entry.drained_roster_ids
        if roster_ids is not None:
            return [name for name, item in datasets if item.proposed_roster_id in roster_ids]
        is_activation = isinstance(entry, commands.ActivateRosters)
        return [name for name, item in datasets if is_activation or not item.is_draining]

    def _refresh_datasets(self, drained_names: Collection[str] = ()) -> None:
        """In `drained_names`, no decided attempt holds the proposed roster."""
        for name in self.state.datasets:
            needs_drain = self.admission.supersession.is_roster_held
            is_drained = name in drained_names or not self.state.rules_version
            is_roster_activated = self.registry.refresh_dataset(
                name, None if is_drained else needs_drain
            )
            self.admission.clear_caches()
            if is_roster_activated:
                self.admission.supersede(name)
        self.admission.retry_waiting()
