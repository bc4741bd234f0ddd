"""Holds a record to the promises in docs/guarantees.md.

Each check yields one message per violation. True values and costs come from the analysts' own
requests, through DuckDB; the product supplies only identities and signature verification.
"""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from itertools import product
from pathlib import Path

from benchmarks.checks.documents import check_structure
from benchmarks.native_site import COLUMNS
from benchmarks.traffic import DATASET
from stickystats.client.verification import decode_roster
from stickystats.protocol.document import InvalidDocument
from stickystats.protocol.document_verification import verify_document
from tests.faults import (
    availability_checks,
    cancellation_checks,
    decision_checks,
    disks,
    drift_checks,
    ledger_checks,
    outage_checks,
    pooled_checks,
    quota_checks,
    totals_checks,
)
from tests.faults.analysts import REVOKED_ANALYST
from tests.faults.evaluation import open_evaluator
from tests.faults.history import History, Release, is_charged, is_forbidden, is_rejected
from tests.faults.processes import create_process_pool
from tests.faults.record import NETWORK, Call, Estimate, Failure, Json, Record
from tests.support import oracle
from tests.support.api import has_valid_reasons

_PENDING_FIELDS = {"id", "status", "waiting_for", "reasons"}
_PROBLEM_FIELDS = {"type", "title", "status", "code", "detail", "sites", "earlier"}
_EXPECTED_STATUSES = {0, 200, 202, 308, 409, 429, 503}


def check_documents_are_complete(history: History) -> Iterator[str]:
    """Every document has signed values from every site of its roster."""
    for release in history.releases.values():
        fields = history.catalogue.rosters[release.document["roster"]]
        roster = decode_roster(json.dumps(fields).encode())
        try:
            assert release.document["id"] == release.id, f"its id is {release.document['id']}"
            calls = history.calls_by_release[release.id]
            for digest in {call.document_digest for call in calls} - {None}:
                verify_document(history.record.documents[digest], roster)
            statistics = [history.statistics[item] for item in release.statistic_ids]
            if "masked" not in release.document:
                _check_structure(statistics, release.document, roster.site_names)
        except (AssertionError, InvalidDocument, KeyError) as error:
            yield f"document {release.id}: {error!r}"


def _check_structure(statistics: list[Json], document: Json, site_names: list[str]) -> None:
    """`check_structure` has no rule for a variance, so that is checked here."""
    other_statistics, other_results = [], []
    for statistic, result in zip(statistics, document["statistics"], strict=True):
        if statistic["kind"] == "variance":
            assert list(result["sites"]) == site_names, f"sites are {list(result['sites'])}"
            _check_pooled_variances(statistic, result)
        else:
            other_statistics.append(statistic)
            other_results.append(result)
    request = {"dataset": DATASET, "statistics": other_statistics}
    check_structure(request, document | {"statistics": other_results}, site_names)


def _check_pooled_variances(statistic: Json, result: Json) -> None:
    sums = sum(oracle.get_site_values(result, site) for site in result["sites"])
    for cell, (cross_sum, lower_sum, upper_sum) in zip(
        result["pooled"], sums.tolist(), strict=True
    ):
        if min(cross_sum, lower_sum, upper_sum) > 0:
            total = cross_sum + lower_sum + upper_sum
            share = lower_sum / total - ((lower_sum + cross_sum / 2) / total) ** 2
            expected = min(max(share, 0), 0.25) * (statistic["upper"] - statistic["lower"]) ** 2
            assert math.isclose(cell["estimate"], expected, abs_tol=1e-4), (
                f"expected pooled variance {expected}, got {cell}"
            )


def _may_be_lost(history: History, release_id: str | None) -> bool:
    """Return whether an unpublished id dates from entries that the coordinator has lost."""
    calls = (call for call in history.calls if release_id and call.fields.get("id") == release_id)
    first = next(calls, None)
    is_lost = first and history.overlaps_action("lost_log", first.start_s, first.end_s)
    return bool(is_lost) and release_id not in history.releases


def check_other_responses_have_no_values(history: History) -> Iterator[str]:
    for call in history.calls:
        allowed_fields = _PENDING_FIELDS if call.status < 400 else _PROBLEM_FIELDS
        if call.status in (409, 503):
            allowed_fields = allowed_fields | {"id", "is_charged", "request"}
        is_unauthenticated = call.status == 401 and call.analyst == REVOKED_ANALYST
        is_invalid = call.status == 400 and call.has_syntax_error
        is_expected = call.status in _EXPECTED_STATUSES or is_unauthenticated or is_invalid
        is_expected |= call.status == 404 and _may_be_lost(history, call.release_id)
        is_expected &= has_valid_reasons(call.fields)
        if not is_expected or call.fields.keys() - allowed_fields:
            yield f"unexpected response: {call}"


def check_revoked_tokens_are_refused(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.has_revoked_token and call.status not in (0, 401, 429, 503):
            yield f"a revoked token was accepted: {call}"


def check_invalid_requests_are_rejected(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.has_syntax_error and call.status not in (0, 400, 429, 503):
            yield f"a syntax error was not reported: {call}"


def _is_estimate_of_lost_release(history: History, estimate: Estimate) -> bool:
    """Between a loss by both sides and the republication, the release is new again."""
    if (loss := history.forgotten_losses.get(estimate.release_id)) is None:
        return False
    loss_s, is_pooled = loss
    republished = history.releases.get(estimate.release_id)
    if estimate.start_s < loss_s or (republished and republished.first_seen_s < estimate.start_s):
        return False
    if estimate.status != 200:  # Its network snapshot can be lost too.
        return (estimate.status, estimate.fields.get("code")) == (404, "not_found")
    if estimate.fields.get("id") != estimate.release_id:
        if is_pooled:  # A steward's later `max_colluding` gives the request another id.
            return True
        if not history.overlaps_action("roster", loss_s, estimate.start_s):
            return False  # So does a roster that has the pinned sites again, but nothing else.
    return estimate.fields.get("saved") is False


def check_estimates_find_saved_releases(history: History) -> Iterator[str]:
    """After any client has a document, every replica estimates it as saved, free and allowed."""
    for estimate in history.record.select_events(Estimate):
        expected = {"id": estimate.release_id, "saved": True, "cost": "0", "refusals": []}
        actual = {name: estimate.fields.get(name) for name in expected}
        may_be_lost = history.overlaps_action("repair", estimate.start_s, estimate.start_s)
        may_be_lost |= _is_estimate_of_lost_release(history, estimate)
        if estimate.status not in (0, 429, 503) and actual != expected and not may_be_lost:
            yield f"the release was saved, but then: {estimate}"


def check_saved_releases_stay_identical(history: History) -> Iterator[str]:
    """After any client has a document, every read gets the same bytes or no answer."""
    for release in history.releases.values():
        calls = history.calls_by_release[release.id]
        if len({call.document_digest for call in calls} - {None}) > 1:
            yield f"release {release.id} has several documents"
        if history.forgotten_releases.get(release.id, release).document != release.document:
            yield f"release {release.id} has another document after the restore of both sides"
        snapshot = release.document["snapshot"]
        pinned_posts = [
            call
            for call in history.posts[release.statistic_ids]
            if call.snapshot == snapshot and call.idempotency_key is None
        ]
        for call in (*calls, *pinned_posts):
            is_missing = call.start_s > release.first_seen_s and call.status not in (
                0,
                200,
                429,
                503,
            )
            if is_missing and not history.overlaps_action("repair", call.start_s, call.end_s):
                yield f"release {release.id} was saved at {release.first_seen_s}, but then: {call}"
    if lost_ids := history.releases.keys() - set(history.catalogue.release_ids):
        yield f"the catalogue lacks saved releases {sorted(lost_ids)}"
    if len(set(history.catalogue.release_ids)) != len(history.catalogue.release_ids):
        yield "the catalogue lists a release twice"


def check_draws_are_sticky(history: History) -> Iterator[str]:
    """Every wording gets the same statistics, and a draw has one value in every release."""
    values_by_draw = {}
    for release in (*history.forgotten_releases.values(), *history.releases.values()):
        for call in history.calls_by_release[release.id]:
            if call.method == "POST" and (
                history.request_ids[call.request_number] != release.statistic_ids
            ):
                yield f"release {release.id} has other statistics than the request of {call}"
        results = release.document["statistics"]
        for statistic_id, result in zip(release.statistic_ids, results, strict=True):
            for site, values in result.get("sites", {}).items():
                draw = (site, release.snapshots.get(site), statistic_id)
                if values_by_draw.setdefault(draw, values) != values:
                    yield f"release {release.id} has a second draw of a statistic at {site}"


def check_idempotency_keys(history: History) -> Iterator[str]:
    """A key whose release was published and never refused stays bound to that release."""
    bindings: dict[tuple[str, str], Call] = {}
    calls_by_key = defaultdict(list)
    for call in history.calls:
        if call.idempotency_key is not None:
            key = (call.analyst, call.idempotency_key)
            calls_by_key[key].append(call)
            if call.status == 200 and key not in history.lost_keys:
                bindings.setdefault(key, call)
    for key, calls in calls_by_key.items():
        requests = {history.request_ids[call.request_number] for call in calls}
        for call in calls:
            is_conflict = call.fields.get("code") == "idempotency_conflict"
            if is_conflict and len(requests) == 1:
                yield f"key {key} was used with one request, but: {call}"
            first = bindings.get(key)
            if first is None or call.start_s < first.end_s or call.status in (0, 429, 503):
                continue
            is_repeat = call.request_number == first.request_number
            if not (call.release_id == first.release_id if is_repeat else is_conflict):
                yield f"key {key} is bound to {first.release_id}, but: {call}"


def check_requests_publish_once(history: History) -> Iterator[str]:
    """A POST publishes at most one release, and so do all the POSTs with one key."""
    release_counts = Counter(release.statistic_ids for release in history.releases.values())
    for statistic_ids, release_count in release_counts.items():
        posts = [call for call in history.posts[statistic_ids] if not is_rejected(call)]
        keys = {(x.analyst, x.idempotency_key or index) for index, x in enumerate(posts)}
        if release_count > len(keys) + len(keys & history.lost_keys):
            yield f"{release_count} releases were published for {posts}"


def check_refused_requests_stay_unpublished(history: History) -> Iterator[str]:
    """Each published release has a POST that was not refused before the release was saved."""
    for release in history.releases.values():
        refusal_times_s = [
            call.start_s
            for call in history.calls_by_release[release.id]
            if call.status == 409 and not is_charged(call)
        ]
        last_refusal_s = max(refusal_times_s, default=-math.inf)
        if not any(
            call.status in (0, 503)
            or ((call.release_id or is_charged(call)) and call.end_s > last_refusal_s)
            for call in history.posts[release.statistic_ids]
            if not is_rejected(call)
        ):
            yield f"release {release.id} is published, but every request for it was refused"


def check_policies_are_enforced(history: History) -> Iterator[str]:
    for release in history.releases.values():
        interval_s = (history.get_first_post_s(release.statistic_ids), release.first_seen_s)
        statistics = list(filter(None, map(history.statistics.get, release.statistic_ids)))
        analysts = {x.analyst for x in history.posts[release.statistic_ids] if not is_rejected(x)}
        for site in release.snapshots:
            changes = history.actions["policy", site]
            if changes and changes[0].end_s < interval_s[0]:
                policies = history.get_possible_values("policy", site, *interval_s)
                if all(is_forbidden(x, statistics, y) for x, y in product(policies, analysts)):
                    yield f"release {release.id} was published while {site} had {policies}"


def check_roster_order(history: History) -> Iterator[str]:
    """A release has the sites of an active roster.

    Before an upgrade, a drop can instead redirect it to a successor with the same statistics, at
    the sites that stayed.
    """
    for release in history.releases.values():
        start_s, end_s = history.get_first_post_s(release.statistic_ids), release.first_seen_s
        values = history.get_possible_values("roster", NETWORK, start_s, end_s)
        sites = set(release.snapshots)
        supersets = [x for value in values if (x := set(value.split(","))) >= sites]
        is_successor = supersets and set.intersection(*supersets) == sites
        if sites not in supersets and not (is_successor and start_s < history.upgrade_s):
            yield f"release {release.id} has sites {list(release.snapshots)}; rosters: {values}"
    drops = history.list_drops_before_upgrade()
    for call in history.calls:
        if call.status == 308:
            posts, successor = history.get_posts(call), history.releases.get(call.fields["id"])
            start_s = min((post.start_s for post in posts), default=0.0)
            if not any(start_s < drop.end_s and drop.start_s < call.end_s for drop in drops):
                yield f"no site was dropped before an upgrade, but: {call}"
            if posts and successor and posts is not history.posts[successor.statistic_ids]:
                yield f"release {successor.id} has other statistics than the request of {call}"


def check_accepted_requests_finish(history: History) -> Iterator[str]:
    """After the faults, each accepted request is published or refused, on every coordinator."""
    if history.catalogue.pending_count:
        yield f"{history.catalogue.pending_count} releases are still pending"
    urls = {call.url for call in history.calls}
    for release_id in history.calls_by_release.keys() | set(history.catalogue.release_ids):
        calls = history.calls_by_release.get(release_id, [])
        statuses = {x.url: x.status for x in calls if x.is_final and x.method == "GET"}
        outcomes = set(statuses.values())
        is_finished = outcomes in ({200}, {308}, {409})
        is_finished |= outcomes == {404} and _may_be_lost(history, release_id)
        if statuses.keys() != urls or not is_finished:
            yield f"release {release_id} ends with statuses {statuses}"
    probes = [call for call in history.calls if call.is_final and call.method == "POST"]
    if not probes or probes[-1].status != 200:
        yield f"a new request after the faults did not succeed: {probes[-1:]}"


def check_snapshot_order(history: History) -> Iterator[str]:
    """A release has its pin's sites, keys and snapshots, or else current ones; none is retired."""
    snapshots_by_id = {key: x.snapshots for key, x in history.pinnable_releases.items()}
    inputs_by_id = {key: history.get_site_inputs(x) for key, x in history.pinnable_releases.items()}
    key_start_times_s: dict[tuple[str, str], float] = {}
    for call in sorted(history.calls, key=lambda call: call.start_s):
        release = history.releases.get(call.release_id)
        start_s = call.start_s
        if call.idempotency_key is not None:
            start_s = key_start_times_s.setdefault((call.analyst, call.idempotency_key), start_s)
        if call.method != "POST" or release is None:
            continue
        if not (
            call.snapshot is None
            or inputs_by_id.get(call.snapshot) == inputs_by_id[release.document["snapshot"]]
            or _is_successor(history, release, snapshots_by_id.get(call.snapshot, {}))
        ):
            yield f"release {release.id} is not on the pinned snapshot of {call}"
        for site, snapshot in release.snapshots.items() if call.snapshot is None else ():
            if snapshot not in history.get_possible_values("publish", site, start_s, call.end_s):
                yield f"snapshot {snapshot} of {site} was not current during {call}"
    for release in history.releases.values():
        first_post_s = history.get_first_post_s(release.statistic_ids)
        for site, snapshot in release.snapshots.items():
            for action in history.actions["retire", site]:
                if action.value == snapshot and action.is_confirmed and action.end_s < first_post_s:
                    yield f"release {release.id} was first requested after {action}"


def _is_successor(history: History, release: Release, pinned: dict[str, str]) -> bool:
    """Return whether `release` has the `pinned` snapshots, without those of dropped sites."""
    drops = history.list_drops_before_upgrade()
    dropped_sites = {drop.site for drop in drops if drop.start_s < release.first_seen_s}
    omitted_sites = pinned.keys() - release.snapshots.keys()
    return release.snapshots.items() < pinned.items() and omitted_sites <= dropped_sites


def check_values(history: History, source_directory: Path) -> Iterator[str]:
    """Each value is within the noise bound of the true one, on the snapshot that it names."""
    draws_by_snapshot = defaultdict(dict)
    for release in history.releases.values():
        results = release.document["statistics"]
        for statistic_id, result in zip(release.statistic_ids, results, strict=True):
            for site, snapshot in release.snapshots.items():
                if statistic_id in history.statistics and site in result.get("sites", ()):
                    values = oracle.get_site_values(result, site)
                    _, draws = draws_by_snapshot[snapshot].setdefault(
                        statistic_id, (history.statistics[statistic_id], {})
                    )
                    draws[values.tobytes()] = (values, f"release {release.id} at {site}")
    with create_process_pool() as executor:
        check_snapshot = partial(_check_snapshot, source_directory)
        for violations in executor.map(
            check_snapshot, *zip(*draws_by_snapshot.items(), strict=True)
        ):
            yield from violations


def _check_snapshot(
    source_directory: Path, snapshot: str, statistics: dict[bytes, tuple[Json, dict]]
) -> list[str]:
    violations = []
    with open_evaluator(source_directory, snapshot) as evaluator:
        for statistic, draws in statistics.values():
            true_values = evaluator.evaluate_statistic(statistic, "loaded")
            for values, label in draws.values():
                try:
                    oracle.check_values(COLUMNS, statistic, values, true_values, label)
                except AssertionError as error:
                    violations.append(str(error))
    return violations


def check_no_failure_was_observed(history: History) -> Iterator[str]:
    for failure in history.record.select_events(Failure):
        yield failure.description


CHECKS: list[tuple[str, Callable[[History], Iterator[str]]]] = [
    ("P1", check_documents_are_complete),
    ("P1", ledger_checks.check_charges_precede_documents),
    ("P2", check_saved_releases_stay_identical),
    ("P2", totals_checks.check_totals_match_documents),
    ("P2", ledger_checks.check_ledgers_lose_nothing),
    ("P2", availability_checks.check_saved_releases_stay_readable),
    ("P2", check_estimates_find_saved_releases),
    ("P2", disks.check_replicas_hold_equal_records),
    ("P3", check_draws_are_sticky),
    ("P3", pooled_checks.check_pooled_totals_are_sticky),
    ("P8", pooled_checks.check_pooled_thresholds),
    ("P3", check_idempotency_keys),
    ("P3", check_requests_publish_once),
    ("P4", ledger_checks.check_charges_match_documents),
    ("P4", ledger_checks.check_nothing_is_overspent),
    ("P4", quota_checks.check_quota_totals),
    ("P4", quota_checks.check_quota_charges),
    ("P4", ledger_checks.check_refusals_have_a_cause),
    ("P4", check_refused_requests_stay_unpublished),
    ("P4", decision_checks.check_decisions_are_final),
    ("P4", decision_checks.check_retries_keep_snapshots),
    ("P4", cancellation_checks.check_cancellations_take_effect),
    ("P4", outage_checks.check_equal_rosters_share_releases),
    ("P5", drift_checks.check_drift_refuses_new_releases),
    ("P6", check_other_responses_have_no_values),
    ("P6", outage_checks.check_missing_sites_are_named),
    ("API", check_revoked_tokens_are_refused),
    ("API", check_invalid_requests_are_rejected),
    ("P7", check_accepted_requests_finish),
    ("P7", ledger_checks.check_no_reservation_remains),
    ("P7", check_no_failure_was_observed),
    ("P8", check_snapshot_order),
    ("P8", check_roster_order),
    ("P8", outage_checks.check_pins_work_after_a_return),
    ("P8", check_policies_are_enforced),
    ("P8", ledger_checks.check_ledgers_agree),
    ("P8", disks.check_stores_match_snapshots),
]


def check_record(
    record: Record, source_directory: Path | None, checks=CHECKS
) -> dict[str, list[str]]:
    """Return the violations by promise and check. With no `source_directory`, skip the oracle."""
    history = History(record)
    violations = {f"{promise} {check.__name__}": list(check(history)) for promise, check in checks}
    if source_directory is not None:
        violations["P8 check_values"] = list(check_values(history, source_directory))
        violations["P8 check_pooled_values"] = list(
            pooled_checks.check_pooled_values(history, source_directory)
        )
    return {name: messages for name, messages in violations.items() if messages}
