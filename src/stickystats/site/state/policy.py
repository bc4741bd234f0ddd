"""The conditions under which a site refuses a release."""

from collections.abc import Callable

from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import ABORTED, Policy, Refusal
from stickystats.protocol.policy import (
    check_draws,
    check_period_cap,
    check_requester,
    count_possible_colluders,
)
from stickystats.protocol.roster import Roster
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.site.state.commands import PrepareAttempt
from stickystats.site.state.model import Dataset
from stickystats.site.state.spending import get_period_spending

ABORTED_REFUSAL = Refusal(ABORTED, "the attempt was aborted")
DRIFT_REFUSAL = Refusal(
    "data_drift",
    "the source files of the current snapshot changed; "
    "the steward must restore them or publish a new snapshot id",
)
SOURCES_LOST_REFUSAL = Refusal(
    "data_drift",
    "a rollback lost the record of the current snapshot's source files; "
    "the steward must publish it again",
)
UNACCOUNTED_TIME_REFUSAL = Refusal(
    "site_policy",
    "the site and the coordinator were both restored; the steward must account for the lost time",
)
STORE_LOST_REFUSAL = Refusal(
    "data_drift",
    "no replica has an intact store of the snapshot; the steward must publish it again",
)
EXCEEDED_TOTAL_REFUSAL = Refusal(
    "budget_exceeded", "the charges and reservations that a restore added exceed the total"
)
UNPINNED_ROSTER_REFUSAL = Refusal("site_policy", "the steward has not approved this roster")


def check_policy(
    dataset: Dataset, entry: PrepareAttempt, added_cost: int, day: int
) -> Refusal | None:
    """Check the steward's limits. `added_cost` covers the draws not yet reserved or charged."""
    policy, unit = dataset.policy, dataset.unit
    refusal = check_requester(policy, entry.analyst, entry.purpose)
    refusal = refusal or check_draws(policy, unit, entry.draws)
    if refusal is not None or policy.period_cap is None:
        return refusal
    return check_period_cap(policy, unit, added_cost, get_period_spending(dataset, day))


def check_pooled_output(
    policy: Policy, entry: PrepareAttempt, get_roster: Callable[[bytes], Roster]
) -> Refusal | None:
    """Refuse a pooled release in which this site would add less noise than its steward demands."""
    mechanism = read_mechanism(entry.draws[0].definition) if entry.draws else None
    if mechanism is None:
        return None
    required = policy.pooled_max_colluding
    if required is None or policy.pooled_roster_id is None:
        return Refusal("site_policy", "the steward has not allowed pooled output")
    if policy.pooled_roster_id != entry.roster_id:
        rosters = map(get_roster, (policy.pooled_roster_id, entry.roster_id))
        required = count_possible_colluders(required, *rosters)
    if mechanism.max_colluding >= required:
        return None
    return Refusal(
        "site_policy",
        f"the pooled release has max_colluding={mechanism.max_colluding}, and the steward "
        f"requires {required}; send the request again",
    )


def check_budget(dataset: Dataset, added_cost: int) -> Refusal | None:
    remaining = max(0, dataset.total - dataset.charged - dataset.reserved)
    if added_cost <= remaining:
        return None
    return Refusal(
        "budget_exceeded",
        f"needs {dataset.unit} {format_amount(added_cost)}, has {format_amount(remaining)} left",
    )


def exceeds_limit(dataset: Dataset, added_cost: int, day: int) -> bool:
    """Return whether the total or the period cap lacks `added_cost`, which a refund can change."""
    spending = get_period_spending(dataset, day)
    return dataset.charged + dataset.reserved + added_cost > dataset.total or bool(
        check_period_cap(dataset.policy, dataset.unit, added_cost, spending)
    )
