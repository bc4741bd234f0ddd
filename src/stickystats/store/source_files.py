"""Source files: recording their digests and detecting drift."""

import errno
import hashlib
import os
import stat
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.protocol.source_file import SourceFile, SourceState
from stickystats.protocol.source_report import SourceReport
from stickystats.store.mounts import MountTable
from stickystats.store.parallel import map_in_order
from stickystats.store.source_listing import (
    find_new_file,
    list_data_files,
    list_other_entries,
    list_skipped_file_ids,
    remove_parent_references,
)
from stickystats.store.timestamps import has_reliable_timestamps

AUDIT_CORE_SHARE = 0.002  # Spent on hashing files that look unchanged.
# A write sets the timestamps when it begins, and a reader cannot wait for one with O_DIRECT.
MAX_DIRECT_WRITE_NS = 60 * 10**9
_READ_SIZE_BYTES = 1 << 18
_HASH_THREAD_COUNT = 4

StatSignature = tuple[int, int, int, int, int]
VerifiedFiles = dict[str, tuple[bytes, StatSignature]]  # By path: a digest, and when it held.


def hash_file(path: Path, on_progress: Callable[[], None] = lambda: None) -> bytes:
    digest, buffer = hashlib.sha256(), memoryview(bytearray(_READ_SIZE_BYTES))
    with path.open("rb") as file:
        while size_bytes := file.readinto(buffer):
            digest.update(buffer[:size_bytes])
            on_progress()
    return digest.digest()


def get_stat_signature(status: os.stat_result) -> StatSignature:
    """Return the fields that any write or replacement changes; ctime cannot be set back."""
    return (status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def describe_sources(paths: Iterable[Path], patterns: Iterable[str] = ()) -> list[SourceFile]:
    """Hash every data file. Symbolic links stay unresolved, so retargeting one is drift.

    `patterns` are absolute glob patterns, whose present matches must be among `paths`.
    """
    absolute_paths = [Path(remove_parent_references(str(Path(it).absolute()))) for it in paths]
    patterns = map(remove_parent_references, patterns)
    data_files = dict.fromkeys(list_data_files(absolute_paths))
    files = list(map_in_order(_describe_file, data_files, _HASH_THREAD_COUNT))
    for path in filter(Path.is_dir, absolute_paths):
        file_ids = list_skipped_file_ids(path)
        files.append(SourceFile(str(path), 0, b"", True, "complete", file_ids))
    return files + [SourceFile(pattern, 0, b"", True, "pattern") for pattern in patterns]


def _describe_file(path: Path) -> SourceFile:
    return SourceFile(str(path), path.stat().st_size, hash_file(path))


class FileMonitor:
    """Compares one file with an expected digest, and hashes again only when `stat` changes."""

    def __init__(
        self,
        path: Path,
        size_bytes: int,
        digest: bytes,
        verified_signature: StatSignature | None = None,
        on_hash: Callable[[], None] = lambda: None,
        compute_digest: Callable[[], bytes] | None = None,
    ) -> None:
        """`compute_digest` replaces `hash_file`."""
        self._compute_digest = compute_digest
        self.path = path
        self.digest = digest
        self._size_bytes = size_bytes
        self._on_hash = on_hash
        self._lock = threading.Lock()
        self._signature = verified_signature
        self._is_changed = False
        self._has_reliable_timestamps: bool | None = None
        self._last_signature = verified_signature
        self._may_have_direct_write = False  # One may have outlasted the latest hash.
        self.version = 0  # Increases whenever a check finds the file written or replaced.

    def has_changed(self, is_strict: bool = False) -> bool:
        """Raises OSError if the file cannot be read.

        With `is_strict`, a file whose timestamps can miss a write is always hashed.
        """
        with self._lock:
            status = os.stat(self.path)
            signature = get_stat_signature(status)
            if signature != self._last_signature:
                self.version += 1
                self._may_have_direct_write = self._last_signature is not None
            self._last_signature = signature
            if status.st_size != self._size_bytes:
                return True
            if signature != self._signature or (is_strict and self._may_have_direct_write):
                self._signature = self._has_reliable_timestamps = None
                self._on_hash()
                age_ns = abs(time.time_ns() - status.st_ctime_ns)
                is_recent = age_ns < _get_tick_ns(status)
                self._may_have_direct_write &= age_ns < MAX_DIRECT_WRITE_NS
                is_clean = _write_back_pages(self.path)
                self._is_changed = self._differs_from_digest(self._on_hash)
                if get_stat_signature(self.path.stat()) != signature:
                    self._is_changed = self._differs_from_digest(self._on_hash)
                elif is_clean and not is_recent:
                    self._signature = signature
            elif is_strict and not self._has_reliable_timestamps:
                self._hash_if_unreliable()
            return self._is_changed

    def _differs_from_digest(self, on_progress: Callable[[], None] = lambda: None) -> bool:
        if self._compute_digest is not None:
            return self._compute_digest() != self.digest
        return hash_file(self.path, on_progress) != self.digest

    def _hash_if_unreliable(self) -> None:
        with self.path.open("rb") as file:
            self._has_reliable_timestamps = has_reliable_timestamps(file.fileno())
        if not self._has_reliable_timestamps:
            evict_cached_pages(self.path)  # NFS validates its cache by timestamps too.
            self._is_changed = self._differs_from_digest(self._on_hash)

    def audit_content(self) -> None:
        """Hash the file without blocking checks, and drop a cached result that it contradicts."""
        if self._signature is not None and self._differs_from_digest() != self._is_changed:
            with self._lock:
                self._signature = None

    def get_verified_signature(self) -> StatSignature | None:
        """Return a signature with which the file certainly has the digest, if one is known."""
        with self._lock:
            return None if self._is_changed or self._may_have_direct_write else self._signature


class DirectoryMonitor:
    """Looks for a new data file, and lists a directory again only when `stat` shows a change."""

    def __init__(
        self, record: SourceFile, known_paths: set[Path], own_sources: dict[Path, SourceFile]
    ) -> None:
        self._record = record
        self._known_paths = known_paths
        self._own_sources = own_sources
        self._signatures: list[tuple[Path, StatSignature]] = []  # From a listing with no new file.
        self.new_file: Path | None = None  # From the latest listing.

    def has_changed(self) -> bool:
        """Raises OSError if the directory cannot be read."""
        with suppress(OSError):
            signatures = self._signatures
            if signatures and all(
                get_stat_signature(os.stat(path)) == signature for path, signature in signatures
            ):
                return False
        self._signatures, signatures = [], self._read_signatures()
        self.new_file = None
        if self._record.listing != "pattern" and stat.S_ISREG(os.stat(self._record.path).st_mode):
            return True  # A file has replaced the directory.
        if new_file := find_new_file(self._record, self._known_paths, self._own_sources):
            self.new_file = new_file
            return True
        self._signatures = signatures
        return False

    def clear_cache(self) -> None:
        self._signatures = []

    def _read_signatures(self) -> list[tuple[Path, StatSignature]]:
        """Return nothing if the result of the next listing must not be cached."""
        start_ns = time.time_ns()
        with suppress(OSError):
            if self._record.listing == "pattern" or not os.major(os.stat(self._record.path).st_dev):
                return []
            paths = list_other_entries(Path(self._record.path), self._known_paths)
            statuses = {path: path.stat() for path in paths}
            if all(
                # Only a block device has a major number. Other file systems, such as a mounted
                # bucket, may keep a directory's timestamps fixed.
                os.major(status.st_dev) and status.st_ctime_ns < start_ns - _get_tick_ns(status)
                for status in statuses.values()
            ):
                return [(path, get_stat_signature(status)) for path, status in statuses.items()]
        return []


class SourceMonitor:
    """Detects drift in a snapshot's sources. Thread-safe.

    The first check hashes every file that `verified_files` does not list with its present
    signature. `on_hash` is called before a check hashes a file.
    """

    def __init__(
        self,
        files: Sequence[SourceFile],
        verified_files: VerifiedFiles | None = None,
        on_hash: Callable[[], None] = lambda: None,
    ) -> None:
        self._files = files
        self._monitors: dict[str, FileMonitor] = {}
        for file in files:
            if not file.is_directory:
                digest, signature = (verified_files or {}).get(file.path, (None, None))
                signature = signature if digest == file.digest else None
                self._monitors[file.path] = FileMonitor(
                    Path(file.path), file.size_bytes, file.digest, signature, on_hash
                )
        paths = {monitor.path for monitor in self._monitors.values()}
        sources_by_directory: dict[str, dict[Path, SourceFile]] = defaultdict(dict)
        for file in files:
            if not file.is_directory:
                for parent in (path := Path(file.path)).parents:
                    sources_by_directory[str(parent)][path] = file
        self._directories = {
            file: DirectoryMonitor(file, paths, sources_by_directory[file.path])
            for file in files
            if file.is_directory
        }
        self._next_audit_s: float | None = None
        self._report = SourceReport("", b"")
        self._report_version = 0  # The sum of the file monitors' versions for `_report`.

    def read_report(self, is_strict: bool = True) -> SourceReport:
        """Return a report without a `host`. `is_strict` is as in `FileMonitor.has_changed`."""
        start_s = time.thread_time() if self._next_audit_s is None else None
        errors: list[str] = []
        states = bytes(self._read_state(file, is_strict, errors) for file in self._files)
        report, version = self._report, sum(it.version for it in self._monitors.values())
        is_outdated = (states, version) != (report.states, self._report_version)
        if is_outdated or not report.has_all_sources():
            report = self._confirm_presence(self._create_report(states, "".join(errors[:1])))
            self._report, self._report_version = report, version
        if start_s is not None:
            self._schedule_audit(start_s)
        return report

    def check(self) -> bool | None:
        """Return True if changed, False if all present and unchanged, None if undetermined."""
        states = self.read_report().states
        if SourceState.CHANGED in states:
            return True
        return None if SourceState.UNREADABLE in states or SourceState.ABSENT in states else False

    def audit_files(self) -> VerifiedFiles:
        """Hash the files again when that is due, and return those that are known to be unchanged.

        This finds damage by the device, and without a request a write that changed no timestamp.
        """
        if self._next_audit_s is not None and time.monotonic() >= self._next_audit_s:
            start_s = time.thread_time()
            for monitor in self._monitors.values():
                with suppress(OSError):  # The next check reports an unreadable file.
                    monitor.audit_content()
            for directory in self._directories.values():
                directory.clear_cache()
            self._schedule_audit(start_s)
        return {
            path: (monitor.digest, signature)
            for path, monitor in self._monitors.items()
            if (signature := monitor.get_verified_signature())
        }

    def _schedule_audit(self, start_thread_time_s: float) -> None:
        cpu_time_s = time.thread_time() - start_thread_time_s
        self._next_audit_s = time.monotonic() + cpu_time_s / AUDIT_CORE_SHARE

    def _confirm_presence(self, report: SourceReport) -> SourceReport:
        """Fail the check of each file that appeared or disappeared before the mounts were read."""
        states, error = bytearray(report.states), report.error
        for index, file in enumerate(self._files):
            is_absent = states[index] == SourceState.ABSENT
            has_passed = is_absent or states[index] == SourceState.UNCHANGED
            if has_passed and os.path.exists(file.path) == is_absent:
                states[index] = SourceState.UNREADABLE
                error = f"{file.path} appeared or disappeared during the check"
        return replace(report, states=bytes(states), error=error)

    def _create_report(self, states: bytes, error: str) -> SourceReport:
        table, paths = MountTable(), [it.path for it in self._monitors.values()]
        mount_points = table.list_crossed_mount_points(paths)
        paths += [Path(it.path) for it in self._directories]
        # A new file can be on a mount of this host alone, below a shared directory.
        new_files = [it.new_file for it in self._directories.values() if it.new_file]
        return SourceReport(
            "",
            states,
            table.compute_copy_id(paths, new_files),
            error,
            mount_points,
            {path: table.read_volume_id(path) for path in mount_points},
            table.mount_points if SourceState.ABSENT in states else (),
        )

    def _read_state(self, file: SourceFile, is_strict: bool, errors: list[str]) -> SourceState:
        try:
            if not file.is_directory:
                is_changed = self._monitors[file.path].has_changed(is_strict)
                return SourceState.CHANGED if is_changed else SourceState.UNCHANGED
            is_changed = self._directories[file].has_changed()
            return SourceState.CHANGED if is_changed else SourceState.NO_NEW_FILE
        except OSError as error:
            path = Path(error.filename or file.path)
            if isinstance(error, FileNotFoundError | NotADirectoryError) and path == Path(
                file.path
            ):
                return SourceState.NO_NEW_FILE if file.is_directory else SourceState.ABSENT
            name = os.fsencode(path).decode(errors="backslashreplace")
            errors.append(f"cannot read {name}: {error.strerror}")
            return SourceState.UNREADABLE


def _get_tick_ns(status: os.stat_result) -> int:
    """A second write within this time can leave the signature equal, so no result is cached."""
    return 20_000_000 if status.st_ctime_ns % 1_000_000_000 else 2_000_000_000


def _write_back_pages(path: Path) -> bool:
    """Return whether all pages are clean. Only then does a mapped write update the timestamps."""
    with path.open("rb") as file:
        # This waits for the inode lock of a buffered write in progress. On XFS, a read does.
        with suppress(OSError):  # The file is empty, or its file system has no SEEK_DATA.
            os.lseek(file.fileno(), 0, os.SEEK_DATA)
        try:
            os.fdatasync(file.fileno())
        except OSError as error:
            return error.errno in (errno.EINVAL, errno.EROFS, errno.ENOTSUP)  # It has no sync.
    return True
