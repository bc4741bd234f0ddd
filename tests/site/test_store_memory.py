"""A replica whose limit holds one event table answers across a rotation, on real processes."""

from datetime import date, timedelta

from msgspec.structs import replace

from stickystats.runtime.config import load_node_config, write_config
from tests.support.events.exports import SCHEMA_TEXT, publish_export
from tests.support.network import start_network

PATIENT_COUNT = 20


def create_texts(event_count):
    """With 20,000 events each, the table has more than 1 MiB."""
    ids = range(PATIENT_COUNT)
    events = [f"{date(2000, 1, 1) + timedelta(it // 2)},A{it % 2}" for it in range(event_count)]
    lines = [f"{index},{event},{index}\n" for index in ids for event in events]
    return {
        "patients": "id,age\n" + "".join(f"{index},40\n" for index in ids),
        "labs": "id,start,code,value\n" + "".join(lines),
    }


def test_pinned_and_current_requests_evict_each_other(tmp_path):
    (schema_path := tmp_path / "schema.toml").write_text("max_events = 25000" + SCHEMA_TEXT)
    options = {"replica_count": 1, "coordinator_count": 1}
    with start_network(tmp_path, 1, "rho=1000000", schema_path, **options) as network:
        (name,) = network.get_names("site-01")
        path = network.nodes[name].config_path
        write_config(path, replace(load_node_config(path), store_memory_mib=1))
        network.stop_node(name)
        network.start_node(name)
        snapshots = {}
        for count in (20_000, 20_001):
            publish_export(
                network, "site-01", f"s{count}", tmp_path / str(count), create_texts(count)
            )
            response = network.request_release([{"kind": "count", "rho": "1"}])
            snapshots[count] = response.json()["snapshot"]
        for minimum, count in enumerate([*snapshots] * 2):
            where = f"count(labs a WHERE a.value >= {minimum}) = {count}"
            statistic = {"kind": "count", "where": where, "rho": "1000"}
            document = network.request_release([statistic], snapshot=snapshots[count]).json()
            assert document["statistics"][0]["pooled"][0]["estimate"] == PATIENT_COUNT - minimum
