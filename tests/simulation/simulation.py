"""One seeded run: boot, workload under faults, recovery, a probe of the budgets, and an audit."""

import logging
from collections import Counter
from decimal import Decimal
from random import Random

from stickystats.coordinator.commands import ProposeRoster
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Policy
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.site.commands import SetPolicy
from tests.simulation import fixtures
from tests.simulation.analysts import ANALYST_NAMES, Analysts
from tests.simulation.faults import Faults
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, LINEAGE, PROBE_QUERIES
from tests.simulation.groups import CoordinatorGroup, SiteGroup
from tests.simulation.hosts import Network
from tests.simulation.model import Model, SiteModel
from tests.simulation.profile import draw_profile
from tests.simulation.scheduler import Scheduler, require, wait_until
from tests.simulation.stewards import Steward

RECOVERY_TIMEOUT_MS = 30_000


def convert_amount(amount):
    return Decimal(format_amount(amount))


def get_draw_ids(draws):
    return {get_draw_id(LINEAGE, name, get_statistic_id(definition)) for name, definition in draws}


class Simulation:
    """The world that hosts, faults and actors share. All randomness comes from `random`."""

    def __init__(self, seed, preset="swarm"):
        self.random = random = Random(seed)
        self.profile = profile = draw_profile(random, preset)
        self.scheduler = Scheduler()
        self.counters = Counter()
        self.network = Network(self)
        self.is_faulty = False
        self.count_cost = PROBE_QUERIES[0].get_cost(profile.unit)
        quota = profile.quota_count and profile.quota_count * self.count_cost
        quotas = dict.fromkeys(ANALYST_NAMES, quota)
        self.model = Model(self.scheduler, self.counters, profile.unit, quotas)
        self.sites = {}
        self._create_sites()
        genesis = fixtures.create_coordinator_genesis(
            list(self.sites), self._members, profile.unit, quotas
        )
        self.coordinator = CoordinatorGroup(self, profile.coordinator_replica_count, genesis)
        self.groups = [self.coordinator, *self.sites.values()]
        self._stewards = {name: Steward(self, group) for name, group in self.sites.items()}
        self._analysts = Analysts(self)
        self._faults = Faults(self)
        self._work = []

    def _create_sites(self):
        profile, random = self.profile, self.random
        member_count = len(profile.site_replica_counts)
        spare_count = sum(change != "drop" for change in profile.roster_changes)
        replica_counts = [*profile.site_replica_counts, *random.choices([1, 1, 3], k=spare_count)]
        names = random.sample([f"site-{letter}" for letter in "abcde"], len(replica_counts))
        self._members, self._spare_names = names[:member_count], names[member_count:]
        roster = fixtures.create_roster(self._members)
        self.model.add_roster(roster)
        for name, replica_count in zip(names, replica_counts, strict=True):
            total = (profile.budget_count + random.choice([0, 0, 3])) * self.count_cost
            is_restricted = profile.forbids_smoker and name == names[0]
            policy = Policy(forbidden_columns=("smoker",)) if is_restricted else Policy()
            genesis = ()
            if name in self._members:
                genesis = fixtures.create_join_commands(name, roster, profile.unit, total)
                genesis += (SetPolicy(DATASET, policy),)
            self.model.sites[name] = SiteModel(self.scheduler, profile.unit, total, policy)
            self.sites[name] = SiteGroup(self, name, replica_count, genesis)

    def start_work(self, generator):
        """Start a task that must finish once the faults have stopped."""
        self._work.append((generator.__name__, self.scheduler.start_task(generator)))

    def run(self):
        """Return the coverage counters, or raise `Violation`."""
        logging.disable(logging.ERROR)
        try:
            self._run_phase(self._boot_network())
            self.scheduler.run_task(self._run_faulty_workload(), 2 * self.profile.duration_ms)
            self._run_phase(self._wait_for_recovery())
            self._check_reservations(includes_rolled_back=False)
            self._run_phase(self._probe_budgets())
            self._run_phase(self._wait_for_convergence())
            self._audit_ledgers()
        finally:
            logging.disable(logging.NOTSET)
        for node in self.network.nodes.values():
            self.counters["files set aside"] += node.disk.set_aside_count
            node.crash(closes_connections=False)
        return +self.counters

    def _run_phase(self, generator):
        if not self.scheduler.run_task(generator, RECOVERY_TIMEOUT_MS):
            tasks = Counter(name for name, future in self._work if not future.is_done)
            groups = [group.name for group in self._get_live_groups() if not group.is_converged()]
            require(
                False,
                f"P7: {generator.__name__} did not finish within {RECOVERY_TIMEOUT_MS} ms without "
                f"faults; pending tasks: {dict(tasks)}; unconverged groups: {groups}",
            )

    def _get_live_groups(self):
        return [self.coordinator, *(self.sites[name] for name in self._members)]

    def _get_coordinator_state(self):
        leader = self.coordinator.get_leader()
        return leader and leader.application.machine.state

    def _boot_network(self):
        def has_snapshot():
            state = self._get_coordinator_state()
            return state and state.is_initialized and state.datasets[DATASET].network_snapshot_id

        for group in self.groups:
            group.start()
        yield from wait_until(has_snapshot)

    def _run_faulty_workload(self):
        profile, scheduler = self.profile, self.scheduler
        self.is_faulty = True
        scheduler.start_task(self._faults.run_faults())
        scheduler.start_task(self._analysts.run_workload())
        for name, steward in self._stewards.items():
            if name in self._members:
                self.start_work(steward.run_workload())
            if profile.roster_changes or profile.rolls_back_site:
                scheduler.start_task(steward.maintain_site())
        if profile.roster_changes:
            self.start_work(self._change_rosters())
        if profile.rolls_back_site:
            group = self.random.choice(list(self.sites.values()))
            self.start_work(self._faults.roll_back_site(group))
        yield profile.duration_ms
        self.is_faulty = False
        self._faults.stop_faults()

    def _change_rosters(self):
        random, changes = self.random, self.profile.roster_changes
        for change in changes:
            yield random.uniform(0, self.profile.duration_ms / len(changes))
            members = self._members.copy()
            if change != "drop":
                members.append(self._spare_names.pop())
            dropped = None
            if change != "add" and len(members) > 1:
                dropped = self.sites[members.pop(random.randrange(len(self._members)))]
                if random.random() < 0.7:
                    dropped.is_dropped = True
                    dropped.shut_down()
                    yield random.uniform(0, 500)
            if members != self._members:
                yield from self._activate_roster(members)
                self.counters[f"roster change: {change}"] += 1
            if dropped is not None:
                dropped.is_dropped = True

    def _activate_roster(self, members):
        command, outcome = ProposeRoster(DATASET, tuple(members)), None
        while outcome is None:
            yield 50
            node = self.random.choice(self.coordinator.nodes)
            outcome = yield node.request(lambda app, resolve: app.submit(command, resolve))
        require(outcome.refusal is None, f"P8: the roster was refused: {outcome.refusal}")
        yield from wait_until(lambda: self.model.members == sorted(members))
        self._members = members

    def _is_quiescent(self):
        self._work = [(name, future) for name, future in self._work if not future.is_done]
        state = self._get_coordinator_state()
        return (
            not self._work
            and state
            and not state.requests
            and all(group.is_converged() for group in self._get_live_groups())
            and all(self._stewards[name].is_idle() for name in self._members)
        )

    def _wait_for_recovery(self):
        yield from wait_until(self._is_quiescent)

    def _wait_for_convergence(self):
        yield from wait_until(self._is_quiescent)

    def _run_concurrently(self, generators):
        results = []
        for future in [self.scheduler.start_task(generator) for generator in generators]:
            results.append((yield future))
        return results

    def _probe_budgets(self):
        """Leave one site a budget for k new counts and request more: exactly k must succeed."""
        stewards, sites = self._stewards, self.model.sites
        yield from self._run_concurrently(
            stewards[name].remove_refusal_causes() for name in self._members
        )
        if any(sites[name].is_rolled_back for name in self._members):
            # The floor of a new attempt closes the attempts that the rollback reopened.
            yield from self._compete_for_budget(PROBE_QUERIES[-1:], 100)
        fitting_count = self.random.choice([1, 1, 2, 3])
        yield from self._compete_for_budget(PROBE_QUERIES[: fitting_count + 2], fitting_count)

    def _compete_for_budget(self, queries, fitting_count):
        def set_budget(name, count):
            site = self.model.sites[name]
            total = site.get_cost(site.recorded_draws) + count * self.count_cost
            if name == tightest or total > site.total.latest or site.is_rolled_back:
                is_accepted = yield from self._stewards[name].set_budget(total)
                require(is_accepted, f"P4: {name} refused total={total}, above its true charges")

        yield from wait_until(self._is_quiescent)
        tightest = self.random.choice(self._members)
        yield from self._run_concurrently(
            set_budget(name, fitting_count + (name != tightest)) for name in self._members
        )
        submissions = yield from self._run_concurrently(
            self._analysts.request_release(ADMINISTRATOR, [query]) for query in queries
        )
        refusals = [submission.refusal for submission in submissions if submission.refusal]
        require(
            len(refusals) == max(0, len(queries) - fitting_count),
            f"P4: {fitting_count} of {len(queries)} requests fit, but these failed: {refusals}",
        )

    def _get_site_machine(self, name):
        return self.sites[name].get_leader().application.machine

    def _check_reservations(self, includes_rolled_back):
        state = self._get_coordinator_state()
        accounts = [*state.datasets[DATASET].accounts.values()]
        accounts += [a for analyst in state.analysts.values() for a in analyst.accounts.values()]
        require(not any(a.reserved for a in accounts), "P7: the coordinator keeps a reservation")
        for name in self._members:
            if includes_rolled_back or not self.model.sites[name].is_rolled_back:
                reserved = self._get_site_machine(name).state.datasets[DATASET].reserved
                require(
                    not reserved, f"P7: {name} keeps a reservation of {format_amount(reserved)}"
                )

    def _audit_ledgers(self):
        self._check_reservations(includes_rolled_back=True)
        self._analysts.check_releases_were_requested()
        state = self._get_coordinator_state()
        for name in self._members:
            self._audit_site(name, state.datasets[DATASET])
        for name, analyst in state.analysts.items():
            charged = convert_amount(sum(account.charged for account in analyst.accounts.values()))
            expected = self.model.quota_charges[name]
            require(charged == expected, f"P4: {name} was charged {charged}, expected {expected}")
        for group in self._get_live_groups():
            expected = group.history.get_records(len(group.history.entries))
            for node in group.nodes:
                records = dict(node.replica.records.scan(b""))
                require(records == expected, f"P2: the records of {node.name} diverged")

    def _audit_site(self, name, coordinator_dataset):
        site, machine = self.model.sites[name], self._get_site_machine(name)
        dataset = machine.state.datasets[DATASET]
        charged_ids = {key for key, draw in machine.ledger.scan_draws() if draw.state == "charged"}
        is_paid = site.is_rolled_back or get_draw_ids(site.sent_draws) <= charged_ids
        require(is_paid, f"P4: values left {name} without a charge")
        difference = charged_ids ^ get_draw_ids(site.recorded_draws)
        require(not difference, f"P8: {name} and the log disagree on {len(difference)} charges")
        expected = site.get_cost(site.recorded_draws)
        amounts = [dataset.charged, coordinator_dataset.accounts[name].charged]
        charged = [convert_amount(amount) for amount in amounts]
        require(charged == [expected] * 2, f"P8: ledgers of {name} say {charged}, not {expected}")
        require(dataset.charged <= dataset.total, f"P4: {name} is overspent")
        require(dataset.total == coordinator_dataset.totals[name], f"P8: totals of {name} differ")
