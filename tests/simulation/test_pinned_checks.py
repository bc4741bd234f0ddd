"""A pinned request may get another snapshot's document only if that is its successor."""

from types import SimpleNamespace

import pytest

from tests.simulation.analysts import Analysts

PINNED_SNAPSHOTS = {"site-a": "s0", "site-b": "s0"}


def create_attempt(number, snapshots, definitions=(b"count",), supersedes=(), is_decided=True):
    call = SimpleNamespace(attempt=number, definitions=definitions, supersedes=supersedes)
    return SimpleNamespace(call=call, snapshots=snapshots, is_decided=is_decided, roster=None)


@pytest.mark.parametrize(
    ("snapshots", "predecessor_fields", "supersedes", "is_drop_logged", "expected"),
    [
        ({"site-a": "s0"}, {}, (1,), True, True),
        ({"site-a": "s0"}, {}, (1,), False, True),  # A rollback has lost the drop.
        ({"site-a": "s0"}, {}, (), True, True),  # The successor was already saved.
        ({"site-a": "s0"}, {}, (), False, False),
        ({"site-a": "s1"}, {}, (1,), True, False),
        ({"site-a": "s0", "site-c": "s0"}, {}, (1,), True, False),
        ({"site-a": "s0"}, {"is_decided": False}, (), True, False),
        ({"site-a": "s0"}, {"definitions": (b"sum",)}, (), True, False),
    ],
)
def test_successor_needs_a_decided_attempt_on_the_pinned_snapshot(
    snapshots, predecessor_fields, supersedes, is_drop_logged, expected
):
    pinned = create_attempt(1, PINNED_SNAPSHOTS, **predecessor_fields)
    dropped_sites = {"site-b"} if is_drop_logged else set()
    model = SimpleNamespace(attempts={1: pinned}, _get_dropped_sites=lambda roster: dropped_sites)
    attempt = create_attempt(2, snapshots, supersedes=supersedes)
    assert Analysts._is_successor(SimpleNamespace(_model=model), attempt, pinned) == expected
