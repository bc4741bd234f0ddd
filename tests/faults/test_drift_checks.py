"""A release during a drift needs a vote from before it, or a holder that is down."""

from types import SimpleNamespace

import pytest

from stickystats.site.state.policy import DRIFT_REFUSAL
from tests.faults.drift_checks import check_drift_refuses_new_releases
from tests.faults.history import Release
from tests.faults.record import Action, Call, CoordinatorSample, Fault

HOLDER = "site-01-r1"


def count_violations(earlier_posts=(), faults=(), holder=HOLDER, other_calls=(), policy=None):
    """The drift lasts from 5 to 9 s. The release is requested at 6 s, and published at 7 s."""
    posts = [*earlier_posts, Call("POST", "admin", "", 6.0, 7.0, 200, release_id="new")]
    policy = policy or {"requires_source": False}
    history = SimpleNamespace(
        get_actions=lambda kind: [Action(kind, "site-01", holder, 5.0, 9.0)],
        coordinator_samples=[CoordinatorSample(0.0, 0.0, {"site-01": {"policy": policy}}, {})],
        posts={(): posts},
        calls=[*posts, *other_calls],
        faults=[Fault(*fields, has_own_hosts=True) for fields in faults],
        releases={
            name: Release(name, {}, (), {"site-01": name}, first_seen_s)
            for name, first_seen_s in (("old", 2.0), ("new", 7.0))
        },
    )
    return len(list(check_drift_refuses_new_releases(history)))


@pytest.mark.parametrize(
    ("status", "release_id", "violation_count"),
    [(202, "new", 0), (0, None, 0), (202, "superseded", 0), (409, None, 1), (200, "old", 1)],
)
def test_earlier_request_for_the_same_statistics(status, release_id, violation_count):
    post = Call("POST", "admin", "", 1.0, 2.0, status, release_id=release_id)
    assert count_violations([post]) == violation_count


@pytest.mark.parametrize(
    ("faults", "violation_count"),
    [
        ([("kill", [HOLDER], 4.0, 8.0)], 0),
        ([("kill", [HOLDER], 4.0, 5.9)], 1),
        ([("kill", [HOLDER], 6.1, 8.0)], 1),
        ([("kill", [HOLDER], 4.0, 5.9), ("pause", [HOLDER], 6.1, 8.0)], 0),
        ([("kill", [HOLDER], 3.0, 4.0), ("pause", [HOLDER], 6.1, 8.0)], 1),
        ([("kill", ["site-01-r2"], 4.0, 8.0)], 1),
        ([("damage_stores", [HOLDER], 4.0, 8.0)], 1),
    ],
)
def test_holder_is_skipped_only_after_a_second_and_until_its_return(faults, violation_count):
    assert count_violations(faults=faults) == violation_count
    assert count_violations(faults=faults, holder="") == 1


def test_holder_is_never_skipped_if_the_steward_requires_the_source():
    faults = [("kill", [HOLDER], 4.0, 8.0)]
    assert count_violations(faults=faults, policy={"requires_source": True}) == 1


@pytest.mark.parametrize(("site", "violation_count"), [("site-01", 1), ("site-02", 0)])
def test_observed_drift_outlasts_its_holder(site, violation_count):
    fields = {"code": "data_drift", "sites": [site], "detail": DRIFT_REFUSAL.detail}
    refusal = Call("POST", "admin", "", 5.1, 5.2, 409, fields=fields)
    faults = [("kill", [HOLDER], 5.3, 8.0)]
    assert count_violations(faults=faults, other_calls=[refusal]) == violation_count
