"""Which draws are charged or reserved, and what that makes a request cost in budget and quota.

A draw is a statistic on one site's snapshot. It is charged if the statistic was decided on any
network snapshot with the same site snapshot, and otherwise reserved while a reserved request
needs it. So requests that share a draw hold its budget once, exactly as at the site.
"""

from collections.abc import Iterable
from typing import NamedTuple

from stickystats.coordinator.state.accounting.budgets import Budgets, SiteAmounts, Sites
from stickystats.coordinator.state.accounting.charges import Charges
from stickystats.coordinator.state.accounting.holders import Holders
from stickystats.coordinator.state.accounting.quotas import Quotas
from stickystats.coordinator.state.accounting.restrictions import (
    Draws,
    list_draws,
    select_statistic,
)
from stickystats.coordinator.state.archive import Archive, Network
from stickystats.coordinator.state.model import CoordinatorState, Request
from stickystats.query.identity import get_statistic_id


class Demand(NamedTuple):
    """What a request would cost now."""

    # Of the draws that are not charged. Every holder of a shared draw reserves quota for it, and
    # the first decided one pays. If only the first holder reserved, its refusal would leave the
    # others to pay past their quotas.
    uncharged: SiteAmounts
    unreserved: SiteAmounts  # Of those, the ones that no other request holds.


def _sum_costs(all_sites: Sites, costs: Iterable[tuple[Sites, int]]) -> SiteAmounts:
    """`costs` has, per statistic, those of `all_sites` that pay for it and its cost."""
    common = 0
    extra: dict[str, int] = {}
    for sites, cost in costs:
        if len(sites) == len(all_sites):
            common += cost
        else:
            for site in sites:
                extra[site] = extra.get(site, 0) + cost
    return SiteAmounts(all_sites, common, extra)


class Ledger:
    def __init__(self, state: CoordinatorState, archive: Archive) -> None:
        self._archive = archive
        self.budgets = Budgets(state)
        self.quotas = Quotas(state, archive)
        self._charges = Charges(archive)
        self._holders = Holders(archive)
        for request in state.requests.values():
            if request.attempt and not request.is_decided:
                self._holders.add_holder(request)

    def list_uncharged_ids(self, request: Request) -> list[bytes]:
        """Return the ids of the statistics that some site has yet to charge."""
        network = self._archive.get_network(request.network_snapshot_id)
        if not request.restrictions:
            return list(self.list_uncharged_costs(request, network))
        return [
            get_statistic_id(definition)
            for index, definition in enumerate(request.definitions)
            if self.list_uncharged_costs(select_statistic(request, index), network)
        ]

    def get_demand(self, request: Request) -> Demand:
        """Return the cost of `request`, leaving out its own reservation. Changes nothing."""
        network = self._archive.get_network(request.network_snapshot_id)
        is_held = self._holders.has_any_holder(request.dataset, request.costs)
        if not is_held and (amounts := self._find_first_time_amounts(request, network)):
            return Demand(amounts, amounts)
        uncharged = self.list_uncharged_costs(request, network)
        unreserved = [
            (self._holders.get_unheld_sites(request, statistic_id, sites), cost)
            for statistic_id, (sites, cost) in uncharged.items()
        ]
        amounts = _sum_costs(network.record.sites, uncharged.values())
        return Demand(amounts, _sum_costs(amounts.sites, unreserved))

    def reserve(self, request: Request, demand: Demand) -> None:
        if request.restrictions:  # `Holders` reads these records.
            all_sites = self._archive.get_network(request.network_snapshot_id).record.sites
            for sites, _ in list_draws(request, all_sites).values():
                self._archive.put_partial_network(request.network_snapshot_id, sites)
        self.budgets.add_amounts(request.dataset, demand.unreserved, reserved_sign=1)
        self.quotas.add_reservation(request, demand.uncharged)
        self._holders.add_holder(request)

    def charge(self, request: Request) -> None:
        """Turn the reservation of a decided request into charges, which nothing refunds."""
        amounts = self._charge_draws(request)
        assert amounts.get_maximum() <= request.quota.amount, "the quota reservation is too small"
        self._charge_quota(request, amounts)
        self._remove_holder(request)

    def charge_unreserved(self, request: Request) -> None:
        """As `charge`, whatever the totals. No open request may have the same release id."""
        unreserved = self.get_demand(request).unreserved
        self.budgets.add_amounts(request.dataset, unreserved, reserved_sign=1)
        self._charge_quota(request, self._charge_draws(request))

    def refund(self, request: Request) -> None:
        assert request.attempt and not request.is_decided, "only a reservation is refunded"
        amounts = self.get_demand(request).unreserved
        self.budgets.add_amounts(request.dataset, amounts, reserved_sign=-1)
        self._remove_holder(request)

    def _find_first_time_amounts(self, request: Request, network: Network) -> SiteAmounts | None:
        """Return None unless every site and the payer pay for every statistic, as is usual."""
        if request.restrictions:
            return None
        if self._charges.has_any_charge(request.dataset, request.costs):
            return None
        return SiteAmounts(network.record.sites, sum(request.costs.values()), {})

    def list_uncharged_costs(self, request: Request, network: Network) -> Draws:
        """Return, by statistic id, the sites that have yet to charge it, if any, and its cost."""
        draws = list_draws(request, network.record.sites)
        uncharged = self._charges.get_uncharged_sites(request.dataset, draws, network)
        if request.restrictions:
            for key, sites in uncharged.items():
                uncharged[key] = tuple(filter(set(draws[key][0]).__contains__, sites))
        return {key: (sites, draws[key][1]) for key, sites in uncharged.items() if sites}

    def _charge_draws(self, request: Request) -> SiteAmounts:
        """Charge the budgets for the draws that are reserved, and return their cost."""
        name, network_id = request.dataset, request.network_snapshot_id
        network = self._archive.get_network(network_id)
        if amounts := self._find_first_time_amounts(request, network):
            self._charges.add_first_charges(name, request.costs, network_id)
        else:
            uncharged = self.list_uncharged_costs(request, network)
            if request.restrictions:
                for key, (sites, _) in uncharged.items():
                    partial_id = self._archive.put_partial_network(network_id, sites)
                    self._charges.add_charges(name, [key], partial_id)
            else:
                self._charges.add_charges(name, uncharged, network_id)
            amounts = _sum_costs(network.record.sites, uncharged.values())
        self.budgets.add_amounts(name, amounts, charged_sign=1, reserved_sign=-1)
        return amounts

    def _charge_quota(self, request: Request, amounts: SiteAmounts) -> None:
        record = self._archive.get_network(request.network_snapshot_id).record
        if not record.dataset:  # A partial network snapshot lacks some sites of its roster.
            amounts = SiteAmounts(amounts.sites, 0, dict(amounts.list_amounts()))
        if request.analyst and amounts.get_maximum():
            self.quotas.add_charge(request.analyst, request.dataset, record.roster_id, amounts)

    def _remove_holder(self, request: Request) -> None:
        self.quotas.remove_reservation(request)
        self._holders.remove_holder(request)
