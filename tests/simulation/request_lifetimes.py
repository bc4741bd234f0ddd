"""Follows each open request of the coordinator's log, so that an excuse ends with its request."""

from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from stickystats.coordinator.state import commands
from tests.simulation.fixtures import QUERIES
from tests.simulation.scheduler import require


def get_request_key(definitions):
    """Return a value that is equal for requests which can share an attempt."""
    return tuple(QUERIES[definition].first_definition for definition in definitions)


@dataclass
class Lifetime:
    dataset: str
    key: tuple
    ended_ms: float = inf
    first_rollback_id: bytes = b""
    predates_rollback: bool = False  # The log recorded a rollback while it was open.
    readmitted_numbers: set = field(default_factory=set)  # Sites refused these attempt numbers.
    rollback_ids: set = field(default_factory=set)  # At each of its provisional admissions.
    is_invalidated: bool = False  # The log recorded a rollback after a provisional admission.
    awaited_sites: set = field(default_factory=set)  # They must report before its first attempt.


class RequestLifetimes:
    def __init__(self, scheduler, counters):
        self._scheduler, self._counters = scheduler, counters
        self._lifetimes = []
        self.open_lifetimes = {}  # By release id.

    def list_overlapping(self, submission):
        """Return the requests that `submission` can have joined."""
        identity = (submission.command.dataset, submission.command.definitions)
        return [
            item
            for item in self._lifetimes
            if (item.dataset, item.key) == identity and item.ended_ms >= submission.started_ms
        ]

    def roll_back(self, open_lifetimes):
        for lifetime in self.open_lifetimes.values():
            lifetime.ended_ms = self._scheduler.now_ms
        self.open_lifetimes = open_lifetimes
        self._lifetimes += open_lifetimes.values()

    def record_readmission(self, entry):
        if lifetime := self.open_lifetimes.get(entry.release_id):
            lifetime.readmitted_numbers.add(entry.attempt)

    def inspect_entry(self, entry, state, models):
        for lifetime in self.open_lifetimes.values():
            lifetime.is_invalidated |= bool(lifetime.rollback_ids - {state.rollback_id})
            lifetime.predates_rollback |= lifetime.first_rollback_id != state.rollback_id
        new_ids = self._update_open_lifetimes(state)
        if isinstance(command := getattr(entry, "command", None), commands.Admit):
            if state.cold_start is not None:
                command = replace(command, is_provisional=True)
            outcome = state.sessions[entry.origin].outcomes.get(entry.sequence)
            lifetime = outcome and self.open_lifetimes.get(outcome.release_id)
            if command.is_provisional and state.analysts[command.analyst].is_token_suspended:
                fields = (command.dataset, get_request_key(command.definitions))
                now_ms = self._scheduler.now_ms
                self._lifetimes.append(Lifetime(*fields, now_ms, is_invalidated=True))
            elif lifetime and not command.is_provisional:
                lifetime.awaited_sites.clear()
            elif lifetime:
                lifetime.rollback_ids.add(state.rollback_id)
                is_current = not (command.network_snapshot_id or command.idempotency_key)
                if is_current and outcome.release_id in new_ids:
                    lifetime.awaited_sites = set(models[command.dataset].members)
                    self._counters["request provisional"] += 1
        unchecked_sites = state.cold_start.unchecked_sites if state.cold_start else ()
        for release_id, lifetime in self.open_lifetimes.items():
            lifetime.awaited_sites.intersection_update(unchecked_sites)
            request = state.requests[release_id]
            if request.supersedes and request.requesters[0].rollback_id is None:
                continue  # A drop merged it with a confirmed payer's attempt.
            if sites := sorted(lifetime.awaited_sites):
                is_waiting = not request.attempt
                require(is_waiting, f"P4: a provisional request started before {sites} reported")

    def _update_open_lifetimes(self, state):
        """Return the new release ids. A drop moves a request to another id in one entry."""
        ended_ids = [key for key in self.open_lifetimes if key not in state.requests]
        new_ids = [key for key in state.requests if key not in self.open_lifetimes]
        for release_id in new_ids:
            request = state.requests[release_id]
            fields = (request.dataset, get_request_key(request.definitions))
            self._lifetimes.append(Lifetime(*fields, first_rollback_id=state.rollback_id))
            self.open_lifetimes[release_id] = self._lifetimes[-1]
        for release_id in ended_ids:
            ended = self.open_lifetimes.pop(release_id)
            ended.ended_ms = self._scheduler.now_ms
            for successor in map(self.open_lifetimes.get, new_ids):
                if (successor.dataset, successor.key) == (ended.dataset, ended.key):
                    successor.readmitted_numbers |= ended.readmitted_numbers
                    successor.rollback_ids |= ended.rollback_ids
                    successor.predates_rollback |= ended.predates_rollback
        return new_ids
