"""Measures a data directory's free space, and holds some of it in a file for the log.

Below `refusal_bytes` a group accepts no new work, so the remaining space suffices for what it has
accepted. Another program can take that space too, but not the blocks of the reserve file, which are
released one failed log write at a time. See journal/full-disks.md.
"""

import errno
import logging
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress

from stickystats.consensus.storage.disk import DiskLevel
from stickystats.filesystem.reserved_space import get_reserved_bytes
from stickystats.runtime.config import NodeConfig

logger = logging.getLogger(__name__)

RESERVE_FILE_NAME = "reserve"
NO_SPACE_ERRORS = (errno.ENOSPC, errno.EDQUOT)
# A site logs a few hundred bytes per commit, and the coordinator a document.
RESERVE_FILE_BYTES = {"site": 4 << 20, "coordinator": 16 << 20}
BOOT_BYTES = 256 << 10  # SQLite's shared memory file, and the padding of a few log writes.
BOOT_RESERVE_BYTES = 4 * BOOT_BYTES  # The part of the reserve file that no log write gets.
BLOCK_OVERHEAD_BYTES = 8 << 10
MAX_WARNING_BYTES = 2 << 30  # Or 10% of a smaller disk.
# A site's exact free space would tell its monitoring system the row count of a new store.
REPORTED_UNIT_BYTES = 16 << 20
BOOT_RETRY_INTERVAL_S = 1.0


class DiskReserve:
    def __init__(self, config: NodeConfig) -> None:
        self._directory = config.data_directory
        self._path = config.data_directory / RESERVE_FILE_NAME
        self._total_bytes, _, self._free_bytes = shutil.disk_usage(self._directory)
        # Stores leave `reserved_bytes` free, so a publication alone never stops the releases.
        reserved_bytes = get_reserved_bytes(self._directory)
        self._refusal_bytes, self._resumption_bytes = reserved_bytes // 2, 3 * reserved_bytes // 4
        self._warning_bytes = min(MAX_WARNING_BYTES, self._total_bytes // 10)
        self._file_bytes = min(RESERVE_FILE_BYTES[config.role], reserved_bytes)
        self._level = DiskLevel.OK
        self.is_write_waiting = False  # A log write has failed, and the file has nothing to give.

    def measure_level(self) -> DiskLevel:
        """Refill the reserve file first, if the disk has space for that."""
        with suppress(OSError):  # A failing disk keeps its level, and the next write reports it.
            self._total_bytes, _, self._free_bytes = shutil.disk_usage(self._directory)
            if (level := self._compute_level()) != self._level:
                logger.warning("the disk level changed", extra={"disk_level": level.label})
                self._level = level
        return self._level

    def _compute_level(self) -> DiskLevel:
        if self.is_write_waiting:
            return DiskLevel.EXHAUSTED
        if (held_bytes := self._get_held_bytes()) < self._file_bytes:
            held_bytes = self._refill_file(held_bytes)
        if held_bytes < self._file_bytes // 2:
            return DiskLevel.CRITICAL
        threshold_bytes = self._resumption_bytes if self._level else self._refusal_bytes
        is_full = held_bytes < self._file_bytes or self._free_bytes < threshold_bytes
        return DiskLevel.FULL if is_full else DiskLevel.OK

    def _get_held_bytes(self) -> int:
        try:
            status = self._path.stat()
        except FileNotFoundError:
            return 0
        return min(status.st_size, 512 * status.st_blocks)  # A copy of the file can be sparse.

    def _refill_file(self, held_bytes: int) -> int:
        """Return the bytes that the file then holds. It leaves what was just released."""
        size_bytes = min(self._file_bytes, held_bytes + self._free_bytes - BOOT_RESERVE_BYTES)
        if size_bytes <= held_bytes:
            return held_bytes
        try:
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                os.posix_fallocate(descriptor, 0, size_bytes)
            finally:
                os.close(descriptor)
        except OSError as error:
            # If the file system cannot preallocate, the free space alone determines the level.
            return held_bytes if error.errno in NO_SPACE_ERRORS else size_bytes
        # Not from `st_blocks`: a compressing file system never allocates zeros.
        return size_bytes

    def release_for_write(self, size_bytes: int) -> bool:
        """Free space for a failed log write. Return False if none is left."""
        return self._shrink_file(size_bytes + BLOCK_OVERHEAD_BYTES, BOOT_RESERVE_BYTES)

    def release_for_boot(self) -> None:
        if self._free_bytes < BOOT_BYTES:
            self._shrink_file(BOOT_BYTES, 0)

    def _shrink_file(self, size_bytes: int, min_bytes: int) -> bool:
        if (held_bytes := self._get_held_bytes()) <= min_bytes:
            return False
        try:
            os.truncate(self._path, max(held_bytes - size_bytes, min_bytes))
        except OSError as error:  # A copy-on-write file system needs space even for this.
            if error.errno not in NO_SPACE_ERRORS:
                raise
            return False
        return True

    def can_boot(self) -> bool:
        return self._free_bytes + self._get_held_bytes() >= BOOT_BYTES

    def get_status(self) -> dict[str, object]:
        return {
            "disk_level": self._level.label,
            "disk_free_bytes": self._free_bytes - self._free_bytes % REPORTED_UNIT_BYTES,
            "disk_size_bytes": self._total_bytes,
        }

    def list_problems(self) -> Iterator[str]:
        """The texts have no measurement, because each distinct one is logged."""
        remedy = f"until {-(-(self._resumption_bytes + self._file_bytes) >> 20)} MiB are free"
        if self._level == DiskLevel.EXHAUSTED:
            yield f"its disk has no space left, so it stores nothing; free space {remedy}"
        elif self._level:
            yield f"its disk is full; free space {remedy}"
        elif self._free_bytes < self._warning_bytes:
            yield (
                f"its disk has less than {self._warning_bytes >> 20} MiB free; new releases need "
                f"{self._refusal_bytes >> 20} MiB on a majority of its group"
            )


def lacks_boot_space(config: NodeConfig) -> bool:
    """Return False if the data directory is missing or unreadable, which a boot reports."""
    try:
        return not DiskReserve(config).can_boot()
    except OSError:
        return False


def wait_for_boot_space(config: NodeConfig) -> None:
    time.sleep(BOOT_RETRY_INTERVAL_S)
    while lacks_boot_space(config):
        time.sleep(BOOT_RETRY_INTERVAL_S)
