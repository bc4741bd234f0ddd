"""Keeps one replica's stores equal to the snapshots in the replicated state.

It performs the verifications and fetches that `StoreCopies` decides on, erases retired and
abandoned stores, and keeps the current one open so that a failover does not wait for it.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Mapping
from contextlib import nullcontext, suppress
from typing import TypeVar

from stickystats.runtime.host import get_monotonic_ms
from stickystats.runtime.net.rpc import NotLeader, RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.store_copies import (
    FetchOutcome,
    FileSizes,
    RepairOutcome,
    StoreCopies,
    StoreKey,
    list_store_keys,
)
from stickystats.site.server import methods
from stickystats.site.server.methods import Channel, call_method, register_method
from stickystats.site.server.replica import SiteReplica
from stickystats.site.server.stores import StoreDirectory, StoreUnavailable
from stickystats.site.server.transfer import fetch_store
from stickystats.site.server.uploads import UploadReceiver
from stickystats.store.manifest import STORE_FORMAT, MigrationPending

SYNC_INTERVAL_S = 2.0
LIST_TIMEOUT_S = 10.0
UPLOAD_IDLE_TIMEOUT_S = 600.0
# How long an installed store may wait for the binding of its snapshot id.
UNBOUND_STORE_TIMEOUT_S = 3600.0

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class StoreSync:
    def __init__(
        self,
        replica: SiteReplica,
        stores: StoreDirectory,
        uploads: UploadReceiver,
        peers: Mapping[str, Channel],
        task_group: asyncio.TaskGroup,
    ) -> None:
        self.copies = StoreCopies(replica, list(peers), self, get_monotonic_ms)
        uploads.on_install, uploads.on_erase = self.copies.record_install, self.copies.forget_store
        self.migration_statuses: dict[StoreKey, str] = {}  # Of the stores in an older format.
        self._replica = replica
        self._stores = stores
        self._uploads = uploads
        self._peers = peers
        self._task_group = task_group
        self._wake_event = asyncio.Event()
        self._background_lock = asyncio.Lock()  # Old snapshots must not delay the current one.
        self._tasks: dict[asyncio.Task[None], StoreKey] = {}

    def register_methods(self, transport: Transport) -> None:
        self._uploads.register_methods(transport)
        register_method(transport, methods.ListStoreFiles, self._list_store_files)
        register_method(transport, methods.ReadChunk, self._read_chunk)
        register_method(transport, methods.EraseRetiredStores, self._confirm_erasure)

    async def run(self) -> None:
        while True:
            self._wake_event.clear()
            self.copies.verify_stores()
            try:
                await self._erase_retired_stores()
                await self._erase_abandoned_stores()
            except OSError as error:
                logger.warning("cannot erase a store", extra={"error": str(error)})
            with suppress(TimeoutError):
                await asyncio.wait_for(self._wake_event.wait(), SYNC_INTERVAL_S)

    def request_sync(self) -> None:
        self._wake_event.set()

    async def recover_store(self, key: StoreKey) -> RepairOutcome:
        outcomes: asyncio.Queue[RepairOutcome] = asyncio.Queue(maxsize=1)
        self.copies.recover_store(key, outcomes.put_nowait)
        return await outcomes.get()

    def start_verification(
        self, key: StoreKey, is_full_read: bool, callback: Callable[[bool], None]
    ) -> None:
        self._start_operation(key, lambda: self._verify_store(key, is_full_read), callback)

    def start_listing(
        self,
        key: StoreKey,
        peer: str,
        is_full_read: bool,
        callback: Callable[[FileSizes | None], None],
    ) -> None:
        request = methods.ListStoreFiles(key, is_full_read)
        self._start_operation(key, lambda: self._list_peer_files(peer, request), callback)

    def start_fetch(
        self,
        key: StoreKey,
        peer: str,
        file_sizes: FileSizes,
        callback: Callable[[FetchOutcome], None],
    ) -> None:
        self._start_operation(key, lambda: self._fetch_store(key, peer, file_sizes), callback)

    def _start_operation(
        self,
        key: StoreKey,
        run: Callable[[], Coroutine[None, None, Result]],
        callback: Callable[[Result], None],
    ) -> None:
        async def run_operation() -> None:
            callback(await run())

        task = self._task_group.create_task(run_operation())
        self._tasks[task] = key
        task.add_done_callback(self._tasks.pop)

    async def _verify_store(self, key: StoreKey, is_full_read: bool) -> bool:
        async with nullcontext() if is_full_read else self._background_lock:
            try:
                is_current = self.copies.is_current(key)
                await asyncio.to_thread(self._check_store, key, is_full_read, is_current)
            except OSError as error:
                if not self.copies.get_stalled_duration_ms(key):
                    details = {"snapshot": key.snapshot, "error": str(error)}
                    logger.warning("a store is missing or damaged", extra=details)
                return False
        return True

    def _check_store(self, key: StoreKey, is_full_read: bool, is_current: bool) -> None:
        """A store whose migration fails is still intact. The next check tries again."""
        if self._stores.verify(key, is_full_read).format != STORE_FORMAT:
            self.migration_statuses.setdefault(key, "the rewrite is running")
        try:
            self._stores.migrate(key)
        except MigrationPending as error:
            if self.migration_statuses.get(key) != str(error):
                details = {"snapshot": key.snapshot, "error": str(error)}
                logger.warning("cannot rewrite a store in this version's format", extra=details)
            self.migration_statuses[key] = str(error)
            return
        self.migration_statuses.pop(key, None)
        if is_current:
            with self._stores.acquire(key) as store:
                store.load()  # On followers too, so that a new leader's first scan is fast.
        else:
            self._stores.release_memory(key)

    async def _list_peer_files(
        self, peer: str, request: methods.ListStoreFiles
    ) -> FileSizes | None:
        try:
            return await call_method(self._peers[peer], request, LIST_TIMEOUT_S)
        except RpcError:
            return None

    async def _fetch_store(self, key: StoreKey, peer: str, file_sizes: FileSizes) -> FetchOutcome:
        try:
            await fetch_store(self._peers[peer], self._stores, key, file_sizes)
        except (RpcError, OSError) as error:
            details = {"snapshot": key.snapshot, "error": str(error)}
            logger.warning("cannot fetch a store from a peer", extra=details)
            return "damaged" if isinstance(error, StoreUnavailable) else "failed"
        logger.info("fetched a store from a peer", extra={"snapshot": key.snapshot})
        self.request_sync()
        return "installed"

    def _list_bound_keys(self) -> list[StoreKey]:
        return list_store_keys(self._replica.machine.state)

    async def _erase_retired_stores(self) -> None:
        await self._uploads.erase_obsolete_uploads(self._list_bound_keys)
        # A retirement is final, so acting on a stale state is safe.
        keys = set(list_store_keys(self._replica.machine.state, is_retired=True))
        if not keys:
            return
        while tasks := [task for task, key in self._tasks.items() if key in keys]:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        installed_names = await asyncio.to_thread(self._stores.get_store_ages)
        for key in keys:
            self.copies.forget_store(key)
            if key.directory_name in installed_names:
                await asyncio.to_thread(self._stores.erase, key.directory_name)
                logger.info("erased a retired store", extra={"snapshot": key.snapshot})

    async def _erase_abandoned_stores(self) -> None:
        def discard_uploads_and_read_ages() -> dict[str, float]:
            self._stores.discard_idle_uploads(UPLOAD_IDLE_TIMEOUT_S)
            return self._stores.get_store_ages()

        if not self._find_abandoned_stores(await asyncio.to_thread(discard_uploads_and_read_ages)):
            return
        # To a replica with a stale or empty log, bound stores look abandoned too.
        with suppress(NotLeader):
            await self._replica.wait_for_read_index()
            ages_s = await asyncio.to_thread(self._stores.get_store_ages)
            names = self._find_abandoned_stores(ages_s)
            for key in self.copies.list_intact_keys():
                if key.directory_name in names:
                    self.copies.forget_store(key)
            for name in names:
                await asyncio.to_thread(self._stores.erase, name)
                logger.info("erased an abandoned store", extra={"directory": name})

    def _find_abandoned_stores(self, ages_s: dict[str, float]) -> set[str]:
        if not self._replica.machine.is_serving:
            return set()
        names = {name for name, age_s in ages_s.items() if age_s >= UNBOUND_STORE_TIMEOUT_S}
        return names - {key.directory_name for key in self._list_bound_keys()}

    async def _confirm_erasure(self, _: methods.EraseRetiredStores) -> None:
        await self._replica.wait_for_read_index()
        await self._erase_retired_stores()

    async def _list_store_files(self, request: methods.ListStoreFiles) -> FileSizes:
        try:
            list_files = self._stores.list_files
            return await asyncio.to_thread(list_files, request.key, request.is_full_read)
        except StoreUnavailable:
            return {}

    async def _read_chunk(self, request: methods.ReadChunk) -> bytes:
        arguments = (request.key, request.file_name, request.offset, methods.CHUNK_SIZE_BYTES)
        return await asyncio.to_thread(self._stores.read_chunk, *arguments)
