"""Reads request bodies, and canonicalizes those of release requests in advance."""

import asyncio
import time
from contextlib import suppress
from hashlib import sha256

from aiohttp import StreamReader, web
from msgspec.structs import replace

from stickystats.coordinator.api.cache import SizedCache
from stickystats.coordinator.api.limits import RateLimiter
from stickystats.coordinator.api.messages import ApiRequest, ParsedBody
from stickystats.coordinator.api.parsing import read_target
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.server.canonicalization import (
    MAX_INLINE_BODY_BYTES,
    canonicalize_inline,
)
from stickystats.query.errors import InvalidRequest, quote_input
from stickystats.query.limits import MAX_BODY_BYTES

BODY_TIMEOUT_S = 60.0
CACHE_BYTES = 12 << 20
STATISTIC_OVERHEAD_BYTES = 400
# What one token's bodies may take of this process's time. Its further bodies go to a worker.
INLINE_TIME_SHARE = 0.2
INLINE_BURST_S = 0.05


async def read_body(request: web.Request, max_bytes: int = MAX_BODY_BYTES) -> bytes:
    if (size_bytes := request.content_length or 0) > max_bytes:
        detail = f"the request's size in bytes is {size_bytes:,}; the limit is {max_bytes:,}"
        raise Problem("too_large", detail)
    if (encoding := request.headers.get("Content-Encoding", "identity")) != "identity":
        raise Problem("invalid_request", f"Content-Encoding {quote_input(encoding)} is unsupported")
    try:
        if request.content.is_eof():
            return await _read_content(request.content, max_bytes)
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return await _read_content(request.content, max_bytes)
    except TimeoutError:
        raise Problem("invalid_request", f"the body took over {BODY_TIMEOUT_S:g} s") from None
    except web.RequestPayloadError as error:
        raise Problem("invalid_request", f"the body is malformed: {error}") from None


async def _read_content(content: StreamReader, max_bytes: int) -> bytes:
    """Unlike `Request.read`, keep no copy: a request lives on while its connection is idle."""
    body = bytearray()
    while chunk := await content.readany():
        body += chunk
        if len(body) > max_bytes:
            raise Problem("too_large", f"the body exceeds {max_bytes:,} bytes")
    return bytes(body)


class BodyCache:
    """Parses a body for the schema and roster that the replica last used for the same target.

    The result is only a proposal, which the replica checks against its current state.
    """

    def __init__(self) -> None:
        # By the digest of a body; and the replica's latest result by dataset and pinned snapshot.
        self.cache: SizedCache[bytes | tuple[str, bytes | None], ParsedBody] = SizedCache(
            CACHE_BYTES
        )
        self._limiter = RateLimiter(INLINE_TIME_SHARE, INLINE_BURST_S)

    def attach_parsed_body(self, request: ApiRequest) -> None:
        digest = sha256(request.body).digest()
        request.parsed_body = self.cache.get(digest)
        request.is_body_cached = request.parsed_body is not None
        name, start_s = (request.token_hash or b"").hex(), time.thread_time()
        if request.is_body_cached or self._limiter.acquire_tokens(name, 0, time.monotonic()):
            return
        # The replica reports an error, since the schema that is used here may be outdated.
        with suppress(InvalidRequest, Problem):
            request.parsed_body = self._parse_body(request.body)
        self._limiter.refund_tokens(name, start_s - time.thread_time())
        if request.parsed_body is not None:
            self._put_body(digest, request.parsed_body)

    def add_parsed_body(self, body: bytes, parsed: ParsedBody) -> None:
        """Record a result of the replica."""
        self.cache.put((parsed.dataset, parsed.pinned_id), parsed, len(body) + len(parsed.schema))
        self._put_body(sha256(body).digest(), replace(parsed, schema=b""))

    def _parse_body(self, body: bytes) -> ParsedBody | None:
        if len(body) > MAX_INLINE_BODY_BYTES:
            return None
        target = read_target(body)
        if (latest := self.cache.get(target)) is None:
            return None
        if (canonical := canonicalize_inline(body, latest.schema, latest.pooling)) is None:
            return None
        parsed = ParsedBody(
            *target,
            latest.schema_version,
            b"",
            latest.pooling,
            canonical,
            latest.latest_schema_version,
        )
        return None if parsed.is_expanded(len(body)) else parsed

    def _put_body(self, digest: bytes, parsed: ParsedBody) -> None:
        definitions = parsed.canonical.definitions
        size_bytes = sum(len(item) + STATISTIC_OVERHEAD_BYTES for item in definitions)
        size_bytes += len(parsed.canonical.purpose) + len(parsed.canonical.source)
        self.cache.put(digest, parsed, size_bytes)
