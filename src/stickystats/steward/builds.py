"""The directories in which `site publish` and `site validate` hold rows, and their erasure."""

import fcntl
import os
import secrets
import shutil
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.builds import BUILD_DIRECTORY_PREFIX, list_local_builds
from stickystats.site.server.methods import Build, RecordBuild
from stickystats.steward.client import StewardClient
from stickystats.store.manifest import sync_path

RECORD_TIMEOUT_S = 1.0


@contextmanager
def create_build_directory(client: StewardClient, site_directory: Path) -> Iterator[Path]:
    """Yield a directory with mode 0700, and erase the rows that a killed command left."""
    for build in list_local_builds(site_directory):
        with suppress(BlockingIOError):
            erase_build(client, build)
    path = site_directory.resolve() / f"{BUILD_DIRECTORY_PREFIX}{secrets.token_hex(8)}"
    request = RecordBuild(Build(socket.gethostname(), str(path)))
    with _lock_directory(site_directory, fcntl.LOCK_SH):
        results = client.call_replicas(request, RECORD_TIMEOUT_S).values()
        if all(isinstance(result, RpcError) for result in results):
            client.call_leader(request)
        try:
            path.mkdir(mode=0o700)
            yield path
        finally:
            _remove_directory(path)
            forget_build(client, request.build)


def erase_build(client: StewardClient, build: Build) -> None:
    """`build` must be on this machine. Raises BlockingIOError while a command may be using it."""
    path = Path(build.path)
    if path.name.startswith(BUILD_DIRECTORY_PREFIX):
        operation = fcntl.LOCK_EX | fcntl.LOCK_NB
        with suppress(FileNotFoundError), _lock_directory(path.parent, operation):
            _remove_directory(path)
    forget_build(client, build)


def forget_build(client: StewardClient, build: Build) -> None:
    """A replica that misses this call keeps its record until the next erasure."""
    client.call_replicas(RecordBuild(build, is_erased=True), RECORD_TIMEOUT_S)


def _remove_directory(path: Path) -> None:
    with suppress(FileNotFoundError):
        shutil.rmtree(path)
        sync_path(path.parent)


@contextmanager
def _lock_directory(directory: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)
