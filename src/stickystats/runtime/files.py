"""Files that only their owner can read."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.presence import is_present


def inherit_group_owner(file: int | Path, parent: Path) -> None:
    """Give a file that root creates in a group's directory to the user who runs the replicas."""
    if os.geteuid() == 0 and (status := parent.stat()).st_uid != 0:
        has_authority = any(is_present(it / "authority.pem") for it in (parent, parent.parent))
        if has_authority:
            os.chown(file, status.st_uid, status.st_gid, follow_symlinks=isinstance(file, int))


@contextmanager
def open_private_file(path: Path) -> Iterator[BinaryIO]:
    """Yield a file with mode 0600 that atomically and durably replaces `path` on success."""
    path = path.resolve()  # A symbolic link stays, and its target is replaced.
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            inherit_group_owner(descriptor, path.parent)
            yield file
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_path(path.parent)  # Otherwise a power loss can undo the replacement.


def write_private_file(path: Path, content: bytes) -> Path:
    with open_private_file(path) as file:
        file.write(content)
    return path


def copy_private_file(source_path: Path, target_path: Path) -> None:
    with open(source_path, "rb") as source, open_private_file(target_path) as target:
        shutil.copyfileobj(source, target)


def read_with_retry(path: Path) -> bytes:
    """One error does not prove a bad sector."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        raise
    except OSError:
        return path.read_bytes()


@contextmanager
def lock_directory(directory: Path, is_blocking: bool = False) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
        except BlockingIOError:
            raise OSError(f"directory {directory} is in use by another process") from None
        yield
    finally:
        os.close(descriptor)
