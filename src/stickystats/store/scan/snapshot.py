"""Opening a store and evaluating statistics on it."""

import mmap
import os
import random
import threading
import time
import weakref
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import TypeVar

import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from stickystats.privacy.amounts import Cost
from stickystats.query.canonical.predicate import HasCode
from stickystats.query.events.planning.vectors import list_domains
from stickystats.query.schema.code_systems import CodeSystem
from stickystats.query.schema.model import MAX_ROW_CODES, Column, Schema
from stickystats.query.schema.units import MAX_MAGNITUDE
from stickystats.query.statistics.binding import BoundRelease
from stickystats.query.statistics.model import Statistic, check_statistic
from stickystats.store.build.output import Array
from stickystats.store.events.delay import get_patient_load_time_s
from stickystats.store.events.evaluation import (
    BlockScanner,
    EventEvaluation,
    ScanOptions,
    sample_range_count,
)
from stickystats.store.events.plan import EventPlan, plan_release
from stickystats.store.events.stopping import ScanStopper
from stickystats.store.events.streaming import TableStream, select_streamed_tables
from stickystats.store.events.tables import EventTables
from stickystats.store.events.threads import ThreadAllocator
from stickystats.store.layout import Layout, count_chunks, read_layout, read_vocabulary
from stickystats.store.manifest import (
    DamagedStore,
    FilePart,
    Manifest,
    MigrationPending,
    StoreMonitor,
    read_manifest,
)
from stickystats.store.scan import _scan
from stickystats.store.scan.delay import sample_delay_s
from stickystats.store.scan.planner import MAX_ZONED_WORK, Planner, Program
from stickystats.store.scan.splitting import Output, ReleaseRate, choose_thread_count, sum_outputs
from stickystats.store.scan.undotted_codes import (
    iterate_undotted_systems,
    misses_codes,
    sample_threshold,
)
from stickystats.store.source_files import StatSignature, get_stat_signature
from stickystats.store.table_cache import Segment, TableCache
from stickystats.store.verified_file import allocate_content

KERNEL_NAME = _scan.get_kernel_names()[0]
_DELAY_S_PER_WORK = 20e-9  # The mean. One chunk takes up to 6 ns per unit of work.
# The most that one row was measured to add: 61 us with 2,000 codes, and 0.73 ms with 100,000.
_BASE_CODES_TIME_S = 48e-6
_TIME_S_PER_CODE = 6.85e-9

_Result = TypeVar("_Result")

_random = random.SystemRandom()


@dataclass
class _MappedFile:
    """A verified copy of the file in anonymous memory. Freed when the last scan of it ends."""

    base: Segment
    tables: dict[str, Segment]  # Each is valid in `mapping` only while it is pinned.
    layout: Layout
    planner: Planner
    events: EventTables
    version: int | None  # None until the whole file is verified.
    descriptor: int  # Of the same inode.
    signature: StatSignature | None = None  # At which the file, or its loaded parts, were intact.

    def __post_init__(self) -> None:
        weakref.finalize(self, os.close, self.descriptor)

    @property
    def mapping(self) -> mmap.mmap:
        return self.base.content

    def has_signature(self, signature: StatSignature | None) -> bool:
        """Writing, unlinking or replacing the file changes it. This needs no path lookup."""
        try:
            return get_stat_signature(os.fstat(self.descriptor)) == signature
        except OSError:
            return False

    def accept_version(self, version: int | None) -> bool:
        """Return whether this is a copy of `version`. An unchanged file gets its first one."""
        if self.version is None and version is not None and self.has_signature(self.signature):
            self.version, self.signature = version, None
        return version in (None, self.version)


class Store:
    """An immutable snapshot. Thread-safe. Only a long scan uses threads besides its caller's."""

    def __init__(
        self, directory: Path, manifest: Manifest, cache: TableCache | None = None
    ) -> None:
        self.directory = directory
        self.manifest = manifest
        self.fingerprint = manifest.fingerprint
        self._monitor = StoreMonitor(directory, manifest)
        (self._file_name,) = manifest.files
        self._cache = cache or TableCache()
        self._lock = threading.Lock()
        self._file: _MappedFile | None = None
        self._release_rate = ReleaseRate()
        self._equal_schema = manifest.schema  # Saves comparing a caller's schema again.
        self._undotted_systems: dict[tuple[bytes, str], list[CodeSystem]] = {}

    @property
    def is_loaded(self) -> bool:
        return self._file is not None

    def verify(self) -> None:
        """Raise DamagedStore unless every file matches its checksum. Cheap if none changed."""
        self._monitor.verify_files()

    def load(self) -> None:
        """Load the file as far as it fits, so that the first scan need not. Cheap when repeated."""
        file = self._map_file(self._monitor.verify_files())
        self._cache.preload_tables(list(file.tables.values()))

    def evaluate(self, statistics: Sequence[Statistic]) -> list[npt.NDArray[np.int64]]:
        """Return each statistic's true values, from one pass, without the delay for codes.

        Raises InvalidRequest if one does not fit the snapshot's schema, and DamagedStore.
        """
        return self.evaluate_batch([statistics], hides_row_codes=False)[0]

    def evaluate_batch(
        self,
        releases: Sequence[Sequence[Statistic]],
        checked_schema: Schema | None = None,
        hides_row_codes: bool = True,
    ) -> list[list[npt.NDArray[np.int64]]]:
        """As `evaluate`, in one pass for `releases`, which are known to fit `checked_schema`."""
        if checked_schema is self._equal_schema or checked_schema == self.manifest.schema:
            self._equal_schema = checked_schema
        else:
            for statistic in chain.from_iterable(releases):
                check_statistic(statistic, self.manifest.schema)
        return self._run_verified(
            lambda file: self._scan_releases(file, file.planner, releases, hides_row_codes),
            hides_row_codes,
        )

    def evaluate_events(
        self, release: BoundRelease, is_delayed: bool = True
    ) -> list[npt.NDArray[np.int64]]:
        """As `evaluate`, for a release with derived columns that is bound to the store's schema."""
        return self.evaluate_plan(plan_release(release, self.manifest.schema), is_delayed)

    def evaluate_plan(
        self,
        plan: EventPlan,
        is_delayed: bool = True,
        stopper: ScanStopper | None = None,
        threads: ThreadAllocator | None = None,
        analyst: str = "",
    ) -> list[npt.NDArray[np.int64]]:
        """As `evaluate_events`. `plan` must be for the manifest's schema. Raises ScanStopped."""
        options = ScanOptions(is_delayed, stopper, threads, analyst)
        return self._run_verified(lambda file: self._scan_events(file, plan, options), is_delayed)

    def _run_verified(
        self, scan_file: Callable[[_MappedFile], _Result], is_delayed: bool
    ) -> _Result:
        # A mapping was verified at its version, so one check after the scan covers the scan.
        # Each event table is verified as it loads, so a first scan does not wait for all of them.
        file = self._file or self._map_file(
            None if self.manifest.schema.tables else self._monitor.verify_files(), is_delayed
        )
        while True:
            signature = file.signature
            try:
                values = scan_file(file)
            except (DamagedStore, LookupError, ValueError):
                if (version := self._monitor.verify_files()) == file.version:
                    raise
            else:
                if file.has_signature(signature):
                    return values
                if (version := self._monitor.verify_files()) == file.version:
                    file.signature = self._monitor.get_verified_signature(self._file_name)
                    return values
            file = self._map_file(version)

    def misses_undotted_codes(self, statistics: Sequence[Statistic], noise_key: bytes) -> bool:
        """Return whether the store predates 0.6.0 and lacks the point of a statistic's ICD code."""
        return not self.manifest.limits_row_codes and misses_codes(
            statistics,
            self.manifest.schema,
            lambda name: self._list_undotted_systems(noise_key, name),
        )

    def close(self) -> None:
        """Unmap the file once running evaluations end. A later evaluation maps it again."""
        with self._lock:
            self._file = None

    def _list_undotted_systems(self, noise_key: bytes, name: str) -> list[CodeSystem]:
        if (noise_key, name) not in self._undotted_systems:
            file = self._map_file(self._monitor.verify_files())
            column = file.layout.codes_columns[name]
            codes = read_vocabulary(file.mapping, column.text_offsets_offset, column.code_count)
            systems = iterate_undotted_systems(
                name,
                codes,
                lambda system: sample_threshold(noise_key, self.fingerprint, name, system),
                self._count_rows,
            )
            self._undotted_systems[noise_key, name] = list(systems)
        return self._undotted_systems[noise_key, name]

    def _count_rows(self, where: HasCode) -> int:
        statistic = Statistic("count", Cost("rho", 1), where)  # A scan does not read the cost.
        ((values,),) = self.evaluate_batch([[statistic]], self._equal_schema, hides_row_codes=False)
        return int(values[0])

    def _scan_releases(
        self,
        file: _MappedFile,
        planner: Planner,
        releases: Sequence[Sequence[Statistic]],
        hides_row_codes: bool,
        block_source: object = None,
    ) -> list[list[npt.NDArray[np.int64]]]:
        """The delays run on this thread, or the next scan's start would show this one's end."""
        program = planner.compile_program(releases)
        output = self._run_program(file, program, block_source)
        values = [[output[part] for part in slices] for slices in program.output_slices]
        if delay_s := sample_chunk_delay_s(program.work):
            time.sleep(delay_s)
        if hides_row_codes and program.lookups:
            manifest = self.manifest
            limit = manifest.schema.max_row_codes if manifest.limits_row_codes else MAX_ROW_CODES
            # A fixed end time would show the scan's CPU time in the thread's wake-up latency.
            time.sleep(sample_delay_s(_BASE_CODES_TIME_S + limit * _TIME_S_PER_CODE))
        return values

    def _scan_events(
        self, file: _MappedFile, plan: EventPlan, options: ScanOptions
    ) -> list[npt.NDArray[np.int64]]:
        schema, releases = self._extend_schema(plan.columns), [plan.statistics]
        values: list[npt.NDArray[np.int64]] = []

        def scan_planes(planes: Mapping[str, Array], block_source: object = None) -> None:
            planner = Planner(schema, file.layout, planes)
            (result,) = self._scan_releases(
                file, planner, releases, options.is_delayed, block_source
            )
            values.extend(result)

        if (range_count := sample_range_count(plan.columns, self.manifest.row_count)) == 1:
            scan_planes(self._derive_columns(file, schema, plan, options))
        else:
            self._derive_columns(file, schema, plan, options, scan_planes, range_count)
        return values

    def _extend_schema(self, columns: list[Column]) -> Schema:
        schema = self.manifest.schema
        return replace(schema, columns=(*schema.columns, *map(_narrow_column, columns)))

    def _derive_columns(
        self,
        file: _MappedFile,
        schema: Schema,
        plan: EventPlan,
        options: ScanOptions,
        scan_blocks: BlockScanner | None = None,
        range_count: int = 1,
    ) -> dict[str, Array]:
        """Return the planes of the derived columns of `schema`, as `compute_planes` does."""
        row_count, layout = self.manifest.row_count, file.layout.events
        names = {domain.table for domain in list_domains(plan.program)}
        tables = {name: table for name, table in file.tables.items() if name in names}
        stream, reserved_bytes, capacity_bytes = None, 0, self._cache.get_capacity_bytes()
        if layout and (
            streamed := select_streamed_tables(tables, layout, file.events, capacity_bytes)
        ):
            stream = TableStream(streamed, layout, self.manifest.schema, row_count)
            reserved_bytes = sum(table.peak_bytes for table in streamed.values())
            tables = {name: table for name, table in tables.items() if name not in streamed}
        evaluation = EventEvaluation(
            file.mapping, file.layout, file.events, schema, row_count, stream
        )
        with self._cache.pin_tables(list(tables.values()), options.is_delayed, reserved_bytes):
            return evaluation.compute_planes(
                plan,
                lambda bitmaps: self._run_program(file, file.planner.compile_bitmaps(bitmaps)),
                sample_delay_s(plan.patient_time_s * options.is_delayed),
                options,
                scan_blocks,
                range_count,
            )

    def _run_program(
        self, file: _MappedFile, program: Program, block_source: object = None
    ) -> Output:
        row_count, window_offset = self.manifest.row_count, sample_window_offset()
        operands = (
            file.layout.zones_offset,
            count_chunks(row_count),
            count_chunks(row_count, window_offset),
            window_offset if program.uses_zones else _scan.NO_WINDOW,
            program.register_count,
            program.instructions,
        )
        next_block, shift = bytearray(8), sample_shift()

        def scan_rows() -> Output:  # An alias, since this annotation is evaluated per scan.
            output = np.empty(program.output_length, np.int64)
            if not _scan.scan_rows(
                KERNEL_NAME, file.mapping, *operands, output, next_block, shift, block_source
            ):
                raise DamagedStore(
                    f"cannot scan {self.directory / self._file_name}: invalid offset"
                )
            return output

        if block_source is not None:
            return scan_rows()
        rate_per_s = self._release_rate.add_releases(len(program.output_slices))
        return sum_outputs(scan_rows, choose_thread_count(program.work, row_count, rate_per_s))

    def _map_file(self, version: int | None, is_delayed: bool = False) -> _MappedFile:
        """Map the file again after any change, since it may have been replaced."""
        if self.manifest.needs_migration:
            raise MigrationPending(f"{self.directory} still has an earlier version's format")
        with self._lock:
            if self._file is None or not self._file.accept_version(version):
                path = self.directory / self._file_name
                self._file = None
                tables = _create_segments(path, self.manifest)
                try:
                    signature = get_stat_signature(path.stat()) if version is None else None
                    self._cache.load_base(base := tables.pop(""), is_delayed)
                    layout = read_layout(base.content, Layout)
                    schema, row_count = self.manifest.schema, self.manifest.row_count
                    planner = Planner(schema, layout)
                    events = EventTables(base.content, layout.events, schema, row_count)
                    descriptor = os.open(path, os.O_RDONLY)
                except (OSError, ValueError) as error:
                    raise DamagedStore(f"cannot read {path}: {error}") from error
                self._file = _MappedFile(
                    base, tables, layout, planner, events, version, descriptor, signature
                )
            return self._file


def _create_segments(path: Path, manifest: Manifest) -> dict[str, Segment]:
    """Return a segment per event table, and one named "" for the rest. None is loaded."""
    file, parts = manifest.files[path.name], defaultdict[str, list[FilePart]](list)
    for part in file.list_parts():
        parts[part.table].append(part)
    content = allocate_content(file.size_bytes)
    return {
        name: Segment(path, content, items, get_patient_load_time_s(manifest.schema, name))
        for name, items in parts.items()
    }


def _narrow_column(column: Column) -> Column:
    """Clamp a derived column to 63 planes. No statistic's literal is outside the new bounds."""
    limit = 2 * MAX_MAGNITUDE
    low, high = (max(-limit, min(bound, limit)) for bound in (column.minimum, column.maximum))
    return replace(column, minimum=low, maximum=high)


def sample_window_offset() -> int:
    """Each scan has its own. See Zone in native/program.h."""
    return _random.randint(1, _scan.CHUNK_ROWS)


def sample_shift() -> int:
    """Each scan has its own, even without zones. See native/vocabulary.c."""
    return _random.getrandbits(64)


def sample_chunk_delay_s(work: int) -> float:
    """Return a delay that hides whether a scan read one more chunk, which one row can cause.

    With less work, a chunk takes under 0.1 ms, and ordinary jitter hides it.
    """
    return _random.expovariate(1) * work * _DELAY_S_PER_WORK if work > MAX_ZONED_WORK else 0


def open_store(directory: Path, cache: TableCache | None = None) -> Store:
    """Read the manifest only. The first evaluation verifies the checksums and maps the rows."""
    return Store(directory, read_manifest(directory), cache)
