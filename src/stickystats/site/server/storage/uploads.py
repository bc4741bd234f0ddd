"""Receives a steward's uploads, and erases those that began before a `--retire-previous`.

Such an upload, or the unbound store that it became, may hold the rows that the steward withdrew.
So before its first byte, an upload gets a durable record of its store and of the dataset's
`erasure_count` at the start of its publication. It is obsolete once the replicated count is
higher, or its snapshot id is retired. The state machine refuses to bind an obsolete upload, so a
replica can erase it on any state, however stale, and one that was down does so when it catches up.
"""

import asyncio
import os
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from stickystats.filesystem.durability import sync_path
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server import methods
from stickystats.site.server.methods import BeginUpload, register_method
from stickystats.site.server.replica import SiteReplica
from stickystats.site.server.storage.stores import StoreDirectory
from stickystats.site.state.steward.administration import OBSOLETE_PUBLICATION

RECORD_SUFFIX = ".v1"
# Longer than any upload plus the time for which its store may stay unbound.
RECORD_LIFETIME_S = 7 * 24 * 3600


class UploadReceiver:
    def __init__(self, replica: SiteReplica, stores: StoreDirectory, data_directory: Path) -> None:
        self.on_install: Callable[[StoreKey], None] = lambda key: None
        self.on_erase: Callable[[StoreKey], None] = lambda key: None
        self._replica = replica
        self._stores = stores
        self._directory = data_directory / "upload-records"
        self._lock = asyncio.Lock()  # Orders a new upload of a store against the store's erasure.
        self._writes: dict[asyncio.Task[None], bytes] = {}  # With their upload ids.
        self._uploads: dict[bytes, BeginUpload] = {}
        for path in self._directory.glob(f"*{RECORD_SUFFIX}"):
            try:
                upload = msgspec.json.decode(path.read_bytes(), type=BeginUpload)
                self._uploads[upload.upload_id] = upload
            except (OSError, ValueError):
                # Without its record, an unbound store fails each erasure until it is abandoned.
                with suppress(OSError):
                    path.unlink()

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, BeginUpload, self._begin_upload)
        register_method(transport, methods.WriteChunk, self._write_chunk)
        register_method(transport, methods.InstallStore, self._install_store)
        register_method(transport, methods.DiscardUpload, self._discard_upload)

    def get_directory_names(self, is_selected: Callable[[StoreKey], bool]) -> set[str]:
        """Return the names of the selected uploads, and of the stores that they became."""
        return {
            name
            for upload in self._uploads.values()
            if is_selected(upload.key)
            for name in (upload.upload_id.hex(), upload.key.directory_name)
        }

    async def erase_obsolete_uploads(
        self, get_bound_keys: Callable[[], Collection[StoreKey]]
    ) -> None:
        async with self._lock:
            for upload in list(self._uploads.values()):
                path = self._get_record_path(upload)
                if self._is_obsolete(upload):
                    await self._erase_upload(upload, get_bound_keys)
                elif path.exists() and time.time() - path.stat().st_mtime < RECORD_LIFETIME_S:
                    continue
                del self._uploads[upload.upload_id]
                path.unlink(missing_ok=True)

    async def _erase_upload(
        self, upload: BeginUpload, get_bound_keys: Callable[[], Collection[StoreKey]]
    ) -> None:
        if writes := [task for task, item in self._writes.items() if item == upload.upload_id]:
            await asyncio.wait(writes)
        await asyncio.to_thread(self._stores.discard_upload, upload.upload_id)
        live_keys = {item.key for item in self._uploads.values() if not self._is_obsolete(item)}
        if upload.key not in live_keys and upload.key not in get_bound_keys():
            self.on_erase(upload.key)
            await asyncio.to_thread(self._stores.erase, upload.key.directory_name)

    def _is_obsolete(self, upload: BeginUpload) -> bool:
        dataset = self._replica.machine.state.datasets.get(upload.key.dataset)
        if dataset is None:
            return False
        snapshot = dataset.snapshots.get(upload.key.snapshot)
        return upload.erasure_count < dataset.erasure_count or bool(
            snapshot and snapshot.is_retired
        )

    async def _begin_upload(self, upload: BeginUpload) -> bool:
        async with self._lock:
            await asyncio.to_thread(self._write_record, upload)
            self._uploads[upload.upload_id] = upload
        return await asyncio.to_thread(self._stores.renew, upload.key)

    async def _write_chunk(self, request: methods.WriteChunk) -> None:
        arguments = (request.file_name, request.offset, request.content)
        await self._run_write(self._stores.write_chunk, request.upload_id, *arguments)

    async def _install_store(self, request: methods.InstallStore) -> None:
        await self._run_write(self._stores.install, request.upload_id, request.key)
        self.on_install(request.key)

    async def _discard_upload(self, request: methods.DiscardUpload) -> None:
        await asyncio.to_thread(self._stores.discard_upload, request.upload_id)

    async def _run_write(
        self, function: Callable[..., None], upload_id: bytes, *arguments: object
    ) -> None:
        upload = self._uploads.get(upload_id)
        if upload is None or self._is_obsolete(upload):
            raise ValueError(OBSOLETE_PUBLICATION)
        task = asyncio.create_task(asyncio.to_thread(function, upload_id, *arguments))
        self._writes[task] = upload_id
        task.add_done_callback(self._writes.pop)
        await task

    def _write_record(self, upload: BeginUpload) -> None:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        with self._get_record_path(upload).open("wb") as file:
            file.write(msgspec.json.encode(upload))
            file.flush()
            os.fsync(file.fileno())
        sync_path(self._directory)
        sync_path(self._directory.parent)

    def _get_record_path(self, upload: BeginUpload) -> Path:
        return self._directory / f"{upload.upload_id.hex()}{RECORD_SUFFIX}"
