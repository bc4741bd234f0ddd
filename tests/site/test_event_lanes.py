"""A release waits only for delays of about its own length, on real processes."""

import json
import time

from stickystats.cluster.processes import STOP_TIMEOUT_S
from tests.support.events.exports import SCHEMA_TEXT, publish_export
from tests.support.network import start_network

# Each window with bounds on both dates adds seconds to the delay.
COSTLY_CONDITION = " OR ".join(
    "exists(labs a WHERE count_distinct((labs b WHERE b.start BETWEEN a.start - "
    f"{days} AND a.start AND b.end BETWEEN a.start - 9 AND a.start + 9).value) > 1)"
    for days in (10, 20)
)
COSTLY_COUNT = 8


def test_long_delays_hold_up_no_cheaper_release_and_no_stop(tmp_path):
    (schema_path := tmp_path / "schema.toml").write_text(SCHEMA_TEXT)
    with start_network(tmp_path, 1, "rho=1000000", schema_path) as network:
        publish_export(network, "site-01", "base", tmp_path / "export")
        body = json.dumps({"name": "costly"}).encode()
        token = network.call_api("POST", "/v1/analysts", body).json()["token"]
        costly_ids = [
            network.request_release(
                [{"kind": "count", "where": COSTLY_CONDITION, "rho": f"0.00{index + 1}"}],
                wait_s=0,
                token=token,
            ).json()["id"]
            for index in range(COSTLY_COUNT)
        ]
        cheap = {"kind": "count", "where": "exists(labs)", "rho": "0.001"}
        heavy = {"kind": "histogram", "by": [{"cases": ["age > 45"]}], "rho": "0.001"}
        assert network.request_release([cheap]).status == 200
        assert network.request_release([heavy], token=token).status == 200
        statuses = [network.get_release(item, wait_s=0).status for item in costly_ids]
        assert statuses.count(202) >= COSTLY_COUNT / 2
        leader, start_s = network.get_leader("site-01"), time.monotonic()
        network.stop_node(leader)
        assert time.monotonic() - start_s < STOP_TIMEOUT_S  # After that, it is killed.
