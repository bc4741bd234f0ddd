"""A site keeps few plans with large code sets or vectors in memory, however many requests wait."""

import asyncio
import threading
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock
from weakref import WeakSet

import pytest
import uvloop

from stickystats.query.events.planning.domains import Domain
from stickystats.query.events.planning.vectors import Vector
from stickystats.site.server import workers
from stickystats.site.server.analyst_pool import AnalystPool
from stickystats.site.state.commands import PrepareAttempt
from stickystats.store.events.plan import EventPlan
from tests.support.network import wait_until

TIMEOUT_S = 30


@pytest.mark.parametrize(
    ("code_count", "memory_share"), [(workers.MAX_SMALL_PLAN_CODES + 1, 0), (1, 0.5)]
)
def test_waiting_requests_keep_no_large_plan(code_count, memory_share, monkeypatch):
    machine = SimpleNamespace(state=SimpleNamespace(datasets={}))
    replica = SimpleNamespace(machine=machine, is_job_needed=lambda job: True)
    analysts = ["ana"] * 10 + [f"other-{index}" for index in range(6)]
    is_delay_over, live_domains = threading.Event(), WeakSet()
    plan_counts, started_analysts, results = [], [], []

    async def create_plan(*_):
        domain = Domain(table="labs", bounds=(b"",) * 2 * code_count)
        live_domains.add(domain)
        plan_counts.append(len(live_domains))
        program = [Vector("", domain, (), (), None, 0, 0, False, False)]
        return EventPlan([], [], program, 1, 0, memory_share)

    def draw_event_values(_self, tasks):
        started_analysts.append(tasks[0].job.entry.analyst)
        is_delay_over.wait(TIMEOUT_S)
        return [[b"values"]]

    async def run_jobs():
        async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
            arguments = (lambda _, values: results.append(values), group, bytes(32))
            with closing(workers.DrawWorkers(replica, Mock(), None, *arguments)) as draw_workers:
                for number, analyst in enumerate(analysts):
                    entry = PrepareAttempt(
                        0, "study", number, 0, b"", analyst, "", (), snapshot="s"
                    )
                    draw_workers.start_job(Mock(entry=entry, fingerprint=bytes(32)))
                await asyncio.to_thread(
                    wait_until, lambda: len(started_analysts) >= workers.LARGE_PLAN_SLOT_COUNT
                )
                assert len(plan_counts) == len(analysts)
                assert max(plan_counts) == workers.LARGE_PLAN_SLOT_COUNT + 1
                assert started_analysts.count("ana") == 1
                is_delay_over.set()
                await asyncio.to_thread(wait_until, lambda: len(results) == len(analysts))

    monkeypatch.setattr(workers.DrawWorkers, "_draw_event_values", draw_event_values)
    monkeypatch.setattr(AnalystPool, "run_job", create_plan)
    uvloop.run(run_jobs())
    assert results == [[b"values"]] * len(analysts)
