"""Checks source files on this replica's machine, for the leader and for a publication."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from stickystats.protocol.source_file import SourceFile
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.drift import PROMPT_CHECK_MS
from stickystats.site.server.methods import CheckSources, SourceStates, register_method
from stickystats.site.server.replica import SiteReplica
from stickystats.store.source_files import SourceMonitor, VerifiedFiles

# Saves a restarted replica the hash of every source, which releases would wait for.
VERIFIED_FILES_NAME = "verified-sources.v1"
AUDIT_INTERVAL_S = 5.0
HASH_POLL_INTERVAL_S = PROMPT_CHECK_MS / 4000

Callback = Callable[[SourceStates], None]

logger = logging.getLogger(__name__)


class _SourceCheck:
    """One binding of sources. Callers share a pass, which begins after the last of them called.

    A pass runs on a thread, because even `stat` can block for minutes on a network file system.
    """

    def __init__(
        self,
        sources: tuple[SourceFile, ...],
        verified_files: VerifiedFiles,
        on_failure: Callable[[Exception], None],
    ) -> None:
        self.sources = sources
        self.monitor = SourceMonitor(sources, verified_files, self._report_hash)
        self._on_failure = on_failure
        self._loop = asyncio.get_running_loop()
        self._executor = ThreadPoolExecutor(1, "sources")  # Its thread ends with this object.
        self._running_callbacks: list[Callback] | None = None
        self._queued_callbacks: list[Callback] = []
        self._hash_timer: asyncio.TimerHandle | None = None

    def request_states(self, callback: Callback) -> None:
        self._queued_callbacks.append(callback)
        self._start_pass()

    def _start_pass(self) -> None:
        if self._running_callbacks is None and self._queued_callbacks:
            self._running_callbacks, self._queued_callbacks = self._queued_callbacks, []
            self._executor.submit(self._run_pass)

    def _run_pass(self) -> None:
        try:
            self._loop.call_soon_threadsafe(self._finish_pass, self.monitor.read_states())
        except Exception as error:
            self._loop.call_soon_threadsafe(self._on_failure, error)

    def _finish_pass(self, states: bytes) -> None:
        if self._hash_timer is not None:
            self._hash_timer.cancel()
            self._hash_timer = None
        callbacks, self._running_callbacks = self._running_callbacks or [], None
        self._start_pass()
        for callback in callbacks:
            callback(states)

    def _report_hash(self) -> None:
        self._loop.call_soon_threadsafe(self._start_hash_timer)

    def _start_hash_timer(self) -> None:
        if self._hash_timer is None:
            self._hash_timer = self._loop.call_later(HASH_POLL_INTERVAL_S, self._answer_hashing)

    def _answer_hashing(self) -> None:
        """Without a prompt answer, the leader would stop waiting for a file that was written."""
        callbacks = (self._running_callbacks or []) + self._queued_callbacks
        self._running_callbacks, self._queued_callbacks, self._hash_timer = [], [], None
        self._start_hash_timer()
        for callback in callbacks:
            callback(None)


class SourceChecks:
    def __init__(self, replica: SiteReplica, data_directory: Path) -> None:
        self._replica = replica
        self._path = data_directory / VERIFIED_FILES_NAME
        # By dataset: its bound sources, and those that are about to be bound.
        self._checks: dict[str, list[_SourceCheck]] = {}
        self._verified_files: VerifiedFiles
        try:
            content = self._path.read_bytes()
            self._verified_files = msgspec.msgpack.decode(content, type=VerifiedFiles)
        except (FileNotFoundError, ValueError):
            self._verified_files = {}

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, CheckSources, self._check_sources)

    def get_check(self, name: str, sources: tuple[SourceFile, ...]) -> _SourceCheck:
        checks = self._checks.setdefault(name, [])
        for check in checks:
            if check.sources == sources:
                return check
        # A follower's applied state can be behind, so the latest check stays as well.
        dataset = self._replica.machine.state.datasets.get(name)
        checks[:-1] = [
            check for check in checks[:-1] if dataset and check.sources == dataset.sources
        ]
        checks.append(_SourceCheck(sources, self._verified_files, self._replica.stop_with_error))
        return checks[-1]

    async def run(self) -> None:
        """Keep the digests of the bound sources known, on followers too, and audit them."""
        while True:
            verified_files: VerifiedFiles = {}
            for name, dataset in list(self._replica.machine.state.datasets.items()):
                monitor = self.get_check(name, dataset.sources).monitor
                if await self._check_sources(CheckSources(name, dataset.sources)) is not None:
                    verified_files |= await asyncio.to_thread(monitor.audit_files)
            if verified_files and verified_files != self._verified_files:
                self._verified_files = verified_files
                await asyncio.to_thread(self._save_verified_files)
            await asyncio.sleep(AUDIT_INTERVAL_S)

    def _save_verified_files(self) -> None:
        try:
            write_private_file(self._path, msgspec.msgpack.encode(self._verified_files))
        except OSError as error:
            logger.warning("cannot save the verified sources", extra={"error": str(error)})

    async def _check_sources(self, request: CheckSources) -> SourceStates:
        future: asyncio.Future[SourceStates] = asyncio.get_running_loop().create_future()
        self.get_check(request.dataset, request.sources).request_states(
            lambda states: None if future.cancelled() else future.set_result(states)
        )
        return await future
