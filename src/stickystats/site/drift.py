"""Drift checks of each dataset's current sources: before a scan, and in the background."""

import asyncio
import threading
import time

from stickystats.site.replica import SiteReplica
from stickystats.store.source_files import SourceFile, SourceMonitor

DRIFT_CHECK_INTERVAL_S = 1.0


class SourceCheck:
    """The drift check of one binding of sources. Concurrent callers share one pass."""

    def __init__(self, sources: tuple[SourceFile, ...]) -> None:
        self.sources = sources
        # An older result must never be reported after a newer one, so callers read the latest.
        self.is_drifted: bool | None = None
        self._monitor = SourceMonitor(sources)
        self._lock = threading.Lock()
        self._started_at_ns = -1

    def refresh(self, requested_at_ns: int) -> None:
        """Block until `is_drifted` comes from a pass that began after `requested_at_ns`."""
        with self._lock:
            if self._started_at_ns <= requested_at_ns and self.sources:
                started_at_ns = time.monotonic_ns()
                self.is_drifted = self._monitor.check()
                self._started_at_ns = started_at_ns


class DriftMonitor:
    def __init__(self, replica: SiteReplica) -> None:
        self._replica = replica
        self._checks: dict[str, SourceCheck] = {}
        # Per dataset, the check of the sources that are about to be bound, and its latest pass.
        self._candidates: dict[str, tuple[SourceCheck, asyncio.Future[None]]] = {}

    def get_check(self, dataset_name: str, sources: tuple[SourceFile, ...]) -> SourceCheck:
        check = self._checks.get(dataset_name)
        if check is None or check.sources != sources:
            check, _ = self._candidates.get(dataset_name, (None, None))
            if check is None or check.sources != sources:
                check = SourceCheck(sources)
            self._checks[dataset_name] = check
        return check

    async def check_candidate(
        self, dataset_name: str, sources: tuple[SourceFile, ...], timeout_s: float
    ) -> SourceCheck | None:
        """Check `sources` before they are bound. Return None if that is still in progress."""
        check, refresh = self._candidates.get(dataset_name, (None, None))
        if check is None or check.sources != sources:
            check, refresh = SourceCheck(sources), None
        if refresh is None or refresh.done():
            loop = asyncio.get_running_loop()
            refresh = loop.run_in_executor(None, check.refresh, time.monotonic_ns())
            self._candidates[dataset_name] = (check, refresh)
        finished, _ = await asyncio.wait([refresh], timeout=timeout_s)
        if not finished:
            return None
        refresh.result()
        return check

    async def run(self) -> None:
        while True:
            for name, dataset in list(self._replica.machine.state.datasets.items()):
                if dataset.sources:
                    version, check = dataset.source_version, self.get_check(name, dataset.sources)
                    await asyncio.to_thread(check.refresh, time.monotonic_ns())
                    participant = self._replica.wake_participant()
                    participant.report_source_check(name, version, check.is_drifted)
            await asyncio.sleep(DRIFT_CHECK_INTERVAL_S)
