"""Old disks lose a publication, and a drop ends its attempt before any site reveals the loss."""

import pytest

from stickystats.protocol.messages import Commit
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
