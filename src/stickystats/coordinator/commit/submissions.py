"""Replicates the commands of this replica's API exactly once, across changes of leader."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from stickystats.consensus.interface import Group
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.model import CoordinatorState, Outcome
from stickystats.protocol.messages import encode

RESEND_TIMEOUT_MS = 1000.0


@dataclass(slots=True)
class _PendingSubmission:
    payload: bytes
    callback: Callable[[Outcome], None]
    due_ms: float = -math.inf


class Submissions:
    def __init__(self, group: Group, origin: bytes, get_time_ms: Callable[[], int]) -> None:
        self._group = group
        self._origin = origin
        self._get_time_ms = get_time_ms
        self._sequence = 0
        self._pending: dict[int, _PendingSubmission] = {}
        self._term = 0  # In which the pending commands were last proposed.
        self.deadline_ms = math.inf

    def submit_command(
        self,
        command: commands.Command,
        callback: Callable[[Outcome], None],
        call: commands.Call | None = None,
    ) -> Callable[[], object]:
        sequence = self._sequence = self._sequence + 1
        floor = next(iter(self._pending), sequence)
        entry = commands.Submission(
            self._origin, sequence, floor, self._get_time_ms(), command, call=call
        )
        self._pending[sequence] = _PendingSubmission(encode(entry), callback)
        self.deadline_ms = -math.inf
        return lambda: self._pending.pop(sequence, None)

    def on_applied(self, entry: commands.AnyEntry, state: CoordinatorState) -> None:
        if isinstance(entry, commands.Submission) and entry.origin == self._origin:
            self._run_callback(entry.sequence, state)

    def on_restored(self, state: CoordinatorState) -> None:
        for sequence in list(self._pending):
            self._run_callback(sequence, state)

    def flush(self, state: CoordinatorState, now_ms: float) -> None:
        """Propose the commands that are new or overdue, and all of them to a new leader."""
        group = self._group
        # An admission that preceded the leader's incarnation could reuse an attempt number.
        if group.leader_name is None or state.incarnation_term != group.term:
            self._term, self.deadline_ms = 0, math.inf
            return
        is_new_leader, self._term = self._term != group.term, group.term
        if not is_new_leader and now_ms < self.deadline_ms:
            return
        for submission in self._pending.values():
            if is_new_leader or submission.due_ms <= now_ms:
                submission.due_ms = now_ms + RESEND_TIMEOUT_MS
                group.propose(submission.payload)
        self.deadline_ms = min((item.due_ms for item in self._pending.values()), default=math.inf)

    def _run_callback(self, sequence: int, state: CoordinatorState) -> None:
        session = state.sessions.get(self._origin)
        if session and sequence in session.outcomes and sequence in self._pending:
            self._pending.pop(sequence).callback(session.outcomes[sequence])
