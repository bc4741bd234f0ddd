"""Each reason for which a site does not serve, as every interface shows it."""

import json
import re
import shutil
import subprocess
import sys
import time

from stickystats.cluster.backup.archives import create_backup
from stickystats.cluster.monitoring.metrics import format_metrics
from tests.support import ages
from tests.support.network import run_command, wait_until

SITE, REPLICA = "site-01", "site-01-r1"


def start_single_site(create_network, tmp_path):
    options = {"site_count": 1, "replica_count": 1, "coordinator_count": 1, "budget": ages.BUDGET}
    return create_network(schema_path=ages.write_schema(tmp_path), **options)


def wait_for_state(network, expected_state):
    def has_state():
        return (
            network.call_api("GET", "/v1/datasets/people").json()["sites"][0]["state"]
            == expected_state
        )

    wait_until(has_state, description=expected_state)
    metrics = format_metrics(network.directory / "coordinator")
    assert re.findall(r'stickystats_site_state\{.*state="(\w+)"', metrics) == [expected_state]


def run_site_command(network, name, *options):
    run_command("site", name, network.directory / SITE, "--dataset", "people", *options)


def test_each_cause_sets_and_clears_its_state(create_network, tmp_path):
    network, source = start_single_site(create_network, tmp_path), tmp_path / "export.csv"
    wait_for_state(network, "unpublished")
    source.write_text(content := "id,age\n1,30\n2,40\n")
    network.publish(SITE, source=source)
    wait_for_state(network, "serving")

    run_site_command(network, "policy", "--pause")
    wait_for_state(network, "paused")
    run_site_command(network, "policy", "--resume")

    source.write_text(content + "3,50\n")
    wait_for_state(network, "data_drift")
    coordinator = network.directory / "coordinator"
    assert re.search(f"{SITE} .* data_drift", run_command("network", "status", coordinator).stdout)
    assert f"people (data_drift): {SITE}" in run_command("cluster", "status", coordinator).stdout
    listing = run_command("datasets", "--json", "--config", network.client_config_path).stdout
    assert json.loads(listing)["datasets"][0]["sites"][0]["state"] == "data_drift"
    source.write_text(content)
    wait_for_state(network, "serving")

    (link := tmp_path / "link").symlink_to(source)
    link.replace(source)  # A link to itself, which even root cannot read.
    wait_for_state(network, "source_unavailable")
    source.unlink()
    source.write_text(content)
    wait_for_state(network, "serving")

    assert network.request_release([{"kind": "count", "epsilon": "2"}]).status == 200
    run_site_command(network, "policy", "--period-cap", "epsilon=2")
    wait_for_state(network, "budget_exhausted")
    run_site_command(network, "policy", "--period-cap", "epsilon=3")
    wait_for_state(network, "serving")
    run_site_command(network, "budget", "--set", "epsilon=2")
    wait_for_state(network, "budget_exhausted")

    network.stop_node(REPLICA)
    wait_for_state(network, "unreachable")
    shutil.rmtree(network.get_data_directory(REPLICA) / "stores")
    network.start_node(REPLICA)
    wait_for_state(network, "store_missing")
    network.wipe_node(REPLICA)
    network.start_node(REPLICA)
    wait_for_state(network, "restoring")


def test_site_whose_versions_do_not_overlap_is_incompatible(create_network, tmp_path):
    network = start_single_site(create_network, tmp_path)
    network.stop_node(REPLICA)
    program = (
        "import pathlib, sys; from stickystats.cluster.node import run_node;"
        "from stickystats.runtime.net import connection;"
        "connection.MIN_PROTOCOL_VERSION = connection.MAX_PROTOCOL_VERSION = 99;"
        "run_node(pathlib.Path(sys.argv[1]))"
    )
    with subprocess.Popen(
        [sys.executable, "-c", program, network.nodes[REPLICA].config_path]
    ) as process:
        try:
            wait_for_state(network, "incompatible_version")
        finally:
            process.kill()


def test_exporter_reports_the_last_backup_without_admin_key(create_network, tmp_path):
    directory = start_single_site(create_network, tmp_path).directory / SITE
    pattern, start_s = r"stickystats_last_backup_time_seconds\{.*\} (.*)", int(time.time())
    assert float(re.search(pattern, format_metrics(directory))[1]) == 0
    create_backup(directory, tmp_path / "backup", "correct horse battery staple")
    for name in ("admin.key", "admin.pem", "authority.key", "group.toml"):
        (directory / name).unlink()
    metrics = run_command("cluster", "metrics", directory).stdout
    assert start_s <= float(re.search(pattern, metrics)[1]) <= time.time()
