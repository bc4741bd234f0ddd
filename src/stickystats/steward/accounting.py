"""The steward's account of the time that both the site and the coordinator have lost."""

from collections.abc import Iterable
from pathlib import Path

from stickystats.privacy.amounts import format_amount, parse_cost
from stickystats.site.server.history_server import GetLocalState
from stickystats.site.state.commands import AccountForLostTime
from stickystats.steward.client import DEFAULT_TIMEOUT_S, StewardClient


def account_for_lost_time(
    site_directory: Path | str,
    dataset: str,
    spent: str,
    lost_snapshots: Iterable[str] = (),
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> None:
    """Lower the total by `spent`, such as "rho=1", and retire the ids `lost_snapshots`."""
    cost = parse_cost(spent)
    amount = format_amount(cost.amount)
    with StewardClient(site_directory, timeout_s) as client:
        if dataset not in (names := client.call_leader(GetLocalState()).unaccounted_datasets):
            raise ValueError(
                f"dataset {dataset!r} has no lost time to account for; "
                f"datasets that have: {', '.join(names) or 'none'}"
            )
        command = AccountForLostTime(dataset, cost.unit, amount, tuple(lost_snapshots))
        client.wait_for_coordinator(client.submit_command(command), "the account of the lost time")
