"""Bounds the memory and the work that a coordinator can cause at a site.

A call past a bound is dropped, and an honest coordinator resends it.
"""

from collections.abc import Iterable
from typing import NamedTuple

from stickystats.protocol.messages import Abort, CallBody, Commit, Prepare
from stickystats.site.state.model import Dataset

MAX_ATTEMPTS_IN_PROGRESS = 4096
MAX_BYTES_IN_PROGRESS = 128 * 2**20
MAX_ATTEMPTS_PER_DATASET = 50_000
SPARSE_FLOOR_THRESHOLD = 16_384  # With more attempts in a dataset, a site asks for a sparse floor.
MAX_ATTEMPTS_PER_FLUSH = 8192
MAX_SEALED_BYTES_PER_FLUSH = 32 * 2**20
DEFINITION_OVERHEAD_BYTES = 64


class Load(NamedTuple):
    attempt_count: int
    size_bytes: int
    new_attempt_count: int  # That the call adds to the dataset's state, tombstones included.
    # Of an abort's requests. It has its own limit, so that no abort waits for a prepare.
    abort_size_bytes: int = 0


def needs_sparse_floor(dataset: Dataset) -> bool:
    return len(dataset.attempts) > SPARSE_FLOOR_THRESHOLD


def is_new_work(dataset: Dataset, call: CallBody) -> bool:
    """Return whether `call` asks for a vote on an undecided attempt, which needs disk space."""
    return isinstance(call, Prepare) and not all(
        dataset.has_vote(request.attempt) or request.vote_signatures for request in call.requests
    )


def measure_call(dataset: Dataset, call: CallBody) -> Load:
    if isinstance(call, Commit):
        return Load(len(call.attempts), 0, 0)
    new_attempt_count = sum(number not in dataset.attempts for number in call.attempts)
    size_bytes = 0
    for request in call.requests:
        size_bytes += len(request.network_snapshot) + sum(map(len, request.definitions))
        size_bytes += DEFINITION_OVERHEAD_BYTES * len(request.definitions)
    if isinstance(call, Abort):
        return Load(len(call.attempts), 0, new_attempt_count, size_bytes)
    return Load(len(call.requests), size_bytes, new_attempt_count)


def is_overloaded(dataset: Dataset, call: CallBody, load: Load, others: Iterable[Load]) -> bool:
    """`load` is that of `call`, and `others` are those of the calls in progress."""
    total = Load(*map(sum, zip(load, *others, strict=True)))
    size_bytes = max(total.size_bytes, total.abort_size_bytes)
    if total.attempt_count > MAX_ATTEMPTS_IN_PROGRESS or size_bytes > MAX_BYTES_IN_PROGRESS:
        return True
    excess_count = len(dataset.attempts) + total.new_attempt_count - MAX_ATTEMPTS_PER_DATASET
    if isinstance(call, Commit) or not load.new_attempt_count or excess_count <= 0:
        return False
    # The attempts that this call closes do not count, or the limit would deadlock.
    floor = min(call.floor, *call.attempts)
    return excess_count > sum(
        number < floor and attempt.state != "prepared"
        for number, attempt in dataset.attempts.items()
    )
