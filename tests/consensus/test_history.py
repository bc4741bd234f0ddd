"""A disk from before a rollback returns to a group that has moved on."""

from dataclasses import replace

import pytest

from stickystats.consensus import machine
from stickystats.consensus.messages import QuorumProof, QuorumRequest
from stickystats.consensus.recovery import MIN_TERM_GAP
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
    node.disk.restore(Files(checkpoint=files.checkpoint, rows=files.rows) if is_backup else files)
    node.disk.lose_power()
    node.restored_index = files.checkpoint.index if is_backup else None


def roll_back_group(cluster, disks, kept_count, is_backup):
    for name in cluster.nodes:
        mount_disk(cluster, name, disks["a" if is_backup else name], is_backup)
    del cluster.history[kept_count:]
    cluster.run_for(5000)  # Duplicates of the old messages arrive.
    cluster.allows_divergence = True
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


def return_old_disk(cluster, late_disks):
    """Start a follower from `late_disks`, and require that it adopts the group's commands."""
    expected_commands = [command for command, _ in cluster.history]
    name = max(set(cluster.nodes) - {cluster.get_leader()})
    mount_disk(cluster, name, late_disks[name])
    cluster.start(name)
    if cluster.nodes[name].replica.term > cluster.nodes[cluster.get_leader()].replica.term:
        cluster.campaign(name)  # Its term deposes the leader, and any replica may then be first.
    cluster.run_for(5000)
    cluster.settle()
    for node in cluster.nodes.values():
        assert node.replica.application.get_commands() == expected_commands
        assert node.name == name or node.disk.set_aside_count == 0
        assert not any(map(node.raft.history.is_rejected, cluster.nodes))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("election_count", [0, 1, 6])
@pytest.mark.parametrize(("lost_count", "new_count"), [(1, 30), (30, 1), (2, 2)])
def test_disk_from_before_a_restore_is_replaced(seed, election_count, lost_count, new_count):
    cluster, early_disks, late_disks = create_lost_history(seed, election_count, lost_count)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    commit_commands(cluster, b"new", new_count)
    return_old_disk(cluster, late_disks)


def test_disk_from_an_earlier_restore_of_the_same_backup_is_replaced():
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
    cluster._leaders.clear()  # Old copies of every disk repeat terms.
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
        cluster._leaders.clear()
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
def test_disk_with_the_terms_of_the_group_is_replaced(seed, lost_count, new_count):
    return_old_disk(*reuse_terms(seed, lost_count, new_count))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("keeps_witness", [False, True])
def test_disk_with_the_terms_of_the_group_is_replaced_although_it_leads(seed, keeps_witness):
    cluster, late_disks = reuse_terms(seed, 30, 2)
    name = max(set(cluster.nodes) - {cluster.get_leader()})
    witness = cluster.nodes[name].disk.witness
    mount_disk(cluster, name, late_disks[name])
    if keeps_witness:
        cluster.nodes[name].disk.witness = witness
    cluster.start(name)
    assert not cluster.nodes[name].replica.is_trusted
    cluster.campaign(name)
    assert cluster.run_until(lambda: cluster.nodes[name].raft.leader)
    commit_commands(cluster, b"last", 1)
    for node in cluster.nodes.values():
        assert node.replica.application.get_commands()[10:] == [b"new0", b"new1", b"last0"]


def reboot_with_disks(cluster, disks):
    for name, files in disks.items():
        mount_disk(cluster, name, files)
    for name in cluster.nodes:
        cluster.start(name)
    cluster.run_for(30_000)
    return cluster


def reboot_group_with_old_disk(seed, lost_count, new_count):
    cluster, late_disks = reuse_terms(seed, lost_count, new_count)
    return reboot_with_disks(cluster, copy_disks(cluster) | {"c": late_disks["c"]})


@pytest.mark.parametrize("seed", range(3))
def test_rebooted_majority_replaces_a_shorter_lost_history(seed):
    cluster = reboot_group_with_old_disk(seed, 1, 5)
    assert cluster.nodes["c"].replica.application.get_commands()[-1] == b"new4"


@pytest.mark.parametrize("seed", range(3))
def test_rebooted_majority_keeps_its_entries_for_a_longer_lost_history(seed):
    cluster = reboot_group_with_old_disk(seed, 30, 2)
    for name in "ab":
        assert cluster.nodes[name].disk.set_aside_count == 0
        assert "missing at c" in cluster.nodes[name].raft.history.describe_conflict()
    mount_disk(cluster, "c", Files())
    cluster.start("c")
    commit_commands(cluster, b"last", 1)
    assert cluster.nodes["c"].replica.application.get_commands()[-2:] == [b"new1", b"last0"]


def start_with_lost_history_and_incomplete_disk(seed, select_disk):
    """Reboot "a", and start "c" with a longer lost history and "b" with `select_disk(early)`."""
    cluster, early_disks, late_disks = create_histories_with_equal_terms(seed, 30, 2)
    disks = {"a": copy_disks(cluster)["a"], "b": select_disk(early_disks), "c": late_disks["c"]}
    return reboot_with_disks(cluster, disks)


@pytest.mark.parametrize("seed", range(3))
def test_empty_disk_makes_no_majority_for_a_lost_history(seed):
    cluster = start_with_lost_history_and_incomplete_disk(seed, lambda _: Files())
    for name in cluster.nodes:
        cluster.restart(name)
        cluster.run_for(30_000)
        assert cluster.nodes["a"].disk.set_aside_count == 0
    assert "missing at c" in cluster.nodes["a"].raft.history.describe_conflict()
    mount_disk(cluster, "c", Files())
    cluster.start("c")
    commit_commands(cluster, b"last", 1)
    for node in cluster.nodes.values():
        assert node.replica.application.get_commands()[-2:] == [b"new1", b"last0"]


@pytest.mark.xfail(strict=True, reason="a prefix of both histories counts for the longer one")
def test_disk_from_before_both_histories_makes_no_majority_for_the_lost_one():
    cluster = start_with_lost_history_and_incomplete_disk(0, lambda disks: disks["b"])
    assert cluster.nodes["a"].disk.set_aside_count == 0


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


def test_later_disk_in_the_first_election_replaces_the_restored_state():
    cluster = start_group()
    commit_commands(cluster, b"kept", 10)
    backup = cluster.nodes["a"].disk.copy_files()
    cluster.commit(b"later")
    cluster.settle()
    mount_disk(cluster, "c", cluster.nodes["c"].disk.copy_files())
    for name in "ab":
        mount_disk(cluster, name, backup, is_backup=True)
    cluster.allows_divergence = True
    for name in "abc":
        cluster.start(name)
    cluster.run_for(5000)
    cluster.settle()
    assert [node.disk.set_aside_count > 0 for node in cluster.nodes.values()] == [True, True, False]
    assert cluster.nodes["a"].replica.application.get_commands()[-1] == b"later"


def restore_new_group(replica_count):
    """Return a group whose replicas are down, and have a backup as their disks."""
    cluster = start_group(replica_count)
    commit_commands(cluster, b"kept", 10)
    backup = cluster.nodes["a"].disk.copy_files()
    for name in cluster.nodes:
        mount_disk(cluster, name, backup, is_backup=True)
    return cluster


def test_restart_before_the_first_checkpoint_adds_no_term_gap():
    cluster = restore_new_group(1)
    node = cluster.nodes["a"]
    cluster.start("a")
    cluster.settle()
    term = node.replica.term
    cluster.restart("a")
    assert node.disk.files.checkpoint.index == node.restored_index
    cluster.settle()
    assert node.replica.term == term + 1


@pytest.mark.parametrize("replica_count", [1, 3])
def test_entries_that_version_0_7_committed_after_a_restore_are_kept(replica_count):
    cluster = restore_new_group(replica_count)
    restored_index = cluster.nodes["a"].restored_index
    for name, node in cluster.nodes.items():
        node.restored_index = None  # Version 0.7.0 ignores the marker.
        cluster.start(name)
    cluster.commit(b"new")
    cluster.settle()
    for name, node in cluster.nodes.items():
        cluster.crash(name)
        assert node.disk.files.checkpoint.index == restored_index
        node.restored_index = restored_index
    for name in cluster.nodes:
        cluster.start(name)
    cluster.settle()
    for node in cluster.nodes.values():
        assert node.disk.set_aside_count == 0
        assert node.replica.application.get_commands()[-1] == b"new"


def test_replica_that_missed_more_terms_than_a_checkpoint_lists_rejoins(monkeypatch):
    monkeypatch.setattr(machine, "MAX_TERM_STARTS", 4)
    cluster = start_group()
    commit_commands(cluster, b"early", 10)
    cluster.crash("c")
    for number in range(6):
        cluster.campaign("ba"[number % 2])
        cluster.run_for(100)
        cluster.settle()
    commit_commands(cluster, b"late", 100)
    cluster.allows_divergence = True
    cluster.start("c")
    cluster.run_for(5000)
    cluster.settle()
    assert cluster.nodes["c"].replica.application.get_commands()[-1] == b"late99"


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("election_count", [1, 6])
def test_second_old_disk_is_replaced_after_an_old_disk_won_the_first_election(seed, election_count):
    cluster = start_group(seed=seed)
    commit_commands(cluster, b"kept", 10)
    backup = cluster.nodes["a"].disk.copy_files()
    commit_commands(cluster, b"early", 1)
    first_disk = cluster.nodes["a"].disk.copy_files()
    for number in range(election_count):
        cluster.campaign("bc"[number % 2])
        cluster.run_for(100)
        cluster.settle()
    commit_commands(cluster, b"lost", 30)
    late_disks = copy_disks(cluster)
    mount_disk(cluster, "a", first_disk)
    for name in "bc":
        mount_disk(cluster, name, backup, is_backup=True)
    del cluster.history[11:]
    cluster.run_for(5000)
    cluster.allows_divergence = True
    for name in cluster.nodes:
        cluster.start(name)
    commit_commands(cluster, b"new", 2)
    assert late_disks["a"].checkpoint.term < cluster.nodes["a"].replica.term < MIN_TERM_GAP
    for node in cluster.nodes.values():
        node.disk.set_aside_count = 0
    return_old_disk(cluster, late_disks)


def abandon_restore(seed):
    """Return a group that went back to its earlier disks, and the disks of its restore."""
    cluster, early_disks, _ = create_lost_history(seed, 0, 1)
    roll_back_group(cluster, early_disks, 10, is_backup=True)
    commit_commands(cluster, b"abandoned", 5)
    late_disks = copy_disks(cluster)
    cluster._leaders.clear()  # Old copies of every disk repeat terms.
    roll_back_group(cluster, early_disks, 10, is_backup=False)
    commit_commands(cluster, b"new", 5)
    return cluster, late_disks


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("restarts_replicas", [False, True])
def test_trusted_replicas_keep_their_entries_for_a_disk_from_an_abandoned_restore(
    seed, restarts_replicas
):
    cluster, late_disks = abandon_restore(seed)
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
    cluster.run_for(5000)
    for name, node in cluster.nodes.items():
        cluster.start(name)
        assert node.replica.is_trusted
    commit_commands(cluster, b"new", 5)
    return_old_disk(cluster, late_disks)


@pytest.mark.xfail(strict=True, reason="the state machines infer an override from the term")
def test_term_of_an_abandoned_restore_does_not_reach_a_starting_group():
    cluster, late_disks = abandon_restore(0)
    for name in cluster.nodes:
        cluster.crash(name)
    mount_disk(cluster, "c", late_disks["c"])
    for name in cluster.nodes:
        cluster.start(name)
    cluster.run_for(30_000)
    assert cluster.nodes["a"].replica.term < MIN_TERM_GAP


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sync_ms", [2, 400])
@pytest.mark.parametrize("delay_ms", [1, 3, 1000])
def test_term_of_an_abandoned_restore_does_not_reach_a_running_group(seed, sync_ms, delay_ms):
    cluster, late_disks = abandon_restore(seed)
    name = max(set(cluster.nodes) - {cluster.get_leader()})
    mount_disk(cluster, name, late_disks[name])
    cluster.nodes[name].sync_ms = (sync_ms / 2, sync_ms)
    cluster.start(name)
    cluster.run_for(delay_ms)
    [other_name] = set(cluster.nodes) - {name, cluster.get_leader()}
    cluster.call(other_name, lambda replica: replica.raft.election.start_pre_vote())
    cluster.run_for(60_000)
    cluster.settle()
    assert all(node.replica.term < MIN_TERM_GAP for node in cluster.nodes.values())
    assert cluster.nodes[name].replica.application.get_commands()[-1] == b"new4"


def receive_quorum_proof(cluster, name, term, **changes):
    raft = cluster.nodes[name].raft
    request = QuorumRequest(term, **({"nonce": raft.boot.nonce, "own_term": raft.term} | changes))
    raft.receive("a", QuorumProof(term, request))
    return raft


def start_abandoned_disk_alone():
    cluster, late_disks = abandon_restore(0)
    cluster.partition("ab", "c")
    mount_disk(cluster, "c", late_disks["c"])
    cluster.start("c")
    return cluster


@pytest.mark.parametrize("changes", [{"nonce": b"earlier boot"}, {"own_term": 2 * MIN_TERM_GAP}])
def test_quorum_proof_for_another_boot_or_term_is_ignored(changes):
    assert receive_quorum_proof(start_abandoned_disk_alone(), "c", 2, **changes).term > MIN_TERM_GAP


def test_campaign_after_a_forgotten_term_keeps_the_terms_of_the_log_in_order():
    raft = receive_quorum_proof(start_abandoned_disk_alone(), "c", 2)
    assert raft.term == 2
    raft.election.start_campaign("test")
    assert raft.term > raft.log.get_last_position()[0] > MIN_TERM_GAP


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
    assert cluster.nodes["a"].raft.leader
    cluster.nodes["a"].paused_until_ms = cluster.now_ms + second_pause_ms
    cluster.run_for(second_pause_ms + 20_000)
    for name in started_names:
        assert cluster.nodes[name].replica.term > MIN_TERM_GAP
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
    cluster.allows_divergence = True
    for name in "bc":
        cluster.start(name, overrides_quorum=True)
    commit_commands(cluster, b"new", 5)
    return cluster


@pytest.mark.parametrize("version", [7, 8])
def test_restarted_replica_discards_its_entries_once_an_override_has_committed(version):
    cluster = override_without_replica_a(max_protocol_version=version)
    node = cluster.nodes["a"]
    cluster.start("a")
    assert node.replica.is_trusted
    cluster.run_for(5000)
    cluster.settle()
    assert node.replica.application.get_commands() == [command for command, _ in cluster.history]


def start_replica_a_after_override_and_reboot(rebooted_names):
    cluster = override_without_replica_a()
    for name in rebooted_names:
        cluster.crash(name)
        cluster.nodes[name].disk.lose_power()
    cluster.run_for(5000)
    for name in "bca":
        cluster.start(name)
    cluster.run_for(30_000)
    return cluster


@pytest.mark.parametrize("rebooted_names", ["b", "c", "bc"])
def test_replica_that_missed_an_override_reports_the_conflict(rebooted_names):
    cluster = start_replica_a_after_override_and_reboot(rebooted_names)
    conflicts = [node.raft.history.describe_conflict() for node in cluster.nodes.values()]
    assert "delete no data directory" in conflicts[0] and "empty" not in conflicts[0]
    assert conflicts[1:] == [None, None]
    mount_disk(cluster, "a", Files())
    cluster.start("a")
    commit_commands(cluster, b"last", 1)
    for node in cluster.nodes.values():
        assert node.replica.application.get_commands()[-3:] == [b"new3", b"new4", b"last0"]


@pytest.mark.xfail(strict=True, reason="an abandoned override has the same disks and witnesses")
@pytest.mark.parametrize("rebooted_names", ["b", "c", "bc"])
def test_replica_that_missed_an_override_rejoins_after_a_reboot(rebooted_names):
    cluster = start_replica_a_after_override_and_reboot(rebooted_names)
    assert cluster.nodes["a"].replica.application.get_commands()[-1] == b"new4"


@pytest.mark.xfail(strict=True, reason="an abandoned override has the same disks and witnesses")
def test_replica_that_missed_an_override_rejoins_a_group_that_has_not_raised_its_version():
    cluster = override_without_replica_a(max_protocol_version=7)
    cluster.settings = replace(cluster.settings, max_protocol_version=8)
    cluster.restart("b")
    mount_disk(cluster, "c", cluster.nodes["c"].disk.copy_files())
    for name in "ca":
        cluster.start(name)
    cluster.run_for(30_000)
    assert cluster.nodes["a"].replica.application.get_commands()[-1] == b"new4"


def test_replica_that_missed_an_override_waits_for_a_slow_peer_to_catch_up():
    cluster = override_without_replica_a()
    mount_disk(cluster, "c", Files())
    cluster.nodes["c"].sync_ms = (500, 600)
    for name in "ca":
        cluster.start(name)
    cluster.run_for(60_000)
    assert cluster.nodes["a"].replica.application.get_commands()[-1] == b"new4"


def test_replica_rejoins_after_an_override_whose_term_follows_the_previous_one_closely():
    cluster = start_group()
    commit_commands(cluster, b"kept", 10)
    early_disks = copy_disks(cluster)
    cluster.allows_divergence = True
    for names, command in (("abc", b"lost"), ("bc", b"new")):
        cluster.crash("a")
        for name in names:
            mount_disk(cluster, name, early_disks[name])
        del cluster.history[10:]
        cluster.run_for(10)
        for name in names:
            cluster.start(name, overrides_quorum=True)
        cluster.commit(command)
        cluster.settle()
    cluster.start("a")
    assert cluster.nodes["a"].replica.is_trusted
    assert 0 < cluster.nodes["b"].replica.term - cluster.nodes["a"].replica.term < MIN_TERM_GAP
    cluster.run_for(5000)
    assert cluster.nodes["a"].replica.application.get_commands()[-1] == b"new"


def test_restarted_replica_keeps_its_entries_for_a_trusted_leader_without_a_majority():
    cluster = override_without_replica_a()
    cluster.crash("c")
    cluster.restart("b")
    cluster.start("a")
    assert cluster.run_until(lambda: cluster.nodes["b"].raft.leader)
    cluster.run_for(30_000)
    assert cluster.nodes["a"].disk.set_aside_count == 0
    assert sorted(cluster.nodes["a"].raft.history.rejected_terms) == ["b"]


def remove_anchor(witness):
    """Return `witness` as version 0.7.0 writes it."""
    return witness[:-20]


def override_quorum(cluster):
    for name, files in copy_disks(cluster).items():
        mount_disk(cluster, name, files)
    for name in cluster.nodes:
        cluster.start(name, overrides_quorum=True)
    cluster.settle()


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
    restored_index = cluster.nodes["b"].restored_index
    roll_back_group(cluster, original_disks, 10, is_backup=False)
    cluster.history[:] = history
    commit_commands(cluster, b"new", 5)

    def mount_abandoned_disk(name, witness):
        mount_disk(cluster, name, late_disks[name])
        cluster.nodes[name].disk.witness = witness
        cluster.nodes[name].restored_index = restored_index

    return cluster, mount_abandoned_disk, witnesses


def assert_replica_a_keeps_its_entries(cluster):
    node = cluster.nodes["a"]
    for _ in range(2):
        cluster.run_for(30_000)
        assert node.disk.set_aside_count == 0
        assert node.replica.application.get_commands()[-1] == b"new4"
        assert sorted(node.raft.history.rejected_terms) == ["b"]
        cluster.restart("b")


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
        cluster.start(name)
    trust = [node.replica.is_trusted for node in cluster.nodes.values()]
    assert trust == [True, witness_kind == "own", False]
    assert_replica_a_keeps_its_entries(cluster)


@pytest.mark.parametrize("inject_fault", [None, override_quorum, empty_disk_of_replica_b])
@pytest.mark.parametrize("disk_kind", ["current", "empty", "abandoned"])
def test_replica_keeps_its_entries_if_a_rebooted_peer_copies_a_trusted_abandoned_restore(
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
        cluster.start(name)
    assert [node.replica.is_trusted for node in cluster.nodes.values()] == [True, True, False]
    assert_replica_a_keeps_its_entries(cluster)


@pytest.mark.parametrize("names", ["abc", "acb", "bac", "bca", "cab", "cba"])
def test_replica_keeps_its_entries_if_a_copy_of_an_abandoned_restore_leads(names):
    current_name, abandoned_name, rebooted_name = names
    cluster, mount_abandoned_disk, witnesses = abandon_restore_with_own_witnesses()
    mount_abandoned_disk(abandoned_name, witnesses[abandoned_name])
    mount_disk(cluster, rebooted_name, copy_disks(cluster)[rebooted_name])
    cluster.run_for(5000)
    cluster.start(rebooted_name)
    for _ in range(3):
        cluster.restart(abandoned_name)
        cluster.run_for(30_000)
        assert cluster.nodes[current_name].disk.set_aside_count == 0


@pytest.mark.xfail(strict=True, reason="a recovering replica yields to any trusted leader")
def test_rebooted_replicas_keep_their_entries_for_a_trusted_abandoned_restore():
    cluster, mount_abandoned_disk, witnesses = abandon_restore_with_own_witnesses()
    for name, files in copy_disks(cluster).items():
        mount_disk(cluster, name, files)
    mount_abandoned_disk("b", witnesses["b"])
    cluster.run_for(5000)
    for name in cluster.nodes:
        cluster.start(name)
    cluster.run_for(30_000)
    assert cluster.nodes["a"].disk.set_aside_count == 0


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


@pytest.mark.xfail(strict=True, reason="a checkpoint has a lineage only from protocol version 8 on")
def test_disk_with_the_terms_of_the_group_is_replaced_under_protocol_version_7():
    return_old_disk(*reuse_terms(0, 1, 3, max_protocol_version=7))
