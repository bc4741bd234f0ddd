"""Votes, reservations, charges and refunds: the replicated half of a site's commit protocol.

It follows the tables in `transitions` and `draws`. What only a rollback needs is in `recovery`.
"""

from functools import partial
from operator import attrgetter

from stickystats.consensus.interface import Records
from stickystats.migrations.protocol.messages import (
    REPLACED_ROSTER_REFUSAL,
    Decision,
    Refusal,
)
from stickystats.migrations.site.audit import UNPUBLISHED_KIND, AuditEvent, AuditTrail
from stickystats.migrations.site.commands import (
    AbortAttempt,
    CommitAttempt,
    PrepareAttempt,
)
from stickystats.migrations.site.draws import DrawLedger, are_draws_charged, check_saved_costs
from stickystats.migrations.site.floors import raise_floor
from stickystats.migrations.site.model import Attempt, Dataset, SiteState
from stickystats.migrations.site.policy import (
    ABORTED_REFUSAL,
    DRIFT_REFUSAL,
    EXCEEDED_TOTAL_REFUSAL,
    SOURCES_LOST_REFUSAL,
    UNACCOUNTED_TIME_REFUSAL,
    UNPINNED_ROSTER_REFUSAL,
    check_budget,
    check_policy,
    check_pooled_output,
)
from stickystats.migrations.site.recovery.doubts import Doubts
from stickystats.migrations.site.rosters import read_roster
from stickystats.migrations.site.transitions import (
    ATTEMPT_TRANSITIONS,
    AttemptEvent,
    DoubtEvent,
)
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.times import MILLISECONDS_PER_DAY

_get_draw_id, _get_definition = attrgetter("draw_id"), attrgetter("definition")


def _advance_attempt(dataset: Dataset, number: int, event: AttemptEvent) -> Attempt | None:
    """Return the attempt in its next state, or `None` if its state does not allow `event`."""
    attempt = dataset.attempts.get(number)
    state = ATTEMPT_TRANSITIONS[None if attempt is None else attempt.state].get(event)
    if state is None or dataset.is_forgotten(number):
        return None
    if attempt is None:
        attempt = dataset.attempts[number] = Attempt(state)
    attempt.state = state
    return attempt


class Ledger(DrawLedger):
    def __init__(self, state: SiteState, records: Records, audit: AuditTrail) -> None:
        super().__init__(state, records, audit)
        self._read_roster = partial(read_roster, records)
        self.doubts = Doubts(state, records, audit, self)

    def inherits_vote(self, dataset: Dataset, entry: PrepareAttempt) -> bool:
        """Return whether `entry` supersedes an attempt with a yes vote on the same draws.

        Other sites may have committed that attempt, so a refusal now would leave them charged for
        a release that nobody gets.
        """
        if not entry.supersedes:
            return False
        draw_ids = tuple(draw.draw_id for draw in entry.draws)
        return entry.roster_id in dataset.roster_versions and any(
            attempt.state != "aborted" and attempt.draw_ids == draw_ids
            for attempt in map(dataset.attempts.get, entry.supersedes)
            if attempt is not None
        )

    def check_request(
        self, dataset: Dataset, entry: PrepareAttempt, added_cost: int
    ) -> Refusal | None:
        """Check everything but drift, against the state as it is now."""
        if entry.roster_id not in dataset.roster_versions:
            # It was pinned when `entry` was created. The text is part of the audit hash.
            is_legacy = self._state.rules_version < 3
            return UNPINNED_ROSTER_REFUSAL if is_legacy else REPLACED_ROSTER_REFUSAL
        if dataset.snapshots[entry.snapshot].is_retired:
            return Refusal("snapshot_retired", f"snapshot {entry.snapshot} is retired")
        if dataset.has_unaccounted_time and added_cost:
            return UNACCOUNTED_TIME_REFUSAL
        if dataset.are_sources_lost:
            return SOURCES_LOST_REFUSAL
        if self._state.rules_version and dataset.charged + dataset.reserved > dataset.total:
            # A restored draw adds no cost, but the coordinator may have invented it.
            return EXCEEDED_TOTAL_REFUSAL
        day = entry.time_ms // MILLISECONDS_PER_DAY
        return (
            check_policy(dataset, entry, added_cost, day, self._state.rules_version)
            or check_pooled_output(dataset.policy, entry, self._read_roster)
            or check_budget(dataset, added_cost)
        )

    def prepare(self, dataset: Dataset, entry: PrepareAttempt) -> None:
        if entry.attempt in dataset.attempts or dataset.is_forgotten(entry.attempt):
            return
        if self._state.rules_version:
            dataset.latest_day = max(dataset.latest_day, self._state.get_day())
            dataset.coordinator_day = entry.coordinator_day
        draws, added_cost = self.read_request(entry)
        refusal = check_saved_costs(draws) or self._decide_vote(dataset, entry, added_cost)
        cost = self._reserve_draws(dataset, entry, draws) if refusal is None else 0
        is_inherited = any(map(dataset.is_attempt_charged, entry.supersedes))
        attempt = _advance_attempt(dataset, entry.attempt, "vote_no" if refusal else "vote_yes")
        assert attempt is not None
        attempt.release_id, attempt.roster_id = entry.release_id, entry.roster_id
        attempt.snapshot, attempt.draw_ids = entry.snapshot, tuple(map(_get_draw_id, entry.draws))
        attempt.refusal, attempt.is_charge_inherited = refusal, is_inherited
        attempt.restricted_ids = entry.restricted_ids
        self._audit.append(
            AuditEvent(
                "prepare" if refusal is None else "refuse",
                self._state.time_ms,
                entry.dataset,
                "" if refusal is None else f"{refusal.code}: {refusal.detail}",
                entry.attempt,
                entry.release_id,
                format_amount(cost),
                entry.analyst,
                entry.purpose,
                entry.snapshot,
                tuple(map(_get_definition, entry.draws)),
                entry.restricted_ids,
            )
        )
        if self._state.rules_version >= 3:
            attempt.vote_sequence = self._state.sequence
        for number in entry.supersedes:
            if number < entry.attempt:
                self.abort_attempt(entry.dataset, number, "superseded")
                if number in dataset.in_doubt_draws:
                    self.doubts.inherit_doubt(entry, number)
        if entry.floor > dataset.floor:
            raise_floor(self, self._state, entry.dataset, min(entry.floor, entry.attempt))

    def save_charged_values(self, dataset: Dataset, entry: PrepareAttempt) -> Refusal | None:
        """Save the values of `entry`, whose draws are all charged, unless a vote on it is no."""
        draws, added_cost = self.read_request(entry)
        refusal = check_saved_costs(draws) or self._decide_vote(dataset, entry, added_cost)
        if refusal or not are_draws_charged(draws):
            return refusal or ABORTED_REFUSAL
        self._reserve_draws(dataset, entry, draws)
        self.release_draws(tuple(draws))
        return None

    def commit(self, dataset: Dataset, entry: CommitAttempt) -> None:
        if (attempt := _advance_attempt(dataset, entry.attempt, "commit")) is None:
            return
        cost = self.settle_draws(dataset, self.release_draws(attempt.draw_ids), "charge")
        name, number, decision = entry.dataset, entry.attempt, entry.decision
        payer = "" if decision is None else decision.payer
        self._append_outcome("commit", name, number, attempt, cost, "", payer, decision)
        attempt.commit_sequence = 0 if decision is None else self._state.sequence
        if entry.attempt in dataset.in_doubt_draws:
            self.doubts.resolve_doubt(entry.dataset, entry.attempt, "committed")

    def abort(self, entry: AbortAttempt) -> None:
        if entry.is_below_floor:
            self.doubts.restore_closed_release(self._state.datasets[entry.dataset], entry.attempt)
        if entry.is_reopened:
            self.doubts.add_cold_start_doubt(entry.dataset, entry.attempt, entry.payers)
        self.abort_attempt(entry.dataset, entry.attempt, "")
        attempt = self._state.datasets[entry.dataset].attempts.get(entry.attempt)
        if (
            attempt
            and attempt.state == "committed"
            and not attempt.is_unpublished
            and not entry.is_below_floor
            and self._state.rules_version
        ):
            attempt.is_unpublished, detail = True, "the coordinator ended it after the commit"
            self._append_outcome(
                UNPUBLISHED_KIND, entry.dataset, entry.attempt, attempt, 0, detail, entry.payer
            )
        in_doubt_draws = self._state.datasets[entry.dataset].in_doubt_draws
        if entry.keeps_charge is not None and entry.attempt in in_doubt_draws:
            event: DoubtEvent = "abort_with_charge" if entry.keeps_charge else "abort_with_refund"
            self.doubts.resolve_doubt(entry.dataset, entry.attempt, event)
        raise_floor(self, self._state, entry.dataset, min(entry.floor, entry.attempt))

    def _decide_vote(
        self, dataset: Dataset, entry: PrepareAttempt, added_cost: int
    ) -> Refusal | None:
        if entry.supersedes and self.inherits_vote(dataset, entry):
            return None
        if entry.refusal is not None:
            return entry.refusal
        if entry.signed_attempt:
            return None if self.doubts.has_lost_vote(dataset, entry) else ABORTED_REFUSAL
        if entry.attempt in dataset.in_doubt_refusals:
            return dataset.in_doubt_refusals[entry.attempt]
        if dataset.drifted_hosts:
            return DRIFT_REFUSAL
        return self.check_request(dataset, entry, added_cost)

    def abort_attempt(self, dataset_name: str, number: int, detail: str) -> None:
        dataset = self._state.datasets[dataset_name]
        dataset.in_doubt_releases.pop(number, None)
        is_tombstone = number not in dataset.attempts
        if (attempt := _advance_attempt(dataset, number, "abort")) is None:
            return
        attempt.refusal = ABORTED_REFUSAL
        if not is_tombstone:
            cost = self.refund_draws(dataset, self.release_draws(attempt.draw_ids))
            self._append_outcome("abort", dataset_name, number, attempt, cost, detail)

    def _append_outcome(
        self,
        kind: str,
        dataset_name: str,
        number: int,
        attempt: Attempt,
        cost: int,
        detail: str,
        payer: str = "",
        decision: Decision | None = None,
    ) -> None:
        time_ms, amount = self._state.time_ms, format_amount(cost)
        fields = (kind, time_ms, dataset_name, detail, number, attempt.release_id, amount)
        self._audit.append(
            AuditEvent(*fields, payer, restricted_ids=attempt.restricted_ids, decision=decision)
        )
