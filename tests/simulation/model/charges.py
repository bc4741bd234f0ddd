"""P4 and P8: a decision charges each of its draws once and finally, within every budget and quota.

The invariant, for each site: draws that can be opened ⊆ its charges ⊆ the coordinator's for it.
"""

from tests.simulation.fixtures import convert_amount
from tests.simulation.model import atomicity, limits
from tests.simulation.scheduler import require


def record_decision(model, number, sort_key):
    attempt = model.attempts[number]
    require(sort_key > model.log.last_sort_key, f"P4: the decision of {number} is out of order")
    model.log.last_sort_key = sort_key
    attempt.sort_keys.add(sort_key)
    atomicity.check_votes_of_decision(model, attempt)
    payer = attempt.call.analyst
    is_requester = (attempt.release_id, payer) in model.log.requesters
    require(is_requester, f"P4: {payer} pays for a cancelled request, or for another analyst's")
    # A restored coordinator first applies its backup's last entries, which rely on its old state.
    is_replayed = any(attempt.prepared_ms <= rollback.rollback_ms for rollback in model.rollbacks)
    for name in () if is_replayed else attempt.snapshots:
        is_void = attempt.yes_times_ms[name] <= model.sites[name].last_void_vote_ms
        require(not is_void, f"P4: attempt {number} used a vote that {name} has voided")
        check_site_is_recorded(model, name)
        _check_budget_of_decision(model, name, attempt)
    attempt.decided_ms = model.now_ms
    apply_decision(model, attempt)


def apply_decision(model, attempt):
    """The first decision that needs a draw at a site names its payer."""
    payer = attempt.call.analyst
    earlier_spending, quota = model.get_spending(payer), model.quotas.get(payer)
    model.log.decisions[attempt.number], attempt.applied_ms = attempt, model.now_ms
    for name in attempt.snapshots:
        for draw in attempt.get_draws(name):
            model.counters["draw shared"] += (name, draw) in model.log.payers
            model.counters["draw restricted"] += draw[1] not in attempt.call.definitions
            model.log.payers.setdefault((name, draw), payer)
    spending = model.get_spending(payer)
    is_within_quota = quota is None or spending <= max(quota, earlier_spending)
    require(is_within_quota, f"P4: {payer} spent {spending} of the quota {quota}")


def _check_budget_of_decision(model, name, attempt):
    site, draws = model.sites[name], attempt.get_draws(name)
    logged_draws = model.get_logged_draws(name) - limits.list_cheated_draws(model, name)
    spent_draws = logged_draws | site.charged_draws
    if not draws <= spent_draws:
        totals = site.total.get_possible_values(attempt.started_ms)
        totals += site.list_reverted_values(site.total, attempt.started_ms)
        cost = model.get_cost(spent_draws | draws)
        require(cost <= max(totals), f"P4: decisions cost {name} {cost}, above its total {totals}")


def check_site_is_recorded(model, name):
    """The site's charges ⊆ the coordinator's, whenever the coordinator relies on its account."""
    unknown_draws = model.sites[name].charged_draws - model.get_logged_draws(name)
    unknown_draws -= limits.list_cheated_draws(model, name)
    require(not unknown_draws, f"P8: the coordinator lacks {len(unknown_draws)} charges of {name}")


def check_coordinator_ledger(model, state):
    for name, account in state.datasets[model.name].accounts.items():
        charged, expected = convert_amount(account.charged), model.get_logged_draws(name)
        expected_cost = model.get_cost(expected)
        message = f"P4: the coordinator charged {name} {charged}, expected {expected_cost}"
        require(charged == expected_cost, message)
    for name, analyst in state.analysts.items():
        account = analyst.accounts.get(model.name)
        charged, expected = (
            convert_amount(account.charged if account else 0),
            model.get_spending(name),
        )
        require(charged == expected, f"P4: {name} was charged {charged}, expected {expected}")
        model.max_spending[name] = max(model.max_spending[name], expected)


def record_site_draw(model, name, draw_id, is_charged):
    """The site's log has written the record of a draw."""
    site, draw = model.sites[name], model.draws.get(draw_id)
    site.saved_draws.add(draw)
    if not is_charged:
        return require(draw not in site.charged_draws, f"P4: {name} refunded a charge")
    if draw not in site.charged_draws:
        has_cause = (name, draw) in model.log.payers or any(
            (name, draw) in rollback.lost_log.payers for rollback in model.rollbacks
        )
        has_cause = has_cause or draw in limits.list_cheated_draws(model, name)
        require(has_cause, f"P4: {name} charged a draw of no decided attempt")
        site.charged_draws.add(draw)
        site.charge_times_ms[draw] = model.now_ms


def check_site_ledger(model, name, dataset):
    site = model.sites[name]
    charged, expected = convert_amount(dataset.charged), model.get_cost(site.charged_draws)
    require(charged == expected, f"P4: {name} charged {charged} for draws that cost {expected}")
    # Before a restore, the steward can set a total below the lost charges.
    total = max(site.total.get_possible_values(0 if site.is_rolled_back else model.now_ms))
    require(charged <= total, f"P4: {name} charged {charged}, above its total {total}")


def check_attempt_states(model, name, attempts):
    """A commit and an abort are final in the site's log, and exclude each other."""
    final_states = model.sites[name].final_states
    for number, attempt in attempts.items():
        is_final = final_states.get(number, attempt.state) == attempt.state
        require(is_final, f"P4: {name} has ended attempt {number}, and made it {attempt.state}")
        if attempt.state != "prepared":
            final_states[number] = attempt.state


def check_values_are_charged(model, name, attempt):
    is_charged = attempt.get_draws(name) <= model.sites[name].charged_draws
    require(is_charged, f"P4: values left {name} without a charge")


def record_commit(model, name, attempt):
    check_values_are_charged(model, name, attempt)
    attempt.commit_times_ms.setdefault(name, model.now_ms)


def record_restore(model, name):
    """A restore charges what was decided, and voids every other vote."""
    site = model.sites[name]
    if site.restore_started_ms < site.rollback_ms:
        return  # It ends an earlier restore, so the site must stop again if it lacks anything.
    site.restored_ms, site.last_void_vote_ms = model.now_ms, site.rollback_ms
    for attempt in model.log.decisions.values():
        is_listed = attempt.applied_ms < site.restore_started_ms
        if name in attempt.snapshots and attempt.decided_ms < site.rollback_ms and is_listed:
            draws = attempt.get_draws(name) - limits.list_cheated_draws(model, name)
            is_charged = draws <= site.charged_draws
            require(is_charged, f"P4: the restore of {name} omitted the decided {attempt.number}")


def audit_site(model, name):
    """With every site connected and nothing pending, both ledgers have the same charges."""
    site = model.sites[name]
    logged_draws, cheated_draws = (
        model.get_logged_draws(name),
        limits.list_cheated_draws(model, name),
    )
    lost_draws = limits.list_draws_lost_by_both_sides(model, name)
    unpaid_draws = site.opened_draws - site.charged_draws - lost_draws
    if site.is_rolled_back:
        unpaid_draws -= cheated_draws
    require(not unpaid_draws, f"P4: values left {name} without a charge")
    check_site_is_recorded(model, name)
    missing_draws = logged_draws - site.charged_draws - cheated_draws - lost_draws
    require(not missing_draws, f"P8: {name} lacks {len(missing_draws)} of the log's charges")
