"""Gives the validation, the scan and the noise of a prepare to the replica that will finish first.

Every replica has the store, but their machines differ in speed and in load. So the leader measures
how long each replica's calls take. A follower returns a draft of every entry that it would not
refuse. The leader plans the other requests itself, and the whole call if the follower is slow.

Draws are deterministic and the ledger decides each vote, so the outcome is the same either way.
The choice reads the request, the start and finish times of calls, and `is_replica_slow`. Those
times include the scan's random delay. CPU load excludes it, so no estimate may use CPU load (P9).
`is_replica_slow` does follow it, by the threshold for leadership. See journal/site-balancing.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from stickystats.consensus.interface import Group
from stickystats.protocol.messages import Message, Prepare, decode_body, encode
from stickystats.query.statistics.codec import has_events
from stickystats.query.statistics.weight import is_heavy_release
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.commit.votes.planning import Draft, PreparePlanner

# The coordinator batches under load, so a call this small, with no other in progress, shows none.
MAX_UNLOADED_REQUEST_COUNT = 1
DELEGATION_COST_MS = 15.0  # A follower must save this much, since it costs two more messages.
MIN_DURATION_MS = 15.0  # Spreads a burst of calls over replicas that have no measurement.
SMOOTHING_WEIGHT = 0.4
DECAY_TIME_MS = 20_000.0  # Of an unused replica's mean duration, so that it is measured again.
# For a lost message. The leader notices a slow or silent follower much sooner.
TIMEOUT_MS = 2000.0
RECHECK_INTERVAL_MS = 100.0  # After the timeout, while the leader would take even longer.
# After this time without progress, the leader repeats a call whatever its own backlog.
MAX_DELEGATION_AGE_MS = 10_000.0


class DelegatedPrepare(Message, frozen=True, tag=4):
    ticket: bytes  # Unlike a call id, which the coordinator chooses, it is never reused.
    time_ms: int  # The leader's, so that one clock dates the ledger.
    body: bytes  # As in the call.


class Drafts(Message, frozen=True, tag=5):
    ticket: bytes
    drafts: dict[int, Draft]  # By the index of the request.


@dataclass(slots=True)
class _Delegation:
    follower: str
    own_queue: "_CallQueue"  # The leader's, in case it repeats the call.
    call_id: bytes
    start_ms: float
    progress_ms: float  # When the follower last finished a call that this one may have waited for.
    deadline_ms: float
    callback: Callable[[dict[int, Draft]], None]


@dataclass(slots=True)
class _CallQueue:
    """One replica's calls for one dataset and lane, from their arrival until their jobs end."""

    start_times_ms: dict[bytes, float] = field(default_factory=dict)  # By call id, oldest first.
    _mean_duration_ms: float = 0.0
    _measured_ms: float = -math.inf

    def estimate_duration_ms(self, now_ms: float, prior_ms: float = 0) -> float:
        """Return how long one more call would take. An unused mean decays towards `prior_ms`."""
        age_ms = now_ms - next(iter(self.start_times_ms.values()), now_ms)
        duration_ms = max(self.get_mean_duration_ms(now_ms, prior_ms), age_ms, MIN_DURATION_MS)
        return (len(self.start_times_ms) + 1) * duration_ms

    def finish_call(self, call_id: bytes, now_ms: float) -> None:
        duration_ms = min(now_ms - self.start_times_ms.pop(call_id), TIMEOUT_MS)
        mean_ms = self.get_mean_duration_ms(now_ms)
        self._mean_duration_ms = mean_ms + SMOOTHING_WEIGHT * (duration_ms - mean_ms)
        self._measured_ms = now_ms

    def get_mean_duration_ms(self, now_ms: float, prior_ms: float = 0) -> float:
        weight = math.exp((self._measured_ms - now_ms) / DECAY_TIME_MS)
        return prior_ms + weight * (self._mean_duration_ms - prior_ms)


class Delegator:
    """The leader's side. Lives for one term of leadership."""

    def __init__(self, group: Group, leader_nonce: bytes) -> None:
        self._group = group
        self._leader_nonce = leader_nonce
        self._ticket_count = 0
        # By dataset and `is_heavy`, then by follower; `None` is the leader.
        self._queues: dict[tuple[str, bool], dict[str | None, _CallQueue]] = defaultdict(
            lambda: {name: _CallQueue() for name in (None, *group.peer_names)}
        )
        self._queues_by_call_id: dict[bytes, _CallQueue] = {}
        self._delegations: dict[bytes, _Delegation] = {}  # By ticket, the oldest first.

    def delegate_call(
        self,
        call_id: bytes,
        call: Prepare,
        encoded_body: bytes,
        time_ms: int,
        now_ms: float,
        callback: Callable[[dict[int, Draft]], None],
    ) -> None:
        """Call `callback` once: at once with no drafts, or later with those of a follower."""
        # A delay for events can outlast the timeout, and the leader would then scan again.
        if any(has_events(item) for request in call.requests for item in request.definitions):
            return callback({})
        # A coordinator of protocol version 7 does not set `is_heavy`.
        is_heavy = call.is_heavy or any(is_heavy_release(it.definitions, 0) for it in call.requests)
        queues = self._queues[call.dataset, is_heavy]
        follower = None if self._is_unloaded(call) else self._choose_follower(queues, now_ms)
        self._enqueue_call(call_id, queues[follower], now_ms)
        if follower is None:
            return callback({})
        self._ticket_count += 1
        ticket = self._leader_nonce + self._ticket_count.to_bytes(8)
        fields = (follower, queues[None], call_id, now_ms, now_ms, now_ms + TIMEOUT_MS, callback)
        self._delegations[ticket] = _Delegation(*fields)
        message = DelegatedPrepare(ticket, time_ms, encoded_body)
        self._group.send_to_replica(follower, encode(message))

    def finish_call(self, call_id: bytes, now_ms: float) -> None:
        """A follower's duration includes the leader's drift check, and the jobs it declined."""
        if queue := self._queues_by_call_id.pop(call_id, None):
            queue.finish_call(call_id, now_ms)

    def receive_drafts(self, message: Drafts, now_ms: float) -> None:
        if (finished := self._delegations.pop(message.ticket, None)) is None:
            return
        for other in self._delegations.values():
            is_same_queue = (
                other.follower == finished.follower and other.own_queue is finished.own_queue
            )
            # A much later call does not count, or a lost message would never be repeated.
            if is_same_queue and finished.start_ms < other.start_ms + MAX_DELEGATION_AGE_MS:
                other.progress_ms = now_ms
        finished.callback(message.drafts)

    def cancel_late_delegations(self, now_ms: float) -> None:
        """In an overload every call is late, and to repeat one would only delay it further."""
        for ticket, delegation in list(self._delegations.items()):
            own_queue = delegation.own_queue
            if is_late := now_ms >= delegation.deadline_ms:
                delegation.deadline_ms = now_ms + RECHECK_INTERVAL_MS
                is_late = (
                    now_ms - delegation.start_ms >= own_queue.estimate_duration_ms(now_ms)
                    or now_ms - delegation.progress_ms >= MAX_DELEGATION_AGE_MS
                )
            if is_late or self._group.is_replica_slow(delegation.follower):
                self.finish_call(delegation.call_id, now_ms)
                self._enqueue_call(delegation.call_id, own_queue, now_ms)
                self._delegations.pop(ticket).callback({})

    def get_deadline_ms(self) -> float:
        return min([item.deadline_ms for item in self._delegations.values()], default=math.inf)

    def _enqueue_call(self, call_id: bytes, queue: _CallQueue, now_ms: float) -> None:
        self._queues_by_call_id[call_id], queue.start_times_ms[call_id] = queue, now_ms

    def _is_unloaded(self, call: Prepare) -> bool:
        return len(call.requests) <= MAX_UNLOADED_REQUEST_COUNT and not any(
            queue.start_times_ms
            for is_heavy in (False, True)
            for queue in self._queues[call.dataset, is_heavy].values()
        )

    def _choose_follower(self, queues: dict[str | None, _CallQueue], now_ms: float) -> str | None:
        # A release waits for its slowest site, so only a backlog tries an unmeasured follower.
        own_ms = queues[None].get_mean_duration_ms(now_ms)
        durations_ms: dict[str | None, float] = {}
        for name, queue in queues.items():
            if name is None:
                durations_ms[name] = queue.estimate_duration_ms(now_ms)
            elif not self._group.is_replica_slow(name):
                durations_ms[name] = queue.estimate_duration_ms(now_ms, own_ms) + DELEGATION_COST_MS
        follower = min(durations_ms, key=durations_ms.__getitem__)
        queues[follower] = queues.pop(follower)  # The least recently used wins a tie.
        return follower


@dataclass(slots=True)
class _DraftedCall:
    leader: str
    ticket: bytes
    term: int
    planner: PreparePlanner
    job_count: int
    drafts: dict[int, Draft] = field(default_factory=dict)


class Drafter:
    """A follower's side. Its jobs skip the drift check, which the leader runs afterwards."""

    def __init__(self, group: Group, start_job: Callable[[DrawJob], None]) -> None:
        self._group = group
        self._start_job = start_job
        self._jobs: dict[DrawJob, tuple[_DraftedCall, int]] = {}  # With the request's index.

    def start_call(self, planner: PreparePlanner, leader: str, message: DelegatedPrepare) -> None:
        body = decode_body(message.body)
        assert isinstance(body, Prepare)
        steps = planner.plan_call(body, message.time_ms, {})
        jobs = {index: step for index, step in enumerate(steps) if isinstance(step, DrawJob)}
        call = _DraftedCall(leader, message.ticket, self._group.term, planner, len(jobs))
        for index, job in jobs.items():
            job.is_delegated = True
            self._jobs[job] = (call, index)
            self._start_job(job)
        self._send_if_complete(call)

    def is_job_needed(self, job: DrawJob) -> bool:
        """Valid on any thread. The leader bounds its open calls, and so the needed jobs."""
        call, _ = self._jobs[job]
        return call.term == self._group.term and not call.planner.has_vote(job.entry)

    def finish_job(self, job: DrawJob, values: DrawValues) -> None:
        call, index = self._jobs.pop(job)
        if isinstance(values, list):
            call.drafts[index] = (job.add_values(values), job.fingerprint)
        call.job_count -= 1
        self._send_if_complete(call)

    def _send_if_complete(self, call: _DraftedCall) -> None:
        if not call.job_count:
            self._group.send_to_replica(call.leader, encode(Drafts(call.ticket, call.drafts)))
