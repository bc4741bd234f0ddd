"""The network's operator: changes of the first dataset's roster and schema, and confirmations."""

from stickystats.consensus.errors import DamagedState
from stickystats.coordinator.recovery.suspension import are_sites_suspended
from stickystats.coordinator.state.commands import (
    ConfirmSites,
    ExtendSchema,
    ProposeRoster,
)
from stickystats.query.schema.model import encode_schema
from tests.simulation.scheduler import require, wait_until

POLL_INTERVAL_MS = 100


class Operator:
    def __init__(self, world, dataset, spare_names):
        self._world, self._random, self._dataset = world, world.random, dataset
        self._spare_names, self._dropped_names = spare_names, []
        self._members = sorted(dataset.members)
        self._schema_count = 1
        self._proposed_site_names = set()  # Of each `ProposeRoster`, in any history of the log.

    def extend_schema(self):
        yield self._random.uniform(0, self._world.profile.duration_ms / 2)
        self._schema_count = 2

    def change_rosters(self):
        world, random, changes = self._world, self._random, self._world.profile.roster_changes
        for change in changes:
            yield random.uniform(0, world.profile.duration_ms / len(changes))
            members = self._members.copy()
            if change == "return" and self._dropped_names:
                members.append(self._dropped_names.pop())
                world.bring_online(world.sites[members[-1]])
            elif change in ("add", "replace"):
                members.append(self._spare_names.pop())
            if change in ("drop", "replace") and len(members) > 1:
                self._dropped_names.append(members.pop(random.randrange(len(self._members))))
                if random.random() < 0.7:
                    group = world.sites[self._dropped_names[-1]]
                    group.is_offline = True
                    group.shut_down()
                    yield random.uniform(0, 500)
            if members != self._members:
                self._members = sorted(members)
                yield from wait_until(lambda: self._dataset.model.members == self._members)
                self._dataset.members = self._members
                world.counters[f"roster change: {change}"] += 1

    def _get_pending_command(self, machine):
        name = self._dataset.name
        dataset = machine.state.datasets[name]
        if are_sites_suspended(machine.state):
            return ConfirmSites(())
        awaits_sites = machine.admission.gate.awaits_sites(name)
        is_due = not awaits_sites or self._has_member_without_schema(machine)
        if len(dataset.schemas) < self._schema_count and is_due:
            return ExtendSchema(encode_schema(self._world.schemas[name][1]))
        roster = machine.archive.get_roster(dataset.proposed_roster_id or dataset.roster_id)
        has_lost_change = dataset.lost_roster_id and not dataset.proposed_roster_id
        if has_lost_change and roster.site_names == self._members:
            self._check_lost_roster(machine.archive.get_roster(dataset.lost_roster_id), roster)
        if roster.site_names != self._members or has_lost_change:  # Equal sites withdraw it.
            self._proposed_site_names.add(tuple(self._members))
            return ProposeRoster(name, tuple(self._members))
        if dataset.proposed_roster_id and (cold_start := machine.state.cold_start):
            is_blocked = all(self._world.sites[it].is_offline for it in cold_start.unchecked_sites)
            return ConfirmSites(()) if is_blocked else None  # As the runbook says.
        return None

    def _check_lost_roster(self, lost, active):
        """Withdraw only a later roster with other sites, which this operator has proposed."""
        is_change = lost.version > active.version and lost.site_names != active.site_names
        is_proposed = tuple(lost.site_names) in self._proposed_site_names
        message = f"P7: the gate waits for {lost.site_names}, which is not a lost roster change"
        require(is_change and is_proposed and self._world.coordinator.rollback_count, message)
        self._world.counters["lost roster change withdrawn"] += 1

    def _has_member_without_schema(self, machine):
        """Return whether the proposed roster waits for a schema that both sides have lost."""
        name = self._dataset.name
        roster_id = machine.state.datasets[name].proposed_roster_id
        if not roster_id or machine.archive.get_roster(roster_id).site_names != self._members:
            return False
        views = filter(None, (machine.registry.get_view(site, name) for site in self._members))
        return any(item.missing_schema_digest for view in views for item in view.snapshots.values())

    def maintain_network(self):
        """Submit each change until the coordinator has it, and again if a rollback loses it."""
        coordinator = self._world.coordinator
        while True:
            yield POLL_INTERVAL_MS
            leader = coordinator.get_leader()
            command = None
            try:
                command = leader and self._get_pending_command(leader.application.machine)
            except DamagedState as error:  # The replica finds injected damage by itself.
                require(leader.disk.files.corrupt_keys, f"P2: {leader.name} diverged: {error}")
            if command:
                node = self._random.choice(coordinator.nodes)
                outcome = yield node.request(
                    lambda app, resolve, item=command: app.submit(item, resolve)
                )
                if outcome and outcome.refusal:
                    has_cause = coordinator.rollback_count or "rebooted" in outcome.refusal.detail
                    is_closed = outcome.refusal.code == "unavailable" and has_cause
                    require(is_closed, f"P8: {command} was refused: {outcome}")

    def is_idle(self):
        machine = self._world.coordinator.get_leader().application.machine
        is_active = self._dataset.model.members == self._members
        return is_active and self._get_pending_command(machine) is None
