import asyncio
from types import SimpleNamespace

import pytest

from stickystats.coordinator.api.fairness import MAX_QUEUED_BYTES_PER_ANALYST, AnalystQueues
from stickystats.coordinator.api.responses import Problem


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


def test_job_of_a_light_release_does_not_wait_for_other_jobs():
    async def run_scenario():
        queues = AnalystQueues(SimpleNamespace(run_job=lambda job, is_heavy: job()))
        can_finish = asyncio.Event()
        heavy = asyncio.create_task(queues.run_job("a", 0, can_finish.wait))
        light = asyncio.create_task(
            queues.run_job("a", 0, lambda: asyncio.sleep(0), is_light_release=True)
        )
        await run_ready_callbacks()
        assert light.done()
        can_finish.set()
        await heavy

    asyncio.run(run_scenario())
