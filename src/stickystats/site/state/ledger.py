"""Votes, reservations, charges and refunds: the replicated half of a site's commit protocol.

`transitions` has the tables that it follows.
"""

from collections.abc import Collection, Iterable, Iterator
from functools import partial
from operator import attrgetter

import msgspec

from stickystats.consensus.interface import Records
from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import (
    ABORTED,
    Decision,
    Refusal,
    ReleaseOrigin,
    encode,
)
from stickystats.protocol.packing import unpack_values
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.site.state import spending
from stickystats.site.state.audit import UNPUBLISHED_KIND, AuditEvent, AuditTrail
from stickystats.site.state.commands import (
    AbortAttempt,
    CommitAttempt,
    PrepareAttempt,
    RequestedDraw,
    RestoreCharges,
)
from stickystats.site.state.model import Attempt, Dataset, SiteState
from stickystats.site.state.policy import (
    DRIFT_REFUSAL,
    EXCEEDED_TOTAL_REFUSAL,
    SOURCES_LOST_REFUSAL,
    UNACCOUNTED_TIME_REFUSAL,
    UNPINNED_ROSTER_REFUSAL,
    check_budget,
    check_policy,
    check_pooled_output,
)
from stickystats.site.state.rosters import find_roster, read_roster
from stickystats.site.state.transitions import (
    ATTEMPT_TRANSITIONS,
    DRAW_TRANSITIONS,
    AttemptEvent,
    DrawEvent,
    DrawState,
)

DRAW_PREFIX = b"d"
VALUES_PREFIX = b"v"
# By release id: its roster and those pinned at its restore, or else `REPEATED_RELEASE_MARKER`.
RESTORED_RELEASE_PREFIX = b"l"
REPEATED_RELEASE_MARKER = b"2"
RESTORED_RELEASE_DETAIL = "restored from the coordinator's history"
ABORTED_REFUSAL = Refusal(ABORTED, "the attempt was aborted")


class Draw(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    dataset: str
    snapshot: str
    cost: str
    state: DrawState
    day: int  # When it was last reserved, for the spending cap.
    # Values are keyed by ledger sequence, so that they are appended and written once. Empty for a
    # charge that was restored after a rollback, until the draw is computed again.
    values_key: bytes


RequestedDraws = dict[bytes, tuple[RequestedDraw, Draw | None]]  # With their records, by id.
_get_draw_id, _get_definition = attrgetter("draw_id"), attrgetter("definition")
_decode_draw = msgspec.msgpack.Decoder(Draw).decode


def are_draws_charged(draws: RequestedDraws) -> bool:
    return all(record is not None and record.state == "charged" for _, record in draws.values())


def _check_saved_costs(draws: RequestedDraws) -> Refusal | None:
    """A restore takes restricted ids from the coordinator, which could name a costlier draw."""
    for requested, record in draws.values():
        if record is not None and parse_amount(record.cost) != parse_amount(requested.cost):
            detail = f"a restore recorded the cost {record.cost} for a draw of {requested.cost}"
            return Refusal("site_policy", detail)
    return None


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


def _list_numbers(numbers: Collection[int], start: int, stop: int) -> list[int]:
    """Return those of `numbers` from `start` to `stop`, by the shorter of the two iterations."""
    if stop - start < len(numbers):
        return [number for number in range(start, stop) if number in numbers]
    return sorted(number for number in numbers if start <= number < stop)


class Ledger:
    def __init__(self, state: SiteState, records: Records, audit: AuditTrail) -> None:
        self._state = state
        self._records = records
        self._audit = audit
        self._holder_counts: dict[bytes, int] = {}
        for dataset in state.datasets.values():
            for attempt in dataset.attempts.values():
                if attempt.state == "prepared":
                    self._hold_draws(set(attempt.draw_ids))
            for draw_ids in dataset.in_doubt_draws.values():
                self._hold_draws(draw_ids)

    def get_draw(self, draw_id: bytes) -> Draw | None:
        record = self._records.get(DRAW_PREFIX + draw_id)
        return None if record is None else _decode_draw(record)

    def scan_draws(self, start: bytes = b"") -> Iterator[tuple[bytes, Draw]]:
        for key, record in self._records.scan(DRAW_PREFIX, start):
            yield key[1:], _decode_draw(record)

    def read_values(self, draw_ids: Iterable[bytes]) -> bytes:
        """Return the draws' values, concatenated. Only charged values may leave the site."""
        parts = []
        for draw_id in draw_ids:
            draw = self.get_draw(draw_id)
            assert draw is not None and draw.state == "charged"
            values = self._records.get(draw.values_key)
            assert values is not None
            parts.append(values)
        return b"".join(parts)

    def list_awaited_snapshots(self, dataset: Dataset) -> list[str]:
        """Return the snapshots whose rows are needed to compute a draw in doubt again."""
        draws = [self.get_draw(item) for ids in dataset.in_doubt_draws.values() for item in ids]
        names = {draw.snapshot for draw in draws if draw and not draw.values_key}
        return [
            name for name, it in dataset.snapshots.items() if name in names and not it.is_retired
        ]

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
            draw_ids = set(map(_get_draw_id, entry.draws))
            numbers = (entry.attempt, *entry.supersedes)
            doubts = filter(None, map(dataset.in_doubt_draws.get, numbers))
            return not has_yes_vote and draw_ids in map(set, doubts)
        # A restore closes a superseded attempt, and puts its successor in doubt.
        return not dataset.is_closed_by_restore(number) or any(
            item in dataset.in_doubt_draws for item in (entry.attempt, *entry.supersedes)
        )

    def add_spending(self, dataset: Dataset, cost: int, day: int | None = None) -> int:
        """Return the day under which `cost` is recorded. Only a restored charge has a `day`."""
        latest_day = max(dataset.latest_day, dataset.coordinator_day) if day is None else day
        day = self._state.get_day() if day is None else day
        spending.add_spending(dataset, cost, day, latest_day, self._state.rules_version)
        return day

    def read_request(self, entry: PrepareAttempt) -> tuple[RequestedDraws, int]:
        """Return the distinct draws of `entry`, and the cost of those not reserved or charged."""
        draws: RequestedDraws = {}
        added_cost = 0
        for requested in entry.draws:
            draws[requested.draw_id] = requested, self.get_draw(requested.draw_id)
        for requested, draw in draws.values():
            if draw is None or draw.state == "refunded":
                added_cost += parse_amount(requested.cost)
        return draws, added_cost

    def check_request(
        self, dataset: Dataset, entry: PrepareAttempt, added_cost: int
    ) -> Refusal | None:
        """Check everything but drift, against the state as it is now."""
        if entry.roster_id not in dataset.roster_versions:
            return UNPINNED_ROSTER_REFUSAL
        if dataset.snapshots[entry.snapshot].is_retired:
            return Refusal("snapshot_retired", f"snapshot {entry.snapshot} is retired")
        if dataset.has_unaccounted_time and added_cost:
            return UNACCOUNTED_TIME_REFUSAL
        if dataset.are_sources_lost:
            return SOURCES_LOST_REFUSAL
        if self._state.rules_version and dataset.charged + dataset.reserved > dataset.total:
            # A restored draw adds no cost, but the coordinator may have invented it.
            return EXCEEDED_TOTAL_REFUSAL
        return (
            check_policy(dataset, entry, added_cost, entry.time_ms // MILLISECONDS_PER_DAY)
            or check_pooled_output(dataset.policy, entry, partial(read_roster, self._records))
            or check_budget(dataset, added_cost)
        )

    def prepare(self, dataset: Dataset, entry: PrepareAttempt) -> None:
        if entry.attempt in dataset.attempts or dataset.is_forgotten(entry.attempt):
            return
        if self._state.rules_version:
            dataset.latest_day = max(dataset.latest_day, self._state.get_day())
            dataset.coordinator_day = entry.coordinator_day
        draws, added_cost = self.read_request(entry)
        refusal = _check_saved_costs(draws) or self._decide_vote(dataset, entry, added_cost)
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
        for number in entry.supersedes:
            if number < entry.attempt:
                self._abort(entry.dataset, number, "superseded")
                if number in dataset.in_doubt_draws:
                    self._inherit_doubt(entry, number)
        self._raise_floor(entry.dataset, min(entry.floor, entry.attempt))

    def save_charged_values(self, dataset: Dataset, entry: PrepareAttempt) -> Refusal | None:
        """Save the values of `entry`, whose draws are all charged, unless a vote on it is no."""
        draws, added_cost = self.read_request(entry)
        refusal = _check_saved_costs(draws) or self._decide_vote(dataset, entry, added_cost)
        if refusal or not are_draws_charged(draws):
            return refusal or ABORTED_REFUSAL
        self._reserve_draws(dataset, entry, draws)
        self._release_draws(tuple(draws))
        return None

    def commit(self, dataset: Dataset, entry: CommitAttempt) -> None:
        if (attempt := _advance_attempt(dataset, entry.attempt, "commit")) is None:
            return
        cost = self._charge_draws(dataset, self._release_draws(attempt.draw_ids))
        name, number, decision = entry.dataset, entry.attempt, entry.decision
        payer = "" if decision is None else decision.payer
        self._append_outcome("commit", name, number, attempt, cost, "", payer, decision)
        attempt.commit_sequence = 0 if decision is None else self._state.sequence
        if entry.attempt in dataset.in_doubt_draws:
            self._resolve_doubt(entry.dataset, entry.attempt, keeps_charge=True)

    def abort(self, entry: AbortAttempt) -> None:
        if entry.is_below_floor:
            self._restore_closed_release(self._state.datasets[entry.dataset], entry.attempt)
        self._abort(entry.dataset, entry.attempt, "")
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
            self._resolve_doubt(entry.dataset, entry.attempt, entry.keeps_charge)
        self._raise_floor(entry.dataset, min(entry.floor, entry.attempt))

    def restore_charge(
        self, dataset_name: str, draw_id: bytes, snapshot: str, cost: str, day: int | None = None
    ) -> int:
        """Mark a draw as charged on `day`, whatever the total. Return the amount that this adds."""
        draw = self._restore_draw(dataset_name, draw_id, snapshot, cost, day)
        return self._charge_draws(self._state.datasets[dataset_name], [(draw_id, draw)])

    def restore_release(self, dataset: Dataset, command: RestoreCharges) -> None:
        """Charge the draws of `command`, and log its release once."""
        name, snapshot, now_ms = command.dataset, command.snapshot, self._state.time_ms
        origin = command.origin or ReleaseOrigin(b"")
        time_ms = min(origin.time_ms or now_ms, now_ms)
        key = RESTORED_RELEASE_PREFIX + origin.release_id
        needs_event = bool(origin.release_id) and self._records.get(key) is None
        attempt = dataset.attempts.get(origin.attempt) if needs_event else None
        if attempt and attempt.release_id == origin.release_id and attempt.state != "aborted":
            self.commit(dataset, CommitAttempt(now_ms, name, origin.attempt))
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
                self._resolve_doubt(name, number, keeps_charge=False)
        for number, attempt in attempts.items():
            self._add_doubt(number, attempt)

    def start_epoch(self, open_attempts: Collection[int] | None) -> None:
        """Settle what no call will end, since the coordinator now has only `open_attempts`."""
        for name, dataset in self._state.datasets.items():
            for number in list(dataset.in_doubt_releases):  # It may have published them.
                self._restore_closed_release(dataset, number)
            if open_attempts is not None:
                for number in sorted(dataset.attempts.keys() - open_attempts):
                    self._abort(name, number, "closed by the coordinator")

    def refund_closed_attempts(self, dataset_name: str, superseded_numbers: Iterable[int]) -> None:
        """Abort the prepared attempts that a restore has closed, since no call will end them."""
        dataset = self._state.datasets[dataset_name]
        kept_numbers = {*superseded_numbers, *dataset.in_doubt_draws}
        for number in dataset.attempts:
            if dataset.is_closed_by_restore(number) and number not in kept_numbers:
                self._abort(dataset_name, number, "closed by the coordinator")

    def _add_doubt(self, number: int, attempt: RestoreCharges) -> None:
        name, snapshot = attempt.dataset, attempt.snapshot
        dataset = self._state.datasets[name]
        costs = dict(attempt.list_draw_costs(dataset.lineage))
        for draw_id, cost in costs.items():
            draw = self._restore_draw(name, draw_id, snapshot, cost)
            self._records.put(DRAW_PREFIX + draw_id, encode(draw))
        self._hold_draws(costs)
        dataset.in_doubt_draws[number] = tuple(costs)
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
            self._resolve_doubt(name, number, keeps_charge=True)

    def _restore_draw(
        self, dataset_name: str, draw_id: bytes, snapshot: str, cost: str, day: int | None = None
    ) -> Draw:
        draw = self.get_draw(draw_id) or Draw(dataset_name, snapshot, cost, "refunded", 0, b"")
        if draw.state == "refunded":
            self._advance_draw(self._state.datasets[dataset_name], draw_id, draw, "reserve", day)
        return draw

    def _inherit_doubt(self, entry: PrepareAttempt, predecessor: int) -> None:
        dataset = self._state.datasets[entry.dataset]
        is_charged = dataset.is_attempt_charged(entry.attempt)
        if is_charged or entry.attempt in dataset.in_doubt_draws:
            self._resolve_doubt(entry.dataset, predecessor, is_charged)
        else:
            dataset.in_doubt_draws[entry.attempt] = dataset.in_doubt_draws.pop(predecessor)

    def _restore_closed_release(self, dataset: Dataset, number: int) -> None:
        """Log the release of an attempt in doubt that closed without a call to this site."""
        if encoded := dataset.in_doubt_releases.pop(number, None):
            self.restore_release(dataset, msgspec.msgpack.decode(encoded, type=RestoreCharges))

    def _resolve_doubt(self, dataset_name: str, number: int, keeps_charge: bool) -> None:
        dataset = self._state.datasets[dataset_name]
        dataset.in_doubt_releases.pop(number, None)
        draws = self._release_draws(dataset.in_doubt_draws.pop(number))
        charged = self._charge_draws(dataset, draws) if keeps_charge else 0
        if not keeps_charge:
            self._refund_draws(dataset, draws)
        if keeps_charge and number in dataset.attempts:
            dataset.attempts[number].is_charge_inherited = True
        # Also for a refund, so that a second rollback which loses it is detected.
        detail = f"{dataset.unit}={format_amount(charged)}"
        self._audit.append(
            AuditEvent("restore_charges", self._state.time_ms, dataset_name, detail, number)
        )

    def _decide_vote(
        self, dataset: Dataset, entry: PrepareAttempt, added_cost: int
    ) -> Refusal | None:
        if entry.supersedes and self.inherits_vote(dataset, entry):
            return None
        if entry.refusal is not None:
            return entry.refusal
        if entry.signed_attempt:
            return None if self.has_lost_vote(dataset, entry) else ABORTED_REFUSAL
        if entry.attempt in dataset.in_doubt_refusals:
            return dataset.in_doubt_refusals[entry.attempt]
        if dataset.drifted_hosts:
            return DRIFT_REFUSAL
        return self.check_request(dataset, entry, added_cost)

    def _abort(self, dataset_name: str, number: int, detail: str) -> None:
        dataset = self._state.datasets[dataset_name]
        dataset.in_doubt_releases.pop(number, None)
        is_tombstone = number not in dataset.attempts
        if (attempt := _advance_attempt(dataset, number, "abort")) is None:
            return
        attempt.refusal = ABORTED_REFUSAL
        if not is_tombstone:
            cost = self._refund_draws(dataset, self._release_draws(attempt.draw_ids))
            self._append_outcome("abort", dataset_name, number, attempt, cost, detail)

    def _advance_draw(
        self, dataset: Dataset, draw_id: bytes, draw: Draw, event: DrawEvent, day: int | None = None
    ) -> int:
        """Move the draw's cost between the dataset's accounts, and return it. The caller saves."""
        assert event in DRAW_TRANSITIONS[draw.state], (draw.state, event)
        draw.state, cost = DRAW_TRANSITIONS[draw.state][event], parse_amount(draw.cost)
        dataset.reserved += cost if event == "reserve" else -cost
        assert dataset.reserved >= 0
        if event == "reserve":
            draw.day = self.add_spending(dataset, cost, day)
        elif event == "charge":
            dataset.charged += cost
        else:
            assert draw_id not in self._holder_counts
            if draw.day in dataset.spending_by_day:
                dataset.spending_by_day[draw.day] -= cost
        return cost

    def _raise_floor(self, dataset_name: str, floor: int) -> None:
        """Forget closed attempts. `dataset.floor` then stands for all of their tombstones."""
        dataset = self._state.datasets[dataset_name]
        if floor <= dataset.floor:
            return

        def list_closed_numbers(numbers: Collection[int]) -> list[int]:
            if self._state.rules_version:
                return _list_numbers(numbers, dataset.floor, floor)
            return [number for number in numbers if number < floor]

        # A refusal would have asked this site, so an attempt that closed without it was published.
        for number in list_closed_numbers(dataset.in_doubt_releases):
            self._restore_closed_release(dataset, number)
        for number in list_closed_numbers(dataset.in_doubt_draws):
            self._resolve_doubt(dataset_name, number, keeps_charge=True)
        for number in list_closed_numbers(dataset.in_doubt_refusals):
            del dataset.in_doubt_refusals[number]
        for number in list_closed_numbers(dataset.attempts):
            # An attempt is still prepared here only if the coordinator lost it or this site missed
            # a roster. Its values never left, so the refund is safe.
            if dataset.attempts[number].state == "prepared":
                self._abort(dataset_name, number, "closed by the coordinator")
            del dataset.attempts[number]
        dataset.floor = floor
        if dataset.closed_ranges and dataset.closed_ranges[-1][1] < floor:
            dataset.closed_ranges = ()

    def _reserve_draws(self, dataset: Dataset, entry: PrepareAttempt, draws: RequestedDraws) -> int:
        """Hold `draws`, save the values that are new, and return the amount that this reserves."""
        self._hold_draws(draws)
        put_record, cost = self._records.put, 0
        values_prefix = VALUES_PREFIX + self._state.sequence.to_bytes(8)
        for index, (requested, draw) in enumerate(draws.values()):
            if draw is None:
                draw = Draw(entry.dataset, entry.snapshot, requested.cost, "refunded", 0, b"")
            elif draw.state != "refunded" and draw.values_key:
                continue
            if not draw.values_key:
                assert requested.values is not None
                draw.values_key = values_prefix + index.to_bytes(2)
                values, count = requested.values, requested.packed_value_count
                put_record(draw.values_key, unpack_values(values, count) if count else values)
            if draw.state == "refunded":
                cost += self._advance_draw(dataset, requested.draw_id, draw, "reserve")
            put_record(DRAW_PREFIX + requested.draw_id, encode(draw))
        return cost

    def _charge_draws(self, dataset: Dataset, draws: list[tuple[bytes, Draw]]) -> int:
        cost = 0
        for draw_id, draw in draws:
            if draw.state == "reserved":
                cost += self._advance_draw(dataset, draw_id, draw, "charge")
                self._records.put(DRAW_PREFIX + draw_id, encode(draw))
        return cost

    def _refund_draws(self, dataset: Dataset, draws: list[tuple[bytes, Draw]]) -> int:
        cost = 0
        for draw_id, draw in draws:
            if draw.state == "reserved" and draw_id not in self._holder_counts:
                cost += self._advance_draw(dataset, draw_id, draw, "refund")
                self._records.put(DRAW_PREFIX + draw_id, encode(draw))
        if cost and dataset.total_excess:
            dataset.lower_total(dataset.total)
            detail = f"{dataset.unit}={format_amount(dataset.total)}"
            self._audit.append_steward_event("set_budget", draws[0][1].dataset, detail)
        return cost

    def _hold_draws(self, draw_ids: Iterable[bytes]) -> None:
        for draw_id in draw_ids:
            self._holder_counts[draw_id] = self._holder_counts.get(draw_id, 0) + 1

    def _release_draws(self, draw_ids: tuple[bytes, ...]) -> list[tuple[bytes, Draw]]:
        """End an attempt's hold on its draws, and return them."""
        draws = []
        for draw_id in dict.fromkeys(draw_ids):
            holder_count = self._holder_counts.pop(draw_id, 0)
            if holder_count > 1:
                self._holder_counts[draw_id] = holder_count - 1
            draw = self.get_draw(draw_id)
            assert draw is not None
            draws.append((draw_id, draw))
        return draws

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
