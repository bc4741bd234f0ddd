"""Loading all event tables of a snapshot."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from stickystats.ingest.events.checks import Violation, find_overlaps, limit_events
from stickystats.ingest.events.dropping import check_events
from stickystats.ingest.events.fingerprint import DIGEST_DTYPE, combine_digests, hash_patients
from stickystats.ingest.events.partitions import Partitioning, choose_partitioning
from stickystats.ingest.events.patients import PatientIndex
from stickystats.ingest.events.reading import FrequentValues, TableReader
from stickystats.ingest.events.sorted_table import SortedEventTable
from stickystats.ingest.events.visits import VISIT_TABLE, resolve_visits
from stickystats.ingest.formats.source import Source
from stickystats.ingest.problems import InvalidSource, Problem, ProblemLog, quote_value
from stickystats.ingest.table import NormalizedTable
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Schema
from stickystats.store.build.memory import count_threads
from stickystats.store.build.output import Array
from stickystats.store.options import LoadOptions, Progress, ProgressCallback
from stickystats.store.parallel import map_in_order


class TableReport(msgspec.Struct, frozen=True):
    """What a load found in one event table."""

    event_count: int  # As stored.
    dropped_count: int  # By `invalid_events="drop"`.
    drop_causes: dict[str, int]  # An event can have several.
    thinned_count: int  # The events that thinning removed.
    invalid_counts: dict[str, int]  # As in LoadReport.
    rare_counts: dict[str, int]
    code_counts: dict[str, dict[str, int]]  # Per code column and code, before thinning.
    unknown_codes: dict[str, list[str]] = {}  # Per code column; see steward/unknown_codes.py.


@dataclass(frozen=True)
class LoadedEvents:
    """Implements EventInput while the work directory exists."""

    fingerprint: bytes
    tables: dict[str, SortedEventTable]
    reports: dict[str, TableReport]  # Without the missing tables.
    thinned_patient_count: int
    missing_names: tuple[str, ...]  # Sorted: the missing tables, and each missing "table.column".


def load_events(
    rows: NormalizedTable,
    row_fingerprint: bytes,
    positions: Array,
    sources: Mapping[str, Sequence[Source]],
    work_directory: Path,
    options: LoadOptions,
    on_progress: ProgressCallback,
) -> LoadedEvents:
    """A table that `sources` lacks is missing from the snapshot. Raises LoadError or OSError."""
    schema, partitioning = rows.schema, choose_partitioning(rows.row_count)
    partition_rows, partition_count = partitioning
    pa.default_memory_pool().release_unused()  # NumPy cannot reuse what Arrow has freed.
    patients = PatientIndex(rows, positions, options)

    def create_reader(table: EventTable, stage: str, values: FrequentValues) -> TableReader:
        directory, table_sources = work_directory / stage / table.name, sources.get(table.name, ())
        return TableReader(schema, table, table_sources, partitioning, directory, options, values)

    readers = {
        table.name: create_reader(table, "read", {})
        for table in sorted(schema.tables, key=lambda table: table.name)
    }
    _read_tables(readers, sources, patients, on_progress)
    for name, reader in list(readers.items()):
        if options.invalid_events == "drop" and (values := reader.find_frequent_values()):
            for index in range(partition_count):
                reader.files.delete_partition(index)
            readers[name] = create_reader(reader.table, "reread", values)
            _read_tables(readers, {name: sources[name]}, patients, on_progress)
    check_events(schema, readers, options)
    tables = {
        name: SortedEventTable(
            reader, readers.get(VISIT_TABLE), partitioning, work_directory / "sorted" / name
        )
        for name, reader in readers.items()
    }
    thread_count = count_threads(_list_sort_sizes_bytes(readers), options)
    results = map_in_order(
        lambda index: _finish_partition(schema, tables, index, partition_rows),
        range(partition_count),
        thread_count,
    )
    problems, thinned_patient_count = ProblemLog(), 0
    for index, (thinned_count, violations) in enumerate(results):
        thinned_patient_count += thinned_count
        for item in violations:
            key = patients.get_key(index * partition_rows + item.position)
            description = f"the patient {quote_value(key)} {item.kind}: {item.detail}"
            problems.add_problems([Problem(schema.key, item.kind, description, item.patient_count)])
        on_progress(Progress("sort_events", index + 1, partition_count))
    if problems:
        raise InvalidSource(problems.values(), [])
    digests = _hash_tables(list(tables.values()), partitioning, thread_count)
    missing_names = (tables.keys() - sources.keys()) | {
        f"{name}.{column}"
        for name, table_sources in sources.items()
        for source in table_sources
        for column in source.missing_columns
    }
    fingerprint = combine_digests(
        row_fingerprint,
        tables.values(),
        tables.keys() - sources.keys(),
        digests,
        patients.sort_positions_by_key(),
    )
    reports = {name: _create_report(readers[name], tables[name]) for name in sources}
    return LoadedEvents(
        fingerprint, tables, reports, thinned_patient_count, tuple(sorted(missing_names))
    )


def _read_tables(
    readers: dict[str, TableReader],
    sources: Mapping[str, Sequence[Source]],
    patients: PatientIndex,
    on_progress: ProgressCallback,
) -> None:
    row_counts = [source.row_count for items in sources.values() for source in items]
    total = None if None in row_counts else sum(filter(None, row_counts))
    completed = 0
    on_progress(Progress("read_events", 0, total))
    for name in sources:
        for row_count in readers[name].read_sources(patients):
            completed += row_count
            on_progress(Progress("read_events", completed, total))
    on_progress(Progress("read_events", completed, completed))


def _list_sort_sizes_bytes(readers: dict[str, TableReader]) -> list[int]:
    table_sizes_bytes = [it.files.list_sort_sizes_bytes() for it in readers.values()]
    return list(np.sum(table_sizes_bytes, axis=0).tolist())


def _finish_partition(
    schema: Schema, tables: dict[str, SortedEventTable], index: int, patient_count: int
) -> tuple[int, list[Violation]]:
    """Return the number of patients thinned, and the failed checks."""
    columns = {name: table.take_unsorted_columns(index) for name, table in tables.items()}
    null_ordinals = {name: table.visit_null_ordinals for name, table in tables.items()}
    dropped = {f"{name}#dropped": it.take_dropped_columns(index) for name, it in tables.items()}
    violations = resolve_visits(columns | dropped, null_ordinals)
    records = {name: table.sort_columns(columns.pop(name)) for name, table in tables.items()}
    thinned_count, excess_violations = limit_events(schema, records, patient_count)
    violations += excess_violations + find_overlaps(schema, records)
    for name, table in tables.items():
        table.files.append_records(index, records[name])
    return thinned_count, violations


def _hash_tables(
    tables: list[SortedEventTable], partitioning: Partitioning, thread_count: int
) -> Array:
    """Return the digest of each position. The ordinals are final only after the last partition."""
    partition_rows, partition_count = partitioning
    for table in tables:
        table.remove_unused_visit_codes()
    results = map_in_order(
        lambda index: hash_patients([it.read_records(index) for it in tables], partition_rows),
        range(partition_count),
        thread_count,
    )
    digests = np.empty((partition_count, partition_rows), DIGEST_DTYPE)
    for index, partition_digests in enumerate(results):
        digests[index] = partition_digests
    return digests.reshape(-1)


def _create_report(reader: TableReader, table: SortedEventTable) -> TableReport:
    valid_count = sum(reader.files.record_counts)
    return TableReport(
        table.event_count,
        reader.row_count - valid_count,
        {f"{it.get_field_name()} {it.kind}": it.count for it in reader.invalid_events.values()},
        valid_count - table.event_count,
        dict(reader.invalid_counts),
        dict(reader.rare_counts),
        table.code_counts,
    )
