"""The checks of a record that concern analysts' quotas."""

from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from itertools import product

from tests.faults.decision_checks import iterate_posts_without_rows
from tests.faults.history import History, is_rejected


def check_quota_totals(history: History) -> Iterator[str]:
    """Each analyst keeps the quota that it was given, explicitly or as the dataset's default."""
    for action in history.get_actions("quota"):
        totals = {sample.quotas[action.site]["total"] for sample in history.coordinator_samples}
        if {Decimal(total or "Infinity") for total in totals} != {Decimal(action.value)}:
            yield f"{action.site} had totals of {totals}; expected {action.value}"


def check_quota_charges(history: History) -> Iterator[str]:
    """A quota's charge is the most that the analyst has caused at any one site.

    At a site, it has caused at least the draws that only it requested, and at most all that it did.
    Version 0.3.0 kept one sum, which counts at every site after an upgrade.
    """
    requesters: dict[tuple[str, str, bytes], set[str]] = defaultdict(set)
    minimums, maximums = (defaultdict(lambda: defaultdict(Decimal)) for _ in range(2))
    upgrade_s = max(
        (x.end_s for x in history.faults if x.kind == "upgrade from 0.3.0"), default=0.0
    )
    cancelled_posts = [
        history.get_cancelled_post(item)
        for item in history.cancellations
        if item.status == 204 and not history.may_be_rolled_back(item.start_s, item.end_s)
    ]
    for release in history.releases.values():
        posts = [x for x in history.posts[release.statistic_ids] if x not in cancelled_posts]
        analysts = {call.analyst for call in posts if not is_rejected(call)}
        is_old = history.get_first_post_s(release.statistic_ids) < upgrade_s
        for analyst, site in product(analysts if is_old else (), history.site_samples):
            maximums[analyst][site] += history.get_cost(release.statistic_ids)
        for site in release.snapshots:
            for draw, statistic_id in history.get_draws(release, site).items():
                key = (site, draw, statistic_id)
                for analyst in () if is_old else analysts - requesters[key]:
                    maximums[analyst][site] += history.get_cost([statistic_id])
                requesters[key] |= analysts
    # They can have paid without a release.
    lost_posts = [*history.list_rolled_back_posts(), *iterate_posts_without_rows(history)]
    lost_ids = {x for post in lost_posts for x in history.request_ids[post.request_number]}
    for post, site in product(lost_posts, history.site_samples):
        maximums[post.analyst][site] += history.get_cost(history.request_ids[post.request_number])
    for (site, _, statistic_id), analysts in requesters.items():
        for analyst in analysts if len(analysts) == 1 and statistic_id not in lost_ids else ():
            minimums[analyst][site] += history.get_cost([statistic_id])
    for analyst, account in history.coordinator_samples[-1].quotas.items():
        minimum, maximum = (max(x[analyst].values(), default=0) for x in (minimums, maximums))
        if not minimum <= Decimal(account["charged"]) <= maximum:
            yield f"{analyst} has {account}; expected a charge of {minimum} to {maximum}"
