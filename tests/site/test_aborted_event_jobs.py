"""An event job whose attempt has ended does not start, or stops. It can take hours of CPU time."""

import asyncio
import threading
from contextlib import closing, nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop

from stickystats.site.server import workers
from stickystats.site.server.analyst_pool import AnalystPool
from stickystats.site.state.commands import PrepareAttempt
from stickystats.store.events import stopping
from stickystats.store.events.plan import EventPlan
from stickystats.store.scan import snapshot
from tests.store.events.test_stopping import PATIENTS, PLAN, SCHEMA
from tests.support.events.stores import PatientStore

TIMEOUT_S = 30


def test_waiting_jobs_of_ended_attempts_are_dropped(monkeypatch):
    dataset = SimpleNamespace(attempts={}, floor=1, snapshots={})
    dataset.has_vote = lambda number: number in dataset.attempts or number < dataset.floor
    machine = SimpleNamespace(state=SimpleNamespace(datasets={"study": dataset}))
    replica = SimpleNamespace(machine=machine, is_job_needed=lambda job: True)
    is_delay_over, started_attempts, results = threading.Event(), [], {}

    def draw_event_values(_self, tasks):
        started_attempts.append(tasks[0].job.entry.attempt)
        is_delay_over.wait(TIMEOUT_S)
        return [[b"values"]]

    def finish_job(job, values):
        results[job.entry.attempt] = values

    async def wait_until(condition):
        async with asyncio.timeout(TIMEOUT_S):
            while not condition():
                await asyncio.sleep(0.001)

    async def run_jobs():
        async def start_jobs(*numbers):
            async with asyncio.TaskGroup() as draw_workers._task_group:
                for number in numbers:
                    entry = PrepareAttempt(0, "study", number, 0, b"", "ana", "", (), snapshot="s1")
                    draw_workers.start_job(Mock(entry=entry, fingerprint=bytes(32)))

        draw_workers = workers.DrawWorkers(replica, Mock(), None, finish_job, None, bytes(32))
        with closing(draw_workers):
            await start_jobs(1, 2, 3, 4, 0)  # Attempt 0 repeats a restored release.
            await wait_until(lambda: started_attempts)
            dataset.floor = 3
            await start_jobs(5)
            assert results == {2: "retry"}
            dataset.attempts[4] = "aborted"
            is_delay_over.set()
            await wait_until(lambda: len(results) == 6)

    monkeypatch.setattr(workers, "EVENT_SLOT_COUNT", 1)
    monkeypatch.setattr(workers.DrawWorkers, "_draw_event_values", draw_event_values)
    monkeypatch.setattr(AnalystPool, "run_job", AsyncMock(return_value=EventPlan([], [], [], 1, 0)))
    uvloop.run(run_jobs())
    assert started_attempts == [1, 3, 0, 5]
    assert [number for number, values in results.items() if values == "retry"] == [2, 4]


@pytest.mark.parametrize(
    "changes", [{"attempts": {1: "aborted"}}, {"snapshots": {"s1": Mock(is_retired=True)}}]
)
def test_running_job_stops_at_an_abort_or_a_retirement(changes, monkeypatch, tmp_path, caplog):
    dataset = SimpleNamespace(attempts={}, snapshots={})
    dataset.has_vote = lambda number: number in dataset.attempts
    machine = SimpleNamespace(state=SimpleNamespace(datasets={"study": dataset}))
    replica = SimpleNamespace(machine=machine, is_job_needed=lambda job: True)
    store, has_started = PatientStore(SCHEMA, PATIENTS, tmp_path).store, threading.Event()

    async def run_job():
        result = asyncio.get_running_loop().create_future()
        async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
            stores = Mock(acquire=lambda _: nullcontext(store))
            arguments = (lambda _, values: result.set_result(values), group, bytes(32))
            with closing(workers.DrawWorkers(replica, stores, None, *arguments)) as draw_workers:
                entry = PrepareAttempt(0, "study", 1, 0, b"", "ana", "", (), snapshot="s1")
                draw_workers.start_job(Mock(entry=entry, fingerprint=bytes(32)))
                await asyncio.to_thread(has_started.wait, TIMEOUT_S)
                vars(dataset).update(changes)
                return await result

    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: has_started.set() or 10 * TIMEOUT_S)
    monkeypatch.setattr(stopping, "MIN_STOP_DURATION_S", 0.05)
    monkeypatch.setattr(workers, "STOP_CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(AnalystPool, "run_job", AsyncMock(return_value=PLAN))
    assert uvloop.run(run_job()) == "retry"
    assert not caplog.records
