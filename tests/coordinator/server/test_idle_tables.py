"""A worker builds its signature tables while it waits for a job."""

import asyncio
from contextlib import closing
from functools import partial

import uvloop

from stickystats.coordinator.server.assembly import _assemble_documents
from stickystats.coordinator.server.fork_server import ForkServer
from stickystats.protocol import signature_tables
from stickystats.runtime.pool import WorkerPool, set_idle_steps
from tests.simulation.fixtures import PROBE_QUERIES
from tests.support.documents import create_assembly_job

SITE_COUNT = 40


def run_in_worker(scenario):
    async def run_scenario():
        with closing(WorkerPool(fork_server, core_count=2)) as pool:
            async with asyncio.timeout(60):
                await scenario(partial(pool.run_job, is_heavy=False))

    with closing(ForkServer()) as fork_server:
        uvloop.run(run_scenario())


def count_tables():
    return len(signature_tables._key_tables)


def start_endless_steps():
    set_idle_steps([start_endless_steps])


def test_one_document_gives_a_worker_the_table_of_every_site(monkeypatch):
    monkeypatch.setattr(signature_tables, "_key_tables", {})
    statistic = PROBE_QUERIES[0].statistic
    job = create_assembly_job([statistic], [[0] * statistic.value_count] * SITE_COUNT)

    async def check_tables(run_job):
        documents = await run_job(partial(_assemble_documents, partial(list, [job]), 1))
        while await run_job(count_tables) < SITE_COUNT:
            await asyncio.sleep(0.01)
        assert await run_job(partial(_assemble_documents, partial(list, [job]), 1)) == documents
        assert all(documents)

    run_in_worker(check_tables)


def test_job_interrupts_the_idle_steps():
    async def check_job(run_job):
        await run_job(start_endless_steps)
        assert await run_job(partial(int, "7")) == 7

    run_in_worker(check_job)
