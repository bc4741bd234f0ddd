"""The checker rejects a freeze of the coordinator, unless a fault there explains it."""

from types import SimpleNamespace

import pytest

from tests.faults.availability_checks import check_saved_releases_stay_readable
from tests.faults.record import Call, Fault


@pytest.mark.parametrize(
    ("reads", "faulty_node", "is_violation"),
    [
        ([(20, 26, 200)], "site-01-r1", True),
        ([(20, 23, 503), (23, 26, 0)], "site-01-r1", True),
        ([(20, 26, 200)], "coordinator-r1", False),
        ([(20, 40, 200)], "coordinator-r1", True),
        ([(20, 26, 0), (22, 23, 200)], "site-01-r1", False),
        ([(20, 21, 200), (50, 51, 200)], "site-01-r1", False),
    ],
)
def test_unreadable_interval_is_a_violation(reads, faulty_node, is_violation):
    calls = [Call("GET", "ada", "", *read) for read in [(0, 1, 200), *reads]]
    history = SimpleNamespace(
        releases={"id": SimpleNamespace(id="id", first_seen_s=1)},
        calls_by_release={"id": calls},
        calls=sorted(calls, key=lambda call: call.end_s),
        faults=[Fault("kill", [faulty_node], 19, 21)],
    )
    assert bool(list(check_saved_releases_stay_readable(history))) == is_violation
