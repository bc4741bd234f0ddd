"""The `cluster`, `node` and `demo` commands, on real processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.node import get_node_command, get_node_pid
from stickystats.cluster.processes import remove_witnesses, stop_cluster
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.config import parse_address
from tests.support.network import run_command, wait_until

COUNT = [{"kind": "count", "rho": "0.01"}]
COMMAND = [sys.executable, "-m", "stickystats"]


def get_statuses(directory):
    nodes = json.loads(run_command("cluster", "status", directory, "--json").stdout)["nodes"]
    return {node["name"]: node for node in nodes}


@pytest.fixture
def directory(tmp_path):
    """A stopped cluster of one coordinator replica and one site replica."""
    init_cluster(tmp_path, 1, SCHEMA_PATH, parse_cost("rho=1"), 1, 1)
    yield tmp_path
    stop_cluster(tmp_path)
    remove_witnesses(tmp_path)


def test_up_status_and_down_with_killed_and_paused_replicas(create_network):
    network = create_network(site_count=1)
    before = get_statuses(network.directory)
    leaders = [status["group"] for status in before.values() if status["state"] == "leader"]
    assert leaders == ["coordinator", "site-01"]
    assert all(status["pid"] == network.get_pid(name) for name, status in before.items())
    policies = {(item["group"], os.sched_getscheduler(item["pid"])) for item in before.values()}
    assert policies == {("coordinator", os.sched_getscheduler(0)), ("site-01", os.SCHED_BATCH)}

    killed, paused = network.get_followers("site-01")
    network.kill_node(killed)  # A zombie, since this process is its parent.
    network.pause_node(paused)
    statuses = get_statuses(network.directory)
    assert (statuses[killed]["state"], statuses[killed]["pid"]) == ("down", None)
    assert (statuses[paused]["state"], statuses[paused]["pid"]) == ("down", before[paused]["pid"])
    assert "down (unresponsive)" in run_command("cluster", "status", network.directory).stdout

    run_command("cluster", "up", network.directory)
    after = get_statuses(network.directory)
    assert [name for name in after if after[name]["pid"] != before[name]["pid"]] == [killed]
    run_command("cluster", "down", network.directory)
    statuses = get_statuses(network.directory).values()
    assert {(status["state"], status["pid"]) for status in statuses} == {("down", None)}
    assert all(json.loads(network.read_log(name)[-1])["message"] == "stopped" for name in before)


def test_release_survives_a_full_restart_over_hosts_with_tls(create_network):
    hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
    network = create_network(site_count=1, hosts=hosts)
    network.publish_all()
    response = network.request_release(COUNT)
    assert response.status == 200
    stop_cluster(network.directory)
    remove_witnesses(network.directory)
    run_command("cluster", "up", network.directory, "--host", hosts[1])
    running = {name: state for name, state in network.get_states().items() if state != "down"}
    assert running == {"coordinator-r2": "recovering", "site-01-r2": "recovering"}
    network.start_all()
    for name in network.urls:
        assert network.get_release(response.json()["id"], node=name).body == response.body
    assert network.get_budget("site-01")["charged"] == "0.01"


def test_first_start_of_one_replica_reports_no_disk_problem(tmp_path):
    init_cluster(tmp_path, 1, SCHEMA_PATH, parse_cost("rho=1"), 3, 1)
    try:
        outputs = [
            run_command("cluster", "up", tmp_path, "--node", "site-01-r1").stdout,
            run_command("cluster", "status", tmp_path, check=False).stdout,
        ]
    finally:
        stop_cluster(tmp_path)
        remove_witnesses(tmp_path)
    for output in outputs:
        assert "site-01-r1: waiting for a leader; start the other replicas" in output
        assert "disk" not in output


def test_status_fails_while_any_group_has_no_leader(directory):
    assert run_command("cluster", "status", directory, check=False).returncode == 1
    run_command("cluster", "up", directory / "coordinator")
    run_command("cluster", "status", directory / "coordinator")
    result = run_command("cluster", "status", directory, check=False)
    assert result.returncode == 1 and "No leader: site-01" in result.stdout


@pytest.mark.parametrize("removed_patterns", [["admin.key"], ["admin.*", "group.toml"]])
def test_up_status_and_down_need_no_admin_credentials(directory, removed_patterns):
    for pattern in ("authority.key", *removed_patterns):
        for path in directory.glob(f"*/{pattern}"):
            path.unlink()
    run_command("cluster", "up", directory / "site-01", "--node", "site-01-r1")
    run_command("cluster", "up", directory)
    assert "Replicas up: 2 of 2" in run_command("cluster", "status", directory).stdout
    assert "Replicas stopped: 2" in run_command("cluster", "down", directory).stdout


def test_up_reports_a_port_in_use(directory):
    config = list_nodes(directory)[-1].config
    with socket.create_server(parse_address(config.peers[config.name])):
        result = run_command("cluster", "up", directory, check=False)
    assert result.returncode == 1
    assert "site-01-r1 exited with status 1" in result.stderr
    assert "Address already in use" in result.stderr


def test_up_fails_in_a_copy_of_a_running_cluster(directory, tmp_path_factory):
    copy = shutil.copytree(directory, tmp_path_factory.mktemp("copy") / "cluster")
    run_command("cluster", "up", directory)
    try:
        result = run_command("cluster", "up", copy, check=False)
    finally:
        stop_cluster(copy)
    assert result.returncode == 1
    assert "in use by another copy of this replica" in result.stderr


def test_node_run_excludes_a_second_process_and_stops_on_sigterm(directory):
    config_path = list_nodes(directory)[-1].config_path
    with subprocess.Popen([*COMMAND, "node", "run", config_path]) as process:
        try:
            wait_until(lambda: get_statuses(directory)["site-01-r1"]["state"] == "leader")
            result = run_command("node", "run", config_path, check=False)
            command_line = Path(f"/proc/{process.pid}/cmdline").read_text()
        finally:
            process.terminate()
    # Only this entry point puts the heap in huge pages.
    assert command_line.split("\0")[:-1] == get_node_command(config_path)
    assert (
        result.stderr == f"error: replica site-01-r1 is already running, with pid {process.pid}\n"
    )
    assert process.returncode == 0


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("cluster up {} --node site-09-r1", "there is no replica 'site-09-r1'"),
        ("cluster up {} --host 127.0.0.9", "their hosts: 127.0.0.1"),
        ("cluster status {}/missing", "contains no replica"),
        ("cluster init {}/new --sites 1 --budget rho=1 --schema missing.toml", "missing.toml"),
        ("cluster init {}/new --sites 1 --budget 1 --schema missing.toml", "rho="),
        ("node run {}/client.toml", "invalid configuration file"),
        ("demo --rows 5:1", "MIN <= MAX"),
    ],
)
def test_invalid_command_prints_one_error_line(directory, arguments, message):
    result = run_command(*arguments.format(directory).split(), check=False)
    assert result.returncode == 1
    assert result.stderr.startswith("error: ") and result.stderr.count("\n") == 1
    assert message in result.stderr


def test_demo_runs_until_interrupted_and_its_instructions_work(tmp_path):
    arguments = ["demo", "--sites", "1", "--rows", "3000:3000", "--directory", tmp_path / "demo"]
    with subprocess.Popen([*COMMAND, *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            output = ""
            while "Ctrl-C" not in output and (line := process.stdout.readline()):
                output += line
            assert "Same bytes" in output and "still shows rho=0.03" in output
            script = output.partition("another terminal:")[2].partition("The network is")[0]
            result = subprocess.run(["sh", "-ec", script], capture_output=True, text=True)
            assert result.returncode == 0, result.stderr
            assert "Replicas up: 6 of 6" in result.stdout
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()
    assert process.returncode == 0
    assert not any(get_node_pid(node.config_path) for node in list_nodes(tmp_path / "demo"))
