"""A steward's policy, checked by the site when it votes and by the coordinator for estimates."""

from collections.abc import Collection, Iterable, Sequence
from decimal import Decimal
from typing import Protocol

from stickystats.migrations.protocol.messages import Policy, Refusal
from stickystats.privacy.amounts import Unit, format_amount, parse_amount
from stickystats.protocol.analyst_names import get_name_key, get_name_keys
from stickystats.protocol.roster import Roster

BLOCKED_DETAIL = "the steward has blocked analyst"
PURPOSE_DETAIL = "the steward requires a purpose; add one to the request"


class ColumnReader(Protocol):
    @property
    def columns(self) -> Collection[str]: ...


class Draw(ColumnReader, Protocol):
    @property
    def cost(self) -> str:
        """The amount in the unit of the budget."""


def _is_blocked(analyst: str, blocked_names: tuple[str, ...], rules_version: int) -> bool:
    """Entries of version 0.7.0 and earlier replay with an exact comparison."""
    if rules_version < 3:
        return analyst in blocked_names
    return get_name_key(analyst) in get_name_keys(blocked_names)


def check_requester(
    policy: Policy, analyst: str, purpose: str, rules_version: int
) -> Refusal | None:
    if policy.blocked_analysts and _is_blocked(analyst, policy.blocked_analysts, rules_version):
        return Refusal("site_policy", f"{BLOCKED_DETAIL} {analyst}")
    if policy.requires_purpose and not purpose.strip():
        return Refusal("site_policy", PURPOSE_DETAIL)
    return None


def is_requester_refusal(refusal: Refusal) -> bool:
    """Return whether `refusal`, which may combine those of sites, has one of `check_requester`."""
    return BLOCKED_DETAIL in refusal.detail or PURPOSE_DETAIL in refusal.detail


def check_draws(policy: Policy, unit: Unit, draws: Iterable[Draw]) -> Refusal | None:
    """Check the limits that do not depend on earlier spending."""
    if policy.is_paused:
        return Refusal("site_policy", "the steward has paused releases")
    for draw in draws if policy.forbidden_columns or policy.statistic_cap is not None else ():
        if refusal := check_columns(policy, draw.columns):
            return refusal
        cap = policy.statistic_cap
        # The cost epsilon**2 / 2 can exceed the largest amount that `parse_amount` accepts.
        if cap is not None and Decimal(draw.cost) > Decimal(cap):
            detail = f"a statistic costs {unit} {draw.cost}, above the cap of {cap} per statistic"
            return Refusal("site_policy", detail)
    return None


def check_columns(policy: Policy, columns: Iterable[str]) -> Refusal | None:
    for column in columns:
        if column in policy.forbidden_columns:
            return Refusal("site_policy", f"the steward forbids column {column}")
    return None


def check_missing_inputs(
    snapshot: str, missing_inputs: Sequence[str], draws: Iterable[ColumnReader]
) -> Refusal | None:
    """Refuse draws that read a table or "table.column" which the snapshot lacks."""
    for draw in draws if missing_inputs else ():
        if names := [name for name in missing_inputs if name in draw.columns]:
            kind = "column" if "." in names[0] else "event table"
            detail = f"snapshot {snapshot} was published without the {kind} {names[0]}"
            return Refusal("site_policy", detail)
    return None


def count_possible_colluders(max_colluding: int, approved: Roster | None, roster: Roster) -> int:
    """Return how many sites of `roster` may collude, if `max_colluding` of `approved` may.

    Every other site counts as colluding, or one party could fill a growing roster with sites that
    omit their noise. At the maximum, a site trusts only itself and adds all of the noise.
    """
    added_count = len(set(roster.members).difference(approved.members if approved else ()))
    return min(max_colluding + added_count, len(roster.members) - 1)


def check_period_cap(
    policy: Policy, unit: Unit, added_cost: int, spent: int | None
) -> Refusal | None:
    """`spent` is the amount spent in the current period, which only the site knows."""
    if policy.period_cap is None:
        return None
    remaining = max(0, parse_amount(policy.period_cap) - (spent or 0))
    if added_cost <= remaining:
        return None
    qualifier = "at most " if spent is None else ""
    return Refusal(
        "site_policy",
        f"needs {unit} {format_amount(added_cost)}, but the cap of {policy.period_cap} "
        f"per {policy.period_days} days has {qualifier}{format_amount(remaining)} left",
    )
