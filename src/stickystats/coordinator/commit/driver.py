"""The coordinator leader's side of the commit, without I/O.

It moves batches of attempts through the table in `attempts`. Each round is one call per site, so
the work is proportional to the sites per batch, plus a constant per release. When the answers give
the attempts of a batch different events, as mixed votes do, the batch splits.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import lru_cache

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.assembly.assignment import Assemblies
from stickystats.coordinator.commit.attempts import (
    Attempt,
    Event,
    assign_vote_signatures,
    combine_refusals,
)
from stickystats.coordinator.commit.calls import CallBuilder
from stickystats.coordinator.commit.links import Link, Links
from stickystats.coordinator.commit.publisher import Publisher
from stickystats.coordinator.commit.rounds import Caller, Round
from stickystats.coordinator.commit.scheduling.backlog import Backlog
from stickystats.coordinator.commit.scheduling.batching import Batcher, BatchInterval, split_by_size
from stickystats.coordinator.commit.scheduling.followers import Followers, should_leader_assemble
from stickystats.coordinator.commit.scheduling.scheduler import Scheduler, is_heavy
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state.commands import Publish, Refuse
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Dataset, Request
from stickystats.protocol import messages
from stickystats.protocol.messages import Position, Refusal
from stickystats.protocol.policy import is_requester_refusal
from stickystats.protocol.seal import get_reply_size
from stickystats.query.statistics.pooled import read_mechanism

# A site can cause these events again and again, so their attempts wait, and are then regrouped.
RETRY_EVENTS = ("postponed", "site_down", "vote_lost", "reply_invalid", "in_doubt")
RETRY_DELAY_MS = 250.0
# A site is asked again only once the round has ended, so in an older round its postponement is
# stale: the attempt then waits only for the sites that have not answered.
POSTPONEMENT_TIMEOUT_MS = 5000.0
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
        now_ms: float,
    ) -> None:
        self._machine = machine
        self._state = machine.state
        self._archive = machine.archive
        self.followers = followers
        self._get_link = get_link
        self._get_roster_links = lru_cache(maxsize=64)(self._create_links)
        self._backlog = Backlog()
        self._calls = CallBuilder(machine, self._backlog, signer)
        self._schedulers: dict[str, Scheduler] = defaultdict(Scheduler)  # By dataset.
        self._batchers = (Batcher(), Batcher())  # By `is_heavy`.
        self._interval = BatchInterval()
        self._active: dict[int, Attempt] = {}  # By number.
        self._refusing_sites: dict[tuple[str, str], frozenset[str]] = {}  # By dataset and analyst.
        self._recording_batches: dict[bytes, list[Attempt]] = {}  # By the prepare's call id.
        self._retries: list[Attempt] = []
        self._retry_ms = math.inf
        self._may_activate = False
        self._proposed_sweep_count = machine.sweep_entry_count
        self._was_blocked = False
        self.caller = caller
        self.assemblies = assemblies
        self.publisher = publisher
        self.now_ms = now_ms
        for request in sorted(self._state.requests.values(), key=lambda request: request.attempt):
            if request.attempt:
                self.add_request(request)

    # Inputs.

    def add_request(self, request: Request) -> None:
        self._backlog.add(request)
        self._schedulers[request.dataset].add(request, self.now_ms)
        self._may_activate = True

    def remove_request(self, request: Request) -> None:
        """The log has closed or superseded the request's attempt."""
        self._backlog.remove(request)
        self._stop_attempt(request)

    def withdraw_request(self, request: Request) -> None:
        """The log has withdrawn the request. Queue it again, for an abort."""
        self._stop_attempt(request)
        self._schedulers[request.dataset].add(request, self.now_ms)

    def _stop_attempt(self, request: Request) -> None:
        self._schedulers[request.dataset].remove(request)
        self._may_activate = True
        if (attempt := self._active.pop(request.attempt, None)) is None:
            return
        attempt.is_open = False
        self._batchers[attempt.is_heavy].remove_attempt(attempt)
        call_round = self.caller.rounds.get(attempt.call_id)
        if call_round is not None and not any(other.is_open for other in call_round.attempts):
            del self.caller.rounds[attempt.call_id]

    def on_link_up(self, link: Link) -> None:
        self._may_activate = True
        self.caller.on_link_up(link)

    def receive_answer(self, link: Link, call_id: bytes, answer: messages.Answer) -> None:
        call_round = self.caller.rounds.get(call_id)
        if call_round is None or link not in call_round.unanswered or not call_round.transmission:
            return
        match call_round.body, answer:
            case messages.Prepare(), messages.Votes() as votes:
                self._record_votes(call_id, link.name, votes)
                call_round.vote_signatures.append(votes.signatures)
                link.vote_time_ms = votes.time_ms
            case messages.Abort(), messages.Aborted() as outcomes:
                self._record_abort_outcomes(call_id, link.name, outcomes)
            case messages.Commit(), messages.Committed(sealed):
                call_round.sealed_replies[link] = sealed
            case messages.Commit(), messages.NotPrepared():
                return self._advance_batch(self.caller.rounds.pop(call_id).attempts, "vote_lost")
            case _:
                return self.caller.record_failure(call_round, link)
        self.caller.record_answer(call_round, link, self.now_ms)
        if not call_round.unanswered:
            self._finish_round(self.caller.rounds.pop(call_id))

    def discard_votes(self, link: Link) -> None:
        """Decide no attempt on a vote that the site may have lost, but repeat its prepare.

        So a restore needs to reserve nothing for an undecided attempt.
        """
        for attempt in self._active.values():
            call_round = self.caller.rounds.get(attempt.call_id)
            is_voting = attempt.phase == "preparing" and not attempt.request.is_decided
            if is_voting and call_round is not None and link in call_round.links:
                attempt.postponing_sites = tuple({*attempt.postponing_sites, link.name})

    def on_votes_recorded(self, call_id: bytes) -> None:
        self._advance_batch(self._recording_batches.pop(call_id, ()), "recorded")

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
        self.publisher.log_outcomes(entries, assembly.positions)
        self._advance_batch(failed_attempts, "reply_invalid")

    def get_deadline_ms(self) -> float:
        light, heavy = self._batchers
        activation_ms = light.get_ready_ms() if self._may_activate else math.inf
        batch_ms = min(light.get_deadline_ms(), heavy.get_deadline_ms())
        return min(activation_ms, batch_ms, self._retry_ms, self.caller.deadline_ms)

    def flush(self) -> list[tuple[Peer, bytes]]:
        """Start what can start, and return the calls that are due."""
        self._continue_sweeps()
        if self._may_activate and self.now_ms >= self._batchers[False].get_ready_ms():
            self._may_activate = False
            for dataset, scheduler in self._schedulers.items():
                self._activate_requests(dataset, scheduler)
        for batcher in self._batchers:
            if self.now_ms >= batcher.get_deadline_ms():
                self._start_batches(batcher)
        if self.now_ms >= self._retry_ms:
            retries, self._retries, self._retry_ms = self._retries, [], math.inf
            for batch in self._group_attempts(retries):
                self._start_phase(batch)
        for assembly in self.assemblies.take_abandoned(self.now_ms):
            self._advance_batch(assembly.attempts.values(), "follower_failed")
        for commit_round in self.caller.remove_stalled_followers(self.now_ms):
            self._advance_batch(commit_round.attempts, "follower_failed")
        return self.caller.take_messages(self.now_ms)

    # Questions from the API, and from a site that restores its ledger.

    def get_unanswered_sites(self, request: Request) -> list[str] | None:
        """Return `None` for an attempt that has not started."""
        attempt, call_round = self._active.get(request.attempt), self._find_round(request)
        if attempt is None or attempt.phase == "waiting":
            return None
        links = () if call_round is None else call_round.unanswered
        is_stale = self.get_round_age_ms(request) >= POSTPONEMENT_TIMEOUT_MS
        delaying_sites = () if is_stale else attempt.delaying_sites
        return sorted({link.name for link in links}.union(delaying_sites))

    def get_round_age_ms(self, request: Request) -> float:
        call_round = self._find_round(request)
        return 0.0 if call_round is None else max(self.now_ms - call_round.sent_ms, 0.0)

    def is_aborted(self, request: Request) -> bool:
        attempt = self._active.get(request.attempt)
        return request.withdrawal is not None or bool(
            attempt and attempt.refusals and attempt.phase not in ("screening", "preparing")
        )

    def may_be_committed(self, request: Request, site: str) -> bool:
        """Return whether this leader or an earlier one may have received the site's values."""
        attempt, call_round = self._active.get(request.attempt), self._find_round(request)
        is_answered = call_round is None or self._get_link(site) not in call_round.unanswered
        is_answered &= attempt is not None and attempt.phase != "waiting"
        if attempt and self.is_aborted(request) and is_answered and not attempt.in_doubt_sites:
            # The site is not asked again, so a charge restored now would never be recorded here.
            return site in attempt.charged_sites
        is_recording = attempt is not None and attempt.phase == "recording"
        return is_recording or self._state.may_have_sent_commit(request)

    def get_floors(self) -> dict[str, int]:
        """Return, by dataset, the number below which every attempt is closed."""
        backlog, next_attempt = self._backlog, self._state.last_attempt + 1
        return {
            name: backlog.get_floor(name) if backlog.has_attempts(name) else next_attempt
            for name in self._state.datasets
        }

    # Starting batches.

    def _continue_sweeps(self) -> None:
        """Keep one step in the log at a time, so that reads are served between the steps."""
        applied_count = self._machine.sweep_entry_count
        if applied_count >= self._proposed_sweep_count and self._machine.can_continue_sweeps():
            self._proposed_sweep_count = applied_count + 1
            self.publisher.log_sweep_step()
        self._may_activate |= self._was_blocked
        self._was_blocked = any(map(_is_blocked, self._state.datasets.values()))

    def _activate_requests(self, dataset: str, scheduler: Scheduler) -> None:
        if not scheduler.has_queued() or _is_blocked(self._state.datasets[dataset]):
            return
        now_ms, checked_links = self.now_ms, None
        while (request := scheduler.find_next(now_ms)) is not None:
            links = self._get_links(request)
            # While a site is known to be down, a request reserves nothing at the others.
            if links is not checked_links and not all(link.is_up(now_ms) for link in links):
                return
            checked_links = links
            scheduler.start(request, len(links))
            attempt = self._active[request.attempt] = Attempt(request, is_heavy(request))
            self._batchers[attempt.is_heavy].add_attempt(attempt)

    def _start_batches(self, batcher: Batcher) -> None:
        attempts = batcher.take_attempts()
        site_count = len(self._get_links(attempts[0].request))
        if not attempts[0].is_heavy:
            self._interval.record_start(len(attempts), self.now_ms)
        batcher.record_batch(self._interval.get_interval_ms(site_count), self.now_ms)
        for attempt in attempts:
            attempt.started_ms = self.now_ms
            if attempt.request.withdrawal:
                attempt.advance_phase("withdrawn")
                continue
            key = (attempt.request.dataset, attempt.request.analyst)
            if key in self._refusing_sites and not attempt.request.supersedes:
                attempt.screening_sites = self._refusing_sites[key]
            attempt.advance_phase("started_after_refusal" if attempt.screening_sites else "started")
        for batch in self._group_attempts(attempts):
            self._start_phase(batch)

    def _group_attempts(self, attempts: list[Attempt]) -> list[list[Attempt]]:
        """Return the fewest batches in which the open attempts can share their next call."""
        groups: dict[object, list[Attempt]] = defaultdict(list)
        network_bytes = 0
        for attempt in attempts:
            network = self._archive.get_network(attempt.request.network_snapshot_id)
            network_bytes = max(network_bytes, len(network.encoded))
            if attempt.is_open:
                # Sites repeat a logged vote at once, but a new one can wait for a source check.
                is_decided = attempt.request.is_decided
                key = (attempt.phase, attempt.is_heavy, attempt.screening_sites, is_decided)
                groups[network.record.roster_id, attempt.request.dropped_sites, key].append(attempt)
        return [batch for group in groups.values() for batch in split_by_size(group, network_bytes)]

    # Rounds.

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
        phase, links = batch[0].phase, self._get_links(batch[0].request)
        if phase in ("screening", "preparing"):
            call = self._calls.create_prepare(batch, links, self.publisher.get_time_ms())
            if phase == "screening":
                sites = batch[0].screening_sites
                links = tuple(link for link in links if link.name in sites) or links
            self.caller.start_round(call, batch, links, self._select_followers(links))
        elif phase == "recording":
            if all(item.request.attempt in item.request.vote_signatures for item in batch):
                return self._advance_batch(batch, "recorded")
            self._recording_batches[batch[0].call_id] = batch
            positions = self._omit_logged_positions(_get_positions(links))
            site_times_ms = {link.name: link.vote_time_ms for link in links}
            self.publisher.log_votes(batch, positions, site_times_ms)
        elif phase == "committing":
            self._calls.record_accepted_networks(batch)
            value_count = sum(attempt.request.value_count for attempt in batch)
            reply_bytes = get_reply_size(len(links), value_count, len(batch))
            is_local = should_leader_assemble(value_count, len(self._active), len(links))
            names = () if is_local else self._select_collectors(links, reply_bytes)
            commit = self._calls.create_commit(batch, names)
            commit_round = self.caller.start_round(commit, batch, links, names, reply_bytes)
            self.assemblies.start_collection(commit_round)
        elif phase in ("aborting", "resolving"):
            names = self._select_followers(links)
            self.caller.start_round(self._calls.create_abort(batch, links), batch, links, names)
        elif phase == "closing":
            positions = self._omit_logged_positions(_get_positions(links))
            self.publisher.log_outcomes(map(self._create_refusal, batch), positions)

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
            if not batch[0].is_heavy:
                duration_ms = self.now_ms - batch[0].started_ms
                self._interval.record_duration(duration_ms, len(self._active) == 1)
            self._advance_batch(batch, "committed")
            self.assemblies.start_assembly(call_round, _get_positions(links), self.now_ms)
            if call_round.early_documents:
                self.finish_assembly(call_round.call_id, call_round.early_documents)
            return
        if isinstance(body, messages.Prepare):
            assign_vote_signatures(batch, call_round.vote_signatures)
        parts: dict[Event, list[Attempt]] = defaultdict(list)
        for attempt in batch:
            if isinstance(body, messages.Prepare):
                parts[self._count_votes(attempt)].append(attempt)
            else:
                parts["in_doubt" if attempt.in_doubt_sites else "aborted"].append(attempt)
        for event, attempts in parts.items():
            self._advance_batch(attempts, event)

    def _count_votes(self, attempt: Attempt) -> Event:
        event, request = attempt.count_votes(), attempt.request
        if event != "accepted":
            return event
        if attempt.phase == "screening":
            return event  # The other sites have yet to scan and vote.
        if (
            not request.is_decided
            and read_mechanism(request.definitions[0])
            and not all(link.is_up(self.now_ms) for link in self._get_links(request))
        ):
            return "site_down"
        return event

    def _record_votes(self, call_id: bytes, site: str, votes: messages.Votes) -> None:
        for attempt in self._find_attempts(call_id, votes.refusals):
            refusal = votes.refusals[attempt.request.attempt]
            attempt.refusals[site] = Refusal(refusal.code, refusal.detail[:MAX_DETAIL_LENGTH])
        for attempt in self._find_attempts(call_id, votes.postponed):
            attempt.postponing_sites += (site,)
        for attempt in self._find_attempts(call_id, votes.void_predecessors):
            attempt.are_predecessors_void = True

    def _record_abort_outcomes(self, call_id: bytes, site: str, outcomes: messages.Aborted) -> None:
        for attempt in self._find_attempts(call_id, outcomes.in_doubt):
            attempt.in_doubt_sites.add(site)
        for attempt in self._find_attempts(call_id, outcomes.charged):
            if attempt.refusals.get(site) != messages.REUSED_REFUSAL:
                attempt.charged_sites.add(site)

    # Log entries.

    def _create_publication(self, attempt: Attempt, document: bytes) -> Publish:
        attempt.advance_phase("assembled")
        request, is_void = attempt.request, attempt.are_predecessors_void
        self._refusing_sites.pop((request.dataset, request.analyst), None)
        return Publish(request.release_id, request.attempt, {}, document, (), is_void)

    def _create_refusal(self, attempt: Attempt) -> Refuse:
        request = attempt.request
        if request.withdrawal:
            charged_sites = tuple(sorted(attempt.charged_sites))
            return Refuse(
                request.release_id, request.attempt, {}, request.withdrawal, charged_sites
            )
        refusal = combine_refusals(attempt.refusals)
        if refusal.code != "unavailable":
            self._refusing_sites[request.dataset, request.analyst] = frozenset(refusal.sites)
        outcome = (refusal, tuple(sorted(attempt.charged_sites)), attempt.are_predecessors_void)
        return Refuse(
            request.release_id, request.attempt, {}, *outcome, is_requester_refusal(refusal)
        )

    # Look-ups.

    def _find_attempts(self, call_id: bytes, numbers: Iterable[int]) -> list[Attempt]:
        """Return the open attempts among `numbers` that belong to the call."""
        attempts = map(self._active.get, numbers)
        return [attempt for attempt in attempts if attempt and attempt.call_id == call_id]

    def _find_round(self, request: Request) -> Round | None:
        attempt = self._active.get(request.attempt)
        return None if attempt is None else self.caller.rounds.get(attempt.call_id)

    def _get_links(self, request: Request) -> Links:
        network = self._archive.get_network(request.network_snapshot_id)
        return self._get_roster_links(network.record.roster_id, request.dropped_sites)

    def _create_links(self, roster_id: bytes, dropped_sites: tuple[str, ...]) -> Links:
        sites = self._archive.get_roster(roster_id).site_names
        return tuple(self._get_link(site) for site in sites if site not in dropped_sites)

    def _omit_logged_positions(self, positions: dict[str, Position]) -> dict[str, Position]:
        sites = self._state.sites
        return {
            name: position
            for name, position in positions.items()
            if (logged := sites[name].position) is None or position.sequence > logged.sequence
        }


def _is_blocked(dataset: Dataset) -> bool:
    """Until a supersession sweep ends, another attempt can be merged into a successor."""
    return dataset.supersession_sweep is not None or not dataset.is_open


def _get_positions(links: Links) -> dict[str, Position]:
    return {link.name: link.position for link in links if link.position is not None}
