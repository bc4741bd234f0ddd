"""A redacted refusal needs another analyst's request that a personal policy has refused."""

import pytest

from stickystats.coordinator.state.admission.refusals import PERSONAL_DETAIL
from tests.faults.history import History
from tests.faults.ledger_checks import _has_cause
from tests.faults.record import Action, Call


@pytest.mark.parametrize(
    ("reader", "policy", "policy_end_s", "other_start_s", "other_status", "expected"),
    [
        ("ada", "block=ben", 30, 12, 409, True),
        ("ada", "purpose", 30, 2, 202, True),
        ("ada", "block=ada", 30, 12, 409, False),
        ("ada", "pause", 30, 12, 409, False),
        ("ada", "purpose", 30, 2, 409, False),
        ("ada", "purpose", 30, 22, 409, False),
        ("ada", "purpose", 30, 12, 200, False),
        ("ada", "block=ben", 11, 12, 409, False),
        ("admin", "block=ben", 30, 12, 409, False),
    ],
)
def test_redacted_refusal_needs_an_overlapping_personal_refusal(
    reader, policy, policy_end_s, other_start_s, other_status, expected
):
    fields = {"code": "site_policy", "detail": PERSONAL_DETAIL}
    call = Call("GET", reader, "", 11, 20, 409, release_id="id", fields=fields)
    posts = [
        Call("POST", reader, "", 10, 11, 202, 0, release_id="id"),
        Call("POST", "ben", "", other_start_s, other_start_s + 1, other_status, 0, release_id="id"),
    ]
    history = History.__new__(History)
    history.request_ids, history.site_samples = {0: ()}, {"site": []}
    history.calls_by_release, history.statistics = {"id": [call]}, {}
    changes = [(policy, 0, 0), ("none", policy_end_s, policy_end_s)]
    history.actions = {("policy", "site"): [Action("policy", "site", *x) for x in changes]}
    assert _has_cause(history, call, posts, {}) == expected
