"""Old disks lose a publication, and a drop ends its attempt before any site reveals the loss."""

import pytest

from stickystats.protocol.messages import Commit
from tests.coordinator.recovery.test_epoch import drop_last_site
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import PROBE_QUERIES
from tests.simulation.test_simulation import run_passing_seeds
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize(
    ("seeds", "preset"),
    [([1140, 1161, 1277], "coordinator_twice_drops"), ([3011663, 3018756, 3022499], "swarm")],
)
def test_lost_publication_survives_a_drop(seeds, preset):
    run_passing_seeds(seeds, preset)


def test_cold_start_reopens_open_attempts_and_prunes_published_ones():
    coordinator = RestorableCoordinator()
    with coordinator.withhold_calls(Commit, SITE_NAMES[0]):
        release_id = coordinator.request_release(PROBE_QUERIES[0])
        attempt = coordinator.machine.get_release(release_id).attempt
        coordinator.boot_from_disks(coordinator.copy_disks())
        assert list(coordinator.machine.state.reopened_attempts) == [attempt]
    coordinator.settle_messages()
    assert coordinator.read_document(release_id)
    coordinator.boot_from_disks(coordinator.copy_disks())
    assert not coordinator.machine.state.reopened_attempts


@pytest.fixture
def documents_after_return():
    """Those of a request's id and of its successor's, after a reboot, a drop and the return."""
    coordinator, site = RestorableCoordinator(), SITE_NAMES[-1]
    with coordinator.withhold_calls(Commit, site) as calls:
        release_id = coordinator.request_release(PROBE_QUERIES[0])
        calls[0][0].receive(calls[0][1])
        calls[0][0].take_replies()
        coordinator.boot_from_disks(coordinator.copy_disks())
        drop_last_site(coordinator)
        successor_id = coordinator.machine.get_release(release_id).release_id
    for _ in range(3):
        coordinator.settle_messages()
    assert coordinator.read_document(successor_id)
    return list(filter(None, map(coordinator.read_document, (release_id, successor_id))))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="old disks that lack only a Publish look the same"
)
def test_request_has_one_document_after_a_reboot_and_a_drop(documents_after_return):
    assert len(documents_after_return) == 1
