"""Checks that an entry's result depends on the replicated state and the entry alone."""

from contextlib import suppress

from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.state.model import Refused
from stickystats.migrations.entry import encode_migrate
from stickystats.migrations.replay import LogMigration
from stickystats.protocol.messages import COORDINATOR_GROUP
from stickystats.site.commit.participant import Participant
from stickystats.versions import MAX_PROTOCOL_VERSION
from tests.simulation.direct import DirectGroup
from tests.simulation.fixtures import (
    ADMINISTRATOR,
    PROBE_QUERIES,
    create_admit_command,
    get_site_keys,
)
from tests.simulation.scheduler import require


class Replayer:
    """A follower of group `name` that serves no read.

    With an earlier `protocol_version`, it applies the frozen rules until `migrate`.
    """

    protocol_version = MAX_PROTOCOL_VERSION

    def __init__(self, name, protocol_version=None):
        def create_application(group):
            if name == COORDINATOR_GROUP:
                return Coordinator(group, b"", (), None, int)
            return Participant(group, name, get_site_keys(name), (), None, int)

        group = self.group = DirectGroup(create_application)
        group.protocol_version = protocol_version or self.protocol_version
        self.application, self.records = group.application, group.records
        self.application.set_leadership(False)
        role = "coordinator" if name == COORDINATOR_GROUP else "site"
        self.migration = LogMigration(group, self.application, role)
        self.records.put = self._put_record
        self._writes = []

    def _put_record(self, key, value):
        self._writes.append((key, value))
        self.records[key] = value

    def apply_command(self, command):
        """Return the (key, value) pairs that it writes."""
        self._writes = []
        self.migration.apply(command)
        return self._writes

    def migrate(self):
        self.group.protocol_version = MAX_PROTOCOL_VERSION
        while (rules := self.migration.frozen_rules) is not None:
            self.apply_command(encode_migrate(rules.create_migrate_entry()))


def check_replay(name, entries):
    """Apply each entry after a restart from a checkpoint, so with empty caches and new indexes."""
    replayer = Replayer(name)
    for index, (entry, state, writes) in enumerate(entries, 1):
        if isinstance(entry.payload, bytes):
            result = (replayer.apply_command(entry.payload), replayer.application.serialize())
            require(result == (writes, state), f"P2: {name} diverges if it restarts at {index}")
            replayer.application.restore(state)


def serve_reads(machine):
    """Read what the API reads for datasets, quotas and estimates. That fills every cache."""
    admission = machine.admission
    for name, dataset in machine.state.datasets.items():
        admission.mechanisms.get_max_colluding(dataset.roster_id)
        admission.ledger.quotas.get_default_total(name)
        for analyst in machine.state.analysts:
            admission.ledger.quotas.get_pending_amount(analyst, name)
        if dataset.network_snapshot_id is not None:
            command = create_admit_command(ADMINISTRATOR, PROBE_QUERIES[:1], dataset=name)
            request = admission.create_request(command, dataset.network_snapshot_id)
            admission.policies.find_refusals(command, request)
            with suppress(Refused):
                admission.check_budgets(request, admission.ledger.get_demand(request))
