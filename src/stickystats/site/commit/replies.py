"""Sends a site leader's answer to each copy of a call, and to its resends."""

from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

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
class _SavedReply:
    reply: Reply
    collector: str  # Gets a sealed answer instead of the caller.
    size_bytes: int
    transmission: int = -1  # The latest that was answered.

    def encode_payloads(self, route: Route) -> dict[str, bytes]:
        reply = self.reply
        if route.transmission > 1:
            reply = replace(reply, transmission=route.transmission)
        if not self.collector:
            return {route.caller: encode(reply)}
        receipt = replace(reply, answer=Committed(b""))
        return {route.caller: encode(receipt), self.collector: encode(reply)}


class ReplySender:
    def __init__(self, forwarder: Forwarder, leader_nonce: bytes) -> None:
        self._leader_nonce = leader_nonce
        self._forwarder = forwarder
        self._sent: RecentCalls[_SavedReply] = RecentCalls()
        self.remove_expired = self._sent.remove_expired

    def save_reply(
        self, call_id: bytes, position: Position, answer: Answer, collector: str, now_ms: float
    ) -> None:
        reply = Reply(position, call_id, answer, self._leader_nonce)
        collector = collector if isinstance(answer, Committed) else ""
        saved = _SavedReply(reply, collector, len(encode(reply)))
        self._sent.put_item(call_id, saved, saved.size_bytes, now_ms)

    def send_reply(self, call_id: bytes, route: Route, now_ms: float) -> bool:
        """Return False if no reply to the call is saved."""
        saved = self._sent.get_item(call_id)
        if saved is None:
            return False
        if 0 <= saved.transmission < route.transmission:  # Each resend extends the retention.
            self._sent.put_item(call_id, saved, saved.size_bytes, now_ms)
        if route.caller:
            payloads = {}
            max_bytes = MAX_COPIED_COLLECTOR_BYTES if saved.collector else MAX_COPIED_BYTES
            if saved.size_bytes <= max_bytes or route.transmission > saved.transmission:
                payloads = saved.encode_payloads(route)
                saved.transmission = route.transmission
            self._forwarder.send_message(route.forwarder, ForwardedReplies(call_id, payloads))
        return True
