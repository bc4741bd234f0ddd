"""A site's costly checks run in other processes."""

import asyncio
import os
from functools import partial
from itertools import product
from types import SimpleNamespace

import pytest

from stickystats.query.errors import TooLarge
from stickystats.runtime.pool import WorkerError, WorkerPool
from stickystats.site.commit.votes.checks import (
    MAX_INLINE_CHECKS_PER_FLUSH,
    CheckRunner,
    ValidationPostponed,
)
from stickystats.site.server.check_workers import CheckWorkers


def run_costly_check(function, is_leader=True):
    """Return the result of the second prepare. The worker calls `function(False)`."""

    def exceed_limit(is_inline):
        raise TooLarge("the step limit is exceeded")

    runner, jobs = CheckRunner(), []
    runner.start_job = jobs.append
    request = SimpleNamespace(release_id=b"id", definitions=(), analyst="a")
    run_check = partial(runner.run_check, exceed_limit, b"", request, [])

    async def run_job():
        async with asyncio.TaskGroup() as task_group:
            workers = CheckWorkers(SimpleNamespace(is_leader=is_leader), runner, task_group)
            task = asyncio.create_task(workers.run())
            workers.start_job(jobs.pop()._replace(check=function))
        task.cancel()

    with pytest.raises(ValidationPostponed):
        run_check()
    asyncio.run(run_job())
    assert not runner.pending_release_ids
    return run_check()


def test_result_comes_from_another_process():
    assert run_costly_check(os.getsid) not in (None, os.getsid(0))


@pytest.mark.parametrize(("function", "is_leader"), [(os._exit, True), (os.getsid, False)])
def test_job_without_a_result_passes_no_check(function, is_leader):
    with pytest.raises(ValidationPostponed):
        run_costly_check(function, is_leader)


@pytest.mark.parametrize("can_start_worker", [True, False])
def test_analyst_has_one_job_per_weight_in_the_pool_or_in_backoff(monkeypatch, can_start_worker):
    heavy_flags, tasks = [], []

    async def run_job(_pool, _job, is_heavy):
        heavy_flags.append(is_heavy)
        if not can_start_worker:
            raise WorkerError("2 workers failed to start")
        await asyncio.Event().wait()

    async def start_jobs():
        runner = CheckRunner()
        task_group = SimpleNamespace(create_task=lambda it: tasks.append(asyncio.create_task(it)))
        workers = CheckWorkers(SimpleNamespace(is_leader=True), runner, task_group)
        runner.start_job, runner.inline_check_count = workers.start_job, MAX_INLINE_CHECKS_PER_FLUSH
        for index, (analyst, count) in enumerate(product("aaabbb", (1, 50))):
            fields = {"release_id": bytes([index]), "definitions": [b"{}"] * count}
            with pytest.raises(ValidationPostponed):
                runner.run_check(bool, b"", SimpleNamespace(analyst=analyst, **fields), [])
        for _ in range(len(tasks)):
            await asyncio.sleep(0)

    monkeypatch.setattr(WorkerPool, "run_job", run_job)
    monkeypatch.setattr("stickystats.site.server.check_workers.FAILURE_DELAY_S", 3600)
    asyncio.run(start_jobs())
    assert heavy_flags == [False, True, False, True]


def test_check_finishes_although_no_worker_can_start(monkeypatch, tmp_path):
    monkeypatch.setattr("sys.executable", str(tmp_path / "missing"))
    monkeypatch.setattr("stickystats.site.server.check_workers.FAILURE_DELAY_S", 0)
    assert run_costly_check(str) == "False"
