"""One site returns in the same change in which another is dropped, under standing approvals."""

from msgspec.structs import replace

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


def test_return_needs_no_steward_after_the_approval_of_a_transitional_roster():
    coordinator, (staying, first, second) = RestorableCoordinator(), SITE_NAMES
    for site in coordinator.sites.values():
        site.submit(UpdatePolicy(DATASET, max_dropped_sites=1))
    propose_roster(coordinator, staying, second)
    propose_roster(coordinator, staying, first)
    # The transitional roster omits two sites, so it needs the steward.
    (approval,) = (item for item in coordinator.list_approvals(staying) if item.is_transitional)
    coordinator.sites[staying].submit(approval.create_command(None))
    coordinator.settle_messages()
    assert list_members(coordinator) == [staying, first]
    propose_roster(coordinator, *SITE_NAMES)
    assert list_members(coordinator) == SITE_NAMES


def create_transitional_offer():
    coordinator, (staying, first, second) = RestorableCoordinator(), SITE_NAMES
    propose_roster(coordinator, staying, second)
    for name in (staying, second):
        (approval,) = coordinator.list_approvals(name)
        coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages()
    propose_roster(coordinator, staying, first)
    (approval,) = (item for item in coordinator.list_approvals(staying) if item.is_transitional)
    return coordinator, coordinator.sites[staying], approval


def test_first_standing_approval_does_not_refer_to_a_transitional_roster():
    coordinator, site, approval = create_transitional_offer()
    site.submit(approval.create_command(None))
    site.restart()
    site.submit(UpdatePolicy(DATASET, max_dropped_sites=1))
    assert site.dataset.policy.approved_roster_id == coordinator.dataset.roster_id


def test_digest_covers_whether_a_roster_is_transitional():
    *_, approval = create_transitional_offer()
    assert approval.digest != replace(approval, is_transitional=False).digest
