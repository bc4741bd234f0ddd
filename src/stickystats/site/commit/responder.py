"""A site leader's side of the commit: one call, one log entry, one answer.

An answer is computed from the applied state only. So every vote and every sealed value is on a
majority of replicas before it leaves, a repeated or regrouped call gets the same votes, and a
deposed leader can repeat old answers but never make up new ones.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.protocol.messages import Abort, CallBody, Commit, Prepare, Refusal
from stickystats.site.commit import limits
from stickystats.site.commit.aborts import list_unaudited_requests, plan_abort
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.commit.replies import ReplySender, Route
from stickystats.site.commit.sealing import ReplySealer
from stickystats.site.commit.votes.delegation import Delegator
from stickystats.site.commit.votes.obstacles import complete_entry, plan_obstacle, refuse_for_drift
from stickystats.site.commit.votes.planning import (
    Draft,
    PreparePlanner,
)
from stickystats.site.state.commands import (
    AnyAttemptEntry,
    AttemptBatch,
    CommitAttempt,
    PrepareAttempt,
)
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.model import Dataset
from stickystats.site.state.recovery.proofs import Proofs

CLOSED_REFUSAL = Refusal(messages.ABORTED, "the attempt is closed")
UNKNOWN_DATASET_REFUSAL = Refusal("site_policy", "the steward has not joined this dataset")
REPEAT_CALL_PREFIX = b"repeat of "
MAX_PENDING_REPEATS = 128

_Step = AnyAttemptEntry | DrawJob | None


@dataclass(slots=True)
class _PendingCall:
    call_id: bytes
    body: CallBody
    routes: dict[str, Route]  # By forwarder.
    log_position: messages.LogPosition | None = None
    load: limits.Load = field(init=False)
    # In the order of the call. A job stands for its entry until the draws are computed.
    steps: list[_Step] = field(default_factory=list)
    job_count: int = 0
    is_proposed: bool = False
    is_repeat: bool = False  # As in `PrepareAttempt`.

    def add_route(self, route: Route) -> None:
        """Every route keeps the first one's transmission, for `Reply.transmission`."""
        if first_route := next(iter(self.routes.values()), None):
            route = Route(route.forwarder, route.caller, first_route.transmission)
        if route.caller:
            self.routes[route.forwarder] = route


class Responder:
    """Lives for one term of leadership."""

    def __init__(
        self,
        machine: SiteMachine,
        sealer: ReplySealer,
        sender: ReplySender,
        planner: PreparePlanner,
        delegator: Delegator,
        propose: Callable[[AttemptBatch], None],
        start_job: Callable[[DrawJob], None],
        get_time_ms: Callable[[], int],
        now_ms: float,
    ) -> None:
        self._machine = machine
        self._planner = planner
        self.delegator = delegator
        self._sealer = sealer
        self._sender = sender
        self._propose = propose
        self._start_job = start_job
        self._get_time_ms = get_time_ms
        self._calls: dict[bytes, _PendingCall] = {}  # By call id.
        self._jobs: dict[DrawJob, tuple[_PendingCall, int]] = {}  # With the index in `steps`.
        self._attempt_count = self._sealed_bytes = 0  # Since the last flush.
        self.voted_repeat_ids: set[bytes] = set()  # Release ids. A poll repeats none of them.
        self.is_disk_full: Callable[[], bool] = bool
        self.now_ms = now_ms

    def receive_call(self, call: messages.Call, route: Route) -> None:
        if (
            self._attempt_count >= limits.MAX_ATTEMPTS_PER_FLUSH
            or self._sealed_bytes >= limits.MAX_SEALED_BYTES_PER_FLUSH
        ):
            return
        self._attempt_count += 1
        if call.call_id in self._calls:
            self._calls[call.call_id].add_route(route)
        elif not self._sender.send_reply(call.call_id, route, self.now_ms):
            try:
                body = messages.decode_body(call.body)
            except messages.DECODE_ERRORS as error:
                return messages.log_decode_error(route.caller, call.body, error)
            self._attempt_count += len(body.attempts[1:])
            pending = _PendingCall(call.call_id, body, {}, call.log_position)
            pending.add_route(route)
            if isinstance(body, Prepare) and self._predates_restore(call):
                return self._run_steps(pending, [plan_obstacle("predates_restore")])
            self._start_call(pending, call.body)

    def start_repeat(self, body: Prepare) -> bool:
        """Compute the draws of the one restored release in `body`, and log the vote on it.

        Return False if it cannot start yet. Until `voted_repeat_ids` has it, call again.
        """
        [request], dataset = body.requests, self._machine.state.datasets[body.dataset]
        if (call_id := REPEAT_CALL_PREFIX + request.release_id) in self._calls:
            return True
        if sum(pending.is_repeat for pending in self._calls.values()) >= MAX_PENDING_REPEATS:
            return False
        dataset = self._machine.restored_releases.copy_with_restored_rosters(
            dataset, request.release_id
        )
        step = self._planner.plan_request(dataset, body, request, self._get_time_ms())
        if step is None:
            return False
        pending = self._calls[call_id] = _PendingCall(call_id, body, {}, is_repeat=True)
        pending.load = limits.measure_call(dataset, body)
        self._run_steps(pending, [step])
        return True

    def is_job_needed(self, job: DrawJob) -> bool:
        return job in self._jobs

    def finish_job(self, job: DrawJob, values: DrawValues) -> None:
        pending, index = self._jobs.pop(job)
        pending.steps[index] = complete_entry(job, values)
        if values == "drifted" and not job.statistics:  # It may stand for the call's drafts too.
            pending.steps[:] = map(refuse_for_drift, pending.steps)
        pending.job_count -= 1
        if not pending.job_count:
            self._log_call(pending)

    def on_applied(self, entry: AttemptBatch) -> None:
        pending = self._calls.get(entry.call_id)
        # Otherwise the entry is a deposed leader's, and this leader's own follows.
        if pending is not None and pending.is_proposed:
            if pending.is_repeat:
                self.voted_repeat_ids.add(entry.call_id.removeprefix(REPEAT_CALL_PREFIX))
            self._finish_call(pending)

    def flush(self) -> None:
        self.delegator.cancel_late_delegations(self.now_ms)
        self._attempt_count = self._sealed_bytes = 0
        self._sender.remove_expired(self.now_ms)

    def _predates_restore(self, call: messages.Call) -> bool:
        restored_sequence = self._machine.state.restored_sequence
        return call.position is not None and 0 < call.position.sequence <= restored_sequence

    def _start_call(self, pending: _PendingCall, encoded_body: bytes = b"") -> None:
        body = pending.body
        if (dataset := self._machine.state.datasets.get(body.dataset)) is None:
            return self._finish_call(pending)
        if self.is_disk_full() and limits.is_new_work(dataset, body):
            return  # As if unreachable: a no would be final, and a postponement repeats the round.
        pending.load = limits.measure_call(dataset, body)
        # Prepares can wait for a source check for ever, which must not block another dataset.
        other_loads = [
            call.load for call in self._calls.values() if call.body.dataset == body.dataset
        ]
        if limits.is_overloaded(dataset, body, pending.load, other_loads):
            return
        self._calls[pending.call_id] = pending
        time_ms = self._get_time_ms()
        if isinstance(body, Prepare):
            callback = partial(self._start_jobs, pending, body)
            arguments = (pending.call_id, body, encoded_body, time_ms, self.now_ms, callback)
            return self.delegator.delegate_call(*arguments)
        if isinstance(body, Commit):
            pending.steps += _plan_commit(dataset, body, time_ms)
        else:
            pending.steps += plan_abort(dataset, body, time_ms)
        self._log_call(pending)

    def _start_jobs(self, pending: _PendingCall, body: Prepare, drafts: dict[int, Draft]) -> None:
        self._run_steps(pending, self._planner.plan_call(body, self._get_time_ms(), drafts))

    def _run_steps(self, pending: _PendingCall, steps: Iterable[_Step]) -> None:
        pending.steps += steps
        for index, step in enumerate(pending.steps):
            if isinstance(step, DrawJob):
                self._jobs[step] = (pending, index)
                pending.job_count += 1
                self._start_job(step)
        if not pending.job_count:
            self._log_call(pending)

    def _log_call(self, pending: _PendingCall) -> None:
        self.delegator.finish_call(pending.call_id, self.now_ms)
        if entries := tuple(step for step in pending.steps if isinstance(step, AnyAttemptEntry)):
            pending.is_proposed = True
            if pending.is_repeat:
                entries = tuple(replace(entry, is_repeat=True) for entry in entries)
            elif not isinstance(pending.body, Commit):
                entries = (*self._plan_interrupted_votes(pending.body), *entries)
            self._propose(
                AttemptBatch(self._get_time_ms(), pending.call_id, entries, pending.log_position)
            )
        else:
            self._finish_call(pending)

    def _plan_interrupted_votes(self, body: Prepare | Abort) -> Iterator[PrepareAttempt]:
        dataset = self._machine.state.datasets[body.dataset]
        calls = [it.body for it in self._calls.values() if not (it.is_proposed or it.is_repeat)]
        for request in list_unaudited_requests(dataset, body, calls):
            yield self._planner.plan_interrupted_vote(body.dataset, request, self._get_time_ms())

    def _finish_call(self, pending: _PendingCall) -> None:
        call_id, body = pending.call_id, pending.body
        self._calls.pop(call_id, None)
        is_fenced = self._machine.state.is_fenced(pending.log_position)
        if self._machine.is_serving and pending.routes and not is_fenced:
            collectors = body.collectors if isinstance(body, Commit) else ()
            collector = messages.get_collector(collectors, self._machine.name)
            answer, position = self._get_answer(body), self._machine.audit.get_position()
            self._sender.save_reply(call_id, position, answer, collector, self.now_ms)
            for route in pending.routes.values():
                self._sender.send_reply(call_id, route, self.now_ms)

    def _get_answer(self, body: CallBody) -> messages.Answer:
        dataset = self._machine.state.datasets.get(body.dataset)
        if isinstance(body, Prepare):
            votes = _get_votes(dataset, body, self._machine.proofs)
            return replace(votes, time_ms=max(0, self._get_time_ms()))
        if isinstance(body, Abort):
            return messages.Aborted()
        # The shares of a batch leave only once all of it is charged.
        if dataset is None or _get_states(dataset, body) != {"committed"}:
            return messages.NotPrepared()
        sealed = self._sealer.seal_reply(self._machine.ledger, dataset, body)
        self._sealed_bytes += messages.MAX_SEALED_BYTES if sealed is None else len(sealed)
        return messages.NotPrepared() if sealed is None else messages.Committed(sealed)


def _get_states(dataset: Dataset, call: Commit) -> set[str]:
    attempts = dataset.attempts
    return {
        attempts[number].state
        if number in attempts and not dataset.is_forgotten(number)
        else "none"
        for number in call.attempts
    }


def _plan_commit(dataset: Dataset, call: Commit, time_ms: int) -> list[CommitAttempt]:
    if not _get_states(dataset, call) <= {"prepared", "committed"}:
        return []
    numbers = [number for number in call.attempts if dataset.attempts[number].state == "prepared"]
    return [
        CommitAttempt(time_ms, call.dataset, number, call.decisions.get(number))
        for number in numbers
    ]


def _get_votes(dataset: Dataset | None, call: Prepare, proofs: Proofs) -> messages.Votes:
    if dataset is None:
        return messages.Votes(dict.fromkeys(call.attempts, UNKNOWN_DATASET_REFUSAL))
    refusals, postponed = {}, []
    signatures = [bytes(messages.VOTE_SIGNATURE_BYTES)] * len(call.requests)
    for index, request in enumerate(call.requests):
        attempt = dataset.attempts.get(number := request.attempt)
        if dataset.is_forgotten(number):
            refusals[number] = CLOSED_REFUSAL
        elif attempt is None:
            postponed.append(number)
        elif attempt.release_id not in (b"", request.release_id):
            refusals[number] = messages.REUSED_REFUSAL
        elif attempt.refusal is not None:
            refusals[number] = attempt.refusal
        else:
            signatures[index] = proofs.sign_vote(number, attempt.draw_ids)
    return messages.Votes(refusals, tuple(postponed), b"".join(signatures))
