"""A replica that copied its state adds no vote for that state."""

import pytest
from msgspec.structs import replace

from tests.consensus.divergence_simulation import run_seeds
from tests.consensus.test_comparison import (
    change_record,
    commit_commands,
    drop_first_digest,
    list_diverged_names,
    plant_state_difference,
    start_group,
    start_replica,
)
from tests.support.memory_disk import Files


def start_compared_group(replica_count=3):
    """Return the group, and its names with the leader's first."""
    cluster = start_group(replica_count)
    commit_commands(cluster)
    cluster.run_for(10_000)
    assert not list_copy_names(cluster)
    return cluster, sorted(cluster.nodes, key=lambda name: name != cluster.get_leader())


def replace_disk(cluster, name):
    cluster.crash(name)
    cluster.nodes[name].disk.restore(Files())
    start_replica(cluster, name)
    assert cluster.run_until(lambda: cluster.nodes[name].replica.checkpoints.install_count)


def list_copy_names(cluster):
    nodes = [node for node in cluster.nodes.values() if node.replica]
    return [node.name for node in nodes if len(node.replica.provenance.origin_names) > 1]


def list_disputed_names(cluster):
    return [name for name, node in cluster.nodes.items() if node.replica.comparison.is_disputed]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_copy_of_a_wrong_record_does_not_outvote_the_correct_one(is_restarted):
    cluster, (leader, _, copy_name) = start_compared_group()
    change_record(cluster, leader, 10)
    replace_disk(cluster, copy_name)
    if is_restarted:
        cluster.crash(copy_name)
        start_replica(cluster, copy_name)
    cluster.run_for(30_000)
    assert list_diverged_names(cluster) == []
    assert list_disputed_names(cluster) == list(cluster.nodes)


def test_copy_of_a_copy_has_the_first_origin():
    cluster, (leader, first_copy, second_copy, *_) = start_compared_group(5)
    for node in cluster.nodes.values():
        node.replica.comparison.view = None
    replace_disk(cluster, first_copy)
    cluster.settle()
    cluster.campaign(first_copy)
    cluster.settle()
    replace_disk(cluster, second_copy)
    origin_names = cluster.nodes[second_copy].replica.provenance.origin_names
    assert origin_names == {leader, first_copy, second_copy}


def test_copy_and_an_independent_replica_outvote_the_source():
    cluster, (leader, _, copy_name) = start_compared_group()
    replace_disk(cluster, copy_name)
    cluster.settle()
    plant_state_difference(cluster, leader)
    cluster.commit(b"next")
    assert list_copy_names(cluster) == [copy_name]
    cluster.run_for(5000)
    assert list_diverged_names(cluster) == [leader]


@pytest.mark.parametrize("loses_digest", [False, True])
def test_confirmed_copy_votes_again(loses_digest, monkeypatch):
    cluster, (_, other_name, copy_name) = start_compared_group()
    replace_disk(cluster, copy_name)
    comparison = cluster.nodes[copy_name].replica.comparison
    lost_digests = drop_first_digest(
        monkeypatch, comparison, other_name, lambda key_range: loses_digest and key_range
    )
    assert cluster.run_until(lambda: not list_copy_names(cluster))
    assert len(lost_digests) == loses_digest
    plant_state_difference(cluster, other_name)
    cluster.commit(b"next")
    cluster.run_for(5000)
    assert list_diverged_names(cluster) == [other_name]
    assert list_disputed_names(cluster) == []


def test_source_alone_does_not_confirm_its_copy():
    cluster, (_, other_name, copy_name) = start_compared_group()
    replace_disk(cluster, copy_name)
    cluster.settle()
    cluster.crash(other_name)
    cluster.run_for(60_000)
    assert list_copy_names(cluster) == [copy_name]
    cluster.commit(b"without the third replica")
    start_replica(cluster, other_name)
    assert cluster.run_until(lambda: not list_copy_names(cluster))


def test_checkpoint_without_origins_may_be_a_copy():
    cluster, (*_, name) = start_compared_group()
    change_record(cluster, name, 10)
    for node in cluster.nodes.values():
        cluster.crash(node.name)
        files = node.disk.files
        files.checkpoint = replace(files.checkpoint, origin_names=frozenset())
        start_replica(cluster, node.name)
    cluster.run_for(30_000)
    assert list_diverged_names(cluster) == []
    assert list_disputed_names(cluster) == list(cluster.nodes)


def test_disputed_state_overwrites_no_other():
    cluster, (leader, _, lagging_name) = start_compared_group()
    cluster.crash(lagging_name)
    commit_commands(cluster)
    cluster.run_for(5000)
    plant_state_difference(cluster, leader)
    cluster.run_for(10_000)
    start_replica(cluster, lagging_name)
    cluster.run_for(10_000)
    assert cluster.nodes[lagging_name].raft.follower.needs_state_transfer
    replace_disk(cluster, lagging_name)
    cluster.read(lagging_name)
    cluster.run_for(5000)
    assert cluster.read_count == 0


def test_two_diverged_replicas_do_not_exchange_the_leadership():
    cluster, names = start_compared_group(5)
    first_name, second_name = sorted(names, key=cluster.nodes["a"].raft.ranks.get)[-2:]
    term = cluster.nodes[first_name].raft.term
    for name in (first_name, second_name):
        cluster.nodes[name].sync_ms = (0.01, 0.01)
        cluster.nodes[name].replica.comparison.diverged_names.add(name)
    cluster.campaign(first_name)
    cluster.run_for(5000)
    assert cluster.get_leader() not in (None, first_name, second_name)
    assert cluster.nodes[first_name].raft.term <= term + 3


def test_fixed_seeds_never_stop_a_correct_replica():
    statistics = run_seeds([*range(60), 1460, 2401])
    assert all(statistics[name] > 5 for name in ("wrong copies", "disputes", "isolations"))
