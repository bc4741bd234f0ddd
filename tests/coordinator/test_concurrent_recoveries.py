"""Several commands repair the coordinator from one site at the same time."""

import pytest

from stickystats.coordinator.commit.recovery import MAX_ACTIVE_RUNS
from tests.simulation.fixtures import PROBE_QUERIES
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize("site", ["site-a", None])
def test_every_concurrent_recovery_finishes(site):
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit():
        release_id = coordinator.request_release(PROBE_QUERIES[0])
    poll_run, run_count = coordinator.application.recoveries.poll_run, MAX_ACTIVE_RUNS + 1
    for _ in range(100):
        results = [poll_run(site, index, coordinator.now_ms) for index in range(run_count)]
        coordinator.exchange_messages(100)
    assert results == [()] * run_count
    assert coordinator.read_document(release_id)
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


def test_recovery_waits_for_a_connected_site_whose_status_is_late():
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit():
        release_id = coordinator.request_release(PROBE_QUERIES[0])
    poll_run = coordinator.application.recoveries.poll_run
    for silent_site in ["site-b"] * 20 + [None] * 5:
        problems = poll_run("site-a", 1, coordinator.now_ms)
        coordinator.exchange_messages(1000, silent_site)
    assert problems == ()
    assert coordinator.read_document(release_id)
