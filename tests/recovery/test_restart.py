"""`cluster restart` while a peer is still copying a store, or is cut off."""

import pytest
from msgspec.structs import replace

from stickystats.cluster import restart
from stickystats.cluster.certificates.credentials import renew_certificates
from stickystats.cluster.monitoring.status import StatusClient, get_cluster_status
from stickystats.cluster.processes import ClusterError
from stickystats.cluster.provisioning.groups import read_authority
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.runtime.config import write_config
from stickystats.runtime.net.certificates import get_serial
from stickystats.runtime.net.revocations import Revocations, create_revocation_list
from tests.support.network import wait_until

PENDING_POLL_COUNT = 3


def test_restart_waits_for_a_pending_store_until_the_timeout(create_network, monkeypatch):
    network = create_network(site_count=1, coordinator_count=1)
    directory, get_statuses = network.directory / "site-01", StatusClient.get_statuses
    boot_ids = []  # Of site-01-r1, at each poll at which site-01-r2 has a pending store.

    async def add_pending_store(client, nodes):
        statuses = await get_statuses(client, nodes)
        if len(statuses) == 3 and len(boot_ids) < PENDING_POLL_COUNT:
            boot_ids.append(statuses[0].details["boot_id"])
            statuses[1] = replace(statuses[1], pending_stores=("patients/s2",))
        return statuses

    monkeypatch.setattr(StatusClient, "get_statuses", add_pending_store)
    with monkeypatch.context() as patch:
        patch.setattr(restart, "REJOIN_TIMEOUT_S", 0)
        with pytest.raises(ClusterError, match=r"no verified store of patients/s2.*no quorum"):
            restart.restart_replicas(directory, "site-01-r1")
    boot_ids.clear()
    restart.restart_replicas(directory, "site-01-r1")
    assert boot_ids == [boot_ids[0]] * PENDING_POLL_COUNT
    assert get_cluster_status(directory)[0].details["boot_id"] != boot_ids[0]


def test_replica_that_is_cut_off_is_reported_and_is_no_quorum_for_a_restart(create_network):
    network = create_network(site_count=1, coordinator_count=1)
    directory, name = network.directory / "site-01", "site-01-r1"  # Only it dials its peers.
    network.stop_node(name)
    path, config = network.nodes[name]
    ports = allocate_ports(2)
    peers = {f"site-01-r{2 + index}": f"127.0.0.1:{port}" for index, port in enumerate(ports)}
    write_config(path, replace(config, peers=config.peers | peers))
    network.start_node(name)
    wait_until(lambda: "reaches no leader" in str(get_cluster_status(directory)[0].details))
    wait_until(lambda: get_cluster_status(directory)[0].state == "recovering")
    assert get_cluster_status(directory)[0].is_trusted
    with pytest.raises(ClusterError, match=f"{name} reaches no leader.*no quorum"):
        restart.restart_replicas(directory, "site-01-r2")


def test_restart_continues_while_a_restarted_replica_refuses_its_peers(create_network):
    """As after a restored copy has revoked the site, whose list only the coordinator has."""
    network = create_network(site_count=1, coordinator_count=1)
    directory = network.directory / "site-01"
    serials = [get_serial(path.read_bytes()) for path in directory.glob("*/certificate.pem")]
    pem = create_revocation_list(*read_authority(directory), 1, Revocations(frozenset(serials)))
    network.stop_node("coordinator-r1")
    (network.directory / "coordinator" / "coordinator-r1" / "site-01.crl").write_bytes(pem)
    network.start_node("coordinator-r1")
    wait_until(lambda: "is revoked" in "".join(network.read_log("coordinator-r1")))
    renew_certificates(directory)
    restart.restart_replicas(directory)
    network.start_all()
    assert not any(status.details["revoked_replicas"] for status in get_cluster_status(directory))
