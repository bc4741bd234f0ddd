"""The checker rejects a freeze of the coordinator, unless its majority has a fault."""

from types import SimpleNamespace

import pytest

from tests.faults.availability_checks import check_saved_releases_stay_readable
from tests.faults.record import Call, Fault


@pytest.mark.parametrize(
    ("reads", "urls", "faulty_nodes", "is_violation"),
    [
        ([(20, 26, 200)], "a", ["site-01-r1"], True),
        ([(20, 26, 200)], "a", [], True),
        ([(20, 23, 503), (23, 26, 0)], "a", ["site-01-r1"], True),
        ([(20, 20, 429), (26, 26, 429)], "a", ["site-01-r1"], True),
        ([(20, 26, 200)], "a", ["coordinator-r1"], False),
        ([(20, 26, 200)], "ab", ["coordinator-r1"], True),
        ([(20, 26, 200)], "abc", ["coordinator-r1", "coordinator-r2"], False),
        ([(20, 40, 200)], "a", ["coordinator-r1", "coordinator-r2"], True),
        ([(20, 26, 0), (22, 23, 200)], "a", ["site-01-r1"], False),
        ([(20, 21, 200), (50, 51, 200)], "a", ["site-01-r1"], False),
    ],
)
def test_unreadable_interval_is_a_violation(reads, urls, faulty_nodes, is_violation):
    calls = [Call("GET", "ada", url, 0, 1, 200) for url in "abc"]
    calls += [Call("GET", "ada", url, *read) for url in urls for read in reads]
    history = SimpleNamespace(
        releases={"id": SimpleNamespace(id="id", first_seen_s=1)},
        calls_by_release={"id": calls},
        calls=sorted(calls, key=lambda call: call.end_s),
        faults=[Fault("kill", faulty_nodes, 19, 21)],
    )
    assert bool(list(check_saved_releases_stay_readable(history))) == is_violation
