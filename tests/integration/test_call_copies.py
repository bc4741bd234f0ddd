"""Copies of one call that arrive late, as after a pause of a coordinator or on a congested path."""

import json

import pytest

from tests.support import ages
from tests.support.api import check_problem
from tests.support.network import run_command
from tests.support.recovery import start_ages_network


@pytest.fixture
def network(create_network, tmp_path):
    options = {"site_count": 1, "replica_count": 1, "coordinator_count": 1}
    return start_ages_network(create_network, tmp_path, **options)


def create_headers(digit, copy_number):
    return {"Call-Id": f"{digit * 32}.{copy_number}"}


def test_late_copies_undo_no_quota_and_charge_no_refused_request(network):
    early_call = ("PATCH", "/v1/analysts/rina/quota", {"people": None})
    assert network.call_api(*early_call, headers=create_headers("f", 1)).status == 404
    token = network.create_client().create_analyst("rina").token
    assert network.call_api(*early_call, headers=create_headers("f", 0)).status == 404

    def set_quota(total, headers):
        path = "/v1/analysts/rina/quota"
        assert network.call_api("PATCH", path, {"people": total}, headers=headers).status == 200

    def request_count(headers):
        return network.request_release([statistic], token=token, headers=headers)

    statistic = ages.create_new_count()
    set_quota(None, create_headers("a", 1))
    set_quota("0", create_headers("b", 0))
    set_quota(None, create_headers("a", 0))
    check_problem(request_count(create_headers("c", 1)), 409, "quota_exceeded")

    set_quota(None, create_headers("d", 0))
    check_problem(request_count(create_headers("c", 0)), 409, "quota_exceeded")
    assert network.get_budget("site-01")["charged"] == "0"
    assert request_count(create_headers("e", 0)).status == 200
    check_problem(request_count({"Call-Id": "1"}), 400, "invalid_request")


def test_last_copy_of_a_creation_has_the_valid_token(network):
    def create_analyst(copy_number):
        headers = create_headers("a", copy_number)
        return network.call_api("POST", "/v1/analysts", {"name": "rina"}, headers=headers)

    lost_token, token = (create_analyst(number).json()["token"] for number in (0, 2))
    assert create_analyst(1).status == 400
    assert network.call_api("GET", "/v1/me", token=lost_token).status == 401
    assert network.call_api("GET", "/v1/me", token=token).status == 200
    network.create_client().revoke_token("rina")
    assert create_analyst(3).status == 400


def test_late_copies_get_the_outcomes_that_need_no_change(network):
    def revoke_token(copy_number):
        headers = create_headers("a", copy_number)
        return network.call_api("DELETE", "/v1/analysts/rina/token", headers=headers)

    assert revoke_token(1).status == 404
    token = network.create_client().create_analyst("rina").token
    assert revoke_token(0).status == 404
    assert network.call_api("GET", "/v1/me", token=token).status == 200

    statistics = [ages.create_new_count()]
    expected = network.request_release(statistics).body
    assert network.request_release(statistics, headers=create_headers("b", 1)).body == expected
    ages.publish_rows(network, "site-01", "s2", 30)
    assert network.request_release(statistics, headers=create_headers("b", 0)).body == expected


def test_oversized_request_is_logged_but_a_failed_read_is_not(network):
    def get_last_index():
        result = run_command("cluster", "status", network.directory / "coordinator", "--json")
        return json.loads(result.stdout)["nodes"][0]["details"]["last_index"]

    first_index, call_count = get_last_index(), 50
    for number in range(call_count):
        headers = {"Call-Id": f"{number:032x}.0"}
        assert network.call_api("GET", "/v1/analysts/rina", headers=headers).status == 404
    assert get_last_index() - first_index < call_count

    first_index, statistics = get_last_index(), [ages.create_new_count() for _ in range(51)]
    for number in range(call_count):
        headers = {"Call-Id": f"{number:032x}.0"}
        assert network.request_release(statistics, headers=headers).status == 413
    assert get_last_index() - first_index >= call_count
