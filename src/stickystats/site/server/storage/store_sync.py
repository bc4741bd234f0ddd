"""Keeps one replica's stores equal to the snapshots in the replicated state.

It performs the verifications and fetches that `StoreCopies` decides on, and keeps the current
store in memory so that a failover does not wait for it.
"""

import asyncio
import errno
import logging
import time
from collections.abc import Callable, Collection, Coroutine, Mapping
from contextlib import nullcontext, suppress
from functools import partial
from typing import TypeVar

from stickystats.runtime.host import get_monotonic_ms
from stickystats.runtime.net.rpc import NotLeader, RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.sources.store_copies import (
    FetchOutcome,
    FileSizes,
    Listing,
    RepairOutcome,
    StoreCopies,
    StoreKey,
    list_store_keys,
)
from stickystats.site.server import methods
from stickystats.site.server.methods import Channel, call_method, poll_replicas, register_method
from stickystats.site.server.replica import SiteReplica
from stickystats.site.server.storage.erasure import StoreEraser
from stickystats.site.server.storage.stores import StoreDirectory, StoreUnavailable, UnverifiedStore
from stickystats.site.server.storage.transfer import fetch_store
from stickystats.site.server.storage.uploads import UploadReceiver
from stickystats.store.manifest import MigrationPending

MIGRATION_RUNNING = "the rewrite is running"
SYNC_INTERVAL_S = 2.0
LISTING_LIFETIME_S = 30.0  # How long a slow verification's result waits for the next request.
RENEWAL_TIMEOUT_S = 3.0
MAX_RENEWAL_AGE_S = 60.0  # Far below UNBOUND_STORE_TIMEOUT_S.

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
        self._migrated_keys: set[StoreKey] = set()  # Their last migration left no file behind.
        self._replica = replica
        self._stores = stores
        self._uploads = uploads
        self._peers = peers
        self._task_group = task_group
        self._wake_event = asyncio.Event()
        self._background_lock = asyncio.Lock()  # Old snapshots must not delay the current one.
        self._tasks: dict[asyncio.Task[None], StoreKey] = {}
        self._slow_listings: dict[methods.ListStoreFiles, asyncio.Task[Listing]] = {}
        self._is_seeking_successor = False
        self._eraser = StoreEraser(
            replica, stores, uploads, self.copies, peers, self._cancel_operations
        )

    def register_methods(self, transport: Transport) -> None:
        self._uploads.register_methods(transport)
        register_method(transport, methods.ListStoreFiles, self._list_store_files)
        register_method(transport, methods.ReadChunk, self._read_chunk)
        register_method(transport, methods.RenewStore, self._renew_store)
        register_method(transport, methods.CanServeStore, self._can_serve_store)
        register_method(transport, methods.GetRowChecksum, self._get_row_checksum)
        register_method(transport, methods.AcceptStore, self._accept_store)
        self._eraser.register_methods(transport)

    async def run(self) -> None:
        while True:
            self._wake_event.clear()
            self.copies.verify_stores()
            await self._eraser.erase_stores()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._wake_event.wait(), SYNC_INTERVAL_S)

    def request_sync(self) -> None:
        self._wake_event.set()

    def can_lead(self) -> bool:
        current_keys = filter(self.copies.is_current, list(self.migration_statuses))
        is_migrating = any(key in self.copies.list_intact_keys() for key in current_keys)
        return self.copies.can_lead() and not is_migrating

    def request_successor(self, key: StoreKey) -> None:
        """Transfer the leadership to a peer that has already migrated its store of `key`."""
        if self._replica.is_leader and not self._is_seeking_successor:
            self._is_seeking_successor = True
            self._task_group.create_task(self._seek_successor(key))

    async def renew_on_majority(self, key: StoreKey) -> None:
        """Raise unless a majority has the store, and keeps it for long enough to bind it now."""
        start_s, request = time.time(), methods.RenewStore(key)
        majority = (len(self._peers) + 1) // 2 + 1
        required_count = majority - await self._renew_store(request)
        answers = await poll_replicas(self._peers, request, required_count, RENEWAL_TIMEOUT_S)
        missing_count = required_count - sum(answers.values())
        problem = f"fewer than {majority} replicas have the store of snapshot {key.snapshot}"
        if missing_count > len(self._peers) - len(answers):
            raise ValueError(
                f"{problem}, which is deleted an hour after its upload; "
                "nothing was published, so publish again"
            )
        if missing_count > 0 or time.time() - start_s > MAX_RENEWAL_AGE_S:
            raise NotLeader(f"{problem} and answer")

    async def recover_store(self, key: StoreKey) -> RepairOutcome:
        outcomes: asyncio.Queue[RepairOutcome] = asyncio.Queue(maxsize=1)
        self.copies.recover_store(key, outcomes.put_nowait)
        return await outcomes.get()

    def start_verification(
        self, key: StoreKey, is_full_read: bool, callback: Callable[[bool | None], None]
    ) -> None:
        self._start_operation(key, lambda: self._verify_store(key, is_full_read), callback)

    def start_listing(
        self,
        key: StoreKey,
        peer: str,
        is_full_read: bool,
        callback: Callable[[Listing], None],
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

    async def _verify_store(self, key: StoreKey, is_full_read: bool) -> bool | None:
        async with nullcontext() if is_full_read else self._background_lock:
            try:
                is_current = self.copies.is_current(key)
                await asyncio.to_thread(self._check_store, key, is_full_read, is_current)
            except OSError as error:
                if isinstance(error, UnverifiedStore):
                    self.migration_statuses[key] = str(error)
                if not self.copies.get_stalled_duration_ms(key):
                    self._task_group.create_task(self._log_unavailable_store(key, str(error)))
                return None if _is_read_error(error) else False
        if is_current and key in self.migration_statuses:
            self.request_successor(key)
        return True

    async def _log_unavailable_store(self, key: StoreKey, error: str) -> None:
        """After a restart, the applied state can precede the retirement that erased the store."""
        while key in list_store_keys(self._replica.machine.state):
            with suppress(NotLeader):
                await self._replica.wait_for_read_index()
                if key in list_store_keys(self._replica.machine.state):
                    details = {"snapshot": key.snapshot, "error": error}
                    logger.warning("a store is missing or damaged", extra=details)
                return

    async def _seek_successor(self, key: StoreKey) -> None:
        answers = await poll_replicas(self._peers, methods.CanServeStore(key), 1, SYNC_INTERVAL_S)
        self._is_seeking_successor = False
        for name in filter(answers.get, answers):
            self._replica.transfer_leadership(name)

    def _check_store(self, key: StoreKey, is_full_read: bool, is_current: bool) -> None:
        """A store whose migration fails is still intact. The next check tries again."""
        if (manifest := self._stores.verify(key, is_full_read)).needs_migration:
            self.migration_statuses.setdefault(key, MIGRATION_RUNNING)
        try:
            # In the current format, this only deletes what an interrupted migration left.
            with nullcontext() if manifest.needs_migration else suppress(MigrationPending):
                if key in self.migration_statuses or key not in self._migrated_keys:
                    self._migrated_keys.discard(key)
                    self._stores.migrate(key)
                    self._migrated_keys.add(key)
        except MigrationPending as error:
            if self.migration_statuses.get(key) != str(error):
                details = {"snapshot": key.snapshot, "error": str(error)}
                logger.warning("cannot rewrite a store in this version's format", extra=details)
            self.migration_statuses[key] = str(error)
            return
        self.migration_statuses.pop(key, None)
        self._stores.update_memory(key, is_current)

    async def _list_peer_files(self, peer: str, request: methods.ListStoreFiles) -> Listing:
        try:
            return await call_method(self._peers[peer], request, methods.LIST_TIMEOUT_S)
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

    async def _cancel_operations(self, keys: Collection[StoreKey]) -> None:
        while tasks := [task for task, key in self._tasks.items() if key in keys]:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    async def _renew_store(self, request: methods.RenewStore) -> bool:
        try:
            return await asyncio.to_thread(self._stores.renew, request.key, False)
        except OSError as error:
            logger.warning("cannot renew a store", extra={"error": str(error)})
            return False

    async def _can_serve_store(self, request: methods.CanServeStore) -> bool:
        is_intact = request.key in self.copies.list_intact_keys()
        is_intact &= request.key not in self.migration_statuses
        return is_intact and (request.ignores_other_stores or self.can_lead())

    async def _get_row_checksum(self, request: methods.GetRowChecksum) -> bytes | None:
        key = await self._find_store_key(request.dataset, request.snapshot)
        try:
            return await asyncio.to_thread(self._stores.compute_row_checksum, key)
        except MigrationPending as error:
            raise RpcError(str(error)) from error
        except StoreUnavailable as error:
            if _is_read_error(error):  # That copy may contradict the others.
                raise
            return None

    async def _accept_store(self, request: methods.AcceptStore) -> None:
        key = await self._find_store_key(request.dataset, request.snapshot)
        await asyncio.to_thread(self._stores.accept_store, key)
        self.request_sync()

    async def _find_store_key(self, dataset: str, snapshot: str) -> StoreKey:
        await self._replica.wait_for_read_index()
        for key in list_store_keys(self._replica.machine.state):
            if (key.dataset, key.snapshot) == (dataset, snapshot):
                return key
        raise ValueError(f"dataset {dataset!r} has no snapshot {snapshot!r} that is not retired")

    async def _list_store_files(self, request: methods.ListStoreFiles) -> Listing:
        """A hash can outlast the call, and a peer that never answers counts as having no store."""
        task = self._slow_listings.get(request) or self._task_group.create_task(
            asyncio.to_thread(self._list_local_files, request)
        )
        await asyncio.wait([task], timeout=methods.LIST_TIMEOUT_S / 2)
        if task.done():
            self._forget_listing(request, task)
            return task.result()
        if request not in self._slow_listings:
            self._slow_listings[request] = task
            loop, forget_listing = task.get_loop(), partial(self._forget_listing, request, task)
            task.add_done_callback(lambda _: loop.call_later(LISTING_LIFETIME_S, forget_listing))
        return "verifying"

    def _forget_listing(self, request: methods.ListStoreFiles, task: asyncio.Task[Listing]) -> None:
        if self._slow_listings.get(request) is task:
            del self._slow_listings[request]

    def _list_local_files(self, request: methods.ListStoreFiles) -> Listing:
        try:
            return self._stores.list_files(request.key, request.is_full_read)
        except StoreUnavailable as error:
            return None if _is_read_error(error) else {}
        except OSError:  # As if unreachable: the store may be intact.
            return None

    async def _read_chunk(self, request: methods.ReadChunk) -> bytes:
        arguments = (request.key, request.file_name, request.offset, methods.CHUNK_SIZE_BYTES)
        return await asyncio.to_thread(self._stores.read_chunk, *arguments)


def _is_read_error(error: BaseException) -> bool:
    """Return whether the root cause is a failed system call that shows no file to be missing."""
    while error.__cause__ is not None:
        error = error.__cause__
    return isinstance(error, OSError) and error.errno not in (None, errno.ENOENT, errno.ENOTDIR)
