"""Sends a site leader's answer to each copy of a call, and to its resends."""

from dataclasses import dataclass
from typing import NamedTuple

from stickystats.protocol.messages import (
    MAX_COPIED_BYTES,
    MAX_COPIED_COLLECTOR_BYTES,
    Answer,
    Committed,
    Position,
    Reply,
    encode,
)
from stickystats.protocol.recent_calls import RecentCalls
from stickystats.site.commit.forwarding import ForwardedReplies, Forwarder


class Route(NamedTuple):
    """The way back for one copy of a call."""

    forwarder: str  # A replica of this site.
    caller: str  # A replica of the coordinator.
    transmission: int


@dataclass(slots=True)
class _EncodedReply:
    to_caller: bytes
    to_collector: dict[str, bytes]
    size_bytes: int
    transmission: int = -1  # The latest that was answered.


class ReplySender:
    def __init__(self, forwarder: Forwarder, leader_nonce: bytes) -> None:
        self._leader_nonce = leader_nonce
        self._forwarder = forwarder
        self._sent: RecentCalls[_EncodedReply] = RecentCalls()
        self.remove_expired = self._sent.remove_expired

    def save_reply(
        self, call_id: bytes, position: Position, answer: Answer, collector: str, now_ms: float
    ) -> None:
        payload = encode(Reply(position, call_id, answer, self._leader_nonce))
        reply = _EncodedReply(payload, {}, len(payload))
        if collector and isinstance(answer, Committed):
            reply.to_caller = encode(Reply(position, call_id, Committed(b""), self._leader_nonce))
            reply.to_collector = {collector: payload}
        self._sent.put_item(call_id, reply, reply.size_bytes, now_ms)

    def send_reply(self, call_id: bytes, route: Route, now_ms: float) -> bool:
        """Return False if no reply to the call is saved."""
        reply = self._sent.pop_item(call_id)
        if reply is None:
            return False
        self._sent.put_item(call_id, reply, reply.size_bytes, now_ms)
        if route.caller:
            payloads = {}
            max_bytes = MAX_COPIED_COLLECTOR_BYTES if reply.to_collector else MAX_COPIED_BYTES
            if reply.size_bytes <= max_bytes or route.transmission > reply.transmission:
                payloads = {route.caller: reply.to_caller} | reply.to_collector
                reply.transmission = route.transmission
            self._forwarder.send_message(route.forwarder, ForwardedReplies(call_id, payloads))
        return True
