"""A replica's records of the directories in which stewards' commands hold rows.

A command that is killed leaves its directory, possibly on a machine that runs no replica.
"""

import asyncio
import hashlib
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from stickystats.filesystem.presence import is_present
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.server.methods import (
    Build,
    Channel,
    ListBuilds,
    RecordBuild,
    call_method,
    register_method,
)
from stickystats.site.server.storage.stores import list_directory

BUILD_DIRECTORY_PREFIX = ".publish-"
# Stands for the records that a restore has lost, until the steward states that they are erased.
UNKNOWN_BUILDS = Build("others", f"{BUILD_DIRECTORY_PREFIX}*")
COPY_INTERVAL_S = 1.0
COPY_TIMEOUT_S = 10.0


def list_local_builds(site_directory: Path) -> list[Build]:
    return [
        Build(socket.gethostname(), str(path))
        for path in list_directory(site_directory.resolve())
        if path.name.startswith(BUILD_DIRECTORY_PREFIX)
    ]


class BuildRecords:
    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "build-records"
        self._site_directory = data_directory.parent.parent  # In the default layout.
        # One thread, so that a record's deletion cannot overtake its slow write.
        self._writer = ThreadPoolExecutor(1, "build-records")
        self._erased_builds: set[Build] = set()

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, RecordBuild, self.record_build)
        register_method(transport, ListBuilds, lambda it: asyncio.to_thread(self._list_builds, it))

    async def record_build(self, request: RecordBuild) -> None:
        if request.is_erased:
            self._erased_builds.add(request.build)
        await asyncio.wrap_future(self._writer.submit(self.save_record, request))

    async def copy_records(self, peer: Channel) -> None:
        """Copy a peer's records once, so that they outlast the replacement of each disk in turn."""
        while True:
            try:
                for build in await call_method(peer, ListBuilds(False), COPY_TIMEOUT_S):
                    if build not in self._erased_builds:
                        await self.record_build(RecordBuild(build))
                return
            except (RpcError, OSError):
                await asyncio.sleep(COPY_INTERVAL_S)

    def save_record(self, request: RecordBuild) -> None:
        content = msgspec.json.encode(request.build)
        path = self._directory / f"{hashlib.sha256(content).hexdigest()[:32]}.v1"
        if request.is_erased:
            path.unlink(missing_ok=True)
        else:
            self._directory.mkdir(mode=0o700, exist_ok=True)
            write_private_file(path, content)

    def _list_builds(self, request: ListBuilds) -> list[Build]:
        builds = []
        # Versions up to 0.5.0 kept no records.
        if request.includes_unrecorded and is_present(self._site_directory / "group.toml"):
            builds += list_local_builds(self._site_directory)
        for path in list_directory(self._directory):
            try:
                if path.suffix == ".v1":
                    builds.append(msgspec.json.decode(path.read_bytes(), type=Build))
            except FileNotFoundError:
                continue  # Its command has just finished.
            except (OSError, ValueError) as error:
                raise ValueError(
                    f"cannot read {path}: {error}; delete it, and every {BUILD_DIRECTORY_PREFIX}* "
                    "directory in each copy of the site's directory"
                ) from error
        return builds
