"""Loading: validate the sources into a normalised table, then write the store from it."""

import contextlib
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from stickystats.ingest.fingerprint import compute_fingerprint
from stickystats.ingest.profiles import describe_values
from stickystats.ingest.readers import open_sources
from stickystats.ingest.table import NormalizedTable, build_table
from stickystats.protocol.source_file import SourceFile
from stickystats.query.schema.model import Schema
from stickystats.store.build.creation import create_store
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


def validate_sources(
    schema: Schema,
    sources: Sequence[Path],
    options: LoadOptions | None = None,
    on_progress: ProgressCallback | None = None,
    temporary_directory: Path | None = None,
) -> LoadReport:
    """Run every check of a load without writing a store. Raises LoadError."""
    with _create_work_directory(temporary_directory) as work_directory:
        table, report = _read_sources(
            schema,
            sources,
            work_directory,
            options or LoadOptions(),
            on_progress or ignore_progress,
        )
        profiles = {column.name: describe_values(table, column) for column in schema.columns}
        return msgspec.structs.replace(report, profiles=profiles)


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
    with _create_work_directory(output_directory.parent) as work_directory:
        table, report = _read_sources(schema, sources, work_directory, options, on_progress)
        store_directory = work_directory / "store"
        store_directory.mkdir(mode=0o700)
        manifest = create_store(
            table, report.fingerprint, store_directory, work_directory, options, on_progress
        )
        for run in table.runs:
            run.verify_mapping()
        store_directory.rename(output_directory)
    return manifest, report


@contextlib.contextmanager
def _create_work_directory(parent: Path | None) -> Iterator[Path]:
    """Yield a directory with mode 0700 for temporary rows, and always remove it."""
    try:
        with tempfile.TemporaryDirectory(prefix=".load-", dir=parent) as name:
            yield Path(name)
    except OSError as error:
        raise LoadError(f"the load failed: {error}") from error


def _read_sources(
    schema: Schema,
    paths: Sequence[Path],
    work_directory: Path,
    options: LoadOptions,
    on_progress: ProgressCallback,
) -> tuple[NormalizedTable, LoadReport]:
    with open_sources(paths, schema, options, work_directory) as (sources, source_files):
        table = build_table(schema, sources, work_directory, options, on_progress)
        if SourceMonitor(source_files).check() is not False:
            raise LoadError("a source file changed during the load; retry when it is complete")
        fingerprint = compute_fingerprint(table, options.threads, on_progress)
    invalid_counts, rare_counts = Counter(table.invalid_counts), Counter(table.rare_counts)
    for source in sources:
        invalid_counts.update(source.get_invalid_counts())
        rare_counts.update(source.get_rare_counts())
    return table, LoadReport(
        table.row_count,
        fingerprint,
        source_files,
        table.null_counts,
        dict(invalid_counts),
        dict(rare_counts),
    )
