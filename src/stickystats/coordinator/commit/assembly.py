"""Decides which coordinator replica turns a batch's sealed replies into documents.

At low load the leader does. Otherwise its commit call names the followers that collect the sealed
replies, a slice of the sites each. It orders the documents when it starts that call.
In a large network most of a reply is shares, so each collector passes the first one only its
ciphertexts and the XOR of its shares. A follower holds nothing durable: if it fails or becomes
slow, the leader repeats the commit call and names others.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from stickystats.consensus.interface import Group
from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.followers import Followers
from stickystats.coordinator.commit.rounds import Round
from stickystats.coordinator.commit.slices import ROUND_RETENTION_MS
from stickystats.coordinator.state.archive import Archive
from stickystats.protocol.batch import BatchJob
from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.messages import Message, Position, encode, get_collector
from stickystats.protocol.recent_calls import RecentCalls
from stickystats.protocol.seal import SHARE_SIZE_BYTES, combine_shares

REPLY_TIMEOUT_MS = 1000.0  # From the end of the round, or the latest sealed reply, to the next one.
ORDER_TIMEOUT_MS = 5000.0
ORDER_BYTES_PER_MS = 4000  # Of sealed replies. It extends the timeout of a large order.


class OrderedRelease(Message, frozen=True):
    release_id: bytes
    network_snapshot_id: bytes
    definitions: tuple[bytes, ...]


class Order(Message, frozen=True, tag=1):
    call_id: bytes
    releases: list[OrderedRelease]  # In the order of the commit call.
    collectors: tuple[str, ...]
    is_due: bool  # Every site has answered the leader. Only the assembler gets this second order.


class Slice(Message, frozen=True, tag=4):
    call_id: bytes
    combined_shares: bytes
    ciphertexts: dict[str, bytes]  # By site.


class Documents(Message, frozen=True, tag=2):
    call_id: bytes
    documents: dict[int, bytes]  # By index in the order. Empty bytes if that release failed.


class OrderFailure(Message, frozen=True, tag=3):
    call_id: bytes
    collector: str  # The one that failed.


def create_batch_job(
    archive: Archive, order: Order, replies: list[bytes], combined_shares: bytes = b""
) -> BatchJob:
    jobs = []
    for release in order.releases:
        record = archive.get_network(release.network_snapshot_id).record
        jobs.append(
            AssemblyJob(
                release_id=release.release_id,
                roster=archive.get_roster(record.roster_id),
                network_snapshot_id=release.network_snapshot_id,
                snapshots=list(record.snapshots),
                as_of=list(record.as_of),
                definitions=list(release.definitions),
            )
        )
    return BatchJob(order.call_id, jobs, replies, combined_shares)


def _create_order(commit_round: Round) -> Order:
    releases = [
        OrderedRelease(request.release_id, request.network_snapshot_id, request.definitions)
        for request in (attempt.request for attempt in commit_round.attempts)
    ]
    return Order(
        commit_round.call_id, releases, commit_round.followers, not commit_round.unanswered
    )


@dataclass(slots=True)
class Assembly:
    """A batch whose documents the leader is waiting for."""

    collectors: tuple[str, ...]  # Empty for the leader itself.
    attempts: dict[int, Attempt]  # By index in the order, until each has its document.
    positions: dict[str, Position]  # Of the sites, after their commits.
    deadline_ms: float
    arrival_ms: float  # Of the replies. Receiving them can itself make a follower look slow.
    is_expired: bool  # The round took so long that its collectors may have dropped the replies.
    is_opened: bool = False
    has_failed: bool = False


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
            if assembly.collectors:
                counts[assembly.collectors[0]] += len(assembly.attempts)
        return counts

    def start_collection(self, commit_round: Round) -> None:
        for name in commit_round.followers:
            self._followers.send_message(name, _create_order(commit_round))

    def start_assembly(
        self, commit_round: Round, positions: dict[str, Position], now_ms: float
    ) -> None:
        """Every site has answered."""
        order, links, deadline_ms = _create_order(commit_round), commit_round.links, math.inf
        if order.collectors:
            size_bytes = len(links) * commit_round.reply_bytes
            deadline_ms = now_ms + ORDER_TIMEOUT_MS + size_bytes / ORDER_BYTES_PER_MS
            self._followers.send_message(order.collectors[0], order)
        else:
            replies = [commit_round.sealed_replies[link] for link in links]
            self._start_job(create_batch_job(self._archive, order, replies))
        self.pending[order.call_id] = Assembly(
            order.collectors,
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
        for call_id, assembly in list(self.pending.items()):
            if now_ms >= assembly.deadline_ms:
                self.fail_order(call_id, assembly.collectors[0], now_ms)
            # After the first document, only the assembler has work left.
            names = assembly.collectors[: 1 if assembly.is_opened else None]
            if assembly.has_failed or any(
                followers.detect_stall(name, assembly.arrival_ms, now_ms) for name in names
            ):
                yield self.pending.pop(call_id)


@dataclass(slots=True)
class _Collection:
    order: Order
    site_count: int  # Of the roster.
    ciphertexts: dict[str, bytes]  # By site, in roster order.
    missing_sites: set[str]
    shares: list[bytes]  # Each is of one site or of one slice.
    deadline_ms: float


class ReplyCollector:
    """A follower's side: it collects the sealed replies that an order names."""

    def __init__(
        self,
        group: Group,
        get_archive: Callable[[], Archive],
        start_job: Callable[[BatchJob], None],
    ) -> None:
        self._group = group
        self._get_archive = get_archive
        self._start_job = start_job
        # By site, so that no site can displace the replies of another.
        self._early_replies: dict[str, RecentCalls[bytes]] = defaultdict(RecentCalls)
        self._early_slices: dict[str, RecentCalls[Slice]] = defaultdict(RecentCalls)
        self._finished_calls: RecentCalls[None] = RecentCalls(ROUND_RETENTION_MS)
        self._collections: dict[bytes, _Collection] = {}  # By call id.

    def add_reply(self, site: str, call_id: bytes, sealed: bytes, now_ms: float) -> None:
        collection = self._collections.get(call_id)
        if collection is None:
            self._early_replies[site].put_item(call_id, sealed, len(sealed), now_ms)
        elif site in collection.missing_sites:
            offset = collection.site_count * SHARE_SIZE_BYTES
            self._extend_collection(collection, sealed[:offset], {site: sealed[offset:]}, now_ms)

    def add_slice(self, sender: str, message: Slice, now_ms: float) -> None:
        collection, ciphertexts = self._collections.get(message.call_id), message.ciphertexts
        if collection is None:
            size_bytes = sum(map(len, ciphertexts.values()))
            self._early_slices[sender].put_item(message.call_id, message, size_bytes, now_ms)
        elif ciphertexts.keys() <= collection.missing_sites:
            self._extend_collection(collection, message.combined_shares, ciphertexts, now_ms)

    def add_order(self, order: Order, now_ms: float) -> None:
        deadline_ms = now_ms + (REPLY_TIMEOUT_MS if order.is_due else ROUND_RETENTION_MS)
        if (collection := self._collections.get(order.call_id)) and order.is_due:
            collection.order, collection.deadline_ms = order, deadline_ms
        if collection or order.call_id in self._finished_calls:
            return
        archive = self._get_archive()
        network_ids = [release.network_snapshot_id for release in order.releases]
        if not all(map(archive.find_network, network_ids)):  # This replica is behind.
            return self._report_failure(order, order.collectors[0])
        sites = archive.get_network(network_ids[0]).record.sites
        site_count, peer_names = len(sites), self._group.peer_names
        if order.collectors[0] in peer_names:  # Another follower assembles.
            sites = tuple(
                site for site in sites if get_collector(order.collectors, site) not in peer_names
            )
            if not sites:
                return
        self._collections[order.call_id] = _Collection(
            order, site_count, dict.fromkeys(sites, b""), set(sites), [], deadline_ms
        )
        for site in sites:
            if sealed := self._early_replies[site].pop_item(order.call_id):
                self.add_reply(site, order.call_id, sealed, now_ms)
        for sender, slices in self._early_slices.items():
            if message := slices.pop_item(order.call_id):
                self.add_slice(sender, message, now_ms)

    def remove_expired_replies(self, site: str, now_ms: float) -> None:
        self._early_replies[site].remove_expired(now_ms)
        for slices in self._early_slices.values():
            slices.remove_expired(now_ms)

    def fail_overdue_orders(self, now_ms: float) -> None:
        for call_id, collection in list(self._collections.items()):
            if now_ms >= collection.deadline_ms:
                del self._collections[call_id]
                order, site = collection.order, min(collection.missing_sites)
                self._report_failure(order, get_collector(order.collectors, site))

    def send_to_leader(self, message: Documents | OrderFailure) -> None:
        if (name := self._group.leader_name) and name in self._group.peer_names:
            self._group.send_to_replica(name, encode(message))

    def _report_failure(self, order: Order, collector: str) -> None:
        if order.is_due:
            self.send_to_leader(OrderFailure(order.call_id, collector))

    def _extend_collection(
        self, collection: _Collection, shares: bytes, ciphertexts: dict[str, bytes], now_ms: float
    ) -> None:
        collection.shares.append(shares)
        collection.ciphertexts |= ciphertexts
        collection.missing_sites.difference_update(ciphertexts)
        collection.deadline_ms = max(collection.deadline_ms, now_ms + REPLY_TIMEOUT_MS)
        if not collection.missing_sites:
            self._finish_collection(self._collections.pop(collection.order.call_id))

    def _finish_collection(self, collection: _Collection) -> None:
        order, ciphertexts = collection.order, collection.ciphertexts
        shares = combine_shares(collection.shares, collection.site_count).tobytes()
        if (assembler := order.collectors[0]) in self._group.peer_names:
            message = Slice(order.call_id, shares, ciphertexts)
            return self._group.send_to_replica(assembler, encode(message))
        archive = self._get_archive()
        self._start_job(create_batch_job(archive, order, list(ciphertexts.values()), shares))
