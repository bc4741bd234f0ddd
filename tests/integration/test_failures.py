"""Releases while replicas are killed, paused and restarted (P1, P2, P3, P6, P7)."""

import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from stickystats.client.errors import ReleasePending
from tests.support.api import (
    build_count,
    check_answers,
    check_charged,
    check_pending,
    check_problem,
    map_concurrently,
    wait_until_ready,
)
from tests.support.network import wait_until


@pytest.fixture
def network(create_network):
    network = create_network()
    network.publish_all()
    return network


def test_document_survives_leader_failures_and_a_full_restart(network):
    statistics = [build_count(40), {"kind": "mean", "column": "bmi", "rho": "0.01"}]
    saved = network.request_release(statistics)
    check_answers(network, (statistics, saved))

    network.kill_node(*map(network.get_leader, ["coordinator", *network.sites]))
    network.get_leader("coordinator")
    assert network.request_release(statistics).body == saved.body
    # Another order is another release, so the new site leaders must return the saved draws.
    reordered = network.request_release(statistics[::-1]).json()
    assert reordered["statistics"][::-1] == saved.json()["statistics"]

    network.kill_node(*network.nodes)
    network.start_node(*network.urls)
    wait_until_ready(network, *network.urls)
    for node in network.urls:  # No site is running.
        assert network.get_release(saved.json()["id"], node=node).body == saved.body
        assert network.request_release(statistics, node=node).body == saved.body
    network.start_all()
    check_charged(network, "0.02")


def test_requests_wait_for_a_site_that_is_down_and_finish_without_a_retry(network):
    network.kill_node(*network.get_names("site-02"))
    requests = [[build_count(age)] for age in (10, 20, 30)]
    release_ids = []
    for statistics, node in zip(requests, network.urls, strict=True):
        pending = check_pending(network.request_release(statistics, wait_s=1, node=node))
        assert pending["waiting_for"] == ["site-02"]
        release_ids.append(pending["id"])
    with pytest.raises(ReleasePending, match="site-02"):
        network.create_client(timeout_s=0).get_release(release_ids[0])
    budget = network.get_budget("site-01")
    assert (budget["charged"], budget["reserved"]) == ("0", "0")

    network.kill_node(*network.urls)
    network.start_all()
    wait_until(lambda: network.get_budget("site-02")["charged"] == "0.03")
    check_answers(network, *zip(requests, map(network.get_release, release_ids), strict=True))
    check_charged(network, "0.03")


def test_coordinator_crash_between_the_rounds_strands_nothing(network):
    statistics, paused = [build_count(50)], network.get_names("site-02")
    leader, followers = network.get_leader("coordinator"), network.get_followers("coordinator")
    network.request_release([build_count(1)])
    network.pause_node(*paused)
    pending = check_pending(network.request_release(statistics, wait_s=1, node=followers[0]))
    assert "site-02" in pending["waiting_for"]
    wait_until(lambda: network.get_budget("site-01")["reserved"] == "0.01")
    wait_until(
        lambda: (
            check_pending(network.get_release(pending["id"], 0, node=followers[1]))["waiting_for"]
            == ["site-02"]
        )
    )

    with ThreadPoolExecutor() as executor:
        polls = [executor.submit(network.get_release, pending["id"], node=n) for n in followers]
        network.kill_node(leader)
        network.resume_node(*paused)
        first, second = (poll.result() for poll in polls)
    assert first.body == second.body
    check_answers(network, (statistics, first))
    check_charged(network, "0.02")


def test_long_poll_returns_a_later_refusal(network):
    network.kill_node(*network.get_names("site-02"))
    release_id = check_pending(network.request_release([build_count(5)], wait_s=0))["id"]
    network.sources["site-02"].write_bytes(network.sources["site-01"].read_bytes())
    with ThreadPoolExecutor() as executor:
        polls = [executor.submit(network.get_release, release_id, node=n) for n in network.urls]
        network.start_all()
        for poll in polls:
            assert check_problem(poll.result(), 409, "data_drift")["sites"] == ["site-02"]
    check_charged(network, "0")


def test_replica_without_a_quorum_is_unavailable(network):
    saved = network.request_release([build_count(1)])
    network.kill_node(*network.get_names("site-02"))
    release_id = check_pending(network.request_release([build_count(2)], wait_s=0))["id"]
    survivor, others = network.get_leader("coordinator"), network.get_followers("coordinator")
    with ThreadPoolExecutor() as executor:
        poll = executor.submit(network.get_release, release_id, 300, node=survivor, timeout_s=60)
        network.kill_node(*others)
        assert poll.result().status in (202, 503)
    paths = ["/readyz", "/v1/datasets/patients", f"/v1/releases/{saved.json()['id']}"]
    for response in map_concurrently(lambda p: network.call_api("GET", p, node=survivor), paths):
        check_problem(response, 503, "unavailable")
    assert network.call_api("GET", "/healthz", node=survivor).status == 200

    # A replica with an empty disk does not answer 404 or 401 from its empty state.
    network.wipe_node(survivor)
    network.start_node(survivor)
    check_problem(network.get_release(saved.json()["id"], node=survivor), 503, "unavailable")
    network.start_all()
    assert network.get_release(saved.json()["id"], node=survivor).body == saved.body


def test_client_fails_over_from_a_paused_coordinator(network):
    client = network.create_client()
    documents = set()
    for name in network.urls:
        network.pause_node(name)
        documents.add(client.count("patients", rho="0.01").document)
        network.resume_node(name)
    assert len(documents) == 1
    check_charged(network, "0.01")


def test_every_request_is_charged_once_while_leaders_die_and_calls_fail(create_network):
    network = create_network(budget="rho=1000", fault_rate=0.05)
    network.publish_all()
    client, is_stopped = network.create_client(timeout_s=120), threading.Event()
    documents = {}

    def send_requests(age):
        for index in range(10_000):
            if is_stopped.is_set():
                return
            rho = f"0.01{index:04d}"
            documents[age, rho] = client.release("patients", [build_count(age, rho)])

    def wait_for_progress():
        expected_count = len(documents) + 8
        wait_until(lambda: len(documents) >= expected_count or any(s.done() for s in senders))

    with ThreadPoolExecutor(4) as executor:
        senders = [executor.submit(send_requests, age) for age in (10, 30, 50, 70)]
        try:
            for group in ("coordinator", "site-01", "coordinator", "site-02"):
                wait_for_progress()
                network.kill_node(network.get_leader(group))
                wait_for_progress()
                network.start_all()
        finally:
            is_stopped.set()
        for sender in senders:
            sender.result()

    releases = []
    for (age, rho), release in documents.items():
        response = network.get_release(release.id)
        assert response.body == release.document
        releases.append(([build_count(age, rho)], response))
    check_answers(network, *releases)
    check_charged(network, sum(Decimal(rho) for _, rho in documents))
