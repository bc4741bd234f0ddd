"""What `Migrate` does at a site."""

from itertools import islice

import msgspec

from stickystats.consensus.interface import Group
from stickystats.migrations.entry import Migrate
from stickystats.migrations.fields import convert_struct
from stickystats.migrations.protocol.state_format import (
    LAST_RULES_VERSION,
    decode_state,
    encode_state,
)
from stickystats.migrations.site import commands, model
from stickystats.migrations.site.audit import decode_audit_event
from stickystats.migrations.site.machine import SiteMachine
from stickystats.site.commit.participant import Participant
from stickystats.site.state.ledger import COMMIT_PREFIX
from stickystats.site.state.model import SiteState
from stickystats.site.state.recovery.releases import LOST_VOTE_PREFIX, RESTORED_KIND

EVENTS_PER_ENTRY = 4096
INDEX_CURSOR_KEY = b"migration"  # The sequence of the next audit event to index.

REMOVED_FIELDS = {
    "SiteState": ("cold_start_sequence", "epoch_attempts", "rules_version"),
    "Attempt": ("commit_sequence", "is_charge_inherited", "is_unpublished", "vote_sequence"),
    "Dataset": (
        "closed_ranges",
        "in_doubt_draws",
        "in_doubt_payers",
        "in_doubt_refusals",
        "in_doubt_releases",
    ),
}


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

    def migrate(self, entry: Migrate) -> SiteState | None:
        machine = self.machine
        if not self._index_commits(EVENTS_PER_ENTRY):
            return None
        machine.apply(commands.AdoptRules(entry.time_ms, LAST_RULES_VERSION))
        # An event, so that the coordinator gets the converted views.
        machine.audit.append_steward_event("upgrade", "", "protocol version 9")
        if entry.is_restored:
            machine.apply(
                commands.RecordRestore(entry.time_ms, "a backup was restored", entry.term)
            )
        awaited_snapshots = {name: self._charge_doubts(name) for name in machine.state.datasets}
        self._index_commits(None)
        state = convert_struct(machine.state, SiteState, REMOVED_FIELDS)
        for name, dataset in state.datasets.items():
            dataset.awaited_snapshots = awaited_snapshots[name]
            dataset.raise_question_floor()  # No settlement or successor will end an attempt.
        return state

    def _index_commits(self, max_event_count: int | None) -> bool:
        """Index each release's commit, or else its restore. Return False if more events remain."""
        records = self._group.records
        start_sequence = int.from_bytes(records.get(INDEX_CURSOR_KEY) or b"")
        events = list(islice(self.machine.audit.scan(start_sequence), max_event_count))
        for sequence, _, encoded in events:
            event = decode_audit_event(encoded)
            key = COMMIT_PREFIX + event.release_id
            if event.kind == "commit" or (event.kind == RESTORED_KIND and not records.get(key)):
                records.put(key, sequence.to_bytes(8))
        if events:
            records.put(INDEX_CURSOR_KEY, (events[-1][0] + 1).to_bytes(8))
        return len(events) != max_event_count

    def _charge_doubts(self, name: str) -> dict[int, str]:
        """Charge the attempts in doubt, which are decided. Return `Dataset.awaited_snapshots`."""
        dataset, doubts = self.machine.state.datasets[name], self.machine.ledger.doubts
        awaited_snapshots = {}
        for number in list(dataset.in_doubt_releases):
            encoded = dataset.in_doubt_releases[number]
            release = msgspec.msgpack.decode(encoded, type=commands.RestoreCharges)
            if release.origin is not None and number not in dataset.attempts:
                awaited_snapshots[number] = release.snapshot
                key = LOST_VOTE_PREFIX + release.origin.release_id
                self._group.records.put(key, number.to_bytes(8))
            doubts.restore_closed_release(dataset, number)
        for number in list(dataset.in_doubt_draws):
            doubts.resolve_doubt(name, number, "closed_without_call")
        return awaited_snapshots


def read_state(encoded: bytes) -> SiteState:
    return convert_struct(decode_state(encoded, model.SiteState), SiteState, REMOVED_FIELDS)
