"""Whose quota pays for each charged draw: that of the first decided attempt which needs it."""

from decimal import Decimal

NO_PAYER = ""


def list_possible_payers(site, draw):
    """An attempt that ended unpublished may have paid, or left the draw to the next decided one."""
    payers = set()
    for attempt in site.decided_attempts[draw]:
        if not attempt.is_quota_exempt:
            payers.add(attempt.call.analyst)
        if attempt.may_cost_no_quota:
            payers.add(NO_PAYER)
        elif attempt.is_published and draw not in site.unrecoverable_draws:
            break
    return payers


def get_quota_bounds(model, analyst):
    """Return the least and the most that `analyst` can have been charged, at the costliest site."""
    lower = upper = Decimal()
    for site in model.sites.values():
        payers = {draw: list_possible_payers(site, draw) for draw in site.recorded_draws}
        lower = max(lower, site.get_cost(draw for draw in payers if payers[draw] == {analyst}))
        upper = max(upper, site.get_cost(draw for draw in payers if analyst in payers[draw]))
    return lower, upper
