"""The checker excuses a `cancelled` refusal or an unsaved estimate only with its exact cause."""

import pytest

from tests.faults.analysts import REVOKED_ANALYST
from tests.faults.cancellation_checks import has_revocation
from tests.faults.checker import check_estimates_find_saved_releases
from tests.faults.history import History, Release
from tests.faults.record import NETWORK, Action, Call, Catalogue, Estimate, Record, Request

RELEASE_ID = "ab" * 32


def create_history(*events):
    request = Request(0, [{"kind": "count", "rho": "0.01"}])
    catalogue = Catalogue([], 0, {"roster": {"lineage": "00"}})
    return History(Record([catalogue, request, *events]))


@pytest.mark.parametrize(
    ("kind", "start_s", "method", "analyst", "has_cause"),
    [
        ("delete", 12, "GET", REVOKED_ANALYST, True),
        ("delete", 12, "GET", "ada", True),
        ("delete", 12, "POST", "ada", False),
        ("replace", 12, "GET", REVOKED_ANALYST, False),
        ("delete", 5, "GET", REVOKED_ANALYST, False),
        ("delete", 30, "GET", REVOKED_ANALYST, False),
    ],
)
def test_cancelled_refusal_needs_a_revocation_during_the_request(
    kind, start_s, method, analyst, has_cause
):
    post = Call("POST", REVOKED_ANALYST, "url", 10, 11, 202, 0, release_id=RELEASE_ID)
    refusal = Call(method, analyst, "url", 20, 21, 409, 0, release_id=RELEASE_ID)
    action = Action("token", REVOKED_ANALYST, kind, start_s, start_s + 1)
    assert has_revocation(create_history(post, action, refusal), refusal, [post]) == has_cause


@pytest.mark.parametrize(
    ("start_s", "status", "fields", "is_accepted"),
    [
        (15, 200, {"id": RELEASE_ID, "saved": False}, True),
        (15, 404, {"code": "not_found"}, True),
        (5, 200, {"id": RELEASE_ID, "saved": False}, False),
        (25, 200, {"id": RELEASE_ID, "saved": False}, False),
        (15, 200, {"id": RELEASE_ID, "saved": True, "cost": "1"}, False),
        (15, 200, {"id": "cd" * 32, "saved": False}, False),
        (15, 500, {}, False),
    ],
)
def test_lost_release_is_new_only_until_its_republication(start_s, status, fields, is_accepted):
    history = create_history(Estimate(RELEASE_ID, "url", start_s, status, fields))
    history.forgotten_losses[RELEASE_ID] = (10, False)
    history.releases[RELEASE_ID] = Release(RELEASE_ID, {}, (), {}, 20)
    assert (not list(check_estimates_find_saved_releases(history))) == is_accepted


@pytest.mark.parametrize(("change_s", "is_accepted"), [(8, False), (12, True), (16, False)])
def test_lost_release_has_another_id_only_after_a_roster_change(change_s, is_accepted):
    estimate = Estimate(RELEASE_ID, "url", 15, 200, {"id": "cd" * 32, "saved": False})
    history = create_history(estimate, Action("roster", NETWORK, "", change_s, change_s + 1))
    history.forgotten_losses[RELEASE_ID] = (10, False)
    assert (not list(check_estimates_find_saved_releases(history))) == is_accepted


def test_unanswered_revocation_can_cancel_a_later_request():
    post = Call("POST", REVOKED_ANALYST, "url", 10, 11, 202, 0, release_id=RELEASE_ID)
    refusal = Call("GET", REVOKED_ANALYST, "url", 20, 21, 409, 0, release_id=RELEASE_ID)
    action = Action("token", REVOKED_ANALYST, "delete", 5, 6, is_confirmed=False)
    assert has_revocation(create_history(post, action, refusal), refusal, [post])
