"""The Raft core: terms, roles, trust, and the order of syncs and messages.

Messages and clock ticks go in. Messages (`outbox`), batches to sync (`take_batch`) and a commit
index come out. The roles are in `election`, `leader` and `follower`.

A replica cannot tell that its disk is old, so it starts *recovering* unless its witness proves the
disk current. It becomes *trusted* once it holds the log through a committed entry that contains its
boot nonce: that entry was created after the boot, so it follows everything that an earlier boot
acknowledged, and no candidate that an earlier boot voted for can still win.
"""

from collections.abc import Callable
from hashlib import sha256
from random import Random

from stickystats.consensus.election import Election
from stickystats.consensus.follower import Follower
from stickystats.consensus.history import HistoryConflicts
from stickystats.consensus.leader import Leader
from stickystats.consensus.messages import (
    Acknowledgement,
    Append,
    BaseMessage,
    Boot,
    CheckedMessage,
    Checkpoint,
    Entry,
    EntryId,
    HistoryConflict,
    Message,
    PreVoteReply,
    PreVoteRequest,
    Proposal,
    ReadRequest,
    Rejection,
    TimeoutNow,
    VoteGrant,
    VoteRequest,
)
from stickystats.consensus.quorum import Quorum
from stickystats.consensus.recovery import UNKNOWN_INDEX, Recovery
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.segments import Batch

MAX_UNSYNCED_MESSAGES = 256
MIN_PAUSE_MS = 1000  # A timer that is this late shows that the whole process was paused.


def compute_rank(name: str) -> bytes:
    """Return what breaks ties between candidates; the replica with the highest is *preferred*.

    Names differ between groups, so their leaders spread evenly over the machines that they share.
    """
    return sha256(name.encode()).digest()


class Raft:
    def __init__(
        self,
        boot: Boot,
        peer_names: list[str],
        recovery: Recovery,
        settings: Settings,
        random: Random,
        now_ms: float,
    ) -> None:
        self.boot = boot
        self.name = boot.replica
        self.peer_names = peer_names
        self.settings = settings
        self.random = random
        self.quorum = Quorum(len(peer_names) + 1)
        self.now_ms = self.resume_ms = now_ms  # `resume_ms` is the end of the latest pause.
        self.outbox: list[tuple[str, Message]] = []
        self.disconnected_names: set[str] = set()
        self.slow_names: set[str] = set()  # set by `Selection`
        self.create_cold_start_command: Callable[[], bytes | None] = lambda: None
        self.ranks = {name: compute_rank(name) for name in (self.name, *peer_names)}

        self.log = recovery.log
        self.term = recovery.term
        self.vote = recovery.vote
        self.commit_index = recovery.commit_index
        self.is_trusted = recovery.is_trusted
        # An index that was committed before this replica set damaged files aside. It supports no
        # shorter log, so a group whose every copy is damaged halts instead of starting empty.
        self.required_index = recovery.required_index
        # It does support a log with an entry of a later term than this. Such a log has every
        # earlier commit, except those that a quorum override discarded and nobody can supply.
        self.required_term = recovery.required_term

        self.durable_batch = recovery.batch
        self.durable_index = self.log.last_index  # synced and recorded in the witness
        self._written_index = self.log.last_index  # synced, or in the batch in flight
        self._is_writing = False
        self._write_start_ms = self._sync_duration_ms = 0.0
        self._unsynced_messages: list[tuple[str, Message]] = []

        self.leader: Leader | None = None
        self.follower: Follower | None = None
        self.leader_name: str | None = None  # unset while the leader is suspected
        self.election = Election(self)
        self.history = HistoryConflicts(self)
        self._proposals: list[bytes] = []
        self._proposal_bytes = 0

    def get_deadline_ms(self) -> float:
        return (self.leader or self.election).deadline_ms

    def get_last_commit(self) -> EntryId:
        return self.log.get_entry_id(self.commit_index)

    def tick(self, now_ms: float) -> None:
        elapsed_ms, self.now_ms = now_ms - self.now_ms, now_ms
        overdue_ms = now_ms - (self.leader or self.election).deadline_ms
        stall_ms = overdue_ms if overdue_ms < elapsed_ms else elapsed_ms
        if stall_ms > self.settings.stall_threshold_ms:
            if stall_ms >= MIN_PAUSE_MS:
                self.resume_ms = now_ms
            if self.leader:
                self.leader.extend_timeouts(stall_ms)
            else:
                self.election.extend_timeouts(stall_ms)

    def set_connected(self, name: str, is_connected: bool) -> None:
        self.history.remove_peer(name)
        if is_connected:
            self.disconnected_names.discard(name)
            self.election.request_pre_vote(name)
            if self.leader:
                self.leader.request_round()
        else:
            self.disconnected_names.add(name)
            self.election.forget_candidate(name)
            if name == self.leader_name:
                self.leader_name = None
                self.election.record_leader_loss()

    def receive(self, sender: str, message: BaseMessage) -> None:
        if isinstance(message, CheckedMessage):
            if not self.history.accept_message(sender, message):
                return
        elif isinstance(message, HistoryConflict):
            self.history.receive_report(sender, message)
            return
        if message.term > self.term and not isinstance(message, PreVoteRequest):
            self.enter_term(message.term)
        is_current = message.term == self.term
        # In order of frequency.
        if isinstance(message, Append):
            if not is_current:
                # The term deposes the stale leader; the other fields claim nothing.
                reply = PreVoteReply(self.term, self.get_last_commit(), message.term, False, False)
                self.outbox.append((sender, reply))
            elif not self.leader:
                self.follower = self.follower or Follower(self, sender)
                self.leader_name = sender
                self.election.record_leader_contact()
                self.follower.receive_append(message)
        elif isinstance(message, (Acknowledgement, Rejection)):
            if is_current and self.leader:
                self.leader.receive_reply(sender, message)
        else:
            self._receive_other_message(sender, message, is_current)

    def _receive_other_message(self, sender: str, message: BaseMessage, is_current: bool) -> None:
        match message:
            case Proposal():
                self._receive_proposal(sender, message)
            case ReadRequest() if is_current and self.leader:
                self.leader.add_read(sender, message.request_id)
            case PreVoteRequest():
                self.election.receive_pre_vote_request(sender, message)
            case PreVoteReply():
                self.election.receive_pre_vote_reply(sender, message)
            case VoteRequest() if is_current:
                self.election.receive_vote_request(sender, message)
            case VoteGrant() if is_current:
                self.election.receive_vote_grant(sender, message)
            case TimeoutNow() if is_current and self.follower:
                self.election.start_campaign("transfer")

    def enter_term(self, term: int) -> None:
        self.term = term
        self.vote = None
        self._unsynced_messages.clear()
        self.election.cancel_campaign()
        self.election.suspicion = None
        self._leave_role()

    def become_leader(self, is_cold_start: bool = False) -> None:
        if is_cold_start and self.log.last_index and (command := self.create_cold_start_command()):
            self.log.append(Entry(self.term, command))
        self.leader = Leader(self)
        self.leader_name = self.name

    def _leave_role(self) -> None:
        if self.leader:
            self._take_proposals()  # they may rely on this replica's leadership
            self.election.postpone()
        self.leader = self.follower = self.leader_name = None

    def propose(self, command: bytes) -> None:
        is_leader = self.leader is not None
        if is_leader or self._proposal_bytes < self.settings.max_pending_proposal_bytes:
            self._proposals.append(command)
            self._proposal_bytes += len(command)

    def _receive_proposal(self, sender: str, proposal: Proposal) -> None:
        if self.leader:
            for command in proposal.commands:
                self.propose(command)
            self.leader.progress[sender].awaited_index = self.log.last_index + len(self._proposals)

    def _take_proposals(self) -> list[bytes]:
        commands, self._proposals, self._proposal_bytes = self._proposals, [], 0
        return commands

    def _forward_proposals(self, leader_name: str) -> None:
        commands: list[bytes] = []
        size_bytes = 0
        for command in self._take_proposals():
            if not commands or size_bytes + len(command) > self.settings.max_append_bytes:
                commands, size_bytes = [], 0
                self.outbox.append((leader_name, Proposal(self.term, commands)))
            commands.append(command)
            size_bytes += len(command)

    def process_inputs(self) -> None:
        """Commit and fire timers. Runs after a batch of inputs, which may hold a heartbeat."""
        if not self.leader:
            self.election.check_timeout()
        elif self.leader.check_quorum():
            self.leader.advance_commit()
        else:
            self._leave_role()

    def send_messages(self) -> None:
        if self.leader:
            if self.leader.successor is not None:
                self.leader.expire_successor()
            if self._proposals and self.leader.successor is None:
                for command in self._take_proposals():
                    self.log.append(Entry(self.term, command))
            self.leader.send_messages()
        elif self.follower:
            self.follower.send_acknowledgement()
            if self._proposals and self.leader_name is not None:
                self._forward_proposals(self.leader_name)

    def is_vote_durable(self) -> bool:
        """† A term or a vote, the replica's own included, counts only after sync and witness.

        Counterexample: B's vote for A leaves early. B restarts from a disk without that vote,
        which its witness accepts, and votes for C in the same term.
        """
        return self.durable_batch.term == self.term and self.durable_batch.vote == self.vote

    def send_after_sync(self, recipient: str, message: Message) -> None:
        if self.is_vote_durable():
            self.outbox.append((recipient, message))
        elif len(self._unsynced_messages) < MAX_UNSYNCED_MESSAGES:
            self._unsynced_messages.append((recipient, message))

    def truncate_log(self, last_index: int) -> None:
        self.log.truncate(last_index)
        self._limit_durable_index(last_index)

    def _limit_durable_index(self, index: int) -> None:
        self._written_index = min(self._written_index, index)
        self.durable_index = min(self.durable_index, index)

    def install_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Continue the log from a checkpoint that a state transfer has stored."""
        index, term = checkpoint.index, checkpoint.term
        if not self.log.contains(index, term):
            self.log.reset(index, term)
            self._limit_durable_index(self.commit_index)
        self.log.lineage.restore_checkpoint(checkpoint)
        self.commit_index = max(self.commit_index, index)
        if self.follower:
            self.follower.received_index = max(self.follower.received_index, index)
            self.follower.needs_state_transfer = False

    def take_batch(self) -> Batch | None:
        """Return what must be synced next, unless a batch is in flight."""
        log, durable_batch = self.log, self.durable_batch
        if self._is_writing or (
            self._written_index == log.last_index
            and durable_batch.term == self.term
            and durable_batch.vote == self.vote
        ):
            return None
        after_index = max(self._written_index, log.base_index)
        self._written_index = log.last_index
        self._is_writing, self._write_start_ms = True, self.now_ms
        if (
            0 < self.required_index < UNKNOWN_INDEX
            and log.get_term(self.commit_index) > self.required_term
        ):
            self.required_index = 0  # After further damage, this batch's commit index is required.
        return Batch(
            self.term,
            self.vote,
            self.commit_index,
            self.required_index,
            *log.get_suffix(after_index),
            self.required_term,
        )

    def take_sync_duration_ms(self) -> float:
        """Return the duration of the last sync, or the age of the current one if that is longer.

        A leader reports each sync once, so that one slow sync cannot depose it.
        """
        duration_ms = self._sync_duration_ms
        if self.leader:
            self._sync_duration_ms = 0
        return max(duration_ms, self.get_write_age_ms())

    def get_write_age_ms(self) -> float:
        return self.now_ms - self._write_start_ms if self._is_writing else 0

    def complete_batch(self, batch: Batch) -> None:
        """Count `batch`, which is synced and recorded in the witness."""
        self._is_writing = False
        self._sync_duration_ms = self.now_ms - self._write_start_ms
        self.durable_batch = batch
        self.durable_index = self._written_index
        if self.is_vote_durable():
            self.outbox += self._unsynced_messages
            self._unsynced_messages.clear()
            self.election.count_votes()
