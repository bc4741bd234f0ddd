"""The order in which a site runs its scans."""

import asyncio
import threading
from contextlib import closing
from unittest.mock import Mock

import uvloop

from stickystats.site.server.scheduler import Lane, Scheduler


def create_scheduler():
    def run_batch(tasks):
        return [function() for function, _ in tasks]

    lanes = [Lane(1, max_batch_size=64, is_heavy=False), Lane(1)]
    return Scheduler(lanes, run_batch, lambda task, result: task[1].set_result(result))


def submit_function(scheduler, function, analyst, is_heavy):
    future = asyncio.get_running_loop().create_future()
    scheduler.submit_task((function, future), analyst, is_heavy)
    return future


def test_analysts_take_turns():
    order = []

    async def run_tasks():
        with closing(create_scheduler()) as scheduler:
            futures = [
                submit_function(scheduler, lambda name=name: order.append(name), name[0], False)
                for name in ("a1", "a2", "a3", "a4", "b1", "b2", "c1")
            ]
            await asyncio.gather(*futures)

    uvloop.run(run_tasks())
    assert order == ["a1", "b1", "c1", "a2", "b2", "a3", "a4"]


def test_light_task_does_not_wait_for_heavy_ones():
    async def run_tasks():
        release = threading.Event()
        with closing(create_scheduler()) as scheduler:
            heavy = [submit_function(scheduler, lambda: release.wait(60), "a", True) for _ in "12"]
            assert await submit_function(scheduler, lambda: 7, "a", False) == 7
            assert not any(future.done() for future in heavy)
            release.set()
            assert await asyncio.gather(*heavy) == [True, True]

    uvloop.run(run_tasks())


def test_exception_is_the_result_and_frees_the_slot():
    async def run_tasks():
        with closing(create_scheduler()) as scheduler:
            error = await submit_function(scheduler, lambda: 1 / 0, "a", False)
            assert isinstance(error, ZeroDivisionError)
            assert await submit_function(scheduler, lambda: 7, "a", False) == 7

    uvloop.run(run_tasks())


def test_failed_thread_start_is_the_result_and_takes_no_slot(monkeypatch):
    async def run_tasks():
        with closing(create_scheduler()) as scheduler:
            with monkeypatch.context() as patch:
                patch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError))
                error = await asyncio.wait_for(submit_function(scheduler, int, "a", True), 30)
            assert isinstance(error, RuntimeError)
            assert await submit_function(scheduler, lambda: 7, "a", True) == 7

    uvloop.run(run_tasks())
