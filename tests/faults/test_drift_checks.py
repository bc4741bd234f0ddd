"""Only a request that could have had its vote before a drift explains a release during it."""

from types import SimpleNamespace

import pytest

from tests.faults.drift_checks import check_drift_refuses_new_releases
from tests.faults.history import Release
from tests.faults.record import Action, Call


@pytest.mark.parametrize(
    ("status", "release_id", "violation_count"),
    [(202, "new", 0), (0, None, 0), (202, "superseded", 0), (409, None, 1), (200, "old", 1)],
)
def test_earlier_request_for_the_same_statistics(status, release_id, violation_count):
    posts = [
        Call("POST", "admin", "", 1.0, 2.0, status, release_id=release_id),
        Call("POST", "admin", "", 6.0, 7.0, 200, release_id="new"),
    ]
    history = SimpleNamespace(
        get_actions=lambda kind: [Action(kind, "site-01", "", 5.0, 9.0)],
        posts={(): posts},
        releases={
            name: Release(name, {}, (), {"site-01": name}, first_seen_s)
            for name, first_seen_s in (("old", 2.0), ("new", 7.0))
        },
    )
    assert len(list(check_drift_refuses_new_releases(history))) == violation_count
