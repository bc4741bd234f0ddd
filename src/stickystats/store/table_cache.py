"""Bounds the memory of a replica's stores, by loading and evicting whole event tables.

A scan reads only tables that are wholly in memory. Which those are follows from the requests and
the tables' sizes, whereas page faults would show which events a request reads. A request can
force a load again and again, so its load ends with a delay, as a scan does.
"""

import mmap
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from weakref import WeakSet

from stickystats.store.manifest import FilePart
from stickystats.store.scan.delay import sample_delay_s
from stickystats.store.verified_file import discard_range, read_parts


@dataclass(eq=False)
class Segment:
    """One event table of a store's file, or all the rest. It counts until its owner drops it."""

    path: Path
    content: mmap.mmap
    parts: Sequence[FilePart]
    patient_time_s: float  # The most that one patient adds to its load.
    is_loaded: bool = False
    reader_count: int = 0
    used_at_s: float = 0.0

    @property
    def size_bytes(self) -> int:
        return sum(part.stop - part.start for part in self.parts)

    def discard_content(self) -> None:
        discard_range(self.content, self.parts[0].start, self.parts[-1].stop)


class TableCache:
    """Thread-safe. It exceeds `limit_bytes` only by what it cannot evict for one request."""

    def __init__(self, limit_bytes: int = sys.maxsize) -> None:
        self._limit_bytes = limit_bytes
        self._segments: WeakSet[Segment] = WeakSet()
        self._condition = threading.Condition()
        self._load_lock = threading.Lock()

    def get_size_bytes(self) -> int:
        with self._condition:
            return sum(segment.size_bytes for segment in self._segments if segment.is_loaded)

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
    def pin_tables(self, tables: Sequence[Segment], is_delayed: bool) -> Iterator[None]:
        """Keep `tables` in memory until the block ends. Raises DamagedStore."""
        with self._condition:
            if is_loaded := all(table.is_loaded for table in tables):
                self._count_readers(tables, 1)
        if not is_loaded:
            with self._load_lock:
                self._evict_tables(tables)
                self._load_segments(tables, is_delayed)
                self._count_readers(tables, 1)
        try:
            yield
        finally:
            self._count_readers(tables, -1)

    def _evict_tables(self, needed: Sequence[Segment]) -> None:
        """Evict the least recently used, and wait for readers only if the others are too few."""
        with self._condition:
            missing_bytes = sum(table.size_bytes for table in needed if not table.is_loaded)
            excess_bytes = self.get_size_bytes() + missing_bytes - self._limit_bytes
            evicted = []
            for table in sorted(self._segments, key=lambda it: (it.reader_count > 0, it.used_at_s)):
                is_evictable = table.is_loaded and table.parts[0].table and table not in needed
                if is_evictable and excess_bytes > 0:
                    table.is_loaded = False  # So new readers cannot prolong the wait.
                    excess_bytes -= table.size_bytes
                    evicted.append(table)
            self._condition.wait_for(lambda: not any(table.reader_count for table in evicted))
        for table in evicted:
            table.discard_content()

    def _load_segments(self, segments: Sequence[Segment], is_delayed: bool) -> None:
        segments = [segment for segment in segments if not segment.is_loaded]
        try:
            for segment in segments:
                read_parts(segment.path, segment.content, segment.parts)
        except BaseException:
            for segment in segments:
                segment.discard_content()
            raise
        if is_delayed:  # Before any other request can use them.
            time.sleep(sample_delay_s(sum(segment.patient_time_s for segment in segments)))
        with self._condition:
            for segment in segments:
                segment.is_loaded, segment.used_at_s = True, time.monotonic()
            self._segments.update(segments)

    def _count_readers(self, tables: Sequence[Segment], added_count: int) -> None:
        with self._condition:
            for table in tables:
                table.reader_count += added_count
                table.used_at_s = time.monotonic()
            self._condition.notify_all()
