"""A site's steward: rotations, retirements, drift, budgets, policies, rosters and restores."""

from math import inf

from msgspec.structs import replace

from stickystats.protocol.messages import Policy
from stickystats.protocol.roster import get_roster_id
from stickystats.site.commit.participant import LeadershipLost
from stickystats.site.state import commands
from tests.simulation.fixtures import (
    DATASET,
    SNAPSHOT_SUFFIXES,
    create_join_commands,
    create_publish_command,
    create_roster,
)
from tests.simulation.model.lost_time import (
    count_accounts,
    count_permitted_accounts,
    has_unaccounted_time,
)
from tests.simulation.model.site import Change
from tests.simulation.restore import Restore
from tests.simulation.scheduler import require
from tests.simulation.standing_approvals import check_pinned_rosters, has_standing_approval
from tests.support.policies import create_policy_command

POLL_INTERVAL_MS = 50


class Steward:
    def __init__(self, world, dataset, group):
        self._world, self._random, self._scheduler = world, world.random, world.scheduler
        self._group = group
        self._dataset = dataset.name
        self._model = dataset.model.sites[group.name]
        self._get_cost, self._unit = dataset.model.get_cost, dataset.model.unit
        self._approved_sites = set(dataset.members)
        self._approved_rosters = [create_roster(dataset.members, dataset=dataset.name)]
        self._snapshot_count = 0
        self._event_number = 0

    def run_workload(self):
        profile = self._world.profile
        action_names = (
            profile.steward_action_names + ("rotate_snapshot",) * 2 * profile.extends_schema
        )
        action_names += ("change_max_colluding",) * bool(profile.pooled_rate)
        while action_names:
            yield self._random.uniform(0, 2 * profile.steward_interval_ms)
            if not self._world.is_faulty:
                return
            yield from getattr(self, self._random.choice(action_names))()

    def call_leader(self, function):
        """Return the result of `function(participant, resolve)`, retrying on each new leader."""
        while True:
            if (leader := self._group.get_leader()) is not None:
                term, future = leader.replica.term, leader.request(function)
                while not future.is_done and self._group.get_leader() is leader:
                    if leader.replica.term != term:
                        break
                    yield 10
                if future.result is not None and not isinstance(future.result, LeadershipLost):
                    return future.result
            yield POLL_INTERVAL_MS

    def apply_command(self, command):
        """Return `True`, or the exception with which the site refused `command`."""

        def submit(site, resolve):
            def finish(error):
                self._event_number = max(self._event_number, site.machine.state.event_number)
                resolve(error or True)

            site.submit(command, finish)

        result = yield from self.call_leader(submit)
        self._world.counters[f"steward: {type(command).__name__}"] += result is True
        return result

    def submit_command(self, command, *settings):
        """Return whether the site accepted `command`, which makes the (setting, value) changes."""
        changes = [Change(value, self._scheduler.now_ms) for _, value in settings]
        for (setting, _), change in zip(settings, changes, strict=True):
            setting.changes.append(change)
        result = yield from self.apply_command(command)
        for (setting, _), change in zip(settings, changes, strict=True):
            change.may_be_lost |= result is not True and self._model.is_rolled_back
            if result is True and not change.may_be_lost:
                change.applied_ms = self._scheduler.now_ms
            elif isinstance(result, ValueError) and not self._model.is_rolled_back:
                setting.changes.remove(change)
        if result is True and changes:
            yield from self.call_leader(self._wait_for_event)
            for change in changes:
                if not change.may_be_lost:
                    change.acknowledged_ms = self._scheduler.now_ms
        return result is True

    def _wait_for_event(self, site, resolve):
        if site.reporter is None:
            return resolve(None)
        # A rollback can lose the event, and its number is then never acknowledged.
        number = (
            site.machine.state.event_number if self._model.is_rolled_back else self._event_number
        )
        site.reporter.wait_for_event(number, lambda: resolve(True))

    def rotate_snapshot(self):
        model = self._model
        self._snapshot_count += 1
        dataset = self._get_site_dataset()
        version = len(dataset.schemas) if dataset else 1
        snapshot = f"s{self._snapshot_count}{SNAPSHOT_SUFFIXES[version]}"
        model.schema_versions[snapshot], retires_previous = version, self._random.random() < 0.3
        settings = [(model.snapshot, snapshot), (model.is_drifted, False)]
        if retires_previous:
            settings += [(model.is_retired[old.value], True) for old in model.snapshot.changes]
        command = create_publish_command(
            self._group.name, snapshot, retires_previous, self._dataset, version
        )
        return (yield from self.submit_command(command, *settings))

    def retire_snapshot(self):
        snapshot = self._random.choice(self._model.snapshot.changes).value
        command = commands.RetireSnapshot(self._dataset, snapshot)
        yield from self.submit_command(command, (self._model.is_retired[snapshot], True))

    def rebind_snapshot(self):
        """Publish other rows under a bound snapshot id, which the site must refuse."""
        command = create_publish_command(self._group.name, "s0", dataset=self._dataset)
        command = replace(command, fingerprint=bytes(32))
        if not self._group.is_added:
            is_accepted = yield from self.submit_command(command)
            require(not is_accepted, f"P5: {self._group.name} bound s0 to other rows")
            self._world.counters["rebinding refused"] += 1

    def toggle_drift(self):
        model, group, now_ms = self._model, self._group, self._scheduler.now_ms
        if self._dataset != DATASET:
            return
        group.changed_sources ^= {model.snapshot.latest}
        is_drifted = model.snapshot.latest in group.changed_sources
        model.is_drifted.changes.append(Change(is_drifted, now_ms, now_ms))
        yield 0

    def edit_export(self):
        return self._group.exports.edit_export()

    def change_budget(self):
        margin = self._random.choice([-1, 0, 0, 1, 2, 5]) * self._world.count_cost
        yield from self.set_budget(max(self._get_cost(self._model.charged_draws) + margin, 0))

    def set_budget(self, total):
        model = self._model
        command = commands.SetBudget(self._dataset, self._unit, f"{total:f}")
        spent, start_ms = self._get_cost(model.charged_draws), self._scheduler.now_ms
        is_accepted = yield from self.submit_command(command, (model.total, total))
        is_safe = not is_accepted or total >= spent or not model.is_complete(start_ms)
        require(is_safe, f"P4: {self._group.name} accepted total={total} with {spent} charged")
        self._world.counters["total refused"] += not is_accepted
        return is_accepted

    def change_policy(self):
        cost = self._world.count_cost
        policies = [
            Policy(),
            Policy(),
            Policy(is_paused=True),
            Policy(forbidden_columns=("smoker",)),
            Policy(statistic_cap=f"{cost:f}"),
            Policy(period_cap=f"{3 * cost:f}", period_days=1),
        ]
        yield from self.set_policy(self._random.choice(policies))

    def change_max_colluding(self):
        """Until the command returns, it can also refer to a roster that is approved meanwhile."""
        number, trusted_sites = self._random.choice(["none", 0, 0, 0, 1, 1]), set(self._world.sites)
        command = commands.UpdatePolicy(self._dataset, pooled_max_colluding=number)
        value = None if number == "none" else (number, trusted_sites)
        yield from self.submit_command(command, (self._model.pooled, value))
        trusted_sites &= self._approved_sites

    def set_policy(self, policy):
        command = create_policy_command(self._dataset, policy, previously_forbidden=["smoker"])
        return (yield from self.submit_command(command, (self._model.policy, policy)))

    def remove_refusal_causes(self):
        model = self._model
        if model.is_rolled_back or any(change.value for change in model.is_drifted.changes):
            while not (yield from self.rotate_snapshot()):
                yield POLL_INTERVAL_MS
        if model.is_rolled_back or model.policy.latest != Policy():
            yield from self.set_policy(Policy())

    def _get_site_dataset(self):
        leader = self._group.get_leader()
        return leader and leader.application.machine.state.datasets.get(self._dataset)

    def _get_pending_commands(self):
        """Return the commands that approve the coordinator's offer; `None` if there is none yet."""
        leader, name = self._group.get_leader(), self._group.name
        if leader is None or leader.application.reporter.offers is None:
            return None
        offer = leader.application.reporter.offers.get(self._dataset)
        dataset = self._get_site_dataset()
        for roster in offer.rosters if offer else ():
            if name not in roster.site_names:
                continue
            if dataset is None or not dataset.snapshots:
                total = self._model.total.changes[0].value
                create, publish = create_join_commands(
                    name, roster, offer.unit, total, self._world.schemas
                )
                return create, *self._group.exports.list_policy_commands([create]), publish
            if get_roster_id(roster) not in dataset.roster_versions:
                if has_standing_approval(leader.application.machine, roster):
                    return None
                return [commands.PinRoster(self._dataset, roster)]
        if offer and len(offer.schemas) > len(dataset.schemas):
            return [commands.ApproveSchemas(self._dataset, offer.schemas)]
        return []

    def maintain_site(self):
        """Approve each offer, and restore the ledger after each detected rollback."""
        while True:
            yield 2 * POLL_INTERVAL_MS
            if self._get_missing_position():
                require(self._model.is_rolled_back, f"P7: {self._group.name} stopped serving")
                if self._dataset == DATASET:  # One restore covers every dataset.
                    for model in self._world.models.values():
                        model.sites[self._group.name].restore_started_ms = model.now_ms
                    yield from Restore(self._world, self).run()
                    self._world.start_repair(self.repair_coordinator(), self._group)
                continue
            if self._has_unaccounted_time():
                yield from self._account_for_lost_time()
            self._check_pinned_rosters()
            for command in self._get_pending_commands() or ():
                if roster := getattr(command, "roster", None):
                    self._approved_rosters.append(roster)
                    self._approved_sites.update(roster.site_names)
                if isinstance(command, commands.PublishSnapshot):
                    change = Change(command.snapshot, self._scheduler.now_ms)
                    self._model.snapshot.changes.append(change)
                yield from self.submit_command(command)
                if isinstance(command, commands.CreateDataset) and self._world.profile.pooled_rate:
                    self._world.start_work(self.change_max_colluding(), self._group)

    def _check_pinned_rosters(self):
        if self._world.profile.max_dropped_sites and (dataset := self._get_site_dataset()):
            machine = self._group.get_leader().application.machine
            check_pinned_rosters(self._world, machine, dataset, self._approved_rosters)

    def _has_unaccounted_time(self):
        is_shown = (dataset := self._get_site_dataset()) and dataset.has_unaccounted_time
        # A new leader may have yet to apply this steward's account.
        return is_shown and has_unaccounted_time(self._group, self._dataset)

    def _account_for_lost_time(self):
        group, model = self._group, self._model
        has_cause = count_accounts(group, self._dataset) < count_permitted_accounts(group)
        require(has_cause, f"P7: {group.name} asks for an account without cause")
        model.accounted_ms = inf
        command = commands.AccountForLostTime(self._dataset, self._unit, "0")
        yield from self.apply_command(command)  # A pending restore refuses it.
        model.accounted_ms = self._scheduler.now_ms

    def request_repairs(self):
        """Such a repair runs beside open attempts, which an epoch's repair rarely does."""
        while self._world.is_faulty:
            yield self._random.expovariate(1 / self._world.profile.repair_interval_ms)
            yield from self.repair_coordinator()
            self._world.counters["repair requested"] += 1

    def repair_coordinator(self):
        return Restore(self._world, self).recover_history()

    def _get_missing_position(self):
        leader = self._group.get_leader()
        return leader and leader.application.machine.state.missing_position

    def is_idle(self):
        """Return whether the site has passed the rollback check and has approved every offer."""
        if self._get_pending_commands() != [] or self._get_missing_position():
            return False
        site = self._group.get_leader().application
        if self._has_unaccounted_time():
            return False
        position = site.reporter.acknowledgement.position
        logged = self._world.get_coordinator_state().sites[self._group.name]
        is_reported = logged.event_number >= site.machine.state.event_number
        return is_reported and (position is None or not site.machine.audit.is_missing(position))
