"""One analyst's event releases leave threads for others, and hold nothing once cancelled."""

import asyncio
import threading
from contextlib import asynccontextmanager, closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop

from stickystats.site.server import workers
from stickystats.site.server.analyst_pool import AnalystPool
from stickystats.site.state.commands import PrepareAttempt
from stickystats.store.events.plan import EventPlan
from tests.support.network import wait_until

TIMEOUT_S = 30
JOB_COUNT = 2 * workers.EVENT_SLOT_COUNT


@asynccontextmanager
async def run_blocked_workers(monkeypatch, plan):
    """Every job has `plan`. Those of "ana" run until the block ends."""
    dataset = SimpleNamespace(attempts={}, snapshots={})
    dataset.has_vote = lambda number: number in dataset.attempts
    machine = SimpleNamespace(state=SimpleNamespace(datasets={"study": dataset}))
    replica = SimpleNamespace(machine=machine, is_job_needed=lambda job: True)
    site, is_finished = SimpleNamespace(dataset=dataset, started=[], results={}), threading.Event()

    def draw_event_values(_self, tasks):
        site.started.append(analyst := tasks[0].job.entry.analyst)
        assert analyst != "ana" or is_finished.wait(2 * TIMEOUT_S)
        return [[b"values"]]

    def start_job(number, analyst):
        entry = PrepareAttempt(0, "study", number, 0, b"", analyst, "", (), snapshot="s1")
        draw_workers.start_job(Mock(entry=entry, fingerprint=bytes(32)))

    def finish_job(job, values):
        site.results[job.entry.attempt] = values

    monkeypatch.setattr(workers.DrawWorkers, "_draw_event_values", draw_event_values)
    monkeypatch.setattr(AnalystPool, "run_job", AsyncMock(return_value=plan))
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
        draw_workers = workers.DrawWorkers(replica, Mock(), None, finish_job, group, bytes(32))
        site.start_job = start_job
        with closing(draw_workers):
            try:
                for number in range(1, JOB_COUNT + 1):
                    start_job(number, "ana")
                await asyncio.to_thread(wait_until, lambda: site.started)
                yield site
            finally:
                is_finished.set()
            await asyncio.to_thread(wait_until, lambda: len(site.results) > JOB_COUNT)


@pytest.mark.parametrize(("lane_index", "patient_time_s"), list(enumerate([0.001, 0.02, 5])))
def test_one_analyst_does_not_fill_a_lane(lane_index, patient_time_s, monkeypatch):
    async def run_jobs():
        plan = EventPlan([], [], [], patient_time_s, 0)
        async with run_blocked_workers(monkeypatch, plan) as site:
            site.start_job(JOB_COUNT + 1, "ben")
            await asyncio.to_thread(wait_until, lambda: site.results)
            assert site.results == {JOB_COUNT + 1: [b"values"]}
            assert site.started.count("ana") <= workers.ANALYST_EVENT_SLOT_COUNTS[lane_index]

    uvloop.run(run_jobs())


@pytest.mark.parametrize("patient_time_s", [0.001, 0.02])
def test_one_analyst_uses_all_but_one_slot_for_ordinary_releases(patient_time_s, monkeypatch):
    async def run_jobs():
        plan, expected_count = (
            EventPlan([], [], [], patient_time_s, 0),
            workers.EVENT_SLOT_COUNT - 1,
        )
        async with run_blocked_workers(monkeypatch, plan) as site:
            await asyncio.to_thread(wait_until, lambda: len(site.started) == expected_count)
            site.start_job(JOB_COUNT + 1, "ben")

    uvloop.run(run_jobs())


def test_stopping_scans_delay_no_release_until_one_slot_is_left(monkeypatch):
    async def run_jobs():
        async with run_blocked_workers(monkeypatch, EventPlan([], [], [], 5, 0)) as site:
            for number in range(1, workers.EVENT_SLOT_COUNT):
                await asyncio.to_thread(wait_until, lambda n=number: len(site.started) == n)
                site.dataset.attempts[number] = "aborted"
            site.start_job(JOB_COUNT + 1, "ben")
            await asyncio.to_thread(wait_until, lambda: site.results)
            assert site.results == {JOB_COUNT + 1: [b"values"]}
            assert site.started.count("ana") == workers.EVENT_SLOT_COUNT - 1

    monkeypatch.setattr(workers, "STOP_CHECK_INTERVAL_S", 0.01)
    uvloop.run(run_jobs())


def test_cancelled_jobs_do_not_wait_for_a_slot_for_large_plans(monkeypatch):
    """They would count towards the site's limits on calls in progress, which all analysts share."""

    async def run_jobs():
        async with run_blocked_workers(monkeypatch, EventPlan([], [], [], 5, 0, 0.5)) as site:
            site.dataset.attempts = dict.fromkeys(numbers := range(2, JOB_COUNT + 1), "aborted")
            site.start_job(JOB_COUNT + 1, "ana")
            await asyncio.to_thread(wait_until, lambda: len(site.results) == len(numbers))
            assert site.results == dict.fromkeys(numbers, "retry")

    uvloop.run(run_jobs())
