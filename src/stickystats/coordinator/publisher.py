"""Logs a large document in parts, one at a time, so that other entries pass between them."""

from collections import deque
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from stickystats.coordinator.commands import AnyEntry, Publish, SaveDocumentPart

PART_BYTES = 2**20
MAX_PUBLISHED_BYTES = 2 * 2**20  # The rest of the document, in the `Publish` entry itself.


class Publisher:
    """Lives for one term of leadership."""

    def __init__(self, term: int, propose: Callable[[AnyEntry], None]) -> None:
        self._term = term
        self._propose = propose
        self._documents: deque[Iterator[SaveDocumentPart]] = deque()  # Bounded by the scheduler.
        self._pending_key: bytes | None = None

    def publish(self, entry: Publish) -> None:
        if len(entry.document) <= MAX_PUBLISHED_BYTES:
            return self._propose(entry)
        self._documents.append(self._split_document(entry))
        if self._pending_key is None:
            self._propose_next_part()

    def on_part_applied(self, part: SaveDocumentPart) -> None:
        if part.key == self._pending_key:
            self._propose_next_part()

    def _propose_next_part(self) -> None:
        self._pending_key = None
        while self._documents:
            if (part := next(self._documents[0], None)) is not None:
                self._pending_key = part.key
                return self._propose(part)
            self._documents.popleft()

    def _split_document(self, entry: Publish) -> Iterator[SaveDocumentPart]:
        """Yield the parts, and propose the `Publish` once the last of them is applied."""
        keys, offset = [], 0
        while len(entry.document) - offset > MAX_PUBLISHED_BYTES:
            # Another leader may compress the same document differently, and its parts can still
            # reach the log. The term in the key keeps the two apart.
            key = b"".join(number.to_bytes(8) for number in (entry.attempt, self._term, offset))
            keys.append(key)
            content = entry.document[offset : offset + PART_BYTES]
            yield SaveDocumentPart(entry.release_id, entry.attempt, key, content)
            offset += len(content)
        self._propose(replace(entry, document=entry.document[offset:], part_keys=tuple(keys)))
