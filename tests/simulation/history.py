"""The consensus checks of one group: one leader per term, one log, one state per index."""

from typing import NamedTuple

from stickystats.consensus.storage.witness import decode_witness
from tests.simulation.scheduler import require


class AppliedEntry(NamedTuple):
    entry: object
    state: bytes
    writes: list


class History:
    def __init__(self, name, nodes, on_command):
        """`on_command` receives each command once, with the first application to apply it."""
        self._name = name
        self._nodes = nodes
        self._on_command = on_command
        self.entries = []
        self._leaders = {}
        self._retired_witnesses = {}
        self._restored_positions = set()  # Committed, but not yet applied, at a restored backup.
        self.diverged_names = set()  # Replicas that may hold entries which an override discarded.
        self._discarded_term = 0  # The highest term of such an entry.

    def attach_replica(self, replica):
        """Check the state that `replica` booted with, and all that it applies or installs later."""
        machine, records = replica.machine, replica.records
        apply_entry, put, writes = machine.apply_entry, records.put, []
        restore_checkpoint = machine.restore_checkpoint

        def put_recorded(key, value):
            writes.append((key, value))
            put(key, value)

        def apply_checked(entry):
            apply_entry(entry)
            applied = AppliedEntry(entry, replica.application.serialize(), writes.copy())
            writes.clear()
            self._check_entry(replica, applied)

        def restore_checked(checkpoint):
            restore_checkpoint(checkpoint)
            self._check_restored_state(replica)

        records.put, machine.apply_entry = put_recorded, apply_checked
        machine.restore_checkpoint = restore_checked
        self._check_restored_state(replica)

    def get_records(self, index):
        return {key: value for entry in self.entries[:index] for key, value in entry.writes}

    def may_be_discarded(self, replica):
        is_old = replica.machine.applied_term <= self._discarded_term
        return is_old and replica.raft.name in self.diverged_names

    def _check_restored_state(self, replica):
        name, index = replica.raft.name, replica.machine.applied_index
        if not index or self.may_be_discarded(replica):
            return
        require(index <= len(self.entries), f"P2: {name} restored the unapplied index {index}")
        is_equal = replica.application.serialize() == self.entries[index - 1].state
        require(is_equal, f"P2: {name} restored another state at index {index}")
        rows = next(node for node in self._nodes if node.name == name).disk.files.rows
        is_equal = {key: row.value for key, row in rows.items()} == self.get_records(index)
        require(is_equal, f"P2: {name} restored other records at index {index}")

    def _check_entry(self, replica, applied):
        name, index = replica.raft.name, replica.machine.applied_index
        if self.may_be_discarded(replica):
            return
        if index <= len(self.entries):
            expected = self.entries[index - 1]
            if applied != expected:
                field = next(
                    f for f in applied._fields if getattr(applied, f) != getattr(expected, f)
                )
                require(False, f"P2: the {field} at index {index} of {name} diverged")
            return
        position = (applied.entry.term, index)
        require(
            position in self._restored_positions or self._is_witnessed(position),
            f"P2: {name} applied index {index} before a majority had synced and witnessed it",
        )
        self.entries.append(applied)
        if isinstance(applied.entry.payload, bytes):
            self._on_command(replica.application, applied.entry.payload)

    def check_leader(self, raft):
        """Return whether `raft`, which leads, has just been elected."""
        boot = self._leaders.get(raft.term)
        if boot is not None:
            require(boot == raft.boot, f"P2: {self._name} has two leaders in term {raft.term}")
            return False
        self._leaders[raft.term] = raft.boot
        require(
            self._is_on_majority(lambda witness: witness.term >= raft.term),
            f"P2: {raft.name} won term {raft.term} before a majority had witnessed its vote",
        )
        index = len(self.entries)
        if index > raft.log.base_index and (term := self.entries[-1].entry.term) < raft.term:
            has_entry = raft.log.contains(index, term)
            require(has_entry, f"P2: the new leader {raft.name} lacks the applied index {index}")
        return True

    def retire_witness(self, node):
        """Keep the witness of a boot that has ended: its acknowledgements may be in flight."""
        if witness := decode_witness(node.disk.witness):
            self._retired_witnesses.setdefault(node.name, []).append(witness)

    def list_unapplied_commits(self):
        """Return the (term, index) of each entry that is committed, and that nobody has applied."""
        positions = {
            (raft.log.get_term(index), index)
            for raft in (node.replica.raft for node in self._nodes if node.replica)
            for index in range(
                max(len(self.entries), raft.log.base_index) + 1, raft.commit_index + 1
            )
        }
        return set(filter(self._is_witnessed, positions)) | self._restored_positions

    def _is_witnessed(self, position):
        return self._is_on_majority(lambda witness: witness.last_position >= position)

    def _is_on_majority(self, is_recorded):
        count = 0
        for node in self._nodes:
            witness = decode_witness(node.disk.witness)
            count += bool(witness and is_recorded(witness)) or any(
                map(is_recorded, self._retired_witnesses.get(node.name, ()))
            )
        return count > len(self._nodes) // 2

    def roll_back(self, index, unapplied_commits):
        """Every disk of the group returns to a time at which `index` was the last applied one."""
        del self.entries[index:]
        self._restored_positions = unapplied_commits
        self._discarded_term = max([self._discarded_term, *self._leaders])
        self.diverged_names = set()
        self._leaders.clear()
        self._retired_witnesses.clear()
