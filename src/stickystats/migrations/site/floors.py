"""Forgets the attempts that the coordinator has closed, so that a site's state stays bounded."""

from collections.abc import Collection
from typing import TYPE_CHECKING

from stickystats.migrations.site.model import SiteState

if TYPE_CHECKING:
    from stickystats.migrations.site.ledger import Ledger


def raise_floor(ledger: "Ledger", state: SiteState, dataset_name: str, floor: int) -> None:
    """Forget closed attempts. `dataset.floor` then stands for all of their tombstones."""
    dataset = state.datasets[dataset_name]
    if floor <= dataset.floor:
        return

    def list_closed_numbers(numbers: Collection[int]) -> list[int]:
        if state.rules_version:
            return _list_numbers(numbers, dataset.floor, floor)
        return [number for number in numbers if number < floor]

    # A refusal would have asked this site, so an attempt that closed without it was published.
    for number in list_closed_numbers(dataset.in_doubt_releases):
        ledger.doubts.restore_closed_release(dataset, number)
    for number in list_closed_numbers(dataset.in_doubt_draws):
        ledger.doubts.resolve_doubt(dataset_name, number, "closed_without_call")
    for number in list_closed_numbers(dataset.in_doubt_refusals):
        del dataset.in_doubt_refusals[number]
    for number in list_closed_numbers(dataset.attempts):
        # An attempt is still prepared here only if the coordinator lost it or this site missed
        # a roster. Its values never left, so the refund is safe.
        if dataset.attempts[number].state == "prepared":
            ledger.abort_attempt(dataset_name, number, "closed by the coordinator")
        del dataset.attempts[number]
    dataset.floor = floor
    if dataset.closed_ranges and dataset.closed_ranges[-1][1] < floor:
        dataset.closed_ranges = ()


def _list_numbers(numbers: Collection[int], start: int, stop: int) -> list[int]:
    """Return those of `numbers` from `start` to `stop`, by the shorter of the two iterations."""
    if stop - start < len(numbers):
        return [number for number in range(start, stop) if number in numbers]
    return sorted(number for number in numbers if start <= number < stop)
