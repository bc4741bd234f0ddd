"""What a replica does during one term of leadership: replicate, commit and confirm reads."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, NamedTuple

from stickystats.consensus.fanout import Fanout
from stickystats.consensus.messages import (
    Acknowledgement,
    Append,
    Boot,
    Entry,
    ReadReply,
    Rejection,
    TimeoutNow,
)

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft


@dataclass(slots=True)
class Progress:
    """What the leader knows about one boot of one follower."""

    sent_index: int
    nonce: bytes | None = None
    is_probing: bool = False  # no entries are sent until the follower confirms `sent_index`
    is_trusted: bool = False
    is_nonce_proposed: bool = False
    match_index: int = 0
    trusted_match_index: int = 0
    round_number: int = 0
    trusted_round_number: int = 0
    sent_round_number: int = 0
    sent_commit_index: int = 0
    awaited_index: int = 0  # the follower waits for this index to commit


class PendingRead(NamedTuple):
    request_id: bytes
    round_number: int


class Leader:
    def __init__(self, raft: "Raft") -> None:
        self._raft = raft
        self.progress = {name: Progress(raft.log.last_index) for name in raft.peer_names}
        self._fanout = Fanout(raft, self.progress)
        # Entries of earlier terms commit only under an entry of this term.
        raft.log.append(Entry(raft.term, raft.boot))
        self.first_index = raft.log.last_index
        self._round_number = 0
        self._is_round_due = True
        self.deadline_ms = self.heartbeat_deadline_ms = raft.now_ms
        self._checked_round_number = 1
        self._quorum_deadline_ms = raft.now_ms + 2 * raft.settings.election_timeout_ms
        self.reads: dict[str, PendingRead] = {}
        self.successor: str | None = None
        self._successor_deadline_ms = 0.0
        self._is_successor_notified = False

    def request_round(self) -> None:
        self._is_round_due = True

    def receive_reply(self, sender: str, reply: Acknowledgement | Rejection) -> None:
        progress = self._get_progress(sender, reply.nonce)
        progress.is_trusted |= reply.is_trusted
        if reply.round_number > progress.round_number:
            progress.round_number = reply.round_number
        if reply.is_trusted and reply.round_number > progress.trusted_round_number:
            progress.trusted_round_number = reply.round_number
        if not progress.is_trusted and not progress.is_nonce_proposed:
            progress.is_nonce_proposed = True
            self._raft.log.append(Entry(self._raft.term, Boot(sender, reply.nonce)))
            progress.awaited_index = self._raft.log.last_index
        if isinstance(reply, Acknowledgement):
            self.record_match(progress, reply)
            if reply.received_index >= progress.sent_index:
                progress.sent_index = reply.received_index
                progress.is_probing = False
        elif reply.rejected_index > progress.match_index:
            index = self._raft.log.find_possible_match(reply.hint_index, reply.hint_term)
            index = max(index, progress.match_index)
            if index < progress.sent_index or not progress.is_probing:
                progress.sent_index = index
                progress.is_probing = True
                self._is_round_due = True

    def _get_progress(self, sender: str, nonce: bytes) -> Progress:
        """Return the progress of one boot of `sender`: a new nonce resets it.

        Otherwise the leader never resends the entries that an emptied follower had acknowledged.
        """
        progress = self.progress[sender]
        if progress.nonce not in (None, nonce):
            progress = self.progress[sender] = Progress(self._raft.log.last_index)
            self._is_round_due = True
        progress.nonce = nonce
        return progress

    def record_match(self, progress: Progress, reply: Acknowledgement) -> None:
        """† Keep the trusted and the overall match index apart.

        Counterexample: B votes for C in term 2, loses its disk, and acknowledges x from A, the
        leader of term 1. If that index counts as trusted, A commits x, and C overwrites it.
        """
        progress.match_index = max(progress.match_index, reply.durable_index)
        if reply.is_trusted:
            progress.trusted_match_index = max(progress.trusted_match_index, reply.durable_index)

    def advance_commit(self) -> None:
        """† The leader's own append counts only after its sync and its witness write.

        Counterexample: A counts x early and commits it with B. A restarts from a disk without x,
        which its witness accepts, and A and C elect a leader that lacks x.
        """
        raft = self._raft
        if raft.commit_index == raft.log.last_index:
            return
        own_index = raft.durable_index
        indexes = [own_index]
        trusted_indexes = [own_index if raft.is_trusted else 0]
        for progress in self.progress.values():
            indexes.append(progress.match_index)
            trusted_indexes.append(progress.trusted_match_index)
        index = raft.quorum.get_index(trusted_indexes, indexes)
        if index >= self.first_index and index > raft.commit_index:
            raft.commit_index = index

    def add_read(self, requester: str, request_id: bytes) -> None:
        read = self.reads.get(requester)
        if read is None or read.request_id != request_id:
            read = self.reads[requester] = PendingRead(request_id, self._round_number + 1)
            self._is_round_due |= not self._is_round_confirmed(read.round_number, requester)

    def take_confirmed_reads(self) -> list[tuple[str, ReadReply]]:
        raft = self._raft
        if not self.reads or raft.commit_index < self.first_index:
            return []
        replies = [
            (requester, ReadReply(raft.term, self.reads.pop(requester)[0], raft.commit_index))
            for requester, read in list(self.reads.items())
            if self._is_round_confirmed(read.round_number, requester)
        ]
        for requester, _ in replies:
            progress = self.progress.get(requester)
            if progress and progress.sent_index < raft.commit_index:
                progress.awaited_index = max(progress.awaited_index, raft.commit_index)
        return replies

    def _is_round_confirmed(self, round_number: int, requester: str | None = None) -> bool:
        voters = {self._raft.name: self._raft.is_trusted}
        for name, progress in self.progress.items():
            if progress.round_number >= round_number:
                voters[name] = progress.trusted_round_number >= round_number
        if requester is not None:
            # A read request proves that its sender was trusted and in this term after the read
            # began, so a follower's read in a group of three needs no round.
            voters[requester] = True
        return self._raft.quorum.is_reached(voters)

    def check_quorum(self) -> bool:
        """Return `False` if no quorum has answered for a whole check interval."""
        raft = self._raft
        if raft.now_ms < self._quorum_deadline_ms:
            return True
        if self._is_round_confirmed(self._checked_round_number):
            self._checked_round_number = self._round_number + 1
            self._quorum_deadline_ms = raft.now_ms + 2 * raft.settings.election_timeout_ms
            return True
        return False

    def extend_timeouts(self, stall_ms: float) -> None:
        self._quorum_deadline_ms += stall_ms

    def is_follower_current(self, name: str) -> bool:
        """Return whether a transfer to `name`, during which proposals wait, would be brief."""
        progress, log = self.progress[name], self._raft.log
        missing_bytes = log.get_size_bytes(progress.match_index, log.last_index)
        is_responsive = not progress.is_probing and progress.round_number >= self._round_number - 1
        return is_responsive and missing_bytes < self._raft.settings.max_append_bytes

    def choose_successor(self, eligible_names: set[str]) -> None:
        raft = self._raft
        candidates = [
            (
                name not in raft.slow_names,
                progress.trusted_match_index,
                progress.round_number,
                raft.ranks[name],
                name,
            )
            for name, progress in self.progress.items()
            if progress.is_trusted and name not in raft.disconnected_names
            if name in eligible_names
        ]
        if candidates and self.successor is None:
            self.successor = max(candidates)[-1]
            self._successor_deadline_ms = raft.now_ms + raft.settings.election_timeout_ms
            self._is_successor_notified = False

    def expire_successor(self) -> None:
        if self._raft.now_ms >= self._successor_deadline_ms:
            self.successor = None

    def send_messages(self) -> None:
        """Entries leave before the leader's own sync, which therefore overlaps the followers'."""
        raft, settings = self._raft, self._raft.settings
        if self._is_round_due or raft.now_ms >= self.heartbeat_deadline_ms:
            self._is_round_due = False
            self._round_number += 1
            self.heartbeat_deadline_ms = raft.now_ms + settings.heartbeat_interval_ms
        deferred_names = () if settings.broadcasts_commit else self._fanout.select_deferred_names()
        self.deadline_ms = min(self.heartbeat_deadline_ms, self._fanout.deadline_ms)
        for name, progress in self.progress.items():
            is_commit_due = (
                # A follower that serves no client applies entries in batches, off the commit path.
                progress.sent_round_number < self._round_number
                or progress.sent_commit_index < progress.awaited_index
                or (settings.broadcasts_commit and progress.sent_commit_index < raft.commit_index)
            )
            if is_commit_due or (
                progress.sent_index < raft.log.last_index
                and (name not in deferred_names or self._is_update_due(progress))
            ):
                self._replicate(name, progress, is_commit_due)
        if not settings.broadcasts_commit:
            self._fanout.record_progress()
        if (
            self.successor is not None
            and not self._is_successor_notified
            and self.progress[self.successor].match_index == raft.log.last_index
        ):
            self._is_successor_notified = True
            raft.outbox.append((self.successor, TimeoutNow(raft.term)))

    def _is_update_due(self, progress: Progress) -> bool:
        """Return whether a follower that a commit does not need gets its entries anyway."""
        log, settings = self._raft.log, self._raft.settings
        return (
            self.successor is not None
            or progress.sent_index < log.base_index
            or log.get_size_bytes(progress.sent_index, log.last_index) >= settings.max_append_bytes
        )

    def _replicate(self, name: str, progress: Progress, is_commit_due: bool) -> None:
        raft = self._raft
        log, settings = raft.log, raft.settings
        if progress.sent_index < log.base_index:
            progress.sent_index = log.base_index
            progress.is_probing = True
        while (
            not progress.is_probing
            and progress.sent_index < log.last_index
            and self._get_in_flight_bytes(progress) < settings.max_in_flight_bytes
        ):
            entries = log.get_entries(progress.sent_index, settings.max_append_bytes)
            self._send_append(name, progress, entries, is_commit_due)
        if progress.sent_round_number < self._round_number or (
            is_commit_due
            and progress.sent_commit_index < raft.commit_index
            and not progress.is_probing
        ):
            self._send_append(name, progress, [], is_commit_due)

    def _get_in_flight_bytes(self, progress: Progress) -> int:
        # Until the first acknowledgement, the entries of earlier terms are assumed to be there.
        after_index = progress.match_index if progress.nonce else self.first_index - 1
        return self._raft.log.get_size_bytes(after_index, progress.sent_index)

    def _send_append(
        self, name: str, progress: Progress, entries: list[Entry], is_commit_due: bool
    ) -> None:
        raft = self._raft
        index = progress.sent_index
        # A follower thus stores the term's first commit with the term's first confirmed command.
        if is_commit_due or progress.sent_commit_index < self.first_index:
            progress.sent_commit_index = raft.commit_index
        message = Append(
            raft.term,
            raft.get_last_commit(),
            index,
            raft.log.get_term(index),
            raft.log.lineage.get_boot_id(index),
            entries,
            progress.sent_commit_index,
            self._round_number,
            index == raft.log.base_index,
        )
        raft.outbox.append((name, message))
        progress.sent_index += len(entries)
        progress.sent_round_number = self._round_number
