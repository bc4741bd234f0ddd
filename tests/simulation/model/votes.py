"""P5 and P8: a yes vote needs undrifted, unretired rows, and a policy that allows the release."""

from decimal import Decimal

from tests.simulation.fixtures import QUERIES
from tests.simulation.model import limits
from tests.simulation.scheduler import require


def is_allowed(policy, query, unit):
    return not (
        policy.is_paused
        or (query.uses_smoker and "smoker" in policy.forbidden_columns)
        or (policy.statistic_cap and query.get_cost(unit) > Decimal(policy.statistic_cap))
    )


def record_vote(model, name, attempt, refusal):
    if refusal is not None:
        return attempt.no_sites.add(name)
    site = model.sites[name]
    is_saved = attempt.get_draws(name) <= site.saved_draws
    require(is_saved, f"P2: {name} voted yes on attempt {attempt.number} before it saved the draws")
    if name not in attempt.yes_times_ms:
        site.yes_vote_intervals_ms.append((attempt.started_ms, model.now_ms))
        if not limits.has_outdated_ledger(model, name, attempt):
            _check_first_yes_vote(model, name, attempt)
    attempt.yes_times_ms[name] = model.now_ms


def _check_first_yes_vote(model, name, attempt):
    site, start_ms = model.sites[name], attempt.started_ms
    snapshot, context = attempt.snapshots[name], f"{name} voted yes on attempt {attempt.number}"
    if name in attempt.no_sites:
        # A replica can send a logged yes after another one has answered for the later abort.
        is_aborted = attempt.number in model.withdrawn_numbers or attempt.conflict_sites
        require(is_aborted, f"P4: {context} after its no")
    if False not in site.is_drifted.get_possible_values(start_ms):
        require(limits.may_watch_other_source(model, name), f"P5: {context} in drift")
    is_retired = site.is_retired[snapshot].get_possible_values(start_ms)
    require(False in is_retired, f"P8: {context}, whose snapshot is retired")
    queries = [QUERIES[definition] for definition in attempt.call.definitions]
    has_columns = all(query.schema_version <= site.schema_versions[snapshot] for query in queries)
    require(has_columns, f"P8: {context}, whose snapshot lacks a column")
    is_permitted = any(
        all(is_allowed(policy, query, model.unit) for query in queries)
        for policy in site.policy.get_possible_values(start_ms)
    )
    require(is_permitted, f"P8: {context}, against its policy")
    if mechanism := attempt.mechanism:
        honest_counts = [
            max(1, len(trusted_sites & attempt.snapshots.keys()) - number)
            for number, trusted_sites in filter(None, site.pooled.get_possible_values(start_ms))
        ]
        has_enough_noise = mechanism.honest_site_count <= max(honest_counts, default=0)
        require(has_enough_noise, f"P8: {context}, with less noise than its steward demands")
