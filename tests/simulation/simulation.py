"""One seeded run: boot, workload under faults, recovery, a probe of the budgets, and an audit."""

import logging
from collections import Counter
from random import Random

from stickystats.protocol.messages import Policy
from stickystats.site.state.commands import UpdatePolicy
from tests.simulation import fixtures, upgrades
from tests.simulation.analysts import ANALYST_NAMES
from tests.simulation.datasets import DatasetRun
from tests.simulation.faults import Faults
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, SECOND_DATASET
from tests.simulation.full_disks import fill_disks
from tests.simulation.groups import CoordinatorGroup, SiteGroup
from tests.simulation.hosts import Network
from tests.simulation.library import start_authors
from tests.simulation.membership import Operator
from tests.simulation.model.site import Setting, SiteModel
from tests.simulation.model.state import Model
from tests.simulation.profile import draw_profile
from tests.simulation.replay import check_replay
from tests.simulation.scheduler import Scheduler, require, wait_until
from tests.simulation.sessions import start_users
from tests.support.policies import create_policy_command

RECOVERY_TIMEOUT_MS = 30_000


class Simulation:
    """The world that hosts, faults and actors share. All randomness comes from `random`."""

    def __init__(self, seed, preset="swarm"):
        self.random = random = Random(seed)
        self.profile = profile = draw_profile(random, preset)
        self.schemas = fixtures.WARD_SCHEMAS if profile.extends_schema else fixtures.SCHEMAS
        if profile.has_events:
            self.schemas = fixtures.EVENT_SCHEMAS
        self.scheduler = Scheduler()
        self.counters = Counter()
        self.network = Network(self)
        self.is_faulty = False
        self.api_nodes = []  # The coordinator replicas that analysts call; by default, all.
        self.count_cost = PROBE_QUERIES[0].get_cost(profile.unit)
        quota = profile.quota_count and profile.quota_count * self.count_cost
        quotas = dict.fromkeys(ANALYST_NAMES, quota)
        member_count = len(profile.site_replica_counts)
        spare_count = sum(change in ("add", "replace") for change in profile.roster_changes)
        names = random.sample([f"site-{letter}" for letter in "abcde"], member_count + spare_count)
        members = {DATASET: names[:member_count]}
        if profile.has_second_dataset:
            members[SECOND_DATASET] = random.sample(
                members[DATASET], random.randint(1, member_count)
            )
        self.cancellations = []  # Those that can have taken effect.
        self.models = {
            name: Model(
                name, self.scheduler, self.counters, profile.unit, quotas, self.cancellations
            )
            for name in members
        }
        self.call_bodies = {}  # By call id.
        self.query_bodies = {}  # By site and query id.
        replica_counts = [*profile.site_replica_counts, *random.choices([1, 1, 3], k=spare_count)]
        self.sites = {
            name: self._create_site(name, replica_count, members)
            for name, replica_count in zip(names, replica_counts, strict=True)
        }
        genesis = fixtures.create_coordinator_genesis(
            names, members, profile.unit, quotas, self.schemas
        )
        self.coordinator = CoordinatorGroup(self, profile.coordinator_replica_count, genesis)
        self.groups = [self.coordinator, *self.sites.values()]
        self._datasets = [DatasetRun(self, name, sites) for name, sites in members.items()]
        self._operator = Operator(self, self._datasets[0], names[member_count:])
        self._faults = Faults(self)
        self._work = []

    def _create_site(self, name, replica_count, members_by_dataset):
        profile, genesis = self.profile, ()
        for dataset, members in members_by_dataset.items():
            total = (profile.budget_count + self.random.choice([0, 0, 3])) * self.count_cost
            is_restricted = profile.forbids_smoker and name == members[0]
            policy = Policy(forbidden_columns=("smoker",)) if is_restricted else Policy()
            if name in members:
                roster = fixtures.create_roster(members, dataset=dataset)
                genesis += fixtures.create_join_commands(
                    name, roster, profile.unit, total, self.schemas
                )
                genesis += (create_policy_command(dataset, policy),)
                if profile.max_dropped_sites:
                    genesis += (UpdatePolicy(dataset, max_dropped_sites=profile.max_dropped_sites),)
            self.models[dataset].sites[name] = SiteModel(total, policy)
            if profile.pooled_rate and name in members:
                genesis += (UpdatePolicy(dataset, pooled_max_colluding=0),)
                self.models[dataset].sites[name].pooled = Setting((0, set(members)))
        return SiteGroup(self, name, replica_count, genesis)

    def start_work(self, generator, *owners):
        """Start a task that must finish once the faults have stopped and no owner is offline."""
        self._work.append((generator.__name__, self.scheduler.start_task(generator), owners))

    def start_repair(self, generator, site):
        """A requested repair waits 30 s for a dataset's offline member that seems connected."""
        self.start_work(generator, site, *self._datasets)

    def run(self):
        """Return the coverage counters, or raise `Violation`."""
        logging.disable(logging.ERROR)
        try:
            self._run_phase(self._boot_network())
            self.scheduler.run_task(self._run_faulty_workload(), 2 * self.profile.duration_ms)
            self._run_phase(self._wait_for_recovery())
            self._run_phase(self._recover_dropped_sites())
            self._run_phase(self._wait_for_repair())
            if self.profile.upgrades_replicas:
                self._run_phase(upgrades.wait_for_next_version(self))
            for dataset in self._datasets:
                self._run_phase(dataset.probe_budgets())
            self._run_phase(self._wait_until_settled())
            self._audit_ledgers()
        finally:
            logging.disable(logging.NOTSET)
        for node in self.network.nodes.values():
            self.counters["files set aside"] += node.disk.set_aside_count
            node.crash(closes_connections=False)
        return +self.counters

    def _run_phase(self, generator):
        if not self.scheduler.run_task(generator, RECOVERY_TIMEOUT_MS):
            tasks = Counter(name for name, future, _ in self._work if not future.is_done)
            groups = [group.name for group in self._get_live_groups() if not group.is_converged()]
            require(
                False,
                f"P7: {generator.__name__} did not finish within {RECOVERY_TIMEOUT_MS} ms without "
                f"faults; pending tasks: {dict(tasks)}; unconverged groups: {groups}",
            )

    def _get_live_groups(self):
        return [group for group in self.groups if not group.is_offline]

    def get_coordinator_state(self):
        leader = self.coordinator.get_leader()
        return leader and leader.application.machine.state

    def _boot_network(self):
        def has_snapshots():
            state = self.get_coordinator_state()
            datasets = state.datasets.values() if state else ()
            return datasets and all(dataset.network_snapshot_id for dataset in datasets)

        for group in self.groups:
            group.start()
        yield from wait_until(has_snapshots)

    def _run_faulty_workload(self):
        profile, scheduler = self.profile, self.scheduler
        needs_approvals = profile.roster_changes or profile.extends_schema
        self.is_faulty = True
        scheduler.start_task(self._faults.run_faults())
        for dataset in self._datasets:
            scheduler.start_task(dataset.analysts.run_workload())
            for name, steward in dataset.stewards.items():
                if name in dataset.members:
                    self.start_work(steward.run_workload(), self.sites[name])
                if needs_approvals or profile.rollback_targets:
                    scheduler.start_task(steward.maintain_site())
                if profile.repair_interval_ms and name in dataset.members:
                    self.start_repair(steward.request_repairs(), self.sites[name])
        if needs_approvals or profile.rollback_targets:
            scheduler.start_task(self._operator.maintain_network())
            self.start_work(self._operator.change_rosters())
        if profile.has_sessions:
            start_users(self)
        if profile.has_full_disks:
            self.start_work(fill_disks(self))
        if profile.has_library:
            start_authors(self)
        if profile.upgrades_replicas:
            self.start_work(upgrades.upgrade_replicas(self))
        if profile.extends_schema:
            self.start_work(self._operator.extend_schema())
        rollback_counts = Counter(
            self.random.choice(self.groups[1:]) if target == "site" else self.coordinator
            for target in profile.rollback_targets
        )
        for group, count in rollback_counts.items():
            self.start_work(self._faults.roll_back_group(group, count), group)
        yield profile.duration_ms
        self.is_faulty = False
        self._faults.stop_faults()

    def bring_online(self, group):
        if group.is_offline:
            group.is_offline = False
            group.start()

    def is_quiescent(self):
        """Return whether all is finished that does not need an offline site."""
        self._work = [item for item in self._work if not item[1].is_done]
        if not all(any(item.is_offline for item in owners) for *_, owners in self._work):
            return False
        state, live_groups = self.get_coordinator_state(), self._get_live_groups()
        blocked_names = [dataset.name for dataset in self._datasets if dataset.is_offline]
        return (
            state
            and all(request.dataset in blocked_names for request in state.requests.values())
            and all(group.is_converged() for group in live_groups)
            and self._operator.is_idle()
            and all(
                dataset.stewards[group.name].is_idle()
                for dataset in self._datasets
                for group in live_groups[1:]
            )
        )

    def _wait_for_recovery(self):
        yield from wait_until(self.is_quiescent)

    def _recover_dropped_sites(self):
        """With every site connected, no reservation and no unpublished release may remain."""
        for group in self.sites.values():
            self.bring_online(group)
        yield from self._wait_until_settled()

    def _wait_until_settled(self):
        yield from wait_until(
            lambda: self.is_quiescent() and all(dataset.is_settled() for dataset in self._datasets)
        )

    def _wait_for_repair(self):
        """An epoch's repair needs neither the operator nor a steward."""

        def is_repaired():
            state = self.get_coordinator_state()
            is_pending = state.get_open_check() or state.awaited_sites
            return not is_pending and not any(map(state.needs_repair, state.sites))

        yield from wait_until(lambda: self.is_quiescent() and is_repaired())

    def run_concurrently(self, generators):
        results = []
        for future in [self.scheduler.start_task(generator) for generator in generators]:
            results.append((yield future))
        return results

    def _audit_ledgers(self):
        for dataset in self._datasets:
            dataset.audit_ledgers()
        for group in self._get_live_groups():
            check_replay(group.name, group.history.entries)
            expected = group.history.get_records(len(group.history.entries))
            for node in group.nodes:
                records = dict(node.replica.records.scan(b""))
                require(records == expected, f"P2: the records of {node.name} diverged")
