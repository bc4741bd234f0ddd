"""Writing a new store, and checking that its checksum is that of the intended bytes."""

import mmap
from pathlib import Path

from msgspec.structs import replace

from stickystats.store.build.comparison import check_equal_rows
from stickystats.store.build.event_input import EventLoader
from stickystats.store.build.format_4 import Format4Table
from stickystats.store.build.output import StoreOutput
from stickystats.store.build.writer import Table, count_rows, write_layout, write_rows
from stickystats.store.events.writer import write_events
from stickystats.store.layout import ROWS_NAME
from stickystats.store.manifest import Manifest, write_manifest
from stickystats.store.options import LoadOptions, ProgressCallback


def create_store(
    table: Table,
    fingerprint: bytes,
    store_directory: Path,
    work_directory: Path,
    options: LoadOptions,
    on_progress: ProgressCallback,
    load_events: EventLoader | None = None,
) -> Manifest:
    """Raises OSError, also if the device changed the file before it was hashed."""
    path = store_directory / ROWS_NAME
    row_count = sum(count_rows(run, table.schema) for run in table.runs)
    event_counts = {}
    with path.open("wb") as file:
        output = StoreOutput(file, work_directory, options)
        layout, positions = write_rows(table, output, on_progress)
        if load_events is not None:
            events = load_events(positions)
            events_layout = write_events(
                table.schema, events.tables, row_count, output, options, on_progress
            )
            layout, fingerprint = replace(layout, events=events_layout), events.fingerprint
            event_counts = {
                name: sum(item.partition_event_counts) for name, item in events.tables.items()
            }
        write_layout(layout, output)
    manifest = write_manifest(
        store_directory,
        table.schema,
        row_count,
        fingerprint,
        options.limits_row_codes,
        output.table_ranges,
        options.threads,
        event_counts,
    )
    try:
        if not output.has_written(path):
            raise ValueError("it differs from what was written")
        if output.has_spilled:  # No checksum covers those arrays.
            with path.open("rb") as file:
                content = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
            check_equal_rows(table, Format4Table(content, manifest), row_count, options.threads)
    except (LookupError, ValueError) as error:
        raise OSError(f"{path} failed verification: {error}; check the disk") from error
    return manifest
