"""What the operator sees of sites, invitations, rosters and schema versions."""

from collections.abc import Callable
from itertools import filterfalse
from typing import Literal

import msgspec

from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.registry.default_margin import get_default_margin
from stickystats.coordinator.state.registry.schemas import find_snapshot_version, has_latest_schema
from stickystats.privacy.amounts import format_amount
from stickystats.privacy.default_margin import DefaultMargin
from stickystats.protocol.roster import get_key_fingerprint
from stickystats.query.schema.code_declarations import get_request_schema

# An RPC on the group port with an empty payload, which returns a `NetworkOverview`.
DESCRIBE_METHOD = "describe_network"

PendingStep = Literal["approve dataset", "approve roster", "approve schema", "publish"]


class SiteOverview(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    state: Literal["invited", "connected", "disconnected", "removed"]
    fingerprint: str | None
    invitation_expires_ms: int | None  # Of an unused invitation.


class MemberOverview(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    membership: Literal["member", "adding", "dropping"]
    snapshot: str | None
    schema_version: int | None  # Of `snapshot`.
    pending_steps: list[PendingStep]
    state: str = ""  # A `SiteState`, which is not replicated. The server sets it.


class DecidedRelease(msgspec.Struct, forbid_unknown_fields=True):
    """It waits for sites that are down. The drop of one closes it as unpublished."""

    id: str
    analyst: str
    cost: str  # The most that a site is charged for it, in the unit of the budgets.
    waiting_for: list[str]


class DatasetOverview(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    unit: str
    schema_version: int
    roster_version: int  # 0 until the first roster is active.
    roster: str
    proposed_roster: str | None
    sites: list[MemberOverview]
    decided_releases: list[DecidedRelease]
    default_margin: DefaultMargin | None = None


class NetworkOverview(msgspec.Struct, forbid_unknown_fields=True):
    sites: list[SiteOverview]
    datasets: list[DatasetOverview]


def describe_network(
    machine: CoordinatorMachine, is_site_up: Callable[[str], bool]
) -> NetworkOverview:
    state, sites = machine.state, []
    for name in sorted({*state.sites, *state.invitations, *state.awaited_sites}):
        site, invitation = state.sites.get(name), state.invitations.get(name)
        fingerprint = None if site is None else get_key_fingerprint(site.member)
        overview = SiteOverview(name, "removed", fingerprint, None)
        if invitation is not None and not invitation.is_used:
            overview.state, overview.invitation_expires_ms = "invited", invitation.expires_ms
        elif site is not None and site.authority:
            overview.state = "connected" if is_site_up(name) else "disconnected"
        elif site is None or site.is_authority_lost:  # A rollback can have lost its joining.
            overview.state = "disconnected"
        sites.append(overview)
    datasets = [_describe_dataset(machine, name, is_site_up) for name in state.datasets]
    return NetworkOverview(sites, datasets)


def _describe_dataset(
    machine: CoordinatorMachine, name: str, is_site_up: Callable[[str], bool]
) -> DatasetOverview:
    dataset = machine.state.datasets[name]
    target_id = dataset.proposed_roster_id or dataset.roster_id
    active = machine.archive.get_roster(dataset.roster_id)
    active_names = set(active.site_names)
    target_names = set(machine.archive.get_roster(target_id).site_names)
    members = []
    for site in sorted(active_names | target_names):
        member = MemberOverview(site, "member", None, None, [])
        if site not in target_names:
            member.membership = "dropping"
        elif site not in active_names:
            member.membership = "adding"
        view = machine.registry.get_view(site, name)
        if view is not None and (snapshot := view.current_snapshot or "") in view.snapshots:
            member.snapshot = snapshot
            member.schema_version = find_snapshot_version(dataset, view, snapshot)
        if site in target_names:
            is_pending: dict[PendingStep, bool] = {
                "approve dataset": view is None,
                "approve roster": view is not None and target_id not in view.roster_ids,
                "approve schema": view is not None and not has_latest_schema(dataset, view),
                "publish": not member.schema_version
                or get_request_schema(dataset.schemas, member.schema_version)
                != dataset.schemas[-1],
            }
            member.pending_steps = [step for step in is_pending if is_pending[step]]
        members.append(member)
    return DatasetOverview(
        name,
        dataset.unit,
        len(dataset.schemas),
        active.version,
        dataset.roster_id.hex(),
        None if dataset.proposed_roster_id is None else dataset.proposed_roster_id.hex(),
        members,
        _list_decided_releases(machine, name, is_site_up),
        get_default_margin(machine, name),
    )


def _list_decided_releases(
    machine: CoordinatorMachine, name: str, is_site_up: Callable[[str], bool]
) -> list[DecidedRelease]:
    down_sites, releases = sorted(filterfalse(is_site_up, machine.state.sites)), []
    for request in machine.state.requests.values() if down_sites else ():
        if request.dataset == name and request.is_decided:
            members = machine.archive.get_network(request.network_snapshot_id).snapshots_by_site
            if sites := [site for site in down_sites if site in members]:
                cost = format_amount(sum(request.costs.values()))
                releases.append(
                    DecidedRelease(request.release_id.hex(), request.analyst, cost, sites)
                )
    return releases
