"""The coordinator leader's side of the commit, without I/O.

It moves batches of attempts through the table in `state.transitions`. Each round is one call per
site, so the work is proportional to the sites per batch, plus a constant per release. When the
answers give the attempts of a batch different events, as mixed votes do, the batch splits.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.assembly.assignment import Assemblies
from stickystats.coordinator.commit.attempts import (
    Attempt,
    assign_vote_signatures,
)
from stickystats.coordinator.commit.calls import CallBuilder
from stickystats.coordinator.commit.links import Link, Links
from stickystats.coordinator.commit.progress import Progress
from stickystats.coordinator.commit.publisher import Publisher
from stickystats.coordinator.commit.refusals import create_refusal
from stickystats.coordinator.commit.rounds import Caller, Round
from stickystats.coordinator.commit.scheduling.activation import AttemptQueue
from stickystats.coordinator.commit.scheduling.followers import (
    Followers,
    count_slices,
    should_leader_assemble,
)
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state.commands import Publish
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.transitions import (
    RETRY_EVENTS,
    Event,
    Interruption,
)
from stickystats.protocol import messages
from stickystats.protocol.messages import Position, Refusal
from stickystats.protocol.seal import get_reply_size

RETRY_DELAY_MS = 250.0
MAX_DETAIL_LENGTH = 1000
MIN_SLICED_SHARE_FRACTION = 1 / 8


class Driver:
    """Lives for one term of leadership."""

    def __init__(
        self,
        machine: CoordinatorMachine,
        followers: Followers,
        caller: Caller,
        assemblies: Assemblies,
        publisher: Publisher,
        signer: Signer,
        get_link: Callable[[str], Link],
        request_read: Callable[[Callable[[], None]], None],
        now_ms: float,
    ) -> None:
        self._state = machine.state
        self._request_read = request_read
        self.queue = AttemptQueue(machine, publisher, get_link, now_ms)
        self._active = self.queue.active
        self._recording_batches: dict[bytes, list[Attempt]] = {}  # By the prepare's call id.
        self._retries: list[Attempt] = []
        self._retry_ms = math.inf
        self.calls = CallBuilder(machine, self.queue.backlog, signer)
        self.progress = Progress(self._active, caller)
        self.followers = followers
        self.caller = caller
        self.assemblies = assemblies
        self.publisher = publisher
        self.now_ms = now_ms

    def get_deadline_ms(self) -> float:
        return min(self.queue.get_deadline_ms(), self._retry_ms, self.caller.deadline_ms)

    def flush(self) -> list[tuple[Peer, bytes]]:
        """Start the batches and the retries that are due, and return the calls to send."""
        for batch in self.queue.take_batches(self.now_ms):
            self._start_phase(batch)
        if self.now_ms >= self._retry_ms:
            retries, self._retries, self._retry_ms = self._retries, [], math.inf
            for batch in self.queue.group_attempts(retries):
                self._start_phase(batch)
        for assembly in self.assemblies.take_abandoned(self.now_ms):
            self._advance_batch(assembly.attempts.values(), "follower_failed")
        for commit_round in self.caller.remove_stalled_followers(self.now_ms):
            self._advance_batch(commit_round.attempts, "follower_failed")
        return self.caller.take_messages(self.now_ms)

    def interrupt_attempt(self, request: Request, interruption: Interruption) -> None:
        attempt = self.queue.interrupt_attempt(request, interruption, self.now_ms)
        call_round = attempt and self.caller.rounds.get(attempt.call_id)
        if call_round and not any(other.is_open for other in call_round.attempts):
            del self.caller.rounds[call_round.call_id]

    def on_link_up(self, link: Link) -> None:
        self.queue.may_activate = True
        self.caller.on_link_up(link)

    def receive_answer(self, link: Link, call_id: bytes, answer: messages.Answer) -> None:
        call_round = self.caller.rounds.get(call_id)
        if call_round is None or link not in call_round.unanswered or not call_round.transmission:
            return
        body = call_round.body
        if isinstance(body, messages.Prepare) and isinstance(answer, messages.Votes):
            if answer.refusals or answer.postponed:
                self._record_votes(call_id, link.name, answer)
            call_round.vote_signatures.append(answer.signatures)
            link.vote_time_ms = answer.time_ms
        elif isinstance(body, messages.Commit) and isinstance(answer, messages.Committed):
            call_round.sealed_replies[link] = answer.sealed
        elif isinstance(body, messages.Commit) and isinstance(answer, messages.NotPrepared):
            return self._advance_batch(self.caller.rounds.pop(call_id).attempts, "vote_lost")
        elif not (isinstance(body, messages.Abort) and isinstance(answer, messages.Aborted)):
            return self.caller.record_failure(call_round, link)
        self.caller.record_answer(call_round, link, self.now_ms)
        if not call_round.unanswered:
            self._finish_round(self.caller.rounds.pop(call_id))

    def on_votes_recorded(self, call_id: bytes) -> None:
        batch = self._recording_batches.pop(call_id, ())
        self._advance_batch([item for item in batch if not item.request.is_decided], "votes_voided")
        self._advance_batch([item for item in batch if item.request.is_decided], "recorded")

    def finish_assembly(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        """`documents` are by index in the batch. An empty one has failed."""
        if commit_round := self.caller.rounds.get(call_id):
            commit_round.early_documents |= documents
        if (assembly := self.assemblies.pending.get(call_id)) is None:
            return
        assembly.is_opened = True
        entries, failed_attempts = [], []
        for index, document in documents.items():
            if (attempt := assembly.attempts.pop(index, None)) is None or not attempt.is_open:
                continue
            if document:
                entries.append(self._create_publication(attempt, document))
            else:
                failed_attempts.append(attempt)
        if not assembly.attempts:
            del self.assemblies.pending[call_id]
        assembly.positions = self._omit_logged_positions(assembly.positions)
        self.publisher.log_documents(call_id, entries, assembly.positions)
        self._advance_batch(failed_attempts, "reply_invalid")

    def _advance_batch(self, attempts: Iterable[Attempt], event: Event) -> None:
        """Apply `event` to the attempts that are still open, and start their next phase."""
        batch = [attempt for attempt in attempts if attempt.is_open]
        for attempt in batch:
            attempt.advance_phase(event)
        if batch and event in RETRY_EVENTS:
            self._retries += batch
            self._retry_ms = min(self._retry_ms, self.now_ms + RETRY_DELAY_MS)
        elif batch:
            self._start_phase(batch)

    def _start_phase(self, batch: list[Attempt]) -> None:
        phase, links = batch[0].phase, self.queue.get_links(batch[0].request)
        if phase in ("screening", "preparing"):
            time_ms, numbers = self.publisher.get_time_ms(), self.queue.list_aborting_attempts()
            call = self.calls.create_prepare(batch, time_ms, numbers)
            for attempt in batch:
                attempt.log_sequence = self._state.log_sequence
            if phase == "screening":
                sites = batch[0].screening_sites
                links = tuple(link for link in links if link.name in sites) or links
            self.caller.start_round(call, batch, links, self._select_followers(links))
        elif phase == "recording":
            if all(attempt.request.is_decided for attempt in batch):
                return self._advance_batch(batch, "recorded")
            self._recording_batches[batch[0].call_id] = batch
            positions = self._omit_logged_positions(_get_positions(links))
            site_times_ms = {link.name: link.vote_time_ms for link in links}
            self.publisher.log_votes(batch, positions, site_times_ms)
        elif phase == "committing":
            self.calls.record_accepted_networks(batch)
            value_count = sum(attempt.request.value_count for attempt in batch)
            reply_bytes = get_reply_size(len(links), value_count, len(batch))
            is_local = should_leader_assemble(value_count, len(self._active), len(links))
            names = () if is_local else self._select_collectors(links, reply_bytes)
            commit = self.calls.create_commit(batch, names)
            commit_round = self.caller.start_round(commit, batch, links, names, reply_bytes)
            self.assemblies.start_collection(commit_round)
        elif phase == "confirming":
            self._request_read(lambda: self._confirm_refusals(batch))
        elif phase == "aborting":
            names = self._select_followers(links)
            self.caller.start_round(self.calls.create_abort(batch), batch, links, names)
        elif phase == "closing":
            positions = self._omit_logged_positions(_get_positions(links))
            entries = [create_refusal(attempt, self.queue.refusing_sites) for attempt in batch]
            self.publisher.log_outcomes(entries, positions)

    def _confirm_refusals(self, batch: list[Attempt]) -> None:
        decided = [attempt for attempt in batch if attempt.request.is_decided]
        self._advance_batch([item for item in batch if not item.request.is_decided], "confirmed")
        self._advance_batch(decided, "refused_after_decision")

    def _select_followers(self, links: Links) -> tuple[str, ...]:
        counts = self.assemblies.count_pending_documents()
        return self.followers.select_names(len(self._active), len(links), counts, self.now_ms)

    def _select_collectors(self, links: Links, reply_bytes: int) -> tuple[str, ...]:
        if names := self._select_followers(links):
            self.followers.record_assembler(names[0])
        # A slice passes its ciphertexts on, so it saves little unless shares are much of a reply.
        share_fraction = get_reply_size(len(links), 0) / reply_bytes
        return names if share_fraction >= MIN_SLICED_SHARE_FRACTION else names[:1]

    def _finish_round(self, call_round: Round) -> None:
        """Every site has answered."""
        body, batch, links = call_round.body, call_round.attempts, call_round.links
        if isinstance(body, messages.Commit):
            if not batch[0].is_heavy and batch[0].started_ms is not None:
                duration_ms = self.now_ms - batch[0].started_ms
                self.queue.interval.record_duration(duration_ms, len(self._active) == 1)
            self._advance_batch(batch, "committed")
            positions = _get_positions(links)
            if len(batch) > 1 and count_slices(len(links)) > 1:
                self.publisher.log_positions(call_round.call_id, positions)
            self.assemblies.start_assembly(call_round, positions, self.now_ms)
            if call_round.early_documents:
                self.finish_assembly(call_round.call_id, call_round.early_documents)
            return
        if isinstance(body, messages.Prepare):
            assign_vote_signatures(batch, call_round.vote_signatures)
        parts: dict[Event, list[Attempt]] = defaultdict(list)
        for attempt in batch:
            if isinstance(body, messages.Prepare):
                parts[attempt.count_votes(links, self.now_ms)].append(attempt)
            else:
                parts["aborted"].append(attempt)
        for event, attempts in parts.items():
            self._advance_batch(attempts, event)

    def _record_votes(self, call_id: bytes, site: str, votes: messages.Votes) -> None:
        for attempt in self._find_attempts(call_id, votes.refusals):
            refusal = votes.refusals[attempt.request.attempt]
            attempt.refusals[site] = Refusal(refusal.code, refusal.detail[:MAX_DETAIL_LENGTH])
        for attempt in self._find_attempts(call_id, votes.postponed):
            attempt.postponing_sites += (site,)

    def _create_publication(self, attempt: Attempt, document: bytes) -> Publish:
        attempt.advance_phase("assembled")
        request = attempt.request
        self.queue.refusing_sites.pop((request.dataset, request.analyst), None)
        return Publish(request.release_id, request.attempt, {}, document)

    def _find_attempts(self, call_id: bytes, numbers: Iterable[int]) -> list[Attempt]:
        """Return the open attempts among `numbers` that belong to the call."""
        attempts = map(self._active.get, numbers)
        return [attempt for attempt in attempts if attempt and attempt.call_id == call_id]

    def _omit_logged_positions(self, positions: dict[str, Position]) -> dict[str, Position]:
        sites = self._state.sites
        return {
            name: position
            for name, position in positions.items()
            if (logged := sites[name].position) is None or position.sequence > logged.sequence
        }


def _get_positions(links: Links) -> dict[str, Position]:
    return {link.name: link.position for link in links if link.position is not None}
