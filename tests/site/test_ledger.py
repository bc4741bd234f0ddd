"""Random sequences of entries, including those that no honest coordinator sends."""

from collections import Counter
from random import Random

import pytest

from stickystats.privacy.amounts import parse_amount
from stickystats.protocol.messages import Policy, Refusal
from stickystats.protocol.state_format import decode_state, encode_state
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.site.state import commands
from stickystats.site.state.audit import AuditTrail
from stickystats.site.state.ledger import Ledger
from stickystats.site.state.model import MILLISECONDS_PER_DAY, Dataset, SiteState, Snapshot
from tests.simulation.direct import MemoryRecords

LINEAGE, ROSTER_ID = bytes(16), bytes(32)
COSTS = {b"statistic %d" % index: ("0.1", "0.25", "1")[index % 3] for index in range(40)}
DRAW_IDS = {item: get_draw_id(LINEAGE, "s1", get_statistic_id(item)) for item in COSTS}
ENTRY_COUNT = 200


class RandomHistory:
    def __init__(self, seed):
        self.random = random = Random(seed)
        dataset = Dataset(
            LINEAGE,
            (),
            "epsilon",
            parse_amount(random.choice(["3", "8", "100"])),
            policy=Policy(period_cap=random.choice([None, "2"]), period_days=7),
            roster_versions={ROSTER_ID: 1},
            snapshots={"s1": Snapshot(None, 1, b"", b"")},
        )
        self.state, self.records = SiteState(datasets={"patients": dataset}), MemoryRecords()
        self.committed_ids = set()
        self.restart_ledger()

    def restart_ledger(self):
        self.state = decode_state(encode_state(self.state), SiteState)
        self.dataset = self.state.datasets["patients"]
        audit = AuditTrail(self.state, self.records, bytes(32))
        self.ledger = Ledger(self.state, self.records, audit)

    def apply_entry(self, has_rollbacks):
        random, ledger, dataset = self.random, self.ledger, self.dataset
        self.state.time_ms += random.choice([0] * 20 + [1, 1, 400]) * MILLISECONDS_PER_DAY
        dataset.drifted_hosts = ["host"] if random.random() < 0.05 else []
        dataset.snapshots["s1"].is_retired = random.random() < 0.05
        number = max(1, dataset.floor + random.randrange(-1, 8))
        if (unresolved := dataset.list_unresolved_attempts(0)) and random.random() < 0.3:
            number = random.choice(unresolved)
        header = self.state.time_ms, "patients", number
        match random.randrange(11 if has_rollbacks else 10):
            case 0 | 1 | 2:
                if dataset.is_prepared(number):  # Below the floor, the commit forgets it.
                    self.committed_ids.update(dataset.attempts[number].draw_ids)
                ledger.commit(dataset, commands.CommitAttempt(*header))
            case 3:
                ledger.abort(
                    dataset, commands.AbortAttempt(*header, dataset.floor + random.randrange(2))
                )
            case 4:
                self.restart_ledger()
            case 10:
                for item in self._choose_definitions():
                    ledger.restore_charge("patients", DRAW_IDS[item], "s1", COSTS[item], 0)
            case _:
                ledger.prepare(dataset, self._create_prepare(header))

    def _choose_definitions(self):
        start = self.random.randrange(len(COSTS))
        return self.random.choices(list(COSTS)[start : start + 4], k=self.random.randint(1, 3))

    def _create_prepare(self, header):
        random, dataset = self.random, self.dataset
        definitions = self._choose_definitions()
        draws = tuple(
            commands.RequestedDraw(DRAW_IDS[item], item, COSTS[item], (), random.randbytes(8))
            for item in definitions
        )
        return commands.PrepareAttempt(
            *header,
            floor=dataset.floor + random.randrange(4),
            release_id=random.randbytes(32),
            analyst="analyst",
            purpose="",
            roster_id=ROSTER_ID if random.random() < 0.95 else b"",
            snapshot="s1",
            draws=draws,
            refusal=None if random.random() < 0.95 else Refusal("site_policy", "paused"),
        )

    def read_draws(self):
        draws = {draw_id: self.ledger.get_draw(draw_id) for draw_id in DRAW_IDS.values()}
        return {draw_id: draw for draw_id, draw in draws.items() if draw is not None}


@pytest.mark.parametrize("has_rollbacks", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_totals_match_the_draws_and_neither_charges_nor_values_change(seed, has_rollbacks):
    history, charged_ids, saved_values = RandomHistory(seed), set(), {}
    for _ in range(ENTRY_COUNT):
        history.apply_entry(has_rollbacks)
        dataset, draws, totals = history.dataset, history.read_draws(), Counter()
        held_ids = set()
        charged_ids |= history.committed_ids
        for attempt in dataset.attempts.values():
            if attempt.state != "aborted":
                (held_ids if attempt.state == "prepared" else charged_ids).update(attempt.draw_ids)
        assert charged_ids | held_ids <= draws.keys()
        for draw_id, draw in draws.items():
            totals[draw.state] += parse_amount(draw.cost)
            if has_rollbacks and draw.state == "charged":
                charged_ids.add(draw_id)
            uncharged_state = "reserved" if draw_id in held_ids else "refunded"
            assert draw.state == ("charged" if draw_id in charged_ids else uncharged_state)
            if draw.values_key or draw_id in saved_values:
                values = history.records[draw.values_key]
                assert saved_values.setdefault(draw_id, values) == values
        assert (dataset.charged, dataset.reserved) == (totals["charged"], totals["reserved"])
        assert has_rollbacks or dataset.charged + dataset.reserved <= dataset.total
    assert charged_ids
