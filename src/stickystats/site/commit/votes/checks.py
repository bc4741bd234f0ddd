"""Runs the costly checks of a request, within a bound on the event loop's work.

The event loop tries a check with a small limit on its work. Beyond that, the site postpones its
vote, a worker process runs the check, and the coordinator's next prepare finds the result.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, TypeVar, cast

from stickystats.protocol.messages import ReleaseRequest
from stickystats.query.errors import TooLarge
from stickystats.query.statistics.model import Statistic
from stickystats.query.statistics.weight import is_heavy_release

MAX_INLINE_CHECKS_PER_FLUSH = 32  # Each takes up to about a millisecond.
MAX_PENDING_BYTES = 32 << 20
JOB_OVERHEAD_BYTES = 4096
MAX_RESULT_COUNT = MAX_PENDING_BYTES // JOB_OVERHEAD_BYTES

Result = TypeVar("Result")
# Picklable. If its argument `is_inline` is true, it raises `TooLarge` instead of doing much work.
Check = Callable[[bool], Result]


class ValidationPostponed(Exception):
    """A check has no result yet. The caller must call again later."""


class CheckJob(NamedTuple):
    check: Check[object]
    release_id: bytes
    digest: bytes  # Of every input of `check` that `release_id` does not determine.
    analyst: str
    is_heavy: bool
    size_bytes: int


class CheckRunner:
    def __init__(self) -> None:
        # It reports later, through `finish_job`. Without it, every check runs in the caller.
        self.start_job: Callable[[CheckJob], None] | None = None
        self.pending_release_ids: set[bytes] = set()
        self.inline_check_count = 0  # Since the participant's last flush.
        self._pending_bytes = 0
        self._results: dict[bytes, object] = {}  # Oldest first.

    def run_check(
        self,
        check: Check[Result],
        digest: bytes,
        request: ReleaseRequest,
        statistics: list[Statistic],
    ) -> Result:
        """`request.release_id` must be verified. Raises `ValidationPostponed`."""
        if self.start_job is None:
            return check(False)
        release_id, definitions = request.release_id, request.definitions
        if release_id + digest in self._results:
            return cast(Result, self._results[release_id + digest])
        if self.inline_check_count < MAX_INLINE_CHECKS_PER_FLUSH:
            self.inline_check_count += 1
            with suppress(TooLarge):
                return check(True)
        if release_id not in self.pending_release_ids and self._pending_bytes < MAX_PENDING_BYTES:
            size_bytes = sum(map(len, definitions)) + JOB_OVERHEAD_BYTES
            is_heavy = is_heavy_release(definitions, sum(it.value_count for it in statistics))
            self.pending_release_ids.add(release_id)
            self._pending_bytes += size_bytes
            self.start_job(
                CheckJob(check, release_id, digest, request.analyst, is_heavy, size_bytes)
            )
        raise ValidationPostponed

    def finish_job(self, job: CheckJob, result: object) -> None:
        self.cancel_job(job)
        if len(self._results) >= MAX_RESULT_COUNT:
            del self._results[next(iter(self._results))]
        self._results[job.release_id + job.digest] = result

    def cancel_job(self, job: CheckJob) -> None:
        """The next prepare of the release starts the job again."""
        self.pending_release_ids.remove(job.release_id)
        self._pending_bytes -= job.size_bytes
