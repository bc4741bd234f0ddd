"""This version beside a build that is one protocol version ahead, on real processes."""

import subprocess

import pytest

from stickystats.cluster import restart
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.cluster.node import get_node_command
from stickystats.cluster.processes import ClusterError, spawn_node
from stickystats.runtime.net.rpc import RpcError
from stickystats.versions import PACKAGE_VERSION
from tests.faults.rolling_upgrade import run_rolling_upgrade
from tests.support.network import start_network, wait_until
from tests.support.next_build import (
    NEXT_PACKAGE_VERSION,
    NEXT_PROTOCOL_VERSION,
    create_next_environment,
)

UNSUPPORTED_MESSAGE = f"the group uses protocol version {NEXT_PROTOCOL_VERSION}"


def test_rolling_upgrade_under_load_and_faults_fails_no_request(tmp_path):
    assert run_rolling_upgrade(tmp_path, seed=1, site_count=2, rate_per_s=5)


def test_old_code_cannot_return_to_an_upgraded_group(tmp_path):
    interpreter, name = create_next_environment(tmp_path / "next"), "site-01-r1"
    with start_network(tmp_path, 1, coordinator_count=1) as network:
        directory = network.directory / "site-01"

        def get_status():
            return next(item for item in get_cluster_status(directory) if item.name == name)

        network.publish_all()
        subprocess.run(
            [interpreter, "-m", "stickystats", "cluster", "restart", directory], check=True
        )
        wait_until(lambda: get_status().details.get("protocol_version") == NEXT_PROTOCOL_VERSION)
        with pytest.raises(ClusterError, match=f"was not restarted: {UNSUPPORTED_MESSAGE}"):
            restart.restart_replicas(directory, name)
        assert get_status().version == NEXT_PACKAGE_VERSION

        # With its own disk, the old code exits.
        applied_index = get_status().details["applied_index"]
        wait_until(lambda: get_status().details.get("checkpoint_index", 0) >= applied_index)
        network.stop_node(name)
        command = get_node_command(network.nodes[name].config_path)
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1
        assert UNSUPPORTED_MESSAGE in result.stderr + network.read_log(name)[-1]
        assert not (network.get_data_directory(name) / "damaged").exists()

        # With an empty disk, it copies nothing and reports why.
        network.wipe_node(name)
        spawn_node(network.nodes[name])
        wait_until(lambda: UNSUPPORTED_MESSAGE in str(get_status().details.get("problems")))
        assert network.request_release([{"kind": "count", "rho": "0.01"}]).status == 200
        assert (get_status().state, get_status().details["last_index"]) == ("recovering", 0)


def test_restart_from_an_unusable_environment_leaves_the_replica_running(tmp_path, monkeypatch):
    interpreter = create_next_environment(tmp_path / "next")
    next((tmp_path / "next").glob("lib/*/site-packages/dependencies.pth")).unlink()
    with start_network(tmp_path, 1, replica_count=1, coordinator_count=1) as network:
        directory = network.directory / "site-01"
        (previous,) = get_cluster_status(directory)
        monkeypatch.setattr("sys.executable", str(interpreter))
        with pytest.raises(RpcError, match="cannot import stickystats: ModuleNotFoundError"):
            restart.restart_replicas(directory, allows_downtime=True)
        (status,) = get_cluster_status(directory)
        assert status.details["boot_id"] == previous.details["boot_id"]
        assert status.version == PACKAGE_VERSION
