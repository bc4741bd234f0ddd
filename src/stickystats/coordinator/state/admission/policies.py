"""Checks a request against the policies that the sites have reported.

Each site checks its own policy when it votes. Refusing here first keeps a request that one site
forbids from causing a scan and a log entry at every other site.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from stickystats.coordinator.state.accounting.budgets import Sites
from stickystats.coordinator.state.accounting.ledger import Ledger
from stickystats.coordinator.state.archive import Archive, Network
from stickystats.coordinator.state.commands import Admit
from stickystats.coordinator.state.model import Refused, Request, describe_sites
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Policy, Refusal
from stickystats.protocol.policy import (
    check_draws,
    check_missing_inputs,
    check_period_cap,
    check_requester,
)


class _Draw(NamedTuple):
    cost: str
    columns: Sequence[str]


def _is_permissive(policy: Policy) -> bool:
    """The replaced fields concern rosters, sources and pooled output, and are checked elsewhere."""
    rosters = {"max_dropped_sites": 0, "approved_roster_id": None, "pooled_roster_id": None}
    return replace(policy, pooled_max_colluding=None, requires_source=True, **rosters) == Policy()


class SitePolicies:
    def __init__(self, registry: Registry, archive: Archive, ledger: Ledger) -> None:
        self._archive = archive
        self._ledger = ledger
        self._registry = registry
        # A cache, by dataset. Most sites share a policy, which is then checked once.
        self._groups: dict[str, tuple[Sites, dict[Policy, list[str]]]] = {}
        self._missing_inputs: dict[str, tuple[Network, dict[str, tuple[str, ...]]]] = {}

    def clear_cache(self) -> None:
        """Call after a change of any site's policy or snapshots."""
        self._groups.clear()
        self._missing_inputs.clear()

    def find_refusals(self, command: Admit, request: Request) -> dict[str, Refusal]:
        """Return, by site, why it would refuse. Only a site knows its spending in a period."""
        unit = self._registry.get_dataset(request.dataset).unit
        network = self._archive.get_network(request.network_snapshot_id)
        groups = self._group_sites(request.dataset, network.record.sites)
        if not groups and not self._get_missing_inputs(network):
            return {}
        draws = [_Draw(format_amount(max(request.costs.values(), default=0)), command.columns)]
        refusals = {
            site: refusal
            for site, tables in self._get_missing_inputs(network).items()
            if (refusal := check_missing_inputs(network.snapshots_by_site[site], tables, draws))
        }
        added_costs = None
        for policy, sites in groups.items():
            refusal = check_requester(policy, command.analyst, command.purpose)
            if refusal := refusal or check_draws(policy, unit, draws):
                refusals |= dict.fromkeys(sites, refusal)
            elif check_period_cap(policy, unit, sum(request.costs.values()), None):
                added_costs = added_costs or self._ledger.get_demand(request).unreserved
                for site in sites:
                    if refusal := check_period_cap(
                        policy, unit, added_costs.get_amount(site), None
                    ):
                        refusals[site] = refusal
        return dict(sorted(refusals.items()))

    def check_request(self, command: Admit, request: Request) -> None:
        if refusals := self.find_refusals(command, request):
            details = [f"{site}: {refusal.detail}" for site, refusal in refusals.items()]
            raise Refused("site_policy", describe_sites(details), tuple(refusals))

    def _get_missing_inputs(self, network: Network) -> dict[str, tuple[str, ...]]:
        """Return the missing event tables of each site whose snapshot has any."""
        dataset = network.record.dataset
        cached_network, tables = self._missing_inputs.get(dataset, (None, {}))
        if cached_network is not network:
            tables = {}
            for site, name in network.snapshots_by_site.items():
                view = self._registry.get_view(site, dataset)
                if view and (snapshot := view.snapshots.get(name)) and snapshot.missing_inputs:
                    tables[site] = snapshot.missing_inputs
            self._missing_inputs[dataset] = (network, tables)
        return tables

    def _group_sites(self, dataset: str, sites: Sites) -> dict[Policy, list[str]]:
        """Omit the sites whose policy can refuse no request."""
        cached_sites, groups = self._groups.get(dataset, (None, {}))
        if cached_sites is not sites:
            groups = {}
            for site in sites:
                view = self._registry.get_view(site, dataset)
                if view is not None and not _is_permissive(view.policy):
                    groups.setdefault(view.policy, []).append(site)
            self._groups[dataset] = (sites, groups)
        return groups
