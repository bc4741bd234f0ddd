"""The checks of a record that concern only releases with pooled output."""

import re
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from pathlib import Path

from benchmarks.native_site import COLUMNS
from stickystats.query.identity import get_draw_id
from tests.faults.evaluation import open_evaluator
from tests.faults.history import History, Release
from tests.faults.processes import create_process_pool
from tests.faults.record import NETWORK, Action, Call, Json
from tests.support.pooled import check_pooled_result


def iterate_results(history: History) -> Iterator[tuple[Release, bytes, Json]]:
    for release in history.releases.values():
        results = release.document["statistics"]
        for statistic_id, result in zip(release.statistic_ids, results, strict=True):
            if "pooled" in result["definition"]:
                yield release, statistic_id, result


def find_superseded_draws(history: History, site: str) -> dict[str, tuple]:
    """Return the snapshot and cost of each draw for which `site` may pay without a release."""
    return {
        get_draw_id(history.lineage, action.value, statistic_id).hex(): (action.value, cost)
        for statistic_id, cost in _iterate_superseded_statistics(history, site)
        for action in history.actions["publish", site]
    }


def _iterate_superseded_statistics(history: History, site: str) -> Iterator[tuple]:
    """Only the mechanism of the roster before a drop qualifies, and never a successor's.

    Only versions up to 0.6.0 ended a committed pooled release, so the drop must precede an upgrade.
    """
    sites_by_snapshot = {
        x.document["snapshot"]: set(x.snapshots) for x in history.releases.values()
    }
    site_sets = defaultdict(set)  # By requested id. An open request never gains a site.
    for previous, change in pairwise(history.actions["roster", NETWORK]):
        old_sites, new_sites = (frozenset(x.value.split(",")) for x in (previous, change))
        for key in history.get_interrupted_statistics([change]) & history.mechanisms.keys():
            site_sets[key] = {old_sites, *(sites & old_sites for sites in site_sets[key])}
            if change.start_s > history.upgrade_s:
                continue
            superseded = [x for x in site_sets[key] if site in x and not x <= new_sites]
            for statistic_id, mechanism in history.mechanisms[key].items():
                if any(
                    mechanism.site_count == len(sites)
                    and sites_by_snapshot.get(mechanism.snapshot, sites) == sites
                    for sites in superseded
                ):
                    yield statistic_id, history.get_cost([key])


def is_threshold_refusal(history: History, call: Call, site: str) -> bool:
    """Return whether `site` demands a larger t, which it raised while the request was open."""
    match = re.search(
        r"max_colluding=(\d+), and the steward requires (\d+)", call.fields.get("detail", "")
    )
    if match is None or int(match[1]) >= int(match[2]):
        return False
    start_s, settings = _get_admission_start_s(history, call), history.actions["pooled", site]
    return any(
        _may_raise_threshold(history, previous, action, start_s, call.end_s)
        for previous, action in pairwise(settings)
        if start_s < action.end_s and action.start_s < call.end_s
    )


def is_raised_threshold_refusal(history: History, call: Call) -> bool:
    """Return whether `is_threshold_refusal` holds for each refusing site."""
    sites = call.fields.get("sites") if call.fields.get("code") == "site_policy" else None
    return bool(sites) and all(is_threshold_refusal(history, call, site) for site in sites)


def _may_raise_threshold(
    history: History, previous: Action, action: Action, start_s: float, end_s: float
) -> bool:
    """A value counts from the steward's latest roster, so an equal one can be more for another."""
    earlier_values = history.get_possible_values("pooled", action.site, start_s, action.start_s)
    is_larger = any(int(action.value) > int(value) for value in earlier_values)
    return is_larger or history.overlaps_action("roster", min(previous.start_s, start_s), end_s)


def _get_admission_start_s(history: History, refusal: Call) -> float:
    """A GET reads the outcome of its release's latest POST, and a POST can join an open request.

    Before an upgrade, a drop can have moved it from another id. A rollback can lose a POST.
    """
    posts = history.get_posts(refusal)
    admitted_posts = [
        post
        for post in posts
        if post.release_id == refusal.release_id and post.start_s < refusal.start_s
        if post.status == 202 or post.fields.get("code") == "site_policy"
    ]
    latest = refusal
    if refusal.method == "GET":
        latest = max(admitted_posts, key=lambda post: post.start_s, default=refusal)
        for loss in reversed(history.get_actions("lost_log")):
            if loss.start_s < latest.end_s and latest.start_s < loss.end_s < refusal.end_s:
                saved_posts = [post for post in admitted_posts if post.end_s < loss.start_s]
                earliest = min(admitted_posts, key=lambda post: post.start_s, default=latest)
                latest = max(saved_posts, key=lambda post: post.start_s, default=earliest)
    return min(
        call.start_s
        for call in (latest, *posts)
        if call is latest
        or (
            history.may_be_open(call, latest.start_s, refusal.end_s)
            and (
                None in (call.release_id, latest.release_id)
                or call.release_id == latest.release_id
                or _may_continue_as(history, call, latest, refusal.end_s)
            )
        )
    )


def _may_continue_as(history: History, post: Call, successor: Call, end_s: float) -> bool:
    """Return whether a drop can have moved `post` to the request that `successor` found open."""
    return any(
        history.may_be_open(post, drop.start_s, drop.end_s)
        and not any(
            call.status in (200, 409)
            and drop.end_s < call.start_s
            and call.end_s < successor.start_s
            for call in history.calls_by_release[successor.release_id]
        )
        for drop in history.list_drops_before_upgrade()
        if drop.start_s < end_s
    )


def check_pooled_totals_are_sticky(history: History) -> Iterator[str]:
    results_by_definition: dict[str, Json] = {}
    for release, _, result in iterate_results(history):
        if results_by_definition.setdefault(repr(result["definition"]), result) != result:
            yield f"release {release.id} has a second draw of a pooled statistic"


def check_pooled_thresholds(history: History) -> Iterator[str]:
    """A release allows for at least as many colluding sites as every steward demanded."""
    for release, _, result in iterate_results(history):
        max_colluding = result["definition"]["pooled"]["max_colluding"]
        interval_s = (history.get_first_post_s(release.statistic_ids), release.first_seen_s)
        for site in release.snapshots:
            values = history.get_possible_values("pooled", site, *interval_s)
            if all(max_colluding < min(int(x), len(release.snapshots) - 1) for x in values):
                yield f"release {release.id} has {max_colluding=}, while {site} had {values}"


def check_pooled_values(history: History, source_directory: Path) -> Iterator[str]:
    """Each total is within the noise bound of the true total of the snapshots that it names."""
    statistics_by_snapshot = defaultdict(dict)
    for release, statistic_id, _ in iterate_results(history):
        for snapshot in release.snapshots.values():
            statistics_by_snapshot[snapshot][statistic_id] = history.statistics[statistic_id]
    with create_process_pool() as executor:
        evaluate = partial(_evaluate_snapshot, source_directory)
        outputs = executor.map(evaluate, statistics_by_snapshot, statistics_by_snapshot.values())
        true_values = dict(zip(statistics_by_snapshot, outputs, strict=True))
    for release, statistic_id, result in iterate_results(history):
        totals = sum(true_values[snapshot][statistic_id] for snapshot in release.snapshots.values())
        try:
            statistic = history.statistics[statistic_id]
            check_pooled_result(COLUMNS, statistic, result, totals, f"release {release.id}")
        except AssertionError as error:
            yield str(error)


def _evaluate_snapshot(source_directory: Path, snapshot: str, statistics: dict[bytes, Json]):
    with open_evaluator(source_directory, snapshot) as evaluator:
        return {key: evaluator.evaluate_statistic(x, "loaded") for key, x in statistics.items()}
