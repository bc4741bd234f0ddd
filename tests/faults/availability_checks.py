"""Checks that the coordinator keeps answering while no fault affects it."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from stickystats.protocol.messages import COORDINATOR_GROUP
from tests.faults.history import History

MAX_UNREADABLE_S = 5.0
RECOVERY_S = 10.0  # After a fault has ended, for the replicas' start, catch-up and election.


def check_saved_releases_stay_readable(history: History) -> Iterator[str]:
    """Reads of saved releases never all fail or hang for over `MAX_UNREADABLE_S`."""
    reads = [
        call
        for release in history.releases.values()
        for call in history.calls_by_release[release.id]
        if call.start_s > release.first_seen_s and call.status in (0, 200, 503)
    ]
    answer_times_s = [call.end_s for call in history.calls if call.status == 200]
    for previous_s, next_s in pairwise([*answer_times_s, inf]):
        if next_s - previous_s <= MAX_UNREADABLE_S:
            continue
        unanswered = [call for call in reads if call.start_s < next_s and call.end_s > previous_s]
        start_s = max(previous_s, min((call.start_s for call in unanswered), default=inf))
        end_s = min(next_s, max((call.end_s for call in unanswered), default=0))
        if _get_longest_healthy_duration_s(history, start_s, end_s) > MAX_UNREADABLE_S:
            yield f"no saved release was readable from {start_s:.1f} to {end_s:.1f} s"


def _get_longest_healthy_duration_s(history: History, start_s: float, end_s: float) -> float:
    durations_s = []
    for fault in history.faults:
        if not fault.nodes or any(node.startswith(COORDINATOR_GROUP) for node in fault.nodes):
            durations_s.append(min(fault.start_s, end_s) - start_s)
            start_s = max(start_s, fault.end_s + RECOVERY_S)
    return max([*durations_s, end_s - start_s])
