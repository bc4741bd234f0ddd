"""Linearizable reads: get the leader's commit index, then wait until it is applied here."""

from collections import deque
from collections.abc import Callable
from math import inf

from stickystats.consensus.messages import ReadReply, ReadRequest
from stickystats.consensus.raft import Raft

Callback = Callable[[], None]


class Reads:
    """One request is outstanding at a time; reads that arrive meanwhile share the next one."""

    def __init__(self, raft: Raft) -> None:
        self._raft = raft
        self._waiting: deque[Callback] = deque(maxlen=raft.settings.max_pending_reads)
        self._requested: list[Callback] = []
        self._confirmed: deque[tuple[ReadReply, list[Callback]]] = deque()
        self._request_count = 0
        self._request_term = 0
        self.deadline_ms = inf
        self.is_idle = True  # no read of this replica is waiting, requested or confirmed

    def add(self, callback: Callback) -> None:
        """Past `max_pending_reads`, the oldest unsent read is dropped and never called back."""
        self._waiting.append(callback)
        self.is_idle = False

    def _get_request_id(self) -> bytes:
        # With the nonce, a delayed reply to an earlier boot cannot confirm a read of this one.
        return self._raft.boot.nonce + self._request_count.to_bytes(8)

    def receive_reply(self, reply: ReadReply) -> None:
        raft = self._raft
        if raft.follower and reply.term == raft.term:
            raft.follower.advance_commit(reply.commit_index)
        if self._requested and reply.request_id == self._get_request_id():
            self._confirmed.append((reply, self._requested))
            self._requested = []

    def exchange_messages(self) -> None:
        raft = self._raft
        self._send_request()
        if raft.leader:
            for requester, reply in raft.leader.take_confirmed_reads():
                if requester == raft.name:
                    self.receive_reply(reply)
                    self._send_request()
                else:
                    raft.outbox.append((requester, reply))

    def _send_request(self) -> None:
        raft = self._raft
        is_idle = not self._requested and not self._waiting
        if is_idle or not raft.is_trusted or raft.leader_name is None:
            self.deadline_ms = inf
            return
        if not self._requested:
            self._requested = list(self._waiting)
            self._waiting.clear()
            self._request_count += 1
        elif self._request_term == raft.term and raft.now_ms < self.deadline_ms < inf:
            return
        self._request_term = raft.term
        self.deadline_ms = raft.now_ms + raft.settings.retry_timeout_ms
        if raft.leader:
            raft.leader.add_read(raft.name, self._get_request_id())
        else:
            raft.outbox.append((raft.leader_name, ReadRequest(raft.term, self._get_request_id())))

    def is_callback_due(self, applied_index: int, applied_term: int) -> bool:
        if not self._confirmed:
            return False
        # The index alone is not enough: an override may have discarded the entries applied here.
        reply = self._confirmed[0][0]
        return reply.commit_index <= applied_index and reply.term <= applied_term

    def run_callbacks(self, applied_index: int, applied_term: int) -> None:
        while self.is_callback_due(applied_index, applied_term):
            for callback in self._confirmed.popleft()[1]:
                callback()
        if not (self._waiting or self._requested or self._confirmed):
            self.is_idle, self.deadline_ms = True, inf
