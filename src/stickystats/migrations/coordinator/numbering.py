"""Attempt numbers: an incarnation in the high bits, and a counter in the low bits.

Each leader starts an incarnation above every number that its log or any site has seen, before it
admits anything. A site's floor then fences the older incarnations, as their last attempts close.
The step between incarnations is random. So a coordinator that was restored from a backup does not
reuse the numbers of the history that it lost, even before the sites have reported theirs.
"""

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.migrations.coordinator.commands import StartIncarnation, Submission
from stickystats.migrations.coordinator.model import CoordinatorState

COUNTER_BITS = 24  # A counter that overflows moves on to the next incarnation.
MAX_INCARNATION_STEP = 4096


def create_incarnation_entry(
    term: int, highest_attempt: int, origin: bytes, rules_version: int
) -> StartIncarnation:
    """`highest_attempt` is the highest that a site reports, and `origin` is random per process."""
    step = 1 + int.from_bytes(origin) % MAX_INCARNATION_STEP
    return StartIncarnation(
        term,
        highest_attempt,
        step,
        keeps_legacy_charges=True,
        rules_version=rules_version,
        nonce=origin,
    )


def is_override_unrecorded(state: CoordinatorState, term: int) -> bool:
    """Return whether the quorum was overridden between the latest incarnation and `term`."""
    # The overridden replica's own term may have been lower than that incarnation's.
    is_far_ahead = term - state.incarnation_term > OVERRIDE_TERM_INCREMENT // 2
    return is_far_ahead and bool(state.incarnation_term or state.rules_version)


def get_incarnation_base(state: CoordinatorState, entry: StartIncarnation) -> int:
    incarnation = max(state.last_attempt, entry.highest_attempt) >> COUNTER_BITS
    return (incarnation + entry.step) << COUNTER_BITS


def start_incarnation(state: CoordinatorState, entry: StartIncarnation) -> None:
    if entry.rules_version and not state.rules_version:
        state.last_unrecorded_attempt = state.last_attempt
    state.last_attempt = get_incarnation_base(state, entry)
    state.incarnation_term = max(state.incarnation_term, entry.term)
    state.rules_version = max(state.rules_version, entry.rules_version)


def allocate_attempt_number(state: CoordinatorState) -> int:
    state.last_attempt += 1
    if not state.incarnation_term:  # A log of version 0.3.0 or earlier followed the clock.
        state.last_attempt = max(state.last_attempt, state.time_ms * 1000)
    return state.last_attempt


def replay_legacy_gaps(state: CoordinatorState, entry: Submission) -> None:
    """Skip the numbers that version 0.3.0 or earlier skipped before it applied `entry`."""
    if state.incarnation_term:
        return
    session = state.sessions.get(entry.origin)
    if session is None:
        state.last_attempt += int.from_bytes(entry.origin[:3]) + entry.attempt_gap
    elif entry.sequence >= session.floor and entry.sequence not in session.outcomes:
        state.last_attempt += entry.attempt_gap
