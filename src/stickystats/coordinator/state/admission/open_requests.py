"""The queue of open requests: its indexes, which follow from the state alone, and its limits."""

from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Protocol

from stickystats.coordinator.state.accounting.holders import add_count
from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import CoordinatorState, Refused, Request, Requester, Sweep

MAX_OPEN_REQUESTS_PER_ANALYST = 512
# Any analyst may use the shared part of each capacity. The rest is divided equally among all
# analysts, because a pending release cannot be evicted for one who comes later.
SHARED_OPEN_REQUESTS, MAX_OPEN_REQUESTS = 6144, 8192
SHARED_OPEN_BYTES, MAX_OPEN_BYTES = 64 * 2**20, 80 * 2**20
# Beyond its share, each analyst can still be recorded as a requester of others' open requests.
JOINED_BYTES_PER_ANALYST = 128 << 10
SWEEP_STEP_REQUESTS = 32  # Per entry and sweep. A change needs a new protocol version.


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
        self._total_bytes = 0
        self._bytes_by_analyst: Counter[str] = Counter()
        self._joined_bytes: Counter[str] = Counter()  # By analyst. Part of `_bytes_by_analyst`.
        self._by_sequence: dict[int, Request] = {}
        self._analyst_sequences: dict[str, list[int]] = defaultdict(list)  # Ascending.
        # Ascending, by dataset.
        self._sequences: dict[str, list[int]] = defaultdict(list)
        self._waiting_sequences: dict[str, list[int]] = defaultdict(list)
        self.waiting_count = 0
        self.payer_counts: Counter[str] = Counter()  # By the first requester who has not cancelled.
        # As `payer_counts`, and a request also counts for a cancelled payer until it is closed.
        self.holder_counts: Counter[str] = Counter()
        self.network_counts: Counter[bytes] = Counter()  # By network snapshot id.
        self.roster_counts: Counter[bytes] = Counter()  # By roster id.
        for request in state.requests.values():
            self._index_request(request, 1)

    def list_requests(self, analyst: str) -> list[Request]:
        """Return the requests that `analyst` has sent or joined, oldest first."""
        return [self._by_sequence[sequence] for sequence in self._analyst_sequences[analyst]]

    def check_capacity(self, analyst: str, size_bytes: int) -> None:
        """Raise `Refused` unless `analyst` may open another request."""
        count, open_count = self.holder_counts[analyst], len(self._state.requests)
        suffix = self.describe_cancelled_requests(analyst)
        is_administrator = self._state.analysts[analyst].is_administrator
        if count >= MAX_OPEN_REQUESTS_PER_ANALYST and not is_administrator:
            detail = f"an analyst may have {MAX_OPEN_REQUESTS_PER_ANALYST} pending releases"
            raise Refused("rate_limited", detail + suffix)
        share = max(1, (MAX_OPEN_REQUESTS - SHARED_OPEN_REQUESTS) // len(self._state.analysts))
        is_full = open_count >= SHARED_OPEN_REQUESTS and count >= share
        is_full = is_full or not self.has_space(analyst, size_bytes)
        if is_full and self._bytes_by_analyst[analyst] and not is_administrator:
            raise Refused(
                "rate_limited",
                f"{open_count} releases are pending, and analyst {analyst!r} has reached its "
                f"share with {count}, of {self._bytes_by_analyst[analyst]:,} bytes{suffix}",
            )
        if is_full or open_count >= MAX_OPEN_REQUESTS:
            raise Refused("unavailable", "the queue of pending releases is full")

    def describe_cancelled_requests(self, analyst: str) -> str:
        """Return the suffix for a refusal that is due to `holder_counts`."""
        count = self.holder_counts[analyst] - self.payer_counts[analyst]
        suffix = f"; {count} are cancelled, and count until every site has aborted them"
        return suffix if count else ""

    def can_join(self, requester: Requester) -> bool:
        """Return whether `requester` can be added to an open request."""
        if self.has_space(requester.analyst, requester.size_bytes):
            return True
        joined_bytes = self._joined_bytes[requester.analyst] + requester.size_bytes
        return joined_bytes <= JOINED_BYTES_PER_ANALYST

    def has_space(self, analyst: str, size_bytes: int) -> bool:
        """An analyst gets at most three quarters of the shared bytes that the others leave."""
        total_bytes = self._total_bytes + size_bytes
        share_bytes = (MAX_OPEN_BYTES - SHARED_OPEN_BYTES) // len(self._state.analysts)
        limit_bytes = max(3 * (SHARED_OPEN_BYTES - total_bytes), share_bytes)
        own_bytes = self._bytes_by_analyst[analyst] + size_bytes
        return own_bytes <= limit_bytes and total_bytes <= MAX_OPEN_BYTES

    def add_request(self, request: Request) -> None:
        request.sequence = self.allocate_sequence()
        self._state.requests[request.release_id] = request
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

    def list_analyst_datasets(self, analyst: str) -> set[str]:
        return {self._by_sequence[item].dataset for item in self._analyst_sequences[analyst]}

    def _take_step(self, sweep: Sweep, sequences: list[int]) -> list[Request]:
        start = bisect_left(sequences, sweep.next_sequence)
        end = min(start + SWEEP_STEP_REQUESTS, bisect_left(sequences, sweep.last_sequence + 1))
        sweep.next_sequence = sequences[end] if end < len(sequences) else sweep.last_sequence + 1
        return [self._by_sequence[sequence] for sequence in sequences[start:end]]

    def _index_request(self, request: Request, sign: int) -> None:
        network_id = request.network_snapshot_id
        self.waiting_count += sign * (not request.attempt)
        if requesters := request.active_requesters:
            add_count(self.payer_counts, requesters[0].analyst, sign)
        for analyst in {request.analyst, *(item.analyst for item in requesters[:1])}:
            add_count(self.holder_counts, analyst, sign)
        for requester in request.requesters[1:]:
            add_count(self._joined_bytes, requester.analyst, sign * requester.size_bytes)
        add_count(self.network_counts, network_id, sign)
        network = self._archive.get_network(network_id)
        add_count(self.roster_counts, network.record.roster_id, sign)
        for analyst, size_bytes in request.list_sizes():
            self._total_bytes += sign * size_bytes
            add_count(self._bytes_by_analyst, analyst, sign * size_bytes)
        self._index_sequence(request, sign)

    def _index_sequence(self, request: Request, sign: int) -> None:
        analysts = {requester.analyst for requester in request.active_requesters}
        lists = [self._analyst_sequences[analyst] for analyst in analysts]
        lists.append(self._sequences[request.dataset])
        if not request.attempt:
            lists.append(self._waiting_sequences[request.dataset])
        if sign > 0:
            self._by_sequence[request.sequence] = request
            for sequences in lists:
                insort(sequences, request.sequence)
        else:
            del self._by_sequence[request.sequence]
            for sequences in lists:
                del sequences[bisect_left(sequences, request.sequence)]
