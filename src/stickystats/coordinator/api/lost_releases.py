"""Detects a request that may repeat a lost release under other definitions.

A release that was pending at a drop keeps the larger roster's costs and schema. If a rollback loses
it, only a repair restores that form. Until then, its repeat would be another draw.
"""

from itertools import product

from stickystats.coordinator.state.commands import Admit
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import CoordinatorState

Accounts = set[tuple[str, str]]  # Pairs of a site and a dataset.

LOST_RELEASE_DETAIL = (
    "the coordinator's rollback may have lost a release of this request from before a drop; send "
    "the request again once the stewards have run `stickystats cluster reconcile --repair`"
)


def find_unreconciled_accounts(state: CoordinatorState) -> Accounts:
    """Return the accounts that lack charges after a rollback, or whose site has yet to report."""
    needs_id = state.rollback is not None and state.rollback.needs_id
    accounts = set(product(state.sites if needs_id else state.outdated_sites, state.datasets))
    for site, amounts in state.unrecovered_charges.items():
        # `amounts` includes the commits in progress, so under load it can outlast the repair.
        if site not in state.repaired_sites:
            accounts.update((site, dataset) for dataset in amounts)
    return accounts


def may_repeat_lost_release(
    machine: CoordinatorMachine, command: Admit, unreconciled_accounts: Accounts
) -> bool:
    """`command` must not be pooled, since a drop changes a pooled release's draws anyway."""
    if not unreconciled_accounts:
        return False
    dataset = machine.registry.get_dataset(command.dataset)
    if not command.has_margin and command.schema_version == len(dataset.schemas):
        return False
    record = machine.archive.get_network(machine.admission.resolve_network(command)).record
    # A dropped site may never report or repair, so only the active roster's members count.
    sites = set(record.sites).intersection(machine.archive.get_roster(dataset.roster_id).site_names)
    return len(record.sites) < len(dataset.totals) and any(
        (site, command.dataset) in unreconciled_accounts for site in sites
    )
