"""Analysts' quotas. A quota bounds the cost that the analyst has caused at any one site.

If an analyst repeats a count after each of three sites has rotated, each site charges twice, and
so does the quota. The amounts per site are in the archive. A charge that is the same at every site
of the roster changes only the analyst's account.
"""

from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.budgets import SiteAmounts
from stickystats.coordinator.state.commands import DEFAULT_QUOTA
from stickystats.coordinator.state.model import (
    Analyst,
    CoordinatorState,
    QuotaAccount,
    QuotaLimit,
)

DEFAULT_QUOTA_PERCENT = 1  # Of the smallest site budget.


def get_quota_limit(analyst: Analyst, dataset: str) -> QuotaLimit:
    return analyst.quota.get(dataset, DEFAULT_QUOTA if analyst.has_default_quota else None)


class Quotas:
    def __init__(self, state: CoordinatorState, archive: Archive) -> None:
        self._state = state
        self._archive = archive
        self._smallest_budgets: dict[str, int] = {}  # A cache, by dataset.

    def clear_cache(self) -> None:
        """Call after a change of any roster or any site's total."""
        self._smallest_budgets.clear()

    def get_default_total(self, name: str) -> int | None:
        dataset = self._state.datasets[name]
        if not isinstance(dataset.default_quota, str):
            return dataset.default_quota
        if name not in self._smallest_budgets:
            sites = self._archive.get_roster(dataset.roster_id).site_names
            totals = [dataset.totals[site] for site in sites if site in dataset.totals]
            self._smallest_budgets[name] = min(totals, default=0)
        return self._smallest_budgets[name] * DEFAULT_QUOTA_PERCENT // 100

    def get_total(self, analyst: str, dataset: str) -> int | None:
        """Return the analyst's quota, or `None` for no limit."""
        limit = get_quota_limit(self._state.analysts[analyst], dataset)
        return self.get_default_total(dataset) if isinstance(limit, str) else limit

    def get_account(self, analyst: str, dataset: str) -> QuotaAccount:
        return self._state.analysts[analyst].accounts.get(dataset) or QuotaAccount()

    def find_tightest_site(
        self, analyst: str, dataset: str, roster_id: bytes, amounts: SiteAmounts
    ) -> tuple[int, int]:
        """Return (charged, cost) at the site where `amounts` raises the analyst's sum highest."""
        account = self.get_account(analyst, dataset)
        if not amounts.extra and account.roster_id == roster_id:
            return account.roster_maximum, amounts.common
        charges = self._read_charges(analyst, dataset, amounts.sites)
        pairs = [(charges[site], cost) for site, cost in amounts.list_amounts()]
        return max(pairs, key=sum, default=(0, 0))

    def add_reservation(self, analyst: str, dataset: str, amount: int) -> None:
        self._state.analysts[analyst].accounts.setdefault(
            dataset, QuotaAccount()
        ).reserved += amount

    def add_charge(
        self, analyst: str, dataset: str, roster_id: bytes, amounts: SiteAmounts
    ) -> None:
        account = self._state.analysts[analyst].accounts[dataset]
        if not amounts.extra and account.roster_id == roster_id:
            account.common_charge += amounts.common
            account.roster_maximum += amounts.common
        else:
            if not account.roster_id and self._state.keeps_legacy_charges:
                account.legacy_charge = account.charged
            charges = self._read_charges(analyst, dataset, amounts.sites)
            for site in amounts.sites:
                charges[site] += amounts.get_amount(site)
            self._archive.put_quota_charges(analyst, dataset, charges)
            account.roster_id, account.common_charge = roster_id, 0
            account.roster_maximum = max(charges[site] for site in amounts.sites)
        account.charged = max(account.charged, account.roster_maximum)

    def _read_charges(self, analyst: str, dataset: str, sites: tuple[str, ...]) -> dict[str, int]:
        """Return what the analyst has caused, by site. The result has every one of `sites`."""
        account = self.get_account(analyst, dataset)
        if not account.roster_id:
            # Versions up to 0.3.0 stored only the sum, which bounds the charge at every site.
            return dict.fromkeys(sites, account.charged)
        charges = self._archive.get_quota_charges(analyst, dataset)
        for site in self._archive.get_roster(account.roster_id).site_names:
            charges[site] = charges.get(site, account.legacy_charge) + account.common_charge
        for site in sites:
            charges.setdefault(site, account.legacy_charge)
        return charges
