"""Keeps apart the histories of a group from before and after a rollback.

Raft assumes that an index and a term identify an entry, and that a later term has every earlier
commit. A backup forgets the terms that followed it, and a disk that has them can return.
"""

import logging
from typing import TYPE_CHECKING, NamedTuple

from stickystats.consensus.errors import DivergedState
from stickystats.consensus.messages import (
    Append,
    BaseMessage,
    LineageAppend,
    PreVoteRequest,
    QuorumProof,
    QuorumRequest,
    ReadRequest,
    Rejection,
    VoteRequest,
)
from stickystats.consensus.recovery import MIN_TERM_GAP, compute_unused_term

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft

logger = logging.getLogger(__name__)

# More than the elections between a backup and its restore. It is below `MIN_TERM_GAP`, so an old
# disk that wins the first election does not count as a quorum override.
RESTORE_TERM_INCREMENT = 100_000
FULL_SUPPORT_LEVEL = 2  # See `Leader.get_support_level`.


class Restore(NamedTuple):
    last_index: int  # This and `last_term` are of the backup.
    last_term: int
    first_term: int  # Of the restored group.


class HistoryGuard:
    def __init__(self, raft: "Raft") -> None:
        self._raft = raft
        self.restore: Restore | None = None  # Until an entry after the backup is committed.
        self.rejected_terms: dict[str, int] = {}  # By replica that led with another history.
        self._confirmed_term = 0  # The latest in which a rejected leader has proved a commit.
        self._support_level = 0  # Of the leader that this replica follows.
        self._proof_deadline_ms = raft.now_ms  # See `is_term_withheld`.

    def record_restore(self, index: int, term: int, unix_time_us: int) -> None:
        """Call this at boot. A stored commit index above `index` means that the restore ended."""
        if self._raft.commit_index <= index:
            self.restore = Restore(index, term, compute_unused_term(term, unix_time_us))

    def get_campaign_term(self) -> int:
        """† The first leader after a restore skips every term of the lost history.

        Counterexample: A restored group commits x in term 3. A starts with its disk from before the
        restore, whose last entry has term 5, and wins the votes of B and C without x.

        The term is raised only after a pre-vote, so a replica that is restored into a running group
        does not disturb it.
        """
        raft, restore = self._raft, self.restore
        term = max(raft.term, raft.log.get_last_position()[0])  # See `receive_quorum_proof`.
        if restore is None or term - restore.last_term > MIN_TERM_GAP:
            return term + 1  # A second gap would count as a quorum override.
        return max(term + 1, restore.first_term)

    def skip_lost_terms(self, candidate_term: int) -> None:
        """† Call this before granting a pre-vote. The reply then raises the candidate's term.

        Counterexample: A has a disk from before the restore, wins the first election in term 2, and
        commits x. B starts with a later disk, which has other entries of term 2, and leads next.
        """
        if self.restore and candidate_term < (
            min_term := self.restore.last_term + RESTORE_TERM_INCREMENT
        ):
            self._raft.enter_term(min_term)

    def end_restore(self, restore: Restore) -> None:
        """Call this before the first entry after the backup is applied.

        A restore edits the state, so the entries that followed the backup no longer apply to it.
        They are committed if a disk from before the restore has won the first election.
        """
        self.restore, log = None, self._raft.log
        if (
            self._raft.peer_names
            and log.contains(restore.last_index, restore.last_term)
            and log.get_term(restore.last_index + 1) - restore.last_term <= MIN_TERM_GAP
        ):
            raise DivergedState(
                f"the leader's entry {restore.last_index + 1} is from before the restore"
            )

    def check_abandoned_term(self, sender: str, message: Append) -> bool:
        """Return whether this replica's term must not depose `sender`, whose term is lower.

        The group would take a term from an abandoned restore or override for a new override.
        """
        raft = self._raft
        has_term_gap = raft.term - message.term > MIN_TERM_GAP
        if raft.is_trusted or not has_term_gap or not isinstance(message, LineageAppend):
            return False
        raft.outbox.append((sender, QuorumRequest(message.term, raft.boot.nonce, raft.term)))
        self._proof_deadline_ms = raft.now_ms + raft.settings.election_timeout_ms
        return True

    def is_term_withheld(self, peer_term: int) -> bool:
        """Return whether to drop a pre-vote, whose reply would spread the term before the proof."""
        raft = self._raft
        return raft.now_ms < self._proof_deadline_ms and raft.term - peer_term > MIN_TERM_GAP

    def receive_quorum_proof(self, proof: QuorumProof) -> None:
        """† An untrusted replica forgets its term only for a quorum that formed after its boot.

        Counterexample for a timeout: an override bypasses the paused leader A, and B and C commit x
        and reboot. Further pauses keep A in office without a quorum, and B and C copy it.
        """
        raft = self._raft
        is_current = proof.request == QuorumRequest(proof.term, raft.boot.nonce, raft.term)
        if is_current and not raft.is_trusted:
            logger.warning("the group has abandoned term %d for term %d", raft.term, proof.term)
            raft.enter_term(proof.term)

    def record_append(self, message: Append) -> None:
        """Call this before the append of the current term's leader is compared with the log."""
        self._support_level = self._get_support_level(message)

    def _get_support_level(self, message: Append) -> int:
        if isinstance(message, LineageAppend):
            return message.support_level
        return FULL_SUPPORT_LEVEL if message.term == self._confirmed_term else 1

    def _is_superseded(self, support_level: int) -> bool:
        """† A trusted replica requires the leader's commit, and an untrusted one support level 1.

        Counterexample for level 0: old copies of every disk are mounted, the group commits x,
        and reboots. A starts with its disk from before, and its longer log wins the election.

        Counterexample for level 1: a group returns to its disks from before an override, and
        commits x. B and C start with their later disks, B with that disk's witness. A discards x.
        """
        return support_level >= (FULL_SUPPORT_LEVEL if self._raft.is_trusted else 1)

    def resolve_conflict(self, error: DivergedState, leader_name: str) -> None:
        """Raise `error`, to discard the local state, or else stop following `leader_name`."""
        if self._is_superseded(self._support_level):
            raise error
        raft = self._raft
        logger.error("%s; not following %s, whose disk has another history", error, leader_name)
        self.rejected_terms[leader_name] = raft.term
        raft.follower = raft.leader_name = None
        raft.election.record_leader_loss()

    def intercept_message(self, sender: str, message: BaseMessage) -> bool:
        """Return whether Raft must ignore `message`, because `sender` has another history."""
        raft = self._raft
        if not self.is_rejected(sender):
            return False
        if not isinstance(message, Append):
            # So that the trusted replicas can elect one of their own.
            return raft.is_trusted and isinstance(message, (PreVoteRequest, VoteRequest))
        if message.term > raft.term or self._is_superseded(self._get_support_level(message)):
            del self.rejected_terms[sender]
            return False
        if message.term == raft.term:
            # It claims no entry and no trust. It keeps the leader in office while others catch up.
            nonce = raft.boot.nonce
            reply = Rejection(raft.term, nonce, False, message.round_number, 0, 0, 0)
            raft.send_after_sync(sender, reply)
            if not isinstance(message, LineageAppend):  # It answers a read only after a commit.
                raft.outbox.append((sender, ReadRequest(raft.term, nonce)))
        return True

    def record_commit_proof(self, term: int) -> None:
        """The leader of `term`, which supports only protocol version 7, has answered a read."""
        self._confirmed_term = term

    def is_rejected(self, name: str) -> bool:
        """After a commit in a later term, the log of `name` can win no vote, and it is replaced."""
        if self.rejected_terms.get(name, -1) < self._get_commit_term():
            self.rejected_terms.pop(name, None)
        return name in self.rejected_terms

    def describe_conflict(self) -> str | None:
        """Only the operator knows whether the rejected history is the current or the former one."""
        if not (names := ", ".join(filter(self.is_rejected, sorted(self.rejected_terms)))):
            return None
        return (
            f"it has committed entries that are missing at {names}. Either side can have the only "
            "copy of confirmed changes, so delete no data directory; follow "
            '"Resolve two histories" in docs/runbook.md'
        )

    def _get_commit_term(self) -> int:
        return self._raft.log.get_term(self._raft.commit_index)
