"""A replica writes and deletes a build's record in the order of the calls."""

import asyncio
import threading

from stickystats.runtime.files import write_private_file
from stickystats.site.server.methods import Build, RecordBuild
from stickystats.site.server.storage import builds


def test_deletion_does_not_overtake_a_slow_write(tmp_path, monkeypatch):
    records, build = builds.BuildRecords(tmp_path), Build("host", "/site/.publish-a")
    may_write = threading.Event()

    def write_slowly(path, content):
        may_write.wait()
        write_private_file(path, content)

    async def send_requests():
        requests = [RecordBuild(build), RecordBuild(build, is_erased=True)]
        tasks = [asyncio.create_task(records.record_build(it)) for it in requests]
        await asyncio.wait(tasks[1:], timeout=0.2)
        may_write.set()
        await asyncio.gather(*tasks)

    monkeypatch.setattr(builds, "write_private_file", write_slowly)
    asyncio.run(send_requests())
    assert not list((tmp_path / "build-records").iterdir())
