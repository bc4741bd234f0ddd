"""Sends saved documents, in bounded memory however many clients read them and however slowly."""

import asyncio
import re
from dataclasses import dataclass
from typing import NamedTuple

from aiohttp import web

from stickystats.coordinator.api.front_end.replica import ReplicaClient
from stickystats.coordinator.api.messages import ApiResponse, ReadDocument
from stickystats.coordinator.api.responses import Problem
from stickystats.protocol.compression import compress_fragments
from stickystats.protocol.document import expand_document
from stickystats.protocol.totals import TOTALS_VIEW, extract_totals
from stickystats.runtime.net.congestion import restart_bbr

CHUNK_BYTES = 128 << 10
CHUNK_TIMEOUT_S = 60.0
# Counts of distinct documents: the readers of one document share a copy.
MAX_TRANSFERS = 64
MAX_TRANSFERS_PER_ANALYST = 16
QUEUE_TIMEOUT_S = 5.0
QUEUE_POLL_INTERVAL_S = 0.05

_HEADERS = {"Content-Type": "application/json", "Cache-Control": "no-store"}
_ZSTD_HEADERS = {**_HEADERS, "Content-Encoding": "zstd"}
# An element of Accept-Encoding that names zstd, with no weight or a positive one.
_ZSTD_CODING = re.compile(r"zstd(\s*;\s*q=(1(\.0*)?|0\.0*[1-9]\d*))?", re.IGNORECASE)


class _Representation(NamedTuple):
    is_totals: bool
    is_compressed: bool

    def convert_document(self, stored: bytes) -> bytes:
        """The stored form is one Zstandard frame, which a client can get as it is."""
        if not self.is_totals:
            return stored if self.is_compressed else expand_document(stored)
        totals = extract_totals(expand_document(stored))
        return compress_fragments([totals], 1) if self.is_compressed else totals


@dataclass(slots=True)
class _Transfer:
    document: asyncio.Future[bytes]
    analyst: str | None  # Who started it; `None` for an administrator.
    reader_count: int = 0


class DocumentSender:
    def __init__(self, replica: ReplicaClient) -> None:
        self._replica = replica
        self._transfers: dict[tuple[bytes, _Representation], _Transfer] = {}  # By release id.

    async def send_document(
        self, request: web.Request, response: ApiResponse
    ) -> web.StreamResponse:
        # On a connection older than 10 s, BBR would limit this response's window for 200 ms.
        if (stream := request.get_extra_info("socket")) is not None:
            restart_bbr(stream)
        is_compressed = _accepts_zstd(request)
        representation = _Representation(request.query.get("view") == TOTALS_VIEW, is_compressed)
        headers = {**response.headers, **(_ZSTD_HEADERS if is_compressed else _HEADERS)}
        if response.body:
            return web.Response(
                body=representation.convert_document(response.body), headers=headers
            )
        deadline_s = asyncio.get_running_loop().time() + QUEUE_TIMEOUT_S
        key, analyst = (response.release_id, representation), response.limited_analyst
        while key not in self._transfers:
            if self._has_capacity(analyst):
                self._transfers[key] = _Transfer(
                    asyncio.create_task(self._read_body(*key)), analyst
                )
            else:
                await self._wait_for_capacity(analyst, deadline_s)
        transfer = self._transfers[key]
        transfer.reader_count += 1
        try:
            await asyncio.wait([transfer.document])
            return await _stream_document(request, transfer.document.result(), headers)
        finally:
            transfer.reader_count -= 1
            if not transfer.reader_count:
                self._transfers.pop(key).document.cancel()

    async def _read_body(self, release_id: bytes, representation: _Representation) -> bytes:
        response = await self._replica.call_api(ReadDocument(release_id))
        if response.status != 200:
            raise Problem("unavailable", "this replica cannot read its state")
        return await asyncio.to_thread(representation.convert_document, response.body)

    def _has_capacity(self, analyst: str | None) -> bool:
        own_count = sum(transfer.analyst == analyst for transfer in self._transfers.values())
        is_within_share = analyst is None or own_count < MAX_TRANSFERS_PER_ANALYST
        return is_within_share and len(self._transfers) < MAX_TRANSFERS

    async def _wait_for_capacity(self, analyst: str | None, deadline_s: float) -> None:
        while not self._has_capacity(analyst):
            if asyncio.get_running_loop().time() >= deadline_s:
                raise Problem(
                    "unavailable",
                    f"a replica sends {MAX_TRANSFERS} large documents at once, and "
                    f"{MAX_TRANSFERS_PER_ANALYST} to one analyst; the release is saved",
                )
            await asyncio.sleep(QUEUE_POLL_INTERVAL_S)


def _accepts_zstd(request: web.Request) -> bool:
    codings = request.headers.get("Accept-Encoding", "").split(",")
    return any(_ZSTD_CODING.fullmatch(coding.strip()) for coding in codings)


async def _stream_document(
    request: web.Request, document: bytes, headers: dict[str, str]
) -> web.StreamResponse:
    response = web.StreamResponse(headers=headers)
    response.content_length = len(document)
    view = memoryview(b"" if request.method == "HEAD" else document)
    try:
        await response.prepare(request)
        for offset in range(0, len(view), CHUNK_BYTES):
            async with asyncio.timeout(CHUNK_TIMEOUT_S):
                await response.write(view[offset : offset + CHUNK_BYTES])
    except (TimeoutError, ConnectionError):
        if request.transport is not None:
            request.transport.abort()
    return response
