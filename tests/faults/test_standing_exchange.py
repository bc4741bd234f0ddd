"""One site returns in the same change in which another is dropped, under standing approvals."""

from stickystats.coordinator.state import commands
from stickystats.site.state.commands import UpdatePolicy
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET
from tests.support.rollbacks import RestorableCoordinator


def propose_roster(coordinator, *sites):
    coordinator.apply_command(commands.ProposeRoster(DATASET, sites))
    coordinator.settle_messages()


def list_members(coordinator):
    return coordinator.machine.archive.get_roster(coordinator.dataset.roster_id).site_names


def test_exchange_of_the_dropped_site_and_its_return_need_no_steward():
    coordinator, (staying, first, second) = RestorableCoordinator(), SITE_NAMES
    for site in coordinator.sites.values():
        site.submit(UpdatePolicy(DATASET, max_dropped_sites=1))
    for members in ([staying, second], [staying, first], SITE_NAMES):
        propose_roster(coordinator, *members)
        assert list_members(coordinator) == members
