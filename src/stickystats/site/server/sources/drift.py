"""Runs `DriftConfirmation` on the event loop, and carries its checks to each host."""

import asyncio
import math
import secrets
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from stickystats.protocol.source_report import SourceReport
from stickystats.runtime.host import get_monotonic_ms
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.sources.drift import Check, CheckResult, DriftConfirmation
from stickystats.site.commit.sources.store_copies import StoreCopies
from stickystats.site.server.methods import CheckSources
from stickystats.site.server.replica import SiteReplica
from stickystats.site.server.sources.source_checks import SourceChecks
from stickystats.site.server.sources.source_routes import SourceRoutes


class DriftMonitor:
    def __init__(
        self,
        replica: SiteReplica,
        name: str,
        hosts: Mapping[str, str],
        copies: StoreCopies,
        routes: SourceRoutes,
        checks: SourceChecks,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self.confirmation = DriftConfirmation(replica, name, hosts, copies, self._start_check)
        self._replica = replica
        self._local_host = hosts[name]
        self._routes = routes
        self._checks = checks
        self._nonce = secrets.token_bytes(8)
        self._task_group = task_group
        self._loop = asyncio.get_running_loop()
        self._is_flush_scheduled = self._is_closed = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline_ms = math.inf

    def begin_job(self, job: DrawJob) -> None:
        self.confirmation.begin_job(job)
        self._schedule_flush()

    def request_check(self) -> None:
        """Check every dataset on every host now, and periodically from then on."""
        self.confirmation.request_background_check()
        self._schedule_flush()

    def close(self) -> None:
        self._is_closed = True

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._run_step)

    def _run_step(
        self, handle_input: Callable[..., None] | None = None, *arguments: object
    ) -> None:
        if self._is_closed:
            return
        self._is_flush_scheduled = False
        now_ms = get_monotonic_ms()
        try:
            self.confirmation.tick(now_ms)
            if handle_input is not None:
                handle_input(*arguments)
            self.confirmation.flush()
        except Exception as error:
            return self._replica.stop_with_error(error)
        if (deadline_ms := self.confirmation.get_deadline_ms()) != self._timer_deadline_ms:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_deadline_ms = deadline_ms
            self._timer = self._loop.call_later((deadline_ms - now_ms + 1) / 1000, self._fire_timer)

    def _fire_timer(self) -> None:
        self._timer_deadline_ms = math.inf
        self._run_step()

    def _start_check(self, check: Check, callback: Callable[[CheckResult], None]) -> None:
        async def run_check() -> None:
            check_id = self._nonce + check.number.to_bytes(8)
            request = CheckSources(check.dataset, check.sources, check_id, check.is_for_vote)
            result = await self._call_host(check.host, request)
            if isinstance(result, SourceReport):
                result = replace(result, host=check.host)
            self._run_step(callback, result)

        self._task_group.create_task(run_check())

    async def _call_host(self, host: str, request: CheckSources) -> CheckResult:
        if host == self._local_host:
            return await self._checks.check_sources(request)
        return await self._routes.call_host(host, request)
