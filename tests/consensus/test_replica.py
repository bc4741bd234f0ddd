"""Elections, replication, reads and state transfer, in virtual time."""

import pytest

from stickystats.consensus.messages import Append, Chunk, ChunkRequest
from tests.support.memory_disk import Files
from tests.support.raft_cluster import RaftCluster, start_group


def get_commands(cluster, name):
    return cluster.nodes[name].replica.application.get_commands()


def commit_many(cluster, command_count, label=b"x"):
    for number in range(command_count):
        cluster.commit(b"%s%d" % (label, number))


def record_messages(cluster):
    messages = []

    def record_message(sender, recipient, message):
        messages.append((recipient, message))
        return True

    cluster.filter_message = record_message
    return messages


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_group_survives_reboot_of_every_replica(replica_count):
    cluster = start_group(replica_count)
    commit_many(cluster, 40)
    for name, node in cluster.nodes.items():
        cluster.crash(name)
        node.disk.lose_power()
    for name in cluster.nodes:
        cluster.start(name)
    cluster.settle()
    for name in cluster.nodes:
        assert get_commands(cluster, name) == [b"x%d" % number for number in range(40)]


def test_first_boot_needs_every_replica():
    cluster = RaftCluster()
    cluster.crash("c")
    assert not cluster.run_until(cluster.get_leader)
    cluster.start("c")
    assert cluster.run_until(cluster.is_settled, 200)


def test_process_restart_is_trusted_while_another_replica_is_dead():
    cluster = start_group()
    cluster.crash("c")
    cluster.commit(b"x")
    cluster.restart("a")
    assert cluster.nodes["a"].replica.is_trusted
    cluster.commit(b"y")


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(10))
def test_closed_connection_elects_leader_in_one_term_without_timeout(replica_count, seed):
    cluster = start_group(replica_count, seed=seed)
    term = cluster.nodes["a"].raft.term
    cluster.crash("a")
    assert cluster.run_until(cluster.get_leader, 20)
    assert cluster.nodes[cluster.get_leader()].raft.term == term + 1


@pytest.mark.parametrize("seed", range(20))
def test_round_trip_longer_than_the_retry_timeout_causes_no_split_vote(seed):
    cluster = start_group(seed=seed)
    cluster.delay_ms = (80, 80)
    cluster.run_for(1000)
    term = cluster.nodes["a"].raft.term
    cluster.blocked_links = {("a", "b"), ("a", "c")}
    assert cluster.run_until(lambda: cluster.get_leader("bc"), 1700)
    assert cluster.nodes[cluster.get_leader("bc")].raft.term == term + 1


@pytest.mark.parametrize("seed", range(10))
def test_candidate_that_cannot_receive_does_not_prevent_an_election(seed):
    cluster = start_group(5, seed=seed)
    cluster.blocked_links = {(name, "e") for name in "abcd"}
    cluster.crash("a")
    assert cluster.run_until(lambda: cluster.get_leader("bcd"), 1500)


@pytest.mark.parametrize("seed", range(10))
def test_cut_off_leader_is_replaced_and_steps_down(seed):
    cluster = start_group(seed=seed)
    cluster.partition("a", "bc")
    start_ms = cluster.now_ms
    assert cluster.run_until(lambda: cluster.get_leader("bc"), 1100)
    assert cluster.run_until(lambda: not cluster.nodes["a"].replica.application.is_leader)
    assert cluster.now_ms - start_ms < 3700


@pytest.mark.parametrize("stalled_names", ["b", "bc", "abc"])
def test_stalled_replicas_do_not_blame_the_leader(stalled_names):
    cluster = start_group()
    term = cluster.nodes["a"].raft.term
    for name in stalled_names:
        # The leader resumes last.
        cluster.nodes[name].paused_until_ms = cluster.now_ms + (1600 if name == "a" else 1500)
    cluster.run_for(5000)
    assert (cluster.get_leader(), cluster.nodes["a"].raft.term) == ("a", term)


def test_returning_follower_does_not_depose_the_leader():
    cluster = start_group()
    term = cluster.nodes["a"].raft.term
    cluster.partition("ab", "c")
    cluster.run_for(10_000)
    cluster.heal()
    cluster.run_for(2000)
    assert (cluster.get_leader(), cluster.nodes["c"].raft.term) == ("a", term)


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_election_completes_with_slow_disks(replica_count):
    cluster = start_group(replica_count)
    for name, node in cluster.nodes.items():
        node.sync_ms = (500, 900)
        cluster.restart(name)
    cluster.commit(b"x")


def test_leadership_transfer_skips_recovering_follower():
    cluster = start_group()
    cluster.restart("c", Files())
    assert cluster.run_until(lambda: not cluster.nodes["a"].raft.leader.progress["c"].is_trusted)
    cluster.nodes["c"].sync_ms = (500, 500)
    cluster.propose("a", b"x")
    cluster.call("a", lambda replica: replica.transfer_leadership())
    assert cluster.run_until(lambda: cluster.nodes["b"].raft.leader, 50)


def test_failed_leadership_transfer_keeps_proposals():
    cluster = start_group()
    cluster.call("a", lambda replica: replica.transfer_leadership())
    cluster.crash(cluster.nodes["a"].raft.leader.successor, closes_connections=False)
    cluster.commit(b"x")
    assert cluster.get_leader() == "a"


def test_leader_commits_without_its_own_sync():
    cluster = start_group()
    cluster.nodes["a"].sync_ms = (5000, 5000)
    cluster.propose("a", b"x")
    assert cluster.run_until(lambda: cluster.has_applied(b"x"), 10)


@pytest.mark.parametrize("broadcasts_commit", [False, True])
def test_follower_learns_commit_of_its_own_proposal_promptly(broadcasts_commit):
    cluster = start_group(broadcasts_commit=broadcasts_commit)
    cluster.run_for(10)
    cluster.propose("b", b"x")
    cluster.run_for(10)
    assert get_commands(cluster, "b") == [b"x"]
    assert get_commands(cluster, "c") == ([b"x"] if broadcasts_commit else [])


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_read_sees_latest_commit_on_every_replica(replica_count):
    cluster = start_group(replica_count, broadcasts_commit=False)
    cluster.commit(b"x")
    for name in list(cluster.nodes) * 3:
        cluster.read(name)
    assert cluster.run_until(lambda: cluster.read_count == 3 * replica_count, 5)


def test_deposed_leader_completes_read_only_under_the_next_leader():
    cluster = start_group()
    cluster.partition("a", "bc")
    cluster.commit(b"x", "bc")
    assert cluster.nodes["a"].raft.leader
    cluster.read("a")
    assert not cluster.run_until(lambda: cluster.read_count)
    cluster.heal()
    assert cluster.run_until(lambda: cluster.read_count)


def test_in_flight_bytes_are_bounded():
    cluster = start_group()
    messages = record_messages(cluster)
    cluster.nodes["c"].sync_ms = (5000, 5000)
    for _ in range(10):
        cluster.propose("a", bytes(1000))
    sent_entries = [
        entry for recipient, message in messages if recipient == "c" for entry in message.entries
    ]
    assert len(sent_entries) == 2
    cluster.nodes["c"].sync_ms = (1, 1)
    cluster.settle()


def test_idle_group_only_exchanges_heartbeats():
    cluster = start_group()
    cluster.commit(b"x")
    cluster.run_for(5000)
    files = [node.disk.copy_files() for node in cluster.nodes.values()]
    messages = record_messages(cluster)
    cluster.run_for(10_000)
    assert [node.disk.files for node in cluster.nodes.values()] == files
    assert len(messages) <= 4 * 10_000 / cluster.settings.heartbeat_interval_ms


def test_log_is_compacted_in_memory_and_on_disk():
    cluster = start_group()
    commit_many(cluster, 500)
    for node in cluster.nodes.values():
        assert node.raft.log.last_index - node.raft.log.base_index < 20
        assert len(node.disk.files.segments) <= 3


def test_state_transfer_sends_only_records_after_the_checkpoint():
    cluster = start_group()
    commit_many(cluster, 100, b"old")
    cluster.run_for(5000)
    cluster.crash("c")
    commit_many(cluster, 50, b"new")
    messages = record_messages(cluster)
    cluster.start("c")
    cluster.settle()
    values = [
        row.value for _, message in messages if isinstance(message, Chunk) for row in message.rows
    ]
    assert b"new0" in values
    assert not any(value.startswith(b"old") for value in values)
    assert get_commands(cluster, "c") == get_commands(cluster, "a")


@pytest.mark.parametrize("interrupted_name", ["a", "c"])
def test_state_transfer_survives_restart_and_concurrent_writes(interrupted_name):
    cluster = start_group()
    commit_many(cluster, 200)
    cluster.restart("c", Files())
    assert cluster.run_until(lambda: len(cluster.nodes["c"].disk.files.staged_rows) > 20)
    cluster.restart(interrupted_name)
    assert get_commands(cluster, "c") == []
    commit_many(cluster, 100, b"y")
    cluster.settle()
    records = [list(node.replica.records.scan(b"")) for node in cluster.nodes.values()]
    assert records[0] == records[1] == records[2]


def test_short_lag_needs_no_state_transfer():
    cluster = start_group()
    cluster.crash("c")
    cluster.commit(b"x")
    cluster.run_for(5000)
    messages = record_messages(cluster)
    cluster.start("c")
    cluster.settle()
    assert any(isinstance(message, Append) and message.entries for _, message in messages)
    assert not any(isinstance(message, ChunkRequest) for _, message in messages)


@pytest.mark.parametrize(
    "payload",
    [b"", b"\x07", b"\x07\x07\x92\x63\x01", b"\x07\x07\x93\x0b\x01\x01"],
    ids=["empty", "short header", "unknown message", "unknown field"],
)
def test_invalid_message_is_dropped(payload, caplog):
    cluster = start_group()
    cluster.deliver("b", "a", payload)
    assert "dropping a consensus message from b" in caplog.text
    cluster.commit(b"x")


def test_follower_sends_an_application_message_to_another_follower():
    cluster, received = start_group(), []
    application = cluster.nodes["c"].replica.application
    application.receive_from_replica = lambda *message: received.append(message)
    cluster.call("b", lambda replica: replica.send_to_replica("c", b"x"))
    cluster.run_for(1)
    assert received == [("b", b"x")]


def test_put_outside_apply_is_refused():
    records = start_group().nodes["a"].replica.records
    with pytest.raises(RuntimeError, match="only inside apply"):
        records.put(b"key", b"value")


def test_follower_starts_its_log_write_before_it_applies_earlier_entries():
    cluster = start_group()
    leader, follower = (cluster.nodes[name].replica for name in "ab")
    is_writing, commands = [], [b"second"]
    follower.application._on_apply = lambda *_: is_writing.append(follower.raft._is_writing)
    # The leader proposes this as it applies the first, so one append has it and the commit index.
    leader.application._on_apply = lambda *_: commands and leader.propose(commands.pop())
    cluster.nodes["c"].sync_ms = (1000, 1000)
    cluster.propose("a", b"first")
    assert cluster.run_until(lambda: is_writing)
    assert is_writing[0]
