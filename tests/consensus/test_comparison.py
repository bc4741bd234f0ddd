from collections import defaultdict
from functools import partial
from itertools import islice

import pytest

from stickystats.consensus.comparison import RANGE_RECORD_COUNT, LogicalView
from stickystats.consensus.messages import Digest, Row
from tests.support.raft_cluster import RaftCluster


def start_group(replica_count=3, describe_record=lambda key, value: value, **options):
    cluster = RaftCluster(replica_count, **options)
    for name in cluster.nodes:
        start_replica(cluster, name, describe_record)
    return cluster


def start_replica(cluster, name, describe_record=lambda key, value: value):
    cluster.start(name)
    replica = cluster.nodes[name].replica
    replica.comparison.view = LogicalView(replica.application.serialize, describe_record)


def commit_commands(cluster, count=80):
    for number in range(count):
        cluster.commit(b"%d of %d" % (number, len(cluster.history)))


def propose_commands(cluster):
    """Unlike `commit_commands`, this allows a change of leader to lose some."""
    for _ in range(200):
        if leader := cluster.get_leader():
            cluster.propose(leader, b"%d" % cluster.now_ms)
        cluster.run_for(150)


def plant_state_difference(cluster, name):
    comparison = cluster.nodes[name].replica.comparison
    comparison.view = comparison.view._replace(describe_state=lambda: name)


def change_record(cluster, name, number, suffix=b"!"):
    files, key = cluster.nodes[name].disk.files, b"command/%08d" % number
    row = files.rows[key]
    files.rows = files.rows | {key: Row(row.revision, key, row.value + suffix)}


def list_diverged_names(cluster):
    nodes = [node for node in cluster.nodes.values() if node.replica]
    return [node.name for node in nodes if node.replica.comparison.is_diverged]


@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize("broadcasts_commit", [False, True])
def test_diverged_replica_neither_answers_nor_leads_but_still_counts(is_leader, broadcasts_commit):
    cluster = start_group(broadcasts_commit=broadcasts_commit)
    commit_commands(cluster)
    name = next(it for it in cluster.nodes if (it == cluster.get_leader()) == is_leader)
    plant_state_difference(cluster, name)
    cluster.commit(b"next")
    cluster.run_for(5000)
    replica, reads = cluster.nodes[name].replica, []
    assert list_diverged_names(cluster) == [name]
    assert replica.get_state() == "recovering"
    assert cluster.nodes[cluster.get_leader()].replica.is_replica_slow(name)
    replica.request_read(lambda: reads.append(True))
    cluster.crash(cluster.get_leader())
    cluster.run_for(3000)
    cluster.commit(b"with the acknowledgement of the diverged replica")
    assert cluster.get_leader() not in (None, name)
    assert not reads


@pytest.mark.parametrize("is_encoding_only", [False, True])
def test_one_old_record_is_compared_by_its_logical_content(is_encoding_only, monkeypatch):
    monkeypatch.setattr("stickystats.consensus.comparison.PASS_INTERVAL_MS", 1000)
    cluster = start_group(describe_record=lambda key, value: value.strip())
    commit_commands(cluster)
    cluster.run_for(5000)
    change_record(cluster, "b", 70, b" " if is_encoding_only else b"!")
    cluster.run_for(5000)
    assert list_diverged_names(cluster) == ([] if is_encoding_only else ["b"])


@pytest.mark.parametrize("dict_key", [b"\xff", 1, None, (b"", 1)])
def test_dicts_are_compared_whatever_the_type_of_their_keys(dict_key, monkeypatch):
    monkeypatch.setattr("stickystats.consensus.comparison.PASS_INTERVAL_MS", 1000)
    cluster = start_group(describe_record=lambda key, value: {dict_key: value, "": None})
    for name, node in cluster.nodes.items():
        state = {b"x": {1: 2**80}, b"y": {}} if name == "a" else {b"y": {}, b"x": {1: 2**80}}
        comparison = node.replica.comparison
        comparison.view = comparison.view._replace(describe_state=state.copy)
    commit_commands(cluster)
    cluster.run_for(5000)
    change_record(cluster, "b", 70)
    cluster.run_for(5000)
    assert list_diverged_names(cluster) == ["b"]


@pytest.mark.parametrize("replica_count", [3, 5])
def test_records_are_compared_while_a_replica_is_down(replica_count, monkeypatch):
    monkeypatch.setattr("stickystats.consensus.comparison.PASS_INTERVAL_MS", 1000)
    cluster = start_group(replica_count)
    commit_commands(cluster)
    cluster.crash("c")
    cluster.run_for(5000)
    change_record(cluster, "b", 70)
    cluster.run_for(5000)
    assert cluster.nodes["a"].replica.comparison.differing_names == {"b"}
    assert list_diverged_names(cluster) == ([] if replica_count == 3 else ["b"])


def test_pass_compares_up_to_160_records_a_second():
    cluster, keys = start_group(), set()
    commit_commands(cluster, 800)
    for name in cluster.nodes:
        cluster.crash(name)
    for name in cluster.nodes:
        start_replica(cluster, name, lambda key, value: keys.add(key))
    while not keys:
        cluster.run_for(50)
    cluster.run_for(3000)
    assert 3 * 120 <= len(keys) <= 3 * 160 + RANGE_RECORD_COUNT


def test_each_replica_prefetches_every_range_after_the_first():
    cluster = start_group()
    commit_commands(cluster, 400)
    prefetched_keys, missed_keys = defaultdict(set), defaultdict(set)

    def prefetch_records(name, first_key, record_count, _):
        records = cluster.nodes[name].replica.records.scan(b"", first_key)
        prefetched_keys[name] = {key for key, _ in islice(records, record_count)}

    def describe_record(name, key, value):
        missed_keys[name] |= {key} - prefetched_keys[name]
        compared_keys.add(key)
        return value

    compared_keys = set()
    for name in cluster.nodes:
        cluster.crash(name)
    for name, node in cluster.nodes.items():
        start_replica(cluster, name, partial(describe_record, name))
        node.replica.comparison.prefetch_records = partial(prefetch_records, name)
    cluster.run_for(10_000)
    assert len(compared_keys) >= 400
    assert list(map(len, missed_keys.values())) == [RANGE_RECORD_COUNT] * 3


@pytest.mark.parametrize("outage_ms", [0, 4000, 20_000])
@pytest.mark.parametrize("is_leader", [False, True])
def test_replica_that_returns_is_compared_on_every_record(is_leader, outage_ms, monkeypatch):
    monkeypatch.setattr("stickystats.consensus.comparison.RANGE_RECORD_COUNT", 2)
    cluster = start_group()
    commit_commands(cluster)
    cluster.run_for(30_000)
    for name in cluster.nodes:
        cluster.crash(name)
        start_replica(cluster, name)
    cluster.run_for(5000)  # The pass takes 10 s, and is past the first record.
    name = next(it for it in cluster.nodes if (it == cluster.get_leader()) == is_leader)
    cluster.crash(name)
    change_record(cluster, name, 1)
    cluster.run_for(outage_ms)
    start_replica(cluster, name)
    cluster.run_for(40_000)
    assert list_diverged_names(cluster) == [name]
    request = cluster.nodes[name].replica.comparison._request
    cluster.run_for(5000)
    assert cluster.nodes[name].replica.comparison._request is request


@pytest.mark.parametrize("is_record", [False, True])
@pytest.mark.parametrize("name", ["a", "b"])
def test_difference_without_a_majority_suspends_both_replicas(name, is_record, monkeypatch):
    monkeypatch.setattr("stickystats.consensus.comparison.PASS_INTERVAL_MS", 1000)
    monkeypatch.setattr("stickystats.consensus.comparison.RANGE_RECORD_COUNT", 1)
    cluster, reads = start_group(), []
    commit_commands(cluster)
    cluster.crash("c")
    if is_record:
        change_record(cluster, name, 10)
    else:
        plant_state_difference(cluster, name)
    cluster.run_for(30_000)
    replicas = [cluster.nodes[it].replica for it in "ab"]
    for replica in replicas:
        replica.request_read(lambda: reads.append(True))
    cluster.run_for(1000)
    assert [it.get_state() for it in replicas] == ["recovering"] * 2
    assert reads == list_diverged_names(cluster) == []

    start_replica(cluster, "c")
    cluster.run_for(5000)  # A whole pass takes 20 s.
    assert list_diverged_names(cluster) == [name]
    assert not any(it.comparison.is_disputed for it in replicas)


@pytest.mark.parametrize("seed", range(10))
def test_lost_delayed_and_repeated_messages_stop_no_healthy_replica(seed):
    cluster = start_group(5, seed=seed)
    cluster.delay_ms, cluster.loss_rate, cluster.duplication_rate = (0.2, 150), 0.1, 0.1
    propose_commands(cluster)
    assert not any(node.replica.comparison.differing_names for node in cluster.nodes.values())
    plant_state_difference(cluster, "e")
    propose_commands(cluster)
    assert list_diverged_names(cluster) == ["e"]
    cluster.loss_rate = 0
    cluster.run_for(10_000)
    assert not any(node.replica.comparison.is_disputed for node in cluster.nodes.values())


def test_leader_with_a_hung_disk_is_replaced_at_any_distance():
    cluster = start_group()
    cluster.delay_ms = (15, 15)
    commit_commands(cluster, 200)
    name = cluster.get_leader()
    cluster.nodes[name].sync_ms = (1e9, 1e9)
    commit_commands(cluster, 1)
    cluster.run_for(8000)
    assert cluster.nodes[name].replica.is_disk_stalled()
    assert cluster.get_leader() not in (None, name)


def test_write_that_spans_a_pause_of_the_process_is_not_stalled():
    cluster = start_group()
    commit_commands(cluster, 1)
    node = cluster.nodes[max(set(cluster.nodes) - {cluster.get_leader()})]
    node.sync_ms = (1e9, 1e9)
    commit_commands(cluster, 1)
    node.paused_until_ms = cluster.now_ms + 20_000
    cluster.run_for(21_000)
    assert node.raft.get_write_age_ms() > 20_000
    assert not node.replica.is_disk_stalled()
    cluster.run_for(5000)
    assert node.replica.is_disk_stalled()


def drop_first_digest(monkeypatch, comparison, peer, matches_range):
    """Return a list that receives the first digest of `peer` whose key range matches."""
    lost_digests, receive_message = [], comparison.receive

    def filter_message(sender, message):
        is_match = isinstance(message, Digest) and matches_range(message.request.key_range)
        if sender == peer and is_match and not lost_digests:
            lost_digests.append(message)
        else:
            receive_message(sender, message)

    monkeypatch.setattr(comparison, "receive", filter_message)
    return lost_digests


def test_replica_of_an_idle_group_learns_of_its_divergence_after_a_lost_digest(monkeypatch):
    cluster = start_group()
    commit_commands(cluster)
    cluster.run_for(10_000)
    name, peer = (it for it in cluster.nodes if it != cluster.get_leader())
    comparison = cluster.nodes[name].replica.comparison
    lost_digests = drop_first_digest(monkeypatch, comparison, peer, lambda key_range: True)
    plant_state_difference(cluster, name)
    cluster.commit(b"last")
    cluster.run_for(10_000)
    assert lost_digests and list_diverged_names(cluster) == [name]
    request = comparison._request
    cluster.run_for(5000)
    assert comparison._request is request


def test_replica_learns_of_its_divergence_after_a_lost_digest_of_the_last_range(monkeypatch):
    cluster = start_group()
    commit_commands(cluster)
    cluster.run_for(10_000)
    name, peer = (it for it in cluster.nodes if it != cluster.get_leader())
    comparison = cluster.nodes[name].replica.comparison
    lost_digests = drop_first_digest(
        monkeypatch, comparison, peer, lambda key_range: key_range and key_range[1] is None
    )
    change_record(cluster, name, 70)
    leader_comparison = cluster.nodes[cluster.get_leader()].replica.comparison
    leader_comparison._pass_end_ms = float("-inf")  # Starts the next pass.
    cluster.run_for(30_000)
    if not lost_digests or name not in leader_comparison.diverged_names:
        pytest.fail(f"the pass lost no digest, or did not detect the changed record of {name}")
    assert list_diverged_names(cluster) == [name]
