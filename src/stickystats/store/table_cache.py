"""Bounds the memory of a replica's stores, by loading and evicting whole event tables.

A scan pins whole tables, and reserves memory for any that it streams instead. Which tables are
loaded follows from the requests and the tables' sizes, whereas page faults would show which events
a request reads. A request can force a load again and again, so its load ends with a delay.
"""

import mmap
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from weakref import WeakSet

from stickystats.store.manifest import FilePart
from stickystats.store.scan.delay import sample_delay_s
from stickystats.store.verified_file import discard_range, read_parts

# A load stops the new readers of the tables that it evicts, and all other loads, for this long.
MIN_EVICTION_TIMEOUT_S = 2.0


@dataclass(eq=False)
class Allocation:
    """Memory that counts towards the limit while it is loaded, until its owner drops it."""

    size_bytes: int
    is_evictable: bool = True
    patient_time_s: float = 0.0  # The most that one patient adds to its load.
    is_loaded: bool = False
    readers: set[object] = field(default_factory=set)
    used_at_s: float = 0.0

    def load_content(self) -> None:
        """A plain allocation is a reservation, which its reader fills and frees itself."""

    def discard_content(self) -> None:
        pass


class Segment(Allocation):
    """One event table of a store's file, or all the rest."""

    def __init__(
        self, path: Path, content: mmap.mmap, parts: Sequence[FilePart], patient_time_s: float
    ) -> None:
        size_bytes = sum(part.stop - part.start for part in parts)
        super().__init__(size_bytes, bool(parts[0].table), patient_time_s)
        self.path, self.content, self.parts = path, content, parts

    def load_content(self) -> None:
        read_parts(self.path, self.content, self.parts)

    def discard_content(self) -> None:
        discard_range(self.content, self.parts[0].start, self.parts[-1].stop)


def _list_readers(tables: Sequence[Allocation]) -> set[object]:
    return {reader for table in tables for reader in table.readers}


class TableCache:
    """Thread-safe. It exceeds `limit_bytes` only by bases, or for a pin above its capacity."""

    def __init__(self, limit_bytes: int = sys.maxsize) -> None:
        self._limit_bytes = limit_bytes
        self._segments: WeakSet[Allocation] = WeakSet()
        self._loading_bytes = 0
        self._condition = threading.Condition()
        self._load_lock = threading.Lock()

    def get_size_bytes(self) -> int:
        """Return the size of the segments that are loaded or being loaded."""
        with self._condition:
            return self._loading_bytes + sum(it.size_bytes for it in self._segments if it.is_loaded)

    def get_capacity_bytes(self) -> int:
        """Return the most that one call of `pin_tables` can have within the limit."""
        with self._condition:
            bases = [it for it in self._segments if not it.is_evictable]
            return self._limit_bytes - sum(base.size_bytes for base in bases)

    def load_base(self, segment: Segment, is_delayed: bool) -> None:
        """It is never evicted. Releases without events need it, so it waits for no table."""
        self._load_segments([segment], is_delayed)

    def preload_tables(self, tables: Sequence[Segment]) -> None:
        """Load those that fit and were never loaded, unless a request is loading."""
        for table in sorted(tables, key=lambda it: it.size_bytes):
            if table not in self._segments and self._load_lock.acquire(blocking=False):
                try:
                    if self.get_size_bytes() + table.size_bytes <= self._limit_bytes:
                        self._load_segments([table], is_delayed=False)
                finally:
                    self._load_lock.release()

    @contextmanager
    def pin_tables(
        self, tables: Sequence[Allocation], is_delayed: bool, reserved_bytes: int = 0
    ) -> Iterator[None]:
        """Keep `tables` and `reserved_bytes` more until the block ends. Raises DamagedStore."""
        if reserved_bytes:
            tables = [*tables, Allocation(reserved_bytes)]
        timeout_s = MIN_EVICTION_TIMEOUT_S
        while True:
            with ExitStack() as cleanup:
                with self._condition:
                    if is_loaded := all(table.is_loaded for table in tables):
                        cleanup.enter_context(self._register_reader(tables))
                blocking_readers: set[object] = set()
                if not is_loaded:
                    with self._load_lock:
                        cleanup.enter_context(self._register_reader(tables))
                        if not (blocking_readers := self._evict_tables(tables, timeout_s)):
                            self._load_segments(tables, is_delayed)
                if not blocking_readers:
                    yield
                    return
            self._wait_for_memory(tables, blocking_readers)
            timeout_s *= 2  # So that readers who overlap cannot starve the load.

    @contextmanager
    def _register_reader(self, tables: Sequence[Allocation]) -> Iterator[None]:
        self._update_readers(tables, set.add, reader := object())
        try:
            yield
        finally:
            with self._condition:
                self._update_readers(tables, set.remove, reader)
                # A base that was loaded meanwhile could not evict the tables that had readers.
                self._evict_idle_tables()

    def _select_excess_tables(
        self, needed: Sequence[Allocation], added_bytes: int
    ) -> list[Allocation]:
        """Return the least recently used; those with readers only if the others are too few."""
        excess_bytes, selected = self.get_size_bytes() + added_bytes - self._limit_bytes, []
        for table in sorted(self._segments, key=lambda it: (bool(it.readers), it.used_at_s)):
            if table.is_loaded and table.is_evictable and table not in needed and excess_bytes > 0:
                excess_bytes -= table.size_bytes
                selected.append(table)
        return selected

    def _select_evicted_tables(self, needed: Sequence[Allocation]) -> list[Allocation]:
        missing_bytes = sum(table.size_bytes for table in needed if not table.is_loaded)
        return self._select_excess_tables(needed, missing_bytes) if missing_bytes else []

    def _evict_tables(self, needed: Sequence[Allocation], timeout_s: float) -> set[object]:
        """Return the readers that still prevent it after `timeout_s`. Needs `_load_lock`."""
        with self._condition:
            for table in (evicted := self._select_evicted_tables(needed)):
                table.is_loaded = False  # So new readers cannot prolong the wait.
            if not self._condition.wait_for(lambda: not _list_readers(evicted), timeout_s):
                for table in evicted:
                    table.is_loaded = True
                return _list_readers(evicted)
        for table in evicted:
            table.discard_content()
        return set()

    def _wait_for_memory(self, needed: Sequence[Allocation], blocking_readers: set[object]) -> None:
        """This holds no lock and no table, so other requests continue."""
        with self._condition:
            while blocking_readers & _list_readers(self._select_evicted_tables(needed)):
                self._condition.wait()

    def _evict_idle_tables(self) -> None:
        """Wait for no reader and no load. The caller holds `_condition`, so no reload can start."""
        for table in self._select_excess_tables((), 0):
            if not table.readers:
                table.is_loaded = False
                table.discard_content()

    def _load_segments(self, segments: Sequence[Allocation], is_delayed: bool) -> None:
        with self._condition:
            segments = [segment for segment in segments if not segment.is_loaded]
            size_bytes = sum(segment.size_bytes for segment in segments)
            self._loading_bytes += size_bytes
            self._evict_idle_tables()
        try:
            for segment in segments:
                segment.load_content()
            if is_delayed:  # Before any other request can use them.
                time.sleep(sample_delay_s(sum(segment.patient_time_s for segment in segments)))
        except BaseException:
            for segment in segments:
                segment.discard_content()
            with self._condition:
                self._loading_bytes -= size_bytes
            raise
        with self._condition:
            self._loading_bytes -= size_bytes
            for segment in segments:
                segment.is_loaded, segment.used_at_s = True, time.monotonic()
            self._segments.update(segments)
            self._evict_idle_tables()  # A preloaded table, if a base has taken its memory.

    def _update_readers(
        self,
        tables: Sequence[Allocation],
        update: Callable[[set[object], object], None],
        reader: object,
    ) -> None:
        with self._condition:
            for table in tables:
                update(table.readers, reader)
                table.used_at_s = time.monotonic()
            self._condition.notify_all()
