"""The ledger after a rollback: restored charges, lost votes, and attempts in doubt."""

from collections.abc import Iterable
from operator import attrgetter
from typing import TYPE_CHECKING

import msgspec

from stickystats.consensus.interface import Records
from stickystats.migrations.protocol.messages import (
    ReleaseOrigin,
    SignedPayers,
    encode,
)
from stickystats.migrations.site.audit import AuditEvent, AuditTrail
from stickystats.migrations.site.commands import (
    CommitAttempt,
    PrepareAttempt,
    RestoreCharges,
    RestoredCharge,
)
from stickystats.migrations.site.model import Dataset, SiteState
from stickystats.migrations.site.policy import ABORTED_REFUSAL
from stickystats.migrations.site.rosters import find_roster
from stickystats.migrations.site.transitions import DOUBT_TRANSITIONS, DoubtEvent
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.times import MILLISECONDS_PER_DAY

if TYPE_CHECKING:
    from stickystats.migrations.site.ledger import Ledger

PAYER_PREFIX = b"p"  # By draw id: the `SignedPayer` of a draw that a restore has charged.
# By release id: its roster and those pinned at its restore, or else `REPEATED_RELEASE_MARKER`.
RESTORED_RELEASE_PREFIX = b"l"
REPEATED_RELEASE_MARKER = b"2"
RESTORED_RELEASE_DETAIL = "restored from the coordinator's history"


class Doubts:
    def __init__(
        self, state: SiteState, records: Records, audit: AuditTrail, ledger: "Ledger"
    ) -> None:
        self._state = state
        self._records = records
        self._audit = audit
        self._ledger = ledger

    def has_lost_vote(self, dataset: Dataset, entry: PrepareAttempt) -> bool:
        """Return whether a rollback lost the yes vote on `entry.signed_attempt`, which still binds.

        The signature of an attempt that is known to have ended proves nothing, or a cheating
        coordinator could revive every vote that it has aborted.
        """
        number = entry.signed_attempt
        if not number or dataset.is_forgotten(number):
            return False
        if number in dataset.attempts:
            # A delayed prepare can get a no vote after the rollback, which does not end the doubt.
            attempt = dataset.attempts[number]
            has_yes_vote = attempt.draw_ids and attempt.refusal in (None, ABORTED_REFUSAL)
            draw_ids = set(map(attrgetter("draw_id"), entry.draws))
            numbers = (entry.attempt, *entry.supersedes)
            doubts = filter(None, map(dataset.in_doubt_draws.get, numbers))
            return not has_yes_vote and draw_ids in map(set, doubts)
        # A restore closes a superseded attempt, and puts its successor in doubt.
        return not dataset.is_closed_by_restore(number) or any(
            item in dataset.in_doubt_draws for item in (entry.attempt, *entry.supersedes)
        )

    def restore_charge(
        self, dataset_name: str, draw_id: bytes, snapshot: str, cost: str, day: int | None = None
    ) -> int:
        """Mark a draw as charged on `day`, whatever the total. Return the amount that this adds."""
        draw = self._ledger.reserve_restored_draw(dataset_name, draw_id, snapshot, cost, day)
        return self._ledger.settle_draws(
            self._state.datasets[dataset_name], [(draw_id, draw)], "charge"
        )

    def restore_release(self, dataset: Dataset, command: RestoreCharges) -> None:
        """Charge the draws of `command`, and log its release once."""
        name, snapshot, now_ms = command.dataset, command.snapshot, self._state.time_ms
        origin = command.origin or ReleaseOrigin(b"")
        time_ms = min(origin.time_ms or now_ms, now_ms)
        key = RESTORED_RELEASE_PREFIX + origin.release_id
        needs_event = bool(origin.release_id) and self._records.get(key) is None
        self._save_payers(command.payers)
        attempt = dataset.attempts.get(origin.attempt) if needs_event else None
        if attempt and attempt.release_id == origin.release_id and attempt.state != "aborted":
            self._ledger.commit(
                dataset, CommitAttempt(now_ms, name, origin.attempt, command.decision)
            )
            needs_event = False
        cost, day = 0, (origin.time_ms or now_ms) // MILLISECONDS_PER_DAY
        for draw_id, draw_cost in command.list_draw_costs(dataset.lineage):
            cost += self.restore_charge(name, draw_id, snapshot, draw_cost, day)
        statistics = (snapshot, command.definitions, command.restricted_ids)
        if needs_event:
            roster = find_roster(self._records, command.roster_id)
            own_version = {command.roster_id: roster.version} if roster else {}
            self._records.put(key, encode(dataset.roster_versions | own_version))
            header = ("restore_release", time_ms, name, RESTORED_RELEASE_DETAIL, origin.attempt)
            request = (origin.analyst, origin.purpose, *statistics)
            self._audit.append(
                AuditEvent(*header, origin.release_id, format_amount(cost), *request)
            )
        elif cost or command.origin is None:
            detail = f"{dataset.unit}={format_amount(cost)}"
            self._audit.append_steward_event("restore_charges", name, detail, *statistics)

    def restore_open_attempts(self, attempts: dict[int, RestoreCharges]) -> None:
        """Make `attempts` the only ones in doubt, and reserve their draws, whatever the total."""
        for name, dataset in self._state.datasets.items():
            for number in list(dataset.in_doubt_draws):
                self.resolve_doubt(name, number, "restored_again")
        for number, attempt in attempts.items():
            self._add_doubt(number, attempt)

    def record_cold_start(self) -> None:
        if self._state.rules_version >= 3:
            self._state.cold_start_sequence = self._state.sequence

    def start_epoch(self, open_attempts: tuple[int, ...] | None) -> None:
        """Settle what no call will end, since the coordinator now has only `open_attempts`.

        A floor would do the same, but its charges could follow the site's repair.
        """
        has_rules_3 = self._state.rules_version >= 3
        if has_rules_3 and self._state.missing_position is not None:
            self._state.epoch_attempts = open_attempts
        for name, dataset in self._state.datasets.items():
            for number in list(dataset.in_doubt_releases):  # It may have published them.
                self.restore_closed_release(dataset, number)
            if open_attempts is not None:
                closed_numbers = dataset.in_doubt_draws.keys() - open_attempts
                for number in sorted(closed_numbers) if has_rules_3 else ():
                    self.resolve_doubt(name, number, "closed_without_call")
                for number in sorted(dataset.attempts.keys() - open_attempts):
                    self._ledger.abort_attempt(name, number, "closed by the coordinator")

    def refund_closed_attempts(self, dataset_name: str, superseded_numbers: Iterable[int]) -> None:
        """Abort the prepared attempts that a restore has closed, since no call will end them."""
        dataset = self._state.datasets[dataset_name]
        kept_numbers = {*superseded_numbers, *dataset.in_doubt_draws}
        for number in dataset.attempts:
            if dataset.is_closed_by_restore(number) and number not in kept_numbers:
                self._ledger.abort_attempt(dataset_name, number, "closed by the coordinator")

    def add_cold_start_doubt(self, dataset_name: str, number: int, payers: SignedPayers) -> None:
        """Put a prepared attempt in doubt, if its vote predates the site's latest cold start."""
        dataset = self._state.datasets[dataset_name]
        attempt = dataset.attempts.get(number)
        if attempt is None or attempt.state != "prepared" or number in dataset.in_doubt_draws:
            return
        if 0 < attempt.vote_sequence <= self._state.cold_start_sequence:
            vote = self._audit.find_event(attempt.vote_sequence)
            assert vote is not None
            costs = [draw.cost for draw in map(self._ledger.get_draw, attempt.draw_ids) if draw]
            charges = tuple(map(RestoredCharge, vote.definitions, costs))
            fields = (dataset_name, attempt.snapshot, charges)
            doubt = RestoreCharges(*fields, restricted_ids=attempt.restricted_ids, payers=payers)
            self._add_doubt(number, doubt)

    def inherit_doubt(self, entry: PrepareAttempt, predecessor: int) -> None:
        dataset = self._state.datasets[entry.dataset]
        is_charged = dataset.is_attempt_charged(entry.attempt)
        if is_charged or entry.attempt in dataset.in_doubt_draws:
            event: DoubtEvent = "successor_charged" if is_charged else "successor_in_doubt"
            self.resolve_doubt(entry.dataset, predecessor, event)
        else:
            dataset.in_doubt_draws[entry.attempt] = dataset.in_doubt_draws.pop(predecessor)
            if payers := dataset.in_doubt_payers.pop(predecessor, None):
                dataset.in_doubt_payers[entry.attempt] = payers

    def restore_closed_release(self, dataset: Dataset, number: int) -> None:
        """Log the release of an attempt in doubt that closed without a call to this site."""
        if encoded := dataset.in_doubt_releases.pop(number, None):
            self.restore_release(dataset, msgspec.msgpack.decode(encoded, type=RestoreCharges))

    def resolve_doubt(self, dataset_name: str, number: int, event: DoubtEvent) -> None:
        dataset = self._state.datasets[dataset_name]
        keeps_charge = DOUBT_TRANSITIONS[event] == "charge"
        dataset.in_doubt_releases.pop(number, None)
        draws = self._ledger.release_draws(dataset.in_doubt_draws.pop(number))
        payers, charged = dataset.in_doubt_payers.pop(number, {}), 0
        if keeps_charge:
            self._save_payers(payers)
            charged = self._ledger.settle_draws(dataset, draws, "charge")
        else:
            self._ledger.refund_draws(dataset, draws)
        if keeps_charge and number in dataset.attempts:
            dataset.attempts[number].is_charge_inherited = True
        # Also for a refund, so that a second rollback which loses it is detected.
        detail = f"{dataset.unit}={format_amount(charged)}"
        self._audit.append(
            AuditEvent("restore_charges", self._state.time_ms, dataset_name, detail, number)
        )

    def _add_doubt(self, number: int, attempt: RestoreCharges) -> None:
        name, snapshot = attempt.dataset, attempt.snapshot
        dataset = self._state.datasets[name]
        costs = dict(attempt.list_draw_costs(dataset.lineage))
        for draw_id, cost in costs.items():
            draw = self._ledger.reserve_restored_draw(name, draw_id, snapshot, cost)
            self._ledger.put_draw(draw_id, draw)
        self._ledger.hold_draws(costs)
        dataset.in_doubt_draws[number] = tuple(costs)
        if attempt.payers:
            dataset.in_doubt_payers[number] = attempt.payers
        if attempt.origin is not None and attempt.origin.attempt == number:
            dataset.in_doubt_releases[number] = encode(attempt)
        vote = dataset.attempts.get(number)
        if self._state.rules_version and vote and vote.refusal and vote.refusal != ABORTED_REFUSAL:
            # A delayed prepare can reach the site before it notices the rollback.
            dataset.in_doubt_refusals[number] = vote.refusal
            del dataset.attempts[number]
        request = (snapshot, attempt.definitions, attempt.restricted_ids)
        detail = f"{dataset.unit}=0"
        self._audit.append_steward_event("restore_charges", name, detail, *request)
        if dataset.is_attempt_charged(number):
            self.resolve_doubt(name, number, "committed")

    def _save_payers(self, payers: SignedPayers) -> None:
        """Call just before the draws are charged. One that is charged already keeps its payer."""
        for draw_id, payer in payers.items():
            if (draw := self._ledger.get_draw(draw_id)) is None or draw.state != "charged":
                self._records.put(PAYER_PREFIX + draw_id, encode(payer))
