"""Cancellations through the API, the client and the command, while a site is down."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from stickystats.client.errors import AlreadyDecided, Cancelled
from tests.support.api import (
    build_count,
    check_answers,
    check_charged,
    check_pending,
    check_problem,
    create_analyst,
)
from tests.support.network import run_command, wait_until


def test_requests_that_are_cancelled_during_an_outage_cost_nothing(create_network):
    network = create_network(replica_count=1, coordinator_count=1)
    network.publish_all()
    token = create_analyst(network, name="ana")
    network.kill_node(*network.get_names("site-02"))
    ids = [
        check_pending(network.request_release([build_count(age, "0.1")], 0, token=token))["id"]
        for age in range(1, 5)
    ]
    path = f"/v1/releases/{ids[0]}"
    check_problem(network.call_api("DELETE", path, token=create_analyst(network)), 403, "forbidden")
    assert network.call_api("DELETE", path, token=token).status == 204
    run_command("cancel", ids[1], "--config", network.client_config_path)
    with network.create_client() as client:
        client.cancel_release(ids[2])
        client.revoke_token("ana")
        for release_id in ids:
            with pytest.raises(Cancelled):
                client.get_release(release_id)
        assert network.call_api("GET", "/v1/pending").json() == {"count": 0, "releases": []}

        statistics = [build_count(1, "0.1")]
        assert check_pending(network.request_release(statistics, 0))["id"] == ids[0]
        network.start_all()
        check_answers(network, (statistics, network.get_release(ids[0])))
        with pytest.raises(AlreadyDecided):
            client.cancel_release(ids[0])
    wait_until(lambda: network.get_coordinator_budgets()["site-01"]["reserved"] == "0")
    check_charged(network, "0.1")
    check_problem(network.get_release(ids[3]), 409, "cancelled")


def test_each_coordinator_follower_confirms_a_cancellation(create_network):
    network = create_network(replica_count=1, coordinator_count=3)
    network.publish_all()
    network.kill_node(*network.get_names("site-02"))
    for age, node in enumerate(network.get_followers("coordinator"), 1):
        release_id = check_pending(network.request_release([build_count(age, "0.1")], 0))["id"]
        assert network.call_api("DELETE", f"/v1/releases/{release_id}", node=node).status == 204


def test_waiting_call_of_a_revoked_token_gets_no_document(create_network):
    network = create_network(replica_count=1, coordinator_count=1)
    network.publish_all()
    token, statistics = create_analyst(network, name="ana"), [build_count(1, "0.1")]
    network.kill_node(*network.get_names("site-02"))
    with ThreadPoolExecutor() as executor, network.create_client() as client:
        response = executor.submit(network.request_release, statistics, 300, token=token)
        wait_until(lambda: network.call_api("GET", "/v1/pending").json()["count"])
        release_id = check_pending(network.request_release(statistics, 0))["id"]
        client.revoke_token("ana")
        network.start_all()
        assert network.get_release(release_id).status == 200
        assert check_pending(response.result())["id"] == release_id
        check_problem(network.get_release(release_id, token=token), 401, "unauthenticated")
