"""Selects the requester whose quota pays for a request."""

from stickystats.coordinator.state.accounting.ledger import Demand
from stickystats.coordinator.state.accounting.quotas import Quotas
from stickystats.coordinator.state.admission.refusals import (
    QuotaExceeded,
)
from stickystats.coordinator.state.archive import (
    Archive,
)
from stickystats.coordinator.state.model import (
    CoordinatorState,
    Request,
    Requester,
)
from stickystats.privacy.amounts import format_amount


def select_payer(
    state: CoordinatorState, archive: Archive, quotas: Quotas, request: Request, demand: Demand
) -> Requester | None:
    """Return the first requester whose quota fits now. Raise `Refused` if none ever can."""
    dataset, shortfalls = request.dataset, []
    roster_id = archive.get_network(request.network_snapshot_id).record.roster_id
    for requester in request.requesters:
        analyst = requester.analyst
        total = quotas.get_total(analyst, dataset)
        if total is None or not demand.uncharged.get_maximum():
            return requester
        charged, cost = quotas.find_tightest_site(analyst, dataset, roster_id, demand.uncharged)
        remaining = total - charged
        if cost <= remaining - quotas.get_account(analyst, dataset).reserved:
            return requester
        if cost > remaining:
            shortfalls.append((max(0, remaining), cost, analyst))
    if len(shortfalls) < len(request.requesters):
        return None
    raise QuotaExceeded(
        {
            analyst: describe_shortfall(state, dataset, remaining, cost)
            for remaining, cost, analyst in sorted(shortfalls, reverse=True)
        }
    )


def describe_shortfall(state: CoordinatorState, dataset: str, remaining: int, cost: int) -> str:
    return (
        f"needs {state.datasets[dataset].unit} {format_amount(cost)}, "
        f"the analyst's quota has {format_amount(remaining)} left"
    )
