"""Version 0.6.0 deferred the quota of an unpublished commit until its release was recovered."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from stickystats.migrations.coordinator.accounting.budgets import SiteAmounts
from stickystats.migrations.coordinator.accounting.holders import add_count
from stickystats.migrations.coordinator.accounting.ledger import Ledger
from stickystats.migrations.coordinator.accounting.restrictions import list_draws
from stickystats.migrations.coordinator.legacy.rollback import select_reconciled_sites
from stickystats.migrations.coordinator.model import QuotaAccount, Request


class LegacyLedger(Ledger):
    def publish(self, request: Request) -> None:
        if request.legacy.requires_charged_draws and self._state.rollback_id:
            self.charge_deferred_quota(request)
        super().publish(request)

    def refund(self, request: Request) -> None:
        self._record_reopened_payer(request)
        super().refund(request)

    def get_deferred_amount(
        self, analyst: str, dataset: str, roster_id: bytes, amounts: SiteAmounts
    ) -> int:
        """Return by how much the deferred charges can raise the sum of `find_tightest_site`."""
        if not (deferred := self.quotas.get_account(analyst, dataset).deferred_charges):
            return 0
        costs = {site: cost + deferred.get(site, 0) for site, cost in amounts.list_amounts()}
        raised = SiteAmounts(amounts.sites, 0, costs)
        raised_sum = sum(self.quotas.find_tightest_site(analyst, dataset, roster_id, raised))
        return max(
            0,
            raised_sum - sum(self.quotas.find_tightest_site(analyst, dataset, roster_id, amounts)),
        )

    def defer_quota(self, request: Request, network_snapshot_id: bytes) -> None:
        """Call before a charge that costs no quota because its attempt ended unpublished.

        The entries that a rollback lost can have published it. Its recovery then charges the quota.
        """
        if not self._state.rules_version:
            return
        self._record_reopened_payer(request)
        network = self._archive.get_network(network_snapshot_id)
        for key, (sites, cost) in self.list_uncharged_costs(request, network).items():
            for site in sites:
                draw = (request.dataset, site, network.snapshots_by_site[site], key)
                self._archive.put_deferred_quota(draw, self._state.last_attempt)
                if payer := self._archive.get_reopened_payer(draw):
                    self._add_deferred_charge(payer, request.dataset, site, cost)

    def charge_deferred_quota(self, request: Request, attempt: int = 0) -> None:
        """Call for a recovered or republished release, before its other draws are charged.

        If its lost `attempt` started after a deferral, that draw was free for it, and stays so.
        """
        network = self._archive.get_network(request.network_snapshot_id)
        costs: Counter[str] = Counter()
        for key, (sites, cost) in list_draws(request, network.record.sites).items():
            if not self._archive.list_charged_network_ids(request.dataset, key):
                continue  # Avoids one read per site.
            for site in sites:
                snapshot = network.snapshots_by_site[site]
                draw = (request.dataset, site, snapshot, key)
                if self._clear_deferred_quota(draw, cost, attempt):
                    costs[site] += cost
        if costs:
            self._charge_quota(request, SiteAmounts(network.record.sites, 0, costs))

    def charge_unreserved_request(self, request: Request) -> None:
        """Charge the draws of a request that holds no reservation, whatever the totals."""
        unreserved = self.get_demand(request).unreserved
        self.budgets.add_amounts(request.dataset, unreserved, reserved_sign=1)
        amounts = self.charge(request, request.network_snapshot_id)
        self._charge_quota(request, amounts)

    def charge_earlier_payers(
        self, request: Request, payers: Iterable[tuple[str, bytes, str]]
    ) -> None:
        """Call first for a recovered release. `payers` is `RecoveredRelease.earlier_payers`."""
        dataset, network_id = request.dataset, request.network_snapshot_id
        network = self._archive.get_network(network_id)
        draws = list_draws(request, network.record.sites)
        costs: dict[str, Counter[str]] = defaultdict(Counter)  # By analyst, then site.
        for site, key, analyst in payers:
            sites, cost = draws.get(key, ((), 0))
            if site not in sites:
                continue
            draw = (dataset, site, network.snapshots_by_site[site], key)
            partial_id = self._archive.put_partial_network(network_id, (site,))
            is_new = self.charge_site(dataset, key, partial_id, cost)
            if is_new or self._clear_deferred_quota(draw, cost):
                costs[analyst][site] += cost
        for analyst, site_costs in costs.items():
            amounts = SiteAmounts(network.record.sites, 0, site_costs)
            self.quotas.add_charge(analyst, dataset, network.record.roster_id, amounts)

    def _record_reopened_payer(self, request: Request) -> None:
        """Call before a reservation ends unpublished. A site's later report names no analyst.

        A later request clears the payer at each site that can have no commit of the earlier one.
        """
        state, is_reopened = self._state, self._state.predates_rollback(request)
        if not request.attempt or not (is_reopened or state.rollback_id):
            return
        network = self._archive.get_network(request.network_snapshot_id)
        reconciled_sites = select_reconciled_sites(state, request.dataset, network.record.sites)
        for key, (sites, _) in self.list_uncharged_costs(request, network).items():
            for site in sites:
                draw = (request.dataset, site, network.snapshots_by_site[site], key)
                if is_reopened:
                    self._archive.put_reopened_payer(draw, request.analyst)
                elif site in reconciled_sites and self._archive.get_reopened_payer(draw):
                    self._archive.put_reopened_payer(draw, "")

    def _clear_deferred_quota(
        self, draw: tuple[str, str, str, bytes], cost: int, attempt: int = 0
    ) -> bool:
        """As `Archive.clear_deferred_quota`, and subtract `cost` from the deferred charges."""
        is_cleared = self._archive.clear_deferred_quota(draw, attempt)
        if is_cleared and (payer := self._archive.get_reopened_payer(draw)):
            dataset, site = draw[:2]
            self._add_deferred_charge(payer, dataset, site, -cost)
        return is_cleared

    def _add_deferred_charge(self, analyst: str, dataset: str, site: str, amount: int) -> None:
        account = self._state.analysts[analyst].accounts.setdefault(dataset, QuotaAccount())
        add_count(account.deferred_charges, site, amount)
