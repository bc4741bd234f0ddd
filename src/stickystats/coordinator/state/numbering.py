"""Attempt numbers: an incarnation in the high bits, and a counter in the low bits.

Each leader starts an incarnation above every number that its log or any site has seen, before it
admits anything. A site's floor then fences the older incarnations, as their last attempts close.
The step between incarnations is random. So a coordinator that was restored from a backup does not
reuse the numbers of the history that it lost, even before the sites have reported theirs.
"""

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.state.commands import StartIncarnation
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol.messages import SparseFloor

COUNTER_BITS = 24  # A counter that overflows moves on to the next incarnation.
MAX_INCARNATION_STEP = 4096


def create_incarnation_entry(term: int, highest_attempt: int, origin: bytes) -> StartIncarnation:
    """`highest_attempt` is the highest that a site reports, and `origin` is random per process."""
    step = 1 + int.from_bytes(origin) % MAX_INCARNATION_STEP
    return StartIncarnation(term, highest_attempt, step, origin)


def is_override_unrecorded(state: CoordinatorState, term: int) -> bool:
    """Return whether the quorum was overridden between the latest incarnation and `term`."""
    # The overridden replica's own term may have been lower than that incarnation's.
    return term - state.incarnation_term > OVERRIDE_TERM_INCREMENT // 2


def get_incarnation_base(state: CoordinatorState, entry: StartIncarnation) -> int:
    incarnation = max(state.last_attempt, entry.highest_attempt) >> COUNTER_BITS
    return (incarnation + entry.step) << COUNTER_BITS


def start_incarnation(state: CoordinatorState, entry: StartIncarnation) -> None:
    state.last_attempt = get_incarnation_base(state, entry)
    state.incarnation_term = max(state.incarnation_term, entry.term)


def allocate_attempt_number(state: CoordinatorState) -> int:
    state.last_attempt += 1
    return state.last_attempt


def create_sparse_floor(state: CoordinatorState) -> SparseFloor:
    open_numbers = {request.attempt for request in state.requests.values()}
    return SparseFloor(state.last_attempt + 1, tuple(sorted(open_numbers)))


def get_max_reported_attempt(time_ms: int) -> int:
    """Return the highest number that a site may report, so that it cannot exhaust the numbers."""
    return time_ms << 20
