"""Draw jobs that share a batch keep their own values and their own failures."""

import asyncio
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest
import uvloop
from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest
from stickystats.site.commit.jobs import DrawJob
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server.storage.stores import StoreDirectory
from stickystats.site.server.workers import DrawWorkers
from stickystats.site.state.commands import PrepareAttempt
from tests.simulation.fixtures import DATASET, SCHEMA, SCHEMAS
from tests.support.stores import build_store
from tests.support.strategies import canonicalize_statistic

STALE_ANALYST = "stale"  # The participant no longer needs this analyst's jobs.


class Site:
    def __init__(self, directory):
        self._directory = directory
        self.stores = StoreDirectory(directory)
        self._snapshots = {}

    def publish_rows(self, snapshot, row_count):
        source, built = self._directory / f"{snapshot}.csv", self._directory / snapshot
        source.write_text("id,age,smoker\n" + "".join(f"{i},{i},true\n" for i in range(row_count)))
        key = StoreKey(DATASET, snapshot, build_store(SCHEMA, [source], built).fingerprint)
        shutil.copytree(built, self._directory / "stores" / key.directory_name)
        self._snapshots[snapshot] = key.fingerprint

    def create_job(self, snapshot, *conditions, analyst="ana", schema=SCHEMA):
        """The noise is zero at this epsilon."""
        fields = [{"kind": "count", "where": where, "epsilon": "100000"} for where in conditions]
        statistics = [canonicalize_statistic(item, schema) for item in fields]
        entry = PrepareAttempt(0, DATASET, 1, 0, b"", analyst, "", (), snapshot=snapshot)
        draw_ids = [where.encode() for where in conditions]
        fingerprint = self._snapshots[snapshot]
        return DrawJob(entry, fingerprint, draw_ids, statistics, schema)

    def run_jobs(self, *jobs):
        """Return each job's counts, or "retry"."""

        async def collect_results():
            futures = {job: asyncio.get_running_loop().create_future() for job in jobs}
            replica = SimpleNamespace(
                is_job_needed=lambda job: job.entry.analyst != STALE_ANALYST,
            )
            workers = DrawWorkers(
                replica,
                self.stores,
                None,
                lambda job, values: futures[job].set_result(values),
                None,
                bytes(32),
            )
            with closing(workers):
                for job in jobs:
                    workers.start_job(job)
                return await asyncio.gather(*futures.values())

        return [
            values if values == "retry" else [int.from_bytes(item, "little") for item in values]
            for values in uvloop.run(collect_results())
        ]


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.publish_rows("s1", 10)
    return site


def test_each_job_of_a_batch_gets_the_values_of_its_own_snapshot(site):
    site.publish_rows("s2", 20)
    assert site.run_jobs(
        site.create_job("s1", "age >= 1", "age >= 2"),
        site.create_job("s1", "age >= 3", analyst=STALE_ANALYST),
        site.create_job("s1"),
        site.create_job("s1", "age >= 4"),
        site.create_job("s2", "age >= 4"),
    ) == [[9, 8], "retry", [], [6], [16]]


def test_failing_job_does_not_fail_its_batch(site, caplog):
    later_schema = SCHEMAS[DATASET][1]
    assert site.run_jobs(
        site.create_job("s1", "age >= 1", schema=later_schema),
        site.create_job("s1", "weight >= 1", schema=later_schema),
        site.create_job("s1", "age >= 2", schema=replace(SCHEMA)),
    ) == [[9], "retry", [8]]
    assert [record.exc_info[0] for record in caplog.records] == [InvalidRequest]
