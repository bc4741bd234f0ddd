"""Which draws are charged or reserved, and what that makes a request cost in budget and quota.

A draw is a statistic on one site's snapshot. It is charged if the statistic was published on any
network snapshot with the same site snapshot, and otherwise reserved while a reserved request
needs it. So requests that share a draw hold its budget once, exactly as at the site.
"""

from collections.abc import Iterable
from typing import NamedTuple

from stickystats.migrations.coordinator.accounting.budgets import Budgets, SiteAmounts, Sites
from stickystats.migrations.coordinator.accounting.charges import Charges
from stickystats.migrations.coordinator.accounting.holders import Holders
from stickystats.migrations.coordinator.accounting.payers import Payers
from stickystats.migrations.coordinator.accounting.quotas import Quotas
from stickystats.migrations.coordinator.accounting.restrictions import (
    Draws,
    list_draws,
    select_statistic,
)
from stickystats.migrations.coordinator.archive import Archive, Network
from stickystats.migrations.coordinator.model import CoordinatorState, Request
from stickystats.query.identity import get_statistic_id


class Demand(NamedTuple):
    """What a request would cost now."""

    uncharged: SiteAmounts  # Of the draws that are not charged.
    unreserved: SiteAmounts  # Of those, the ones that no other request holds.
    # Every holder reserves quota for a shared draw, and the first decided one pays. If only the
    # first holder reserved, its refusal would leave the others to pay past their quotas.
    quota: SiteAmounts
    site_order: Sites  # In which a refusal names the sites.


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


def _get_quota_amounts(
    request: Request, uncharged: SiteAmounts, uncharged_ids: Iterable[bytes]
) -> SiteAmounts:
    if request.quota.is_per_site:
        return uncharged
    return SiteAmounts(uncharged.sites, sum(request.costs[key] for key in uncharged_ids), {})


class Ledger:
    def __init__(self, state: CoordinatorState, archive: Archive) -> None:
        self._state = state
        self._archive = archive
        self.budgets = Budgets(state)
        self.quotas = Quotas(state, archive)
        self._charges = Charges(state, archive)
        self._holders = Holders(archive)
        self.payers = Payers(archive)
        for request in state.requests.values():
            if request.attempt:
                self._add_holder(request)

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

    def has_shared_draw(self, request: Request) -> bool:
        """Return whether a site has charged one of the draws, or holds it for another request."""
        unreserved = self.get_demand(request).unreserved
        return min(map(unreserved.get_amount, unreserved.sites)) < sum(request.costs.values())

    def get_demand(self, request: Request) -> Demand:
        """Return the cost of `request`, leaving out its own reservation. Changes nothing."""
        network = self._archive.get_network(request.network_snapshot_id)
        is_held = self._holders.has_any_holder(request.dataset, request.costs)
        if not is_held and (amounts := self._find_first_time_amounts(request, network)):
            return Demand(amounts, amounts, amounts, amounts.sites)
        uncharged = self.list_uncharged_costs(request, network)
        unreserved = [
            (self._holders.get_unheld_sites(request, statistic_id, sites), cost)
            for statistic_id, (sites, cost) in uncharged.items()
        ]
        amounts = _sum_costs(site_order := network.record.sites, uncharged.values())
        if request.is_legacy:
            names = (site for sites, _ in uncharged.values() for site in sites)
            site_order = tuple(dict.fromkeys(names))
        return Demand(
            amounts,
            _sum_costs(amounts.sites, unreserved),
            _get_quota_amounts(request, amounts, uncharged),
            site_order,
        )

    def reserve(self, request: Request, demand: Demand) -> None:
        if request.restrictions:  # `Holders` reads these records.
            all_sites = self._archive.get_network(request.network_snapshot_id).record.sites
            for sites, _ in list_draws(request, all_sites).values():
                self._archive.put_partial_network(request.network_snapshot_id, sites)
        self.budgets.add_amounts(request.dataset, demand.unreserved, reserved_sign=1)
        self.quotas.add_reservation(request, demand.quota)
        self._add_holder(request)

    def charge(self, request: Request, network_snapshot_id: bytes) -> SiteAmounts:
        """Charge the draws of a reserved request at the sites of `network_snapshot_id`.

        Return what that costs in its own payer's quota.
        """
        network = self._archive.get_network(network_snapshot_id)
        if amounts := self._find_first_time_amounts(request, network):
            self._charges.add_first_charges(request.dataset, request.costs, network_snapshot_id)
            self.budgets.add_amounts(request.dataset, amounts, charged_sign=1, reserved_sign=-1)
            return amounts
        uncharged = self.list_uncharged_costs(request, network)
        if request.restrictions:
            for key, (sites, _) in uncharged.items():
                partial_id = self._archive.put_partial_network(network_snapshot_id, sites)
                self._charges.add_charges(request.dataset, [key], partial_id)
        else:
            self._charges.add_charges(request.dataset, uncharged, network_snapshot_id)
        amounts = _sum_costs(network.record.sites, uncharged.values())
        self.budgets.add_amounts(request.dataset, amounts, charged_sign=1, reserved_sign=-1)
        if request.votes.earlier_payers:
            uncharged = self._charge_other_payers(request, uncharged)
            amounts = _sum_costs(network.record.sites, uncharged.values())
        return _get_quota_amounts(request, amounts, uncharged)

    def charge_with_quota(self, request: Request, partial_network_id: bytes) -> None:
        """As `charge`, and charge the payer's quota at the sites of `partial_network_id`."""
        amounts = self.charge(request, partial_network_id)
        costs = {site: amounts.get_amount(site) for site in amounts.sites}
        self._charge_quota(request, SiteAmounts(amounts.sites, 0, costs))

    def charge_site(self, dataset: str, statistic_id: bytes, network_id: bytes, cost: int) -> bool:
        """Charge one draw outside any request; return whether it was uncharged.

        `network_id` names a network snapshot of one site.
        """
        request = Request(b"", dataset, network_id, (), {statistic_id: cost}, [])
        if not self.list_uncharged_ids(request):
            return False
        self._charges.add_charges(dataset, [statistic_id], network_id)
        sites = self._archive.get_network(network_id).record.sites
        is_reserved = not self._holders.get_unheld_sites(request, statistic_id, sites)
        amounts = SiteAmounts(sites, 0, {sites[0]: cost})
        self.budgets.add_amounts(dataset, amounts, charged_sign=1, reserved_sign=-is_reserved)
        return True

    def charge_budgets(self, request: Request) -> Draws:
        """Charge `request` without a reservation or a quota, and return the newly charged draws."""
        request = request.copy(release_id=b"")  # An open request with its id is another holder.
        network = self._archive.get_network(request.network_snapshot_id)
        draws, demand = self.list_uncharged_costs(request, network), self.get_demand(request)
        self.budgets.add_amounts(request.dataset, demand.unreserved, reserved_sign=1)
        self.charge(request, request.network_snapshot_id)
        return draws

    def publish(self, request: Request) -> None:
        amounts = self.charge(request, request.network_snapshot_id)
        account = self.quotas.get_account(request.analyst, request.dataset)
        if not request.is_legacy or account.roster_id:
            self._charge_quota(request, amounts)
        else:
            account.charged += amounts.common
        self._remove_holder(request)

    def refund(self, request: Request) -> None:
        amounts = self.get_demand(request).unreserved
        self.budgets.add_amounts(request.dataset, amounts, reserved_sign=-1)
        self._remove_holder(request)

    def _find_first_time_amounts(self, request: Request, network: Network) -> SiteAmounts | None:
        """Return None unless every site and the payer pay for every statistic, as is usual."""
        if request.restrictions or request.votes.earlier_payers or request.is_legacy:
            return None
        if self._charges.has_any_charge(request.dataset, request.costs):
            return None
        return SiteAmounts(network.record.sites, sum(request.costs.values()), {})

    def _charge_other_payers(self, request: Request, draws: Draws) -> Draws:
        """Charge the earlier payers of the newly charged `draws`, and return the other draws."""
        draws, other_requests = dict(draws), {}
        roster_id = self._archive.get_network(request.network_snapshot_id).record.roster_id
        for payer in self.payers.list_earlier_payers(request):
            sites, cost = draws.get(key := payer.statistic_id, ((), 0))
            paid_sites = set(payer.sites or sites)
            if costs := {site: cost for site in sites if site in paid_sites}:
                draws[key] = (tuple(site for site in sites if site not in costs), cost)
                amounts = SiteAmounts(tuple(costs), 0, costs)
                self.quotas.add_charge(payer.analyst, request.dataset, roster_id, amounts)
                for other in self.payers.list_first_requests(request.dataset, key):
                    other_requests[other.attempt] = other
        for other in other_requests.values():  # Otherwise a draw counts as charged and as reserved.
            self.quotas.replace_reservation(other, self.get_demand(other).quota)
        return draws

    def _charge_quota(self, request: Request, amounts: SiteAmounts) -> None:
        roster_id = self._archive.get_network(request.network_snapshot_id).record.roster_id
        self.quotas.add_charge(request.analyst, request.dataset, roster_id, amounts)

    def list_uncharged_costs(self, request: Request, network: Network) -> Draws:
        """Return, by statistic id, the sites that have yet to charge it, if any, and its cost."""
        draws = list_draws(request, network.record.sites)
        uncharged = self._charges.get_uncharged_sites(request.dataset, draws, network)
        if request.restrictions:
            for key, sites in uncharged.items():
                uncharged[key] = tuple(filter(set(draws[key][0]).__contains__, sites))
        return {key: (sites, draws[key][1]) for key, sites in uncharged.items() if sites}

    def _add_holder(self, request: Request) -> None:
        self._holders.add_holder(request)
        if request.is_decided:
            self.payers.add_request(request)

    def _remove_holder(self, request: Request) -> None:
        self.payers.remove_request(request)
        self.quotas.remove_reservation(request)
        self._holders.remove_holder(request)
