"""Documents that a replica with few open requests assembles in its own process."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from stickystats.coordinator import local_assembly
from stickystats.coordinator.local_assembly import MAX_PLANNED_RELEASES, LocalAssembler
from stickystats.coordinator.pool import WorkerError
from stickystats.coordinator.state import Request
from stickystats.protocol.document import assemble_document
from tests.support.documents import create_assembly_job
from tests.support.query import PATIENTS
from tests.support.strategies import canonicalize_statistic


def create_job(epsilon=1):
    statistic = canonicalize_statistic({"kind": "count", "epsilon": str(epsilon)}, PATIENTS)
    return create_assembly_job([statistic], [[3], [4]])


def run_assemblies(prepared_jobs, assembled_jobs, is_leader=True):
    async def assemble_all():
        assembler = LocalAssembler(Mock(core_count=2))
        for job in prepared_jobs:
            request = Request(job.release_id, "", b"", tuple(job.definitions), {}, [])
            assembler.prepare_assembly(replace(request, value_count=1), len(job.replies), is_leader)
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        return await asyncio.gather(*map(assembler.assemble_document, assembled_jobs))

    return asyncio.run(assemble_all())


def test_only_a_prepared_release_is_assembled_and_only_once():
    job, other_job = create_job(), create_job(2)
    assert run_assemblies([job], [other_job, job, job]) == [None, assemble_document(job), None]
    assert run_assemblies([job], [job], is_leader=False) == [None]


def test_one_large_document_runs_on_threads_and_a_concurrent_one_needs_a_worker(monkeypatch):
    monkeypatch.setattr(local_assembly, "MAX_INLINE_VALUES", 1)
    jobs = [create_job(), create_job(2)]
    assert run_assemblies(jobs, jobs) == [assemble_document(jobs[0]), None]


@pytest.mark.parametrize(
    "limit_name", ["MAX_SITE_COUNT", "MAX_MEASURE_COUNT", "MAX_DEFINITION_BYTES", "MAX_VALUES"]
)
def test_release_past_a_limit_needs_a_worker(monkeypatch, limit_name):
    monkeypatch.setattr(local_assembly, limit_name, -1)
    assert run_assemblies([create_job()], [create_job()]) == [None]


def test_oldest_plan_is_evicted():
    jobs = [create_job(index + 1) for index in range(MAX_PLANNED_RELEASES + 1)]
    assert run_assemblies(jobs, jobs) == [None, *map(assemble_document, jobs[1:])]


@pytest.mark.parametrize(
    ("changes", "message"),
    [({"as_of": [None, None]}, "site-001: the signature"), ({"snapshots": ["a", "b"]}, "follow")],
)
def test_failure_is_reported_as_a_worker_reports_it(changes, message):
    with pytest.raises(WorkerError, match=message):
        run_assemblies([create_job()], [replace(create_job(), **changes)])
