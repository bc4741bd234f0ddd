"""The work of an entry or a read depends neither on the backlog nor on the history."""

import sys
from random import Random

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Saved
from stickystats.privacy.amounts import parse_amount
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import SITES, CoordinatorLog
from tests.support.frozen_log import FrozenLog

ANALYSTS = [f"analyst-{index}" for index in range(12)]
TOLERANCE = 1.25


def count_lines(function, *arguments):
    """Return how many lines of Python a call executes."""
    line_count, previous = 0, sys.gettrace()

    def trace_event(*_):
        nonlocal line_count
        line_count += 1
        return trace_event

    sys.settrace(trace_event)
    try:
        function(*arguments)
    finally:
        sys.settrace(previous)
    return line_count


def count_largest_entry(log, function, *arguments):
    """Return the most lines in any entry of a call, or in the next step of its sweep."""
    counts, apply_command = [], log.apply_command
    log.apply_command = lambda command: counts.append(count_lines(apply_command, command))
    function(*arguments)
    log.apply_entry(commands.ContinueSweeps())
    del log.apply_command
    log.finish_sweeps()
    return max(counts)


def count_backlog_work(pending_count):
    """Three fifths of the requests wait for quota, and all share one statistic."""
    log, counts = CoordinatorLog(), {}
    for name in ANALYSTS:
        log.create_analyst(name, str(pending_count // len(ANALYSTS) * 4 // 5))
    release_ids = [
        log.admit_names(["shared", str(index)], ANALYSTS[index % len(ANALYSTS)]).release_id
        for index in range(pending_count)
    ]
    admission = log.machine.admission
    assert len(log.requests) == pending_count == admission.queue.waiting_count * 5 // 3
    read_quota = admission.ledger.quotas.get_pending_amount
    counts["quota read"] = count_lines(read_quota, ANALYSTS[0], DATASET)
    quota_change = commands.UpdateQuota(ANALYSTS[0], {})
    for name, *call in [
        ("admission", log.admit_names, ["shared", "last"]),
        ("refund", log.refuse_release, release_ids[0]),
        ("publication", log.publish_release, release_ids[1]),
        ("quota change", log.submit_command, quota_change),
        ("rotation", log.rotate_snapshot, "site-a", "s1"),
        ("drop", log.change_roster, SITES[:2]),
    ]:
        counts[name] = count_largest_entry(log, *call)
    return counts


def test_work_per_entry_is_equal_at_60_and_6000_pending_releases():
    small, large = count_backlog_work(60), count_backlog_work(6000)
    assert not {name for name in small if large[name] > TOLERANCE * small[name]}, (small, large)


def count_repeat_work(snapshot_count, legacy_count):
    log = FrozenLog(rules_version=0)

    def release_report(**fields):
        log.publish_release(log.admit_names(["first", "second"], **fields).release_id)

    for index in range(snapshot_count):
        if index == legacy_count:
            log.start_incarnation()
            log.finish_sweeps()
        if index == 1:
            skipped_id = log.dataset.network_snapshot_id
        else:
            release_report()
        log.rotate_snapshot("site-a", f"s{index + 1}")
    log.restart_replica()
    counts = count_lines(release_report), count_lines(lambda: release_report(pinned_id=skipped_id))
    charges = [log.dataset.accounts[site].charged // parse_amount("2") for site in SITES]
    assert charges == [snapshot_count + 1, 1, 1]
    return counts


@pytest.mark.parametrize("legacy_share", [0, 0.3])
def test_work_per_repeat_is_equal_at_10_and_1000_past_snapshots(legacy_share):
    small, large = (count_repeat_work(count, count * legacy_share) for count in (10, 1000))
    assert large[0] <= TOLERANCE * small[0] and large[1] <= TOLERANCE * small[1]


def test_exactly_k_of_a_large_backlog_succeed_across_refunds_and_restarts():
    log, random = CoordinatorLog(total="100"), Random(1)
    release_ids = [log.admit_names([str(index)]).release_id for index in range(1500)]
    assert len(log.requests) == 1500
    while log.requests:
        reserved = [key for key, request in log.requests.items() if request.attempt]
        if not reserved:
            assert log.machine.can_continue_sweeps()
            log.apply_entry(commands.ContinueSweeps())
        for release_id in reserved:
            random.choice([log.publish_release, log.refuse_release])(release_id)
        if random.random() < 0.2:
            log.restart_replica()
    assert sum(isinstance(log.machine.get_release(key), Saved) for key in release_ids) == 100


def test_draw_that_is_held_on_many_snapshots_is_reserved_once():
    log, random, draws = CoordinatorLog(), Random(2), {}
    for index in range(200):
        if random.random() < 0.3:
            log.rotate_snapshot(random.choice(SITES), f"s{index + 1}")
        if draws and random.random() < 0.45:
            log.refuse_release(release_id := random.choice(list(draws)))
            del draws[release_id]
        else:
            names = ["shared", str(index)]
            draws[log.admit_names(names).release_id] = {
                (site, log.views[site].current_snapshot, name) for site in SITES for name in names
            }
        for site in SITES:
            count = sum(draw[0] == site for draw in set().union(*draws.values()))
            assert log.dataset.accounts[site].reserved == count * parse_amount("1")
