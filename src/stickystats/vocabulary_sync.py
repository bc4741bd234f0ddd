"""Keeps a verified copy of each pinned vocabulary on a replica, outside the log.

A replica asks its own group for each missing block, and a site's then asks the coordinator. Every
block is checked against the digest, so no source is trusted.
"""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from typing import Annotated, Protocol

import msgspec

from stickystats.runtime.config import NodeConfig
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.store.vocabulary.blocks import BlockFile
from stickystats.store.vocabulary.directory import VocabularyDirectory
from stickystats.store.vocabulary.layout import InvalidVocabulary

READ_METHOD = "read_vocabulary_block"
WRITE_METHOD = "write_vocabulary_block"
CHECK_METHOD = "list_missing_vocabulary_blocks"

POLL_INTERVAL_S = 0.5
RECHECK_INTERVAL_S = 600.0
BLOCK_TIMEOUT_S = 60.0
CONCURRENT_BLOCK_COUNT = 2
# To all sites together. Their TLS may run on the event loop that also runs the commit.
MAX_DOWNLOAD_BYTES_PER_S = 64 << 20
STALL_TIMEOUT_S = 10.0
ABANDONED_UPLOAD_TIMEOUT_S = 3600.0

BlockSource = Callable[[bytes, float], Awaitable[bytes]]

logger = logging.getLogger(__name__)


class BlockCall(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    digest: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
    block_index: int = 0
    content: bytes = b""


class _Dataset(Protocol):
    @property
    def schemas(self) -> Sequence[bytes]: ...


class _PinningSchema(msgspec.Struct):
    vocabulary: str | None = None


_decode_call = msgspec.msgpack.Decoder(BlockCall).decode


@lru_cache(maxsize=4096)
def get_pinned_digest(schema: bytes) -> str | None:
    return msgspec.json.decode(schema, type=_PinningSchema).vocabulary


class VocabularySync:
    def __init__(
        self,
        config: NodeConfig,
        transport: Transport,
        get_datasets: Callable[[], Mapping[str, _Dataset]],
        list_used_schemas: Callable[[], Iterable[bytes]],
    ) -> None:
        """Every pinned file is copied, but only the loss of one in use is a problem."""
        self._config = config
        self._transport = transport
        self._get_datasets = get_datasets
        self._list_used_schemas = list_used_schemas
        self._is_coordinator = config.role == "coordinator"
        self._directory = VocabularyDirectory(config.data_directory)
        self._download_lock = asyncio.Lock()
        self._recheck_times_s: dict[str, float] = {}
        self._missing_blocks: dict[str, list[int]] = {}
        self._progress_time_s = time.monotonic()
        self._disk_errors: dict[str, OSError] = {}
        self._lost_digests: set[str] = set()  # Each peer has answered that it lacks a block too.
        transport.register_method(READ_METHOD, self._read_block)
        if self._is_coordinator:
            transport.register_method(WRITE_METHOD, self._write_block)
            transport.register_method(CHECK_METHOD, self._report_missing_blocks)
            transport.download_server.handlers[READ_METHOD] = self._serve_download
        for digest in self._directory.list_digests():  # The disk may be an old or damaged copy.
            self._directory.mark_unverified(digest)

    async def run(self) -> None:
        cleanup_time_s = time.monotonic() + ABANDONED_UPLOAD_TIMEOUT_S
        while True:
            if time.monotonic() >= cleanup_time_s:
                cleanup_time_s = time.monotonic() + RECHECK_INTERVAL_S
                await self._delete_abandoned_uploads()
            for digest in self._list_pinned_digests():
                try:
                    await self._update_file(digest)
                    self._disk_errors.pop(digest, None)
                except* OSError as errors:
                    self._missing_blocks.pop(digest, None)
                    self._disk_errors[digest] = OSError(errors.exceptions[0])
            await asyncio.sleep(STALL_TIMEOUT_S if self._disk_errors else POLL_INTERVAL_S)

    async def _delete_abandoned_uploads(self) -> None:
        delete_file = self._directory.delete_if_abandoned
        with suppress(OSError):  # The next pass tries again.
            for digest in set(self._directory.list_digests()) - set(self._list_pinned_digests()):
                await asyncio.to_thread(
                    delete_file, digest, self._is_coordinator, ABANDONED_UPLOAD_TIMEOUT_S
                )

    def list_pending_digests(self) -> list[str]:
        """Return the vocabularies that this replica has yet to verify or copy from a peer."""
        return [it for it in self._list_unverified_digests() if it not in self._lost_digests]

    def _list_unverified_digests(self) -> list[str]:
        digests = self._list_pinned_digests()
        return [digest for digest in digests if not self._directory.is_verified(digest)]

    def list_problems(self) -> Iterator[str]:
        for digest in self._list_unverified_digests():
            if error := self._disk_errors.get(digest):
                yield f"cannot store vocabulary {digest[:12]}: {error}"
            elif (
                self._missing_blocks.get(digest)
                and time.monotonic() > self._progress_time_s + STALL_TIMEOUT_S
                and digest in map(get_pinned_digest, self._list_used_schemas())
            ):
                yield (
                    f"no reachable replica has vocabulary {digest[:12]}; if every copy is lost, "
                    "the operator must run `stickystats vocabulary upload`"
                )

    def _list_pinned_digests(self) -> list[str]:
        """Return the newest first."""
        schemas = (
            schema for dataset in self._get_datasets().values() for schema in dataset.schemas
        )
        digests = dict.fromkeys(map(get_pinned_digest, schemas))
        return list(filter(None, reversed(digests)))

    async def _update_file(self, digest: str) -> None:
        file = self._directory.get_file(digest)
        is_recheck_due = time.monotonic() >= self._recheck_times_s.get(digest, 0.0)
        if is_recheck_due or not (
            self._missing_blocks.get(digest) or self._directory.is_verified(digest)
        ):
            await self._check_file(file)
        while block_indexes := self._missing_blocks.get(digest):
            await self._fetch_blocks(file, block_indexes)
            if block_indexes:
                return
            await self._check_file(file)

    async def _check_file(self, file: BlockFile) -> list[int]:
        block_indexes = await asyncio.to_thread(file.list_missing_blocks, self._is_coordinator)
        if block_indexes and not self._missing_blocks.get(file.digest):
            self._progress_time_s = time.monotonic()
            logger.info("fetching %d blocks of vocabulary %s", len(block_indexes), file.digest)
        if not block_indexes:
            self._lost_digests.discard(file.digest)
        directory = self._directory
        update_link = directory.mark_unverified if block_indexes else directory.mark_verified
        await asyncio.to_thread(update_link, file.digest)
        self._recheck_times_s[file.digest] = time.monotonic() + RECHECK_INTERVAL_S
        # In different orders, a site's replicas download each block from the coordinator once.
        self._missing_blocks[file.digest] = random.sample(block_indexes, len(block_indexes))
        return block_indexes

    async def _fetch_blocks(self, file: BlockFile, block_indexes: list[int]) -> None:
        """Remove each fetched block from `block_indexes`, until no source has one."""
        config, peer_client = self._config, self._transport.create_rpc_client()
        coordinator_client = self._transport.create_download_client()
        peers = [name for name in config.peers if name != config.name]
        coordinators = list(config.coordinators)
        random.shuffle(coordinators)
        sources: dict[str, BlockSource] = {
            name: partial(client.call, name, READ_METHOD)
            for client, names in ((peer_client, peers), (coordinator_client, coordinators))
            for name in names
        }

        async def fetch_remaining_blocks() -> None:
            while block_indexes:
                if not await self._fetch_block(file, block_index := block_indexes.pop(), sources):
                    if all(name in sources for name in peers):
                        self._lost_digests.add(file.digest)
                    return block_indexes.insert(0, block_index)
                self._progress_time_s = time.monotonic()

        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(CONCURRENT_BLOCK_COUNT):
                    tasks.create_task(fetch_remaining_blocks())
        finally:
            peer_client.close()
            coordinator_client.close()

    async def _fetch_block(
        self, file: BlockFile, block_index: int, sources: dict[str, BlockSource]
    ) -> bool:
        """Return whether a source had the block. One that fails is removed from `sources`."""
        payload = msgspec.msgpack.encode(BlockCall(file.digest, block_index))
        for name, source in list(sources.items()):
            try:
                if block := await source(payload, BLOCK_TIMEOUT_S):
                    self._lost_digests.discard(file.digest)
                    await self._store_block(file, block_index, block)
                    return True
            except (RpcError, InvalidVocabulary):
                sources.pop(name, None)
        return False

    async def _store_block(self, file: BlockFile, block_index: int, block: bytes) -> None:
        await asyncio.to_thread(file.write_block, block_index, block, self._is_coordinator)

    async def _read_block(self, payload: bytes) -> bytes:
        call = _decode_call(payload)
        file = self._directory.get_file(call.digest)
        return await asyncio.to_thread(file.read_block, call.block_index)

    async def _serve_download(self, payload: bytes) -> bytes:
        async with self._download_lock:
            block = await self._read_block(payload)
            await asyncio.sleep(len(block) / MAX_DOWNLOAD_BYTES_PER_S)
        return block

    async def _write_block(self, payload: bytes) -> bytes:
        call = _decode_call(payload)
        file = self._directory.get_file(call.digest)
        try:
            await self._store_block(file, call.block_index, call.content)
        except (OSError, InvalidVocabulary) as error:
            raise RpcError(f"{self._config.name} cannot store the vocabulary: {error}") from None
        return b""

    async def _report_missing_blocks(self, payload: bytes) -> bytes:
        file = self._directory.get_file(_decode_call(payload).digest)
        return msgspec.msgpack.encode(await self._check_file(file))
