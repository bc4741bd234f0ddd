"""Whether a site answers new requests on a dataset, or why not.

For display only: a site decides each vote itself. No state depends on a site's records.
"""

from typing import Literal

from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.protocol.messages import BlockReason

SiteState = Literal[
    "serving", "unreachable", "incompatible_version", "unpublished", "paused", BlockReason
]

VERSION_MISMATCH_TIMEOUT_MS = 10_000.0  # A refused replica dials again every 2 s.


def get_site_state(
    coordinator: Coordinator, site: str, dataset_name: str, now_ms: float
) -> SiteState:
    link, registry = coordinator.get_link(site), coordinator.machine.registry
    if not link.is_reachable(now_ms):
        is_incompatible = now_ms - link.version_mismatch_ms < VERSION_MISMATCH_TIMEOUT_MS
        return "incompatible_version" if is_incompatible else "unreachable"
    if not link.is_serving:
        return "restoring"
    if (view := registry.get_view(site, dataset_name)) is None or view.current_snapshot is None:
        return "unpublished"
    if view.policy.is_paused:
        return "paused"
    if reason := link.blocked_datasets.get(dataset_name):
        return reason
    dataset = registry.get_dataset(dataset_name)
    charged = dataset.get_charged_amount(site)
    return "budget_exhausted" if charged >= dataset.totals.get(site, 0) else "serving"


def get_roster_states(coordinator: Coordinator, now_ms: float) -> dict[str, dict[str, SiteState]]:
    """Return the state of each site of each active roster, by dataset and site."""
    machine = coordinator.machine
    return {
        name: {
            site: get_site_state(coordinator, site, name, now_ms)
            for site in machine.archive.get_roster(dataset.roster_id).site_names
        }
        for name, dataset in machine.state.datasets.items()
    }


def list_awaited_sites(coordinator: Coordinator, dataset_name: str) -> list[str]:
    """Return the sites that have yet to approve the proposed roster, or to publish."""
    registry = coordinator.machine.registry
    roster_id = registry.get_dataset(dataset_name).proposed_roster_id
    return [] if roster_id is None else registry.get_unready_sites(dataset_name, roster_id)


def list_excluded_sites(coordinator: Coordinator, dataset_name: str, now_ms: float) -> list[str]:
    """Return the sites that could serve the dataset, but are in no active or proposed roster."""
    machine = coordinator.machine
    dataset = machine.registry.get_dataset(dataset_name)
    sites = set(machine.state.sites)
    for roster_id in filter(None, (dataset.roster_id, dataset.proposed_roster_id)):
        sites.difference_update(machine.archive.get_roster(roster_id).site_names)
    return [
        site
        for site in sorted(sites)
        if get_site_state(coordinator, site, dataset_name, now_ms) == "serving"
    ]
