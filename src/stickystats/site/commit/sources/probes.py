"""What the leader knows of one host's checks, and when that host counts as down.

A host answers each call within `POLL_INTERVAL_MS`, also while its check runs or hangs. So only the
absence of an answer can make it *silent*, and after a longer time *down*.
"""

from dataclasses import dataclass

from stickystats.protocol.source_report import SourceReport

POLL_INTERVAL_MS = 40.0
# See journal/dead-source-machine.md for what each timeout costs and risks.
SILENCE_TIMEOUT_MS = 150.0
DOWN_TIMEOUT_MS = 1000.0


@dataclass(slots=True)
class Probe:
    """The checks of one `source_version` on one host. At most one is in progress.

    Batches, checks and the arrivals of reports are numbered in one ascending sequence.
    """

    host: str
    is_requested: bool = True  # A background check is due.
    is_running: bool = False
    is_stalled: bool = False  # The host answers that its check makes no progress.
    error: str = ""  # Why its latest check is incomplete.
    started_number: int = 0  # Of the latest check.
    ended_number: int = 0  # Of the latest check that has ended, complete or not.
    checked_number: int = 0  # Of the latest complete check.
    checked_result: SourceReport | None = None
    report_number: int = 0  # Of the arrival of the latest report.
    unreachable_number: int = 0  # Of the latest check that got no answer, or 0 after any answer.
    call_duration_ms: float = 0.0  # Of the open call, and of the timed-out calls before it.
    silence_duration_ms: float = 0.0  # Since the start of the first call without an answer.

    def is_silent(self, batch_number: int = 0) -> bool:
        """Each batch needs a failed connection of its own, so it notices a restarted replica."""
        return self.unreachable_number > batch_number or self.call_duration_ms >= SILENCE_TIMEOUT_MS

    def is_down(self, batch_number: int) -> bool:
        return self.is_silent(batch_number) and self.silence_duration_ms >= DOWN_TIMEOUT_MS

    def get_remaining_ms(self) -> float | None:
        """Return the time until the next of the two timeouts, if one is running."""
        if self.is_running and self.call_duration_ms < SILENCE_TIMEOUT_MS:
            return SILENCE_TIMEOUT_MS - self.call_duration_ms
        is_timed = self.is_running or self.unreachable_number
        if is_timed and self.silence_duration_ms < DOWN_TIMEOUT_MS:
            return DOWN_TIMEOUT_MS - self.silence_duration_ms
        return None

    def advance_time(self, duration_ms: float) -> None:
        if self.is_running:
            self.call_duration_ms += duration_ms
        if self.is_running or self.unreachable_number:
            self.silence_duration_ms += duration_ms

    def record_answer(self) -> None:
        self.unreachable_number, self.call_duration_ms, self.silence_duration_ms = 0, 0.0, 0.0

    def record_unreachable(self) -> None:
        self.unreachable_number = self.started_number
        if self.call_duration_ms < SILENCE_TIMEOUT_MS:
            self.call_duration_ms = 0.0
