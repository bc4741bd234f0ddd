"""A coordinator's log that an earlier version began."""

import msgspec

from stickystats.coordinator.recovery.machine import RecoveryMachine
from stickystats.coordinator.state.commands import Publish, Refuse
from stickystats.migrations.checkpoints import read_coordinator_state
from stickystats.migrations.coordinator import commands as frozen_commands
from stickystats.migrations.protocol import messages as frozen_messages
from stickystats.protocol.state_format import encode_state
from tests.support.coordinator_log import CoordinatorLog


def freeze_value(value):
    """Return `value` with each active struct replaced by the frozen one of the same name."""
    if isinstance(value, msgspec.Struct):
        name = type(value).__name__
        frozen_type = getattr(frozen_commands, name, None) or getattr(frozen_messages, name)
        names = set(frozen_type.__struct_fields__).intersection(value.__struct_fields__)
        names.discard("protocol_version")
        fields = {name: freeze_value(getattr(value, name)) for name in names}
        return frozen_type(**fields | ({"charged_sites": ()} if isinstance(value, Refuse) else {}))
    if isinstance(value, dict):
        return {key: freeze_value(item) for key, item in value.items()}
    return type(value)(map(freeze_value, value)) if type(value) in (tuple, list) else value


class FrozenLog(CoordinatorLog):
    """It has the frozen rules of `rules_version` until `start_incarnation()`.

    Until then it accepts active and frozen entries, and `machine` is the frozen one.
    """

    protocol_version = 7

    def __init__(self, rules_version, total="1000000", has_incarnation=True):
        self._first_rules_version, self._has_incarnation = rules_version, has_incarnation
        super().__init__(total)

    def _apply_genesis(self, genesis):
        self.apply_entry(frozen_commands.Genesis(genesis, self._first_rules_version))
        if self._has_incarnation:
            self.start_incarnation(self._first_rules_version)

    @property
    def is_frozen(self):
        return self.group.protocol_version == 7

    @property
    def machine(self):
        return (self.migration.frozen_rules or self.application).machine

    def apply_entry(self, entry):
        if not self.is_frozen:
            return super().apply_entry(entry)
        self.apply_command(frozen_messages.encode(freeze_value(entry)))

    def start_incarnation(self, rules_version=None):
        """Without `rules_version`, migrate the log first."""
        if rules_version is None:
            self.migrate()
            return super().start_incarnation()
        self.apply_entry(frozen_commands.StartIncarnation(1, 0, 1, True, rules_version))
        if rules_version >= 2:
            return self.confirm_epoch()
        for site in list(self.machine.state.outdated_sites):
            self.apply_entry(frozen_commands.ConfirmView(self.machine.state.rollback_id, site, 0))

    def update_view(self, site, **changes):
        if self.is_frozen and "roster_ids" in changes:  # A steward approves transitional ones too.
            changes["roster_ids"] += tuple(self.dataset.transitional_roster_ids.values())
        super().update_view(site, **changes)

    def publish_release(self, release_id):
        if not self.is_frozen:
            return super().publish_release(release_id)
        self.apply_entry(Publish(release_id, self.requests[release_id].attempt, {}, b"x"))

    def get_api_machine(self):
        if not self.is_frozen:
            return self.machine
        state = read_coordinator_state(self.migration.serialize())
        return RecoveryMachine(self.records, encode_state(state), self.application)
