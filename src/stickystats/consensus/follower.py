"""What a replica does while it follows the leader of one term: append and acknowledge."""

from typing import TYPE_CHECKING

from stickystats.consensus.errors import DivergedState
from stickystats.consensus.lineage import UNKNOWN_BOOT_ID, compute_boot_id
from stickystats.consensus.messages import Acknowledgement, Append, Boot, LineageAppend, Rejection

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft


class Follower:
    def __init__(self, raft: "Raft", leader_name: str) -> None:
        self._raft = raft
        self.leader_name = leader_name
        self.received_index = 0  # the log is known to equal the leader's through this index
        self.needs_state_transfer = False
        self._leader_commit_index = 0
        self._round_number = 0
        self._last_acknowledged = (0, 0, raft.is_trusted)

    def receive_append(self, message: Append) -> None:
        raft, log = self._raft, self._raft.log
        if message.round_number > self._round_number:
            self._round_number = message.round_number
        index = message.previous_index
        boot_id = UNKNOWN_BOOT_ID
        if isinstance(message, LineageAppend):
            boot_id = message.previous_boot_id
        if not self._has_entry(index, message.previous_term, boot_id):
            self._reject_append(message)
            return
        for entry in message.entries:
            index += 1
            if index <= log.last_index:
                if isinstance(entry.payload, Boot):
                    boot_id = compute_boot_id(entry.payload)
                if self._has_entry(index, entry.term, boot_id):
                    continue
                raft.truncate_log(index - 1)
            log.append(entry)
        if index > self.received_index:
            self.received_index, self.needs_state_transfer = index, False
        elif message.is_log_start:
            self.needs_state_transfer = False
        self.advance_commit(message.commit_index)

    def advance_commit(self, leader_commit_index: int) -> None:
        self._leader_commit_index = max(self._leader_commit_index, leader_commit_index)
        index = min(self._leader_commit_index, self.received_index)
        self._raft.commit_index = max(self._raft.commit_index, index)

    def _has_entry(self, index: int, term: int, boot_id: int) -> bool:
        log = self._raft.log
        is_present = term <= log.base_term if index < log.base_index else log.contains(index, term)
        if not is_present and index <= self._raft.commit_index:
            # Possible only after a rollback.
            raise DivergedState(f"committed entry {index} differs from the leader's (term {term})")
        if is_present and log.lineage.conflicts_with(index, boot_id):
            raise DivergedState(
                f"entry {index} (term {term}) has another history than the leader's"
            )
        return is_present

    def _reject_append(self, message: Append) -> None:
        raft = self._raft
        self.needs_state_transfer |= message.is_log_start
        hint_index = raft.log.find_possible_match(message.previous_index, message.previous_term)
        rejection = Rejection(
            raft.term,
            raft.boot.nonce,
            raft.is_trusted,
            self._round_number,
            message.previous_index,
            hint_index,
            raft.log.get_term(hint_index),
        )
        raft.send_after_sync(self.leader_name, rejection)

    def send_acknowledgement(self) -> None:
        """Send one cumulative acknowledgement if it tells the leader something new.

        † An append counts only after its sync and its witness write.

        Counterexample: B acknowledges x early and A commits it. B restarts from a disk without x,
        which its witness accepts, and B and C elect a leader that lacks x.
        """
        raft = self._raft
        durable_index = min(self.received_index, raft.durable_index)
        acknowledged = (self._round_number, durable_index, raft.is_trusted)
        if acknowledged != self._last_acknowledged:
            self._last_acknowledged = acknowledged
            message = Acknowledgement(
                raft.term,
                raft.boot.nonce,
                raft.is_trusted,
                self._round_number,
                self.received_index,
                durable_index,
            )
            raft.send_after_sync(self.leader_name, message)
