"""Passes the calls that reach any replica to the site's leader, and its replies back.

Over a WAN, the coordinator sends each small call to the leader and to one or two followers. Each
copy returns on the connection that it came by, so one lost or delayed message costs nothing. A
replica also keeps a call until it is answered, and passes it to a new leader, which resumes without
a WAN round trip.
"""

from collections.abc import Callable
from random import Random

from stickystats.consensus.interface import Group, Peer
from stickystats.protocol.messages import COORDINATOR_GROUP, Call, Failure, Message, Reply, encode
from stickystats.protocol.recent_calls import RecentCalls


class ForwardedCall(Message, frozen=True, tag=1):
    call: Call
    caller: str  # The coordinator replica. Empty if this copy gets no reply.


class ForwardedReplies(Message, frozen=True, tag=2):
    call_id: bytes
    payloads: dict[str, bytes]  # By coordinator replica. Empty if another replica sends them.


class LeaderAnnouncement(Message, frozen=True, tag=3):
    pass


ForwardingMessage = ForwardedCall | ForwardedReplies | LeaderAnnouncement


class Forwarder:
    """`on_call` gets each call that is passed to this replica, after the name of its forwarder.

    `fault_rate` is the probability that one copy of a call fails, for tests and benchmarks.
    """

    def __init__(
        self,
        group: Group,
        on_call: Callable[[str, ForwardedCall], None],
        fault_rate: float,
        random: Random,
    ) -> None:
        self._group = group
        self._on_call = on_call
        self._fault_rate = fault_rate
        self._random = random
        self._unanswered: RecentCalls[ForwardedCall] = RecentCalls()
        self._output: list[tuple[Peer, bytes]] = []

    def receive_call(self, peer: Peer, call: Call, now_ms: float) -> None:
        caller = peer.replica
        if self._fault_rate and self._random.random() < self._fault_rate:
            fault = self._random.choice(("error", "error", "lost request", "lost reply"))
            if fault == "error":
                self._output.append((peer, encode(Reply(None, call.call_id, Failure()))))
            if fault != "lost reply":
                return
            caller = ""
        forwarded = ForwardedCall(call, caller)
        self._unanswered.put_item(call.call_id, forwarded, len(call.body), now_ms)
        if self._group.leader_name is not None:
            self.send_message(self._group.leader_name, forwarded)

    def announce_leadership(self) -> None:
        assert self._group.leader_name is not None
        for name in (*self._group.peer_names, self._group.leader_name):
            self.send_message(name, LeaderAnnouncement())

    def send_message(self, name: str, message: ForwardingMessage) -> None:
        """`name` is any replica of the site, this one included."""
        if name in self._group.peer_names:
            self._group.send_to_replica(name, encode(message))
        else:
            self.receive_message(name, message)

    def take_output(self, now_ms: float) -> list[tuple[Peer, bytes]]:
        self._unanswered.remove_expired(now_ms)
        output, self._output = self._output, []
        return output

    def receive_message(self, sender: str, message: ForwardingMessage) -> None:
        if isinstance(message, ForwardedCall):
            self._on_call(sender, message)
        elif isinstance(message, ForwardedReplies):
            self._unanswered.pop_item(message.call_id)
            for name, payload in message.payloads.items():
                self._output.append((Peer(COORDINATOR_GROUP, name), payload))
        else:
            for forwarded in self._unanswered.list_items():
                self.send_message(sender, forwarded)
