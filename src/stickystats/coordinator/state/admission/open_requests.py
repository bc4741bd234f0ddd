"""The queue of open requests: its limits, and its indexes, which follow from the replicated state.

A dataset has a bounded number of *resident* requests, which are in `state.requests` and so in every
checkpoint. Further ones are *spilled* to records. They get no attempt, and become resident oldest
first. Otherwise they are like any waiting request: an entry that concerns one loads it into
`state.requests`, and `store_spilled_requests` moves it back when that entry ends.
"""

from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple, Protocol

from stickystats.coordinator.state.accounting.holders import add_count
from stickystats.coordinator.state.admission.spilled_requests import SpilledRequests
from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import CoordinatorState, Refused, Request, Sweep


class Capacity(NamedTuple):
    """The part of the queue that any analyst may use."""

    request_count: int
    size_bytes: int


SHARED_CAPACITY = Capacity(131_072, 2**30)  # 26 hours at 5,000 requests an hour.
LEGACY_SHARED_CAPACITY = Capacity(6144, 64 * 2**20)  # Under `rules_version` 0 to 2.
RESIDENT_CAPACITY = Capacity(6144, 64 * 2**20)  # Per dataset.
# In addition, divided equally among all analysts, because a pending release cannot be evicted for
# one who comes later. A request within that share is never spilled.
RESERVED_REQUESTS, RESERVED_BYTES = 2048, 16 * 2**20
MAX_OPEN_REQUESTS_PER_ANALYST = 512
MAX_OPEN_BYTES_PER_ANALYST = 48 * 2**20
LEGACY_MAX_OPEN_BYTES = 64 * 2**20  # Of definitions, under `rules_version` 0.
SWEEP_STEP_REQUESTS = 32  # Per entry and sweep. A change needs a new `rules_version`.


class Observer(Protocol):
    """Volatile listeners. They must not change the replicated state."""

    def on_reserved(self, request: Request) -> None: ...

    def on_withdrawn(self, request: Request) -> None: ...

    def on_closed(self, request: Request) -> None: ...


class OpenRequests:
    def __init__(self, state: CoordinatorState, archive: Archive, observer: Observer) -> None:
        self._state = state
        self._archive = archive
        self._observer = observer
        self._definition_bytes = self._total_bytes = 0
        self._bytes_by_analyst: Counter[str] = Counter()
        self._ids_by_sequence: dict[int, bytes] = {}
        self._spilled = SpilledRequests(archive.records)
        self._spilled_ids: dict[bytes, int] = {}  # The sequence, by release id.
        # Those that the current entry has loaded or added, and whether each has records.
        self._loaded: list[tuple[Request, bool]] = []
        self._resident_counts: Counter[str] = Counter()  # By dataset.
        self._resident_bytes: Counter[str] = Counter()
        self._analyst_sequences: dict[str, list[int]] = defaultdict(list)  # Ascending.
        # Ascending, by dataset.
        self._sequences: dict[str, list[int]] = defaultdict(list)
        self._waiting_sequences: dict[str, list[int]] = defaultdict(list)
        self._spilled_sequences: dict[str, list[int]] = defaultdict(list)
        self.waiting_count = 0  # Of the resident requests.
        self.payer_counts: Counter[str] = Counter()
        self.network_counts: Counter[bytes] = Counter()  # By network snapshot id.
        self.roster_counts: Counter[bytes] = Counter()  # By roster id.
        self.decided: dict[bytes, Request] = {}  # By release id, in no fixed order.
        for request in state.requests.values():
            self._index_request(request, 1)
        if state.first_spilled_sequence:
            for request, size_bytes in self._spilled.scan_summaries(state.first_spilled_sequence):
                self._index_request(request, 1, size_bytes)

    def count_requests(self) -> int:
        return self._resident_counts.total() + len(self._spilled_ids)

    def list_release_ids(self, analyst: str | None = None) -> list[bytes]:
        """Return those that `analyst` has sent or joined, oldest first; or all, resident first."""
        if analyst is None:
            return [*self._state.requests, *self._spilled_ids]
        return [self._ids_by_sequence[sequence] for sequence in self._analyst_sequences[analyst]]

    def find_request(self, release_id: bytes) -> Request | None:
        """Return the open request, for reading only."""
        request = self._state.requests.get(release_id)
        if request is None and release_id in self._spilled_ids:
            return self._spilled.get_request(self._spilled_ids[release_id])
        return request

    def load_request(self, release_id: bytes) -> Request | None:
        """Return the open request, which the current entry may change."""
        request = self.find_request(release_id)
        if request is not None and release_id not in self._state.requests:
            self._state.requests[release_id] = request
            self._loaded.append((request, True))
        return request

    def store_spilled_requests(self) -> None:
        """Call at the end of each entry."""
        if not self._loaded:
            return
        for request, has_records in self._loaded:
            if request.is_spilled and self._state.requests.get(request.release_id) is request:
                self._spilled.put_request(self._state.requests.pop(request.release_id))
            elif has_records:
                self._spilled.remove_request(request.sequence)
        self._loaded.clear()
        first_sequences = [items[0] for items in self._spilled_sequences.values() if items]
        self._state.first_spilled_sequence = min(first_sequences, default=0)

    def should_spill(self, request: Request) -> bool:
        """Return whether the new `request` must wait for its turn to become resident."""
        name, analyst = request.dataset, request.analyst
        if self._has_resident_space(name) and not self._spilled_sequences[name]:
            return False
        own_bytes = self._bytes_by_analyst[analyst] + request.body_size_bytes
        return self._state.rules_version >= 3 and (
            self.payer_counts[analyst] >= self._get_reserved_count()
            or own_bytes > RESERVED_BYTES // len(self._state.analysts)
        )

    def can_restore_request(self, name: str) -> bool:
        """Return whether a spilled request of the dataset can become resident."""
        if not self._spilled_sequences[name]:
            return False
        dataset = self._state.datasets[name]
        is_blocked = not dataset.is_open or dataset.supersession_sweep is not None
        return not is_blocked and self._has_resident_space(name)

    def restore_requests(self, name: str) -> Iterator[Request]:
        """Make the dataset's oldest spilled requests resident, for one step of a sweep."""
        for _ in range(SWEEP_STEP_REQUESTS):
            if not self.can_restore_request(name):
                return
            request = self._load_sequence(self._spilled_sequences[name][0])
            with self.update_request(request):
                request.is_spilled = False
            yield request

    def check_capacity(self, analyst: str, size_bytes: int) -> None:
        """Raise `Refused` unless `analyst` may open another request."""
        count, open_count = self.payer_counts[analyst], self.count_requests()
        is_administrator = self._state.analysts[analyst].is_administrator
        if count >= MAX_OPEN_REQUESTS_PER_ANALYST and not is_administrator:
            detail = f"an analyst may have {MAX_OPEN_REQUESTS_PER_ANALYST} pending releases"
            raise Refused("rate_limited", detail)
        shared_count = self._get_shared_capacity().request_count
        if self._state.rules_version:
            is_full = open_count >= shared_count and count >= self._get_reserved_count()
            is_full = is_full or not self.has_space(analyst, size_bytes)
            if is_full and self._bytes_by_analyst[analyst] and not is_administrator:
                raise Refused(
                    "rate_limited",
                    f"{open_count} releases are pending, and analyst {analyst!r} has reached its "
                    f"share with {count}, of {self._bytes_by_analyst[analyst]:,} bytes",
                )
        else:
            is_full = self._definition_bytes >= LEGACY_MAX_OPEN_BYTES
        if is_full or open_count >= shared_count + RESERVED_REQUESTS:
            raise Refused("unavailable", "the queue of pending releases is full")

    def has_space(self, analyst: str, size_bytes: int) -> bool:
        """An analyst gets at most three quarters of the shared bytes that the others leave."""
        total_bytes = self._total_bytes + size_bytes
        shared_bytes = self._get_shared_capacity().size_bytes
        limit_bytes = 3 * (shared_bytes - total_bytes)
        if not self._state.analysts[analyst].is_administrator:
            limit_bytes = min(limit_bytes, MAX_OPEN_BYTES_PER_ANALYST)
        limit_bytes = max(limit_bytes, RESERVED_BYTES // len(self._state.analysts))
        own_bytes = self._bytes_by_analyst[analyst] + size_bytes
        return own_bytes <= limit_bytes and total_bytes <= shared_bytes + RESERVED_BYTES

    def add_request(self, request: Request) -> None:
        if self._state.rules_version:
            self._number_request(request)
        self._state.requests[request.release_id] = request
        if request.is_spilled:
            self._loaded.append((request, False))
        self._index_request(request, 1)

    def remove_request(self, request: Request) -> None:
        del self._state.requests[request.release_id]
        for key in request.document_part_keys:
            self._archive.put_document_part(key, b"")  # Left by a leader that did not publish.
        self._index_request(request, -1)
        self._observer.on_closed(request)

    @contextmanager
    def update_request(self, request: Request) -> Iterator[None]:
        """Enclose every change to the attempt or the requesters of an open request."""
        self._index_request(request, -1)
        try:
            yield
        finally:
            self._index_request(request, 1)

    def record_decision(self, request: Request) -> None:
        request.is_decided, self.decided[request.release_id] = True, request

    def number_legacy_requests(self) -> None:
        for request in self._state.requests.values():
            with self.update_request(request):
                self._number_request(request)

    def allocate_sequence(self) -> int:
        self._state.last_request_sequence += 1
        return self._state.last_request_sequence

    def create_sweep(self) -> Sweep:
        return Sweep(0, self._state.last_request_sequence)

    def advance_sweep(self, sweep: Sweep, dataset: str, *, only_waiting: bool) -> list[Request]:
        """Return the requests of the next step."""
        sequences = (self._waiting_sequences if only_waiting else self._sequences)[dataset]
        return self._take_step(sweep, sequences)

    def advance_analyst_sweep(self, sweep: Sweep, analyst: str) -> list[Request]:
        """As `advance_sweep`, over the requests that `analyst` has sent or joined."""
        return self._take_step(sweep, self._analyst_sequences[analyst])

    def _take_step(self, sweep: Sweep, sequences: list[int]) -> list[Request]:
        start = bisect_left(sequences, sweep.next_sequence)
        end = min(start + SWEEP_STEP_REQUESTS, bisect_left(sequences, sweep.last_sequence + 1))
        sweep.next_sequence = sequences[end] if end < len(sequences) else sweep.last_sequence + 1
        return list(map(self._load_sequence, sequences[start:end]))

    def _load_sequence(self, sequence: int) -> Request:
        request = self.load_request(self._ids_by_sequence[sequence])
        assert request is not None
        return request

    def _get_shared_capacity(self) -> Capacity:
        return SHARED_CAPACITY if self._state.rules_version >= 3 else LEGACY_SHARED_CAPACITY

    def _get_reserved_count(self) -> int:
        return max(1, RESERVED_REQUESTS // len(self._state.analysts))

    def _has_resident_space(self, name: str) -> bool:
        return (
            self._resident_counts[name] < RESIDENT_CAPACITY.request_count
            and self._resident_bytes[name] < RESIDENT_CAPACITY.size_bytes
        )

    def _number_request(self, request: Request) -> None:
        request.sequence = self.allocate_sequence()

    def _index_request(self, request: Request, sign: int, omitted_bytes: int = 0) -> None:
        """`omitted_bytes` is the size of the definitions and source, if `request` lacks them."""
        release_id, network_id = request.release_id, request.network_snapshot_id
        sizes, requesters = request.list_sizes(), request.active_requesters
        if omitted_bytes:
            sizes.append((request.analyst, omitted_bytes))
        size_bytes = 0
        for analyst, part_bytes in sizes:
            size_bytes += sign * part_bytes
            add_count(self._bytes_by_analyst, analyst, sign * part_bytes)
        self._total_bytes += size_bytes
        if not self._state.rules_version:
            self._definition_bytes += sign * request.size_bytes
        if not request.is_spilled:
            self.waiting_count += sign * (not request.attempt)
            self._resident_counts[request.dataset] += sign
            self._resident_bytes[request.dataset] += size_bytes
        elif sign > 0:
            self._spilled_ids[release_id] = request.sequence
        else:
            del self._spilled_ids[release_id]
        if requesters:
            add_count(self.payer_counts, requesters[0].analyst, sign)
        add_count(self.network_counts, network_id, sign)
        network = self._archive.get_network(request.legacy.target_network_id or network_id)
        add_count(self.roster_counts, network.record.roster_id, sign)
        if sign < 0:
            self.decided.pop(release_id, None)
        elif request.is_decided:
            self.decided[release_id] = request
        if request.sequence:
            self._index_sequence(request, {requester.analyst for requester in requesters}, sign)

    def _index_sequence(self, request: Request, analysts: set[str], sign: int) -> None:
        lists = [self._analyst_sequences[analyst] for analyst in analysts]
        lists.append(self._sequences[request.dataset])
        if request.is_spilled:
            lists.append(self._spilled_sequences[request.dataset])
        elif not request.attempt and not request.legacy.target_network_id:
            lists.append(self._waiting_sequences[request.dataset])
        if sign > 0:
            self._ids_by_sequence[request.sequence] = request.release_id
            for sequences in lists:
                insort(sequences, request.sequence)
        else:
            del self._ids_by_sequence[request.sequence]
            for sequences in lists:
                del sequences[bisect_left(sequences, request.sequence)]
