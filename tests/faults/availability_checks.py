"""Checks that the coordinator keeps answering while it has a healthy quorum."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from stickystats.protocol.messages import COORDINATOR_GROUP
from tests.faults.history import History
from tests.faults.record import Call

MAX_UNREADABLE_S = 5.0
RECOVERY_S = 10.0  # After a fault has ended, for the replicas' start, catch-up and election.


def check_saved_releases_stay_readable(history: History) -> Iterator[str]:
    """Reads of saved releases never all fail or hang for over `MAX_UNREADABLE_S`."""
    reads = [
        call
        for release in history.releases.values()
        for call in history.calls_by_release[release.id]
        if call.start_s > release.first_seen_s and call.status in (0, 200, 429, 503)
    ]
    answer_times_s = [call.end_s for call in history.calls if call.status == 200]
    for previous_s, next_s in pairwise([*answer_times_s, inf]):
        if next_s - previous_s <= MAX_UNREADABLE_S:
            continue
        unanswered = [call for call in reads if call.start_s < next_s and call.end_s > previous_s]
        start_times_s = [previous_s, *(call.start_s for call in unanswered)]
        start_times_s += [fault.end_s + RECOVERY_S for fault in history.faults]
        for start_s in sorted(start_times_s):
            is_in_gap = previous_s <= start_s < next_s - MAX_UNREADABLE_S
            if is_in_gap and _is_quorum_silent(history, unanswered, start_s):
                yield f"no saved release was readable from {start_s:.1f} to {next_s:.1f} s"
                break


def _is_quorum_silent(history: History, unanswered: list[Call], start_s: float) -> bool:
    """Return whether a healthy majority left reads unanswered for MAX_UNREADABLE_S."""
    end_s = start_s + MAX_UNREADABLE_S
    faults = [x for x in history.faults if x.start_s < end_s and start_s < x.end_s + RECOVERY_S]
    if any(x.kind == "pause_children" and start_s < x.end_s for x in faults):
        return False  # It can pause a front end of every replica.
    faulty_nodes = {node for x in faults for node in x.nodes if node.startswith(COORDINATOR_GROUP)}
    early_urls = {call.url for call in unanswered if call.start_s <= start_s}
    late_urls = {call.url for call in unanswered if call.end_s > end_s}
    if not faulty_nodes:
        return bool(early_urls and late_urls)
    has_quorum = 2 * len(faulty_nodes) < len({call.url for call in history.calls})
    return has_quorum and min(len(early_urls), len(late_urls)) > len(faulty_nodes)
