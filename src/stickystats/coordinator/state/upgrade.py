"""Converts the state of version 0.5.0 or earlier, in the entry that raises `rules_version`."""

from stickystats.coordinator.state.admission import Admission
from stickystats.coordinator.state.model import Account, CoordinatorState


def upgrade_state(state: CoordinatorState, admission: Admission) -> None:
    # Each replica has replayed the old log from its own checkpoint. The wording of old outcomes and
    # the division of the accounts depend on where that was. No old process still awaits an outcome.
    state.sessions.clear()
    for dataset in state.datasets.values():
        dataset.account_offsets = dataset.accounts
        dataset.common_account, dataset.common_sites = Account(), ()
    admission.clear_caches()
    state.unindexed_entry_count = state.catalogue_size
    admission.queue.number_legacy_requests()
    ledger = admission.ledger
    ledger.quotas.restore_legacy_charges()
    for request in state.requests.values():
        if request.attempt:
            ledger.quotas.remove_reservation(request)
            ledger.quotas.add_reservation(request, ledger.get_demand(request).quota)
