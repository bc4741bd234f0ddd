"""Booting from torn, corrupt and overridden disks."""

from random import Random

import pytest

from stickystats.consensus.errors import DamagedState, UnrecoverableState, UnsupportedFormat
from stickystats.consensus.messages import ReadReply
from stickystats.consensus.reads import Reads
from stickystats.consensus.recovery import Recovery
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage import segments
from stickystats.consensus.storage.witness import WITNESS_VERSION
from tests.support.memory_disk import Files, MemoryDisk, MemorySegments
from tests.support.raft_cluster import start_group


def start_loaded_group(replica_count=3, command_count=25):
    cluster = start_group(replica_count)
    for number in range(command_count):
        cluster.commit(b"%d" % number)
    cluster.settle()
    return cluster


def flip_bit(files, number, offset):
    data = bytearray(files.segments[number])
    data[offset] ^= 1
    files.segments[number] = bytes(data)


@pytest.mark.parametrize("tail", [bytes(50), b"\xffSL\xfe\xff\x00\x00\x00torn write"])
def test_torn_tail_is_not_damage(tail):
    cluster = start_loaded_group()
    files = cluster.nodes["b"].disk.copy_files()
    files.segments[max(files.segments)] += tail
    cluster.restart("b", files)
    assert cluster.nodes["b"].replica.is_trusted
    assert cluster.nodes["b"].disk.set_aside_count == 0


@pytest.mark.parametrize("version", [WITNESS_VERSION, WITNESS_VERSION + 1])
def test_only_a_witness_of_a_known_version_makes_a_replica_trusted(version):
    cluster = start_loaded_group()
    node = cluster.nodes["b"]
    node.disk.witness = bytes([version]) + node.disk.witness[1:]
    cluster.restart("b", node.disk.copy_files())
    assert node.replica.is_trusted == (version == WITNESS_VERSION)


def test_no_corrupt_log_byte_leaves_a_trusted_replica_without_its_entries():
    cluster = start_loaded_group()
    node = cluster.nodes["b"]
    files, witness, last_index = node.disk.copy_files(), node.disk.witness, node.raft.log.last_index
    recovering_count = 0
    for number, data in files.segments.items():
        for offset in range(len(data)):
            corrupt_files = files.copy()
            flip_bit(corrupt_files, number, offset)
            node.disk.witness = witness
            cluster.restart("b", corrupt_files)
            assert not node.replica.is_trusted or node.raft.log.last_index == last_index
            recovering_count += not node.replica.is_trusted
    assert recovering_count > 100


@pytest.mark.parametrize("damaged_part", ["log", "database"])
def test_damage_is_set_aside_and_repaired_from_peers(damaged_part):
    cluster = start_loaded_group()
    node = cluster.nodes["a"]
    files = node.disk.copy_files()
    if damaged_part == "log":
        cluster.commit(b"last")
        files = node.disk.copy_files()
        flip_bit(files, min(files.segments), 20)
    else:
        files.is_marked_damaged = True
    cluster.restart("a", files)
    assert node.replica.get_state() == "recovering"
    assert node.disk.set_aside_count > 0
    cluster.restart("a")
    assert node.replica.get_state() == "recovering"
    cluster.settle()
    assert node.replica.application.get_commands() == [command for command, _ in cluster.history]


def test_group_with_every_copy_damaged_halts():
    cluster = start_loaded_group()
    for name, node in cluster.nodes.items():
        node.disk.files.is_marked_damaged = True
        cluster.restart(name)
    assert not cluster.run_until(cluster.get_leader)


def test_damaged_single_replica_refuses_to_boot_and_changes_nothing():
    cluster = start_loaded_group(1)
    disk = cluster.nodes["a"].disk
    disk.files.is_marked_damaged = True
    files = disk.copy_files()
    with pytest.raises(UnrecoverableState, match="no other replica"):
        cluster.restart("a")
    assert disk.files == files


def test_single_replica_refuses_to_drop_an_acknowledged_last_record():
    cluster = start_loaded_group(1)
    files = cluster.nodes["a"].disk.copy_files()
    flip_bit(files, max(files.segments), -1)
    with pytest.raises(UnrecoverableState, match="acknowledged and is corrupt"):
        cluster.restart("a", files)


def test_newer_log_format_is_refused(monkeypatch):
    newer_version = segments.LOG_VERSION + 1
    with monkeypatch.context() as patch:
        patch.setattr(segments, "LOG_VERSION", newer_version)
        cluster = start_loaded_group()
    with pytest.raises(UnsupportedFormat, match=f"format version {newer_version}"):
        cluster.restart("a")


def test_override_resumes_group_with_one_dead_and_one_rebooted_replica():
    cluster = start_loaded_group()
    cluster.crash("a")
    cluster.crash("b")
    cluster.nodes["b"].disk.lose_power()
    cluster.start("b")
    assert not cluster.run_until(cluster.get_leader)
    cluster.crash("b")
    cluster.start("b", overrides_quorum=True)
    cluster.commit(b"x")
    cluster.start("a")
    cluster.settle()


def test_read_waits_while_the_applied_entries_are_of_a_term_before_an_override():
    cluster = start_loaded_group()
    replica = cluster.nodes[cluster.get_leader()].replica
    reads, calls, machine = Reads(replica.raft), [], replica.machine
    reads.add(lambda: calls.append(True))
    reads._send_request()
    later_term = machine.applied_term + 1
    reads.receive_reply(ReadReply(later_term, reads._get_request_id(), machine.applied_index))
    reads.run_callbacks(machine.applied_index, machine.applied_term)
    assert not calls
    reads.run_callbacks(machine.applied_index, later_term)
    assert calls


def test_second_override_from_older_disks_has_a_higher_term():
    cluster = rejoin_after_override(1, 1)
    previous_term = cluster.nodes["a"].replica.term
    cluster.partition("a", "bc")
    for name in "bc":
        cluster.crash(name)
    cluster.history.clear()
    for name in "bc":
        cluster.nodes[name].disk.restore(Files())
        cluster.start(name, overrides_quorum=True)
    cluster.commit(b"confirmed")
    assert cluster.nodes["b"].replica.term > previous_term
    cluster.heal()
    resync_bypassed_replica(cluster)
    assert cluster.nodes["a"].replica.application.get_commands() == [b"confirmed"]


def resync_bypassed_replica(cluster):
    set_aside_count = cluster.nodes["a"].disk.set_aside_count
    cluster.run_for(5000)
    assert cluster.list_stopped_names() == ["a"]
    assert cluster.nodes["a"].disk.set_aside_count == set_aside_count
    cluster.resync("a")
    cluster.settle()


def rejoin_after_override(lost_count, new_count):
    """Return a group whose replica "a" had entries that an override discarded."""
    cluster = start_loaded_group()
    kept_count = len(cluster.history)
    cluster.partition("ab", "c")
    for number in range(lost_count):
        cluster.commit(b"lost%d" % number)
    cluster.run_for(5000)
    cluster.crash("a")
    cluster.crash("b")
    cluster.heal()
    cluster.nodes["b"].disk.restore(Files())
    del cluster.history[kept_count:]
    cluster.start("b", overrides_quorum=True)
    for number in range(new_count):
        cluster.commit(b"new%d" % number)
    cluster.start("a")
    resync_bypassed_replica(cluster)
    return cluster


@pytest.mark.parametrize("lost_count", [1, 60])
@pytest.mark.parametrize("new_count", [1, 30, 200])
def test_replica_with_entries_that_an_override_lost_needs_a_resync(lost_count, new_count):
    cluster = rejoin_after_override(lost_count, new_count)
    assert cluster.nodes["a"].disk.set_aside_count > 0
    assert cluster.nodes["a"].replica.application.get_commands() == [
        command for command, _ in cluster.history
    ]


def test_second_damage_does_not_require_an_index_that_an_override_discarded():
    cluster = rejoin_after_override(lost_count=60, new_count=1)
    for name in "abc":
        cluster.crash(name)
        cluster.nodes[name].disk.lose_power()
    cluster.nodes["a"].disk.open().database.mark_damaged()
    for name in "abc":
        cluster.start(name)
    raft, peer = cluster.nodes["a"].raft, cluster.nodes["b"].raft
    assert 0 < raft.required_index <= peer.log.last_index
    assert raft.required_term == peer.term
    cluster.commit(b"x")
    cluster.settle()


def test_required_index_keeps_its_term_if_damage_interrupts_the_catch_up():
    disk = MemoryDisk(Random(0))
    batch = segments.Batch(9, None, 1, 16, 0, 0, [], 2)
    writer = Recovery(disk.open(), Settings(), True, False).writer
    disk.open().segments.write(*writer.plan_write(batch))
    disk.open().database.mark_damaged()
    recovery = Recovery(disk.open(), Settings(), True, False)
    assert (recovery.required_term, recovery.required_index) == (2, 16)


def test_group_with_every_log_unreadable_halts(monkeypatch):
    def fail_read(self, number):
        raise DamagedState("cannot read the segment")

    cluster = start_loaded_group()
    with monkeypatch.context() as patch:
        patch.setattr(MemorySegments, "read", fail_read)
        for name in cluster.nodes:
            cluster.restart(name)
    cluster.restart("a")
    assert not cluster.run_until(cluster.get_leader)


@pytest.mark.parametrize(("unreadable_names", "has_leader"), [("a", True), ("ab", False)])
def test_rebooted_group_needs_a_majority_of_readable_logs(
    monkeypatch, unreadable_names, has_leader
):
    def fail_read(self, number):
        raise DamagedState("cannot read the segment")

    cluster = start_loaded_group()
    for name, node in cluster.nodes.items():
        cluster.crash(name)
        node.disk.lose_power()
    for name in cluster.nodes:
        with monkeypatch.context() as patch:
            if name in unreadable_names:
                patch.setattr(MemorySegments, "read", fail_read)
            cluster.start(name)
    assert bool(cluster.run_until(cluster.get_leader)) == has_leader
