"""Analysts: they use a coordinator replica as the HTTP API does, and check what they get."""

from dataclasses import dataclass, replace
from decimal import Decimal
from math import inf

from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.coordinator.state.archive import Redirect, Saved
from stickystats.coordinator.state.model import Request
from stickystats.site.state.policy import SOURCES_LOST_REFUSAL
from tests.simulation.api import INVALID_REQUEST, submit_body
from tests.simulation.cancellations import cancel_request, may_be_cancelled
from tests.simulation.fixtures import (
    EVENT_QUERIES,
    EXTENSION_EVENT_QUERIES,
    NEW_COLUMN_QUERIES,
    POOLED_EVENT_QUERIES,
    POOLED_QUERIES,
    QUERIES,
    WARD_QUERIES,
    WORKLOAD_QUERIES,
    create_admit_command,
    create_request_body,
    get_draw,
)
from tests.simulation.lost_time import may_lost_time_refuse
from tests.simulation.model import is_allowed
from tests.simulation.quota_model import get_quota_bounds
from tests.simulation.scheduler import require
from tests.support.pooled import get_requested_definition

ANALYST_NAMES = ("ana", "ben", "cho")
WITHDRAWAL_CODES = ("roster_changed", "unavailable", "cancelled")


@dataclass(eq=False)
class Submission:
    command: object
    queries: list
    started_ms: float
    rollback_count: int  # A rollback of the coordinator may lose the request and its release.
    schema_version: int  # The coordinator's latest at the start.
    is_ambiguous: bool = False  # A replica died before it answered, so the command may apply.
    release_id: bytes | None = None  # Set once the analyst has the document.
    refusal: object = None
    refused_ms: float = inf  # When the analyst got it.
    is_admitted: bool = False
    admitted_id: bytes | None = None


def get_requested_definitions(attempt):
    return tuple(QUERIES[definition].first_definition for definition in attempt.call.definitions)


class Analysts:
    def __init__(self, world, dataset):
        self._world, self._random, self._model = world, world.random, dataset.model
        self._dataset = dataset
        self._queries = WORKLOAD_QUERIES[: world.profile.query_count]
        if world.profile.extends_schema:
            self._queries += 2 * NEW_COLUMN_QUERIES + WARD_QUERIES
        if world.profile.has_events:
            self._queries += EVENT_QUERIES[: world.profile.query_count]
            self._queries += EXTENSION_EVENT_QUERIES * world.profile.extends_schema
        self._submissions = []
        self._answered_by_key = {}  # The latest submission that got a document.
        self._pinned_attempts = {}  # By network snapshot id: an attempt that was published on it.

    def run_workload(self):
        world, profile, random = self._world, self._world.profile, self._random
        interval_ms = profile.duration_ms * (profile.burst_size + 1) / 2 / profile.request_count
        while world.is_faulty:
            for _ in range(random.randint(1, profile.burst_size)):
                world.start_work(self.request_release(*self._draw_request()), self._dataset)
            yield random.expovariate(1 / interval_ms)

    def _draw_request(self):
        random = self._random
        analyst = random.choice(ANALYST_NAMES)
        profile, candidates = self._world.profile, self._queries
        if profile.pooled_rate and random.random() < profile.pooled_rate:
            candidates = POOLED_QUERIES[: profile.query_count]
            candidates += POOLED_EVENT_QUERIES[: profile.query_count] * profile.has_events
        queries = random.choices(candidates, k=random.choice([1, 1, 1, 2, 3]))
        has_key = random.random() < profile.key_rate
        key = f"{self._dataset.name}-{random.randrange(profile.key_count)}" if has_key else None
        pinned_id = None
        if self._submissions and random.random() < 0.25:
            earlier = random.choice(self._submissions[-4:])
            queries = earlier.queries
            if random.random() < 0.5:
                analyst, key = earlier.command.analyst, earlier.command.idempotency_key
        if self._model.releases and random.random() < 0.2:
            attempt, _, pinned_id = random.choice(list(self._model.releases.values()))
            self._pinned_attempts[pinned_id] = attempt
        return analyst, queries, pinned_id, key

    def request_release(self, analyst, queries, pinned_id=None, key=None):
        world, model = self._world, self._model
        command = create_admit_command(analyst, queries, pinned_id, key, self._dataset.name)
        submission = Submission(
            command, queries, world.scheduler.now_ms, model.rollback_count, model.schema_version
        )
        self._submissions.append(submission)
        while True:
            node = self._random.choice(world.api_nodes or world.coordinator.nodes)
            replica = node.replica
            outcome = yield from self._submit_command(node, submission)
            if outcome is not None:
                break
            submission.is_ambiguous |= replica is not None
            if submission.is_ambiguous and self._random.random() < 0.5:
                world.counters["request abandoned"] += 1
                return submission
            yield 100
        submission.refusal, submission.is_admitted = outcome.refusal, outcome.refusal is None
        if submission.is_admitted:
            submission.admitted_id = outcome.release_id
            rate = world.profile.cancellation_rate
            if rate and world.is_faulty and self._random.random() < rate:
                world.start_work(cancel_request(world, analyst, outcome.release_id), self._dataset)
            known_replica = replica if self._random.random() < 0.8 else None
            yield from self._fetch_release(submission, outcome.release_id, node, known_replica)
        if submission.refusal is not None:
            submission.refused_ms = world.scheduler.now_ms
            self._check_refusal(submission)
            if submission.refusal.code in WITHDRAWAL_CODES and self._random.random() < 0.7:
                world.counters["request sent again"] += 1
                yield 100
                return (yield from self.request_release(analyst, queries, pinned_id, key))
            return submission
        if self._may_be_lost(submission):
            return submission
        self._check_release(submission)
        if world.is_faulty and self._random.random() < 0.3:
            yield self._random.uniform(0, 1000)
            release_id, submission.release_id = submission.release_id, None
            yield from self._fetch_release(submission, release_id, node, None)
            is_stable = submission.release_id == release_id or self._may_be_lost(submission)
            require(is_stable, "P2: a saved release did not read back")
            world.counters["release read again"] += 1
        return submission

    def _may_be_cancelled(self, submission):
        fields = (submission.command.analyst, submission.admitted_id, submission.started_ms)
        return may_be_cancelled(self._world, *fields)

    def _may_be_lost(self, submission):
        return submission.rollback_count != self._model.rollback_count

    def _submit_command(self, node, submission):
        """Retry a stale command as the API does, and a 503 as the client does."""
        command, queries = submission.command, submission.queries
        body = create_request_body(queries, command.network_snapshot_id, command.dataset)
        # A simulated margin has the same cost on every roster.
        changes = {"has_margin": len(queries) == 2}
        if len(queries) < 3:  # Hidden from admission, so that the sites refuse a forbidden column.
            changes["columns"] = ()
        while True:
            outcome = yield submit_body(
                node, command.analyst, body, command.idempotency_key, **changes
            )
            if not (outcome and outcome.refusal and self._is_transient(outcome.refusal)):
                return outcome
            yield 20

    def _is_transient(self, refusal):
        if refusal.code == "unavailable" and "revoked token" in refusal.detail:
            return True  # Until the sweep of the revocation has finished.
        if refusal.code == "unavailable" and "has rebooted" in refusal.detail:
            return True  # Until its sites have reported.
        if refusal.code == "unavailable":  # The dataset is closed.
            return self._model.rollback_count > 0
        return refusal.code == STALE_SCHEMA

    def _fetch_release(self, submission, release_id, node, known_replica):
        """Long-poll a release. Only `known_replica`, which admitted it, needs no read barrier."""

        def read_release(coordinator, resolve, release_id=release_id):
            release = coordinator.machine.get_visible_release(release_id)
            if self._may_be_lost(submission):
                return resolve((None, None))
            require(release is not None, "P7: an accepted request is unknown")
            if isinstance(release, Request):
                coordinator.watch_release(
                    release_id, lambda: read_release(coordinator, resolve, release_id)
                )
            elif isinstance(release, Redirect):
                self._world.counters["release redirected"] += 1
                read_release(coordinator, resolve, release.release_id)
            elif isinstance(release, Saved):
                resolve((release_id, coordinator.machine.archive.get_document(release)))
            else:
                resolve((None, select_refusal(release, submission.command.analyst, True)))

        def read_after_barrier(coordinator, resolve):
            node.replica.request_read(lambda: read_release(coordinator, resolve))

        result = None
        if known_replica is not None and node.replica is known_replica:
            result = yield node.request(read_release)
        while result is None:
            yield 20
            node = self._random.choice(self._world.api_nodes or self._world.coordinator.nodes)
            result = yield node.request(read_after_barrier)
        submission.release_id, content = result
        if submission.release_id is None:
            submission.refusal = content
        elif not self._may_be_lost(submission):
            _, expected, _ = self._model.releases.get(submission.release_id, (None, None, None))
            require(content == expected, "P2: a read returned other bytes than were published")

    def _check_release(self, submission):
        model, command, release_id = self._model, submission.command, submission.release_id
        attempt, _, network_id = model.releases[release_id]
        self._check_definitions(submission, attempt)
        self._world.counters["new column released"] += any(
            query.schema_version > 1 for query in submission.queries
        )
        self._world.counters[f"release of {command.dataset}"] += 1
        self._world.counters["request shared an attempt"] += (
            attempt.call.analyst != command.analyst
            and not attempt.started_ms < submission.started_ms
        )
        if command.idempotency_key is not None:
            self._check_key(submission)
        if command.network_snapshot_id is not None:
            self._world.counters["release pinned"] += 1
            pinned = self._pinned_attempts.get(command.network_snapshot_id)
            is_pinned = (
                network_id == command.network_snapshot_id
                or (attempt.roster.members, attempt.snapshots)
                == (pinned.roster.members, pinned.snapshots)
                or self._is_successor(attempt, pinned)
            )
            require(is_pinned, "P8: the release is not on the pinned snapshot")
        elif command.idempotency_key is None:
            for name, snapshot in attempt.snapshots.items():
                site, start_ms = model.sites[name], submission.started_ms
                current = site.snapshot.get_possible_values(start_ms, "acknowledged_ms")
                if attempt.started_ms < model.rollback_ms:  # A repeat needs no site's report.
                    current = model.list_reported_values(site, site.snapshot, start_ms)
                is_current = snapshot in current
                require(is_current, f"P8: {name} served {snapshot} after it rotated to {current}")

    def _check_key(self, submission):
        """A key gives one release, unless a refusal or a cancellation has released it since."""
        command, release_id = submission.command, submission.release_id
        key = (command.analyst, command.idempotency_key, self._model.rollback_count)
        previous, previous_id = self._answered_by_key.get(key, (submission, release_id))
        self._answered_by_key[key] = (submission, release_id)
        self._world.counters["key used again"] += previous is not submission
        start_ms = min(previous.started_ms, submission.started_ms)
        # A submission can miss its refusal, if another analyst's equal request then succeeds.
        is_stable = previous_id == release_id or any(
            self._model.refusal_times_ms.get(item, -inf) >= start_ms
            for item in (previous_id, release_id)
        )
        is_stable = is_stable or any(map(self._may_be_cancelled, self._list_key_uses(command)))
        require(is_stable, f"P3: the key {key} gave two releases")

    def _list_key_uses(self, command):
        return [
            other
            for other in self._submissions
            if (other.command.analyst, other.command.idempotency_key)
            == (command.analyst, command.idempotency_key)
        ]

    def _may_hold_key(self, submission, start_ms):
        """Return whether `submission` can have bound its key at any time since `start_ms`."""
        return (
            submission.refused_ms >= start_ms
            or submission.refusal.code == "unavailable"
            or submission.is_ambiguous
            or self._may_be_lost(submission)
        )

    def _has_new_values(self, attempt):
        return any(
            self._model.sites[name].schema_versions[snapshot] > 1
            for name, snapshot in attempt.snapshots.items()
        )

    def _may_inherit_version(self, attempt):
        """The network keeps its version if the site that had it is dropped or rolled back, or
        then publishes a snapshot with an earlier version.
        """
        for name, site in self._model.sites.items():
            snapshots = [change.value for change in site.snapshot.changes]
            if name in attempt.snapshots and not site.is_rolled_back:
                snapshots = snapshots[: snapshots.index(attempt.snapshots[name])]
            if any(site.schema_versions[snapshot] > 1 for snapshot in snapshots):
                return True
        return False

    def _must_inherit_version(self, submission):
        """A pin, a key and a rollback can each select an earlier network snapshot."""
        model, command = self._model, submission.command
        has_rollback = model.rollback_count or any(x.is_rolled_back for x in model.sites.values())
        if command.network_snapshot_id or command.idempotency_key or has_rollback:
            return False
        return any(
            attempt.started_ms < submission.started_ms and self._has_new_values(attempt)
            for attempt in model.attempts.values()
        )

    def _check_definitions(self, submission, attempt):
        """The form of schema version 1 omits rows of any snapshot that has version 2."""
        queries = submission.queries
        definitions = list(map(get_requested_definition, attempt.call.definitions))
        is_first = definitions == [query.first_definition for query in queries]
        is_latest = definitions == [query.definition for query in queries]
        if self._has_new_values(attempt) or self._must_inherit_version(submission):
            is_expected = is_latest
        else:
            is_expected = is_first or (is_latest and self._may_inherit_version(attempt))
        sources = [query.source for query in queries]
        require(is_expected, f"P3: got another release for {sources} on {attempt.snapshots}")

    def _is_successor(self, attempt, pinned):
        """Only a drop moves a pinned request: to a decided attempt's draws at the sites that stay.

        A rollback can lose the drop, and the repair then finds it in the successor's commits.
        """
        model = self._model
        return attempt.snapshots.items() < pinned.snapshots.items() and any(
            other.call.attempt in attempt.call.supersedes or model._get_dropped_sites(other.roster)
            for other in model.attempts.values()
            if other.is_decided
            and (other.snapshots, other.call.definitions)
            == (pinned.snapshots, attempt.call.definitions)
        )

    def _list_usable_snapshots(self, site, equals):
        """Return the snapshots of `site` that any of the equal submissions can have used."""
        is_pinned = any(s.command.network_snapshot_id or s.command.idempotency_key for s in equals)
        start_ms = 0 if is_pinned else equals[0].started_ms
        return self._model.list_reported_values(site, site.snapshot, start_ms)

    def _may_lack_columns(self, submission):
        """Return whether the request can have met a schema that lacks a column or value of it."""
        model = self._model
        version = max(max(item.schema_version, item.source_version) for item in submission.queries)
        is_schema_lost = model.rollback_count and model.restored_schema_version < version
        if is_schema_lost and (
            submission.schema_version < version or self._may_be_lost(submission)
        ):
            return True
        old_sites = {
            name
            for name, site in model.sites.items()
            for snapshot in self._list_usable_snapshots(site, [submission])
            if site.schema_versions[snapshot] < version
        }
        return any(old_sites.issuperset(roster.site_names) for roster in model.rosters.values())

    def _pins_lost_snapshot(self, command):
        """Return whether only releases that the coordinator has lost are on the pinned snapshot."""
        pinned_id, releases = command.network_snapshot_id, self._model.releases
        kept = (releases[key] for key in releases if key in self._model.restored_ids)
        is_lost = any(item[2] == pinned_id for item in self._model.lost_releases.values())
        return is_lost and all(item[2] != pinned_id for item in kept)

    def _pins_inactive_roster(self, command):
        """An idempotency key also pins the snapshot, through a retryable error or a rollback."""
        if (
            command.idempotency_key
            and len(self._model.active_rosters) > 1
            and any(
                other.is_ambiguous
                or self._may_be_lost(other)
                or (other.refusal and other.refusal.code == "unavailable")
                for other in self._list_key_uses(command)
            )
        ):
            return True
        pinned = self._pinned_attempts.get(command.network_snapshot_id)
        return pinned is not None and pinned.roster != self._model.active_rosters[-1]

    def _is_over_period_cap(self, site_name, policy, submission):
        """The draws of an attempt that the site has refused do not count as spent."""
        model, site = self._model, self._model.sites[site_name]
        attempts = [item for item in model.attempts.values() if site_name in item.snapshots]
        refused = [x for x in attempts if site_name in x.votes[False] - x.votes[True]]
        draws = site.recorded_draws.union(
            *(item.get_draws(site_name) for item in attempts if item not in refused)
        )
        cost = site.get_cost({("", query.definition) for query in submission.queries})
        return policy.period_cap and site.get_cost(draws) + cost > Decimal(policy.period_cap)

    def _check_refusal(self, submission):
        """A refusal needs a cause: with no overspending, exactly k competing requests succeed."""
        refusal = submission.refusal
        self._world.counters[f"refusal: {refusal.code}"] += 1
        if refusal.code == "cancelled":
            has_cause = self._may_be_cancelled(submission) or self._may_be_lost(submission)
            require(has_cause, f"P7: another analyst cancelled for {submission.command.analyst}")
        if refusal.code in WITHDRAWAL_CODES and submission.is_admitted:
            return  # The model has checked its log entry.
        has_cause = self._has_refusal_cause(submission, refusal, refusal.sites)
        require(has_cause, f"P4: a request was refused without cause: {refusal}")

    def _list_submissions(self, definitions):
        return [item for item in self._submissions if item.command.definitions == definitions]

    def _has_refusal_cause(self, submission, refusal, site_names):
        model, command = self._model, submission.command
        sites = [model.sites[name] for name in site_names]
        # The request may share the attempt, and so the refusal, of any equal request.
        equals = self._list_submissions(command.definitions)
        if any(self._may_restore_refuse(name, refusal, equals[0]) for name in site_names):
            return True
        start_ms = equals[0].started_ms
        is_pooled = bool(submission.queries[0].statistic.pooled)
        match refusal.code:
            case "budget_exceeded":
                first = replace(submission, started_ms=start_ms)
                has_cause = any(self._is_over_budget(site, first) for site in sites)
            case "quota_exceeded":
                has_cause = any(map(self._is_over_quota, equals))
            case "data_drift":
                has_cause = any(self._has_drifted(site, equals[0]) for site in sites)
            case "snapshot_retired":
                has_cause = self._pins_inactive_roster(command) or any(
                    site.is_retired[name].latest
                    for site in sites
                    for name in self._list_usable_snapshots(site, equals)
                )
            case "site_policy":
                has_cause = (
                    (is_pooled and self._may_refuse_pooled_output(sites, equals[0]))
                    or any(
                        query.schema_version > site.schema_versions[name]
                        for site in sites
                        for name in self._list_usable_snapshots(site, equals)
                        for query in submission.queries
                    )
                    or any(
                        not is_allowed(policy, query, model.unit)
                        or self._is_over_period_cap(name, policy, submission)
                        for name, site in zip(site_names, sites, strict=True)
                        for policy in model.list_reported_values(site, site.policy, start_ms)
                        for query in submission.queries
                    )
                )
            case "not_found":
                has_cause = self._pins_lost_snapshot(command)
            case code if code == INVALID_REQUEST:
                has_cause = self._may_lack_columns(submission)
            case "idempotency_conflict":
                has_cause = any(
                    (other.command, other.queries) != (command, submission.queries)
                    and self._may_hold_key(other, submission.started_ms)
                    for other in self._list_key_uses(command)
                )
            case _:
                has_cause = False
        return has_cause

    def _may_restore_refuse(self, site_name, refusal, submission):
        """Return whether a value that a rollback or its restore reinstated causes `refusal`."""
        site, start_ms = self._model.sites[site_name], submission.started_ms
        match refusal.code:
            case "budget_exceeded":
                totals = site.list_reverted_values(site.total, start_ms)
                return any(self._exceeds_total(site, submission, total) for total in totals)
            case "site_policy":
                group, dataset = self._world.sites[site_name], submission.command.dataset
                if may_lost_time_refuse(group, dataset, refusal, submission):
                    return True
                pooled_values = site.list_reverted_values(site.pooled, start_ms)
                # A restore disallows pooled output unless both copies have the same setting.
                if submission.queries[0].statistic.pooled and any(
                    value != site.pooled.latest for value in pooled_values
                ):
                    return True
                return any(
                    not is_allowed(policy, query, site.unit)
                    or self._is_over_period_cap(site_name, policy, submission)
                    for policy in site.list_reverted_values(site.policy, start_ms)
                    for query in submission.queries
                )
            case "data_drift":
                if any(change.may_be_lost for change in site.snapshot.changes) and (
                    True in site.list_backup_values(site.is_drifted, start_ms)
                ):
                    return True  # The backup's snapshot had drifted, and is current again.
                return SOURCES_LOST_REFUSAL.detail in refusal.detail and site.may_lack_sources(
                    start_ms
                )
        return False

    def _may_refuse_pooled_output(self, sites, submission):
        start_ms = submission.started_ms
        settings = [self._model.list_reported_values(site, site.pooled, start_ms) for site in sites]
        return any(None in values or len(values) > 1 for values in settings)

    def _has_drifted(self, site, submission):
        """A source's only holder may have been unavailable ever since it reported the change.

        A later yes vote shows that it has reported the restored source too.
        """
        start_ms = submission.started_ms
        # A slow host's check can also end after the source was restored.
        if self._world.profile.hides_sources or site.drift_report_ms >= start_ms:
            intervals_ms = site.yes_vote_intervals_ms
            start_ms = max((first for first, last in intervals_ms if last < start_ms), default=0)
        return True in site.is_drifted.get_possible_values(start_ms)

    def _is_over_budget(self, site, submission):
        totals = self._model.list_reported_values(site, site.total, submission.started_ms)
        if len(totals) == 1:
            return self._exceeds_total(site, submission, totals[0])
        # With an outdated total, admission does not wait for reservations.
        return self._exceeds_total(site, submission, min(totals), site.voted_draws)

    def _exceeds_total(self, site, submission, total, reserved_draws=frozenset()):
        charged = site.sent_draws | site.recorded_draws | reserved_draws
        return any(
            site.get_cost(
                charged | {get_draw(change.value, q.definition) for q in submission.queries}
            )
            > total
            for change in site.snapshot.changes
        )

    def _is_over_quota(self, submission):
        model, analyst = self._model, submission.command.analyst
        queries = {query.definition: query for query in submission.queries}.values()
        cost = sum(query.get_cost(model.unit) for query in queries)
        quota = model.quotas.get(analyst)
        return quota is not None and get_quota_bounds(model, analyst)[1] + cost > quota

    def check_releases_were_requested(self):
        """A duplicated admission would charge for a release that no analyst waits for."""
        received_ids = {submission.release_id for submission in self._submissions}
        ambiguous = {
            s.command.definitions
            for s in self._submissions
            if s.is_ambiguous or self._may_be_lost(s)
        }
        model = self._model
        for release_id, (attempt, *_) in model.releases.items():
            is_requested = (
                release_id in received_ids or get_requested_definitions(attempt) in ambiguous
            )
            # After conflicting calls, every site can have committed some attempt of a refused one.
            # After a cold start, the coordinator cannot tell whether it had published a release.
            is_requested |= release_id in model.recovered_ids and (
                attempt.call.attempt in model.conflicted_numbers | model.cold_start_numbers
                or model.needs_conflicting_commit(attempt)
            )
            require(is_requested, f"P4: nobody requested the release of {attempt.call.attempt}")
