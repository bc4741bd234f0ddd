"""Assembles the documents of a batch in worker processes."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import msgspec

from stickystats.protocol.batch import BatchJob, open_batch
from stickystats.protocol.document import AssemblyJob, assemble_document
from stickystats.protocol.parallel import MAX_THREAD_COUNT
from stickystats.protocol.seal import SHARE_SIZE_BYTES
from stickystats.protocol.signature_tables import add_table, list_new_keys
from stickystats.protocol.signed_values import InvalidReply
from stickystats.runtime.pool import WorkerError, WorkerPool, set_idle_steps

logger = logging.getLogger(__name__)

T = TypeVar("T")

# About 30 ms of work: 32 releases at 40 sites. Each job also costs a log entry for its documents.
SIGNATURES_PER_JOB = 1280
HEAVY_BATCH_BYTES = 1 << 19  # Of sealed replies, without their shares.
# A follower assembles only under load. Below this size, threads save it less time than they cost.
MIN_THREADED_FOLLOWER_BYTES = 4 << 20


class Assembler:
    def __init__(self, pool: WorkerPool) -> None:
        self.document_count = 0  # Assembled by this replica.
        self._pool = pool

    async def assemble_batch(
        self, batch: BatchJob, on_documents: Callable[[bytes, dict[int, bytes]], None]
    ) -> None:
        """Report each document's stored form once, by index, with empty bytes for a failure."""
        site_count, indexes = len(batch.replies), range(len(batch.releases))
        part_size = max(SIGNATURES_PER_JOB // site_count, 1)
        parts = [indexes[start : start + part_size] for start in indexes[::part_size]]
        share_bytes = 0 if batch.combined_shares else site_count**2 * SHARE_SIZE_BYTES
        value_bytes = sum(map(len, batch.replies)) - share_bytes
        is_heavy = value_bytes > HEAVY_BATCH_BYTES * len(parts)
        is_threaded = not batch.combined_shares or value_bytes >= MIN_THREADED_FOLLOWER_BYTES

        async def assemble_part(part: range, get_jobs: Callable[[], list[AssemblyJob]]) -> None:
            thread_count = self._get_thread_count(is_heavy) if is_threaded else 1
            job = partial(_assemble_documents, get_jobs, thread_count)
            documents = await self._run_job(job, is_heavy) or [b""] * len(part)
            self.document_count += sum(map(bool, documents))
            on_documents(batch.call_id, dict(zip(part, documents, strict=True)))

        if len(parts) == 1:
            await assemble_part(indexes, partial(open_batch, batch))
        elif encoded_parts := await self._run_job(partial(_split_batch, batch, parts), is_heavy):
            async with asyncio.TaskGroup() as tasks:
                for part, encoded in zip(parts, encoded_parts, strict=True):
                    tasks.create_task(assemble_part(part, partial(_decode_jobs, encoded)))
        else:
            on_documents(batch.call_id, dict.fromkeys(indexes, b""))

    def _get_thread_count(self, is_heavy: bool) -> int:
        """Threads shorten a job at some cost in CPU time, so a busy pool rations them."""
        pool = self._pool
        if pool.job_count and not is_heavy:
            return 1
        return max(min(pool.core_count - pool.job_count, MAX_THREAD_COUNT), 1)

    async def _run_job(self, job: Callable[[], T], is_heavy: bool) -> T | None:
        try:
            return await self._pool.run_job(job, is_heavy=is_heavy)
        except Exception as error:  # Raising would end each replica that is given the batch.
            _log_failure(error)
            return None


def _split_batch(batch: BatchJob, parts: Sequence[range]) -> list[bytes]:
    """Each part is encoded here, so that the event loop passes it on without decoding a roster."""
    jobs = open_batch(batch)
    return [msgspec.msgpack.encode([jobs[index] for index in part]) for part in parts]


def _decode_jobs(encoded: bytes) -> list[AssemblyJob]:
    return msgspec.msgpack.decode(encoded, type=list[AssemblyJob])


def _assemble_documents(
    get_jobs: Callable[[], list[AssemblyJob]], thread_count: int
) -> list[bytes]:
    documents, jobs = [], get_jobs()
    for job in jobs:
        try:
            documents.append(assemble_document(job, thread_count))
        except InvalidReply as error:
            _log_failure(error, release=job.release_id.hex())
            documents.append(b"")
    # Otherwise a worker's first 16 documents each take up to five times as long.
    new_keys = list_new_keys(member.signing_key for member in jobs[0].roster.members)
    set_idle_steps([partial(add_table, key) for key in new_keys])
    return documents


def _log_failure(error: Exception, **fields: str) -> None:
    is_expected = isinstance(error, InvalidReply | WorkerError)
    extra = {"reason": str(error), **fields}
    logger.error("document assembly failed", extra=extra, exc_info=None if is_expected else error)
