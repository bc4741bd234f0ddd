"""A follower's side of a round: it calls a slice of the sites, and reports their replies.

It drops the second copy of each reply, and joins the others into a few messages. It decides
nothing: the leader counts the answers, keeps the sites' positions, and resends.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from stickystats.consensus.interface import Group, Peer
from stickystats.coordinator.commit.links import CallOutbox, Link
from stickystats.protocol.messages import (
    Call,
    Committed,
    Failure,
    LogPosition,
    Message,
    Position,
    Reply,
    encode,
)
from stickystats.protocol.recent_calls import RecentCalls

REPORT_DELAY_MS = 15.0  # The last reply of a slice, and an error, are reported at once.
ROUND_RETENTION_MS = 30_000.0  # A follower is not told when the leader abandons a round.

SiteCall = tuple[str, Position | None, int]  # The site, its position and the number of copies.


class SliceCall(Message, frozen=True, tag=5):
    call_id: bytes
    transmission: int
    body: bytes
    site_calls: list[SiteCall]  # In the order of sending.
    log_position: LogPosition | None = None


class SliceReplies(Message, frozen=True, tag=6):
    replies: list[tuple[str, Reply]]  # With the site, and without sealed values.


@dataclass(slots=True)
class _Slice:
    leader: str
    unanswered_sites: set[str]
    failed_sites: set[str]


class SliceCaller:
    def __init__(self, group: Group, get_link: Callable[[str], Link]) -> None:
        self._group = group
        self._get_link = get_link
        self._slices: RecentCalls[_Slice] = RecentCalls(ROUND_RETENTION_MS)
        self._outbox = CallOutbox()
        self._reports: dict[str, list[tuple[str, Reply]]] = {}  # By leader.
        self.deadline_ms = math.inf

    def start_slice(self, leader: str, call: SliceCall, now_ms: float) -> None:
        sites = {site for site, _, _ in call.site_calls}
        if earlier := self._slices.pop_item(call.call_id):
            sites |= earlier.unanswered_sites
        self._slices.put_item(call.call_id, _Slice(leader, sites, set()), 0, now_ms)
        for site, position, copy_count in call.site_calls:
            site_call = Call(
                position, call.call_id, call.transmission, call.body, call.log_position
            )
            self._outbox.add_call(link := self._get_link(site), site_call, copy_count)
            if not link.replicas:
                self.add_reply(site, Reply(None, call.call_id, Failure()), now_ms)

    def add_reply(self, site: str, reply: Reply, now_ms: float) -> bool:
        """Return False if the call belongs to no slice."""
        if (site_slice := self._slices.get_item(reply.call_id)) is None:
            return False
        is_failure = isinstance(reply.answer, Failure)
        if site not in site_slice.unanswered_sites or (
            is_failure and site in site_slice.failed_sites
        ):
            return True
        if is_failure:
            site_slice.failed_sites.add(site)
        else:
            site_slice.unanswered_sites.remove(site)
        if isinstance(reply.answer, Committed):
            reply = replace(reply, answer=Committed(b""))
        self._reports.setdefault(site_slice.leader, []).append((site, reply))
        delay_ms = 0 if is_failure or not site_slice.unanswered_sites else REPORT_DELAY_MS
        self.deadline_ms = min(self.deadline_ms, now_ms + delay_ms)
        return True

    def take_messages(self, now_ms: float) -> list[tuple[Peer, bytes]]:
        """Send the reports that are due, and return the calls."""
        if now_ms >= self.deadline_ms:
            for leader, replies in self._reports.items():
                self._group.send_to_replica(leader, encode(SliceReplies(replies)))
            self._reports, self.deadline_ms = {}, math.inf
        return self._outbox.take_messages()
