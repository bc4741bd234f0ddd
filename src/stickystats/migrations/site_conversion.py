"""What `Migrate` does at a site."""

from stickystats.consensus.interface import Group
from stickystats.migrations.entry import Migrate
from stickystats.migrations.fields import convert_struct
from stickystats.migrations.protocol.state_format import (
    LAST_RULES_VERSION,
    decode_state,
    encode_state,
)
from stickystats.migrations.site import commands, model
from stickystats.migrations.site.machine import SiteMachine
from stickystats.site.commit.participant import Participant
from stickystats.site.state.model import SiteState

REMOVED_FIELDS = {"SiteState": ("rules_version",)}


class FrozenSite:
    def __init__(self, group: Group, application: Participant, state: bytes | None) -> None:
        self._group = group
        self._application = application
        self.machine = SiteMachine(application.machine.name, application.keys, group.records, state)

    @property
    def is_initialized(self) -> bool:
        return bool(self.machine.state.key_check_value)

    def serialize(self) -> bytes:
        return encode_state(self.machine.state)

    def apply(self, command: bytes) -> None:
        self.machine.apply(commands.decode_entry(command))

    def create_migrate_entry(self) -> Migrate:
        """The entry moves the head of the audit chain, after which the marker no longer matches."""
        is_restored = self.machine.state.chain_hash == self._application.backup_chain_hash
        return Migrate(self._group.term, b"", self._application.get_time_ms(), is_restored)

    def migrate(self, entry: Migrate) -> SiteState:
        machine = self.machine
        machine.apply(commands.AdoptRules(entry.time_ms, LAST_RULES_VERSION))
        # An event, so that the coordinator gets the converted views.
        machine.audit.append_steward_event("upgrade", "", "protocol version 9")
        if entry.is_restored:
            machine.apply(
                commands.RecordRestore(entry.time_ms, "a backup was restored", entry.term)
            )
        return convert_struct(machine.state, SiteState, REMOVED_FIELDS)


def read_state(encoded: bytes) -> SiteState:
    return convert_struct(decode_state(encoded, model.SiteState), SiteState, REMOVED_FIELDS)
