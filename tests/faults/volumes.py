"""File systems of a replica's own, which can fill up or lose power. Mounting needs root."""

import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from stickystats.runtime.disk_reserve import RESERVE_FILE_NAME

SMALL_DISK_SIZE = "256m"
IMAGE_SIZE_BYTES = 1 << 30  # The file is sparse.
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def _run_tool(*command: str | Path) -> bool:
    return bool(shutil.which(command[0])) and not subprocess.call(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


@contextmanager
def _move_to_mount(directory: Path, *mount_arguments: str | Path) -> Iterator[bool]:
    """Yield whether `directory` could be moved to a new mount; move it back on exit."""
    copy_directory = directory.with_name("data-copy")
    directory.rename(copy_directory)
    directory.mkdir(mode=0o700)
    is_mounted = _run_tool("mount", *mount_arguments, directory)
    try:
        shutil.rmtree(directory / "lost+found", ignore_errors=True)
        shutil.copytree(copy_directory, directory, dirs_exist_ok=True)
        shutil.rmtree(copy_directory)
        yield is_mounted
        shutil.copytree(directory, copy_directory)
    finally:
        if is_mounted:
            subprocess.run(["umount", "--lazy", directory], check=True)
    shutil.rmtree(directory)
    copy_directory.rename(directory)


def move_to_tmpfs(directory: Path):
    options = f"size={SMALL_DISK_SIZE},mode=0700"
    return _move_to_mount(directory, "-t", "tmpfs", "-o", options, "tmpfs")


def can_mount_tmpfs() -> bool:
    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name, "data")).mkdir()
        with move_to_tmpfs(directory) as is_mounted:
            return is_mounted


def set_free_space(directory: Path, free_bytes: int | None) -> None:
    """Take all but `free_bytes` of the mount `directory`, as another program would.

    With `None`, return what was taken.
    """
    assert directory.is_mount(), f"{directory} is not a file system of its own"
    if free_bytes is None:
        for path in directory.glob("filler*"):
            path.unlink()
        return
    path = directory / "filler"
    with path.open("ab", buffering=0) as file, suppress(OSError):
        while (excess_bytes := shutil.disk_usage(directory).free - free_bytes) > 0:
            os.posix_fallocate(file.fileno(), path.stat().st_size, min(excess_bytes, 1 << 20))


def take_reserve_file(directory: Path) -> None:
    """Leave the replica in `directory` no space at all, as if it had used up its reserve file."""
    set_free_space(directory, 0)
    # A rename frees no block, which the replica could take back.
    next(directory.rglob(RESERVE_FILE_NAME)).rename(directory / "filler-reserve")


@contextmanager
def move_to_image(directory: Path) -> Iterator[Callable[[], None]]:
    """Yield a function that discards every unsynced write under `directory`.

    Without the right to mount a loop device, that function discards nothing.
    """
    with tempfile.TemporaryDirectory(dir=directory.parents[3]) as name:
        image_path, copy_path = Path(name, "image"), Path(name, "copy")
        with image_path.open("wb") as file:
            file.truncate(IMAGE_SIZE_BYTES)
        _run_tool("mkfs.ext4", "-E", "lazy_itable_init,lazy_journal_init", image_path)
        mount_options = ("-o", "loop,noinit_itable")

        def discard_unsynced_writes() -> None:
            assert directory.is_mount(), f"{directory} is not the mount of {image_path}"
            descriptor = os.open(directory, os.O_RDONLY)
            try:
                flags = struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH)
                fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, flags)
            finally:
                os.close(descriptor)
            # An exiting worker can keep the old file system alive, so a copy is mounted.
            subprocess.run(["cp", "--sparse=always", image_path, copy_path], check=True)
            subprocess.run(["umount", "--lazy", directory], check=True)
            subprocess.run(["mount", *mount_options, copy_path, directory], check=True)

        with _move_to_mount(directory, *mount_options, image_path) as is_mounted:
            if is_mounted:
                subprocess.run(["sync", "--file-system", directory], check=True)
            yield discard_unsynced_writes if is_mounted else lambda: None
