import asyncio
from types import SimpleNamespace

import pytest

from stickystats.coordinator.api.fairness import MAX_QUEUED_BYTES_PER_ANALYST, AnalystQueues
from stickystats.coordinator.api.responses import Problem
from stickystats.query.errors import TooLarge


async def run_ready_callbacks():
    for _ in range(10):
        await asyncio.sleep(0)


def test_analyst_has_one_running_job_even_after_a_disconnect():
    async def run_scenario():
        queues, started, can_finish = (
            AnalystQueues(SimpleNamespace(run_job=lambda job, is_heavy: job())),
            [],
            asyncio.Event(),
        )

        def submit_job(analyst, size_bytes=0):
            async def run_job():
                started.append(analyst)
                await can_finish.wait()

            return asyncio.create_task(queues.run_job(analyst, size_bytes, run_job))

        running, queued, abandoned, other = map(submit_job, "aaab")
        await run_ready_callbacks()
        running.cancel()
        abandoned.cancel()
        await run_ready_callbacks()
        assert started == ["a", "b"]
        with pytest.raises(Problem) as refusal:
            await submit_job("a", MAX_QUEUED_BYTES_PER_ANALYST)
        assert refusal.value.code == "rate_limited"
        can_finish.set()
        await asyncio.gather(queued, other)
        await submit_job("a", MAX_QUEUED_BYTES_PER_ANALYST)
        assert started == ["a", "b", "a", "a"]

    asyncio.run(run_scenario())


def test_job_that_fails_after_a_disconnect_logs_nothing(caplog):
    async def run_scenario():
        job = asyncio.get_running_loop().create_future()

        async def run_job(*arguments, **options):
            await job

        queues = AnalystQueues(SimpleNamespace(run_job=run_job))
        caller = asyncio.create_task(queues.run_job("a", 0, None))
        await run_ready_callbacks()
        caller.cancel()
        await run_ready_callbacks()
        job.set_exception(ValueError("the body is invalid"))
        await run_ready_callbacks()

    asyncio.run(run_scenario())
    assert caplog.records == []


@pytest.mark.parametrize("is_costly", [False, True])
def test_only_a_bounded_job_runs_beside_a_costly_one(is_costly):
    async def run_bounded_job():
        if is_costly:
            raise TooLarge("the step limit is exceeded")
        return "bounded"

    async def run_scenario():
        queues = AnalystQueues(SimpleNamespace(run_job=lambda job, is_heavy: job()))
        can_finish = asyncio.Event()
        first = asyncio.create_task(queues.run_job("a", 0, can_finish.wait))
        second = asyncio.create_task(
            queues.run_job("a", 0, lambda: asyncio.sleep(0, "full"), bounded_job=run_bounded_job)
        )
        await run_ready_callbacks()
        assert second.done() != is_costly
        can_finish.set()
        await first
        assert await second == ("full" if is_costly else "bounded")

    asyncio.run(run_scenario())


def test_bounded_job_counts_towards_the_limit_on_queued_bytes():
    async def run_scenario():
        queues = AnalystQueues(SimpleNamespace(run_job=lambda job, is_heavy: job()))
        can_finish = asyncio.Event()
        job = can_finish.wait
        first = asyncio.create_task(queues.run_job("a", MAX_QUEUED_BYTES_PER_ANALYST, job))
        await run_ready_callbacks()
        with pytest.raises(Problem, match="waiting for a worker"):
            await queues.run_job("a", 0, job, bounded_job=job)
        can_finish.set()
        await first

    asyncio.run(run_scenario())


@pytest.mark.parametrize(("is_heavy", "expected"), [(False, ["full", "bounded"]), (True, ["full"])])
def test_analyst_has_at_most_one_bounded_job_and_no_heavy_one(is_heavy, expected):
    started_jobs = []

    async def run_job(job, is_heavy):
        started_jobs.append(job)
        await asyncio.Event().wait()

    async def run_scenario():
        queues = AnalystQueues(SimpleNamespace(run_job=run_job))
        options = {"is_heavy": is_heavy, "bounded_job": "bounded"}
        tasks = [asyncio.create_task(queues.run_job("a", 0, "full", **options)) for _ in range(4)]
        await run_ready_callbacks()
        assert started_jobs == expected
        assert not any(task.done() for task in tasks)

    asyncio.run(run_scenario())
