"""The in-memory suffix of the replicated log."""

from bisect import bisect_left, bisect_right
from operator import attrgetter

from stickystats.consensus.lineage import Lineage
from stickystats.consensus.messages import Boot, Entry, EntryId

ENTRY_OVERHEAD_BYTES = 128


class Log:
    """The entries after `base_index`. Everything through `base_index` is in a checkpoint."""

    def __init__(self) -> None:
        self.reset(0, 0)

    def reset(self, base_index: int, base_term: int) -> None:
        self.base_index = self.last_index = base_index
        self.base_term = base_term
        self.lineage = Lineage()
        self._entries: list[Entry] = []
        self._offsets = [0]  # cumulative size through each index, starting at base_index

    def get_last_position(self) -> tuple[int, int]:
        """Return (term, index) of the last entry; a greater position is a more up-to-date log."""
        return self.get_term(self.last_index), self.last_index

    def get_entry(self, index: int) -> Entry:
        assert index > self.base_index
        return self._entries[index - self.base_index - 1]

    def get_term(self, index: int) -> int:
        offset = index - self.base_index
        assert offset >= 0
        return self._entries[offset - 1].term if offset else self.base_term

    def contains(self, index: int, term: int) -> bool:
        return self.base_index <= index <= self.last_index and self.get_term(index) == term

    def get_entry_id(self, index: int) -> EntryId:
        return EntryId(index, self.get_term(index), self.lineage.get_boot_id(index))

    def contains_entry(self, entry_id: EntryId) -> bool:
        """Return whether the entry is provably in this log or in its checkpoint."""
        index = entry_id.index
        if index > self.last_index:
            return False
        term = self.get_term(index) if index >= self.base_index else self.lineage.get_term(index)
        return term == entry_id.term and not self.lineage.conflicts_with(index, entry_id.boot_id)

    def get_size_bytes(self, after_index: int, through_index: int) -> int:
        base_index = self.base_index
        start = self._offsets[max(after_index - base_index, 0)]
        return self._offsets[max(through_index - base_index, 0)] - start

    def get_entries(self, after_index: int, max_bytes: int) -> list[Entry]:
        """Return the entries after `after_index`, up to the one that reaches `max_bytes`."""
        start = after_index - self.base_index
        assert start >= 0
        return self._entries[start : bisect_left(self._offsets, self._offsets[start] + max_bytes)]

    def get_suffix(self, after_index: int) -> tuple[int, int, list[Entry]]:
        """Return `after_index`, its term, and every entry after it."""
        return (
            after_index,
            self.get_term(after_index),
            self._entries[after_index - self.base_index :],
        )

    def find_possible_match(self, index: int, term: int) -> int:
        """Return the last index <= `index` whose term is <= `term`, but at least `base_index`."""
        count = bisect_right(self._entries, term, key=attrgetter("term"))
        return max(self.base_index, min(index, self.base_index + count))

    def append(self, entry: Entry) -> None:
        payload_bytes = len(entry.payload) if isinstance(entry.payload, bytes) else 0
        self._entries.append(entry)
        self._offsets.append(self._offsets[-1] + payload_bytes + ENTRY_OVERHEAD_BYTES)
        self.last_index += 1
        if isinstance(entry.payload, Boot):
            self.lineage.add_boot(self.last_index, entry.payload)

    def truncate(self, last_index: int) -> None:
        count = last_index - self.base_index
        assert count >= 0
        del self._entries[count:]
        del self._offsets[count + 1 :]
        self.last_index = last_index
        self.lineage.truncate(last_index)

    def compact(self, checkpoint_index: int, retained_bytes: int) -> None:
        """Drop the entries through `checkpoint_index`, except the last `retained_bytes` of them."""
        end_offset = self._offsets[checkpoint_index - self.base_index]
        count = bisect_left(self._offsets, end_offset - retained_bytes)
        self.base_term = self.get_term(self.base_index + count)
        self.base_index += count
        del self._entries[:count]
        del self._offsets[:count]
