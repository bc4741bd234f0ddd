"""Loading: validate the sources into a normalised table, then write the store from it."""

import contextlib
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from stickystats.ingest.events.load import LoadedEvents, TableReport, load_events
from stickystats.ingest.fingerprint import compute_fingerprint
from stickystats.ingest.profiles import describe_events, describe_values
from stickystats.ingest.readers import Inputs, open_inputs
from stickystats.ingest.table import build_table
from stickystats.protocol.source_file import SourceFile
from stickystats.query.schema.model import Schema
from stickystats.store.build.creation import create_store
from stickystats.store.build.output import Array
from stickystats.store.manifest import Manifest
from stickystats.store.options import (
    LoadError,
    LoadOptions,
    ProgressCallback,
    ignore_progress,
)
from stickystats.store.source_files import SourceMonitor


class LoadReport(msgspec.Struct, frozen=True):
    """What a load found. The counts are exact, so the report stays at the site."""

    row_count: int
    fingerprint: bytes
    source_files: list[SourceFile]  # As they were read: the reference for drift.
    null_counts: dict[str, int]  # Per column; for a codes column, rows without codes.
    invalid_counts: dict[str, int]  # Per column with any: values removed by `invalid="null"`.
    rare_counts: dict[str, int]  # Per column with any: values loaded as its `rare_value`.
    # Per column, its range or its most common values. Only `validate_sources` computes these.
    profiles: dict[str, str] = {}
    events: dict[str, TableReport] = {}  # Per event table that the snapshot has.
    missing_inputs: tuple[str, ...] = ()  # The other ones and each missing "table.column", sorted.
    thinned_patient_count: int = 0
    # Per event table and column, its null count and profile. Only `validate_sources` has these.
    event_profiles: dict[str, dict[str, tuple[int, str]]] = {}


def validate_sources(
    schema: Schema,
    sources: Sequence[Path],
    options: LoadOptions | None = None,
    on_progress: ProgressCallback | None = None,
    temporary_directory: Path | None = None,
) -> LoadReport:
    """Run every check of a load without writing a store. Raises LoadError."""
    options = options or LoadOptions()
    with (
        _create_work_directory(temporary_directory) as work_directory,
        open_inputs(sources, schema, options, work_directory) as inputs,
    ):
        load = _Load(schema, inputs, work_directory, options, on_progress or ignore_progress)
        event_profiles = {}
        if schema.tables:
            # As in a store, random positions give the partitions similar sizes.
            positions = np.random.default_rng().permutation(load.table.row_count)
            events = load.read_events(positions.astype(np.uint32))
            event_profiles = {name: describe_events(events.tables[name]) for name in events.reports}
        profiles = {column.name: describe_values(load.table, column) for column in schema.columns}
        return replace(load.report, profiles=profiles, event_profiles=event_profiles)


def load_snapshot(
    schema: Schema,
    sources: Sequence[Path],
    output_directory: Path,
    options: LoadOptions | None = None,
    on_progress: ProgressCallback | None = None,
) -> tuple[Manifest, LoadReport]:
    """Create a store, atomically, in a new or empty `output_directory`. Raises LoadError."""
    options = options or LoadOptions()
    on_progress = on_progress or ignore_progress
    if output_directory.exists() and any(output_directory.iterdir()):
        raise LoadError(f"output_directory {output_directory} is not empty")
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    with (
        _create_work_directory(output_directory.parent) as work_directory,
        open_inputs(sources, schema, options, work_directory) as inputs,
    ):
        load = _Load(schema, inputs, work_directory, options, on_progress)
        store_directory = work_directory / "store"
        store_directory.mkdir(mode=0o700)
        manifest = create_store(
            load.table,
            load.report.fingerprint,
            store_directory,
            work_directory,
            options,
            on_progress,
            load.read_events if schema.tables else None,
        )
        for run in load.table.runs:
            run.verify_mapping()
        store_directory.rename(output_directory)
    return manifest, load.report


@contextlib.contextmanager
def _create_work_directory(parent: Path | None) -> Iterator[Path]:
    """Yield a directory with mode 0700 for temporary rows, and always remove it."""
    try:
        with tempfile.TemporaryDirectory(prefix=".load-", dir=parent) as name:
            yield Path(name)
    except OSError as error:
        raise LoadError(f"the load failed: {error}") from error


class _Load:
    """Reads the patients' table at once, and the events when the patients have positions."""

    def __init__(
        self,
        schema: Schema,
        inputs: Inputs,
        work_directory: Path,
        options: LoadOptions,
        on_progress: ProgressCallback,
    ) -> None:
        self._inputs = inputs
        self._work_directory = work_directory
        self._options = options
        self._on_progress = on_progress
        self._monitor = SourceMonitor(inputs.source_files)
        self.table = build_table(schema, inputs.sources, work_directory, options, on_progress)
        self._check_sources()
        fingerprint = compute_fingerprint(self.table, options.threads, on_progress)
        invalid_counts = Counter(self.table.invalid_counts)
        rare_counts = Counter(self.table.rare_counts)
        for source in inputs.sources:
            invalid_counts.update(source.get_invalid_counts())
            rare_counts.update(source.get_rare_counts())
            source.close()  # The later steps need a query's share of the memory limit.
        self.report = LoadReport(
            self.table.row_count,
            fingerprint,
            inputs.source_files,
            self.table.null_counts,
            dict(invalid_counts),
            dict(rare_counts),
        )

    def read_events(self, positions: Array) -> LoadedEvents:
        """Add the events to `report`, whose fingerprint then covers them."""
        events = load_events(
            self.table,
            self.report.fingerprint,
            positions,
            self._inputs.event_sources,
            self._work_directory,
            self._options,
            self._on_progress,
        )
        self._check_sources()
        self.report = replace(
            self.report,
            fingerprint=events.fingerprint,
            events=events.reports,
            missing_inputs=events.missing_names,
            thinned_patient_count=events.thinned_patient_count,
        )
        return events

    def _check_sources(self) -> None:
        if self._monitor.check() is not False:
            raise LoadError("a source file changed during the load; retry when it is complete")
