from dataclasses import replace

import pytest

from stickystats.consensus.errors import UnsupportedFormat
from stickystats.versions import MAX_PROTOCOL_VERSION
from tests.support.memory_disk import Files
from tests.support.raft_cluster import start_group

OLD_VERSION, NEW_VERSION = MAX_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION + 1


def restart_with_version(cluster, name, version, files=None):
    cluster.settings = replace(cluster.settings, max_protocol_version=version)
    cluster.restart(name, files)


def restart_replicas(cluster, names, version=NEW_VERSION):
    for name in names:
        restart_with_version(cluster, name, version)
        cluster.settle()


def get_group_versions(cluster):
    cluster.run_for(2000)
    return {node.replica.protocol_version for node in cluster.nodes.values() if node.replica}


@pytest.mark.parametrize("names", ["a", "abc", "cba", "bdace"])
def test_version_rises_once_every_replica_supports_it(names):
    cluster = start_group(len(names))
    restart_replicas(cluster, names[:-1], NEW_VERSION + 1)
    assert get_group_versions(cluster) == {OLD_VERSION}
    restart_replicas(cluster, names[-1])
    assert get_group_versions(cluster) == {NEW_VERSION}


def test_stopped_replica_holds_the_version_and_can_return_with_old_code():
    cluster = start_group(5)
    restart_replicas(cluster, "abcd")
    cluster.crash("d")
    restart_replicas(cluster, "e")
    assert get_group_versions(cluster) == {OLD_VERSION}
    restart_replicas(cluster, "d", OLD_VERSION)
    cluster.commit(b"command")
    assert get_group_versions(cluster) == {OLD_VERSION}


def test_old_code_refuses_an_upgraded_disk():
    cluster = start_group()
    restart_replicas(cluster, "abc")
    cluster.commit(b"command")
    cluster.run_for(2 * cluster.settings.checkpoint_interval_ms)
    with pytest.raises(UnsupportedFormat, match=f"uses protocol version {NEW_VERSION}"):
        restart_with_version(cluster, "c", OLD_VERSION)


def test_state_transfer_carries_the_version_and_excludes_old_code():
    cluster = start_group()
    restart_replicas(cluster, "abc")
    for number in range(300):
        cluster.commit(b"command %100d" % number)
    restart_with_version(cluster, "c", OLD_VERSION, Files())
    cluster.commit(b"without c", "ab")
    cluster.run_for(2000)
    replica = cluster.nodes["c"].replica
    assert (replica.raft.log.last_index, replica.is_trusted) == (0, False)
    assert set(replica.versions.unsupported_versions.values()) == {NEW_VERSION}
    restart_replicas(cluster, "c")
    assert cluster.nodes["c"].replica.checkpoints.install_count == 1
    assert get_group_versions(cluster) == {NEW_VERSION}
