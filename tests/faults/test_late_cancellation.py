"""A cancellation arrives after its request was refused, and another analyst has sent it again."""

from stickystats.coordinator.state.archive import RefusedRelease
from stickystats.coordinator.state.commands import CancelRelease
from stickystats.site.state.commands import UpdatePolicy
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.repair import create_analysts
from tests.support.rollbacks import RestorableCoordinator


def test_analyst_whose_request_was_refused_gets_204():
    coordinator, queries = RestorableCoordinator(), PROBE_QUERIES[:1]
    create_analysts(coordinator, "1", "ada", "ben", "cat")
    release_id = coordinator.submit(create_admit_command("ada", queries)).release_id
    for is_paused in (True, False):
        coordinator.sites["site-a"].submit(UpdatePolicy(DATASET, is_paused=is_paused))
        coordinator.settle_messages()
    assert isinstance(coordinator.machine.get_release(release_id), RefusedRelease)
    coordinator.submit(create_admit_command("ben", queries))
    assert coordinator.submit(CancelRelease("ada", release_id)).refusal is None
    assert coordinator.machine.get_release(release_id).analyst == "ben"
    assert coordinator.submit(CancelRelease("cat", release_id)).refusal.code == "forbidden"
