"""Failure detection, pre-votes and votes."""

from typing import TYPE_CHECKING

from stickystats.consensus.messages import (
    Boot,
    PreVoteReply,
    PreVoteRequest,
    VoteGrant,
    VoteRequest,
)
from stickystats.consensus.recovery import UNKNOWN_INDEX

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft

MAX_STALL_EXTENSIONS = 3


class Election:
    def __init__(self, raft: "Raft") -> None:
        self._raft = raft
        self._random = raft.random
        self.deadline_ms = raft.now_ms
        self.campaign_count = 0
        self.campaign_reason = ""
        self.timeout_ms = raft.settings.election_timeout_ms  # `Selection` raises it under load
        self.suspicion: str | None = None  # why `Selection` would replace the leader
        self.is_disk_exhausted = False  # set by `GroupSpace`
        self._lease_end_ms = raft.now_ms  # pre-votes are refused until then
        self._retry_timeout_ms = raft.settings.retry_timeout_ms
        self._stall_extension_count = 0
        self._has_yielded = False
        self._candidate_names: set[str] = set()  # Each has asked for a pre-vote, so read its log.
        self._last_won_term: int | None = None
        # Voter name -> trust, while a round is open. A candidate that times out keeps collecting
        # votes during its next pre-vote, so that slow disks cannot starve elections.
        self._pre_votes: dict[str, bool] | None = None
        self._votes: dict[str, bool] | None = None

    def cancel_campaign(self) -> None:
        self._pre_votes = self._votes = None
        self._has_yielded = False

    def forget_candidate(self, name: str) -> None:
        self._candidate_names.discard(name)

    def postpone(self) -> None:
        self.deadline_ms = self._raft.now_ms + self.timeout_ms * (1 + self._random.random() / 4)

    def record_leader_contact(self) -> None:
        settings = self._raft.settings
        self.cancel_campaign()
        self.postpone()
        self._lease_end_ms = self._raft.now_ms + self.timeout_ms - settings.heartbeat_interval_ms
        self._retry_timeout_ms = settings.retry_timeout_ms
        self._stall_extension_count = 0

    def record_leader_loss(self) -> None:
        self.deadline_ms = self._lease_end_ms = self._raft.now_ms

    def extend_timeouts(self, stall_ms: float) -> None:
        """Allow time to read the heartbeats that arrived, or fell due, during a local stall."""
        raft = self._raft
        if raft.leader_name is not None and self._stall_extension_count < MAX_STALL_EXTENSIONS:
            self._stall_extension_count += 1
            extension_ms = min(stall_ms, raft.settings.heartbeat_interval_ms)
            self._lease_end_ms = raft.now_ms + extension_ms
            self.deadline_ms = self._lease_end_ms + extension_ms

    def check_timeout(self) -> None:
        raft = self._raft
        if raft.now_ms < self.deadline_ms:
            return
        raft.leader_name = self.suspicion = None
        self._pre_votes = None
        self.start_pre_vote()
        self._retry_timeout_ms = min(2 * self._retry_timeout_ms, raft.settings.election_timeout_ms)

    def _schedule_retry(self) -> None:
        self.deadline_ms = self._raft.now_ms + self._retry_timeout_ms * (1 + self._random.random())

    def start_pre_vote(self) -> None:
        raft = self._raft
        if not self.suspicion:  # `Selection` repeats its own pre-votes.
            self._schedule_retry()
        # A candidate that cannot store its own vote would win the others' votes, and never lead.
        if raft.required_index == UNKNOWN_INDEX or self.is_disk_exhausted:
            return
        if not self._has_required_entries(*raft.log.get_last_position()):
            return
        self._pre_votes = (self._pre_votes or {}) | {raft.name: raft.is_trusted}
        for name in raft.peer_names:
            self.request_pre_vote(name)
        self._count_pre_votes()

    def request_pre_vote(self, name: str) -> None:
        raft = self._raft
        if self._pre_votes is not None:
            position = raft.log.get_last_position()
            raft.outbox.append((name, PreVoteRequest(raft.term, raft.get_last_commit(), *position)))

    def _is_log_acceptable(self, request: PreVoteRequest | VoteRequest) -> bool:
        position = (request.last_term, request.last_index)
        is_current = position >= self._raft.log.get_last_position()
        return is_current and self._has_required_entries(*position)

    def _has_required_entries(self, last_term: int, last_index: int) -> bool:
        raft = self._raft
        if raft.required_index == UNKNOWN_INDEX:
            # This vote counts only with every other. A majority of readable logs has each commit.
            return raft.quorum.is_reached(dict.fromkeys(self._candidate_names, True))
        return last_index >= raft.required_index or last_term > raft.required_term

    def receive_pre_vote_request(self, sender: str, request: PreVoteRequest) -> None:
        raft = self._raft
        self._candidate_names.add(sender)
        has_leader = raft.leader is not None or (
            raft.leader_name not in (None, sender)
            and raft.now_ms < self._lease_end_ms
            and not self.suspicion
        )
        is_vacant = not has_leader and request.term >= raft.term
        is_granted = is_vacant and self._is_log_acceptable(request)
        reply = PreVoteReply(
            raft.term, raft.get_last_commit(), request.term, is_granted, raft.is_trusted
        )
        position = (request.last_term, request.last_index)
        own_position = raft.log.get_last_position()
        if (position, raft.ranks[sender]) > (own_position, raft.ranks[raft.name]):
            if is_granted:
                self._yield_to_candidate()
        elif is_vacant and (position < own_position or self._pre_votes is not None):
            # This request precedes the reply, so the sender yields before it can count a grant.
            self.start_pre_vote()
        raft.send_after_sync(sender, reply)

    def _yield_to_candidate(self) -> None:
        """Followers notice a failure together; a tie-break avoids a split vote.

        A retry within the round trip would reopen this pre-vote, and count a grant in flight. It is
        postponed once per term, since a candidate that cannot receive repeats its request forever.
        """
        self._pre_votes = None
        if not self._has_yielded:
            self._has_yielded = True
            timeout_ms = self._raft.settings.election_timeout_ms / 2
            self.deadline_ms = max(self.deadline_ms, self._raft.now_ms + timeout_ms)

    def receive_pre_vote_reply(self, sender: str, reply: PreVoteReply) -> None:
        is_current = reply.candidate_term == self._raft.term
        if self._pre_votes is None or not reply.is_granted or not is_current:
            return
        if self._raft.history.accept_vote(sender, reply.last_commit):
            self._pre_votes[sender] = reply.is_trusted
            self._count_pre_votes()

    def _count_pre_votes(self) -> None:
        if self._pre_votes is not None and self._raft.quorum.is_reached(self._pre_votes):
            # A lone candidate's election ends with its sync; a new term would only repeat that.
            is_waiting_for_sync = self._votes is not None and not self._raft.is_vote_durable()
            if not is_waiting_for_sync:
                self.start_campaign(self.suspicion or "no leader")

    def start_campaign(self, reason: str) -> None:
        raft = self._raft
        self.campaign_reason = reason
        raft.enter_term(raft.term + 1)
        raft.vote = raft.boot
        self.campaign_count += 1
        self._votes = {raft.name: raft.is_trusted}
        self._schedule_retry()
        position = raft.log.get_last_position()
        request = VoteRequest(raft.term, raft.get_last_commit(), raft.boot.nonce, *position)
        raft.outbox.extend((name, request) for name in raft.peer_names)

    def can_vote_for(self, candidate: Boot) -> bool:
        """† A vote is cast for a (replica, boot nonce) pair, and stored so.

        Counterexample: A wins term 2, restarts from an older disk and campaigns for term 2 again.
        If its voters repeat their votes, A writes two different entries with one index and term.
        """
        return self._raft.vote in (None, candidate)

    def receive_vote_request(self, sender: str, request: VoteRequest) -> None:
        raft = self._raft
        candidate = Boot(sender, request.nonce)
        if self.can_vote_for(candidate) and self._is_log_acceptable(request):
            raft.vote = candidate
            self._pre_votes = None
            self.postpone()
            grant = VoteGrant(raft.term, raft.get_last_commit(), request.nonce, raft.is_trusted)
            raft.send_after_sync(sender, grant)
        elif (
            raft.vote is None
            and raft.name not in raft.slow_names
            and raft.log.get_last_position()[0] != self._last_won_term
        ):
            # An entry of the deposed leader arrived after the pre-vote. That leader waits for its
            # timeout: otherwise two replicas can depose each other in every term.
            self.start_pre_vote()

    def receive_vote_grant(self, sender: str, grant: VoteGrant) -> None:
        """† A vote echoes the nonce of its candidate.

        Counterexample: as in `can_vote_for`, with delayed duplicates of the first boot's votes.
        """
        if self._votes is None or grant.candidate_nonce != self._raft.boot.nonce:
            return
        if self._raft.history.accept_vote(sender, grant.last_commit):
            self._votes[sender] = grant.is_trusted
            self.count_votes()

    def count_votes(self) -> None:
        raft = self._raft
        if self._votes and raft.is_vote_durable() and raft.quorum.is_reached(self._votes):
            self._last_won_term = raft.term
            trusted_votes = {name: True for name, is_trusted in self._votes.items() if is_trusted}
            self.record_leader_contact()
            raft.become_leader(is_cold_start=not raft.quorum.is_reached(trusted_votes))
