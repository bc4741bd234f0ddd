"""Decides which coordinator replicas turn a batch's sealed replies into documents.

At low load the leader does. Otherwise its commit call names the followers that collect the sealed
replies, a slice of the sites each. When it starts that call, it orders some of the documents from
each of them. A follower holds nothing durable: if it fails or becomes slow, the leader repeats the
commit call and names others.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise

from stickystats.coordinator.commit.assembly.slices import ROUND_RETENTION_MS
from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.rounds import Round
from stickystats.coordinator.commit.scheduling.followers import Followers
from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import Request
from stickystats.protocol.batch import BatchJob
from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.messages import Message, Position
from stickystats.protocol.seal import list_parts

ORDER_TIMEOUT_MS = 5000.0
ORDER_BYTES_PER_MS = 4000  # Of sealed replies. It extends the timeout of a large order.


class OrderedRelease(Message, frozen=True):
    release_id: bytes
    # From protocol version 8 on, these are empty in an `Order`, as a follower has them.
    network_snapshot_id: bytes
    definitions: tuple[bytes, ...]


class Order(Message, frozen=True, tag=1):
    call_id: bytes
    releases: list[OrderedRelease]  # In the order of the commit call.
    collectors: tuple[str, ...]
    assignments: dict[str, tuple[int, int]]  # By assembler, a start and stop index in `releases`.
    is_due: bool  # Every site has answered the leader. Only the assemblers get this second order.

    @property
    def release_ids(self) -> tuple[bytes, ...]:
        return tuple([release.release_id for release in self.releases])


def create_assembly_job(archive: Archive, release: OrderedRelease | Request) -> AssemblyJob:
    record = archive.get_network(release.network_snapshot_id).record
    return AssemblyJob(
        release_id=release.release_id,
        roster=archive.get_roster(record.roster_id),
        network_snapshot_id=release.network_snapshot_id,
        snapshots=list(record.snapshots),
        as_of=list(record.as_of),
        definitions=list(release.definitions),
    )


def create_batch_job(
    archive: Archive,
    order: Order,
    requests: list[Request],
    replies: list[bytes],
    combined_shares: bytes = b"",
) -> BatchJob:
    jobs = [create_assembly_job(archive, request) for request in requests]
    return BatchJob(order.call_id, jobs, replies, combined_shares, order.release_ids)


def _create_order(commit_round: Round) -> Order:
    releases = [
        OrderedRelease(request.release_id, b"", ())
        for request in (attempt.request for attempt in commit_round.attempts)
    ]
    names, parts = commit_round.followers, list_parts(len(commit_round.links), len(releases))
    count = min(len(names), len(parts))
    starts = [parts[index * len(parts) // count].start for index in range(count)]
    assignments = dict(zip(names[:count], pairwise([*starts, len(releases)]), strict=True))
    return Order(commit_round.call_id, releases, names, assignments, not commit_round.unanswered)


@dataclass(slots=True)
class Assembly:
    """A batch whose documents the leader is waiting for."""

    order: Order
    attempts: dict[int, Attempt]  # By index in the order, until each has its document.
    positions: dict[str, Position]  # Of the sites, after their commits.
    deadline_ms: float
    arrival_ms: float  # Of the replies. Receiving them can itself make a follower look slow.
    is_expired: bool  # The round took so long that its collectors may have dropped the replies.
    is_opened: bool = False
    has_failed: bool = False

    def count_pending_documents(self) -> dict[str, int]:
        """Return their number for each follower that has some."""
        return {
            name: count
            for name, bounds in self.order.assignments.items()
            if (count := len(self.attempts.keys() & range(*bounds)))
        }


class Assemblies:
    """The leader's side. Lives for one term of leadership."""

    def __init__(
        self, followers: Followers, archive: Archive, start_job: Callable[[BatchJob], None]
    ) -> None:
        self._followers = followers
        self._archive = archive
        self._start_job = start_job
        self.pending: dict[bytes, Assembly] = {}  # By call id.

    def count_pending_documents(self) -> Counter[str]:
        """Return their number by assembling follower."""
        counts: Counter[str] = Counter()
        for assembly in self.pending.values():
            counts.update(assembly.count_pending_documents())
        return counts

    def start_collection(self, commit_round: Round) -> None:
        if commit_round.followers:
            order = _create_order(commit_round)
            for name in order.collectors:
                self._followers.send_message(name, order)

    def start_assembly(
        self, commit_round: Round, positions: dict[str, Position], now_ms: float
    ) -> None:
        """Every site has answered."""
        order, links, deadline_ms = (
            _create_order(commit_round),
            commit_round.links,
            math.inf,
        )
        if order.collectors:
            size_bytes = len(links) * commit_round.reply_bytes
            deadline_ms = now_ms + ORDER_TIMEOUT_MS + size_bytes / ORDER_BYTES_PER_MS
            for name in order.assignments:
                self._followers.send_message(name, order)
        else:
            replies = [commit_round.sealed_replies[link] for link in links]
            requests = [attempt.request for attempt in commit_round.attempts]
            self._start_job(create_batch_job(self._archive, order, requests, replies))
        self.pending[order.call_id] = Assembly(
            order,
            dict(enumerate(commit_round.attempts)),
            positions,
            deadline_ms,
            arrival_ms=now_ms + commit_round.get_transfer_ms(len(links)),
            is_expired=now_ms >= commit_round.sent_ms + ROUND_RETENTION_MS,
        )

    def fail_order(self, call_id: bytes, collector: str, now_ms: float) -> None:
        if assembly := self.pending.get(call_id):
            assembly.has_failed = True
            if not assembly.is_expired:
                self._followers.record_failure(collector, now_ms)

    def take_abandoned(self, now_ms: float) -> Iterable[Assembly]:
        """Remove the assemblies of failed followers. Raft's heartbeats pace this check."""
        followers = self._followers
        has_slow_follower = bool(self.pending) and followers.has_slow_follower()
        for call_id, assembly in list(self.pending.items()):
            if now_ms >= assembly.deadline_ms:
                for name in assembly.count_pending_documents():
                    self.fail_order(call_id, name, now_ms)
            if not (assembly.has_failed or has_slow_follower):
                continue
            # After the first document, every slice has been sent.
            names = (
                assembly.count_pending_documents()
                if assembly.is_opened
                else assembly.order.collectors
            )
            if assembly.has_failed or any(
                followers.detect_stall(name, assembly.arrival_ms, now_ms) for name in names
            ):
                yield self.pending.pop(call_id)
