"""Checks of standing approvals, and of what a site's return costs."""

from collections import defaultdict

from stickystats.protocol.roster import get_roster_id
from tests.simulation.scheduler import require
from tests.support.pooled import get_requested_definition


def is_covered(roster, approved, max_dropped_sites):
    members, approved_members = set(roster.members), set(approved.members)
    omitted_count = len(approved_members - members)
    is_subset = members <= approved_members and roster.version >= approved.version
    return bool(max_dropped_sites) and is_subset and omitted_count <= max_dropped_sites


def has_standing_approval(machine, roster):
    """Return whether the site must pin `roster` without its steward."""
    policy = machine.state.datasets[roster.dataset].policy
    return bool(policy.approved_roster_id) and is_covered(
        roster, machine.get_roster(policy.approved_roster_id), policy.max_dropped_sites
    )


def check_pinned_rosters(world, machine, dataset, approved_rosters):
    """`approved_rosters` are those that the steward has approved manually."""
    for roster_id in dataset.roster_versions.keys() - map(get_roster_id, approved_rosters):
        roster, limit = machine.get_roster(roster_id), world.profile.max_dropped_sites
        is_allowed = any(is_covered(roster, approved, limit) for approved in approved_rosters)
        require(is_allowed, f"P1: {machine.name} pinned {roster.site_names} without an approval")
        world.counters["roster pinned by a standing approval"] += 1


def check_pooled_repeats(model):
    """Rosters with equal members and snapshots decide one release of a pooled request."""
    attempts_by_request = defaultdict(list)
    for attempt in model.log.decisions.values():
        if attempt.mechanism:
            definitions = tuple(map(get_requested_definition, attempt.call.definitions))
            key = (attempt.roster.members, tuple(attempt.snapshots.values()), definitions)
            attempts_by_request[key].append(attempt)
    for attempts in attempts_by_request.values():
        has_one_roster = len({attempt.roster for attempt in attempts}) == 1
        require(has_one_roster, "P4: a pooled request was charged again under an equal roster")
