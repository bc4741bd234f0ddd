"""What the operator sees of sites, invitations, rosters and schema versions."""

from collections.abc import Callable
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


class HoldingRelease(msgspec.Struct, forbid_unknown_fields=True):
    """A decided release for which an approved roster waits; see `drops.supersession`."""

    id: str
    analyst: str
    cost: str  # The most that a site has charged for it, in the unit of the budgets.


class DatasetOverview(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    unit: str
    schema_version: int
    roster_version: int  # 0 until the first roster is active.
    roster: str
    proposed_roster: str | None
    sites: list[MemberOverview]
    holding_releases: list[HoldingRelease]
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
    return NetworkOverview(sites, [_describe_dataset(machine, name) for name in state.datasets])


def _describe_dataset(machine: CoordinatorMachine, name: str) -> DatasetOverview:
    dataset = machine.state.datasets[name]
    target_id = dataset.proposed_roster_id or dataset.roster_id
    active = machine.archive.get_roster(dataset.roster_id)
    active_names = set(active.site_names)
    target_names = set(machine.archive.get_roster(target_id).site_names)
    rosters = {
        roster_id: machine.archive.get_roster(roster_id)
        for roster_id in dataset.list_proposed_roster_ids() or [target_id]
    }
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
                "approve roster": view is not None
                and any(
                    site in roster.site_names and roster_id not in view.roster_ids
                    for roster_id, roster in rosters.items()
                ),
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
        list_holding_releases(machine, name),
        get_default_margin(machine, name),
    )


def list_holding_releases(machine: CoordinatorMachine, name: str) -> list[HoldingRelease]:
    dataset = machine.state.datasets[name]
    if not dataset.is_draining or dataset.proposed_roster_id is None:
        return []
    return [
        HoldingRelease(
            request.release_id.hex(), request.analyst, format_amount(sum(request.costs.values()))
        )
        for request in machine.admission.supersession.list_holding_requests(
            dataset.proposed_roster_id
        )
    ]
