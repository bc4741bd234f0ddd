"""The fault simulation with one wrong record, which state transfers can spread.

Usage: python -m tests.consensus.divergence_simulation FIRST COUNT
"""

import sys
from functools import partial

from stickystats.consensus.comparison import LogicalView
from tests.consensus import simulation
from tests.consensus.test_comparison import change_record, commit_commands
from tests.support.memory_disk import Files
from tests.support.raft_cluster import RaftCluster, require

RECORD_COUNT = 80
DETECTION_TIMEOUT_MS = 30_000


class ComparingCluster(RaftCluster):
    """Its replicas compare their states, and keep the outcome through a restart, as a host does."""

    def __init__(self, *arguments, **options):
        self.comparisons = {}
        self.wrong_key = None
        self.wrong_names = set()  # Those that have ever had the wrong record.
        super().__init__(*arguments, **options)

    def start(self, name, overrides_quorum=False):
        super().start(name, overrides_quorum)
        replica, previous = self.nodes[name].replica, self.comparisons.get(name)
        if replica is None or replica.comparison is previous:
            return
        comparison = self.comparisons[name] = replica.comparison
        comparison.view = LogicalView(replica.application.serialize, lambda key, value: value)
        if previous and replica.raft.log.last_index:
            comparison.diverged_names = previous.diverged_names & {name}
            comparison.add_dispute(previous.dispute)

    def call(self, name, action):
        super().call(name, action)
        if self.has_wrong_record(name):
            self.wrong_names.add(name)
        if replica := self.nodes[name].replica:
            comparison = replica.comparison
            require(name in self.wrong_names or not comparison.is_diverged, f"{name} was outvoted")
            if comparison.is_suspended and not (comparison.is_disputed or comparison.is_diverged):
                self.crash(name)
                self.schedule(500, partial(self.start, name))

    def has_wrong_record(self, name):
        row = self.nodes[name].disk.files.rows.get(self.wrong_key)
        return row is not None and row.value.endswith(b"!")


class DivergenceSimulation(simulation.Simulation):
    cluster_type = ComparingCluster
    replica_counts = (3, 3, 5)
    module_name = "divergence_simulation"

    def __init__(self, seed):
        super().__init__(seed)
        # An old disk has the outcome of its time, which `ComparingCluster` does not model.
        self._faults = [fault for fault in self._faults if fault != self._roll_back]

    def run(self):
        cluster = self.cluster
        commit_commands(cluster, RECORD_COUNT)
        cluster.run_for(10_000)
        leader, number = cluster.get_leader(), self.random.randrange(1, RECORD_COUNT)
        wrong_name = self.random.choice([leader, self.random.choice(list(cluster.nodes))])
        cluster.wrong_key = b"command/%08d" % number
        change_record(cluster, wrong_name, number)
        followers = sorted(cluster.nodes.keys() - {leader, wrong_name})
        for name in self.random.sample(followers, self.random.randint(1, len(cluster.nodes) // 2)):
            cluster.restart(name, Files())
        self._run_faults()
        cluster.run_for(DETECTION_TIMEOUT_MS)
        read_count = cluster.read_count
        for name in filter(cluster.has_wrong_record, cluster.nodes):
            cluster.read(name)
        cluster.run_for(1000)
        require(cluster.read_count == read_count, "a replica with the wrong record served a read")
        self.statistics["wrong copies"] += len(cluster.wrong_names) - 1
        is_disputed = any(item.is_disputed for item in cluster.comparisons.values())
        self.statistics["disputes" if is_disputed else "isolations"] += 1
        return self.statistics


run_seeds = partial(simulation.run_seeds, simulation_type=DivergenceSimulation)

if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    print(dict(run_seeds(range(first_seed, first_seed + seed_count))))
