"""Repeats of a short request whose definitions list 20,000 category values."""

import json
from pathlib import Path

from tests.support.api import check_problem

VALUES = [f"p{index:05}" for index in range(20_000)]
SCHEMA = f"""
dataset = "patients"
key = "id"
[columns]
provider = {{ type = "category", values = {json.dumps(VALUES)} }}
"""


def count_written_bytes(pid):
    lines = Path(f"/proc/{pid}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["wchar"])


def create_counts(values):
    return [{"kind": "count", "where": f"provider <> '{it}'", "rho": "0.001"} for it in values]


def test_repeat_binds_its_key_without_copying_the_definitions(create_network, tmp_path):
    (schema_path := tmp_path / "schema.toml").write_text(SCHEMA)
    (source := tmp_path / "rows.csv").write_text("id,provider\n1,p00001\n")
    counts = {"site_count": 1, "replica_count": 1, "coordinator_count": 1}
    network = create_network(schema_path=schema_path, budget="rho=10", **counts)
    network.publish("site-01", "s1", source)

    def request_counts(key, values=VALUES[:20]):
        return network.request_release(create_counts(values), headers={"Idempotency-Key": key})

    response, pid = request_counts("first"), network.get_pid(*network.urls)
    assert response.status == 200
    start_bytes = count_written_bytes(pid)
    for index in range(40):
        assert request_counts(f"key-{index}").body == response.body
    # Each repeat would write the definitions to the log. Its compressed document is far smaller.
    assert count_written_bytes(pid) - start_bytes < 20 * len(response.body)
    check_problem(request_counts("key-0", VALUES[:1]), 409, "idempotency_conflict")
    network.publish("site-01", "s2", source)
    assert request_counts("key-0").body == response.body
    assert request_counts("new").json()["id"] != response.json()["id"]
