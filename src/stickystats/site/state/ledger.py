"""Votes, reservations, charges and refunds: the replicated half of a site's commit protocol.

It follows the tables in `transitions` and `draws`. What only a rollback needs is in `recovery`.
"""

from functools import partial
from operator import attrgetter

from stickystats.consensus.interface import Records
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import (
    REPLACED_ROSTER_REFUSAL,
    DecisionRecord,
    Refusal,
)
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.site.state.audit import AuditEvent, AuditTrail
from stickystats.site.state.commands import (
    AbortAttempt,
    AttemptEntry,
    CommitAttempt,
    PrepareAttempt,
)
from stickystats.site.state.draws import (
    DrawLedger,
    RequestedDraws,
    are_draws_charged,
    check_saved_costs,
)
from stickystats.site.state.model import Attempt, Dataset, SiteState
from stickystats.site.state.policy import (
    ABORTED_REFUSAL,
    DRIFT_REFUSAL,
    EXCEEDED_TOTAL_REFUSAL,
    SOURCES_LOST_REFUSAL,
    UNACCOUNTED_TIME_REFUSAL,
    check_budget,
    check_policy,
    check_pooled_output,
    exceeds_limit,
)
from stickystats.site.state.rosters import read_roster
from stickystats.site.state.transitions import (
    ATTEMPT_TRANSITIONS,
    AttemptEvent,
)

COMMIT_PREFIX = b"c"  # By release id: the sequence of its commit, or else of its restore.

_get_draw_id, _get_definition = attrgetter("draw_id"), attrgetter("definition")


def _advance_attempt(dataset: Dataset, number: int, event: AttemptEvent) -> Attempt | None:
    """Return the attempt in its next state, or `None` if its state does not allow `event`."""
    attempt, is_forgotten = dataset.attempts.get(number), dataset.is_forgotten(number)
    state = ATTEMPT_TRANSITIONS[None if attempt is None else attempt.state].get(event)
    if state is None or (attempt is None and is_forgotten):
        return None
    if attempt is None:
        attempt = dataset.attempts[number] = Attempt(state)
    elif is_forgotten:
        del dataset.attempts[number]
    attempt.state = state
    return attempt


class Ledger(DrawLedger):
    def __init__(self, state: SiteState, records: Records, audit: AuditTrail) -> None:
        super().__init__(state, records, audit)
        self._read_roster = partial(read_roster, records)

    def find_commit(self, release_id: bytes) -> AuditEvent | None:
        """Return the event of the release's commit, or else of its restore."""
        record = self._records.get(COMMIT_PREFIX + release_id)
        return None if record is None else self._audit.find_event(int.from_bytes(record))

    def append_commit(self, event: AuditEvent) -> None:
        self._audit.append(event)
        self._records.put(COMMIT_PREFIX + event.release_id, self._state.sequence.to_bytes(8))

    def awaits_outcome(self, dataset: Dataset, entry: PrepareAttempt, added_cost: int) -> bool:
        """Return whether a limit refuses `entry`, and an older attempt may no longer hold its part.

        Only older ones count, so that two sites cannot wait for each other.
        """
        day = entry.time_ms // MILLISECONDS_PER_DAY
        return exceeds_limit(dataset, added_cost, day) and any(
            number < entry.attempt for number in dataset.list_unresolved_attempts(entry.floor)
        )

    def check_request(
        self, dataset: Dataset, entry: PrepareAttempt, added_cost: int
    ) -> Refusal | None:
        """Check everything but drift, against the state as it is now."""
        if entry.roster_id not in dataset.roster_versions:
            return REPLACED_ROSTER_REFUSAL  # It was pinned when `entry` was created.
        if dataset.snapshots[entry.snapshot].is_retired:
            return Refusal("snapshot_retired", f"snapshot {entry.snapshot} is retired")
        if dataset.has_unaccounted_time and added_cost:
            return UNACCOUNTED_TIME_REFUSAL
        if dataset.are_sources_lost:
            return SOURCES_LOST_REFUSAL
        if dataset.charged + dataset.reserved > dataset.total:
            # A restored draw adds no cost, but the coordinator may have invented it.
            return EXCEEDED_TOTAL_REFUSAL
        day = entry.time_ms // MILLISECONDS_PER_DAY
        return (
            check_policy(dataset, entry, added_cost, day)
            or check_pooled_output(dataset.policy, entry, self._read_roster)
            or check_budget(dataset, added_cost)
        )

    def prepare(self, dataset: Dataset, entry: PrepareAttempt) -> None:
        if entry.attempt in dataset.attempts or dataset.is_forgotten(entry.attempt):
            return
        dataset.latest_day = max(dataset.latest_day, self._state.get_day())
        dataset.coordinator_day = entry.coordinator_day
        draws, added_cost = self.read_request(entry)
        refusal = self._decide_vote(dataset, entry, draws, added_cost)
        if refusal and not entry.refusal and self.awaits_outcome(dataset, entry, added_cost):
            return
        cost = self._reserve_draws(dataset, entry, draws) if refusal is None else 0
        attempt = _advance_attempt(dataset, entry.attempt, "vote_no" if refusal else "vote_yes")
        assert attempt is not None
        attempt.release_id, attempt.roster_id = entry.release_id, entry.roster_id
        attempt.snapshot, attempt.draw_ids = entry.snapshot, tuple(map(_get_draw_id, entry.draws))
        attempt.refusal, attempt.restricted_ids = refusal, entry.restricted_ids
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
        if entry.floor > dataset.floor:
            dataset.raise_floor(min(entry.floor, entry.attempt))

    def save_charged_values(self, dataset: Dataset, entry: PrepareAttempt) -> Refusal | None:
        """Save the values of `entry`, whose draws are all charged, unless a vote on it is no."""
        draws, added_cost = self.read_request(entry)
        refusal = self._decide_vote(dataset, entry, draws, added_cost)
        if refusal or not are_draws_charged(draws):
            return refusal or ABORTED_REFUSAL
        self._reserve_draws(dataset, entry, draws)
        self.release_draws(tuple(draws))
        return None

    def commit(self, dataset: Dataset, entry: CommitAttempt) -> None:
        if (attempt := _advance_attempt(dataset, entry.attempt, "commit")) is None:
            return
        cost = self.settle_draws(dataset, self.release_draws(attempt.draw_ids), "charge")
        self.append_commit(self._create_outcome("commit", entry, attempt, cost, entry.decision))

    def abort(self, dataset: Dataset, entry: AbortAttempt) -> None:
        is_tombstone = entry.attempt not in dataset.attempts
        if (attempt := _advance_attempt(dataset, entry.attempt, "abort")) is not None:
            attempt.refusal = ABORTED_REFUSAL
            if not is_tombstone:
                cost = self.refund_draws(dataset, self.release_draws(attempt.draw_ids))
                self._audit.append(self._create_outcome("abort", entry, attempt, cost))
        dataset.raise_floor(min(entry.floor, entry.attempt))

    def _decide_vote(
        self, dataset: Dataset, entry: PrepareAttempt, draws: RequestedDraws, added_cost: int
    ) -> Refusal | None:
        if refusal := check_saved_costs(draws) or entry.refusal:
            return refusal
        if entry.is_vote_lost:  # Its restore has charged the draws, so that yes still binds.
            return None if are_draws_charged(draws) else ABORTED_REFUSAL
        if dataset.drifted_hosts:
            return DRIFT_REFUSAL
        return self.check_request(dataset, entry, added_cost)

    def _create_outcome(
        self,
        kind: str,
        entry: AttemptEntry,
        attempt: Attempt,
        cost: int,
        decision: DecisionRecord | None = None,
    ) -> AuditEvent:
        return AuditEvent(
            *(kind, self._state.time_ms, entry.dataset, "", entry.attempt, attempt.release_id),
            cost=format_amount(cost),
            analyst="" if decision is None else decision.payer,
            restricted_ids=attempt.restricted_ids,
            decision=decision,
        )
