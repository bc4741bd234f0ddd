"""Checks source files on this replica's machine, for the leader and for a publication."""

import asyncio
import logging
import math
import secrets
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import NamedTuple

import msgspec

from stickystats.protocol.source_file import SourceFile
from stickystats.protocol.source_report import SourceReport
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.sources.drift import CheckProgress
from stickystats.site.commit.sources.probes import POLL_INTERVAL_MS
from stickystats.site.server.methods import CheckSources, register_method
from stickystats.site.server.replica import SiteReplica
from stickystats.store.source_files import SourceMonitor, VerifiedFiles

# Saves a restarted replica the hash of every source, which releases would wait for.
VERIFIED_FILES_NAME = "verified-sources.v1"
AUDIT_INTERVAL_S = 5.0
STALL_TIMEOUT_S = 1.0  # After this long without progress, a check is "stalled".
MAX_POLLED_CHECKS = 16
ABANDONED_CHECK_TIMEOUT_S = 30.0  # Since the latest poll.

logger = logging.getLogger(__name__)


class _Request(NamedTuple):
    future: asyncio.Future[SourceReport]
    is_for_vote: bool
    start_time_s: float


class _SourceCheck:
    """One binding of sources. Callers share a pass, which begins after the last of them called.

    A pass runs on a daemon thread, because even `stat` can block for ever on a network file system.
    """

    def __init__(self, sources: tuple[SourceFile, ...], verified_files: VerifiedFiles) -> None:
        self.sources = sources
        self.monitor = SourceMonitor(sources, verified_files, self._record_hash_progress)
        self._loop = asyncio.get_running_loop()
        self._hashed_at_s = -math.inf
        self._polled_at_s = -math.inf
        self._polled_requests: dict[bytes, _Request] = {}  # By check id.
        # By check id, the latest only. The leader may discard one route's answer, and poll again.
        self._vote_reports: dict[bytes, SourceReport] = {}
        self._requests: SimpleQueue[_Request | None] = SimpleQueue()
        threading.Thread(target=self._run_passes, name="sources", daemon=True).start()

    async def poll_check(self, check_id: bytes, is_for_vote: bool) -> CheckProgress:
        """Return within `POLL_INTERVAL_MS`, since the leader skips a host that does not answer."""
        if check_id in self._vote_reports:
            return self._vote_reports[check_id]
        self._polled_at_s = start_time_s = time.monotonic()
        if (request := self._polled_requests.pop(check_id, None)) is None:
            request = _Request(self._loop.create_future(), is_for_vote, start_time_s)
            self._requests.put(request)
        self._polled_requests[check_id] = request
        await asyncio.wait([request.future], timeout=POLL_INTERVAL_MS / 1000)
        if request.future.done():
            self._polled_requests.pop(check_id, None)
            if is_for_vote:
                self._vote_reports = {check_id: request.future.result()}
            return request.future.result()
        if len(self._polled_requests) > MAX_POLLED_CHECKS:
            del self._polled_requests[next(iter(self._polled_requests))]
        # Comparing with the start of this poll gives the pass time to resume after a process pause.
        idle_duration_s = start_time_s - max(self._hashed_at_s, request.start_time_s)
        return "running" if idle_duration_s < STALL_TIMEOUT_S else "stalled"

    def is_awaited(self) -> bool:
        """Return whether a caller has yet to receive its result, and is still polling."""
        idle_duration_s = time.monotonic() - self._polled_at_s
        return bool(self._polled_requests) and idle_duration_s < ABANDONED_CHECK_TIMEOUT_S

    def close(self) -> None:
        """End the thread, once it has answered the earlier requests."""
        self._requests.put(None)

    def _record_hash_progress(self) -> None:
        self._hashed_at_s = time.monotonic()

    def _run_passes(self) -> None:
        items: list[_Request | None] = []
        while None not in items:
            items = [self._requests.get()]
            items += [self._requests.get() for _ in range(self._requests.qsize())]
            if requests := list(filter(None, items)):
                self._run_pass(requests)

    def _run_pass(self, requests: list[_Request]) -> None:
        try:
            report = self.monitor.read_report(any(it.is_for_vote for it in requests))
            callbacks = [partial(request.future.set_result, report) for request in requests]
        except Exception as error:
            callbacks = [partial(request.future.set_exception, error) for request in requests]
        with suppress(RuntimeError):  # The event loop has closed.
            for callback in callbacks:
                self._loop.call_soon_threadsafe(callback)


class SourceChecks:
    def __init__(self, replica: SiteReplica, host: str, data_directory: Path) -> None:
        self._replica = replica
        self._host = host
        self._path = data_directory / VERIFIED_FILES_NAME
        # By dataset: its bound sources, and those that are about to be bound.
        self._checks: dict[str, list[_SourceCheck]] = {}
        self._verified_files: VerifiedFiles
        try:
            content = self._path.read_bytes()
            self._verified_files = msgspec.msgpack.decode(content, type=VerifiedFiles)
        except (OSError, ValueError):  # The first check then hashes every source.
            self._verified_files = {}

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, CheckSources, self.check_sources)

    async def check_sources(self, request: CheckSources) -> CheckProgress:
        check = self._get_check(request.dataset, request.sources)
        result = await check.poll_check(request.check_id, request.is_for_vote)
        if isinstance(result, SourceReport):
            return msgspec.structs.replace(result, host=self._host)
        return result

    async def run(self) -> None:
        """Keep the digests of the bound sources known, on followers too, and audit them."""
        check_id = secrets.token_bytes(16)
        while True:
            verified_files: VerifiedFiles = {}
            for name, dataset in list(self._replica.machine.state.datasets.items()):
                check = self._get_check(name, dataset.sources)
                while (result := await check.poll_check(check_id, False)) == "running":
                    pass
                if isinstance(result, SourceReport):
                    verified_files |= await asyncio.to_thread(check.monitor.audit_files)
            if verified_files and verified_files != self._verified_files:
                self._verified_files = verified_files
                await asyncio.to_thread(self._save_verified_files)
            await asyncio.sleep(AUDIT_INTERVAL_S)

    def _get_check(self, name: str, sources: tuple[SourceFile, ...]) -> _SourceCheck:
        checks = self._checks.setdefault(name, [])
        for check in checks:
            if check.sources == sources:
                return check
        # A follower's applied state can be behind, so the latest check stays as well.
        dataset = self._replica.machine.state.datasets.get(name)
        for check in checks[:-1]:
            if (dataset is None or check.sources != dataset.sources) and not check.is_awaited():
                checks.remove(check)
                check.close()
        checks.append(_SourceCheck(sources, self._verified_files))
        return checks[-1]

    def _save_verified_files(self) -> None:
        try:
            write_private_file(self._path, msgspec.msgpack.encode(self._verified_files))
        except OSError as error:
            logger.warning("cannot save the verified sources", extra={"error": str(error)})
