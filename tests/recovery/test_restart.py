"""`cluster restart` while a peer is still copying the store of a new publication."""

import pytest
from msgspec.structs import replace

from stickystats.cluster import restart
from stickystats.cluster.monitoring.status import StatusClient, get_cluster_status
from stickystats.cluster.processes import ClusterError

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
