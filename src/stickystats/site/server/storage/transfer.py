"""Copying a store in chunks: from a steward's command to the replicas, and between replicas."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from pathlib import Path

from stickystats.runtime.net.rpc import RpcError, RpcUnavailable
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server import methods
from stickystats.site.server.methods import CHUNK_SIZE_BYTES, Channel, call_method
from stickystats.site.server.storage.stores import StoreDirectory, get_file_sizes, read_file_range
from stickystats.store.manifest import read_manifest

CHUNKS_IN_FLIGHT = 4
CHUNK_TIMEOUT_S = 60.0
DISCARD_TIMEOUT_S = 1.0
# The slowest disk on which syncing and verifying a store does not time out.
MIN_DISK_BYTES_PER_S = 2 << 20
# Once a majority has a store, the others get this long plus the time that the majority took.
# A replica that misses the deadline fetches the store from a peer later.
STRAGGLER_TIMEOUT_S = 2.0
RETRY_INTERVAL_S = 0.25
MAX_UPLOAD_INTERRUPTIONS = 5  # Per replica.

UploadCallback = Callable[[str, int, int], None]  # (replica, sent bytes, total bytes)


async def fetch_store(
    channel: Channel, stores: StoreDirectory, key: StoreKey, file_sizes: Mapping[str, int]
) -> None:
    """Copy a store from the peer behind `channel`, verify it and install it."""
    upload_id = bytes.fromhex(key.directory_name)  # So an erasure can tell whose rows these are.

    async def copy_chunk(file_name: str, offset: int) -> None:
        request = methods.ReadChunk(key, file_name, offset)
        content = await call_method(channel, request, CHUNK_TIMEOUT_S)
        await _run_to_completion(stores.write_chunk, upload_id, file_name, offset, content)

    await asyncio.to_thread(stores.check_free_space, sum(file_sizes.values()))
    try:
        await _copy_chunks(file_sizes, copy_chunk)
        await _run_to_completion(stores.install, upload_id, key)
    finally:
        await _run_to_completion(stores.discard_upload, upload_id)


async def _run_to_completion(function: Callable[..., None], *arguments: object) -> None:
    """Call `function` on a thread, and delay a cancellation until that thread writes no more."""
    future = asyncio.get_running_loop().run_in_executor(None, function, *arguments)
    try:
        await asyncio.wait([future])
    finally:
        while not future.done():
            with suppress(asyncio.CancelledError):
                await asyncio.wait([future])
        error = future.exception()
    if error is not None:
        raise error


async def upload_to_majority(
    channels: Mapping[str, Channel],
    directory: Path,
    key: StoreKey,
    erasure_count: int,
    on_progress: UploadCallback,
    timeout_s: float,
) -> dict[str, str]:
    """Upload the store in `directory` to every replica, and raise RpcError without a majority.

    Returns the reason for each replica that does not have the store. Until a majority has it, a
    replica that is unavailable, as during a restart, is tried again for `timeout_s`.
    """
    file_sizes = get_file_sizes(directory, read_manifest(directory))
    has_majority = asyncio.Event()

    async def upload_with_retries(replica: str) -> str | None:
        """Return None once `replica` has an intact store, or else the reason."""
        deadline_s = time.monotonic() + timeout_s
        interruption_count, has_progress = 0, False

        def record_progress(sent_bytes: int, total_bytes: int) -> None:
            nonlocal has_progress
            has_progress = True
            on_progress(replica, sent_bytes, total_bytes)

        while True:
            try:
                await _upload_store(
                    channels[replica], directory, key, erasure_count, file_sizes, record_progress
                )
                return None
            except RpcError as error:
                reason = str(error) if replica in str(error) else f"replica {replica}: {error}"
                if not isinstance(error, RpcUnavailable):
                    return reason
            if has_progress:
                deadline_s, has_progress = time.monotonic() + timeout_s, False
                interruption_count += 1
            if time.monotonic() >= deadline_s or interruption_count > MAX_UPLOAD_INTERRUPTIONS:
                return reason
            with suppress(TimeoutError):
                await asyncio.wait_for(has_majority.wait(), RETRY_INTERVAL_S)
                return reason

    tasks = {asyncio.create_task(upload_with_retries(replica)): replica for replica in channels}
    majority = len(tasks) // 2 + 1
    started_at_s = time.monotonic()
    pending = set(tasks)
    failures: dict[str, str] = {}

    def record_failures(finished: set[asyncio.Task[str | None]]) -> None:
        failures.update({tasks[task]: reason for task in finished if (reason := task.result())})

    try:
        while len(tasks) - len(pending) - len(failures) < majority:
            if len(tasks) - len(failures) < majority:
                raise RpcError(
                    f"the store must reach {majority} of {len(tasks)} replicas, and nothing was "
                    f"published: {'; '.join(failures.values())}"
                )
            finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            record_failures(finished)
        has_majority.set()
        if pending:
            wait_s = STRAGGLER_TIMEOUT_S + time.monotonic() - started_at_s
            finished, pending = await asyncio.wait(pending, timeout=wait_s)
            record_failures(finished)
    finally:
        for task in pending:
            task.cancel()
        await asyncio.gather(*pending, return_exceptions=True)
    return failures | {tasks[task]: f"the upload to {tasks[task]} timed out" for task in pending}


async def _upload_store(
    channel: Channel,
    directory: Path,
    key: StoreKey,
    erasure_count: int,
    file_sizes: Mapping[str, int],
    on_progress: Callable[[int, int], None],
) -> None:
    upload_id = secrets.token_bytes(16)
    sent_bytes, total_bytes = 0, sum(file_sizes.values())
    verify_timeout_s = CHUNK_TIMEOUT_S + total_bytes / MIN_DISK_BYTES_PER_S

    async def copy_chunk(file_name: str, offset: int) -> None:
        nonlocal sent_bytes
        path = directory / file_name
        content = await asyncio.to_thread(read_file_range, path, offset, CHUNK_SIZE_BYTES)
        request = methods.WriteChunk(upload_id, file_name, offset, content)
        await call_method(channel, request, CHUNK_TIMEOUT_S)
        sent_bytes += len(content)
        on_progress(sent_bytes, total_bytes)

    request = methods.BeginUpload(upload_id, key, erasure_count)
    if not await call_method(channel, request, verify_timeout_s):
        try:
            await _copy_chunks(file_sizes, copy_chunk)
        except BaseException:
            with suppress(RpcError):
                await call_method(channel, methods.DiscardUpload(upload_id), DISCARD_TIMEOUT_S)
            raise
        await call_method(channel, methods.InstallStore(upload_id, key), verify_timeout_s)


async def _copy_chunks(
    file_sizes: Mapping[str, int], copy_chunk: Callable[[str, int], Awaitable[None]]
) -> None:
    """Call `copy_chunk(file_name, offset)` for every chunk; an empty file has one chunk."""
    chunks = (
        (file_name, offset)
        for file_name, size_bytes in file_sizes.items()
        for offset in range(0, max(size_bytes, 1), CHUNK_SIZE_BYTES)
    )

    async def copy_remaining_chunks() -> None:
        for file_name, offset in chunks:
            await copy_chunk(file_name, offset)

    try:
        async with asyncio.TaskGroup() as task_group:
            for _ in range(CHUNKS_IN_FLIGHT):
                task_group.create_task(copy_remaining_chunks())
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None
