"""A follower's side of an assembly: it collects the sealed replies of its slice of the sites.

In a large network most of a reply is shares. So a collector sends each assembler only the XOR of
its slice's shares, and those parts of the ciphertexts that hold that assembler's releases.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from stickystats.consensus.interface import Group
from stickystats.coordinator.commit.assembly.assignment import Order, create_batch_job
from stickystats.coordinator.commit.assembly.slices import ROUND_RETENTION_MS
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.protocol import seal
from stickystats.protocol.batch import BatchJob
from stickystats.protocol.messages import Message, encode, get_collector
from stickystats.protocol.recent_calls import RecentCalls

REPLY_TIMEOUT_MS = 1000.0  # From the end of the round, or the latest sealed reply, to the next one.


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


@dataclass(slots=True)
class _Replies:
    missing_sites: set[str]
    ciphertexts: dict[str, bytes] = field(default_factory=dict)  # By site.
    shares: list[bytes] = field(default_factory=list)  # Each is of one site or of one slice.

    def add_replies(self, shares: bytes, ciphertexts: dict[str, bytes]) -> bool:
        """Return False for replies that are not missing."""
        if not ciphertexts.keys() <= self.missing_sites:
            return False
        self.shares.append(shares)
        self.ciphertexts |= ciphertexts
        self.missing_sites.difference_update(ciphertexts)
        return True


@dataclass(slots=True)
class _Collection:
    order: Order
    sites: tuple[str, ...]  # The roster.
    release_indexes: range  # Of the documents that this replica assembles.
    requests: list[Request]  # Of `release_indexes`.
    own_slice: _Replies
    all_slices: _Replies  # Of `release_indexes` only.
    deadline_ms: float


class ReplyCollector:
    def __init__(
        self,
        group: Group,
        get_machine: Callable[[], CoordinatorMachine],
        start_job: Callable[[BatchJob], None],
    ) -> None:
        self._group = group
        self._get_machine = get_machine
        self._start_job = start_job
        # What arrives before its order. By sender, so that no site can displace another's replies.
        self._early_replies: dict[str, RecentCalls[bytes]] = defaultdict(RecentCalls)
        self._early_slices: dict[str, RecentCalls[Slice]] = defaultdict(RecentCalls)
        self._collections: dict[bytes, _Collection] = {}  # By call id.
        # Of each finished collection, the index of its first release.
        self._first_indexes: RecentCalls[int] = RecentCalls(ROUND_RETENTION_MS)

    def add_order(self, order: Order, now_ms: float) -> None:
        deadline_ms = now_ms + (REPLY_TIMEOUT_MS if order.is_due else ROUND_RETENTION_MS)
        if (collection := self._collections.get(order.call_id)) and order.is_due:
            collection.order, collection.deadline_ms = order, deadline_ms
        if collection or order.call_id in self._first_indexes:
            return
        # The leader repeats a release's commit only after it has abandoned the earlier round.
        release_ids = set(order.release_ids)
        for call_id, earlier in list(self._collections.items()):
            if not release_ids.isdisjoint(earlier.order.release_ids):
                del self._collections[call_id]
        [own_name] = set(order.collectors).difference(self._group.peer_names)
        machine = self._get_machine()
        requests = list(filter(None, map(machine.state.requests.get, order.release_ids)))
        if len(requests) < len(order.release_ids):  # This replica is behind, or one has ended.
            return self._report_failure(order, own_name)
        sites = machine.archive.get_network(requests[0].network_snapshot_id).record.sites
        own_sites = [site for site in sites if get_collector(order.collectors, site) == own_name]
        indexes = range(*order.assignments.get(own_name, (0, 0)))
        if not own_sites and not indexes:
            return
        replies = (_Replies(set(own_sites)), _Replies(set(sites if indexes else ())))
        self._collections[order.call_id] = _Collection(
            order, sites, indexes, requests[indexes.start : indexes.stop], *replies, deadline_ms
        )
        for site in own_sites:
            if sealed := self._early_replies[site].pop_item(order.call_id):
                self.add_reply(site, order.call_id, sealed, now_ms)
        for sender, slices in self._early_slices.items():
            if message := slices.pop_item(order.call_id):
                self.add_slice(sender, message, now_ms)

    def add_reply(self, site: str, call_id: bytes, sealed: bytes, now_ms: float) -> None:
        if (collection := self._collections.get(call_id)) is None:
            return self._early_replies[site].put_item(call_id, sealed, len(sealed), now_ms)
        offset = len(collection.sites) * seal.SHARE_SIZE_BYTES
        if collection.own_slice.add_replies(sealed[:offset], {site: sealed[offset:]}):
            if not collection.own_slice.missing_sites:
                self._distribute_slice(collection)
            self._record_progress(collection, now_ms)

    def add_slice(self, sender: str, message: Slice, now_ms: float) -> None:
        if (collection := self._collections.get(message.call_id)) is None:
            size_bytes = sum(map(len, message.ciphertexts.values()))
            return self._early_slices[sender].put_item(message.call_id, message, size_bytes, now_ms)
        self._merge_slice(collection, message)
        self._record_progress(collection, now_ms)

    def send_documents(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        """`documents` are by index in this replica's job."""
        if (first_index := self._first_indexes.get_item(call_id)) is not None:
            documents = {first_index + index: item for index, item in documents.items()}
            self._send_to_leader(Documents(call_id, documents))

    def remove_expired_replies(self, site: str, now_ms: float) -> None:
        self._early_replies[site].remove_expired(now_ms)
        for slices in self._early_slices.values():
            slices.remove_expired(now_ms)

    def fail_overdue_orders(self, now_ms: float) -> None:
        for call_id, collection in list(self._collections.items()):
            if now_ms >= collection.deadline_ms:
                order = self._collections.pop(call_id).order
                site = min(
                    collection.own_slice.missing_sites or collection.all_slices.missing_sites
                )
                self._report_failure(order, get_collector(order.collectors, site))

    def _distribute_slice(self, collection: _Collection) -> None:
        order, replies, site_count = collection.order, collection.own_slice, len(collection.sites)
        shares = seal.combine_shares(replies.shares, site_count).tobytes()
        starts = [part.start for part in seal.list_parts(site_count, len(order.release_ids))]
        parts = {
            site: seal.split_parts(ciphertext, len(starts))
            for site, ciphertext in replies.ciphertexts.items()
        }
        for name, (start, stop) in order.assignments.items():
            selection = slice(bisect_left(starts, start), bisect_left(starts, stop))
            ciphertexts = {site: seal.join_parts(items[selection]) for site, items in parts.items()}
            message = Slice(order.call_id, shares, ciphertexts)
            if name in self._group.peer_names:
                self._group.send_to_replica(name, encode(message))
            else:
                self._merge_slice(collection, message)

    def _merge_slice(self, collection: _Collection, message: Slice) -> None:
        replies, sites = collection.all_slices, collection.sites
        is_new = replies.add_replies(message.combined_shares, message.ciphertexts)
        if is_new and not replies.missing_sites:
            shares = seal.combine_shares(replies.shares, len(sites)).tobytes()
            ciphertexts = [replies.ciphertexts[site] for site in sites]
            order, requests = collection.order, collection.requests
            self._start_job(
                create_batch_job(self._get_machine().archive, order, requests, ciphertexts, shares)
            )

    def _record_progress(self, collection: _Collection, now_ms: float) -> None:
        collection.deadline_ms = max(collection.deadline_ms, now_ms + REPLY_TIMEOUT_MS)
        if not collection.own_slice.missing_sites and not collection.all_slices.missing_sites:
            call_id = collection.order.call_id
            del self._collections[call_id]
            self._first_indexes.put_item(call_id, collection.release_indexes.start, 0, now_ms)

    def _report_failure(self, order: Order, collector: str) -> None:
        if order.is_due:
            self._send_to_leader(OrderFailure(order.call_id, collector))

    def _send_to_leader(self, message: Documents | OrderFailure) -> None:
        if (name := self._group.leader_name) and name in self._group.peer_names:
            self._group.send_to_replica(name, encode(message))
