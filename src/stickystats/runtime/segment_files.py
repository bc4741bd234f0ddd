"""Log segments as files."""

import os
import random
import time
from pathlib import Path

from stickystats.store.manifest import sync_path

SEGMENT_SUFFIX = ".log"
# A write into zero-filled blocks changes no metadata, so its sync needs no journal commit.
# Every site's log grows by the same entries. With one padding size, all would extend their segments
# during the same release.
PADDING_RANGE_BYTES = (16 * 1024, 64 * 1024)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents durably, readable by the owner alone."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_path(directory.parent)


def set_aside_file(path: Path, damaged_directory: Path) -> None:
    create_directory(damaged_directory)
    path.rename(damaged_directory / f"{time.time_ns()}-{path.name}")
    sync_path(damaged_directory)
    sync_path(path.parent)


class SegmentFiles:
    """Implements `consensus.disk.Segments`."""

    def __init__(self, directory: Path, damaged_directory: Path) -> None:
        create_directory(directory)
        self._directory = directory
        self._damaged_directory = damaged_directory
        self._number: int | None = None
        self._descriptor = -1
        self._size_bytes = 0

    def _get_path(self, number: int) -> Path:
        return self._directory / f"{number:012}{SEGMENT_SUFFIX}"

    def list_numbers(self) -> list[int]:
        paths = self._directory.glob(f"*{SEGMENT_SUFFIX}")
        return sorted(int(path.stem) for path in paths if path.stem.isdecimal())

    def read(self, number: int) -> bytes:
        with self._get_path(number).open("rb") as file:
            os.fsync(file.fileno())
            return file.read()

    def _open_segment(self, number: int) -> None:
        if number != self._number:
            self.close()
            self._descriptor = os.open(self._get_path(number), os.O_WRONLY | os.O_CREAT, 0o600)
            self._number = number
            self._size_bytes = os.fstat(self._descriptor).st_size
            sync_path(self._directory)

    def write(self, number: int, offset: int, data: bytes) -> None:
        self._open_segment(number)
        if offset + len(data) > self._size_bytes:
            data += bytes(random.randint(*PADDING_RANGE_BYTES))
            self._size_bytes = offset + len(data)
        remaining = memoryview(data)
        while remaining:
            written_bytes = os.pwrite(self._descriptor, remaining, offset)
            remaining, offset = remaining[written_bytes:], offset + written_bytes
        os.fdatasync(self._descriptor)

    def truncate(self, number: int, size_bytes: int) -> None:
        self._open_segment(number)
        os.ftruncate(self._descriptor, size_bytes)
        os.fsync(self._descriptor)
        self._size_bytes = size_bytes

    def delete(self, number: int) -> None:
        self._get_path(number).unlink()
        sync_path(self._directory)

    def save_copy(self, number: int) -> None:
        path = self._get_path(number).with_suffix(".torn")
        with path.open("wb") as file:
            file.write(self.read(number))
            file.flush()
            os.fsync(file.fileno())
        set_aside_file(path, self._damaged_directory)

    def set_aside(self, number: int) -> None:
        set_aside_file(self._get_path(number), self._damaged_directory)

    def close(self) -> None:
        if self._number is not None:
            os.close(self._descriptor)
            self._number = None
