"""One dataset of a run: its model and actors, the probe of its budgets, and its audit."""

from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.commands import Admit
from stickystats.protocol.document import expand_document
from stickystats.query.canonical.form_version import get_form_version
from stickystats.query.identity import get_draw_id, get_statistic_id
from tests.simulation.analysts import Analysts
from tests.simulation.fixtures import (
    ADMINISTRATOR,
    DATASET,
    LINEAGES,
    PROBE_QUERIES,
    convert_amount,
)
from tests.simulation.quota_model import get_quota_bounds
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
        self._has_refusal = bool(self._open_ids - open_ids - self._model.releases.keys())
        self._open_ids = open_ids
        if isinstance(getattr(entry, "command", None), Admit) and self._is_probe(entry.command):
            outcome = state.sessions[entry.origin].outcomes.get(entry.sequence)
            refusal = outcome and outcome.refusal
            self._has_refusal |= refusal is not None and refusal.code != STALE_SCHEMA

    def _is_probe(self, request):
        return request.dataset == self._dataset_name and request.definitions[0] in self._definitions

    def _get_costs(self):
        return {
            name: site.get_cost(
                {draw for draw in site.recorded_draws if draw[1] not in self._definitions}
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
            self._leave_budget(name, fitting_count, name == tightest) for name in self.members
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
        require(
            len(refusals) == len(queries) - fitting_count,
            f"P4: {fitting_count} of {len(queries)} requests fit, but these failed: {refusals}",
        )

    def _leave_budget(self, name, fitting_count, is_tightest):
        site, count = self.model.sites[name], fitting_count + (not is_tightest)
        total = site.get_cost(site.recorded_draws) + count * self._world.count_cost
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

    def audit_ledgers(self):
        """Audit every site that ever joined the dataset, dropped ones included."""
        holders = self.list_reservation_holders()
        require(not holders, f"P7: reservations remain at {holders}")
        self.analysts.check_releases_were_requested()
        self._check_releases_were_recovered()
        if self._world.profile.max_dropped_sites:
            check_pooled_repeats(self.model)
        state = self._world.get_coordinator_state()
        form_version = get_form_version(state.datasets[self.name].lineage)
        self._world.counters[f"form version: {form_version}"] += 1
        for name in state.datasets[self.name].accounts:
            self._audit_site(name, state.datasets[self.name])
        for name, analyst in state.analysts.items():
            account = analyst.accounts.get(self.name)
            charged = convert_amount(account.charged if account else 0)
            lower, upper = get_quota_bounds(self.model, name)
            is_expected = lower <= charged <= upper or self.model.has_undecided_charge
            require(is_expected, f"P4: {name} was charged {charged}, expected {lower} to {upper}")

    def _check_releases_were_recovered(self):
        machine = self._world.coordinator.get_leader().application.machine
        for release_id, (attempt, document, _) in self.model.lost_releases.items():
            release = machine.get_release(release_id)
            self._check_lost_charges(attempt)
            has_lost_draws = any(
                self.model.may_have_lost_commit(x, attempt) for x in attempt.snapshots
            )
            if has_lost_draws and not isinstance(release, Saved):
                self._world.counters["release lost by both sides"] += 1
                continue
            # A cheating coordinator's commit has no signature, and its abort denies the release.
            is_withheld = attempt.call.attempt in self.model.conflicted_numbers
            if is_withheld and not isinstance(release, Saved):
                continue
            require(
                isinstance(release, Saved),
                f"P2: the lost release of attempt {attempt.call.attempt} stays {release}",
            )
            is_equal = expand_document(machine.archive.get_document(release)) == expand_document(
                document
            )
            require(is_equal, "P2: a recovered release has other bytes")

    def _check_lost_charges(self, attempt):
        """If any site kept a lost release, each other one has its charge or asks its steward."""
        if all(self.model.may_have_lost_commit(name, attempt) for name in attempt.snapshots):
            return
        for name in attempt.snapshots:
            site = self.model.sites[name]
            # A site that has lost the dataset too asks when it joins again.
            state = self._get_site_machine(name).state
            asks_steward = site.accounted_ms > 0 or (
                state.has_lost_time and self.name not in state.datasets
            )
            excused_draws = site.unrecoverable_draws if asks_steward else set()
            is_charged = attempt.get_draws(name) <= site.recorded_draws | excused_draws
            require(is_charged, f"P4: {name} can spend the charge of a lost release again")

    def _get_draw_ids(self, draws):
        lineage = LINEAGES[self.name]
        return {get_draw_id(lineage, name, get_statistic_id(item)) for name, item in draws}

    def _audit_site(self, name, coordinator_dataset):
        site, machine = self.model.sites[name], self._get_site_machine(name)
        dataset = machine.state.datasets[self.name]
        charged_ids = {
            key
            for key, draw in machine.ledger.scan_draws()
            if (draw.state, draw.dataset) == ("charged", self.name)
        }
        payable_draws = site.opened_draws if site.is_rolled_back else site.sent_draws
        payable_draws = payable_draws - site.unrecoverable_draws
        require(
            self._get_draw_ids(payable_draws) <= charged_ids,
            f"P4: values left {name} without a charge",
        )
        difference = charged_ids ^ self._get_draw_ids(site.recorded_draws)
        require(not difference, f"P8: {name} and the log disagree on {len(difference)} charges")
        expected = site.get_cost(site.recorded_draws)
        amounts = [dataset.charged, coordinator_dataset.accounts[name].charged]
        charged = [convert_amount(amount) for amount in amounts]
        require(charged == [expected] * 2, f"P8: ledgers of {name} say {charged}, not {expected}")
        spent = site.get_cost(site.recorded_draws)
        totals = [convert_amount(dataset.total)]
        if site.is_rolled_back and name not in self.members:
            spent = site.get_cost(site.recorded_draws - (site.undecidable_draws - site.sent_draws))
            # Its total was restored or set without the lost charges, and no probe has reset it.
            totals += [change.value for change in site.total.changes]
        require(spent <= max(totals), f"P4: {name} is overspent")
        require(dataset.total == coordinator_dataset.totals[name], f"P8: totals of {name} differ")
