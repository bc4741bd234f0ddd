"""The events that reach the store's writer, compared with a plain sort of the source's rows."""

import random
from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from stickystats.ingest.events import patients
from stickystats.ingest.events.load import load_events
from stickystats.ingest.readers import open_inputs
from stickystats.ingest.table import build_table
from stickystats.query.events.event_order import rank_added_columns
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadOptions, ignore_progress

SCHEMA = parse_schema("""
dataset = "d"
key = "id"
columns.number = { type = "integer", min = 0, max = 9999 }
[events.visits]
ward = { type = "category", values = ["z", "a", "m"], nullable = true }
start = { type = "date", min = 2000-01-01, max = 2030-12-31 }
end = { type = "date", min = 2000-01-01, max = 2030-12-31, nullable = true }
cost = { type = "integer", min = 0, max = 1_000_000_000_000, nullable = true }
code = { type = "code", pattern = ".+", nullable = true }
amount = { type = "integer", min = 0, max = 1_000_000_000_000 }
""")
FIRST_DATE = date(2000, 1, 1)
SORT_NAMES = ["id", "start", "end", "amount", "code", "cost", "ward"]
PATIENT_COUNT = 1200  # Three partitions.


def generate_events(seed, event_count):
    generator = random.Random(seed)
    amounts = [0, 2**32 - 1, 2**32, 10**12]
    domains = [
        generator.sample(range(PATIENT_COUNT), 20),
        [0, 9000],
        [9000, 9001, None],
        amounts,
        ["9", "10", "É", None],
        [*amounts, None],
        ["z", "a", "m", None],
    ]
    return [tuple(map(generator.choice, domains)) for _ in range(event_count)]


def write_events(path, events, first_id):
    columns = dict(zip(SORT_NAMES, map(list, zip(*events, strict=True)), strict=True))
    for name in ("start", "end"):
        columns[name] = [None if it is None else FIRST_DATE + timedelta(it) for it in columns[name]]
    columns["event_id"] = list(range(first_id, first_id + len(events)))
    write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
    write_table(pa.table(columns), path)
    return "visits", path


def load_files(directory, events_by_file, schema=SCHEMA):
    """Return the loaded events, and their rows by patient, in the loaded order."""
    directory.mkdir(exist_ok=True)
    source = directory / "patients.csv"
    numbers = np.random.default_rng(len(events_by_file)).permutation(PATIENT_COUNT)
    source.write_text("id,number\n" + "".join(f"{it},{it}\n" for it in numbers))
    files = enumerate(events_by_file.items())
    paths = tuple(write_events(directory / name, it, index << 32) for index, (name, it) in files)
    event_ids = ("visits=event_id",) if len(paths) > 1 else ()
    arguments = directory, LoadOptions(event_paths=paths, event_ids=event_ids), ignore_progress
    with open_inputs([source], schema, arguments[1], directory) as inputs:
        table = build_table(schema, inputs.sources, *arguments)
        positions = numbers.astype(np.uint32)
        loaded = load_events(table, bytes(32), positions, inputs.event_sources, *arguments)
    ids = table.runs[0].get_ordinals("number")[np.argsort(positions)]
    return loaded, sorted(decode_rows(loaded.tables["visits"], ids), key=lambda row: row[0])


def decode_rows(table, ids):
    for index, event_count in enumerate(table.partition_event_counts):
        partition = table.read_partition(index)
        positions = partition.positions.tolist()
        assert positions == sorted(positions) and len(positions) == event_count
        assert {position // table.partition_rows for position in positions} <= {index}
        columns = {"id": ids[positions].tolist()}
        for column in table.declaration.columns:
            null = table.get_null_ordinal(column)
            values = table.vocabularies.get(column.name) or column.values or range(null)
            ordinals = partition.columns[column.name].tolist()
            columns[column.name] = [None if it == null else values[it] for it in ordinals]
        yield from zip(*map(columns.get, SORT_NAMES), strict=True)


def sort_rows(events):
    return sorted(events, key=lambda row: [(value is None, value) for value in row])


@pytest.mark.parametrize("seed", range(6))
def test_order_and_fingerprint_depend_only_on_rows(tmp_path, seed):
    events = generate_events(seed, 10 * 4**seed)
    first, rows = load_files(tmp_path / "first", {"a.csv": events})
    assert rows == sort_rows(events)
    files = {"part1.parquet": events[::-2], "part2.csv": sort_rows(events[::2])}
    second, rows = load_files(tmp_path / "second", files)
    assert rows == sort_rows(events)
    assert first.fingerprint == second.fingerprint


def test_join_resolves_hash_collisions(tmp_path, monkeypatch):
    monkeypatch.setattr(patients, "_HASH_MULTIPLIER", np.uint64(1))
    events = generate_events(0, 200)
    assert load_files(tmp_path, {"a.csv": events})[1] == sort_rows(events)


def test_thinning_keeps_first_last_and_evenly_spaced_events(tmp_path):
    def create_events(patient, code, days):
        return [(patient, day, 9000, 0, code, 0, "a") for day in days]

    unchanged = create_events(7, "B", [40, 41]) + create_events(8, "A", range(8))
    schema = replace(SCHEMA, max_events=8, excess_events="thin")
    events = create_events(7, "A", range(102)) + unchanged
    loaded, rows = load_files(tmp_path, {"a.csv": events}, schema)
    assert rows == sort_rows(create_events(7, "A", [0, 13, 38, 63, 88, 101]) + unchanged)
    assert (loaded.thinned_patient_count, loaded.reports["visits"].thinned_count) == (1, 96)


def test_added_column_does_not_change_which_events_thinning_keeps(tmp_path):
    schema = replace(SCHEMA, max_events=2, excess_events="thin")
    (table,) = schema.tables
    columns = tuple(it for it in table.columns if it.name != "amount")
    old_schema = replace(schema, tables=(replace(table, columns=columns),))
    events = [(7, 0, 9000, amount, "A", cost, "a") for cost, amount in enumerate([1, 0, 3, 2])]
    _, rows = load_files(tmp_path, {"a.csv": events}, rank_added_columns(old_schema, schema))
    assert rows == [events[0], events[-1]]


def test_thinning_ignores_row_order(tmp_path):
    schema, events = replace(SCHEMA, max_events=30, excess_events="thin"), generate_events(1, 2000)
    first, first_rows = load_files(tmp_path / "first", {"a.csv": events}, schema)
    second, second_rows = load_files(tmp_path / "second", {"a.csv": events[::-1]}, schema)
    assert len(first_rows) == 20 * 30
    assert (first.fingerprint, first_rows) == (second.fingerprint, second_rows)


def test_corrupt_partition_file_is_detected(tmp_path):
    loaded, _ = load_files(tmp_path, {"a.csv": generate_events(0, 100)})
    path = tmp_path / "sorted/visits/0"
    path.write_bytes(path.read_bytes()[::-1])
    with pytest.raises(OSError, match="differs from what was written"):
        loaded.tables["visits"].read_partition(0)
