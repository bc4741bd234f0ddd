"""Old disks lose a publication, and a drop ends its attempt before any site reveals the loss."""

import pytest

from stickystats.protocol.messages import Commit
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import PROBE_QUERIES
from tests.simulation.test_simulation import run_passing_seeds
from tests.support.repair import finish_repair
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize(
    ("seeds", "preset"),
    [([1140, 1161, 1277], "coordinator_twice_drops"), ([3011663, 3018756, 3022499], "swarm")],
)
def test_lost_publication_survives_a_drop(seeds, preset):
    run_passing_seeds(seeds, preset)


def test_request_has_one_document_after_a_reboot_and_a_drop():
    coordinator, site = RestorableCoordinator(), SITE_NAMES[-1]
    with coordinator.withhold_calls(Commit, site) as calls:
        release_id = coordinator.request_release(PROBE_QUERIES[0])
        calls[0][0].receive(calls[0][1])
        calls[0][0].take_replies()
        coordinator.boot_from_disks(coordinator.copy_disks())
        coordinator.drop_site(site)
    assert coordinator.get_unpublished_refusal(release_id) == "roster_changed"
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
    assert coordinator.count_documents() == 1
    coordinator.assert_charged_everywhere("0.1")
