"""The main function of a front-end process."""

import asyncio
import itertools
import socket
import time
from collections.abc import Sequence

import uvloop
from aiohttp import web

from stickystats.coordinator.api.cache import clear_idle_caches
from stickystats.coordinator.api.front_end.application import RequestForwarder, create_application
from stickystats.coordinator.api.front_end.replica import ReplicaClient
from stickystats.coordinator.api.front_end.server import serve_application
from stickystats.coordinator.api.messages import Directive, Report, ResponseSample
from stickystats.coordinator.api.origins import allow_replica_origins
from stickystats.runtime.config import NodeConfig
from stickystats.runtime.memory import retain_freed_memory, trim_heap_periodically
from stickystats.runtime.tasks import run_until_callback_error

REPORT_INTERVAL_S = 0.5
RESPONSES_PER_SHED_CONNECTION = 8


def run_front_end(
    config: NodeConfig,
    routes: Sequence[str],
    extra_routes: Sequence[web.RouteDef],
    sockets: Sequence[socket.socket],
) -> None:
    """`sockets` are the channel to the replica, and then the API's listening sockets."""
    retain_freed_memory()
    uvloop.run(run_until_callback_error(_FrontEnd().serve(config, routes, extra_routes, sockets)))


class _FrontEnd:
    def __init__(self) -> None:
        self._directive = Directive("serving", [])
        self._has_directive = asyncio.Event()
        self._samples: list[ResponseSample] = []
        self._response_numbers = itertools.count()
        self._should_retire = asyncio.Event()

    async def serve(
        self,
        config: NodeConfig,
        routes: Sequence[str],
        extra_routes: Sequence[web.RouteDef],
        sockets: Sequence[socket.socket],
    ) -> None:
        """Return once this front end has retired, or its replica has exited."""
        replica, is_orphaned = ReplicaClient(), asyncio.Event()
        replica.channel.on_close = is_orphaned.set
        await replica.channel.connect(sockets[0])
        forwarder = RequestForwarder(replica)
        application = create_application(routes, forwarder, self._samples.append)
        application.add_routes(extra_routes)
        application.on_response_prepare.append(self._limit_keepalive)
        allow_replica_origins(application, lambda: self._directive.origins)

        async def serve_connections() -> None:
            await self._has_directive.wait()  # Without its origins, other replicas' pages fail.
            await serve_application(application, config, sockets[1:], self._should_retire)

        coroutines = (
            is_orphaned.wait(),
            self._send_reports(replica),
            serve_connections(),
            clear_idle_caches([forwarder.bodies.cache]),
            trim_heap_periodically(),
        )
        tasks: list[asyncio.Task[object]] = list(map(asyncio.create_task, coroutines))
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished:
            task.result()

    async def _send_reports(self, replica: ReplicaClient) -> None:
        cpu_share = 0.0
        while True:
            start_s, start_cpu_s = time.monotonic(), time.thread_time()
            report = Report(cpu_share, self._samples.copy())
            self._samples.clear()
            self._directive = await replica.send_report(report)
            self._has_directive.set()
            if self._directive.mode == "retiring":
                self._should_retire.set()
            await asyncio.sleep(REPORT_INTERVAL_S)
            cpu_share = (time.thread_time() - start_cpu_s) / (time.monotonic() - start_s)

    async def _limit_keepalive(self, request: web.Request, response: web.StreamResponse) -> None:
        mode = self._directive.mode
        if mode == "retiring" or (
            mode == "shedding" and not next(self._response_numbers) % RESPONSES_PER_SHED_CONNECTION
        ):
            response.force_close()
            response.headers["Connection"] = "close"  # aiohttp has already chosen the headers.
