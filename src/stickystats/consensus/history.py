"""Separates replicas whose committed entries differ, so that Raft never discards one.

Raft assumes that a later term has every earlier commit. A restore, an override or old copies of
every disk fork the history, and a disk from the other branch can return. So each message that can
raise a term, grant a vote or start a state transfer names its sender's last committed entry. Of two
replicas, the one with the higher commit index can check the other's, and reports a conflict.

No rule selects a branch, because an abandoned override leaves the same disks as a kept one. A side
without a quorum has no leader until the operator resyncs it. A replica with no committed entry
beyond the fork conflicts with neither side, and catches up as usual.
"""

import logging
from typing import TYPE_CHECKING, NamedTuple

from stickystats.consensus.messages import Append, CheckedMessage, EntryId, HistoryConflict

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft

logger = logging.getLogger(__name__)

# A replica without a leader repeats its pre-vote, and so renews a conflict, within two timeouts.
CONFLICT_TIMEOUT_FACTOR = 6


class Conflict(NamedTuple):
    peer_term: int | None  # The peer's appends of this term are dropped.
    expiry_ms: float


class HistoryConflicts:
    """Safety needs only the checks. The recorded conflicts stop retries, and inform the status."""

    def __init__(self, raft: "Raft") -> None:
        self._raft = raft
        self._conflicts: dict[str, Conflict] = {}  # By peer name.

    def accept_message(self, sender: str, message: CheckedMessage) -> bool:
        """† Return `False` if Raft must not see `message`, or even its term.

        Counterexample: A starts with a disk of an abandoned override. Its term deposes the leader,
        and the state machines take the gap between the terms for a new override.
        """
        raft, last_commit = self._raft, message.last_commit
        if last_commit.index <= raft.commit_index and not raft.log.contains_entry(last_commit):
            self.report_conflict(sender, last_commit, message.term)
            return False
        conflict = self._get_conflict(sender)
        return not (conflict and conflict.peer_term == message.term and isinstance(message, Append))

    def accept_vote(self, voter: str, last_commit: EntryId) -> bool:
        """† A vote counts only if the candidate has every entry that the voter has committed.

        Counterexample: old copies of every disk are mounted, and the group commits x and reboots.
        A starts with its disk from before, and its longer log wins the election without x.
        """
        if not (is_contained := self._raft.log.contains_entry(last_commit)):
            self.report_conflict(voter, last_commit, None)
        return is_contained

    def report_conflict(self, name: str, peer_commit: EntryId, peer_term: int | None) -> None:
        self._record_conflict(name, peer_term)
        self._raft.outbox.append((name, HistoryConflict(self._raft.term, peer_commit)))

    def receive_report(self, sender: str, report: HistoryConflict) -> None:
        if self._raft.log.contains_entry(report.recipient_commit):  # Else it is for another disk.
            self._record_conflict(sender, report.term)

    def _record_conflict(self, name: str, peer_term: int | None) -> None:
        raft = self._raft
        if self._get_conflict(name) is None:
            logger.error("the committed history of %s differs from this replica's", name)
        timeout_ms = CONFLICT_TIMEOUT_FACTOR * raft.settings.election_timeout_ms
        self._conflicts[name] = Conflict(peer_term, raft.now_ms + timeout_ms)
        if raft.leader:
            raft.leader.progress[name].is_trusted = False  # So it gets no work and no transfer.
        elif raft.follower and raft.follower.leader_name == name and raft.term == peer_term:
            raft.follower = raft.leader_name = None
            raft.election.record_leader_loss()

    def _get_conflict(self, name: str) -> Conflict | None:
        conflict = self._conflicts.get(name)
        return conflict if conflict and self._raft.now_ms < conflict.expiry_ms else None

    def remove_peer(self, name: str) -> None:
        """Call when the connection to `name` changes, since its next boot can have another disk."""
        self._conflicts.pop(name, None)

    def list_blocking_peers(self) -> list[str]:
        """Return the peers of another history, unless this replica has a leader without them."""
        if self._raft.leader_name is not None:
            return []
        return sorted(filter(self._get_conflict, self._conflicts))
