"""The model of one site in one dataset: its steward's settings, its draws and its rollbacks."""

from collections import defaultdict
from dataclasses import dataclass
from decimal import Decimal
from math import inf

from tests.simulation.fixtures import QUERIES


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
    """A draw is a (snapshot id, definition) pair."""

    def __init__(self, scheduler, unit, total, policy):
        self._scheduler = scheduler
        self.unit = unit
        self.total = Setting(total)
        self.policy = Setting(policy)
        self.pooled = Setting(None)  # How many sites may collude, and of which sites.
        self.snapshot = Setting("s0")
        self.schema_versions = {"s0": 1}  # By snapshot id.
        self.is_drifted = Setting(False)
        self.drift_report_ms = -inf  # When the site last logged a host's report of drift.
        self.is_retired = defaultdict(lambda: Setting(False))
        self.yes_vote_intervals_ms = []  # From the start of an attempt to the site's first yes.
        self.voted_draws = set()  # Of the attempts that were sent to the site.
        self.sent_draws = set()  # Their sealed values left the site.
        self.first_sent_ms = {}  # By such a draw.
        self.recorded_draws = set()  # The coordinator's log charged them.
        self.decided_attempts = defaultdict(list)  # By draw, in order, until it is recorded.
        self.first_commits = {}  # By draw: the attempt that the site committed first.
        self.charging_attempts = {}  # By draw: the attempt whose publication recorded it.
        self.published_payers = {}  # By draw that a `Publish` charged: who can have paid.
        self.unrecoverable_draws = set()  # The site and the coordinator both lost their charge.
        self.has_double_rollback = False  # The coordinator was rolled back too.
        # Charged after a rollback and a drop, because no site could show that they stay sealed.
        self.undecidable_draws = set()
        self.opened_draws = set()  # Of settled attempts that every site had committed.
        # From a rollback until its restore, any earlier setting may return.
        self.is_rolled_back = False
        self.backup_ms = self.rollback_ms = self.restored_ms = inf
        self.accounted_ms = -inf  # When the steward last accounted for lost time.
        self.reported_ms = -inf  # When a rolled-back coordinator had its current view again.
        self.is_rollback_detected = False  # Never, if the coordinator has no later position.

    def record_rollback(self, backup_ms):
        self.backup_ms, self.rollback_ms = min(self.backup_ms, backup_ms), self._scheduler.now_ms
        self.is_rolled_back, self.restored_ms = True, inf
        for setting in self._list_settings():
            setting.record_rollback()

    def record_double_rollback(self, backup_ms, rollback_ms):
        """Mark what the coordinator, with these times, has lost of what the site lacks."""
        self.has_double_rollback = True
        lost_draws = {
            draw
            for draw, time_ms in self.first_sent_ms.items()
            if self.backup_ms <= time_ms <= self.rollback_ms
        }
        if self.restored_ms < rollback_ms:
            return
        self.unrecoverable_draws |= lost_draws - self.recorded_draws
        for change in (item for setting in self._list_settings() for item in setting.changes):
            if (
                change.submitted_ms <= min(self.rollback_ms, rollback_ms)
                and change.applied_ms >= self.backup_ms
                and change.acknowledged_ms >= backup_ms
            ):
                change.applied_ms, change.acknowledged_ms, change.may_be_lost = inf, inf, True

    def _list_settings(self):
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

    def get_final_draws(self):
        """Return the draws that stay charged. A restore can refund one that stayed sealed."""
        return self.sent_draws & self.recorded_draws if self.is_rolled_back else self.sent_draws

    def get_cost(self, draws):
        return sum((QUERIES[definition].get_cost(self.unit) for _, definition in draws), Decimal())
