"""Replays the repairs of version 0.6.0, which also activated a roster."""

from stickystats.migrations.coordinator import commands
from stickystats.migrations.coordinator.legacy.admission import LegacyAdmission
from stickystats.migrations.coordinator.legacy.lost_rosters import list_sites_without_roster
from stickystats.migrations.coordinator.machine import CoordinatorMachine
from stickystats.migrations.coordinator.model import (
    CoordinatorState,
    Request,
    Requester,
    select_later_dates,
)
from stickystats.migrations.coordinator.registry.sites import is_removed
from stickystats.migrations.coordinator.request_parts import QuotaReservation, RecordedVotes
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.query.identity import get_release_id, get_statistic_id


def recover_releases(machine: CoordinatorMachine, command: commands.RecoverReleases) -> None:
    if not isinstance(machine.admission, LegacyAdmission):
        return
    for site, position in command.positions.items():
        machine.registry.record_position(site, position)
    for release in command.releases:
        network_id = release.network_snapshot_id
        time_ms = min(release.site_times_ms.values(), default=0)
        statistic_ids = list(map(get_statistic_id, release.definitions))
        request = Request(
            get_release_id(network_id, statistic_ids),
            machine.archive.get_network(network_id).record.dataset,
            network_id,
            release.definitions,
            dict(zip(statistic_ids, map(parse_amount, release.costs), strict=True)),
            [Requester(release.analyst, release.purpose)],
            restrictions=release.restrictions,
            quota=QuotaReservation(is_per_site=True),
            votes=RecordedVotes(
                time_ms=time_ms, site_times_ms=select_later_dates(release.site_times_ms, time_ms)
            ),
        )
        for identifier in (network_id, request.release_id) if release.inherited_contexts else ():
            machine.archive.add_inherited_contexts(identifier, list(release.inherited_contexts))
        machine.admission.ledger.charge_earlier_payers(request, release.earlier_payers)
        machine.admission.save_recovered_release(request, release.document, release.attempt)


def record_roster_change(state: CoordinatorState, name: str) -> None:
    if state.rules_version < 2 and state.rollback and name not in state.rollback.changed_rosters:
        state.rollback.changed_rosters.append(name)


def propose_recovered_roster(machine: CoordinatorMachine, roster: Roster) -> None:
    """A roster that the operator has chosen since the rollback is newer, so it stays."""
    state, registry, name = machine.state, machine.registry, roster.dataset
    dataset, roster_id = state.datasets[name], get_roster_id(roster)
    active = machine.archive.get_roster(dataset.roster_id)
    views = [registry.get_view(site, name) for site in roster.site_names]
    if (
        state.rollback is None
        or name in state.rollback.changed_rosters
        or roster.version <= active.version
        or any(view is None or roster_id not in view.roster_ids for view in views)
        or any(is_removed(state.sites[site]) for site in roster.site_names)
    ):
        return
    for member in roster.members:
        if (site := state.sites[member.name]).member in active.members:
            site.member = member
    is_idle = all(
        list_sites_without_roster(state, machine.archive, item)
        for item in registry.list_open_roster_ids(name)
    )
    dataset.proposed_roster_id = roster_id
    dataset.transitional_roster_ids = (
        {}
        if is_idle and not registry.get_unready_sites(name, roster_id)
        else registry.create_transitional_rosters(active, tuple(roster.site_names))
    )
