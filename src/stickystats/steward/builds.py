"""The directories in which `site publish` and `site validate` hold rows, and their erasure.

A build that is absent from its recorded path may have been moved or unmounted. So an erased build
leaves a tombstone, an empty directory, until every replica has deleted its record.
"""

import fcntl
import os
import secrets
import shutil
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from stickystats.filesystem.durability import sync_path
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.methods import Build, RecordBuild, WaitForEvent
from stickystats.site.server.storage.builds import BUILD_DIRECTORY_PREFIX, list_local_builds
from stickystats.site.state.commands import AnnounceBuild
from stickystats.steward.client import StewardClient

RECORD_TIMEOUT_S = 1.0
TOMBSTONE_PREFIX = ".erased"


@contextmanager
def create_build_directory(
    client: StewardClient, site_directory: Path, dataset: str
) -> Iterator[Path]:
    """Yield a directory with mode 0700, and erase the rows that a killed command left."""
    for build in list_local_builds(site_directory):
        with suppress(BlockingIOError):
            erase_build(client, build)
    path = site_directory.resolve() / f"{BUILD_DIRECTORY_PREFIX}{secrets.token_hex(8)}"
    build = Build(socket.gethostname(), str(path))
    with _lock_directory(site_directory, fcntl.LOCK_SH):
        path.mkdir(mode=0o700)  # Before its record, which must always name a build or a tombstone.
        try:
            record_build(client, build)
            # One poll suffices: a load needs no coordinator, and the site keeps reporting.
            client.call_leader(WaitForEvent(client.submit_command(AnnounceBuild(dataset))))
            yield path
        finally:
            _erase_locked_build(client, build)


def record_build(client: StewardClient, build: Build) -> None:
    results = client.call_replicas(RecordBuild(build), RECORD_TIMEOUT_S).values()
    if all(isinstance(result, RpcError) for result in results):
        client.call_leader(RecordBuild(build))


def erase_build(client: StewardClient, build: Build) -> bool:
    """Erase a build on this machine. Return False if neither it nor its tombstone is at its path.

    Raises BlockingIOError while a command may be using it.
    """
    operation = fcntl.LOCK_EX | fcntl.LOCK_NB
    with (
        suppress(FileNotFoundError, NotADirectoryError),
        _lock_directory(Path(build.path).parent, operation),
    ):
        return _erase_locked_build(client, build)
    return False


def forget_build(client: StewardClient, build: Build) -> bool:
    """Return whether every replica deleted its record. Any other keeps it until the next call."""
    results = client.call_replicas(RecordBuild(build, is_erased=True), RECORD_TIMEOUT_S)
    return not any(isinstance(result, RpcError) for result in results.values())


def _erase_locked_build(client: StewardClient, build: Build) -> bool:
    path = Path(build.path)
    if not path.name.startswith(BUILD_DIRECTORY_PREFIX) or path.is_symlink():
        return False
    tombstone = path.with_name(TOMBSTONE_PREFIX + path.name)
    with suppress(FileNotFoundError):
        for entry in list(path.iterdir()):
            if entry.is_dir() and not entry.is_symlink():
                shutil.rmtree(entry)
            else:
                entry.unlink()
        sync_path(path)
        path.rename(tombstone)
        sync_path(path.parent)
    if not tombstone.is_dir():
        return False
    if forget_build(client, build):
        _remove_tombstones(client, path.parent)
    return True


def _remove_tombstones(client: StewardClient, directory: Path) -> None:
    for tombstone in directory.glob(f"{TOMBSTONE_PREFIX}{BUILD_DIRECTORY_PREFIX}*"):
        path = directory / tombstone.name.removeprefix(TOMBSTONE_PREFIX)
        if not forget_build(client, Build(socket.gethostname(), str(path))):
            return
        with suppress(FileNotFoundError):  # A concurrent command has removed it.
            tombstone.rmdir()


@contextmanager
def _lock_directory(directory: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)
