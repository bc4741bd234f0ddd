"""Converts the state of an earlier version, in the entry that raises `rules_version`."""

from stickystats.migrations.coordinator.accounting.budgets import SiteAmounts
from stickystats.migrations.coordinator.admission.requests import Admission
from stickystats.migrations.coordinator.archive import MAX_BYTES_WITHOUT_SOURCE, Archive
from stickystats.migrations.coordinator.model import Account, CoordinatorState, Request, Requester
from stickystats.migrations.coordinator.registry.returning_rosters import index_rosters
from stickystats.migrations.protocol.messages import Refusal
from stickystats.protocol.roster import get_roster_id

UNRESOLVED_REFUSAL = Refusal(
    "roster_changed", "a site left the roster while the request was pending; send it again"
)


def upgrade_to_rules_1(state: CoordinatorState, admission: Admission) -> None:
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


def _charge_deferred_quotas(state: CoordinatorState, admission: Admission) -> None:
    """Sites have charged these amounts, and admission has already counted them."""
    for name, analyst in state.analysts.items():
        for dataset, account in analyst.accounts.items():
            if costs := account.deferred_charges:
                roster_id, amounts = (
                    state.datasets[dataset].roster_id,
                    SiteAmounts(tuple(costs), 0, costs),
                )
                admission.ledger.quotas.add_charge(name, dataset, roster_id, amounts)
                account.deferred_charges = {}


def upgrade_to_rules_2(state: CoordinatorState, admission: Admission) -> None:
    state.unrecovered_charges, state.min_unrecovered_charges = {}, {}
    _charge_deferred_quotas(state, admission)
    for request in list(state.requests.values()):
        with admission.queue.update_request(request):
            is_unrecorded = 0 < request.attempt <= state.last_unrecorded_attempt
            request.is_decided = bool(request.votes.signatures) or is_unrecorded
            request.is_decided |= bool(request.supersedes)  # Sites pass their votes on to it.
            request.form.has_margin |= (
                not request.legacy.sources
            )  # Versions up to 0.5.0 did not log that.
            if request.legacy.sources and request.size_bytes > MAX_BYTES_WITHOUT_SOURCE:
                request.form.source = min(sorted(request.legacy.sources), key=len)
            request.legacy.sources, request.legacy.senders = {}, {}
            if request.legacy.rollback_id != state.rollback_id and request.form.has_margin:
                admission.catalogue.record_own_context(request)
            request.legacy.rollback_id, request.legacy.requires_charged_draws = b"", False
            requesters = (Requester(item.analyst, item.purpose) for item in request.requesters)
            request.requesters = list(dict.fromkeys(requesters))
        if request.is_decided:
            admission.ledger.payers.add_request(request)
        if request.legacy.target_network_id:
            admission.aborts.withdraw_request(request, UNRESOLVED_REFUSAL)


def upgrade_to_rules_3(state: CoordinatorState, archive: Archive, admission: Admission) -> None:
    state.unindexed_entry_count = state.catalogue_size  # For `question_index`.
    for roster in sorted(archive.list_used_rosters(), key=lambda roster: roster.version):
        archive.add_roster_size(roster)
        index_rosters(archive, get_roster_id(roster))
    for request in list(admission.queue.decided.values()):
        if _is_decided_without_votes(state, request):
            admission.ledger.payers.remove_request(request)
            with admission.queue.update_request(request):
                request.is_decided = False


def _is_decided_without_votes(state: CoordinatorState, request: Request) -> bool:
    """`upgrade_to_rules_2` decides each superseded request, even if no commit can have been sent.

    In an epoch, a site's proof of a commit decides a request without votes too.
    """
    is_recorded = min((request.attempt, *request.supersedes)) > state.last_unrecorded_attempt
    return is_recorded and not (request.votes.signatures or request.withdrawal or state.epoch)
