"""A group's directory that belongs to a service user."""

import os

import pytest

from stickystats.cluster import node
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.groups import create_missing_replica
from tests.cluster.test_interrupted_commands import create_cluster
from tests.support.network import run_command

SERVICE_USER_ID = 61234
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")


def test_files_that_root_writes_belong_to_the_service_user(tmp_path):
    create_cluster(tmp_path)
    directory = tmp_path / "site-01"
    for path in (directory, *directory.rglob("*")):
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    run_command("certificates", "revoke", directory, "admin")
    config_path, config = list_nodes(directory)[0]
    config_path.parent.rename(tmp_path / "lost")
    create_missing_replica(config_path.parent, config)
    assert {path.stat().st_uid for path in directory.rglob("*")} == {SERVICE_USER_ID}


def test_replica_starts_despite_the_witness_of_its_previous_owner(create_network):
    network = create_network(site_count=1, replica_count=1, coordinator_count=1)
    config_path, config = network.nodes["site-01-r1"]
    network.stop_node(config.name)
    os.chown(config.witness_path, SERVICE_USER_ID, SERVICE_USER_ID)
    try:
        network.start_all()
    finally:
        config.witness_path.unlink()
    assert node.load_node_config(config_path).witness_path != config.witness_path
