"""Decides, without I/O, how one replica gets an intact store of every snapshot that is bound.

Rows never enter the log, so a replica that has the whole log may still lack them. A store's states:

    checking -> intact    it passes its first verification since the boot
    any      -> intact    an upload or a copy is installed
    intact   -> copying   it is missing or fails a verification; also from checking
    copying  -> lost      no peer has it, or those that might have stayed unreachable for too long
    lost     -> copying   a peer has it again

A replica is caught up only when none of its stores is checking or copying.
"""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache, partial
from typing import Literal, Protocol

import msgspec

from stickystats.query.identity import hash_fields
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.model import SiteState

# How long releases wait for an unreachable peer that may have the only intact copy of a store.
UNREACHABLE_PEER_TIMEOUT_MS = 30_000.0

CopyState = Literal["checking", "intact", "copying", "lost"]
RepairOutcome = Literal["repaired", "pending", "lost"]
FetchOutcome = Literal["installed", "damaged", "failed"]
FileSizes = dict[str, int]
Listing = FileSizes | Literal["verifying"] | None


class StoreKey(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Identifies a store. Two builds of the same rows have one key, and may differ in bytes."""

    dataset: str
    snapshot: str
    fingerprint: bytes

    @property
    def directory_name(self) -> str:
        return _get_directory_name(self)


@lru_cache(maxsize=64)
def _get_directory_name(key: StoreKey) -> str:
    fields = (key.dataset.encode(), key.snapshot.encode(), key.fingerprint)
    return hash_fields("store-directory", *fields)[:16].hex()


def list_store_keys(state: SiteState, is_retired: bool = False) -> list[StoreKey]:
    return [
        StoreKey(dataset_name, name, snapshot.fingerprint)
        for dataset_name, dataset in state.datasets.items()
        for name, snapshot in dataset.snapshots.items()
        if snapshot.fingerprint and snapshot.is_retired == is_retired
    ]


class Replica(Protocol):
    @property
    def machine(self) -> SiteMachine: ...

    @property
    def is_leader(self) -> bool: ...

    def transfer_leadership(self, successor: str) -> None: ...


class StoreOperations(Protocol):
    """Each method calls its callback later, exactly once unless the snapshot is retired."""

    def start_verification(
        self, key: StoreKey, is_full_read: bool, callback: Callable[[bool | None], None]
    ) -> None:
        """The result is whether the store is intact, or `None` after a read error."""

    def start_listing(
        self,
        key: StoreKey,
        peer: str,
        is_full_read: bool,
        callback: Callable[[Listing], None],
    ) -> None:
        """The result is empty if `peer` has no intact store, and `None` if it is unreachable."""

    def start_fetch(
        self,
        key: StoreKey,
        peer: str,
        file_sizes: FileSizes,
        callback: Callable[[FetchOutcome], None],
    ) -> None: ...


@dataclass(slots=True)
class _Copy:
    key: StoreKey
    state: CopyState = "checking"
    is_busy: bool = False  # From the start of a verification to the end of any repair.
    is_fetching: bool = False
    was_fetch_damaged: bool = False
    install_count: int = 0
    missing_since_ms: float = 0.0
    holders: deque[str] = field(default_factory=deque)  # The peers that offer it in this repair.
    waiters: list[Callable[[RepairOutcome], None]] = field(default_factory=list)


@dataclass(slots=True)
class _Repair:
    """One round over the peers. It fetches from them in the order of their answers."""

    copy: _Copy
    is_unreadable: bool  # The local copy may be intact, like that of an unreachable peer.
    listings: dict[str, Listing] = field(default_factory=dict)
    tried_peers: set[str] = field(default_factory=set)
    is_finished: bool = False


class StoreCopies:
    def __init__(
        self,
        replica: Replica,
        peers: Sequence[str],
        operations: StoreOperations,
        get_monotonic_ms: Callable[[], float],
    ) -> None:
        self._replica = replica
        self._peers = peers
        self._operations = operations
        self._get_monotonic_ms = get_monotonic_ms
        self._copies: dict[StoreKey, _Copy] = {}

    def get_states(self) -> dict[StoreKey, CopyState]:
        """Return the state of each store that the applied state binds."""
        return {key: self._get_copy(key).state for key in self._list_bound_keys()}

    def list_intact_keys(self) -> list[StoreKey]:
        """Include the uploads whose binding this replica has yet to apply."""
        return [key for key, copy in self._copies.items() if copy.state == "intact"]

    def is_current(self, key: StoreKey) -> bool:
        dataset = self._replica.machine.state.datasets.get(key.dataset)
        return dataset is not None and dataset.current_snapshot == key.snapshot

    def can_lead(self) -> bool:
        """Return whether no peer could serve the current snapshots sooner."""
        states = map(self._find_current_state, self._replica.machine.state.datasets)
        return not any(state in ("checking", "copying") for state in states)

    def is_current_store_intact(self, dataset_name: str) -> bool:
        return self._find_current_state(dataset_name) == "intact"

    def get_stalled_duration_ms(self, key: StoreKey) -> float:
        """Return how long the store has been missing or damaged, or 0 while it is being fetched."""
        copy = self._get_copy(key)
        if copy.is_fetching or copy.state in ("checking", "intact"):
            return 0.0
        return self._get_monotonic_ms() - copy.missing_since_ms

    def record_install(self, key: StoreKey) -> None:
        copy = self._get_copy(key)
        copy.state = "intact"
        copy.install_count += 1

    def forget_store(self, key: StoreKey) -> None:
        """Call this when an unbound or retired store is erased."""
        if (copy := self._copies.pop(key, None)) is not None:
            self._notify_waiters(copy, "pending")

    def verify_stores(self) -> None:
        """Verify each bound store, the current ones first, and repair those that fail."""
        for key in sorted(self._list_bound_keys(), key=self.is_current, reverse=True):
            self._verify_copy(self._get_copy(key))

    def recover_store(self, key: StoreKey, callback: Callable[[RepairOutcome], None]) -> None:
        """Repair a store that a job could not scan. "pending" leaves the job to be resent."""
        if key not in self._list_bound_keys():
            return callback("pending")
        copy = self._get_copy(key)
        copy.waiters.append(callback)
        if copy.is_fetching:
            self._yield_leadership(copy)
        self._verify_copy(copy)

    def _find_current_state(self, dataset_name: str) -> CopyState | None:
        dataset = self._replica.machine.state.datasets[dataset_name]
        snapshot_id = dataset.current_snapshot or ""
        if (snapshot := dataset.snapshots.get(snapshot_id)) and snapshot.fingerprint:
            return self._get_copy(StoreKey(dataset_name, snapshot_id, snapshot.fingerprint)).state
        return None

    def _list_bound_keys(self) -> list[StoreKey]:
        return list_store_keys(self._replica.machine.state)

    def _get_copy(self, key: StoreKey) -> _Copy:
        return self._copies.get(key) or self._copies.setdefault(key, _Copy(key))

    def _verify_copy(self, copy: _Copy) -> None:
        if not copy.is_busy:
            # Only a full read detects damage that `stat` does not show, which a scan may have met.
            copy.is_busy, is_full_read = True, bool(copy.waiters)
            callback = partial(self._finish_verification, copy, copy.install_count, is_full_read)
            self._operations.start_verification(copy.key, is_full_read, callback)

    def _finish_verification(
        self, copy: _Copy, install_count: int, is_full_read: bool, is_intact: bool | None
    ) -> None:
        if is_intact or install_count != copy.install_count:
            copy.state, copy.is_busy = "intact", False
            if is_full_read:
                self._notify_waiters(copy, "repaired")
            elif copy.waiters:
                self._verify_copy(copy)
            return
        if copy.state in ("checking", "intact"):
            copy.state, copy.missing_since_ms = "copying", self._get_monotonic_ms()
        repair = _Repair(copy, is_intact is None)
        copy.holders.clear()
        for peer in self._peers:
            # After a damaged fetch the peers read their whole stores, since a peer that is
            # unaware of its damage would offer its store for ever.
            callback = partial(self._record_listing, repair, peer)
            self._operations.start_listing(copy.key, peer, copy.was_fetch_damaged, callback)
        self._continue_repair(repair)

    def _record_listing(self, repair: _Repair, peer: str, listing: Listing) -> None:
        repair.listings[peer] = listing
        if isinstance(listing, dict) and listing and not repair.is_finished:
            repair.copy.holders.append(peer)
        self._continue_repair(repair)

    def _finish_fetch(self, repair: _Repair, outcome: FetchOutcome) -> None:
        copy = repair.copy
        copy.is_fetching, copy.was_fetch_damaged = False, outcome == "damaged"
        if outcome == "installed":
            self.record_install(copy.key)
        self._continue_repair(repair)

    def _continue_repair(self, repair: _Repair) -> None:
        copy = repair.copy
        if repair.is_finished or copy.is_fetching:
            return
        if copy.state == "intact":
            return self._finish_repair(repair, "repaired")
        for peer, file_sizes in repair.listings.items():
            if isinstance(file_sizes, dict) and file_sizes and peer not in repair.tried_peers:
                repair.tried_peers.add(peer)
                copy.state, copy.is_fetching = "copying", True
                callback = partial(self._finish_fetch, repair)
                self._operations.start_fetch(copy.key, peer, file_sizes, callback)
                return self._yield_leadership(copy)
        if len(repair.listings) < len(self._peers):
            return
        is_waiting = self.get_stalled_duration_ms(copy.key) < UNREACHABLE_PEER_TIMEOUT_MS
        listings = repair.listings.values()
        is_waiting &= repair.is_unreadable or None in listings
        if repair.tried_peers or "verifying" in listings or is_waiting:
            return self._finish_repair(repair, "pending")
        copy.state = "lost"
        self._finish_repair(repair, "lost")

    def _finish_repair(self, repair: _Repair, outcome: RepairOutcome) -> None:
        repair.is_finished, repair.copy.is_busy = True, False
        self._notify_waiters(repair.copy, outcome)

    def _yield_leadership(self, copy: _Copy) -> None:
        """A fetch can take minutes, and never ends if this replica's disk is full."""
        if self._replica.is_leader and (copy.waiters or self.is_current(copy.key)):
            self._replica.transfer_leadership(copy.holders[0])
            copy.holders.rotate(-1)  # That peer may be recovering.
        self._notify_waiters(copy, "pending")

    def _notify_waiters(self, copy: _Copy, outcome: RepairOutcome) -> None:
        waiters, copy.waiters = copy.waiters, []
        for callback in waiters:
            callback(outcome)
