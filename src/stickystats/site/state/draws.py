"""The life of a draw at a site: its record, its holders, and its cost in the dataset's accounts.

Several attempts can hold one draw. Values leave the site only while their draw is charged.
"""

from collections.abc import Iterable, Iterator
from typing import Literal

import msgspec

from stickystats.consensus.interface import Records
from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import (
    Refusal,
    encode,
)
from stickystats.protocol.packing import unpack_values
from stickystats.site.state import spending
from stickystats.site.state.audit import AuditTrail
from stickystats.site.state.commands import (
    PrepareAttempt,
    RequestedDraw,
)
from stickystats.site.state.model import Dataset, SiteState

DRAW_PREFIX = b"d"
VALUES_PREFIX = b"v"

DrawState = Literal["reserved", "charged", "refunded"]
DrawEvent = Literal["reserve", "charge", "refund"]

DRAW_TRANSITIONS: dict[DrawState, dict[DrawEvent, DrawState]] = {
    # It costs nothing, and its values are kept for a later yes vote. A new draw starts here too.
    "refunded": {"reserve": "reserved"},
    # It waits for its holders, the prepared attempts. The first to commit charges it, and the
    # last to abort refunds it.
    "reserved": {"charge": "charged", "refund": "refunded"},
    "charged": {},
}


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
decode_draw = msgspec.msgpack.Decoder(Draw).decode


def are_draws_charged(draws: RequestedDraws) -> bool:
    return all(record is not None and record.state == "charged" for _, record in draws.values())


def check_saved_costs(draws: RequestedDraws) -> Refusal | None:
    """A restore takes restricted ids from the coordinator, which could name a costlier draw."""
    for requested, record in draws.values():
        if record is not None and parse_amount(record.cost) != parse_amount(requested.cost):
            detail = f"a restore recorded the cost {record.cost} for a draw of {requested.cost}"
            return Refusal("site_policy", detail)
    return None


class DrawLedger:
    def __init__(self, state: SiteState, records: Records, audit: AuditTrail) -> None:
        self._state = state
        self._records = records
        self._audit = audit
        self._holder_counts: dict[bytes, int] = {}
        for dataset in state.datasets.values():
            for attempt in dataset.attempts.values():
                if attempt.state == "prepared":
                    self.hold_draws(set(attempt.draw_ids))

    def get_draw(self, draw_id: bytes) -> Draw | None:
        record = self._records.get(DRAW_PREFIX + draw_id)
        return None if record is None else decode_draw(record)

    def scan_draws(self, start: bytes = b"") -> Iterator[tuple[bytes, Draw]]:
        for key, record in self._records.scan(DRAW_PREFIX, start):
            yield key[1:], decode_draw(record)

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

    def add_spending(self, dataset: Dataset, cost: int, day: int | None = None) -> int:
        """Return the day under which `cost` is recorded. Only a restored charge has a `day`."""
        latest_day = max(dataset.latest_day, dataset.coordinator_day) if day is None else day
        day = self._state.get_day() if day is None else day
        spending.add_spending(dataset, cost, day, latest_day)
        return day

    def _reserve_draws(self, dataset: Dataset, entry: PrepareAttempt, draws: RequestedDraws) -> int:
        """Hold `draws`, save the values that are new, and return the amount that this reserves."""
        self.hold_draws(draws)
        values_prefix = VALUES_PREFIX + self._state.sequence.to_bytes(8)
        changes, unreserved_draws = [], []
        for index, (requested, draw) in enumerate(draws.values()):
            if draw is None:
                draw = Draw(entry.dataset, entry.snapshot, requested.cost, "refunded", 0, b"")
            if draw.state == "refunded":
                unreserved_draws.append(draw)
            elif draw.values_key:
                continue
            changes.append((index, requested, draw))
        cost = self._advance_draws(dataset, unreserved_draws, "reserve")
        put_record = self._records.put
        for index, requested, draw in changes:
            if not draw.values_key:
                assert requested.values is not None
                draw.values_key = values_prefix + index.to_bytes(2)
                values, count = requested.values, requested.packed_value_count
                put_record(draw.values_key, unpack_values(values, count) if count else values)
            put_record(DRAW_PREFIX + requested.draw_id, encode(draw))
        return cost

    def settle_draws(
        self, dataset: Dataset, draws: list[tuple[bytes, Draw]], event: DrawEvent
    ) -> int:
        """Charge or refund those of `draws` that are reserved, and return their cost."""
        keys, reserved_draws = [], []
        for draw_id, draw in draws:
            if draw.state == "reserved":
                keys.append(DRAW_PREFIX + draw_id)
                reserved_draws.append(draw)
        cost = self._advance_draws(dataset, reserved_draws, event)
        for key, draw in zip(keys, reserved_draws, strict=True):
            self._records.put(key, encode(draw))
        return cost

    def refund_draws(self, dataset: Dataset, draws: list[tuple[bytes, Draw]]) -> int:
        unheld_draws = [item for item in draws if item[0] not in self._holder_counts]
        cost = self.settle_draws(dataset, unheld_draws, "refund")
        if cost and dataset.total_excess:
            dataset.lower_total(dataset.total)
            detail = f"{dataset.unit}={format_amount(dataset.total)}"
            self._audit.append_steward_event("set_budget", draws[0][1].dataset, detail)
        return cost

    def _advance_draws(
        self, dataset: Dataset, draws: list[Draw], event: DrawEvent, day: int | None = None
    ) -> int:
        """Move the draws' cost between the dataset's accounts, and return it. The caller saves."""
        cost = 0
        for draw in draws:
            draw.state = DRAW_TRANSITIONS[draw.state][event]
            cost += parse_amount(draw.cost)
        dataset.reserved += cost if event == "reserve" else -cost
        assert dataset.reserved >= 0
        if event == "charge":
            dataset.charged += cost
        elif event == "refund":
            for draw in draws:
                if draw.day in dataset.spending_by_day:
                    dataset.spending_by_day[draw.day] -= parse_amount(draw.cost)
        elif draws:
            day = self.add_spending(dataset, cost, day)
            for draw in draws:
                draw.day = day
        return cost

    def hold_draws(self, draw_ids: Iterable[bytes]) -> None:
        for draw_id in draw_ids:
            self._holder_counts[draw_id] = self._holder_counts.get(draw_id, 0) + 1

    def release_draws(self, draw_ids: tuple[bytes, ...]) -> list[tuple[bytes, Draw]]:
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

    def restore_charge(self, name: str, draw_id: bytes, snapshot: str, cost: str, day: int) -> int:
        """Mark a draw as charged on `day`, whatever the total. Return the amount that this adds."""
        dataset = self._state.datasets[name]
        draw = self.get_draw(draw_id) or Draw(name, snapshot, cost, "refunded", 0, b"")
        if draw.state == "refunded":
            self._advance_draws(dataset, [draw], "reserve", day)
        return self.settle_draws(dataset, [(draw_id, draw)], "charge")
