"""Seeded fault simulation of one group. Usage: python -m tests.consensus.simulation FIRST COUNT"""

import sys
from collections import Counter

from tests.support.memory_disk import Files, SimulatedCrash
from tests.support.raft_cluster import RaftCluster, require

FAULT_PHASE_MS = 20_000
RECOVERY_TIMEOUT_MS = 15_000
SLOW_RESOURCES = [
    ("send_delay_ms", 200),
    ("cpu_load", 8),
    ("link_bytes_per_ms", 2),
    ("segment_loss_rate", 0.1),
]


class Simulation:
    cluster_type = RaftCluster
    replica_counts = (3, 5, 3, 3, 5, 3, 1)
    module_name = "simulation"

    def __init__(self, seed):
        replica_count = self.replica_counts[seed % len(self.replica_counts)]
        self.cluster = self.cluster_type(replica_count, seed, broadcasts_commit=seed % 2 == 0)
        self.random = self.cluster.random
        self.statistics = Counter()
        self._backups = {name: [Files()] for name in self.cluster.nodes}
        self._rolled_back_names = set()  # may lack data that they acknowledged
        self._is_faulty = False
        faults = [
            self._change_network,
            self._partition,
            self._crash,
            self._interrupt_write,
            self._pause,
            self._slow_disk,
            self._slow_machine,
            self._reboot,
            self._reboot_all,
            self._roll_back,
            self._transfer_leadership,
        ]
        # Each seed stresses its own mix of faults.
        self._faults = [fault for fault in faults for _ in range(self.random.choice([0, 1, 1, 4]))]
        self._faults.append(self._crash)
        self._fault_gap_ms = self.random.choice([100, 500, 1500])

    def run(self):
        cluster = self.cluster
        self._run_faults()
        cluster.settle(RECOVERY_TIMEOUT_MS)
        cluster.commit(b"last")
        cluster.settle()
        expected_read_count = cluster.read_count + len(cluster.nodes)
        for name in cluster.nodes:
            cluster.read(name)
        assert cluster.run_until(lambda: cluster.read_count >= expected_read_count, 1000)
        for node in cluster.nodes.values():
            expected = [command for command, _ in cluster.history]
            require(node.replica.application.get_commands() == expected, "records differ")
            self.statistics["set aside"] += node.disk.set_aside_count
            self._count_transfers(node)
        self.statistics.update(commands=len(cluster.history), reads=cluster.read_count)
        self.statistics.update(f"election: {it}" for it in cluster.election_reasons.values())
        return self.statistics

    def _run_faults(self):
        self._run_fault_phase(FAULT_PHASE_MS)

    def _run_fault_phase(self, duration_ms):
        cluster, self._is_faulty = self.cluster, True
        self._send_request()
        self._inject_fault()
        cluster.run_for(duration_ms)
        self._stop_faults()
        cluster.run_for(3500)  # until the last delayed duplicate has arrived
        for name in cluster.nodes:
            cluster.start(name)

    def _stop_faults(self):
        cluster = self.cluster
        self._is_faulty = False
        cluster.heal()
        cluster.loss_rate = cluster.duplication_rate = 0
        cluster.delay_ms = (0.2, 1)
        for node in cluster.nodes.values():
            node.disk.fail_after = None
            node.sync_ms = (0.2, 2)
            node.remove_slowness()
            node.drained_ms = 0
            if node.disk.files.corrupt_keys:  # not read yet
                cluster.crash(node.name)
                node.disk.open().database.mark_damaged()

    def _send_request(self):
        if self._is_faulty:
            name = self.random.choice(list(self.cluster.nodes))
            if self.random.random() < 0.3:
                self.cluster.read(name)
            else:
                self.statistics["proposals"] += 1
                self.cluster.propose(name, b"%d" % self.statistics["proposals"])
            self.cluster.schedule(self.random.expovariate(1 / 60), self._send_request)

    def _inject_fault(self):
        if not self._is_faulty:
            return
        cluster = self.cluster
        name = self.random.choice([*cluster.nodes, *(cluster.get_leader() or "")])
        node = cluster.nodes[name]
        if self.random.random() < 0.5 and not node.disk.files.corrupt_keys:
            self._save_backup(node)
        self.random.choice(self._faults)(node)
        cluster.schedule(self.random.expovariate(1 / self._fault_gap_ms), self._inject_fault)

    def _save_backup(self, node):
        self._backups[node.name].append(node.disk.copy_files())

    def _change_network(self, _):
        self.cluster.loss_rate = self.random.choice([0, 0, 0.05, 0.3])
        self.cluster.duplication_rate = self.random.choice([0, 0.05, 0.3])
        self.cluster.delay_ms = (0.1, self.random.choice([1, 20, 300]))

    def _partition(self, node):
        cluster, names = self.cluster, list(self.cluster.nodes)
        if self.random.random() < 0.5:
            side = {node.name, self.random.choice(names)}
            cluster.partition(side, set(names) - side)
        else:
            links = [(sender, recipient) for sender in names for recipient in names]
            cluster.blocked_links = {link for link in links if self.random.random() < 0.3}
        cluster.schedule(self.random.uniform(0, 4000), cluster.heal)

    def _count_transfers(self, node):
        if node.replica:
            self.statistics["transfers"] += node.replica.checkpoints.install_count

    def _crash(self, node):
        self._count_transfers(node)
        self.cluster.crash(node.name, closes_connections=self.random.random() < 0.6)
        delay_ms = self.random.uniform(0, self.random.choice([5, 300, 3000]))
        self.cluster.schedule(delay_ms, lambda: self.cluster.start(node.name))

    def _interrupt_write(self, node):
        node.disk.fail_after = self.random.randrange(8)
        node.disk.failure = self.random.choice([SimulatedCrash, OSError])

    def _pause(self, node):
        node.paused_until_ms = self.cluster.now_ms + self.random.uniform(0, 3000)

    def _slow_disk(self, node):
        node.sync_ms = (0.2, self.random.choice([2, 30, 600]))

    def _slow_machine(self, node):
        duration_ms = self.random.uniform(0, 3000)
        name, value = self.random.choice(SLOW_RESOURCES)
        setattr(node, name, value)
        self.cluster.schedule(duration_ms, node.remove_slowness)
        if self.random.random() < 0.2:
            self.cluster.throttle(node.name, duration_ms)

    def _reboot(self, node):
        self._crash(node)
        node.disk.lose_power()

    def _reboot_all(self, _):
        if self.random.random() < 0.3:
            for node in self.cluster.nodes.values():
                self._reboot(node)

    def _list_outdated_names(self):
        nodes = self.cluster.nodes
        self._rolled_back_names = {
            name
            for name in self._rolled_back_names
            if not (nodes[name].replica and nodes[name].replica.is_trusted)
            or nodes[name].disk.files.corrupt_keys
        }
        return self._rolled_back_names

    def _roll_back(self, node):
        """Damage one disk, unless a majority could then lack an acknowledged entry."""
        if len(self._list_outdated_names() | {node.name}) > len(self.cluster.nodes) // 2:
            return
        self._rolled_back_names.add(node.name)
        self._crash(node)
        disk = node.disk
        disk.restore(self.random.choice([disk.files, *self._backups[node.name][-2:], Files()]))
        self.random.choice([disk.corrupt_log, disk.corrupt_database, disk.lose_power, dict])()
        self.statistics["rollbacks"] += 1

    def _transfer_leadership(self, node):
        self.cluster.call(node.name, lambda replica: replica.transfer_leadership())


def run_seeds(seeds, simulation_type=Simulation):
    statistics = Counter()
    for seed in seeds:
        try:
            statistics += simulation_type(seed).run()
        except Exception as error:
            module_name = simulation_type.module_name
            error.add_note(f"replay: python -m tests.consensus.{module_name} {seed} 1")
            raise
    return statistics


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    print(dict(run_seeds(range(first_seed, first_seed + seed_count))))
