"""Whose quota pays for each charged draw: that of the first decided attempt which needs it."""

from decimal import Decimal

NO_PAYER = ""


def list_unsigned_payers(model, name, draw):
    """Return the analyst of the first commit, if a repair charged that commit and no decision
    survives. Otherwise return an empty set.

    The order of the lost decisions then leaves no trace at any site, or in the coordinator's log.
    """
    site = model.sites[name]
    first, charging = site.first_commits.get(draw), site.charging_attempts.get(draw)
    if not first or not charging or charging.call.release_id not in model.recovered_ids:
        return set()
    decided = [item for item in site.decided_attempts[draw] if item.is_decided]
    has_no_decision = (
        first.call.attempt in model.conflicted_numbers - model.decided_numbers
        and first.unsigned_sites == first.snapshots.keys()
        and model.restored_decisions.isdisjoint(item.call.attempt for item in decided)
    )
    has_records = not any(model.sites[other].is_rolled_back for other in first.snapshots)
    is_recovered = first.call.release_id in model.recovered_ids and not first.mechanism
    if not (has_no_decision and has_records and is_recovered):
        return set()
    return {first.call.analyst}


def list_possible_payers(model, name, draw):
    """An attempt that ended without the values of `name` may have paid, or else the next one.

    Without a rollback of the coordinator, the log's order gives the payers at a `Publish`.
    """
    site = model.sites[name]
    if draw in site.published_payers and not model.rollback_count:
        return site.published_payers[draw]
    if payers := list_unsigned_payers(model, name, draw):
        return payers
    payers, attempts = set(), site.decided_attempts[draw]
    for attempt in attempts:
        is_final = draw not in site.unrecoverable_draws
        is_final &= (name, draw) not in attempt.overtaken_draws
        if not attempt.is_quota_exempt:
            payers.add(attempt.call.analyst)
        if attempt.may_cost_no_quota:
            payers.add(NO_PAYER)
        elif name in attempt.published_sites and is_final:
            break
        # Every attempt that names this one as its payer has reserved the draw, in case it ends.
        charging = site.charging_attempts.get(draw)
        is_named = charging and attempt.call.attempt in charging.earlier_numbers
        if is_named and name not in attempt.published_sites:
            payers.add(charging.call.analyst)
    return payers


def get_quota_bounds(model, analyst):
    """Return the least and the most that `analyst` can have been charged, at the costliest site."""
    lower = upper = Decimal()
    for name, site in model.sites.items():
        payers = {draw: list_possible_payers(model, name, draw) for draw in site.recorded_draws}
        lower = max(lower, site.get_cost(draw for draw in payers if payers[draw] == {analyst}))
        upper = max(upper, site.get_cost(draw for draw in payers if analyst in payers[draw]))
    return lower, upper
