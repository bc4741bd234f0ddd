"""Moves the validation, the scan and the noise of a prepare from a busy leader to a follower.

One process runs Python on one core, and most of a release's Python work precedes its log entry.
The leader does that work itself up to a fixed rate of statistics, since delegation costs a round
trip. Each further call goes to a follower, which returns a draft of every entry that it would not
refuse. The leader plans the other requests itself, and the whole call if the follower is slow.

Draws are deterministic and the ledger decides each vote, so the outcome is the same either way.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from stickystats.consensus.interface import Group
from stickystats.protocol.messages import Message, Prepare, decode_body, encode
from stickystats.query.statistics.codec import has_events
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.commit.votes.planning import Draft, PreparePlanner

LOCAL_STATISTICS_PER_S = 500.0  # About 190 releases of the reference traffic.
LOCAL_BURST_S = 0.4
# For a lost message. The leader notices a slow or silent follower much sooner.
TIMEOUT_MS = 2000.0


class DelegatedPrepare(Message, frozen=True, tag=4):
    ticket: bytes  # Unlike a call id, which the coordinator chooses, it is never reused.
    time_ms: int  # The leader's, so that one clock dates the ledger.
    body: bytes  # As in the call.


class Drafts(Message, frozen=True, tag=5):
    ticket: bytes
    drafts: dict[int, Draft]  # By the index of the request.


class _Delegation(NamedTuple):
    follower: str
    statistic_count: int
    deadline_ms: float
    callback: Callable[[dict[int, Draft]], None]


class Delegator:
    """The leader's side. Lives for one term of leadership."""

    def __init__(self, group: Group, leader_nonce: bytes) -> None:
        self._group = group
        self._leader_nonce = leader_nonce
        self._token_count = self._max_token_count = LOCAL_STATISTICS_PER_S * LOCAL_BURST_S
        self._refill_ms = 0.0
        self._ticket_count = 0
        self._followers = list(group.peer_names)  # The least recently used first.
        self._delegations: dict[bytes, _Delegation] = {}  # By ticket, the oldest first.

    def delegate_call(
        self,
        call: Prepare,
        encoded_body: bytes,
        time_ms: int,
        now_ms: float,
        callback: Callable[[dict[int, Draft]], None],
    ) -> None:
        """Call `callback` once: at once with no drafts, or later with those of a follower."""
        added_count = (now_ms - self._refill_ms) / 1000 * LOCAL_STATISTICS_PER_S
        self._token_count = min(self._token_count + added_count, self._max_token_count)
        self._refill_ms = now_ms
        statistic_count = sum([len(request.definitions) for request in call.requests])
        if self._token_count > 0:
            self._token_count -= statistic_count
            return callback({})
        definitions = [item for request in call.requests for item in request.definitions]
        # A delay for events can outlast the timeout, and the leader would then scan again.
        if any(map(has_events, definitions)) or (follower := self._choose_follower()) is None:
            return callback({})
        self._ticket_count += 1
        ticket = self._leader_nonce + self._ticket_count.to_bytes(8)
        deadline_ms = now_ms + TIMEOUT_MS
        self._delegations[ticket] = _Delegation(follower, statistic_count, deadline_ms, callback)
        message = DelegatedPrepare(ticket, time_ms, encoded_body)
        self._group.send_to_replica(follower, encode(message))

    def receive_drafts(self, message: Drafts) -> None:
        if delegation := self._delegations.pop(message.ticket, None):
            delegation.callback(message.drafts)

    def cancel_late_delegations(self, now_ms: float) -> None:
        for ticket, delegation in list(self._delegations.items()):
            if now_ms >= delegation.deadline_ms or self._group.is_replica_slow(delegation.follower):
                self.receive_drafts(Drafts(ticket, {}))

    def get_deadline_ms(self) -> float:
        return next(iter(self._delegations.values())).deadline_ms if self._delegations else math.inf

    def _choose_follower(self) -> str | None:
        counts: Counter[str] = Counter()
        for delegation in self._delegations.values():
            counts[delegation.follower] += delegation.statistic_count
        names = [name for name in self._followers if not self._group.is_replica_slow(name)]
        follower = min(names, key=counts.__getitem__, default=None)
        self._followers.sort(key=lambda name: name == follower)
        return follower


@dataclass(slots=True)
class _DraftedCall:
    leader: str
    ticket: bytes
    deadline_ms: float
    job_count: int
    drafts: dict[int, Draft] = field(default_factory=dict)


class Drafter:
    """A follower's side. Its jobs skip the drift check, which the leader runs afterwards."""

    def __init__(self, group: Group, start_job: Callable[[DrawJob], None]) -> None:
        self._group = group
        self._start_job = start_job
        self._jobs: dict[DrawJob, tuple[_DraftedCall, int]] = {}  # With the request's index.
        self.now_ms = 0.0

    def start_call(self, planner: PreparePlanner, leader: str, message: DelegatedPrepare) -> None:
        body = decode_body(message.body)
        assert isinstance(body, Prepare)
        steps = planner.plan_call(body, message.time_ms, {})
        jobs = {index: step for index, step in enumerate(steps) if isinstance(step, DrawJob)}
        # In an overload, every job starts just before this deadline. With the leader's own timeout,
        # every draft would then arrive too late.
        call = _DraftedCall(leader, message.ticket, self.now_ms + TIMEOUT_MS / 2, len(jobs))
        for index, job in jobs.items():
            job.is_delegated = True
            self._jobs[job] = (call, index)
            self._start_job(job)
        self._send_if_complete(call)

    def is_job_needed(self, job: DrawJob) -> bool:
        """Valid on any thread. Skipping expired jobs bounds the queue of a slow follower."""
        return self.now_ms < self._jobs[job][0].deadline_ms

    def finish_job(self, job: DrawJob, values: DrawValues) -> None:
        call, index = self._jobs.pop(job)
        if isinstance(values, list):
            call.drafts[index] = (job.add_values(values), job.fingerprint)
        call.job_count -= 1
        self._send_if_complete(call)

    def _send_if_complete(self, call: _DraftedCall) -> None:
        if not call.job_count:
            self._group.send_to_replica(call.leader, encode(Drafts(call.ticket, call.drafts)))
