"""Seeded faults while a group's history forks, and disks of its other branches return.

Usage: python -m tests.consensus.history_simulation FIRST COUNT
"""

import sys
from functools import partial
from typing import NamedTuple

from stickystats.consensus.lineage import fork_checkpoint
from tests.consensus import simulation
from tests.support.memory_disk import Files
from tests.support.raft_cluster import RaftCluster, require

BRANCH_COUNT = 4
BRANCH_PHASE_MS = 6000
OPERATOR_INTERVAL_MS = 500


class GroupSnapshot(NamedTuple):
    disks: dict  # By replica name.
    history: list


def create_restored_files(files):
    """Return the data directory that a restore of a backup of `files` creates."""
    return Files(checkpoint=fork_checkpoint(files.checkpoint), rows=files.rows)


class ForkingCluster(RaftCluster):
    """`history` is the branch that the operator keeps. No boot may leave the branch of its disk."""

    def __init__(self, *arguments, **options):
        self.is_shut_down = False
        self.foreign_names = set()  # Their disks can be of another branch.
        self._boot_commit_indexes = {}
        self._states = {}  # By name: the (command count, digest) that its boot has reached.
        self._parent_states = {}
        super().__init__(*arguments, **options)

    def start(self, name, overrides_quorum=False):
        if not self.is_shut_down and not self.nodes[name].replica:
            self._states.pop(name, None)
            super().start(name, overrides_quorum)

    def call(self, name, action):
        if (replica := self.nodes[name].replica) is None:
            return
        application, raft = replica.application, replica.raft
        if name not in self._states:
            self._states[name] = (application.command_count, application.digest)
            self._boot_commit_indexes[name] = raft.commit_index
        index, log = raft.commit_index, raft.log
        entry = log.get_entry(index) if index > log.base_index else None
        super().call(name, action)
        is_kept = index <= log.base_index or (
            index <= log.last_index and log.get_entry(index) is entry
        )
        require(is_kept, f"{name} discarded the committed entry {index}")
        self._check_descent(name, (application.command_count, application.digest))

    def _check_descent(self, name, state):
        ancestor, previous = state, self._states[name]
        while ancestor[0] > previous[0]:
            ancestor = self._parent_states[ancestor]
        require(ancestor == previous, f"{name} copied a state without command {previous[0]}")
        self._states[name] = state

    def _check_apply(self, application, command):
        replica, state = application.group, (application.command_count, application.digest)
        name = replica.raft.name
        self._parent_states[state], self._states[name] = self._states[name], state
        is_replay = replica.machine.applied_index <= self._boot_commit_indexes[name]
        if not (is_replay and name in self.foreign_names):
            super()._check_apply(application, command)


class HistorySimulation(simulation.Simulation):
    cluster_type = ForkingCluster
    replica_counts = (3, 3, 5)
    module_name = "history_simulation"

    def __init__(self, seed):
        super().__init__(seed)
        self._snapshots = []
        self._lost_disks = {name: [] for name in self.cluster.nodes}  # (files, witness)
        self._faults += [self._return_lost_disk] * self.random.choice([1, 4])
        self._faults += [self._save_snapshot] * 2
        self._resyncs_during_faults = self.random.random() < 0.5

    def _run_faults(self):
        cluster = self.cluster
        self._resync_stopped_replicas()
        for number in range(BRANCH_COUNT):
            bypassed_names = self._fork_history() if number else ()
            self._commit_command(b"branch %d" % number)
            cluster.run_for(self.random.choice([0, 4000]))  # The latter includes a checkpoint.
            for name in bypassed_names:
                cluster.schedule(self.random.uniform(0, 3000), partial(cluster.start, name))
            self._save_snapshot(None)
            self._run_fault_phase(BRANCH_PHASE_MS)
            if number < BRANCH_COUNT - 1:
                self._shut_down()

    def _commit_command(self, command):
        """Repeat the proposal, which a transfer of the leadership drops."""
        cluster = self.cluster
        for _ in range(3):
            assert cluster.run_until(cluster.get_leader), "no leader was elected"
            cluster.propose(cluster.get_leader(), command)
            if cluster.run_until(lambda: cluster.has_applied(command), 2000):
                return
        raise AssertionError(f"{command} was not applied")

    def _shut_down(self):
        cluster = self.cluster
        cluster.is_shut_down = True
        for name, node in cluster.nodes.items():
            cluster.crash(name)
            self._lost_disks[name].append((node.disk.copy_files(), node.disk.witness))
        cluster.run_for(60_000)  # Until every queued message and scheduled restart has passed.
        cluster.is_shut_down = False

    def _list_outdated_names(self):
        """Return the replicas that may lack an entry which they acknowledged in this branch."""
        cluster = self.cluster
        if leader := cluster.get_leader():
            raft = cluster.nodes[leader].raft
            cluster.foreign_names -= {leader} | {
                name
                for name, progress in raft.leader.progress.items()
                if (replica := cluster.nodes[name].replica)
                and replica.raft.boot.nonce == progress.nonce
                and progress.trusted_match_index >= raft.leader.first_index
            }
        return super()._list_outdated_names() | cluster.foreign_names

    def _save_snapshot(self, _):
        nodes = self.cluster.nodes
        if not self._snapshots or not self._list_outdated_names():
            disks = {name: node.disk.copy_files() for name, node in nodes.items()}
            self._snapshots.append(GroupSnapshot(disks, list(self.cluster.history)))

    def _fork_history(self):
        """Return to a snapshot of any branch. Return the replicas that keep their disks."""
        cluster, random = self.cluster, self.random
        disks, history = random.choice(self._snapshots)
        backup = random.choice(list(disks.values()))
        kind = random.choice(["override", "old disks", *["restore"] * bool(backup.checkpoint)])
        self.statistics[f"fork: {kind}"] += 1
        if kind == "restore":
            disks = dict.fromkeys(disks, create_restored_files(backup))
            history = history[: int(backup.checkpoint.state) >> 32]
        bypassed_names = random.sample(list(disks), len(disks) // 2) if kind == "override" else []
        cluster.history, cluster.foreign_names = list(history), set(bypassed_names)
        cluster._leaders.clear()
        self._rolled_back_names = set()
        for name, node in cluster.nodes.items():
            self._backups[name] = [Files()]
            if name not in bypassed_names:
                node.disk.restore(disks[name])
                node.disk.lose_power()
                cluster.start(name, overrides_quorum=kind == "override")
        return bypassed_names

    def _save_backup(self, node):
        if node.name not in self.cluster.foreign_names:
            super()._save_backup(node)

    def _roll_back(self, node):
        if node.name not in self.cluster.foreign_names:
            super()._roll_back(node)

    def _return_lost_disk(self, node):
        cluster, name = self.cluster, node.name
        outdated_names = self._list_outdated_names() | {name}
        if not self._lost_disks[name] or len(outdated_names) > len(cluster.nodes) // 2:
            return
        files, witness = self.random.choice(self._lost_disks[name])
        self._crash(node)
        cluster.foreign_names.add(name)
        node.disk.restore(files)
        node.disk.witness = self.random.choice([None, node.disk.witness, witness])
        self.statistics["lost disks"] += 1

    def _resync_stopped_replicas(self):
        """As the operator, who knows which side of a conflict has the other branch."""
        cluster = self.cluster
        for name in cluster.list_stopped_names():
            if name in cluster.foreign_names and (
                self._resyncs_during_faults or not self._is_faulty
            ):
                self.statistics["resyncs"] += 1
                self.statistics["resyncs without a leader"] += not cluster.get_leader()
                cluster.resync(name)
        for name in sorted(cluster.foreign_names) if not self._is_faulty else ():
            replica = cluster.nodes[name].replica
            if replica and replica.raft.required_index and not replica.raft.log.last_index:
                self.statistics["damaged lost disks"] += 1  # It has no entry left to compare.
                cluster.restart(name, Files())
        cluster.schedule(OPERATOR_INTERVAL_MS, self._resync_stopped_replicas)


run_seeds = partial(simulation.run_seeds, simulation_type=HistorySimulation)

if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    print(dict(run_seeds(range(first_seed, first_seed + seed_count))))
