"""The steward's account of the time that both the site and the coordinator have lost."""

from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from stickystats.privacy.amounts import format_amount, parse_cost
from stickystats.site.server.steward.history_server import GetLocalState
from stickystats.site.state.commands import AccountForLostTime
from stickystats.steward.client import DEFAULT_TIMEOUT_S, StewardClient


class AccountResult(NamedTuple):
    is_repeat: bool  # The dataset already had an account, so `spent` was not subtracted.
    bound_snapshots: list[str]  # The ids of `lost_snapshots` that are bound and not retired.


def account_for_lost_time(
    site_directory: Path | str,
    dataset: str,
    spent: str,
    lost_snapshots: Iterable[str] = (),
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_applied: Callable[[AccountResult], None] = lambda result: None,
) -> None:
    """Lower the total by `spent`, such as "rho=1", and retire the ids `lost_snapshots`.

    A repeated call only retires further `lost_snapshots`. `on_applied` is called once the site
    has applied the command, before the wait for the coordinator.
    """
    cost, lost_snapshots = parse_cost(spent), tuple(lost_snapshots)
    amount = format_amount(cost.amount)
    with StewardClient(site_directory, timeout_s) as client:
        names = client.call_leader(GetLocalState()).unaccounted_datasets
        if dataset not in names and not lost_snapshots:
            raise ValueError(
                f"dataset {dataset!r} has no lost time to account for; "
                f"datasets that have: {', '.join(names) or 'none'}"
            )
        command = AccountForLostTime(dataset, cost.unit, amount, lost_snapshots)
        event_number = client.submit_command(command)
        snapshots = client.call_leader(GetLocalState()).views[dataset].snapshots
        bound_snapshots = [name for name in lost_snapshots if not snapshots[name].is_retired]
        on_applied(AccountResult(dataset not in names, bound_snapshots))
        client.wait_for_coordinator(event_number, "the account of the lost time")
