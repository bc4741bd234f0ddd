"""Logs the outcomes of a batch in one entry.

A large document is logged apart, a few parts at a time, so that other entries pass between them.
"""

from collections import deque
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.state.commands import (
    AnyEntry,
    AttemptEnd,
    CloseBatch,
    ContinueSweeps,
    Publish,
    RecordVotes,
    SaveDocumentPart,
)
from stickystats.coordinator.state.model import select_later_dates
from stickystats.protocol.messages import Position

PART_BYTES = 2**20
MAX_PUBLISHED_BYTES = 2 * 2**20  # The rest of the document, in the `Publish` entry itself.
# A round trip per part took longer than its bytes; see journal/assembly.md.
MAX_PENDING_PARTS = 4


class Publisher:
    """Lives for one term of leadership."""

    def __init__(
        self, term: int, propose: Callable[[AnyEntry], None], get_time_ms: Callable[[], int] = int
    ) -> None:
        self.get_time_ms = get_time_ms
        self._term = term
        self._propose = propose
        self._documents: deque[Publish] = deque()  # Bounded by the scheduler.
        # The parts of the first document that are proposed, and those that are not yet applied.
        self._keys: list[bytes] = []
        self._pending_keys: set[bytes] = set()
        # By call id: positions that are proposed and not applied, and the entries that need them.
        self._pending_positions: dict[bytes, tuple[dict[str, Position], list[Publish]]] = {}

    def log_positions(self, call_id: bytes, positions: dict[str, Position]) -> None:
        """Log the positions after a commit during its assembly, instead of with each document.

        They take 78 KB at 1,000 sites, where the documents of a batch arrive one by one.
        """
        self._pending_positions[call_id] = (positions, [])
        self._propose(CloseBatch(positions, ()))

    def log_documents(
        self, call_id: bytes, entries: list[Publish], positions: dict[str, Position]
    ) -> None:
        if call_id in self._pending_positions:
            self._pending_positions[call_id][1].extend(entries)
        else:
            self.log_outcomes(entries, positions)

    def log_outcomes(self, entries: Iterable[AttemptEnd], positions: dict[str, Position]) -> None:
        small_entries: list[AttemptEnd] = []
        for entry in entries:
            if isinstance(entry, Publish) and len(entry.document) > MAX_PUBLISHED_BYTES:
                self._documents.append(replace(entry, positions=positions))
            else:
                small_entries.append(entry)
        if small_entries:
            self._propose(CloseBatch(positions, tuple(small_entries)))
        self._propose_entries()

    def log_votes(
        self, attempts: list[Attempt], positions: dict[str, Position], site_times_ms: dict[str, int]
    ) -> None:
        """`attempts` were accepted in one round."""
        votes = tuple(
            (item.request.release_id, item.request.attempt, item.vote_signatures)
            for item in attempts
        )
        time_ms = self.get_time_ms()
        later_times_ms = select_later_dates(site_times_ms, time_ms)
        call_id, log_sequence = attempts[0].call_id, attempts[0].log_sequence
        self._propose(RecordVotes(call_id, log_sequence, time_ms, positions, votes, later_times_ms))

    def log_sweep_step(self) -> None:
        self._propose(ContinueSweeps())

    def on_positions_applied(self, applied_positions: dict[str, Position]) -> None:
        for call_id, (positions, entries) in list(self._pending_positions.items()):
            if positions == applied_positions:
                del self._pending_positions[call_id]
                self.log_outcomes(entries, {})

    def on_part_applied(self, part: SaveDocumentPart) -> None:
        if part.key in self._pending_keys:
            self._pending_keys.remove(part.key)
            self._propose_entries()

    def _propose_entries(self) -> None:
        while self._documents and len(self._pending_keys) < MAX_PENDING_PARTS:
            entry, offset = self._documents[0], len(self._keys) * PART_BYTES
            if len(entry.document) - offset > MAX_PUBLISHED_BYTES:
                self._propose_part(entry, offset)
            elif self._pending_keys:
                # A deposed leader forwards its last proposals to the new one. An earlier `Publish`
                # could reach the log after its parts were truncated, and save a partial document.
                return
            else:
                keys, self._keys = tuple(self._keys), []
                self._documents.popleft()
                self._propose(replace(entry, document=entry.document[offset:], part_keys=keys))

    def _propose_part(self, entry: Publish, offset: int) -> None:
        # Another leader may compress the same document differently, and its parts can still reach
        # the log. The term in the key keeps the two apart.
        key = b"".join(number.to_bytes(8) for number in (entry.attempt, self._term, offset))
        self._keys.append(key)
        self._pending_keys.add(key)
        content = entry.document[offset : offset + PART_BYTES]
        self._propose(SaveDocumentPart(entry.release_id, entry.attempt, key, content))
