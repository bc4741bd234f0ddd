"""The coordinator's replicated state machine: decodes each committed entry and applies it."""

import logging
from collections import deque
from collections.abc import Iterable

from stickystats.consensus.interface import Records
from stickystats.coordinator.state import commands, numbering
from stickystats.coordinator.state.admission import sweeps
from stickystats.coordinator.state.admission.cancellation import CANCELLED_REFUSAL
from stickystats.coordinator.state.admission.idempotency import bind_idempotency_key
from stickystats.coordinator.state.admission.open_requests import Observer
from stickystats.coordinator.state.admission.refusals import (
    collect_personal_refusals,
    find_own_refusal,
)
from stickystats.coordinator.state.admission.requests import Admission
from stickystats.coordinator.state.archive import (
    Archive,
    ClosedRelease,
    RefusedRelease,
    Saved,
)
from stickystats.coordinator.state.calls import CALL_PREFIX, apply_call
from stickystats.coordinator.state.model import (
    CoordinatorState,
    Outcome,
    Refused,
    Request,
    Session,
)
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.coordinator.state.registry.library import Library
from stickystats.protocol.messages import Position, Refusal
from stickystats.protocol.state_format import decode_state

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
        self.admission = Admission(self.state, self.archive, self.registry, observer)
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
            return RefusedRelease(CANCELLED_REFUSAL, refusals)
        return release

    def has_outcome(self, call: commands.Call | None) -> bool:
        return call is not None and self._records.get(CALL_PREFIX + call.call_id) is not None

    def get_oldest_roster_versions(self) -> dict[str, int]:
        """Return, per dataset, the lowest roster version that sites must keep pinned."""
        roster_ids = {dataset.roster_id for dataset in self.state.datasets.values()}
        roster_ids.update(self.admission.queue.roster_counts)
        versions: dict[str, int] = {}
        for roster in map(self.archive.get_roster, roster_ids):
            versions[roster.dataset] = min(
                roster.version, versions.get(roster.dataset, roster.version)
            )
        return versions

    def can_continue_sweeps(self) -> bool:
        return sweeps.can_continue_sweeps(self.state, self.admission)

    def apply(self, entry: commands.AnyEntry) -> None:
        self._apply_entry(entry)
        if not (isinstance(entry, commands.Submission) and isinstance(entry.command, _ADMISSIONS)):
            if not isinstance(entry, _CACHE_PRESERVING_ENTRIES):
                self.admission.clear_caches()
            self._continue_sweeps(only_new=not isinstance(entry, commands.ContinueSweeps))

    def _continue_sweeps(self, *, only_new: bool) -> None:
        sweeps.continue_sweeps(self.state, self.admission, only_new=only_new)

    def _apply_entry(self, entry: commands.AnyEntry) -> None:
        match entry:
            case commands.Submission():
                self._apply_submission(entry)
            case commands.RecordVotes():
                self.registry.record_positions(entry.positions)
                self.admission.decisions.record_votes(entry)
            case commands.CloseBatch():
                self._close_attempts(entry.positions, entry.entries)
            case commands.CloseAttempt():
                self._close_attempts(entry.positions, [entry])
            case commands.SaveDocumentPart():
                self.admission.catalogue.save_document_part(entry)
            case commands.RecordSiteEvent():
                self.registry.record_event(entry.site, entry.event)
                self._refresh_datasets()
            case commands.StartIncarnation():
                numbering.start_incarnation(self.state, entry)
            case commands.RecordGroupVersion():
                self.state.protocol_versions[entry.group] = entry.protocol_version
            case commands.ContinueSweeps():
                self.sweep_entry_count += 1
            case commands.Genesis() if not self.state.is_initialized:
                self.state.is_initialized = True
                for command in entry.commands:
                    self.registry.apply(command)

    def _close_attempts(
        self, positions: dict[str, Position], entries: Iterable[commands.CloseAttempt]
    ) -> None:
        self.registry.record_positions(positions)
        for entry in entries:
            if isinstance(entry, commands.Publish) and not self._is_attempt_known(entry):
                self.unmatched_release_ids.append(entry.release_id)
                message = "the document of release %s matches no attempt: attempt=%d"
                logger.error(message, entry.release_id.hex(), entry.attempt)
            self.admission.close(entry)

    def _is_attempt_known(self, entry: commands.Publish) -> bool:
        decision = self.admission.decisions.find_decision(entry.attempt, entry.release_id)
        return decision is not None or isinstance(self.archive.get_release(entry.release_id), Saved)

    def _apply_submission(self, entry: commands.Submission) -> None:
        # A late duplicate of an admission would start a second attempt after the client was told
        # that the first was refused, or on the next snapshot, and charge for it.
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
            if request and isinstance(command, commands.Admit):
                request.delivery.add_call_ids(command.analyst, (call.call_id,))
            return outcome

        def is_aborted(release_id: bytes) -> bool:
            """A client retries a retryable refusal with the same call."""
            release = self.get_visible_release(release_id)
            if isinstance(command, commands.Admit):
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
        if isinstance(command, commands.VoidVotes):
            self.admission.decisions.void_votes(command.site)
            return Outcome()
        if isinstance(command, commands.SaveDocuments):
            self.registry.record_positions(command.positions)
            for release_id, document in command.documents.items():
                self.admission.unpublished.save_document(release_id, document)
            return Outcome()
        if isinstance(command, commands.AbandonDocuments):
            for release_id, refusal in command.refusals.items():
                self.admission.unpublished.abandon_document(release_id, refusal)
            return Outcome()
        if isinstance(command, commands.SaveItem | commands.WithdrawItem):
            self.library.apply(command)
            return Outcome()
        self.registry.apply(command)
        if isinstance(command, commands.SetQuota | commands.UpdateQuota | commands.SetDefaultQuota):
            self.admission.retry_waiting()
        elif isinstance(command, commands.SetToken):
            if command.token_hash is None:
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
            | commands.ExtendSchema
            | commands.UpdateSite
            | commands.RedeemInvitation,
        ):
            self._refresh_datasets()
        return Outcome()

    def _refresh_datasets(self) -> None:
        for name in self.state.datasets:
            if self.registry.refresh_dataset(name):
                self.admission.drops.start_sweep(name)
        self.admission.clear_caches()
        self.admission.retry_waiting()
