"""A site's costly checks run in other processes."""

import asyncio
import os
from functools import partial
from types import SimpleNamespace

import pytest

from stickystats.query.errors import TooLarge
from stickystats.site.commit.checks import CheckRunner, ValidationPostponed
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
