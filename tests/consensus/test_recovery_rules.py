"""One scenario per safety rule. Each passes as built, and fails once the rule's bug is planted."""

from contextlib import nullcontext
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from stickystats.consensus.election import Election
from stickystats.consensus.follower import Follower
from stickystats.consensus.leader import Leader
from stickystats.consensus.messages import Append, PreVoteReply, VoteGrant, encode_message
from stickystats.consensus.quorum import Quorum
from stickystats.consensus.raft import Raft
from stickystats.consensus.recovery import Recovery
from stickystats.consensus.replica import Replica
from tests.support.memory_disk import Files
from tests.support.raft_cluster import SafetyViolation, require, start_group

SLOW_SYNC_MS = (60_000, 60_000)


def lose_one_copy(files_from_backup=False):
    """a and b commit x. a dies, and b returns without x: b and c must not serve."""
    cluster = start_group()
    backup = cluster.nodes["b"].disk.copy_files()
    cluster.partition("ab", "c")
    cluster.commit(b"x")
    cluster.crash("a")
    cluster.restart("b", backup if files_from_backup else Files())
    cluster.heal()
    cluster.run_for(10_000)
    require(cluster.get_leader() is None, "a leader serves without x")
    cluster.start("a")
    cluster.settle()
    assert cluster.nodes["b"].replica.application.get_commands() == [b"x"]


def restore_old_disk():
    lose_one_copy(files_from_backup=True)


def acknowledge_deposed_leader():
    """b and c commit x in a new term. b loses its disk and meets a, which still leads the old."""
    cluster = start_group()
    cluster.partition("a", "bc")
    cluster.nodes["a"].paused_until_ms = cluster.now_ms + 3000
    cluster.commit(b"x", "bc")
    cluster.partition("ab", "c")
    cluster.run_for(10)
    cluster.restart("b", Files())
    cluster.propose("a", b"y")
    cluster.run_for(10_000)
    assert not cluster.has_applied(b"y")
    cluster.heal()
    cluster.settle()


def crash_before_sync(slow_name):
    """x is synced on only one of a and b when the other restarts and joins c."""
    cluster = start_group()
    cluster.partition("ab", "c")
    cluster.nodes[slow_name].sync_ms = SLOW_SYNC_MS
    cluster.propose("a", b"x")
    cluster.run_for(500)
    cluster.partition(slow_name + "c")
    cluster.nodes[slow_name].sync_ms = (1, 1)
    cluster.restart(slow_name)
    cluster.commit(b"y", slow_name + "c")


def crash_leader_before_sync():
    crash_before_sync("a")


def crash_follower_before_sync():
    crash_before_sync("b")


def crash_voter_before_sync():
    """b votes for a, restarts before the vote is synced, and is asked by c in the same term."""
    cluster = start_group()
    cluster.partition("ab", "c")
    cluster.nodes["b"].sync_ms = SLOW_SYNC_MS
    cluster.campaign("a")
    cluster.run_for(50)
    cluster.partition("a", "bc")
    cluster.nodes["b"].sync_ms = (1, 1)
    cluster.restart("b")
    cluster.campaign("c")
    cluster.run_for(50)
    assert cluster.get_leader("c") == "c"


def win_term_then_restore_disk(replays_votes):
    """a wins a term but replicates nothing, returns with an old disk, and runs for that term."""
    cluster = start_group()
    backup = cluster.nodes["a"].disk.copy_files()
    grants = []

    def drop_appends(sender, recipient, message):
        if isinstance(message, VoteGrant):
            grants.append((sender, encode_message(message)))
        return not isinstance(message, Append | PreVoteReply)

    cluster.filter_message = drop_appends
    cluster.campaign("a")
    cluster.run_for(20)
    assert cluster.nodes["a"].raft.leader
    if replays_votes:
        cluster.partition()
    cluster.restart("a", backup)
    cluster.campaign("a")
    for sender, payload in grants if replays_votes else ():
        cluster.deliver(sender, "a", payload)
    cluster.run_for(20)
    assert not cluster.nodes["a"].raft.leader


def ask_for_votes_again():
    win_term_then_restore_disk(replays_votes=False)


def replay_votes():
    win_term_then_restore_disk(replays_votes=True)


def count_every_replica(self, trusted_indexes, indexes):
    return sorted(indexes)[-self._majority]


def merge_match_indexes(self, progress, reply):
    progress.match_index = max(progress.match_index, reply.durable_index)
    progress.trusted_match_index = progress.match_index


def ignore_vote_nonce(self, candidate):
    return self._raft.vote is None or self._raft.vote.replica == candidate.replica


def trust_once_matched(self):
    return self.machine.applied_index > 0


def write_witness_at_boot_only(self, batch, is_trusted, write=Replica.write_witness):
    if not self.is_trusted:
        write(self, batch, is_trusted)


def count_unsynced_entries(method):
    def call_method(self):
        with patch.object(self._raft, "durable_index", self._raft.log.last_index):
            method(self)

    return call_method


commit_before_sync = count_unsynced_entries(Leader.advance_commit)
acknowledge_before_sync = count_unsynced_entries(Follower.send_acknowledgement)


def ignore_echoed_nonce(self, sender, grant, receive=Election.receive_vote_grant):
    receive(self, sender, replace(grant, candidate_nonce=self._raft.boot.nonce))


RULES = [
    (lose_one_copy, Quorum, "get_index", count_every_replica),
    (restore_old_disk, Recovery, "is_disk_current", lambda self, witness: witness is not None),
    (restore_old_disk, Replica, "write_witness", write_witness_at_boot_only),
    (acknowledge_deposed_leader, Leader, "record_match", merge_match_indexes),
    (acknowledge_deposed_leader, Replica, "has_caught_up", trust_once_matched),
    (crash_leader_before_sync, Leader, "advance_commit", commit_before_sync),
    (crash_follower_before_sync, Follower, "send_acknowledgement", acknowledge_before_sync),
    (crash_voter_before_sync, Raft, "is_vote_durable", lambda self: True),
    (ask_for_votes_again, Election, "can_vote_for", ignore_vote_nonce),
    (replay_votes, Election, "receive_vote_grant", ignore_echoed_nonce),
]


@pytest.mark.parametrize("is_bug_planted", [False, True], ids=["correct", "planted"])
@pytest.mark.parametrize(
    ("scenario", "owner", "method", "bug"), RULES, ids=[rule[2] for rule in RULES]
)
def test_rule_prevents_violation(monkeypatch, scenario, owner, method, bug, is_bug_planted):
    if is_bug_planted:
        monkeypatch.setattr(owner, method, bug)
    with pytest.raises(SafetyViolation) if is_bug_planted else nullcontext():
        scenario()
