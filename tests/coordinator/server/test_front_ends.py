"""Real front-end processes, whose replica's side is a stub."""

import asyncio
import os
import time
from contextlib import closing
from functools import partial
from types import SimpleNamespace

import uvloop
from aiohttp import ClientSession, web

from benchmarks.usage import list_process_tree
from stickystats.coordinator.api.front_end.listener import bind_sockets
from stickystats.coordinator.api.front_end.process import run_front_end
from stickystats.coordinator.server import front_ends
from stickystats.coordinator.server.fork_server import ForkServer
from stickystats.runtime.config import parse_address

CONFIG = SimpleNamespace(
    api_address="127.0.0.1:1", api_certificate_file=None, get_bind_address=parse_address
)


async def use_cpu(request):
    end_s = time.thread_time() + float(request.query["duration_s"])
    while time.thread_time() < end_s:
        pass
    return web.Response(text=str(os.getpid()))


def test_load_spreads_to_a_second_front_end_which_then_retires_without_an_error(monkeypatch):
    monkeypatch.setattr(front_ends, "BUSY_CPU_SHARE", 0.1)
    monkeypatch.setattr(front_ends, "RETIREMENT_DELAY_S", 1)
    servers = bind_sockets("127.0.0.1", 0)
    url = f"http://127.0.0.1:{servers[0].getsockname()[1]}/"
    main = partial(run_front_end, CONFIG, [], [web.get("/", use_cpu)])

    async def fetch_pid(session, duration_s):
        async with session.get(url, params={"duration_s": duration_s}) as response:
            return int(await response.text())

    async def run_scenario(fork_server):
        manager = front_ends.FrontEnds(fork_server, None, list, lambda samples: None)
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks, ClientSession() as session:
            task = tasks.create_task(manager.run(main, servers, core_count=4))
            pids = set()
            while len(pids) < 2:  # On one persistent connection.
                pids.add(await fetch_pid(session, 0.01))
            while len(list_process_tree(fork_server.pid)) > 2:
                assert await fetch_pid(session, 0) in pids
                await asyncio.sleep(0.1)
            assert [await fetch_pid(session, 0)] == list_process_tree(fork_server.pid)[1:]
            task.cancel()

    with closing(ForkServer()) as fork_server:
        uvloop.run(run_scenario(fork_server))
