"""Takes reserved requests through `queued` and `batching`, and groups attempts into batches."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import lru_cache

from stickystats.coordinator.commit.attempts import (
    Attempt,
)
from stickystats.coordinator.commit.links import Link, Links
from stickystats.coordinator.commit.publisher import Publisher
from stickystats.coordinator.commit.refusals import RefusingSites
from stickystats.coordinator.commit.scheduling.backlog import Backlog
from stickystats.coordinator.commit.scheduling.batching import (
    Batcher,
    BatchInterval,
    split_by_size,
)
from stickystats.coordinator.commit.scheduling.scheduler import Scheduler, select_lane
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Dataset, Request
from stickystats.coordinator.state.transitions import (
    INTERRUPTIONS,
    Interruption,
    must_wait,
)


class AttemptQueue:
    """Lives for one term of leadership."""

    def __init__(
        self,
        machine: CoordinatorMachine,
        publisher: Publisher,
        get_link: Callable[[str], Link],
        now_ms: float,
    ) -> None:
        self._machine = machine
        self._state = machine.state
        self._archive = machine.archive
        self._publisher = publisher
        self._get_link = get_link
        self._get_roster_links = lru_cache(maxsize=64)(self._create_links)
        self._schedulers: dict[str, Scheduler] = defaultdict(Scheduler)  # By dataset.
        self._batchers = (Batcher(), Batcher())  # By `is_heavy`.
        self._proposed_sweep_count = machine.sweep_entry_count
        self._was_blocked = False
        self.backlog = Backlog()
        self.interval = BatchInterval()
        self.active: dict[int, Attempt] = {}  # By number.
        self.refusing_sites: RefusingSites = {}
        self.may_activate = False
        self.is_disk_full: Callable[[], bool] = bool  # The coordinator's own.
        # The open attempts whose prepare this leader or an earlier one may have sent.
        self._sent_numbers = {request.attempt for request in self._state.requests.values()}
        for request in sorted(self._state.requests.values(), key=lambda request: request.attempt):
            if request.attempt:
                self.add_request(request, now_ms)

    def add_request(self, request: Request, now_ms: float) -> None:
        self.backlog.add(request)
        self._schedulers[request.dataset].add(request, now_ms, self._may_be_unaudited(request))
        self.may_activate = True

    def interrupt_attempt(
        self, request: Request, interruption: Interruption, now_ms: float
    ) -> Attempt | None:
        """Return the attempt if it was active."""
        self._schedulers[request.dataset].remove(request)
        self.may_activate = True
        if INTERRUPTIONS[interruption] == "queued":
            self._schedulers[request.dataset].add(request, now_ms, self._may_be_unaudited(request))
        else:
            self.backlog.remove(request)
            self._sent_numbers.discard(request.attempt)
        if (attempt := self.active.pop(request.attempt, None)) is not None:
            attempt.is_open = False
            self._batchers[attempt.is_heavy].remove_attempt(attempt)
        return attempt

    def get_deadline_ms(self) -> float:
        light, heavy = self._batchers
        activation_ms = light.get_ready_ms() if self.may_activate else math.inf
        return min(activation_ms, light.get_deadline_ms(), heavy.get_deadline_ms())

    def take_batches(self, now_ms: float) -> Iterator[list[Attempt]]:
        """Activate queued attempts, and yield the batches that are due, in their first round."""
        self._continue_sweeps()
        if self.may_activate and now_ms >= self._batchers[False].get_ready_ms():
            self.may_activate = False
            for dataset, scheduler in self._schedulers.items():
                self._activate_requests(dataset, scheduler, now_ms)
        for batcher in self._batchers:
            if now_ms >= batcher.get_deadline_ms():
                yield from self.group_attempts(self._start_attempts(batcher, now_ms))

    def get_floors(self) -> dict[str, int]:
        """Return, by dataset, the number below which every attempt is closed."""
        backlog, next_attempt = self.backlog, self._state.last_attempt + 1
        return {
            name: backlog.get_floor(name) if backlog.has_attempts(name) else next_attempt
            for name in self._state.datasets
        }

    def list_aborting_attempts(self) -> tuple[int, ...]:
        """Return those whose abort waits for no other attempt, so that a prepare can await it."""
        items = self.active.items()
        return tuple([key for key, it in items if it.request.withdrawal or it.phase == "aborting"])

    def _may_be_unaudited(self, request: Request) -> bool:
        return request.withdrawal is not None and request.attempt in self._sent_numbers

    def _continue_sweeps(self) -> None:
        """Keep one step in the log at a time, so that reads are served between the steps."""
        applied_count = self._machine.sweep_entry_count
        if applied_count >= self._proposed_sweep_count and self._machine.can_continue_sweeps():
            self._proposed_sweep_count = applied_count + 1
            self._publisher.log_sweep_step()
        self.may_activate |= self._was_blocked
        self._was_blocked = any(map(_is_blocked, self._state.datasets.values()))
        self._was_blocked |= self.is_disk_full()

    def _activate_requests(self, dataset: str, scheduler: Scheduler, now_ms: float) -> None:
        if not scheduler.has_queued() or _is_blocked(self._state.datasets[dataset]):
            return
        checked_links, find_next = None, scheduler.find_next
        if (first := find_next(now_ms)) and self._lacks_disk_space(first):
            find_next = scheduler.find_finishing
        while True:
            request = find_next(now_ms)
            links = () if request is None else self.get_links(request)
            is_down = links is not checked_links and not all(link.is_up(now_ms) for link in links)
            if must_wait("queued", {"window_full": request is None, "site_down": is_down}):
                return
            assert request is not None
            checked_links = links
            may_be_unaudited = self._may_be_unaudited(request)
            # The sites have forgotten an attempt that they committed before a rollback.
            repeats_votes = bool(request.decision and request.decision.epoch < self._state.epoch)
            lane = scheduler.start(request, len(links), may_be_unaudited, repeats_votes)
            is_heavy = lane != "light"
            attempt = self.active[request.attempt] = Attempt(request, is_heavy, may_be_unaudited)
            self._batchers[attempt.is_heavy].add_attempt(attempt)

    def _lacks_disk_space(self, request: Request) -> bool:
        return self.is_disk_full() or any(link.is_disk_full for link in self.get_links(request))

    def _start_attempts(self, batcher: Batcher, now_ms: float) -> list[Attempt]:
        attempts = batcher.take_attempts()
        site_count = len(self.get_links(attempts[0].request))
        if not attempts[0].is_heavy:
            self.interval.record_start(len(attempts), now_ms)
        batcher.record_batch(self.interval.get_interval_ms(site_count), now_ms)
        for attempt in attempts:
            if attempt.request.is_decided:
                attempt.advance_phase("resumed")
                continue
            attempt.started_ms = now_ms
            if attempt.request.withdrawal:
                attempt.advance_phase("withdrawn")
                continue
            self._sent_numbers.add(attempt.request.attempt)
            key = (attempt.request.dataset, attempt.request.analyst)
            if key in self.refusing_sites:
                attempt.screening_sites = self.refusing_sites[key]
            attempt.advance_phase("started_after_refusal" if attempt.screening_sites else "started")
        return attempts

    def group_attempts(self, attempts: list[Attempt]) -> list[list[Attempt]]:
        """Return the fewest batches in which the open attempts can share their next call."""
        groups: dict[object, list[Attempt]] = defaultdict(list)
        network_bytes = 0
        for attempt in attempts:
            network = self._archive.get_network(attempt.request.network_snapshot_id)
            network_bytes = max(network_bytes, len(network.encoded))
            if attempt.is_open:
                # Sites repeat a logged vote at once, but a new one can wait for a source check.
                is_decided = attempt.request.is_decided
                # A site answers a call once all of it is scanned, and each delay has ended.
                lane = attempt.is_heavy and select_lane(attempt.request)
                partition = attempt.request.attempt if lane == "events" else lane
                key = (attempt.phase, partition, attempt.screening_sites, is_decided)
                groups[network.record.roster_id, attempt.request.dropped_sites, key].append(attempt)
        return [batch for group in groups.values() for batch in split_by_size(group, network_bytes)]

    def get_links(self, request: Request) -> Links:
        network = self._archive.get_network(request.network_snapshot_id)
        return self._get_roster_links(network.record.roster_id, request.dropped_sites)

    def _create_links(self, roster_id: bytes, dropped_sites: tuple[str, ...]) -> Links:
        sites = self._archive.get_roster(roster_id).site_names
        return tuple(self._get_link(site) for site in sites if site not in dropped_sites)


def _is_blocked(dataset: Dataset) -> bool:
    is_changing = dataset.drop_sweep is not None
    return must_wait(
        "queued", {"roster_changing": is_changing, "dataset_closed": not dataset.is_open}
    )
