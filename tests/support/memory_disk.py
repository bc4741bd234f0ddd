"""An in-memory disk for `Replica`, with the faults of a real one.

Boot a replica with `disk.open()`. Set `fail_after` to interrupt a later operation. Between boots,
call `lose_power`, `corrupt_log`, `corrupt_database`, or `restore` with a `copy_files()` result
(an old disk) or with `Files()` (an empty one).
"""

import errno
from dataclasses import dataclass, field, replace

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.storage.disk import Disk, DiskLevel, NoSpace, get_first_revision


class SimulatedCrash(BaseException):
    """The process died inside a disk operation."""


@dataclass
class Files:
    """The contents of a data directory."""

    segments: dict = field(default_factory=dict)  # number -> bytes
    synced_sizes: dict = field(default_factory=dict)  # only for segments with unsynced bytes
    checkpoint: object = None
    rows: dict = field(default_factory=dict)  # key -> Row; replaced, never mutated
    staged_rows: tuple = ()
    is_marked_damaged: bool = False
    corrupt_keys: frozenset = frozenset()

    def copy(self):
        return replace(self, segments=dict(self.segments), synced_sizes=dict(self.synced_sizes))


class MemoryDisk:
    def __init__(self, random):
        self.random = random
        self.files = Files()
        self.witness = None
        self.set_aside_count = 0
        self.fail_after = None  # the number of writes that succeed before one is interrupted
        self.on_unsynced_write = None  # if set, the next log write calls it and crashes unsynced
        self.failure = SimulatedCrash  # or `OSError`, for a failed write or sync
        # From `CRITICAL` on, the database has no space. At `EXHAUSTED`, the log has none either.
        self.level = DiskLevel.OK

    def open(self):
        return Disk(
            MemorySegments(self), MemoryDatabase(self), MemoryWitness(self), lambda: self.level
        )

    def copy_files(self):
        return self.files.copy()

    def restore(self, files):
        self.files = files.copy()

    def lose_power(self):
        """Drop the witness, and tear or drop each unsynced write."""
        self.witness = None
        files = self.files
        for number, synced_size in files.synced_sizes.items():
            data = files.segments[number]
            start, end = sorted(self.random.randint(synced_size, len(data)) for _ in range(2))
            tail = self.random.choice([b"", bytes(end - start) + data[end:]])
            files.segments[number] = data[:start] + tail
        files.synced_sizes = {}

    def corrupt_log(self):
        """Flip one random bit of the log."""
        segments = self.files.segments
        if numbers := [number for number in segments if segments[number]]:
            number = self.random.choice(numbers)
            data = bytearray(segments[number])
            data[self.random.randrange(len(data))] ^= 1 << self.random.randrange(8)
            segments[number] = bytes(data)

    def corrupt_database(self):
        """Corrupt one record, which is noticed when it is read, or else the checkpoint."""
        files = self.files
        if files.rows and self.random.random() < 0.5:
            files.corrupt_keys |= {self.random.choice(list(files.rows))}
        else:
            files.is_marked_damaged = True

    def check_space(self, failing_level):
        if self.level >= failing_level:
            raise NoSpace(errno.ENOSPC, "simulated full disk")

    def perform_write(self, write, interrupted_write=None):
        """Run `write`. If interrupted, it has no effect, its full effect or a partial one."""
        if self.fail_after is None or self.fail_after > 0:
            if self.fail_after is not None:
                self.fail_after -= 1
            write()
            return
        self.fail_after = None
        self.random.choice([lambda: None, write, interrupted_write or write])()
        raise self.failure(errno.EIO, "simulated disk failure")


class MemorySegments:
    def __init__(self, disk):
        self._disk = disk
        self._files = disk.files

    def list_numbers(self):
        return sorted(self._files.segments)

    def read(self, number):
        self._files.synced_sizes.pop(number, None)
        return self._files.segments[number]

    def write(self, number, offset, data):
        segments = self._files.segments
        previous = segments.get(number, b"")
        assert len(previous) == offset
        self._disk.check_space(DiskLevel.EXHAUSTED)

        def write_unsynced():
            size_bytes = self._disk.random.choice(
                [len(data), self._disk.random.randrange(len(data))]
            )
            segments[number] = previous + data[:size_bytes]
            self._files.synced_sizes[number] = offset

        callback, self._disk.on_unsynced_write = self._disk.on_unsynced_write, None
        if callback is not None:
            write_unsynced()
            callback()
            raise SimulatedCrash
        self._disk.perform_write(lambda: segments.update({number: previous + data}), write_unsynced)

    def truncate(self, number, size_bytes):
        segments = self._files.segments
        self._disk.perform_write(lambda: segments.update({number: segments[number][:size_bytes]}))

    def delete(self, number):
        self._disk.perform_write(lambda: self._files.segments.pop(number))

    def save_copy(self, number):
        self._disk.perform_write(lambda: None)

    def set_aside(self, number):
        self._disk.set_aside_count += 1
        self.delete(number)


class MemoryWitness:
    def __init__(self, disk):
        self._disk = disk

    def read(self):
        return self._disk.witness

    def write(self, data):
        self._disk.perform_write(lambda: setattr(self._disk, "witness", data))


class MemoryDatabase:
    def __init__(self, disk):
        self._disk = disk
        self._files = disk.files
        self._pinned_rows = None

    def open(self):
        if self._files.is_marked_damaged:
            raise DamagedState("the database is damaged")
        return self._files.checkpoint

    def mark_damaged(self):
        self._files.is_marked_damaged = True

    def _update_files(self, **fields):
        self._disk.perform_write(lambda: vars(self._files).update(fields))

    def set_aside(self):
        self._disk.set_aside_count += 1
        self._update_files(
            checkpoint=None,
            rows={},
            staged_rows=(),
            is_marked_damaged=False,
            corrupt_keys=frozenset(),
        )

    def _get_visible_rows(self):
        return self._files.rows if self._pinned_rows is None else self._pinned_rows

    def _verify_row(self, row):
        if row.key in self._files.corrupt_keys:
            raise DamagedState(f"record {row.key!r} is damaged")
        return row

    def get(self, key):
        row = self._get_visible_rows().get(key)
        return row and self._verify_row(row).value

    def scan(self, prefix, start):
        rows = self._get_visible_rows()
        for key in sorted(key for key in rows if key.startswith(prefix) and key >= prefix + start):
            yield key, self._verify_row(rows[key]).value

    def set_pinned(self, is_pinned):
        self._pinned_rows = self._files.rows if is_pinned else None

    def write_checkpoint(self, checkpoint, rows):
        self._disk.check_space(DiskLevel.CRITICAL)
        merged_rows = self._files.rows | {row.key: row for row in rows}
        self._update_files(checkpoint=checkpoint, rows=merged_rows, staged_rows=())

    def read_chunk(self, first_revision, max_bytes):
        chunk = []
        for row in sorted(self._files.rows.values(), key=lambda row: row.revision):
            if row.revision >= first_revision:
                chunk.append(self._verify_row(row))
                max_bytes -= len(row.key) + len(row.value)
                if max_bytes <= 0:
                    return chunk, None
        return chunk, self._files.checkpoint

    def stage_rows(self, first_revision, rows):
        self._disk.check_space(DiskLevel.CRITICAL)
        files = self._files
        assert not files.checkpoint or first_revision >= get_first_revision(
            files.checkpoint.index + 1
        )
        kept_rows = [row for row in files.staged_rows if row.revision < first_revision]
        self._update_files(staged_rows=(*kept_rows, *rows))

    def install_checkpoint(self, checkpoint):
        self.write_checkpoint(checkpoint, self._files.staged_rows)
