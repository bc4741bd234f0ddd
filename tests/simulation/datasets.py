"""One dataset of a run: its model and actors, the probe of its budgets, and its audit."""

from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.coordinator.state.archive import Unpublished
from stickystats.coordinator.state.commands import Admit
from stickystats.query.canonical.form_version import get_form_version
from tests.simulation.analysts import Analysts
from tests.simulation.fixtures import (
    ADMINISTRATOR,
    DATASET,
    PROBE_QUERIES,
)
from tests.simulation.model import answers, charges, limits, outcomes
from tests.simulation.scheduler import require, wait_until
from tests.simulation.standing_approvals import check_pooled_repeats
from tests.simulation.stewards import Steward


class CompetingCharges:
    """Each site's cost without the budget probe's draws, up to the probe's first refusal.

    The order is that of the coordinator's log. A later charge cannot have caused that refusal.
    """

    def __init__(self, dataset_name, model):
        self._dataset_name, self._model = dataset_name, model
        self._definitions = {query.definition for query in PROBE_QUERIES}
        self._open_ids = set()
        self._has_refusal = False
        self.costs = self._get_costs()

    def inspect_entry(self, entry, state):
        if self._has_refusal:
            return
        # First, because the entry that records a charge also refuses the requests that waited.
        self.costs = self._get_costs()
        open_ids = {key for key, request in state.requests.items() if self._is_probe(request)}
        self._has_refusal = bool(self._open_ids - open_ids - self._model.log.releases.keys())
        self._open_ids = open_ids
        if isinstance(getattr(entry, "command", None), Admit) and self._is_probe(entry.command):
            outcome = state.sessions[entry.origin].outcomes.get(entry.sequence)
            refusal = outcome and outcome.refusal
            self._has_refusal |= refusal is not None and refusal.code != STALE_SCHEMA

    def _is_probe(self, request):
        return request.dataset == self._dataset_name and request.definitions[0] in self._definitions

    def _get_costs(self):
        return {
            name: max(
                self._model.get_cost(draw for draw in draws if draw[1] not in self._definitions)
                for draws in (self._model.get_logged_draws(name), site.charged_draws)
            )
            for name, site in self._model.sites.items()
        }


class DatasetRun:
    def __init__(self, world, name, members):
        self._world = world
        self.name = name
        self.model = world.models[name]
        self.members = members  # The roster that the operator last saw active.
        self.stewards = {site: Steward(world, self, group) for site, group in world.sites.items()}
        self.analysts = Analysts(world, self)

    @property
    def is_offline(self):
        """Return whether the roster needs an offline site. Only the first dataset drops it."""
        sites = self._world.sites
        return self.name != DATASET and any(sites[name].is_offline for name in self.members)

    def probe_budgets(self):
        """Leave one site a budget for k new counts and request more: exactly k must succeed."""
        world = self._world
        yield from world.run_concurrently(
            self.stewards[name].remove_refusal_causes() for name in self.members
        )
        yield from wait_until(world.is_quiescent)
        fitting_count, tightest = (
            world.random.choice([1, 1, 2, 3]),
            world.random.choice(self.members),
        )
        competitors = CompetingCharges(self.name, self.model)
        initial_costs, self.model.on_entry = competitors.costs, competitors.inspect_entry
        yield from world.run_concurrently(
            self._leave_budget(name, initial_costs[name], fitting_count, name == tightest)
            for name in self.members
        )
        queries = PROBE_QUERIES[: fitting_count + 2]
        submissions = yield from world.run_concurrently(
            self.analysts.request_release(ADMINISTRATOR, [query]) for query in queries
        )
        refusals = [submission.refusal for submission in submissions if submission.refusal]
        # A delayed copy of an abandoned request can compete. Its charges leave less for the probe.
        self.model.on_entry = None
        for name in self.members:
            if (cost := competitors.costs[name]) > initial_costs[name]:
                world.counters["probe had a competitor"] += 1
                remaining = self.model.sites[name].total.latest - cost
                fitting_count = min(fitting_count, remaining // world.count_cost)
        published_count = len(queries) - len(refusals)
        is_cheated = any(limits.has_unrecorded_charges(self.model, name) for name in self.members)
        require(
            published_count == fitting_count or (published_count < fitting_count and is_cheated),
            f"P4: {fitting_count} of {len(queries)} requests fit, but these failed: {refusals}",
        )

    def _leave_budget(self, name, charged, fitting_count, is_tightest):
        site, count = self.model.sites[name], fitting_count + (not is_tightest)
        total = charged + count * self._world.count_cost
        if is_tightest or total > site.total.latest or site.is_rolled_back:
            is_accepted = yield from self.stewards[name].set_budget(total)
            require(is_accepted, f"P4: {name} refused total={total}, above its true charges")

    def _get_site_machine(self, name):
        return self._world.sites[name].get_leader().application.machine

    def list_reservation_holders(self):
        state = self._world.get_coordinator_state()
        accounts = state.datasets[self.name].accounts
        quotas = {name: item.accounts.get(self.name) for name, item in state.analysts.items()}
        holders = [
            f"the coordinator, for {name}"
            for name, account in (accounts | quotas).items()
            if account and account.reserved
        ]
        for name in accounts:
            dataset = self._get_site_machine(name).state.datasets.get(self.name)
            holders += [name] if dataset and dataset.reserved else []
        return holders

    def is_settled(self):
        """Return whether no reservation remains, and no document that a site can supply."""
        machine = self._world.coordinator.get_leader().application.machine
        return not self.list_reservation_holders() and not any(
            isinstance(machine.get_release(release_id), Unpublished)
            for release_id in outcomes.list_missing_documents(self.model)
            if release_id not in self.model.refused_repeat_ids
        )

    def audit_ledgers(self):
        """Audit every site that ever joined the dataset, dropped ones included."""
        answers.audit_requests(self.model)
        outcomes.audit_documents(self.model)
        if self._world.profile.max_dropped_sites:
            check_pooled_repeats(self.model)
        dataset = self._world.get_coordinator_state().datasets[self.name]
        self._world.counters[f"form version: {get_form_version(dataset.lineage)}"] += 1
        for name in dataset.accounts:
            charges.audit_site(self.model, name)
            total = self._get_site_machine(name).state.datasets[self.name].total
            require(total == dataset.totals[name], f"P8: totals of {name} differ")
