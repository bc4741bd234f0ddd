"""The keys whose rows are stored, but that the B-trees of `records` do not index yet.

A random key dirties a whole page of each B-tree, so indexing every key with its checkpoint would
write 16 KB a key. Keys therefore wait in memory, in buckets by prefix, and a bucket is indexed when
it is among the fullest, so that its keys share pages. Each checkpoint stores its additions as one
`KeyBatch`, from which a boot rebuilds the buckets. See journal/history.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec

from stickystats.consensus.messages import Compact, Row
from stickystats.runtime.records.key_pages import KeyRevisions, PageEnds

PREFIX_BYTES = 2  # The record type, and one byte of what follows it.
MAX_KEY_COUNT = 50_000  # About 8 MB.
# Ascending keys fill one bucket and share pages anyway, so they do not wait for `MAX_KEY_COUNT`.
# A bucket above this size enters `key_pages` if it can.
MAX_BUCKET_KEY_COUNT = 512
# Ascending keys share this many bytes, and digests do not. A paged bucket of digests would need a
# query and a page for each later lookup of an absent key, since `key_filter` omits the pages.
ASCENDING_PREFIX_BYTES = 4
MAX_BATCH_COUNT = 64
# A boot decodes every stored batch, including the keys that have been indexed since.
MAX_STORED_KEY_COUNT = 120_000
CHECKSUM_MODULUS = 2**63

Buckets = dict[bytes, dict[bytes, int]]  # prefix -> key -> revision


class KeyBatch(Compact):
    """What one checkpoint added. The fields after `additions` describe all that is then pending."""

    number: int
    checkpoint_index: int
    additions: Buckets
    start_numbers: dict[bytes, int]  # By prefix. Its keys in earlier batches have been indexed.
    revision_checksum: int
    page_ends: PageEnds = msgspec.field(default_factory=dict)


class Update(NamedTuple):
    """What one checkpoint's transaction does, and the pending keys after it."""

    pending: "PendingKeys"
    batch: KeyBatch
    keys_to_index: KeyRevisions
    keys_to_page: dict[bytes, KeyRevisions]  # By the lower bound of their first page.
    superseded_keys: KeyRevisions


def _count_keys(buckets: Buckets) -> int:
    return sum(map(len, buckets.values()))


def _compute_revision_checksum(buckets: Buckets) -> int:
    return sum(sum(bucket.values()) for bucket in buckets.values()) % CHECKSUM_MODULUS


class PendingKeys(NamedTuple):
    """Never modified, so any thread can read it while a checkpoint creates its successor."""

    buckets: Buckets
    start_numbers: dict[bytes, int]
    batch_sizes: dict[int, int]  # The key count of each stored batch, by ascending number.
    page_ends: PageEnds
    revision_checksum: int = 0  # Of `buckets`.

    def is_in_paged_range(self, key: bytes) -> bool:
        end = self.page_ends.get(key[:PREFIX_BYTES])
        return end is not None and key <= end

    def list_keys(self, first_key: bytes, end_key: bytes, count: int) -> KeyRevisions:
        """Return the first `count` keys with `first_key` <= key < `end_key`, with revisions."""
        first_prefix = first_key[:PREFIX_BYTES]
        items: KeyRevisions = []
        for prefix in sorted(prefix for prefix in self.buckets if first_prefix <= prefix < end_key):
            bucket = self.buckets[prefix]
            items += sorted(item for item in bucket.items() if first_key <= item[0] < end_key)
            if len(items) >= count:
                break
        return items[:count]

    def add_rows(
        self,
        checkpoint_index: int,
        rows: Sequence[Row],
        has_indexed_keys: Callable[[bytes, bytes], bool],
        indexes_all: bool = False,
    ) -> Update:
        """Plan a checkpoint, whose `rows` have distinct keys.

        `has_indexed_keys(first_key, end_key)` tells whether the B-trees hold a key in that range.
        """
        number = max(self.batch_sizes, default=-1) + 1
        additions: Buckets = defaultdict(dict)
        for row in rows:
            additions[row.key[:PREFIX_BYTES]][row.key] = row.revision
        checksum = self.revision_checksum + _compute_revision_checksum(additions)
        buckets = dict(self.buckets)
        superseded_keys = []
        for prefix, added in additions.items():
            previous = buckets.get(prefix, {})
            superseded_keys += [(key, previous[key]) for key in added.keys() & previous.keys()]
            buckets[prefix] = previous | added
        keys_to_index, keys_to_page, page_ends = [], {}, dict(self.page_ends)
        due_prefixes = buckets if indexes_all else self._select_due_prefixes(buckets, len(rows))
        for prefix in sorted(due_prefixes):
            checksum -= sum(buckets[prefix].values())
            items = sorted(buckets.pop(prefix).items())
            additions.pop(prefix, None)
            if self._can_page_keys(items, has_indexed_keys):
                keys_to_page[page_ends[prefix] + b"\0" if prefix in page_ends else prefix] = items
                page_ends[prefix] = items[-1][0]
            else:
                keys_to_index += items
        start_numbers = {prefix: self.start_numbers.get(prefix, number) for prefix in buckets}
        first_number = min(start_numbers.values(), default=number)
        batch_sizes = {item: n for item, n in self.batch_sizes.items() if item >= first_number}
        batch_sizes[number] = _count_keys(additions)
        checksum = (checksum - sum(revision for _, revision in superseded_keys)) % CHECKSUM_MODULUS
        return Update(
            PendingKeys(buckets, start_numbers, batch_sizes, page_ends, checksum),
            KeyBatch(number, checkpoint_index, dict(additions), start_numbers, checksum, page_ends),
            keys_to_index,
            keys_to_page,
            superseded_keys,
        )

    def _can_page_keys(
        self, items: KeyRevisions, has_indexed_keys: Callable[[bytes, bytes], bool]
    ) -> bool:
        first_key, last_key = items[0][0], items[-1][0]
        return (
            len(items) > MAX_BUCKET_KEY_COUNT
            and first_key[:ASCENDING_PREFIX_BYTES] == last_key[:ASCENDING_PREFIX_BYTES]
            and not self.is_in_paged_range(first_key)
            and not has_indexed_keys(first_key, last_key + b"\0")
        )

    def _find_last_expired_batch(self, added_count: int) -> int:
        """Return the number of the newest batch that a new one displaces, or -1."""
        key_count = min(added_count, MAX_KEY_COUNT)
        for batch_count, (number, size) in enumerate(reversed(self.batch_sizes.items()), start=2):
            key_count += size
            if batch_count > MAX_BATCH_COUNT or key_count > MAX_STORED_KEY_COUNT:
                return number
        return -1

    def _select_due_prefixes(self, buckets: Buckets, added_count: int) -> set[bytes]:
        last_expired = self._find_last_expired_batch(added_count)
        prefixes = {prefix for prefix, start in self.start_numbers.items() if start <= last_expired}
        sizes = [(len(buckets[prefix]), prefix) for prefix in buckets.keys() - prefixes]
        key_count = sum(size for size, _ in sizes)
        for size, prefix in sorted(sizes, reverse=True):
            if key_count <= MAX_KEY_COUNT and size <= MAX_BUCKET_KEY_COUNT:
                break
            prefixes.add(prefix)
            key_count -= size
        return prefixes


def restore_pending_keys(batches: Iterator[KeyBatch], checkpoint_index: int) -> PendingKeys | None:
    """Return `None` unless `batches`, newest first, are all that this checkpoint left."""
    newest = next(batches, None)
    if newest is None or newest.checkpoint_index != checkpoint_index:
        return None
    start_numbers, batch_sizes = newest.start_numbers, {}
    parts: dict[bytes, list[dict[bytes, int]]] = {prefix: [] for prefix in start_numbers}
    for batch in chain([newest], batches):
        batch_sizes[batch.number] = _count_keys(batch.additions)
        for prefix, added in batch.additions.items():
            if prefix in parts and batch.number >= start_numbers[prefix]:
                parts[prefix].append(added)
    buckets: Buckets = {prefix: {} for prefix in parts}
    for prefix, bucket in buckets.items():
        for added in reversed(parts.pop(prefix)):
            bucket.update(added)
    if _compute_revision_checksum(buckets) != newest.revision_checksum:
        return None
    batch_sizes = dict(reversed(batch_sizes.items()))
    return PendingKeys(
        buckets, start_numbers, batch_sizes, newest.page_ends, newest.revision_checksum
    )
