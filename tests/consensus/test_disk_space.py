"""A group whose disks run out of space: its level, its leader, and its postponed writes."""

import pytest

from stickystats.consensus.messages import DiskReport
from stickystats.consensus.storage.disk import DiskLevel
from tests.support.memory_disk import Files
from tests.support.raft_cluster import start_group


def set_levels(cluster, **levels):
    for name, level in levels.items():
        cluster.nodes[name].disk.level = level
    cluster.run_for(1500)


def get_group_levels(cluster):
    return {node.replica.disk_level for node in cluster.nodes.values() if node.replica}


def commit_commands(cluster, prefix, command_count):
    for number in range(command_count):
        cluster.commit(b"%s %d" % (prefix, number) + bytes(100))


def test_group_has_the_level_of_its_best_connected_majority():
    cluster = start_group()
    set_levels(cluster, b=DiskLevel.CRITICAL)
    assert get_group_levels(cluster) == {DiskLevel.OK}
    set_levels(cluster, c=DiskLevel.FULL)
    assert get_group_levels(cluster) == {DiskLevel.FULL}
    cluster.crash("c")
    set_levels(cluster)
    assert get_group_levels(cluster) == {DiskLevel.CRITICAL}
    set_levels(cluster, b=DiskLevel.OK)
    assert get_group_levels(cluster) == {DiskLevel.OK}


def test_shortage_ends_although_its_last_report_is_lost():
    cluster = start_group()
    set_levels(cluster, b=DiskLevel.FULL, c=DiskLevel.FULL)
    cluster.filter_message = lambda *fields: not isinstance(fields[-1], DiskReport)
    set_levels(cluster, b=DiskLevel.OK, c=DiskLevel.OK)
    assert cluster.run_until(lambda: get_group_levels(cluster) == {DiskLevel.OK}, 3000)


def test_group_with_space_sends_no_report():
    cluster, message_types = start_group(), set()
    cluster.filter_message = lambda *fields: message_types.add(type(fields[-1])) or True
    commit_commands(cluster, b"command", 20)
    cluster.run_for(5000)
    assert message_types and DiskReport not in message_types


def test_idle_leader_hands_over_once_and_only_to_a_peer_that_can_serve():
    cluster = start_group()
    cluster.run_for(10_000)
    leader = cluster.get_leader()
    unready, successor = (name for name in "abc" if name != leader)
    cluster.nodes[unready].replica.selection.is_ready = lambda: False
    term = cluster.nodes[leader].raft.term
    set_levels(cluster, **{leader: DiskLevel.FULL})
    cluster.run_for(120_000)
    assert (cluster.get_leader(), cluster.nodes[leader].raft.term) == (successor, term + 1)


def test_leader_stays_if_the_other_disks_fill_right_after_its_own():
    cluster = start_group()
    cluster.run_for(10_000)
    node = cluster.nodes[cluster.get_leader()]
    term, node.disk.level = node.raft.term, DiskLevel.FULL
    cluster.run_for(500)
    set_levels(cluster, **dict.fromkeys("abc", DiskLevel.FULL))
    cluster.run_for(10_000)
    assert node.raft.term == term


def test_group_without_any_space_keeps_its_leader_serves_reads_and_commits_nothing():
    cluster = start_group()
    cluster.run_for(10_000)
    term = cluster.nodes["a"].raft.term
    set_levels(cluster, **dict.fromkeys("abc", DiskLevel.EXHAUSTED))
    cluster.propose(cluster.get_leader(), b"waits")
    cluster.run_for(30_000)
    for name in "abc":
        cluster.read(name)
    assert cluster.run_until(lambda: cluster.read_count == 3, 1000)
    assert not cluster.has_applied(b"waits") and cluster.nodes["a"].raft.term == term
    set_levels(cluster, **dict.fromkeys("abc", DiskLevel.OK))
    assert cluster.has_applied(b"waits")


@pytest.mark.parametrize("name", "bc")
def test_replica_that_cannot_store_a_vote_does_not_campaign(name):
    cluster = start_group()
    set_levels(cluster, **{name: DiskLevel.EXHAUSTED})
    election = cluster.nodes[name].raft.election
    campaign_count = election.campaign_count
    cluster.crash(leader := cluster.get_leader())
    cluster.run_for(5000)
    cluster.start(leader)
    cluster.commit(b"command")
    assert election.campaign_count == campaign_count


def test_postponed_checkpoint_keeps_its_records_and_is_written_later():
    cluster = start_group(1, max_overlay_bytes=1 << 20)
    replica = cluster.nodes["a"].replica
    set_levels(cluster, a=DiskLevel.CRITICAL)
    index = replica.checkpoints.index
    commit_commands(cluster, b"command", 100)
    cluster.run_for(30_000)
    assert replica.checkpoints.index == index
    records = dict(replica.records.scan(b""))
    set_levels(cluster, a=DiskLevel.OK)
    assert cluster.run_until(replica.checkpoints.is_idle, 30_000)
    assert {key: row.value for key, row in cluster.nodes["a"].disk.files.rows.items()} == records


def test_leader_with_a_postponed_checkpoint_serves_a_state_transfer_to_a_new_disk():
    cluster = start_group(max_overlay_bytes=1 << 20, retained_log_bytes=0)
    commit_commands(cluster, b"before", 100)
    cluster.run_for(30_000)
    set_levels(cluster, a=DiskLevel.CRITICAL, b=DiskLevel.CRITICAL, c=DiskLevel.CRITICAL)
    commit_commands(cluster, b"after", 100)
    name = next(name for name in "abc" if name != cluster.get_leader())
    cluster.nodes[name].disk.level = DiskLevel.OK
    cluster.restart(name, Files())
    cluster.settle()
    assert cluster.nodes[name].replica.checkpoints.install_count == 1


def test_state_transfer_waits_for_space_and_replaces_a_postponed_checkpoint():
    cluster = start_group(retained_log_bytes=0)
    replica = cluster.nodes["c"].replica
    set_levels(cluster, c=DiskLevel.CRITICAL)
    commit_commands(cluster, b"postponed", 100)
    cluster.partition("ab")
    commit_commands(cluster, b"missed", 100)
    cluster.run_for(30_000)
    cluster.heal()
    cluster.run_for(10_000)
    assert replica.is_disk_stalled() and replica.checkpoints.install_count == 0
    set_levels(cluster, c=DiskLevel.OK)
    cluster.settle()
    assert replica.checkpoints.install_count == 1 and not replica.is_disk_stalled()
    assert dict(replica.records.scan(b"")) == dict(cluster.nodes["a"].replica.records.scan(b""))
