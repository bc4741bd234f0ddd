"""Log segments as files."""

import errno
import os
import random
import re
import sys
import threading
import time
from pathlib import Path

from stickystats.consensus.errors import DamagedState
from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.runtime._log_writer import LogWriter
from stickystats.runtime.files import read_with_retry

SEGMENT_SUFFIX = ".log"
# A write into zero-filled blocks changes no metadata, so its sync needs no journal commit.
# Every site's log grows by the same entries. With one padding size, all would extend their segments
# during the same release.
PADDING_RANGE_BYTES = (16 * 1024, 64 * 1024)
MEDIA_ERRORS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents durably, readable by the owner alone."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_path(directory.parent)


def set_aside_file(path: Path, damaged_directory: Path) -> None:
    """Prefix the name with the time in nanoseconds, which increases even if the clock does not."""
    create_directory(damaged_directory)
    previous_ns = max(map(_get_move_time_ns, list_set_aside_files(damaged_directory)), default=0)
    path.rename(damaged_directory / f"{max(time.time_ns(), previous_ns + 1)}-{path.name}")
    sync_path(damaged_directory)
    sync_path(path.parent)


def list_set_aside_files(damaged_directory: Path) -> list[Path]:
    """Return the files in the order in which they were set aside."""
    paths = [path for path in damaged_directory.iterdir() if re.match(r"\d+-", path.name)]
    return sorted(paths, key=lambda path: (_get_move_time_ns(path), path.name))


def _get_move_time_ns(path: Path) -> int:
    return int(path.name.partition("-")[0])


def _get_name(number: int) -> str:
    return f"{number:012}{SEGMENT_SUFFIX}"


class SegmentFiles:
    """Implements `consensus.storage.disk.Segments`."""

    def __init__(self, directory: Path, damaged_directory: Path) -> None:
        create_directory(directory)
        self._directory = directory
        self._damaged_directory = damaged_directory
        self._number: int | None = None
        self._size_bytes = 0  # Of segment `_number`, with its padding.
        self._last_write = ("", 0, b"")
        self._directory_descriptor = os.open(directory, os.O_RDONLY)
        self.completion_descriptor = os.eventfd(0)  # Readable once `finish_write` would not block.
        self._writer = LogWriter(self._directory_descriptor, self.completion_descriptor)
        self._thread = threading.Thread(target=self._writer.serve_writes, name="log", daemon=True)
        self._thread.start()

    def _get_path(self, number: int) -> Path:
        return self._directory / _get_name(number)

    def list_numbers(self) -> list[int]:
        paths = (path for path in self._directory.iterdir() if path.suffix == SEGMENT_SUFFIX)
        return sorted(int(path.stem) for path in paths if path.stem.isdecimal())

    def read(self, number: int) -> bytes:
        path = self._get_path(number)
        evict_cached_pages(path, syncs_first=True)
        try:
            return read_with_retry(path)
        except OSError as error:
            if error.errno in MEDIA_ERRORS:
                raise DamagedState(f"cannot read {path}: {error}") from error
            raise

    def start_write(self, number: int, offset: int, data: bytes) -> None:
        """Begin a `write` without blocking. `finish_write` must follow before the next one."""
        if number != self._number or offset + len(data) > self._size_bytes:
            data += bytes(random.randint(*PADDING_RANGE_BYTES))
            self._number, self._size_bytes = number, offset + len(data)
        self._last_write = (_get_name(number), offset, data)
        self.repeat_write()

    def repeat_write(self) -> None:
        """Begin the last write again, whole: a failed sync marks its unwritten pages as clean."""
        self._writer.start_write(*self._last_write)

    def get_write_size_bytes(self) -> int:
        return len(self._last_write[2])

    def finish_write(self) -> None:
        counter = os.read(self.completion_descriptor, 8)  # `os.eventfd_read` fails after a signal.
        if error_number := int.from_bytes(counter, sys.byteorder) - 1:
            raise OSError(error_number, os.strerror(error_number), str(self._directory))

    def write(self, number: int, offset: int, data: bytes) -> None:
        self.start_write(number, offset, data)
        self.finish_write()

    def truncate(self, number: int, size_bytes: int) -> None:
        os.truncate(self._get_path(number), size_bytes)
        sync_path(self._get_path(number))
        self._number = None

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
        self._writer.stop_serving()
        self._thread.join()
        os.close(self._directory_descriptor)
        os.close(self.completion_descriptor)
