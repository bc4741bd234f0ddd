"""What a site and the coordinator do, and leave undone, while their groups lack disk space."""

import pytest

from stickystats.consensus.storage.disk import DiskLevel
from stickystats.coordinator.state.archive import RefusedRelease, Saved
from stickystats.coordinator.state.commands import CancelRelease
from stickystats.coordinator.state.model import Request
from stickystats.protocol import messages
from tests.simulation.direct import SITE_NAMES, HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES
from tests.simulation.runner import run_seeds

FULL_SITE = SITE_NAMES[0]


def run_network(coordinator, silent_site=None):
    for _ in range(12):
        coordinator.exchange_messages(250, silent_site)


def get_outcome_types(coordinator, *release_ids):
    return [type(coordinator.application.machine.get_release(item)) for item in release_ids]


def test_every_promise_holds_under_full_disks_and_other_faults():
    counters, failures = run_seeds(range(20), "full_disks")
    assert not failures, "\n".join(f"{failure}\n{failure.traceback}" for failure in failures)
    assert counters["log write waited for space"]
    assert all(counters[f"group disk level: {level.label}"] for level in DiskLevel)


def test_full_site_casts_no_new_vote_but_repeats_votes_commits_and_aborts():
    site = HonestSite(FULL_SITE, "10")
    prepares = [create_prepare(number, [PROBE_QUERIES[number]]) for number in (1, 2, 3)]
    votes = site.send_calls(*prepares[:2])
    site.disk_level, entry_count = DiskLevel.FULL, len(site.log)
    assert site.send_calls(prepares[2]) == [] and len(site.log) == entry_count
    assert site.send_calls(*prepares[:2]) == votes
    site.send_calls(messages.Commit(DATASET, (1,)), messages.Abort(DATASET, (2,)))
    states = {number: attempt.state for number, attempt in site.dataset.attempts.items()}
    assert states == {1: "committed", 2: "aborted"}
    site.disk_level = DiskLevel.OK
    [vote] = site.send_calls(prepares[2])
    assert vote.refusal is None


def test_dropped_prepare_is_resent_when_the_site_reports_space():
    coordinator = HonestCoordinator()
    site = coordinator.sites[FULL_SITE]
    site.disk_level = DiskLevel.FULL
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    run_network(coordinator)
    assert get_outcome_types(coordinator, release_id) == [Request]
    coordinator.application.driver.caller.deadline_ms = float("inf")  # No timeout resends it.
    site.disk_level = DiskLevel.OK
    run_network(coordinator)
    assert get_outcome_types(coordinator, release_id) == [Saved]


@pytest.mark.parametrize("full_group", ["coordinator", FULL_SITE])
def test_new_leader_finishes_decided_and_cancelled_requests_behind_a_waiting_one(full_group):
    coordinator = HonestCoordinator()
    group = coordinator.sites.get(full_group, coordinator)
    waiting_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id  # Its prepare is lost.
    coordinator.application.driver.caller.rounds.clear()
    decided_id = coordinator.admit_request(PROBE_QUERIES[1]).release_id
    decided = coordinator.application.machine.get_release(decided_id)
    while not decided.is_decided:  # Its commit is lost.
        for peer, payload in coordinator.flush(100):
            if not decided.is_decided:
                coordinator.sites[peer.group].receive(messages.decode_coordinator_message(payload))
        for site in coordinator.sites.values():
            for _, payload in site.flush(100):
                coordinator.application.receive(site.peer, payload)
    assert get_outcome_types(coordinator, decided_id) == [Request]
    cancelled_id = coordinator.admit_request(PROBE_QUERIES[2]).release_id
    group.disk_level = DiskLevel.FULL
    coordinator.restart()
    coordinator.submit(CancelRelease(ADMINISTRATOR, cancelled_id))
    run_network(coordinator)
    release_ids = (waiting_id, decided_id, cancelled_id)
    assert get_outcome_types(coordinator, *release_ids) == [Request, Saved, RefusedRelease]
    assert all(site.get_account()[1] == "0" for site in coordinator.sites.values())
    group.disk_level = DiskLevel.OK
    run_network(coordinator)
    assert get_outcome_types(coordinator, waiting_id) == [Saved]
