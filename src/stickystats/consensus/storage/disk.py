"""The storage that a replica needs, and the jobs through which it uses that storage.

After boot, a replica leaves whatever syncs to its host: a `SegmentWrite` for the log, and a
`DiskJob` for the rest. Point reads of the database and writes of the witness are fast, and happen
on the host's thread.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, Protocol

import msgspec

from stickystats.consensus.messages import Checkpoint, Row

ORDINAL_BITS = 24
MAX_KEY_BYTES = 1024
PAST_ALL_KEYS = b"\xff" * (MAX_KEY_BYTES + 1)

SegmentWrite = tuple[int, int, bytes]  # The arguments of `Segments.write`.


def get_first_revision(index: int) -> int:
    """Return the revision of the first record that the entry at `index` writes."""
    return index << ORDINAL_BITS


class DiskLevel(IntEnum):
    """How short of space a replica is. Only `OK` is false."""

    OK = 0
    FULL = 1  # The remaining space is for work that has been accepted.
    CRITICAL = 2  # Less than half of the reserve file is left.
    EXHAUSTED = 3  # A log write waits for space.

    @property
    def label(self) -> str:
        return self.name.lower()


class NoSpace(OSError):
    """A write of the database was rolled back for lack of space, and can be repeated."""


class DiskJob(msgspec.Struct):
    """The host calls `run` on any thread, then `complete(result)` on its own thread.

    A replica has at most one job in flight. An exception from `run` is fatal.
    """

    run: Callable[[], Any]
    complete: Callable[[Any], None]


class Segments(Protocol):
    """Numbered append-only files. Every change is durable when its call returns."""

    def list_numbers(self) -> list[int]:
        """Return the segment numbers in ascending order."""

    def read(self, number: int) -> bytes:
        """Sync a segment and return what the device holds. Zero bytes may follow what was written.

        Raises `DamagedState` if the device cannot read it.
        """

    def write(self, number: int, offset: int, data: bytes) -> None:
        """Append `data` at `offset`. Offset 0 creates the segment."""

    def truncate(self, number: int, size_bytes: int) -> None: ...

    def delete(self, number: int) -> None:
        """May run during a `write` to a later segment."""

    def save_copy(self, number: int) -> None:
        """Keep a copy of a segment's bytes for the operator."""

    def set_aside(self, number: int) -> None:
        """Remove a segment from the log but keep its bytes for the operator."""


class Witness(Protocol):
    """A small file that survives a process restart, but neither a reboot nor a restore."""

    def read(self) -> bytes | None: ...

    def write(self, data: bytes) -> None: ...


class Database(Protocol):
    """The last checkpoint and its records.

    Any call raises `DamagedState` on corruption, and a write raises `NoSpace` on a full disk.
    """

    def open(self) -> Checkpoint | None: ...

    def mark_damaged(self) -> None:
        """Make `open` raise `DamagedState` until `set_aside` is called."""

    def set_aside(self) -> None:
        """Keep the files for the operator. The next `open` creates an empty database."""

    def get(self, key: bytes) -> bytes | None: ...

    def scan(self, prefix: bytes, start: bytes) -> Iterator[tuple[bytes, bytes]]: ...

    def set_pinned(self, is_pinned: bool) -> None:
        """While pinned, `get` and `scan` do not see `install_checkpoint`."""

    def write_checkpoint(self, checkpoint: Checkpoint, rows: Sequence[Row]) -> None:
        """Atomically store `checkpoint` and `rows`, and discard the staged rows."""

    def read_chunk(
        self, first_revision: int, max_bytes: int
    ) -> tuple[list[Row], Checkpoint | None]:
        """Return rows from `first_revision` on, and the checkpoint if no row follows them."""

    def stage_rows(self, first_revision: int, rows: Sequence[Row]) -> None:
        """Replace the staged rows from `first_revision` on. Staged rows are invisible."""

    def install_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Atomically store `checkpoint` and make the staged rows visible."""


@dataclass(frozen=True, slots=True)
class Disk:
    segments: Segments
    database: Database
    witness: Witness
    measure_level: Callable[[], DiskLevel]
