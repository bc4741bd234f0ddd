"""One site in one dataset: its steward's settings, its draws and its rollbacks."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf


@dataclass
class Change:
    value: object
    submitted_ms: float
    applied_ms: float = inf  # When the site confirmed it.
    acknowledged_ms: float = inf  # When the coordinator confirmed it.
    may_be_lost: bool = False  # The site was rolled back before the coordinator confirmed it.


class Setting:
    """A value that a steward changes. While a change is in progress, both values are possible."""

    def __init__(self, value):
        self.changes = [Change(value, -inf, -inf, -inf)]

    @property
    def latest(self):
        return self.changes[-1].value

    def record_rollback(self):
        for change in self.changes:
            if change.acknowledged_ms == inf:
                change.applied_ms, change.may_be_lost = inf, True

    def get_possible_values(self, start_ms, confirmation="applied_ms"):
        """Return every value that may have been in effect at some time since `start_ms`."""
        values = []
        for change in reversed(self.changes):
            values.append(change.value)
            if getattr(change, confirmation) < start_ms:
                break
        return values

    def list_values_at(self, time_ms):
        """Return every value that the site or the coordinator may have had at `time_ms`."""
        later_count = sum(change.submitted_ms > time_ms for change in self.changes)
        return self.get_possible_values(time_ms, "acknowledged_ms")[later_count:]

    def is_changed_between(self, start_ms, end_ms):
        return any(
            start_ms < change.submitted_ms and change.acknowledged_ms < end_ms
            for change in self.changes
        )


class SiteModel:
    def __init__(self, total, policy):
        self.total = Setting(total)
        self.policy = Setting(policy)
        self.pooled = Setting(None)  # How many sites may collude, and of which sites.
        self.snapshot = Setting("s0")
        self.schema_versions = {"s0": 1}  # By snapshot id.
        self.is_drifted = Setting(False)
        self.drift_report_ms = -inf  # When the site last logged a host's report of drift.
        self.is_retired = defaultdict(lambda: Setting(False))
        self.yes_vote_intervals_ms = []  # From the start of an attempt to the site's first yes.
        self.requested_draws = set()  # Of the attempts that were sent to the site.
        self.saved_draws = set()  # In the site's current log.
        self.charged_draws = set()  # Likewise.
        self.charge_times_ms = {}  # By draw: when any log of the site last charged it.
        self.final_states = {}  # By attempt number, in the site's current log.
        self.opened_draws = set()  # Every site of their release has sent its sealed reply.
        self.is_rolled_back = False
        self.backup_ms = self.rollback_ms = self.restored_ms = inf
        self.restore_started_ms = -inf  # When the steward last started `site restore`.
        self.last_void_vote_ms = -inf  # A restore has voided the votes up to this time.
        self.has_double_rollback = False  # The coordinator was rolled back too.
        self.accounted_ms = -inf  # When the steward last accounted for lost time.
        self.reported_ms = -inf  # When a rolled-back coordinator had its current view again.

    def record_rollback(self, backup_ms, now_ms):
        self.backup_ms, self.rollback_ms = min(self.backup_ms, backup_ms), now_ms
        self.is_rolled_back, self.restored_ms = True, inf
        self.final_states.clear()
        for setting in self.list_settings():
            setting.record_rollback()

    def list_settings(self):
        return [self.total, self.policy, self.pooled, self.snapshot, *self.is_retired.values()]

    def is_complete(self, start_ms):
        """Return whether the ledger has had every confirmed change since `start_ms`."""
        return not self.is_rolled_back or self.restored_ms < start_ms

    def list_reverted_values(self, setting, start_ms):
        """Return the values of `setting` that a rollback can have reinstated since `start_ms`.

        A restore returns the latest value. If the coordinator was rolled back too, it keeps the
        stricter of the two copies.
        """
        if self.is_complete(start_ms) and not self.has_double_rollback:
            return []
        return self.list_backup_values(setting, start_ms)

    def list_backup_values(self, setting, start_ms):
        """Return the values at the backup and at the rollback, until the steward replaces them."""
        if not self.is_rolled_back or setting.is_changed_between(self.restored_ms, start_ms):
            return []
        values = setting.list_values_at(self.rollback_ms)
        if not setting.is_changed_between(self.rollback_ms, start_ms):
            values += setting.list_values_at(self.backup_ms)
        return values

    def may_lack_sources(self, start_ms):
        """Return whether the rollback can have lost the latest publication before `start_ms`."""
        is_publication_lost = self.is_rolled_back and any(
            change.submitted_ms <= self.rollback_ms and change.applied_ms >= self.backup_ms
            for change in self.snapshot.changes
        )
        return is_publication_lost and not self.snapshot.is_changed_between(
            self.rollback_ms, start_ms
        )
