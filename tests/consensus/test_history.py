"""A disk from before a rollback returns to a group that has moved on."""

import pytest
from msgspec.structs import replace

from stickystats.consensus import lineage, machine, replica
from stickystats.consensus.messages import Append
from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from tests.consensus.history_simulation import create_restored_files
from tests.support.memory_disk import Files
from tests.support.raft_cluster import start_group


def commit_commands(cluster, prefix, count):
    for number in range(count):
        cluster.commit(b"%b%d" % (prefix, number))
    cluster.run_for(5000)
    cluster.settle()


def copy_disks(cluster):
    return {name: node.disk.copy_files() for name, node in cluster.nodes.items()}


def mount_disk(cluster, name, files, is_backup=False):
    cluster.crash(name)
    node = cluster.nodes[name]
    node.disk.restore(create_restored_files(files) if is_backup else files)
    node.disk.lose_power()


def roll_back_group(cluster, disks, kept_count, is_backup):
    for name in cluster.nodes:
        mount_disk(cluster, name, disks["a" if is_backup else name], is_backup)
    del cluster.history[kept_count:]
    cluster._leaders.clear()  # A rollback repeats terms.
    cluster.run_for(5000)  # Duplicates of the old messages arrive.
    for name in cluster.nodes:
        cluster.start(name)
    cluster.settle()


def create_lost_history(seed, election_count, lost_count):
    """Return a group, and its disks after 10 commands and after `lost_count` more."""
    cluster = start_group(seed=seed)
    commit_commands(cluster, b"kept", 10)
    early_disks = copy_disks(cluster)
    for number in range(election_count):
        cluster.campaign("bc"[number % 2])
        cluster.run_for(100)
        cluster.settle()
    commit_commands(cluster, b"lost", lost_count)
    return cluster, early_disks, copy_disks(cluster)


def get_commands(cluster, name):
    return cluster.nodes[name].replica.application.get_commands()


def assert_replicas_agree(cluster):
    cluster.commit(b"last")
    cluster.settle()
    for name in cluster.nodes:
        assert get_commands(cluster, name) == [command for command, _ in cluster.history]
    assert not cluster.list_stopped_names()


def resync_stopped_replicas(cluster, names, stopped_names=None):
    """Require that `stopped_names` stop and keep their state until `names` are resynced."""
    cluster.run_for(10_000)
    commands = {name: get_commands(cluster, name) for name in cluster.nodes}
    for _ in range(100):
        cluster.run_for(200)
        assert cluster.list_stopped_names() == sorted(stopped_names or names)
    assert commands == {name: get_commands(cluster, name) for name in cluster.nodes}
    assert not any(node.disk.set_aside_count for node in cluster.nodes.values())
    for name in names:
        cluster.resync(name)
        cluster.run_for(5000)
    assert_replicas_agree(cluster)


def return_old_disk(cluster, late_disks):
    """Start a follower from `late_disks`. It must stop, and leave the leader and its term alone."""
    leader = cluster.get_leader()
    name, term = max(set(cluster.nodes) - {leader}), cluster.nodes[leader].replica.term
    mount_disk(cluster, name, late_disks[name])
    start_foreign_replica(cluster, name)
    resync_stopped_replicas(cluster, name)
    assert cluster.get_leader() == leader
    assert {node.replica.term for node in cluster.nodes.values()} == {term}


def start_foreign_replica(cluster, name):
    """Its replay of its own committed entries is not compared with the group's."""
    history, cluster.history = cluster.history, None
    cluster.start(name)
    node = cluster.nodes[name]
    while node.replica.machine.applied_index < node.raft.commit_index:
        cluster.call(name, lambda _: None)
    cluster.history = history


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("election_count", [0, 1, 6])
@pytest.mark.parametrize(("lost_count", "new_count"), [(1, 30), (30, 1), (2, 2)])
def test_disk_from_before_a_restore_stops(seed, election_count, lost_count, new_count):
    cluster, early_disks, late_disks = create_lost_history(seed, election_count, lost_count)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    commit_commands(cluster, b"new", new_count)
    return_old_disk(cluster, late_disks)


def test_disk_from_an_earlier_restore_of_the_same_backup_stops():
    cluster, early_disks, _ = create_lost_history(0, 0, 1)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    commit_commands(cluster, b"first", 5)
    late_disks = copy_disks(cluster)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    commit_commands(cluster, b"second", 5)
    return_old_disk(cluster, late_disks)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("lost_count", "new_count"), [(1, 30), (30, 1), (2, 2)])
def test_trusted_replicas_keep_their_entries_although_terms_were_reused(
    seed, lost_count, new_count
):
    cluster, early_disks, late_disks = create_lost_history(seed, 6, lost_count)
    roll_back_group(cluster, early_disks, 10, is_backup=False)
    commit_commands(cluster, b"new", new_count)
    return_old_disk(cluster, late_disks)


def create_histories_with_equal_terms(seed, lost_count, new_count, **settings):
    """Return a group, its disks before both histories, and those of the lost one."""
    cluster = start_group(seed=seed, **settings)
    commit_commands(cluster, b"kept", 10)
    early_disks = copy_disks(cluster)
    disks = []
    for prefix, count in ((b"lost", lost_count), (b"new", new_count)):
        roll_back_group(cluster, early_disks, 10, is_backup=False)
        commit_commands(cluster, prefix, count)
        disks.append((copy_disks(cluster), cluster.nodes["a"].replica.term))
    assert disks[0][1] == disks[1][1]
    return cluster, early_disks, disks[0][0]


def reuse_terms(*arguments, **settings):
    """Return a group, and disks of a lost history whose last term is the group's current one."""
    cluster, _, late_disks = create_histories_with_equal_terms(*arguments, **settings)
    return cluster, late_disks


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("lost_count", "new_count"), [(1, 3), (1, 60), (30, 1), (2, 2)])
def test_disk_with_the_terms_of_the_group_stops(seed, lost_count, new_count):
    return_old_disk(*reuse_terms(seed, lost_count, new_count))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("keeps_witness", [False, True])
def test_disk_with_a_longer_lost_history_wins_no_election(seed, keeps_witness):
    cluster, late_disks = reuse_terms(seed, 30, 2)
    name = max(set(cluster.nodes) - {cluster.get_leader()})
    witness = cluster.nodes[name].disk.witness
    mount_disk(cluster, name, late_disks[name])
    if keeps_witness:
        cluster.nodes[name].disk.witness = witness
    start_foreign_replica(cluster, name)
    assert not cluster.nodes[name].replica.is_trusted
    cluster.campaign(name)
    assert not cluster.run_until(lambda: cluster.nodes[name].raft.leader)
    resync_stopped_replicas(cluster, name)


def reboot_with_disks(cluster, disks):
    for name, files in disks.items():
        mount_disk(cluster, name, files)
    for name in cluster.nodes:
        start_foreign_replica(cluster, name)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("lost_count", "new_count"), [(1, 5), (30, 2)])
def test_rebooted_group_waits_for_the_resync_of_a_lost_history(seed, lost_count, new_count):
    cluster, late_disks = reuse_terms(seed, lost_count, new_count)
    reboot_with_disks(cluster, copy_disks(cluster) | {"c": late_disks["c"]})
    resync_stopped_replicas(cluster, "c", stopped_names="abc")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_empty", [False, True])
def test_disk_from_before_both_histories_makes_no_majority_for_the_lost_one(seed, is_empty):
    cluster, early_disks, late_disks = create_histories_with_equal_terms(seed, 30, 2)
    disks = {"b": Files() if is_empty else early_disks["b"], "c": late_disks["c"]}
    reboot_with_disks(cluster, copy_disks(cluster) | disks)
    resync_stopped_replicas(cluster, "c", stopped_names="ac")


@pytest.mark.parametrize("is_backup", [False, True])
@pytest.mark.parametrize("new_count", [1, 60])
def test_disk_without_a_commit_beyond_the_fork_catches_up(is_backup, new_count):
    cluster = start_group()
    commit_commands(cluster, b"early", 5)
    old_disk = cluster.nodes["c"].disk.copy_files()
    commit_commands(cluster, b"kept", 5)
    roll_back_group(cluster, copy_disks(cluster), 10, is_backup)
    commit_commands(cluster, b"new", new_count)
    mount_disk(cluster, "c", old_disk)
    cluster.start("c")
    assert_replicas_agree(cluster)
    assert cluster.nodes["c"].disk.set_aside_count == 0


def create_uncommitted_history(seed, lost_count):
    """Return a group on old disks, and a replica whose lost disk has only uncommitted entries."""
    cluster = start_group(seed=seed)
    commit_commands(cluster, b"kept", 10)
    early_disks = copy_disks(cluster)
    cluster.filter_message = lambda sender, _, message: not isinstance(message, Append)
    reboot_with_disks(cluster, early_disks)
    assert cluster.run_until(lambda: any(node.raft.leader for node in cluster.nodes.values()))
    [node] = (node for node in cluster.nodes.values() if node.raft.leader)
    for number in range(lost_count):
        cluster.propose(node.name, b"lost%d" % number)
    cluster.run_for(100)
    lost_disk, lost_term, cluster.filter_message = node.disk.copy_files(), node.raft.term, None
    roll_back_group(cluster, early_disks, 10, is_backup=False)
    assert node.raft.term == lost_term
    return cluster, node, lost_disk


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("lost_count", "new_count"), [(1, 3), (1, 60), (30, 1), (200, 60)])
def test_uncommitted_entries_with_the_terms_of_the_group_are_replaced(seed, lost_count, new_count):
    cluster, node, lost_disk = create_uncommitted_history(seed, lost_count)
    commit_commands(cluster, b"new", new_count)
    mount_disk(cluster, node.name, lost_disk)
    cluster.run_for(5000)
    cluster.start(node.name)
    assert_replicas_agree(cluster)
    assert node.disk.set_aside_count == 0


def test_longer_log_without_the_commits_of_its_voters_wins_no_election():
    cluster, node, lost_disk = create_uncommitted_history(0, 30)
    commit_commands(cluster, b"new", 2)
    reboot_with_disks(cluster, copy_disks(cluster) | {node.name: lost_disk})
    assert not cluster.run_until(lambda: node.raft.leader)
    resync_stopped_replicas(cluster, node.name, stopped_names="abc")


def test_follower_stores_a_commit_of_the_term_with_its_first_confirmed_command():
    """Otherwise it would look like a disk from before the fork, and follow a lost history."""
    cluster = start_group(broadcasts_commit=False)
    cluster.crash("c")
    cluster.campaign("b")
    assert cluster.run_until(lambda: cluster.get_leader() == "b")
    cluster.commit(b"new")
    first_index = cluster.nodes["b"].raft.leader.first_index
    assert cluster.nodes["a"].raft.durable_batch.commit_index >= first_index


def test_replica_that_is_restored_into_a_running_group_changes_no_term():
    cluster, early_disks, _ = create_lost_history(0, 0, 1)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    commit_commands(cluster, b"new", 3)
    name = max(set(cluster.nodes) - {leader := cluster.get_leader()})
    term = cluster.nodes[leader].replica.term
    mount_disk(cluster, name, early_disks["a"], is_backup=True)
    cluster.start(name)
    cluster.settle()
    assert cluster.nodes[name].replica.term == term
    assert cluster.nodes[name].disk.set_aside_count == 0


@pytest.mark.parametrize("later_count", [0, 1, 30])
def test_old_disk_in_the_first_election_does_not_undo_the_restore(later_count):
    cluster = start_group()
    commit_commands(cluster, b"kept", 10)
    backup = cluster.nodes["a"].disk.copy_files()
    commit_commands(cluster, b"later", later_count)
    restored_disks = dict.fromkeys("ab", create_restored_files(backup))
    del cluster.history[10:]
    cluster._leaders.clear()
    reboot_with_disks(cluster, copy_disks(cluster) | restored_disks)
    resync_stopped_replicas(cluster, "c", stopped_names="abc")


@pytest.mark.parametrize("replica_count", [1, 3])
def test_restart_of_a_restored_group_before_its_first_checkpoint_keeps_its_entries(replica_count):
    cluster = start_group(replica_count)
    commit_commands(cluster, b"kept", 10)
    disks = copy_disks(cluster)
    roll_back_group(cluster, disks, 10, is_backup=True)
    cluster.commit(b"new")
    for name, node in cluster.nodes.items():
        assert node.disk.files.checkpoint.index == disks["a"].checkpoint.index
        cluster.restart(name)
    assert_replicas_agree(cluster)
    assert cluster.nodes["a"].replica.term < OVERRIDE_TERM_INCREMENT


@pytest.mark.parametrize(
    ("module", "limit_name"), [(machine, "MAX_TERM_STARTS"), (lineage, "MAX_CHECKPOINT_BOOTS")]
)
def test_replica_that_missed_more_terms_than_a_checkpoint_lists_needs_a_resync(
    monkeypatch, module, limit_name
):
    monkeypatch.setattr(module, limit_name, 4)
    cluster = start_group()
    commit_commands(cluster, b"early", 10)
    cluster.crash("c")
    for number in range(6):
        cluster.campaign("ba"[number % 2])
        cluster.run_for(100)
        cluster.settle()
    commit_commands(cluster, b"late", 100)
    cluster.start("c")
    resync_stopped_replicas(cluster, "c")


def override_quorum(cluster):
    for name, files in copy_disks(cluster).items():
        mount_disk(cluster, name, files)
    for name in cluster.nodes:
        cluster.start(name, overrides_quorum=True)
    cluster.settle()


def abandon_history(seed, is_override, abandoned_count=5):
    """Return a group that went back to its earlier disks, and those of its restore or override."""
    cluster, early_disks, _ = create_lost_history(seed, 0, 1)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    if is_override:
        override_quorum(cluster)
    commit_commands(cluster, b"abandoned", abandoned_count)
    late_disks = copy_disks(cluster)
    roll_back_group(cluster, early_disks, 10, is_backup=False)
    commit_commands(cluster, b"new", 5)
    return cluster, late_disks


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_override", [False, True])
@pytest.mark.parametrize("abandoned_count", [0, 60])
@pytest.mark.parametrize("restarts_replicas", [False, True])
def test_disk_of_an_abandoned_history_stops(seed, is_override, abandoned_count, restarts_replicas):
    cluster, late_disks = abandon_history(seed, is_override, abandoned_count)
    for name in cluster.nodes if restarts_replicas else ():
        cluster.restart(name)
        cluster.settle()
    return_old_disk(cluster, late_disks)


@pytest.mark.parametrize("seed", range(3))
def test_trusted_replicas_keep_their_entries_if_they_never_rebooted_since_the_restore(seed):
    cluster, early_disks, _ = create_lost_history(seed, 0, 1)
    for name in cluster.nodes:
        cluster.crash(name)
    original_disks, history = copy_disks(cluster), list(cluster.history)
    witnesses = {name: node.disk.witness for name, node in cluster.nodes.items()}
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    commit_commands(cluster, b"abandoned", 5)
    late_disks = copy_disks(cluster)
    for name, node in cluster.nodes.items():
        mount_disk(cluster, name, original_disks[name])
        node.disk.witness = witnesses[name]
    cluster.history[:] = history
    cluster._leaders.clear()
    cluster.run_for(5000)
    for name, node in cluster.nodes.items():
        cluster.start(name)
        assert node.replica.is_trusted
    commit_commands(cluster, b"new", 5)
    return_old_disk(cluster, late_disks)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("abandoned_count", [0, 60])
def test_term_of_an_abandoned_override_does_not_reach_a_starting_group(seed, abandoned_count):
    cluster, late_disks = abandon_history(seed, True, abandoned_count)
    for name in cluster.nodes:
        cluster.crash(name)
    mount_disk(cluster, "c", late_disks["c"])
    for name in cluster.nodes:
        start_foreign_replica(cluster, name)
    resync_stopped_replicas(cluster, "c")
    assert all(node.replica.term < OVERRIDE_TERM_INCREMENT for node in cluster.nodes.values())


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sync_ms", [2, 400])
@pytest.mark.parametrize("delay_ms", [1, 3, 1000])
def test_term_of_an_abandoned_override_does_not_reach_a_running_group(seed, sync_ms, delay_ms):
    cluster, late_disks = abandon_history(seed, is_override=True)
    name = max(set(cluster.nodes) - {cluster.get_leader()})
    mount_disk(cluster, name, late_disks[name])
    cluster.nodes[name].sync_ms = (sync_ms / 2, sync_ms)
    start_foreign_replica(cluster, name)
    cluster.run_for(delay_ms)
    [other_name] = set(cluster.nodes) - {name, cluster.get_leader()}
    cluster.call(other_name, lambda replica: replica.raft.election.start_pre_vote())
    resync_stopped_replicas(cluster, name)
    assert all(node.replica.term < OVERRIDE_TERM_INCREMENT for node in cluster.nodes.values())


@pytest.mark.parametrize("started_names", ["c", "bc"])
@pytest.mark.parametrize("second_pause_ms", [0, 5000, 60_000])
def test_rebooted_replica_keeps_its_term_for_a_leader_that_an_override_has_bypassed(
    started_names, second_pause_ms
):
    cluster = start_group()
    cluster.campaign("a")
    commit_commands(cluster, b"kept", 10)
    assert cluster.get_leader() == "a"
    cluster.nodes["a"].paused_until_ms = resume_ms = cluster.now_ms + 60_000
    for name, files in copy_disks(cluster).items():
        if name != "a":
            mount_disk(cluster, name, files)
            cluster.start(name, overrides_quorum=True)
    cluster.partition("a", "bc")
    cluster.commit(b"new", "bc")
    cluster.run_for(5000)
    for name in "bc":
        mount_disk(cluster, name, cluster.nodes[name].disk.copy_files())
    cluster.heal()
    for name in started_names:
        cluster.start(name)
    cluster.run_for(resume_ms - cluster.now_ms + 300)
    assert cluster.nodes["a"].replica.term > OVERRIDE_TERM_INCREMENT
    cluster.nodes["a"].paused_until_ms = cluster.now_ms + second_pause_ms
    cluster.run_for(second_pause_ms + 20_000)
    for name in started_names:
        assert cluster.nodes[name].replica.term > OVERRIDE_TERM_INCREMENT
        assert cluster.nodes[name].replica.application.get_commands()[-1] == b"new"


def override_without_replica_a(**settings):
    """Return a group that has committed after an override, while "a" is down with its witness."""
    cluster = start_group(**settings)
    commit_commands(cluster, b"kept", 10)
    early_disks = copy_disks(cluster)
    commit_commands(cluster, b"lost", 5)
    cluster.crash("a")
    for name in "bc":
        mount_disk(cluster, name, early_disks[name])
    del cluster.history[10:]
    cluster.run_for(5000)
    for name in "bc":
        cluster.start(name, overrides_quorum=True)
    commit_commands(cluster, b"new", 5)
    return cluster


def test_bypassed_replica_stops_although_it_is_trusted():
    cluster = override_without_replica_a()
    start_foreign_replica(cluster, "a")
    cluster.run_for(2000)
    assert cluster.nodes["a"].replica.is_trusted
    leader = cluster.nodes[cluster.get_leader()].replica
    cluster.call(leader.raft.name, lambda replica: replica.selection.probes.keep_active(1000))
    cluster.run_for(200)
    assert leader.is_replica_slow("a")
    assert not leader.selection.probes.links["a"].report.is_eligible
    read_count = cluster.read_count
    cluster.read("a")
    resync_stopped_replicas(cluster, "a")
    assert cluster.read_count == read_count


@pytest.mark.parametrize("rebooted_names", ["b", "c", "bc"])
def test_replica_that_missed_an_override_rejoins_after_a_reboot_and_a_resync(rebooted_names):
    cluster = override_without_replica_a()
    for name in rebooted_names:
        cluster.crash(name)
        cluster.nodes[name].disk.lose_power()
    cluster.run_for(5000)
    for name in "bca":
        start_foreign_replica(cluster, name)
    resync_stopped_replicas(cluster, "a", stopped_names="abc")


@pytest.mark.parametrize("rebooted_names", ["", "b", "c", "bc"])
def test_replica_that_missed_an_override_without_a_loss_rejoins_by_itself(rebooted_names):
    cluster = start_group()
    commit_commands(cluster, b"kept", 10)
    cluster.crash("a")
    mount_disk(cluster, "b", cluster.nodes["b"].disk.copy_files())
    cluster.start("b", overrides_quorum=True)
    commit_commands(cluster, b"new", 5)
    for name in rebooted_names:
        mount_disk(cluster, name, cluster.nodes[name].disk.copy_files())
    for name in "bca":
        cluster.start(name)
    assert_replicas_agree(cluster)
    assert cluster.nodes["a"].disk.set_aside_count == 0


def test_replica_that_missed_an_override_stops_while_a_slow_peer_catches_up():
    cluster = override_without_replica_a()
    mount_disk(cluster, "c", Files())
    cluster.nodes["c"].sync_ms = (500, 600)
    for name in "ca":
        start_foreign_replica(cluster, name)
    resync_stopped_replicas(cluster, "a", stopped_names="ab")


@pytest.mark.parametrize("first_override_count", [1, 2])
def test_bypassed_replica_stops_after_an_override_soon_after_the_previous_one(first_override_count):
    """A repeated override is ahead of the clock, so the bypassed replica has the higher term."""
    cluster = start_group()
    commit_commands(cluster, b"kept", 10)
    early_disks = copy_disks(cluster)
    for _ in range(first_override_count):
        override_quorum(cluster)
    for number in range(5):
        cluster.commit(b"lost%d" % number)
    cluster.settle()
    cluster.crash("a")
    for name in "bc":
        mount_disk(cluster, name, early_disks[name])
    del cluster.history[10:]
    cluster.run_for(10)
    for name in "bc":
        cluster.start(name, overrides_quorum=True)
    cluster.commit(b"new")
    start_foreign_replica(cluster, "a")
    has_higher_term = cluster.nodes["a"].replica.term > cluster.nodes["b"].replica.term
    assert cluster.nodes["a"].replica.is_trusted and has_higher_term == (first_override_count == 2)
    resync_stopped_replicas(cluster, "a")


def test_trusted_replicas_of_two_histories_form_no_majority():
    cluster = override_without_replica_a()
    cluster.crash("c")
    cluster.restart("b")
    start_foreign_replica(cluster, "a")
    assert not cluster.run_until(lambda: any(cluster.nodes[it].raft.leader for it in "ab"), 30_000)
    assert cluster.list_stopped_names() == ["a", "b"]


def test_follower_keeps_its_commits_for_a_leader_that_has_committed_nothing():
    cluster = start_group()
    commit_commands(cluster, b"kept", 10)
    early_disks = copy_disks(cluster)
    commit_commands(cluster, b"lost", 5)
    cluster.partition("a", "bc")
    cluster.filter_message = lambda _, recipient, it: recipient == "a" or not isinstance(it, Append)
    for name in "bc":
        mount_disk(cluster, name, early_disks[name])
        cluster.start(name, overrides_quorum=True)
    assert cluster.run_until(lambda: any(cluster.nodes[name].raft.leader for name in "bc"))
    cluster.heal()
    assert cluster.run_until(lambda: "a" in cluster.list_stopped_names())
    raft = cluster.nodes["a"].raft
    assert raft.log.get_last_position()[0] < OVERRIDE_TERM_INCREMENT < raft.term
    cluster.run_for(10_000)
    assert get_commands(cluster, "a")[-1] == b"lost4"


def remove_anchor(witness):
    """Return `witness` as version 0.7.0 writes it."""
    return witness[:-20]


def empty_disk_of_replica_b(cluster):
    mount_disk(cluster, "b", Files())
    cluster.start("b")
    cluster.settle()


def abandon_restore_with_own_witnesses(inject_fault=None):
    """Return a group on its original disks, and the disks and witnesses of its restore.

    `inject_fault` is called with the restored group, before its last commits.
    """
    cluster, early_disks, original_disks = create_lost_history(0, 0, 1)
    history = list(cluster.history)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    if inject_fault:
        inject_fault(cluster)
    commit_commands(cluster, b"abandoned", 5)
    late_disks = copy_disks(cluster)
    witnesses = {name: node.disk.witness for name, node in cluster.nodes.items()}
    roll_back_group(cluster, original_disks, 10, is_backup=False)
    cluster.history[:] = history
    commit_commands(cluster, b"new", 5)

    def mount_abandoned_disk(name, witness):
        mount_disk(cluster, name, late_disks[name])
        cluster.nodes[name].disk.witness = witness

    return cluster, mount_abandoned_disk, witnesses


def assert_replica_a_keeps_its_entries(cluster):
    node = cluster.nodes["a"]
    for _ in range(2):
        cluster.run_for(30_000)
        assert not cluster.get_leader()
        assert node.disk.set_aside_count == 0
        assert node.replica.application.get_commands()[-1] == b"new4"
        assert "b" in node.raft.history.list_blocking_peers()
        cluster.crash("b")
        start_foreign_replica(cluster, "b")


@pytest.mark.parametrize("witness_kind", ["own", "current", "without anchor"])
def test_replica_keeps_its_entries_if_both_peers_have_disks_of_an_abandoned_restore(witness_kind):
    """With its own witness, "b" is trusted, and this looks like a reboot after an override."""
    cluster, mount_abandoned_disk, witnesses = abandon_restore_with_own_witnesses()
    for name in "bc":
        cluster.crash(name)
    witness = witnesses["b"] if witness_kind == "own" else cluster.nodes["b"].disk.witness
    mount_abandoned_disk(
        "b", remove_anchor(witness) if witness_kind == "without anchor" else witness
    )
    mount_abandoned_disk("c", None)
    cluster.run_for(5000)
    for name in "bc":
        start_foreign_replica(cluster, name)
    trust = [node.replica.is_trusted for node in cluster.nodes.values()]
    assert trust == [True, witness_kind == "own", False]
    assert_replica_a_keeps_its_entries(cluster)


@pytest.mark.parametrize("inject_fault", [None, override_quorum, empty_disk_of_replica_b])
@pytest.mark.parametrize("disk_kind", ["current", "empty", "abandoned"])
def test_replica_keeps_its_entries_if_a_peer_has_a_trusted_abandoned_restore(
    inject_fault, disk_kind
):
    cluster, mount_abandoned_disk, witnesses = abandon_restore_with_own_witnesses(inject_fault)
    mount_abandoned_disk("b", witnesses["b"])
    if disk_kind == "abandoned":
        mount_abandoned_disk("c", None)
    else:
        mount_disk(cluster, "c", Files() if disk_kind == "empty" else copy_disks(cluster)["c"])
    cluster.run_for(5000)
    for name in "bc":
        start_foreign_replica(cluster, name)
    assert [node.replica.is_trusted for node in cluster.nodes.values()] == [True, True, False]
    assert_replica_a_keeps_its_entries(cluster)


@pytest.mark.parametrize("names", ["abc", "acb", "bac", "bca", "cab", "cba"])
def test_rebooted_replica_does_not_copy_a_trusted_abandoned_restore(names):
    current_name, abandoned_name, rebooted_name = names
    cluster, mount_abandoned_disk, witnesses = abandon_restore_with_own_witnesses()
    mount_abandoned_disk(abandoned_name, witnesses[abandoned_name])
    mount_disk(cluster, rebooted_name, copy_disks(cluster)[rebooted_name])
    cluster.run_for(5000)
    cluster.start(rebooted_name)
    for _ in range(3):
        cluster.crash(abandoned_name)
        start_foreign_replica(cluster, abandoned_name)
        cluster.run_for(30_000)
        assert get_commands(cluster, current_name) == get_commands(cluster, rebooted_name)
    resync_stopped_replicas(cluster, abandoned_name, stopped_names="abc")


def test_rebooted_replicas_keep_their_entries_for_a_trusted_abandoned_restore():
    cluster, mount_abandoned_disk, witnesses = abandon_restore_with_own_witnesses()
    for name, files in copy_disks(cluster).items():
        mount_disk(cluster, name, files)
    mount_abandoned_disk("b", witnesses["b"])
    cluster.run_for(5000)
    for name in cluster.nodes:
        start_foreign_replica(cluster, name)
    resync_stopped_replicas(cluster, "b", stopped_names="abc")


@pytest.mark.parametrize("lost_batch_count", [0, 1])
def test_witness_without_anchor_trusts_its_own_disk(lost_batch_count):
    cluster = start_group()
    commit_commands(cluster, b"kept", 10)
    node = cluster.nodes["b"]
    witness = node.disk.witness
    commit_commands(cluster, b"unwitnessed", lost_batch_count)
    cluster.crash("b")
    node.disk.witness = remove_anchor(witness)
    cluster.start("b")
    assert node.replica.is_trusted


def remove_lineage(files):
    """Return `files` as version 0.7.0 leaves them once it has deleted the log's boot entries."""
    nonces = {name: nonce for name, nonce in files.checkpoint.nonces.items() if name}
    return Files(checkpoint=replace(files.checkpoint, nonces=nonces), rows=files.rows)


def upgrade_after_reused_terms(monkeypatch, lost_count, new_count):
    """Return a group that has upgraded from version 0.7.0, and that version's lost disks."""
    with monkeypatch.context() as patch:
        patch.setattr(replica, "NONCE_PREFIX", b"")
        cluster, late_disks = reuse_terms(0, lost_count, new_count)
    for name, files in copy_disks(cluster).items():
        mount_disk(cluster, name, remove_lineage(files))
    for name in cluster.nodes:
        cluster.start(name)
    commit_commands(cluster, b"upgraded", 5)
    return cluster, {name: remove_lineage(files) for name, files in late_disks.items()}


@pytest.mark.parametrize("lost_count", [8, 60])
def test_longer_lost_history_without_a_lineage_stops(monkeypatch, lost_count):
    return_old_disk(*upgrade_after_reused_terms(monkeypatch, lost_count, 3))


@pytest.mark.xfail(strict=True, reason="only terms identify the entries of protocol version 7")
def test_shorter_lost_history_without_a_lineage_stops(monkeypatch):
    return_old_disk(*upgrade_after_reused_terms(monkeypatch, 1, 3))


def test_restore_of_a_backup_without_a_lineage_stops_an_old_disk(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(replica, "NONCE_PREFIX", b"")
        cluster, early_disks, late_disks = create_lost_history(0, 0, 1)
    roll_back_group(cluster, {"a": remove_lineage(early_disks["a"])}, 10, is_backup=True)
    return_old_disk(cluster, {name: remove_lineage(files) for name, files in late_disks.items()})


def test_lagging_replica_without_a_lineage_catches_up_after_the_upgrade(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(replica, "NONCE_PREFIX", b"")
        cluster, early_disks, late_disks = create_lost_history(0, 2, 30)
    disks = late_disks | {"c": early_disks["c"]}
    reboot_with_disks(cluster, {name: remove_lineage(files) for name, files in disks.items()})
    assert_replicas_agree(cluster)
    assert cluster.nodes["c"].disk.set_aside_count == 0
