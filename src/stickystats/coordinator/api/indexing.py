"""Keeps this replica's search index synchronized with the catalogue, in the background."""

import asyncio
import logging
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from stickystats.consensus.errors import DamagedState
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.server.search_index import (
    INDEX_NAME,
    OLD_INDEX_PATTERN,
    DamagedIndex,
    append_segment,
    hash_entries,
    list_segments,
)
from stickystats.coordinator.state.archive import CatalogueEntry
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.runtime.pool import WorkerError, WorkerPool

logger = logging.getLogger(__name__)

# The event loop reads one batch at a time, and a worker decodes it.
BATCH_SIZE = 128
BATCH_SIZE_BYTES = 256 << 10
ENTRIES_PER_YIELD = 16
POLL_INTERVAL_S = 1.0
# With more open requests, indexing waits. A search then reads the newer entries from the records.
MAX_OPEN_REQUESTS = 128


async def read_batch(backend: Backend, numbers: Iterable[int]) -> dict[int, CatalogueEntry]:
    """Return the entries of the first `numbers`: at least one, and at most a batch."""
    entries, size_bytes = {}, 0
    for number in numbers:
        entry = entries[number] = backend.machine.archive.get_catalogue_entry(number)
        size_bytes += sum(map(len, entry.definitions))
        if len(entries) >= BATCH_SIZE or size_bytes >= BATCH_SIZE_BYTES:
            break
        if len(entries) % ENTRIES_PER_YIELD == 0:
            await asyncio.sleep(0)
    return entries


class CatalogueIndex:
    def __init__(self, backend: Backend, pool: WorkerPool, directory: Path) -> None:
        self._backend = backend
        self._pool = pool
        self.path = directory / INDEX_NAME
        self._damage: DamagedIndex | None = None
        self._verified_machine: CoordinatorMachine | None = None
        self.size = 0  # The entries below this number are indexed.

    async def run(self) -> None:
        """Index each full batch of new entries, until cancelled."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if self._backend.machine.state.catalogue_size < BATCH_SIZE or self._is_disk_full():
                continue
            try:
                await self._load_size()
                while self._damage is None and self._is_verified():
                    is_busy = len(self._backend.machine.state.requests) > MAX_OPEN_REQUESTS
                    if is_busy or self._is_disk_full() or not await self.index_next_batch():
                        await asyncio.sleep(POLL_INTERVAL_S)
                if self._damage is not None:
                    raise self._damage
            except DamagedIndex as error:
                logger.warning("rebuilding the search index: %s", error)
                self.size, self._damage = 0, None
                for path in self.path.parent.glob(f"{INDEX_NAME}*"):
                    path.unlink(missing_ok=True)
            except (Problem, WorkerError, DamagedState, OSError):
                continue  # Their sources report these. Meanwhile a search reads the records.

    def _is_disk_full(self) -> bool:
        """The remaining space is for the log, and a search can read the records instead."""
        return not self._backend.host.has_disk_space()

    async def _load_size(self) -> None:
        for path in self.path.parent.glob(OLD_INDEX_PATTERN):
            path.unlink(missing_ok=True)
        await self._backend.wait_for_read_barrier()
        self.size, self._verified_machine = 0, self._backend.machine
        segments = await asyncio.to_thread(list_segments, str(self.path))
        bounds = [0, *(stop for stop, _ in segments)]
        # A quorum override replaces entries, and a recovery adds the same ones in another order.
        for first, (stop, digest) in reversed(list(zip(bounds, segments, strict=False))):
            numbers = range(first, min(stop, self._backend.machine.state.catalogue_size))
            entries = await read_batch(self._backend, numbers)
            if not entries or max(entries) + 1 != stop or self._hash_batch(entries) != digest:
                raise DamagedIndex(f"{self.path} belongs to another history")
            if self._backend.machine.archive.get_catalogue_digest(stop - 1):
                break
            await asyncio.sleep(0)
        self.size = bounds[-1]

    def _hash_batch(self, entries: dict[int, CatalogueEntry]) -> bytes:
        catalogue_digest = self._backend.machine.archive.get_catalogue_digest(max(entries))
        return hash_entries(entries.values(), catalogue_digest)

    def _is_verified(self) -> bool:
        """A state transfer replaces the machine, and can replace its history."""
        return self._verified_machine is self._backend.machine

    async def index_next_batch(self) -> bool:
        """Return False if too few entries are new."""
        first = self.size
        if self._backend.machine.state.catalogue_size < first + BATCH_SIZE:
            return False
        entries = await read_batch(self._backend, range(first, first + BATCH_SIZE))
        digest = self._hash_batch(entries)
        job = partial(append_segment, str(self.path), first, list(entries.values()), digest)
        await self._pool.run_job(job, is_heavy=True)
        self.size = first + len(entries)
        return True

    def report_damage(self, error: DamagedIndex) -> None:
        """Have the index rebuilt. Meanwhile a search reads the records."""
        self._damage = error

    def covers(self, before: int) -> bool:
        return before <= self.size and self._damage is None and self._is_verified()
