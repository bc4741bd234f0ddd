"""P3 and P8: the release that an analyst receives has the request's statistics and snapshots."""

from dataclasses import dataclass
from math import inf

from tests.simulation.fixtures import QUERIES
from tests.simulation.model import coordinator_rollback
from tests.simulation.model.cancellations import may_be_cancelled
from tests.simulation.scheduler import require
from tests.support.pooled import get_requested_definition


@dataclass(eq=False)
class Submission:
    """One request of an analyst, and its answer."""

    command: object
    queries: list
    pin: object  # A `NetworkSnapshot`, or `None`.
    started_ms: float
    rollback_count: int  # Of the coordinator, at the start.
    schema_version: int  # The coordinator's latest at the start.
    charged_attempt: object = None  # Set if this is the request that its refusal offered.
    is_ambiguous: bool = False  # A replica died before it answered, so the command may apply.
    admitted_id: bytes | None = None
    release_id: bytes | None = None  # Set once the analyst has the document.
    refusal: object = None
    refused_ms: float = inf  # When the analyst got it.


def list_key_uses(model, command):
    key = (command.analyst, command.idempotency_key)
    return [
        other
        for other in model.submissions
        if (other.command.analyst, other.command.idempotency_key) == key
    ]


def check_release(model, submission):
    command, counters = submission.command, model.counters
    attempt, _, network = model.log.releases[submission.release_id]
    _check_definitions(model, submission, attempt)
    counters["new column released"] += any(item.schema_version > 1 for item in submission.queries)
    counters[f"release of {command.dataset}"] += 1
    counters["request shared an attempt"] += (
        attempt.call.analyst != command.analyst and attempt.started_ms >= submission.started_ms
    )
    if command.idempotency_key is not None:
        _check_key(model, submission)
    if charged := submission.charged_attempt:
        _check_retry_is_free(attempt, charged)
        counters["offered request answered"] += 1
    if pinned := submission.pin:
        counters["release pinned"] += 1
        is_pinned = (network.roster.members, network.snapshots) == (
            pinned.roster.members,
            pinned.snapshots,
        )
        require(is_pinned, "P8: the release is not on the pinned snapshot")
    elif command.idempotency_key is None:
        _check_snapshots_are_current(model, submission, attempt)


def _check_retry_is_free(attempt, charged_attempt):
    for name in attempt.snapshots.keys() & charged_attempt.snapshots.keys():
        is_free = attempt.mechanism or attempt.get_draws(name) == charged_attempt.get_draws(name)
        require(is_free, f"P4: the request that a charged refusal offered has new draws at {name}")


def _check_snapshots_are_current(model, submission, attempt):
    is_repeat = any(attempt.started_ms < rollback.rollback_ms for rollback in model.rollbacks)
    for name, snapshot in attempt.snapshots.items():
        site, start_ms = model.sites[name], submission.started_ms
        current = site.snapshot.get_possible_values(start_ms, "acknowledged_ms")
        if is_repeat:  # It needs no site's report.
            current = coordinator_rollback.list_known_values(model, site, site.snapshot, start_ms)
        require(snapshot in current, f"P8: {name} served {snapshot} after it rotated to {current}")


def _check_key(model, submission):
    """A key gives one release, unless a refusal or a cancellation has released it since."""
    command, release_id = submission.command, submission.release_id
    key = (command.analyst, command.idempotency_key, submission.rollback_count)
    previous, previous_id = model.answers_by_key.get(key, (submission, release_id))
    model.answers_by_key[key] = (submission, release_id)
    model.counters["key used again"] += previous is not submission
    start_ms = min(previous.started_ms, submission.started_ms)
    # A submission can miss its refusal, if another analyst's equal request then succeeds.
    is_stable = (
        previous_id == release_id
        or any(
            model.refusal_times_ms.get(item, -inf) >= start_ms for item in (previous_id, release_id)
        )
        or any(may_be_cancelled(model, other) for other in list_key_uses(model, command))
    )
    require(is_stable, f"P3: the key {key} gave two releases")


def _check_definitions(model, submission, attempt):
    """The form of schema version 1 omits rows of any snapshot that has version 2."""
    queries = submission.queries
    definitions = list(map(get_requested_definition, attempt.call.definitions))
    is_first = definitions == [query.first_definition for query in queries]
    is_latest = definitions == [query.definition for query in queries]
    if _has_new_values(model, attempt) or _must_inherit_version(model, submission):
        is_expected = is_latest
    else:
        is_expected = is_first or (is_latest and _may_inherit_version(model, attempt))
    sources = [query.source for query in queries]
    require(is_expected, f"P3: got another release for {sources} on {attempt.snapshots}")


def _has_new_values(model, attempt):
    return any(
        model.sites[name].schema_versions[snapshot] > 1
        for name, snapshot in attempt.snapshots.items()
    )


def _may_inherit_version(model, attempt):
    """The network keeps its version if the site that had it is dropped or rolled back, or then
    publishes a snapshot with an earlier version.
    """
    for name, site in model.sites.items():
        snapshots = [change.value for change in site.snapshot.changes]
        if name in attempt.snapshots and not site.is_rolled_back:
            snapshots = snapshots[: snapshots.index(attempt.snapshots[name])]
        if any(site.schema_versions[snapshot] > 1 for snapshot in snapshots):
            return True
    return False


def _must_inherit_version(model, submission):
    """A pin, a key and a rollback can each select an earlier network snapshot."""
    command = submission.command
    has_rollback = model.rollbacks or any(site.is_rolled_back for site in model.sites.values())
    if command.network_snapshot_id or command.idempotency_key or has_rollback:
        return False
    return any(
        attempt.started_ms < submission.started_ms and _has_new_values(model, attempt)
        for attempt in model.attempts.values()
    )


def audit_requests(model):
    """A duplicated admission would charge for a release that no analyst waits for."""
    received_ids, ambiguous_definitions = set(), set()
    for submission in model.submissions:
        is_charged = submission.refusal and submission.refusal.is_charged
        received_ids.add(submission.admitted_id if is_charged else submission.release_id)
        if submission.is_ambiguous or coordinator_rollback.may_be_lost(model, submission):
            ambiguous_definitions.add(submission.command.definitions)
    for attempt in model.log.decisions.values():
        definitions = tuple(QUERIES[item].first_definition for item in attempt.call.definitions)
        is_requested = attempt.release_id in received_ids or definitions in ambiguous_definitions
        require(is_requested, f"P4: nobody requested the release of {attempt.number}")
