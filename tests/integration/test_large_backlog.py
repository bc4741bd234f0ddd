"""Backlogs beyond the frame limit between groups, or the resident capacity, must still drain."""

from stickystats.coordinator.state.admission.open_requests import RESIDENT_CAPACITY
from stickystats.runtime.net.connection import MAX_PEER_FRAME_BYTES
from tests.support.api import build_count, check_answers, check_problem, map_concurrently
from tests.support.network import wait_until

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


def test_requests_beyond_the_resident_capacity_survive_a_restart_and_drain(create_network):
    network = create_network(site_count=1, budget="rho=1000", replica_count=1, coordinator_count=1)
    network.publish_all()
    network.kill_node("site-01-r1")

    def send_request(index):
        statistics = [build_count(index % 100, f"0.{index // 100 + 1:03}")]
        return statistics, network.request_release(statistics, wait_s=0).json()["id"]

    map_concurrently(send_request, range(count := RESIDENT_CAPACITY.request_count))
    (statistics, kept_id), (_, cancelled_id) = map(send_request, (count, count + 1))
    network.kill_node(*network.urls)
    network.start_node(*network.urls)
    wait_until(lambda: network.call_api("GET", "/readyz").status == 200)
    pending = network.call_api("GET", f"/v1/pending?id={kept_id}").json()
    assert (pending["count"], pending["releases"][0]["state"]) == (count + 2, "waiting")
    assert network.get_release(kept_id, wait_s=0).json()["waiting_for"] == ["site-01"]
    response = network.call_api("DELETE", f"/v1/releases/{cancelled_id}")
    assert response.status == 503 and b"is cancelled" in response.body  # No site can confirm it.
    network.start_all()
    check_answers(network, (statistics, network.get_release(kept_id)))
    check_problem(network.get_release(cancelled_id), 409, "cancelled")
