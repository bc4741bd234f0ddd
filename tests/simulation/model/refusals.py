"""P4 and P5: each refusal has a cause. So if k competing requests fit, exactly k succeed."""

from decimal import Decimal

from stickystats.site.state.policy import SOURCES_LOST_REFUSAL
from tests.simulation.api import INVALID_REQUEST
from tests.simulation.fixtures import get_draw
from tests.simulation.model import coordinator_rollback, limits, outcomes
from tests.simulation.model.answers import list_key_uses
from tests.simulation.model.cancellations import may_be_cancelled
from tests.simulation.model.coordinator_rollback import list_known_values, may_be_lost
from tests.simulation.model.lost_time import may_lost_time_refuse
from tests.simulation.model.votes import is_allowed
from tests.simulation.scheduler import require

WITHDRAWAL_CODES = ("roster_changed", "unavailable", "cancelled")


def check_refusal(world, model, submission):
    refusal = submission.refusal
    model.counters[f"refusal: {refusal.code}"] += 1
    if refusal.code == "cancelled":
        has_cause = may_be_cancelled(model, submission) or may_be_lost(model, submission)
        require(has_cause, f"P7: another analyst cancelled for {submission.command.analyst}")
    if refusal.is_charged:
        return outcomes.check_charged_refusal(model, submission)
    if submission.admitted_id and refusal.code in WITHDRAWAL_CODES:
        return  # `outcomes` has checked its log entry.
    has_cause = _Causes(world, model, submission).has_cause(refusal)
    require(has_cause, f"P4: a request was refused without cause: {refusal}")


class _Causes:
    def __init__(self, world, model, submission):
        self._world, self._model, self._submission = world, model, submission
        self._command, self._queries = submission.command, submission.queries
        # The request may share the attempt, and so the refusal, of any equal request.
        self._equal_submissions = [
            other
            for other in model.submissions
            if other.command.definitions == self._command.definitions
        ]
        self._start_ms = self._equal_submissions[0].started_ms

    def has_cause(self, refusal):
        match refusal.code:
            case "budget_exceeded":
                return any(map(self._is_over_budget, refusal.sites))
            case "quota_exceeded":
                return any(map(self._is_over_quota, self._equal_submissions))
            case "data_drift":
                return any(self._has_drifted(name, refusal) for name in refusal.sites)
            case "snapshot_retired":
                return self._pins_inactive_roster() or any(map(self._is_retired, refusal.sites))
            case "site_policy":
                return any(self._is_forbidden(name, refusal) for name in refusal.sites)
            case "not_found":
                pinned_id = self._command.network_snapshot_id
                return coordinator_rollback.is_network_snapshot_lost(self._model, pinned_id)
            case "idempotency_conflict":
                return any(map(self._may_hold_key, list_key_uses(self._model, self._command)))
        return refusal.code == INVALID_REQUEST and self._may_lack_columns()

    def _list_values(self, site, setting):
        """Return each value of `setting` by which the site or the coordinator can have judged."""
        known_values = list_known_values(self._model, site, setting, self._start_ms)
        return known_values + site.list_reverted_values(setting, self._start_ms)

    def _list_usable_snapshots(self, site, submissions):
        commands = [submission.command for submission in submissions]
        is_pinned = any(item.network_snapshot_id or item.idempotency_key for item in commands)
        start_ms = 0 if is_pinned else submissions[0].started_ms
        return list_known_values(self._model, site, site.snapshot, start_ms)

    def _is_over_budget(self, name):
        model, site = self._model, self._model.sites[name]
        totals = self._list_values(site, site.total)
        spent_draws = model.get_logged_draws(name) | site.charge_times_ms.keys()
        spent_draws |= coordinator_rollback.list_lost_draws(model, name)
        # With an outdated total or account, admission does not wait for reservations.
        if len(totals) > 1 or limits.has_unrecorded_charges(model, name):
            spent_draws |= site.requested_draws
        return any(
            model.get_cost(spent_draws | {get_draw(snapshot, x.definition) for x in self._queries})
            > min(totals)
            for snapshot in {change.value for change in site.snapshot.changes}
        )

    def _get_request_cost(self):
        return self._model.get_cost({("", query.definition) for query in self._queries})

    def _is_over_quota(self, submission):
        model, analyst = self._model, submission.command.analyst
        quota = model.quotas.get(analyst)
        return quota is not None and model.max_spending[analyst] + self._get_request_cost() > quota

    def _has_drifted(self, name, refusal):
        site, start_ms = self._model.sites[name], self._start_ms
        if SOURCES_LOST_REFUSAL.detail in refusal.detail:
            return site.may_lack_sources(start_ms)
        has_drifted_backup = True in site.list_backup_values(site.is_drifted, start_ms)
        if has_drifted_backup and limits.may_watch_other_source(self._model, name):
            return True
        start_ms = limits.get_drift_start_ms(site, start_ms, self._world.profile.hides_sources)
        return True in site.is_drifted.get_possible_values(start_ms)

    def _is_retired(self, name):
        site = self._model.sites[name]
        snapshots = self._list_usable_snapshots(site, self._equal_submissions)
        return any(site.is_retired[snapshot].latest for snapshot in snapshots)

    def _pins_inactive_roster(self):
        """An idempotency key also pins the snapshot, through a retryable error or a rollback."""
        model, pinned = self._model, self._submission.pin
        key_uses = list_key_uses(model, self._command) if self._command.idempotency_key else ()
        if len(model.list_active_rosters(0)) > 1 and any(map(self._may_keep_pin, key_uses)):
            return True
        rosters = model.list_active_rosters(self._submission.started_ms)
        return pinned is not None and any(roster != pinned.roster for roster in rosters)

    def _may_keep_pin(self, submission):
        is_retryable = submission.refusal and submission.refusal.code == "unavailable"
        return is_retryable or submission.is_ambiguous or may_be_lost(self._model, submission)

    def _may_hold_key(self, other):
        """Return whether `other` is another request, and can have had the key meanwhile."""
        if (other.command, other.queries) == (self._command, self._queries):
            return False
        if other.refusal and other.refusal.is_charged:
            return True  # The key stays bound, so that a repeat gets the late document.
        return other.refused_ms >= self._submission.started_ms or self._may_keep_pin(other)

    def _is_forbidden(self, name, refusal):
        model, site = self._model, self._model.sites[name]
        if may_lost_time_refuse(
            self._world.sites[name], model, refusal, self._equal_submissions[0]
        ):
            return True
        if self._queries[0].statistic.pooled:
            values = self._list_values(site, site.pooled)
            if None in values or len(values) > 1:  # An equal number can refer to another roster.
                return True
        version = max(query.schema_version for query in self._queries)
        snapshots = self._list_usable_snapshots(site, self._equal_submissions)
        return any(site.schema_versions[snapshot] < version for snapshot in snapshots) or any(
            self._is_over_period_cap(name, policy)
            or not all(is_allowed(policy, query, model.unit) for query in self._queries)
            for policy in self._list_values(site, site.policy)
        )

    def _is_over_period_cap(self, name, policy):
        """The draws of an attempt that the site has refused do not count as spent."""
        if not policy.period_cap:
            return False
        draws = set().union(
            *(
                attempt.get_draws(name)
                for attempt in self._model.attempts.values()
                if name in attempt.snapshots
                and (name in attempt.yes_times_ms or name not in attempt.no_sites)
            )
        )
        return self._model.get_cost(draws) + self._get_request_cost() > Decimal(policy.period_cap)

    def _may_lack_columns(self):
        """Return whether the request can have met a schema that lacks a column or value of it."""
        model, submission = self._model, self._submission
        version = max(max(query.schema_version, query.source_version) for query in self._queries)
        if coordinator_rollback.may_lack_schema(model, submission, version):
            return True
        old_sites = {
            name
            for name, site in model.sites.items()
            for snapshot in self._list_usable_snapshots(site, [submission])
            if site.schema_versions[snapshot] < version
        }
        return any(old_sites.issuperset(roster.site_names) for roster in model.rosters.values())
