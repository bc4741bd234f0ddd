"""A replica's front-end processes, which share the API's listening sockets.

An idle replica has one. Another starts while all are busy, and a busy one closes some of its
connections while another has capacity. They hold no state that a request needs, so one that dies
costs its clients a retry.
"""

import asyncio
import logging
import socket
import time
from collections.abc import Callable, Sequence

from stickystats.coordinator.api.front_end.process import REPORT_INTERVAL_S
from stickystats.coordinator.api.messages import (
    ApiCall,
    Directive,
    FrontEndMode,
    Report,
    ResponseSample,
)
from stickystats.coordinator.api.router import Router
from stickystats.coordinator.server.fork_server import ForkServer, ProcessMain
from stickystats.runtime.channel import Channel, create_socket_pair

logger = logging.getLogger(__name__)

CORES_PER_FRONT_END = 2
BUSY_CPU_SHARE = 0.5
RETIREMENT_DELAY_S = 20.0
MAX_MISSED_REPORTS = 20  # Counted, not timed, so that a pause of the replica ends no front end.


class _FrontEnd:
    """The replica's end of one front-end process."""

    def __init__(
        self, router: Router, on_report: Callable[["_FrontEnd", Report], Directive]
    ) -> None:
        self.channel = Channel(self._receive_call)
        self.channel.on_close = self._handle_close
        self.kill_process: Callable[[], None] = lambda: None
        self.mode: FrontEndMode = "serving"
        self.cpu_share = 0.0
        self.missed_report_count = 0
        self._router = router
        self._on_report = on_report
        self._loop = asyncio.get_running_loop()
        self._tasks: dict[int, asyncio.Task[None]] = {}  # By call number.

    def _receive_call(self, message: tuple[int, ApiCall | Report | None]) -> None:
        number, call = message
        if isinstance(call, Report):
            self.cpu_share, self.missed_report_count = call.cpu_share, 0
            self.channel.send_message((number, self._on_report(self, call)))
        elif call is not None:
            self._tasks[number] = self._loop.create_task(self._answer_call(number, call))
        elif (task := self._tasks.pop(number, None)) is not None:
            task.cancel()

    async def _answer_call(self, number: int, call: ApiCall) -> None:
        self.channel.send_message((number, await self._router.handle_call(call)))
        self._tasks.pop(number, None)

    def _handle_close(self) -> None:
        self.kill_process()
        for task in self._tasks.values():
            task.cancel()


class FrontEnds:
    def __init__(
        self,
        fork_server: ForkServer,
        router: Router,
        get_origins: Callable[[], list[str]],
        on_samples: Callable[[list[ResponseSample]], None],
    ) -> None:
        self._fork_server = fork_server
        self._router = router
        self._get_origins = get_origins
        self._on_samples = on_samples
        self._front_ends: list[_FrontEnd] = []
        self._needed_until_s = 0.0  # Until then, none of them retires.

    async def run(
        self, main: ProcessMain, servers: Sequence[socket.socket], core_count: int
    ) -> None:
        """Keep enough front ends running, until cancelled. This closes `servers`."""
        max_count = max(core_count // CORES_PER_FRONT_END, 1)
        try:
            while True:
                active = self._remove_failed()
                is_busy = all(item.cpu_share > BUSY_CPU_SHARE for item in active)
                if is_busy and len(active) < max_count:
                    await self._start_front_end(main, servers)
                self._set_modes(active)
                await asyncio.sleep(REPORT_INTERVAL_S)
        finally:
            for server in servers:
                server.close()
            for item in self._front_ends:
                item.channel.close()

    def _remove_failed(self) -> list[_FrontEnd]:
        """Return the front ends that accept connections."""
        for item in self._front_ends:
            item.missed_report_count += 1
            if item.missed_report_count > MAX_MISSED_REPORTS:
                item.channel.close()
            if item.channel.is_closed and item.mode != "retiring":
                logger.warning("a front-end process died or hung")
        self._front_ends = [item for item in self._front_ends if not item.channel.is_closed]
        return [item for item in self._front_ends if item.mode != "retiring"]

    def _set_modes(self, active: Sequence[_FrontEnd]) -> None:
        shares, now_s = [item.cpu_share for item in active], time.monotonic()
        for item in active:
            is_overloaded = item.cpu_share > max(BUSY_CPU_SHARE, 2 * min(shares))
            item.mode = "shedding" if is_overloaded else "serving"
        if sum(shares) >= (len(active) - 1) * BUSY_CPU_SHARE / 2:
            self._needed_until_s = now_s + RETIREMENT_DELAY_S
        elif now_s >= self._needed_until_s:
            active[-1].mode = "retiring"

    async def _start_front_end(self, main: ProcessMain, servers: Sequence[socket.socket]) -> None:
        front_end = _FrontEnd(self._router, self._receive_report)
        self._front_ends.append(front_end)
        try:
            own_socket, child_socket = create_socket_pair()
            with child_socket:
                await front_end.channel.connect(own_socket)
                sockets = [child_socket, *(server.dup() for server in servers)]
                front_end.kill_process = self._fork_server.start_process(main, sockets)
        except OSError as error:
            logger.error("a front-end process failed to start: %s", error)
            front_end.channel.close()

    def _receive_report(self, front_end: _FrontEnd, report: Report) -> Directive:
        self._on_samples(report.samples)
        return Directive(front_end.mode, self._get_origins())
