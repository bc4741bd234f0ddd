"""Erases one replica's retired and abandoned stores, and confirms that none remains."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import GROUP_CONFIG_NAME
from stickystats.runtime.net.rpc import NotLeader, RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.sources.store_copies import StoreCopies, StoreKey, list_store_keys
from stickystats.site.server import methods
from stickystats.site.server.methods import Channel, poll_replicas, register_method
from stickystats.site.server.replica import READ_TIMEOUT_S, SiteReplica, wait_for_callback
from stickystats.site.server.steward.history_server import ROLLBACK_MESSAGE
from stickystats.site.server.storage.row_copies import list_row_copies, locate_directory
from stickystats.site.server.storage.stores import StoreDirectory
from stickystats.site.server.storage.uploads import UploadReceiver

UPLOAD_IDLE_TIMEOUT_S = 600.0
# How long an installed store may wait for the binding of its snapshot id.
UNBOUND_STORE_TIMEOUT_S = 3600.0
SEARCH_INTERVAL_S = 10.0  # For uploads and stores whose timeout has ended.
COORDINATOR_TIMEOUT_S = 3.0

logger = logging.getLogger(__name__)


class StoreEraser:
    def __init__(
        self,
        replica: SiteReplica,
        stores: StoreDirectory,
        uploads: UploadReceiver,
        copies: StoreCopies,
        peers: Mapping[str, Channel],
        cancel_operations: Callable[[Collection[StoreKey]], Awaitable[None]],
    ) -> None:
        self._replica = replica
        self._stores = stores
        self._uploads = uploads
        self._copies = copies
        self._peers = peers
        self._cancel_operations = cancel_operations
        self._search_deadline_s = 0.0

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, methods.EraseRetiredStores, self._confirm_erasure)
        register_method(transport, methods.ListRetiredCopies, self._list_retired_copies)
        register_method(transport, methods.IsLedgerComplete, self._is_ledger_complete)

    async def erase_stores(self) -> None:
        try:
            await self._erase_retired_stores()
            if time.monotonic() >= self._search_deadline_s:
                self._search_deadline_s = time.monotonic() + SEARCH_INTERVAL_S
                await self._erase_abandoned_stores()
        except OSError as error:
            logger.warning("cannot erase a store", extra={"error": str(error)})

    def _list_bound_keys(self) -> list[StoreKey]:
        return list_store_keys(self._replica.machine.state)

    def _get_bound_names(self) -> set[str]:
        return {key.directory_name for key in self._list_bound_keys()}

    def _list_snapshots(self, is_retired: bool) -> list[tuple[str, str]]:
        """Return datasets and snapshot ids. Of the live ones, only those without a fingerprint."""
        return [
            (dataset_name, name)
            for dataset_name, dataset in self._replica.machine.state.datasets.items()
            for name, snapshot in dataset.snapshots.items()
            if snapshot.is_retired == is_retired and (is_retired or not snapshot.fingerprint)
        ]

    async def _erase_retired_stores(self) -> None:
        await self._uploads.erase_obsolete_uploads(self._list_bound_keys)
        # A retirement is final, so acting on a stale state is safe.
        if not (snapshots := self._list_snapshots(is_retired=True)):
            return
        keys = set(list_store_keys(self._replica.machine.state, is_retired=True))
        await self._cancel_operations(keys)
        for key in keys:
            self._copies.forget_store(key)
        names = set(await asyncio.to_thread(self._stores.get_store_ages))
        retired_names = names & {key.directory_name for key in keys}
        # After a rollback, the ledger may lack the fingerprint of a retired snapshot's store.
        if unknown_names := names - retired_names - self._get_bound_names():
            match_stores = self._stores.match_stores
            retired_names |= await asyncio.to_thread(match_stores, unknown_names, snapshots, False)
        for name in retired_names:
            await asyncio.to_thread(self._stores.erase, name)
            logger.info("erased a retired store", extra={"directory": name})

    async def _erase_abandoned_stores(self) -> None:
        await asyncio.to_thread(self._stores.discard_idle_uploads, UPLOAD_IDLE_TIMEOUT_S)
        if not await self._find_unbound_stores(UNBOUND_STORE_TIMEOUT_S):
            return
        # With a stale, empty or rolled-back log, bound stores look abandoned too.
        with suppress(RpcError):
            await self._wait_for_complete_ledger()
            for name in await self._find_unbound_stores(UNBOUND_STORE_TIMEOUT_S):
                for key in self._copies.list_intact_keys():
                    if key.directory_name == name:
                        self._copies.forget_store(key)
                if await asyncio.to_thread(self._stores.erase_old, name, UNBOUND_STORE_TIMEOUT_S):
                    logger.info("erased an abandoned store", extra={"directory": name})

    async def _find_unbound_stores(self, min_age_s: float) -> set[str]:
        ages_s = await asyncio.to_thread(self._stores.get_store_ages)
        names = {name for name in ages_s if ages_s[name] >= min_age_s} - self._get_bound_names()
        if names and (snapshots := self._list_snapshots(is_retired=False)):
            names -= await asyncio.to_thread(self._stores.match_stores, names, snapshots, True)
        return names

    async def _confirm_erasure(self, _: methods.EraseRetiredStores) -> None:
        await self._replica.wait_for_read_index()
        await self._erase_retired_stores()
        await self._wait_for_complete_ledger()
        if not self._list_snapshots(is_retired=True):
            return
        paths = await asyncio.to_thread(self._stores.list_row_directories)
        if names := await self._select_unknown_names({path.name for path in paths}):
            raise RpcError(
                f"the rows in {', '.join(str(path) for path in paths if path.name in names)} "
                "belong to no live snapshot; they are deleted after an hour without a "
                "publication, and can be deleted now if no `site publish` is running"
            )

    async def _list_retired_copies(
        self, request: methods.ListRetiredCopies
    ) -> tuple[methods.Build, list[methods.Build]]:
        data_directory = self._stores.data_directory
        location = await asyncio.to_thread(locate_directory, data_directory)
        if not self._list_snapshots(is_retired=True):
            return location, []
        copies, site_directory = list(request.candidates), data_directory.parent.parent
        try:
            if await asyncio.to_thread(is_present, site_directory / GROUP_CONFIG_NAME):
                copies += await asyncio.to_thread(list_row_copies, site_directory)
        except OSError as error:
            raise RpcError(f"cannot search {site_directory}: {error}") from error
        names = await self._select_unknown_names({Path(copy.path).name for copy in copies})
        return location, [copy for copy in copies if Path(copy.path).name in names]

    async def _select_unknown_names(self, names: set[str]) -> set[str]:
        """Omit the stores of live snapshots, and the uploads that can hold no retired rows."""
        datasets = {dataset for dataset, _ in self._list_snapshots(is_retired=True)}
        names, bound_keys = names - self._get_bound_names(), self._list_bound_keys()
        names -= self._uploads.get_directory_names(
            lambda key: key.dataset not in datasets or key in bound_keys
        )
        snapshots = self._list_snapshots(is_retired=False)
        return names - await asyncio.to_thread(self._stores.match_stores, names, snapshots, False)

    async def _wait_for_complete_ledger(self) -> None:
        """Return once the applied state is current and lost nothing; else raise RpcError."""
        request = methods.IsLedgerComplete()
        if not (is_complete := await self._is_ledger_complete(request)):
            timeout_s = READ_TIMEOUT_S + COORDINATOR_TIMEOUT_S
            is_complete = any((await poll_replicas(self._peers, request, 1, timeout_s)).values())
        await self._replica.wait_for_read_index()
        if not self._replica.machine.is_serving:
            raise RpcError(ROLLBACK_MESSAGE)
        if not is_complete:
            raise NotLeader("the coordinator has not confirmed that the site's ledger is complete")

    async def _is_ledger_complete(self, _: methods.IsLedgerComplete) -> bool:
        if (reporter := self._replica.wake_participant().reporter) is None:
            return False
        if reporter.acknowledgement is None:
            await wait_for_callback(partial(reporter.wait_for_event, 0), COORDINATOR_TIMEOUT_S)
        machine = await self._replica.read_machine()
        if reporter.acknowledgement is None:
            return False
        position = reporter.acknowledgement.position
        return position is None or not machine.audit.is_missing(position)
