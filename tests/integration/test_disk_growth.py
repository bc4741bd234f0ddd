"""Known issue: records that cost no budget are never deleted.

See journal/bugs/bug-disk-growth.md.
"""

from itertools import count

import pytest

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.calls import apply_call
from stickystats.coordinator.state.model import Outcome
from stickystats.protocol.messages import Refusal
from stickystats.site.state.commands import PrepareAttempt
from tests.simulation.direct import MemoryRecords
from tests.site.test_ledger import ROSTER_ID, RandomHistory
from tests.support.coordinator_log import SITES, CoordinatorLog

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="records that cost no budget have no limit"
)
OPERATION_COUNT = 300


def check_bounded_growth(records, run_operation):
    """Require that the second OPERATION_COUNT operations add under half as many records."""
    numbers, record_counts = count(1), [len(records)]
    for _ in range(2):
        for _ in range(OPERATION_COUNT):
            run_operation(next(numbers))
        record_counts.append(len(records))
    assert 2 * (record_counts[2] - record_counts[1]) <= record_counts[1] - record_counts[0]


def test_refused_prepares_do_not_grow_a_site():
    history = RandomHistory(0)

    def refuse_prepare(number):
        fields = {"snapshot": "s1", "refusal": Refusal("invalid_request", "")}
        entry = PrepareAttempt(0, "patients", number, number, ROSTER_ID, "ana", "", (), **fields)
        history.ledger.prepare(history.dataset, entry)

    check_bounded_growth(history.records, refuse_prepare)


def test_site_events_do_not_grow_the_coordinator():
    log = CoordinatorLog()
    check_bounded_growth(log.records, lambda number: log.rotate_snapshot(SITES[0], f"s{number}"))


def test_free_repeats_with_new_idempotency_keys_do_not_grow_the_coordinator():
    log = CoordinatorLog()
    log.publish_release(log.admit_names(["count"]).release_id)
    check_bounded_growth(
        log.records, lambda number: log.admit_names(["count"], idempotency_key=str(number))
    )


def test_refused_calls_do_not_grow_the_coordinator():
    state, records = CoordinatorLog().machine.state, MemoryRecords()
    outcome = Outcome(refusal=Refusal("budget_exceeded", ""))

    def refuse_call(number):
        apply_call(state, records, commands.Call(number.to_bytes(16)), None, lambda _: outcome)

    check_bounded_growth(records, refuse_call)
