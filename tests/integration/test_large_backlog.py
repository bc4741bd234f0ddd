"""Backlogs beyond the frame limit between groups must still drain."""

from stickystats.runtime.net.connection import MAX_PEER_FRAME_BYTES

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
