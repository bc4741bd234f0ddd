"""The coordinator's copy of every site's budget account.

A first-time release costs every site of the roster the same. That amount is kept once, in the
dataset's common account, and is checked against the site with the least left. So the work for such
a release does not grow with the number of sites.
"""

from collections.abc import Mapping
from typing import NamedTuple

from stickystats.coordinator.state.model import Account, CoordinatorState, Refused, describe_sites
from stickystats.privacy.amounts import format_amount

Sites = tuple[str, ...]


class SiteAmounts(NamedTuple):
    """An amount for each of `sites`: `common`, plus the site's entry in `extra`."""

    sites: Sites
    common: int
    extra: Mapping[str, int]

    def get_amount(self, site: str) -> int:
        return self.common + self.extra.get(site, 0)

    def get_maximum(self) -> int:
        return self.common + max(self.extra.values()) if self.extra else self.common

    def list_amounts(self) -> list[tuple[str, int]]:
        """Return the sites whose amount is not zero, with that amount."""
        return [(site, amount) for site in self.sites if (amount := self.get_amount(site))]


class _Headroom(NamedTuple):
    """The least that any of `sites` has left, before the common account."""

    sites: Sites
    uncharged: int
    unreserved: int


class Budgets:
    def __init__(self, state: CoordinatorState) -> None:
        self._datasets = state.datasets
        self._headrooms: dict[str, _Headroom] = {}  # A cache, by dataset.

    def clear_cache(self) -> None:
        """Call after a change of any site's total."""
        self._headrooms.clear()

    def check_amounts(self, name: str, uncharged: SiteAmounts, unreserved: SiteAmounts) -> bool:
        """Return whether a request fits now. Raise `Refused` if it never can."""
        dataset = self._datasets[name]
        if (headroom := self._get_headroom(name, uncharged.sites)) is not None:
            common = dataset.common_account
            if (
                common.charged + uncharged.get_maximum() <= headroom.uncharged
                and common.charged + common.reserved + unreserved.get_maximum()
                <= headroom.unreserved
            ):
                return True
        accounts, shortfalls, fits = dataset.accounts, {}, True
        for site, cost in uncharged.list_amounts():
            remaining = dataset.totals[site] - accounts[site].charged
            if cost > remaining:
                shortfalls[site] = (
                    f"needs {dataset.unit} {format_amount(cost)}, "
                    f"{site} has {format_amount(max(0, remaining))} left"
                )
            # A lowered total can leave more reserved than remains. Some of those attempts will be
            # refused, so even a request that only shares their draws must wait.
            elif unreserved.get_amount(site) > remaining - accounts[site].reserved:
                fits = False
        if shortfalls:
            detail = describe_sites(list(shortfalls.values()))
            raise Refused("budget_exceeded", detail, tuple(shortfalls))
        return fits

    def add_amounts(
        self, name: str, amounts: SiteAmounts, *, charged_sign: int = 0, reserved_sign: int = 0
    ) -> None:
        """Add `amounts`, times each sign, to what the sites have charged and reserved."""
        dataset = self._datasets[name]
        if amounts.common and self._get_headroom(name, amounts.sites) is None:
            dataset.account_offsets = dataset.accounts
            dataset.common_account, dataset.common_sites = Account(), amounts.sites
            self._headrooms.pop(name, None)
        dataset.common_account.charged += charged_sign * amounts.common
        dataset.common_account.reserved += reserved_sign * amounts.common
        for site, amount in amounts.extra.items():
            dataset.account_offsets[site] += Account(charged_sign * amount, reserved_sign * amount)
            self._headrooms.pop(name, None)

    def _get_headroom(self, name: str, sites: Sites) -> _Headroom | None:
        """Return `None` unless the common account is that of `sites`."""
        headroom, dataset = self._headrooms.get(name), self._datasets[name]
        if headroom is not None and headroom.sites is sites:
            return headroom
        if sites != dataset.common_sites:
            return None
        totals, offsets = dataset.totals, dataset.account_offsets
        headroom = self._headrooms[name] = _Headroom(
            sites,
            min(totals[site] - offsets[site].charged for site in sites),
            min(totals[site] - offsets[site].charged - offsets[site].reserved for site in sites),
        )
        return headroom
