"""Followers that a quorum does not need get their entries with the next heartbeat."""

import pytest

from stickystats.consensus.settings import Settings
from tests.support.raft_cluster import start_group

SETTINGS = Settings(broadcasts_commit=False)


def start_after_heartbeat(replica_count=3):
    cluster = start_group(replica_count, settings=SETTINGS)
    cluster.run_for(SETTINGS.heartbeat_interval_ms)
    cluster.run_for(cluster.nodes["a"].raft.get_deadline_ms() - cluster.now_ms + 5)
    return cluster


def get_current_followers(cluster):
    last_index = cluster.nodes["a"].raft.log.last_index
    followers = list(cluster.nodes.items())[1:]
    return [name for name, node in followers if node.raft.log.last_index == last_index]


def measure_commit_ms(cluster, command):
    start_ms = cluster.now_ms
    cluster.commit(command)
    return cluster.now_ms - start_ms


@pytest.mark.parametrize("replica_count", [3, 5])
def test_only_a_quorum_gets_entries_before_the_heartbeat(replica_count):
    cluster = start_after_heartbeat(replica_count)
    for number in range(10):
        cluster.commit(b"%d" % number)
    assert len(get_current_followers(cluster)) == replica_count // 2
    cluster.settle(SETTINGS.heartbeat_interval_ms)


def test_paused_follower_delays_one_commit_by_the_fanout_timeout():
    cluster = start_after_heartbeat()
    cluster.commit(b"x")
    (name,) = get_current_followers(cluster)
    cluster.nodes[name].paused_until_ms = cluster.now_ms + 10_000
    assert 0 < measure_commit_ms(cluster, b"y") - SETTINGS.fanout_timeout_ms < 5
    assert measure_commit_ms(cluster, b"z") < 5


@pytest.mark.parametrize("slow_name", "abc")
def test_commits_do_not_wait_for_a_slightly_slower_disk(slow_name):
    cluster = start_after_heartbeat()
    cluster.nodes[slow_name].sync_ms = (7, 8)  # Too fast for a timeout, or a change of leader.
    durations_ms = []
    for number in range(60):
        durations_ms.append(measure_commit_ms(cluster, b"%d" % number))
        cluster.run_for(35)
    assert max(durations_ms[30:]) < 5


def test_closed_connection_ends_the_deferral_at_once():
    cluster = start_after_heartbeat()
    cluster.commit(b"x")
    cluster.crash(*get_current_followers(cluster))
    assert measure_commit_ms(cluster, b"y") < 5


def test_read_at_a_deferred_follower_does_not_wait_for_the_heartbeat():
    cluster = start_after_heartbeat()
    cluster.commit(b"x")
    (name,) = {"b", "c"} - set(get_current_followers(cluster))
    cluster.read(name)
    assert cluster.run_until(lambda: cluster.read_count, 5)


def test_entry_that_one_follower_holds_survives_the_leader():
    cluster = start_after_heartbeat()
    cluster.commit(b"x")
    cluster.crash("a")
    assert measure_commit_ms(cluster, b"y") < 30
    assert [command for command, _ in cluster.history] == [b"x", b"y"]
