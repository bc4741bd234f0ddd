"""Analysts' quotas. A quota bounds the cost that the analyst has caused at any one site.

If an analyst repeats a count after each of three sites has rotated, each site charges twice, and
so does the quota. The amounts per site are in the archive. A charge that is the same at every site
of the roster changes only the analyst's account.
"""

from collections import Counter, defaultdict

from stickystats.coordinator.state.accounting.budgets import SiteAmounts
from stickystats.coordinator.state.accounting.holders import add_count
from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.commands import DEFAULT_QUOTA
from stickystats.coordinator.state.model import (
    Analyst,
    CoordinatorState,
    QuotaAccount,
    QuotaLimit,
    Request,
)
from stickystats.coordinator.state.request_parts import QuotaReservation
from stickystats.privacy.default_margin import get_automatic_quota


def get_quota_limit(analyst: Analyst, dataset: str) -> QuotaLimit:
    return analyst.quota.get(dataset, DEFAULT_QUOTA if analyst.has_default_quota else None)


class Quotas:
    def __init__(self, state: CoordinatorState, archive: Archive) -> None:
        self._state = state
        self._archive = archive
        self._smallest_budgets: dict[str, int] = {}  # A cache, by dataset.
        # The sums of the reservations, by analyst and dataset: per roster id, and further per site.
        self._common_sums: dict[tuple[str, str], dict[bytes, int]] = defaultdict(dict)
        self._extra_sums: dict[tuple[str, str], dict[str, int]] = defaultdict(dict)
        for request in state.requests.values():
            if request.attempt:
                self._index_reservation(request, 1)

    def clear_cache(self) -> None:
        """Call after a change of any roster or any site's total."""
        self._smallest_budgets.clear()

    def get_default_total(self, name: str) -> int | None:
        dataset = self._state.datasets[name]
        if not isinstance(dataset.default_quota, str):
            return dataset.default_quota
        return get_automatic_quota(self.get_smallest_budget(name))

    def get_smallest_budget(self, name: str) -> int:
        """Missing sites count too, so that an outage changes no default quota or margin."""
        dataset = self._state.datasets[name]
        if name not in self._smallest_budgets:
            sites = self._archive.get_roster(dataset.roster_id).site_names
            totals = [dataset.totals[site] for site in sites if site in dataset.totals]
            self._smallest_budgets[name] = min(totals, default=0)
        totals = [dataset.totals[site] for site in dataset.missing_sites if site in dataset.totals]
        return min([self._smallest_budgets[name], *totals])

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

    def get_pending_amount(self, analyst: str, dataset: str) -> int:
        """Return by how much the analyst's reservations can still raise its charged quota."""
        costs = Counter(self._extra_sums[analyst, dataset])
        for roster_id, amount in self._common_sums[analyst, dataset].items():
            costs.update(dict.fromkeys(self._archive.get_roster(roster_id).site_names, amount))
        if not costs:
            return 0
        amounts = SiteAmounts(tuple(costs), 0, costs)
        maximum = sum(self.find_tightest_site(analyst, dataset, b"", amounts))
        return max(0, maximum - self.get_account(analyst, dataset).charged)

    def add_reservation(self, request: Request, amounts: SiteAmounts) -> None:
        request.quota.amount = amounts.get_maximum()
        request.quota.extra = dict(amounts.extra)
        self._open_account(request.analyst, request.dataset).reserved += request.quota.amount
        self._index_reservation(request, 1)

    def remove_reservation(self, request: Request) -> None:
        """It can be repeated."""
        account = self._open_account(request.analyst, request.dataset)
        account.reserved -= request.quota.amount
        assert account.reserved >= 0, "the quota has less reserved than one request holds"
        self._index_reservation(request, -1)
        request.quota = QuotaReservation()

    def add_charge(
        self, analyst: str, dataset: str, roster_id: bytes, amounts: SiteAmounts
    ) -> None:
        if analyst not in self._state.analysts:  # See `open_recovered_accounts`.
            recovered = Counter(self._archive.get_quota_charges(analyst, dataset))
            recovered.update({site: amounts.get_amount(site) for site in amounts.sites})
            return self._archive.put_quota_charges(analyst, dataset, dict(recovered))
        account = self._open_account(analyst, dataset)
        if not amounts.extra and account.roster_id == roster_id:
            account.common_charge += amounts.common
            account.roster_maximum += amounts.common
        else:
            if not account.roster_id:
                account.legacy_charge = account.charged
            members = dict.fromkeys(self._archive.get_roster(roster_id).site_names)
            charges = self._read_charges(analyst, dataset, (*amounts.sites, *members))
            for site in amounts.sites:
                charges[site] += amounts.get_amount(site)
                if site not in members:  # A repair reports the charges of a dropped site too.
                    account.charged = max(account.charged, charges[site])
            self._archive.put_quota_charges(analyst, dataset, charges)
            account.roster_id, account.common_charge = roster_id, 0
            account.roster_maximum = max((charges[site] for site in members), default=0)
        account.charged = max(account.charged, account.roster_maximum)

    def open_recovered_accounts(self, analyst: str) -> None:
        """Give a new analyst the charges that a repair has recovered under that name."""
        accounts = self._state.analysts[analyst].accounts
        for name, dataset in self._state.datasets.items():
            if name not in accounts and (charges := self._archive.get_quota_charges(analyst, name)):
                members = self._archive.get_roster(dataset.roster_id).site_names
                accounts[name] = QuotaAccount(
                    charged=max(charges.values()),
                    roster_id=dataset.roster_id,
                    roster_maximum=max((charges.get(site, 0) for site in members), default=0),
                )

    def _open_account(self, analyst: str, dataset: str) -> QuotaAccount:
        accounts = self._state.analysts[analyst].accounts
        return accounts.get(dataset) or accounts.setdefault(dataset, QuotaAccount())

    def _index_reservation(self, request: Request, sign: int) -> None:
        key, extra = (request.analyst, request.dataset), request.quota.extra
        roster_id = self._archive.get_network(request.network_snapshot_id).record.roster_id
        common = request.quota.amount - (max(extra.values()) if extra else 0)
        add_count(self._common_sums[key], roster_id, sign * common)
        for site, amount in extra.items():
            add_count(self._extra_sums[key], site, sign * amount)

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
