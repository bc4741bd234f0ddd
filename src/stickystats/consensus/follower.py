"""What a replica does while it follows the leader of one term: append and acknowledge."""

from typing import TYPE_CHECKING

from stickystats.consensus.lineage import compute_boot_id
from stickystats.consensus.messages import Acknowledgement, Append, Boot, EntryId, Rejection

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
        index, boot_id = message.previous_index, message.previous_boot_id
        if not log.contains_entry(EntryId(index, message.previous_term, boot_id)):
            self._reject_append(message, index, message.previous_term)
            return
        for entry in message.entries:
            index += 1
            if index <= log.last_index:
                if isinstance(entry.payload, Boot):
                    boot_id = compute_boot_id(entry.payload)
                if log.contains_entry(EntryId(index, entry.term, boot_id)):
                    continue
                if index <= raft.commit_index or log.get_term(index) == entry.term:
                    self._reject_append(message, index, entry.term)
                    return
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

    def _reject_append(self, message: Append, index: int, term: int) -> None:
        """Answer `message`, which shows that this log lacks the leader's entry at `index`."""
        raft, log = self._raft, self._raft.log
        if index <= raft.commit_index:  # Possible only after a rollback.
            raft.history.report_conflict(self.leader_name, message.last_commit, message.term)
            return
        if log.contains(index, term):
            # Two histories used this term, so none of its entries is known to be the leader's.
            raft.truncate_log(max(log.find_possible_match(index, term - 1), raft.commit_index))
            self.received_index = min(self.received_index, log.last_index)
        elif message.is_log_start and index <= log.last_index:
            raft.truncate_log(index - 1)  # Otherwise a later entry could match the checkpoint.
        self.needs_state_transfer |= message.is_log_start and index == message.previous_index
        hint_index = log.find_possible_match(index, term)
        rejection = Rejection(
            raft.term,
            raft.boot.nonce,
            raft.is_trusted,
            self._round_number,
            index,
            hint_index,
            log.get_term(hint_index),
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
