"""Backlogs beyond the frame limit between groups, or at an analyst's limit, must still drain."""

import time

from stickystats.coordinator.state.admission.open_requests import MAX_OPEN_REQUESTS_PER_ANALYST
from stickystats.runtime.net.connection import MAX_PEER_FRAME_BYTES
from tests.support.api import (
    build_count,
    check_answers,
    check_pending,
    check_problem,
    create_analyst,
    wait_until_ready,
)

REQUEST_COUNT = 24


def create_large_statistics(request_index):
    statistics = []
    for index in range(15):
        codes = ",".join(f"'{request_index}X{index}X{code:024}'" for code in range(1800))
        statistics.append({"kind": "count", "where": f"has_code(tags, {codes})", "rho": "0.0001"})
    return statistics


def test_large_prepares_drain_after_a_site_outage(create_network, tmp_path):
    schema_path, source = tmp_path / "schema.toml", tmp_path / "rows.csv"
    schema_path.write_text(
        'dataset = "people"\nkey = "id"\n[columns.tags]\ntype = "codes"\npattern = ".+"'
    )
    source.write_text("id,tags\n1,A|B\n2,B\n")
    network = create_network(
        site_count=1, schema_path=schema_path, replica_count=1, coordinator_count=1
    )
    network.publish("site-01", source=source)
    network.kill_node("site-01-r1")
    pending = [
        network.request_release(create_large_statistics(index), wait_s=0)
        for index in range(REQUEST_COUNT)
    ]
    assert {response.status for response in pending} == {202}, pending[0].body
    network.start_all()
    size_bytes = 0
    for response in pending:
        document = network.get_release(response.json()["id"])
        assert document.status == 200
        size_bytes += len(document.body)
    assert size_bytes > MAX_PEER_FRAME_BYTES


def test_full_queue_of_an_analyst_survives_a_restart_and_drains(create_network):
    network = create_network(site_count=1, budget="rho=1000", replica_count=1, coordinator_count=1)
    network.publish_all()
    token, request_count = create_analyst(network), MAX_OPEN_REQUESTS_PER_ANALYST
    network.kill_node("site-01-r1")
    requests = [
        [build_count(index % 64, f"0.{index // 64 + 1:03}")] for index in range(request_count + 1)
    ]

    def send_request(statistics):
        while (response := network.request_release(statistics, 0, token=token)).status == 429:
            if b"pending" in response.body:  # Otherwise it is the limit on calls per second.
                break
            time.sleep(int(response.headers["Retry-After"]))
        return response

    ids = [check_pending(send_request(statistics))["id"] for statistics in requests[:-1]]
    check_problem(send_request(requests[-1]), 429, "rate_limited")
    network.kill_node(*network.urls)
    network.start_node(*network.urls)
    wait_until_ready(network, *network.urls)
    assert network.call_api("GET", "/v1/pending").json()["count"] == request_count
    assert network.get_release(ids[-1], wait_s=0).json()["waiting_for"] == ["site-01"]
    network.start_all()
    responses = list(map(network.get_release, ids))
    check_answers(network, *zip(requests[:-1], responses, strict=True))
