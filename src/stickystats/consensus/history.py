"""Keeps apart the histories of a group from before and after a rollback.

Raft assumes that an index and a term identify an entry, and that a later term has every earlier
commit. A backup forgets the terms that followed it, and a disk that has them can return.
"""

import logging
from typing import TYPE_CHECKING, NamedTuple

from stickystats.consensus.errors import DivergedState
from stickystats.consensus.messages import ReadRequest
from stickystats.consensus.recovery import MIN_TERM_GAP, compute_unused_term

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft

logger = logging.getLogger(__name__)

# More than the elections between a backup and its restore. It is below `MIN_TERM_GAP`, so an old
# disk that wins the first election does not count as a quorum override.
RESTORE_TERM_INCREMENT = 100_000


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
        term, restore = self._raft.term, self.restore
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

    def resolve_conflict(self, error: DivergedState, leader_name: str) -> None:
        """Raise `error`, to discard the local state, or else stop following `leader_name`.

        † A trusted replica gives up a committed entry only after a quorum override.

        Counterexample: as in `get_campaign_term`, after old copies of every disk were mounted. The
        group cannot tell that from a reboot, so it reuses terms.

        † It does so only once the leader has committed in its term, which takes a quorum that has
        the other history already.

        Counterexample: A group is restored, and then returns to its original disks and commits x.
        C starts with its disk of the restored group, whose clock term wins the votes of A and B.
        """
        raft = self._raft
        is_superseded = self._has_term_gap(raft.term) and raft.term == self._confirmed_term
        if not raft.is_trusted or is_superseded:
            raise error
        logger.error("%s; not following %s, whose disk has another history", error, leader_name)
        self.rejected_terms[leader_name] = raft.term
        raft.follower = raft.leader_name = None
        raft.election.record_leader_loss()

    def request_commit_proof(self, leader_name: str, term: int) -> None:
        """Call this for an append of a rejected leader. It answers a read only after a commit."""
        if self._has_term_gap(term) and term >= self._raft.term:
            self._raft.outbox.append((leader_name, ReadRequest(term, self._raft.boot.nonce)))

    def record_commit_proof(self, term: int) -> None:
        """Compare the logs again at the next append of the leader of `term`."""
        self._confirmed_term = term
        self.rejected_terms = {name: it for name, it in self.rejected_terms.items() if it > term}

    def is_rejected(self, name: str) -> bool:
        """After a commit in a later term, the log of `name` can win no vote, and it is replaced."""
        if self.rejected_terms.get(name, -1) < self._get_commit_term():
            self.rejected_terms.pop(name, None)
        return name in self.rejected_terms

    def describe_conflict(self) -> str | None:
        """Only the operator knows whether the rejected history is the current or the former one."""
        if not (names := ", ".join(filter(self.is_rejected, sorted(self.rejected_terms)))):
            return None
        name = self._raft.name
        return (
            f"it has committed entries that are missing at {names}. If the group had a quorum "
            f"override or a restore without {name}, start {name} with an empty data directory, and "
            "keep the other replicas' data. Otherwise do that only for a replica whose disk is "
            "from before a rollback or from an abandoned restore"
        )

    def _has_term_gap(self, term: int) -> bool:
        return term - self._get_commit_term() > MIN_TERM_GAP

    def _get_commit_term(self) -> int:
        return self._raft.log.get_term(self._raft.commit_index)
