"""Decides attempts. A decision is final: nothing refunds its charges or changes its payer.

So a site that has missed the end of an attempt, because it was dropped or either side was rolled
back, only has to ask whether a decision exists.
"""

from stickystats.coordinator.state.accounting.ledger import Ledger
from stickystats.coordinator.state.admission.cancellation import Cancellations
from stickystats.coordinator.state.admission.drops import Drops
from stickystats.coordinator.state.admission.gate import Gate
from stickystats.coordinator.state.archive import Archive, Saved
from stickystats.coordinator.state.commands import RecordVotes
from stickystats.coordinator.state.model import CoordinatorState, Request
from stickystats.coordinator.state.request_parts import RecordedVotes
from stickystats.protocol.messages import (
    NETWORK_SCHEMA_MARKER,
    AttemptOutcome,
    Contexts,
    DecisionRecord,
    UnresolvedAttempt,
)
from stickystats.protocol.schema_transfer import get_schema_digest


class Decisions:
    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        ledger: Ledger,
        gate: Gate,
        cancellations: Cancellations,
        drops: Drops,
    ) -> None:
        self._state = state
        self._archive = archive
        self._ledger = ledger
        self._gate = gate
        self._cancellations = cancellations
        self._drops = drops

    def record_votes(self, entry: RecordVotes) -> None:
        """The leader repeats the prepare of an attempt that this neither decides nor ends."""
        state = self._state
        # A later leader can have aborted the attempts, and a deposed one's entry arrive after that.
        if entry.log_sequence < state.min_vote_sequence:
            return
        # The restore of such a site has read the decisions, and would lack the charges of these.
        sequences = state.min_site_vote_sequences.items()
        voided_sites = [site for site, sequence in sequences if entry.log_sequence < sequence]
        for release_id, attempt, signatures in entry.votes:
            request = state.requests.get(release_id)
            if request is None or request.attempt != attempt or request.is_decided:
                continue
            members = self._archive.get_network(request.network_snapshot_id).snapshots_by_site
            # Behind a closed gate, lost decisions can precede this one.
            if self._gate.awaits_sites(request.dataset) or not members.keys().isdisjoint(
                voided_sites
            ):
                continue
            # A revocation and a drop take effect at once, also where their sweeps have yet to.
            self._cancellations.apply_revocations(request)
            if state.datasets[request.dataset].drop_sweep and self._drops.end_request(request):
                continue
            if request.withdrawal is None:
                request.votes = RecordedVotes(signatures, entry.time_ms, entry.site_times_ms)
                self.decide_request(request)

    def void_votes(self, site: str) -> None:
        self._state.min_site_vote_sequences[site] = self._state.log_sequence + 1

    def decide_request(self, request: Request) -> None:
        assert request.attempt and not (request.is_decided or request.withdrawal)
        state = self._state
        self._ledger.charge(request)
        state.decision_count += 1
        request.decision = DecisionRecord(
            state.epoch,
            state.decision_count,
            request.attempt,
            request.release_id,
            request.network_snapshot_id,
            request.restrictions,
            request.analyst,
            self.list_contexts(request),
        )
        state.datasets[request.dataset].needs_retry = True

    def find_decision(self, attempt: int, release_id: bytes) -> DecisionRecord | None:
        """Return None also if another attempt has published the release, with the same draws."""
        if (request := self._state.requests.get(release_id)) and request.attempt == attempt:
            return request.decision
        archive = self._archive
        if (number := archive.find_unpublished_decision(attempt, release_id)) is None:
            saved = archive.get_release(release_id)
            if not isinstance(saved, Saved) or archive.read_origin(saved.number).attempt != attempt:
                return None
            number = saved.number
        entry, origin = archive.get_catalogue_entry(number), archive.read_origin(number)
        fields = (attempt, release_id, entry.network_snapshot_id, entry.restrictions)
        return origin.decision or DecisionRecord(0, 0, *fields, origin.analyst)

    def find_outcome(self, site: str, question: UnresolvedAttempt) -> AttemptOutcome | None:
        """Return None while a decision can still follow, or a lost one can still be reported."""
        state, (name, attempt) = self._state, (question.dataset, question.attempt)
        # A higher number is of a later leader, or of entries that a rollback lost.
        if name not in state.datasets or attempt > state.last_attempt:
            return None
        if self._gate.awaits_sites(name):
            return None
        if (request := state.requests.get(question.release_id)) and request.attempt == attempt:
            return None  # Its own calls end it.
        decision = self.find_decision(attempt, question.release_id)
        network = decision and self._archive.find_network(decision.network_snapshot_id)
        is_outsider = network and site not in network.snapshots_by_site  # It names the payer.
        return AttemptOutcome(name, attempt, None if is_outsider else decision)

    def list_contexts(self, request: Request) -> Contexts:
        """Return what a repair could not derive from the sites' snapshots and rosters."""
        archive, schemas = self._archive, self._state.datasets[request.dataset].schemas
        has_older_pin = request.form.inherited_schema_version
        contexts = archive.list_inherited_contexts(request.release_id) if has_older_pin else []
        record = archive.get_network(request.network_snapshot_id).record
        if record.missing_sites and record.context not in contexts:
            contexts.append(record.context)
        if len(schemas) > 1:
            contexts.append((record.schema_version, NETWORK_SCHEMA_MARKER))
        return tuple((get_schema_digest(schemas[number - 1]), count) for number, count in contexts)
