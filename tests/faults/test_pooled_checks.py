"""The checker accepts a pooled request's refusal only if a steward raised t during it."""

import pytest

from tests.faults.history import History
from tests.faults.pooled_checks import is_raised_threshold_refusal
from tests.faults.record import NETWORK, Action, Call, Catalogue, Fault, Record, Request

SITE, RELEASE_ID = "site-01", "ab" * 32
DETAIL = "the pooled release has max_colluding=0, and the steward requires 1"


def create_post(start_s, release_id=RELEASE_ID):
    return Call("POST", "ada", "url", start_s, start_s + 1, 202, 0, release_id=release_id)


def create_refusal(start_s=110, method="GET", release_id=RELEASE_ID, **changes):
    fields = {"code": "site_policy", "detail": DETAIL, "sites": [SITE]} | changes
    options = {"release_id": release_id, "fields": fields}
    return Call(method, "ada", "url", start_s, start_s + 1, 409, 0, **options)


def create_change(start_s, value="1", site=SITE):
    return Action("pooled", site, value, start_s, start_s + 0.1)


POST, CHANGE, REFUSAL = create_post(100), create_change(102), create_refusal()
ROSTER_CHANGE, DROP = (
    Action("roster", NETWORK, SITE, 95, 96),
    Action("drop", "site-02", "", 105, 106),
)
REDIRECT = Call("GET", "ada", "url", 107, 108, 308, release_id="cd" * 32, fields={"id": RELEASE_ID})
FIRST_REFUSAL = [create_post(50), create_change(52), create_refusal(55)]
LOSS = Action("lost_log", NETWORK, "", 98, 104)
UPGRADE = Fault("upgrade from 0.6.0", [], 200, 201)
ACCEPTED_CASES = {
    "poll_after_a_lost_post": [*FIRST_REFUSAL, LOSS, POST, REFUSAL],
    "poll": [POST, CHANGE, REFUSAL],
    "post": [create_change(110.5), create_refusal(method="POST")],
    "joined_post": [POST, CHANGE, create_refusal(method="POST", release_id=None)],
    "poll_of_joined_post": [POST, CHANGE, create_post(105), REFUSAL],
    "repeated_poll": [*FIRST_REFUSAL, REFUSAL],
    "poll_of_earlier_release": [*FIRST_REFUSAL, create_post(100, "cd" * 32), REFUSAL],
    "equal_value_for_a_new_roster": [create_change(90), ROSTER_CHANGE, POST, CHANGE, REFUSAL],
    "successor": [UPGRADE, create_post(100, "cd" * 32), CHANGE, DROP, REDIRECT, REFUSAL],
}
REJECTED_CASES = {
    "successor_without_an_upgrade": [create_post(100, "cd" * 32), CHANGE, DROP, REDIRECT, REFUSAL],
    "post_after_a_rollback": [*FIRST_REFUSAL, LOSS, create_refusal(method="POST")],
    "poll_of_post_after_a_rollback": [*FIRST_REFUSAL, LOSS, create_post(106), REFUSAL],
    "resent_successor": [
        *(UPGRADE, create_post(100, "cd" * 32), CHANGE, DROP, REDIRECT, REFUSAL),
        *(create_post(120), create_refusal(130)),
    ],
    "no_change": [POST, REFUSAL],
    "earlier_change": [create_change(90), POST, REFUSAL],
    "later_change": [POST, create_change(120), REFUSAL],
    "other_site": [POST, create_change(102, site="site-02"), REFUSAL],
    "lowered_value": [create_change(90), POST, create_change(102, "0"), REFUSAL],
    "unchanged_value": [create_change(90), POST, CHANGE, REFUSAL],
    "roster_change_alone": [create_change(90), ROSTER_CHANGE, POST, REFUSAL],
    "other_code": [POST, CHANGE, create_refusal(code="data_drift")],
    "other_detail": [POST, CHANGE, create_refusal(detail="not allowed")],
    "sufficient_value": [POST, CHANGE, create_refusal(detail=DETAIL.replace("=0", "=1"))],
    "no_site": [POST, CHANGE, create_refusal(sites=[])],
    "second_site": [POST, CHANGE, create_refusal(sites=[SITE, "site-02"])],
    "poll_of_resent_request": [*FIRST_REFUSAL, POST, REFUSAL],
    "resent_request": [*FIRST_REFUSAL, create_refusal(method="POST")],
    "change_during_other_release": [create_post(50, "cd" * 32), create_change(52), POST, REFUSAL],
}


@pytest.mark.parametrize("name", ACCEPTED_CASES | REJECTED_CASES)
def test_refusal_needs_a_raised_threshold_during_its_request(name):
    events = (ACCEPTED_CASES | REJECTED_CASES)[name]
    request = Request(0, [{"kind": "count", "rho": "0.01"}], "pooled")
    catalogue = Catalogue([], 0, {"roster": {"lineage": "00"}})
    history = History(Record([catalogue, request, create_change(0, "0"), *events]))
    assert is_raised_threshold_refusal(history, events[-1]) == (name in ACCEPTED_CASES)
