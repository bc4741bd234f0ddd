"""Open-loop HTTP load driver. Latency runs from a call's due time to its last response byte,
decompressed.

Calls are sent from worker processes that parse no documents, and every call has an outcome.
"""

import asyncio
import gc
import hashlib
import json
import math
import resource
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import cache, partial
from multiprocessing.synchronize import Barrier
from typing import Any

import aiohttp
import uvloop
import zstandard

from benchmarks.workers import CONTEXT, create_pool

PUBLISHED = "published"
UNFINISHED = "unfinished"

_WAIT_S = 30
_WARM_CONNECTION_COUNT = 8
_RECONNECT_DELAY_S = 0.05
_CONNECT_TIMEOUT_S = 2
_KEEPALIVE_INTERVAL_S = 1
_KEEPALIVE_PROBE_COUNT = 2
_HEALTH_INTERVAL_S = 0.1
_MAX_SILENCE_S = 0.7
_START_TIMEOUT_S = 120
_MAX_CLIENT_THREADS = 512

# An action that the parent process runs at an offset in seconds from the start of the load.
Event = tuple[float, Callable[[], object]]


@dataclass(frozen=True, slots=True)
class Call:
    """A POST of `body` to /v1/releases, or a GET of `release_id` if `body` is None."""

    due_s: float
    url_index: int
    token: str
    body: bytes | None
    release_id: str = ""


@dataclass(slots=True)
class Outcome:
    status: str = UNFINISHED  # PUBLISHED, UNFINISHED or the error's code.
    detail: str = ""
    elapsed_s: float = math.inf  # From the due time to the final response, errors included.
    send_lag_s: float = 0.0  # From the due time until the driver started the call.
    reconnect_count: int = 0
    frame: bytes = b""  # The document, compressed: 300,000 of 40 sites have 16 GB otherwise.
    digest: bytes = b""

    @property
    def latency_s(self) -> float:
        return self.elapsed_s if self.status == PUBLISHED else math.inf

    @property
    def document(self) -> bytes:
        return zstandard.decompress(self.frame)

    def record_document(self, document: bytes, keeps_document: bool, frame: bytes = b"") -> None:
        self.status, self.detail = PUBLISHED, ""
        self.digest = hashlib.sha256(document).digest()
        if keeps_document:
            self.frame = frame or zstandard.compress(document, 1)


@dataclass(frozen=True)
class DriverOptions:
    urls: Sequence[str]
    ca_file: str | None
    timeout_s: float  # Calls still open this long after the last due time are UNFINISHED.
    worker_count: int = 1
    max_in_flight: int | None = None  # None is open-loop.
    keep_documents: bool = True
    uses_totals_view: bool = False  # Only without `uses_client`.
    uses_client: bool = False  # POST with each analyst's own `stickystats.Client`, on a thread.
    checks_health: bool = False  # Without `uses_client`: avoid a silent coordinator.
    start_unix_time_s: float | None = None  # Of due time 0. None is as soon as possible.


def run_calls(
    calls: Sequence[Call], options: DriverOptions, events: Sequence[Event] = ()
) -> list[Outcome]:
    """Send `calls`, which are sorted by due time, and return their outcomes in the same order."""
    worker_count = max(min(options.worker_count, len(calls)), 1)
    barrier = CONTEXT.Barrier(worker_count + 1)
    deadline_s = max((call.due_s for call in calls), default=0) + options.timeout_s
    with create_pool(worker_count, initializer=_initialize_worker, initargs=(barrier,)) as pool:
        futures = [
            pool.submit(_run_worker, calls[index::worker_count], options, deadline_s)
            for index in range(worker_count)
        ]
        delay_s = (options.start_unix_time_s or math.inf) - time.time()
        if 0 < delay_s < math.inf:
            time.sleep(delay_s)
        elif delay_s < 0:
            barrier.abort()
            raise ValueError(f"the load's start time passed {-delay_s:.1f} s ago")
        barrier.wait(_START_TIMEOUT_S)
        start_time_s = time.monotonic()
        for offset_s, action in events:
            time.sleep(max(start_time_s + offset_s - time.monotonic(), 0))
            action()
        slices = [future.result() for future in futures]
    return [slices[index % worker_count][index // worker_count] for index in range(len(calls))]


class _HealthChecks:
    """As a load balancer does, ends the calls to a coordinator that has gone silent.

    Silence is relative to the other coordinators, and any response ends it. A fixed timeout on the
    checks would fail in an overload too, and the reconnections would then sustain that overload.
    """

    def __init__(self, urls: Sequence[str]) -> None:
        self._response_times_s = dict.fromkeys(urls, time.monotonic())
        self._silent_urls: set[str] = set()
        self._timeouts: dict[asyncio.Timeout, str] = {}  # Of the open calls, with their URLs.

    async def run_checks(self, session: aiohttp.ClientSession) -> None:
        times_s = self._response_times_s
        async with asyncio.TaskGroup() as tasks:
            for url in times_s:
                tasks.create_task(self._poll_url(session, url))
            while True:
                await asyncio.sleep(_HEALTH_INTERVAL_S)
                min_time_s = max(times_s.values()) - _MAX_SILENCE_S
                self._silent_urls = {url for url in times_s if times_s[url] < min_time_s}
                for timeout, url in self._timeouts.items():
                    if url in self._silent_urls and not timeout.expired():
                        timeout.reschedule(0)

    async def _poll_url(self, session: aiohttp.ClientSession, url: str) -> None:
        while True:
            with suppress(aiohttp.ClientError, TimeoutError):
                await _get_health(session, url)
                self._response_times_s[url] = time.monotonic()
            await asyncio.sleep(_HEALTH_INTERVAL_S)

    @asynccontextmanager
    async def watch_call(self, url: str) -> AsyncIterator[None]:
        """Raise TimeoutError once `url` is silent."""
        if url in self._silent_urls:
            raise TimeoutError(f"{url} has been silent for {_MAX_SILENCE_S} s")
        async with asyncio.timeout(None) as timeout:
            self._timeouts[timeout] = url
            try:
                yield
            finally:
                del self._timeouts[timeout]
        self._response_times_s[url] = time.monotonic()


_start_barrier: Barrier


def _initialize_worker(barrier: Barrier) -> None:
    global _start_barrier
    _start_barrier = barrier
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    gc.disable()


def _run_worker(calls: Sequence[Call], options: DriverOptions, deadline_s: float) -> list[Outcome]:
    return uvloop.run(_drive_calls(calls, options, deadline_s))


async def _drive_calls(
    calls: Sequence[Call], options: DriverOptions, deadline_s: float
) -> list[Outcome]:
    context = ssl.create_default_context(cafile=options.ca_file) if options.ca_file else True
    connector = aiohttp.TCPConnector(
        limit=0, ssl=context, keepalive_timeout=60, socket_factory=_create_socket
    )
    outcomes = [Outcome() for _ in calls]
    in_flight = asyncio.Semaphore(
        math.ceil(options.max_in_flight / options.worker_count)
        if options.max_in_flight
        else len(calls)
    )
    async with aiohttp.ClientSession(
        connector=connector,
        timeout=aiohttp.ClientTimeout(sock_connect=_CONNECT_TIMEOUT_S),
        read_bufsize=1 << 20,
        headers={"Accept-Encoding": "zstd"},  # As the Python client does.
        auto_decompress=False,
    ) as session:
        await _open_connections(session, options.urls)
        client_call = _start_client(options) if options.uses_client else None
        _start_barrier.wait(_START_TIMEOUT_S)
        health = _HealthChecks(options.urls)
        send_call = client_call or partial(_send_call, session, options, health)
        checks = asyncio.create_task(health.run_checks(session)) if options.checks_health else None
        start_time_s = time.monotonic()
        try:
            async with asyncio.timeout(deadline_s), asyncio.TaskGroup() as tasks:
                for call, outcome in zip(calls, outcomes, strict=True):
                    due_time_s = start_time_s + call.due_s
                    while (delay_s := due_time_s - time.monotonic()) > 0:
                        await asyncio.sleep(delay_s)
                    await in_flight.acquire()
                    task = tasks.create_task(send_call(call, outcome, due_time_s))
                    task.add_done_callback(lambda _: in_flight.release())
        except TimeoutError:
            pass  # The outcomes of the cancelled calls remain UNFINISHED.
        if checks:
            checks.cancel()
    return outcomes


def _create_socket(address_info: tuple[Any, ...]) -> socket.socket:
    """TCP keepalive breaks a long-poll whose coordinator lost power, so the call fails over."""
    connection = socket.socket(*address_info[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_INTERVAL_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_INTERVAL_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, _KEEPALIVE_PROBE_COUNT)
    return connection


async def _get_health(session: aiohttp.ClientSession, url: str) -> None:
    timeout = aiohttp.ClientTimeout(_CONNECT_TIMEOUT_S)
    async with session.get(f"{url}/healthz", timeout=timeout) as response:
        await response.read()


async def _open_connections(session: aiohttp.ClientSession, urls: Sequence[str]) -> None:
    get_health = partial(_get_health, session)
    # A coordinator may be down; _send_call fails over to the next one.
    await asyncio.gather(*map(get_health, [*urls] * _WARM_CONNECTION_COUNT), return_exceptions=True)


async def _send_call(
    session: aiohttp.ClientSession,
    options: DriverOptions,
    health: _HealthChecks,
    call: Call,
    outcome: Outcome,
    due_time_s: float,
) -> None:
    """Follow 202 by long-polling and a broken connection by failing over. Retry no error."""
    outcome.send_lag_s = time.monotonic() - due_time_s
    headers = {"Authorization": f"Bearer {call.token}", "Content-Type": "application/json"}
    release_id = call.release_id
    query = f"wait={_WAIT_S}{'&view=totals' if options.uses_totals_view else ''}"
    while True:
        url = options.urls[(call.url_index + outcome.reconnect_count) % len(options.urls)]
        method, path, data = (
            ("GET", f"/{release_id}", None) if release_id else ("POST", "", call.body)
        )
        target = f"{url}/v1/releases{path}?{query}"
        try:
            async with (
                health.watch_call(url),
                session.request(method, target, data=data, headers=headers) as response,
            ):
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            outcome.detail = repr(error)
            outcome.reconnect_count += 1
            if outcome.reconnect_count >= len(options.urls):
                await asyncio.sleep(_RECONNECT_DELAY_S)
            continue
        if response.status != 202:
            break
        outcome.detail = body.decode()
        release_id = json.loads(body)["id"]
    frame = body if response.headers.get("Content-Encoding") == "zstd" else b""
    if frame:
        body = await asyncio.to_thread(zstandard.decompress, frame)
    outcome.elapsed_s = time.monotonic() - due_time_s
    if response.status == 200:
        outcome.record_document(body, options.keep_documents, frame)
    else:
        is_problem = response.content_type == "application/problem+json"
        outcome.status = json.loads(body)["code"] if is_problem else f"http_{response.status}"
        outcome.detail = body[:500].decode(errors="replace")


def _start_client(options: DriverOptions) -> Callable[..., Coroutine[None, None, None]]:
    """Return a replacement for `_send_call`. A new client starts at a random coordinator."""
    from stickystats.client.client import Client
    from stickystats.client.errors import ClientError

    threads = ThreadPoolExecutor(_MAX_CLIENT_THREADS)

    @cache
    def get_client(token: str) -> Client:
        settings = {"timeout_s": options.timeout_s, "on_progress": None}
        return Client(options.urls, token, options.ca_file, **settings)

    def request_release(call: Call) -> bytes:
        return get_client(call.token).release(**json.loads(call.body)).document

    async def send_call(call: Call, outcome: Outcome, due_time_s: float) -> None:
        outcome.send_lag_s = time.monotonic() - due_time_s
        try:
            document = await asyncio.wrap_future(threads.submit(request_release, call))
        except ClientError as error:
            outcome.elapsed_s = time.monotonic() - due_time_s
            outcome.status, outcome.detail = getattr(error, "code", UNFINISHED), repr(error)
        else:
            outcome.elapsed_s = time.monotonic() - due_time_s
            outcome.record_document(document, options.keep_documents)

    return send_call
