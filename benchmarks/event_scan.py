"""Event queries: CPU time against DuckDB, with checked answers, and the time that one patient adds.

python -m benchmarks.event_scan --directory DIRECTORY [--patients N]
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from stickystats.ingest.load import load_snapshot
from stickystats.privacy.amounts import Cost
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.work import check_event_work
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.binding import BoundRelease
from stickystats.query.statistics.model import Statistic, ValuesAxis
from stickystats.store.events.delay import DURATION_S_PER_WORK
from stickystats.store.options import LoadOptions
from stickystats.store.scan.snapshot import open_store

SCHEMA = parse_schema("""
dataset = "events"
key = "id"
observation_periods = "periods"
[columns]
birth_year = { type = "integer", min = 1900, max = 2030 }
[events.labs]
start = { type = "date", min = 1970-01-01, max = 2149-01-01 }
code = { type = "code", pattern = "[0-9]+" }
value = { type = "integer", min = 0, max = 65535 }
[events.periods]
start = { type = "date", min = 1970-01-01, max = 2149-01-01 }
end = { type = "date", min = 1970-01-01, max = 2149-01-01 }
""")
PREFIXES = {"common": "10001", "other": "10002", "rare": "10090", "wide": "101"}
_FIRST = "(SELECT id, min(start) AS start FROM {common} GROUP BY id)"
_YEAR = "b.start BETWEEN a.start - 365 AND a.start"
_JOIN = f"a JOIN {{other}} b USING (id) WHERE {_YEAR}"
_COUNT = "SELECT count(DISTINCT id) FROM"
QUERIES = {
    "exists(labs[rare])": f"{_COUNT} {{rare}}",
    "exists(labs[wide] a WHERE a.value > 65000)": f"{_COUNT} {{wide}} WHERE value > 65000",
    "last(labs[common]).start > first(labs[other]).start + 3000": (
        "SELECT count(*) FROM (SELECT id, max(start) x FROM {common} GROUP BY id) JOIN "
        "(SELECT id, min(start) y FROM {other} GROUP BY id) USING (id) WHERE x > y + 3000"
    ),
    f"exists(first(labs[common]) a WHERE exists(labs[other] b WHERE {_YEAR}))": (
        f"{_COUNT} {_FIRST} {_JOIN}"
    ),
    f"exists(labs[common] a WHERE exists(labs[other] b WHERE {_YEAR}))": (
        f"{_COUNT} {{common}} {_JOIN}"
    ),
}
# These bounds are in no order, so that the searches miss the caches.
_RANGE = "labs b WHERE b.start BETWEEN a.start - a.value AND a.start + a.value"
_RECTANGLE = f"{_RANGE} AND b.end BETWEEN a.start - 9000 AND a.start + 9000"
PROBES = [
    "exists(labs)",
    "last(labs).value > 9",
    "exists(labs a WHERE a.value / birth_year > 9)",
    "exists(labs a WHERE a.start > a.period_start)",
    "count(eras(labs, 1)) > 9",
    *(
        f"exists(labs a WHERE {aggregate.format(window)} > 9)"
        for window in (_RANGE, _RECTANGLE)
        for aggregate in ("count({})", "max(({}).value)", "count_distinct(({}).value)")
    ),
]


def build_store(directory, patient_count, lab_count, period_count, is_costliest=False):
    """`lab_count` and `period_count` are per patient."""
    generator, ids = np.random.default_rng(0), np.arange(patient_count) + 10**7
    count = patient_count * lab_count
    codes = np.arange(count) if is_costliest else 50_000 ** generator.random(count)
    days = generator.integers(0, 65_000 if is_costliest else 3650, count, np.int32)
    period_days = np.tile(2 * np.arange(period_count, dtype=np.int32), patient_count)
    tables = {
        "patients": {"id": ids, "birth_year": 1930 + ids % 90},
        "labs": {
            "id": ids.repeat(lab_count),
            "start": pa.array(days, pa.date32()),
            "code": pa.array(100_000 + codes.astype(np.int32)).cast(pa.string()),
            "value": generator.integers(0, 65_536, count),
        },
        "periods": {
            "id": ids.repeat(period_count),
            "start": pa.array(period_days, pa.date32()),
            "end": pa.array(period_days + 1, pa.date32()),
        },
    }
    directory.mkdir()
    for name, columns in tables.items():
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
    paths = tuple((table.name, directory / f"{table.name}.parquet") for table in SCHEMA.tables)
    options = LoadOptions(event_paths=paths)
    load_snapshot(SCHEMA, [directory / "patients.parquet"], directory / "store", options)
    return open_store(directory / "store")


def bind_condition(text):
    code_sets = {name: {"codes": [f"{prefix}*"]} for name, prefix in PREFIXES.items()}
    node = Compiler(Graph(SCHEMA), code_sets, {}).compile_value(text)
    name = node.column_name
    axis = ValuesAxis(name, "boolean", ("false", "true"), has_null_cell=False)
    schema = replace(SCHEMA, columns=(*SCHEMA.columns, replace(node.type, name=name)))
    return BoundRelease(
        [Statistic("histogram", Cost("rho", 1), axes=(axis,))], schema, {name: node}
    )


def measure_cpu_ms(function, *arguments):
    durations_ms = []
    for _ in range(7):
        start_s = time.process_time()
        function(*arguments)
        durations_ms.append(1000 * (time.process_time() - start_s))
    return statistics.median(durations_ms)


def compare_queries(directory, patient_count):
    store = build_store(directory, patient_count, 500, 1)
    size_bytes = sum(file.size_bytes for file in store.manifest.files.values())
    print(f"{size_bytes / (501 * patient_count):.2f} bytes per event")
    with duckdb.connect(config={"threads": 1}) as database:
        database.execute(
            "CREATE TABLE labs AS SELECT id::INT AS id, start, code::INT AS code, "
            "value::INT AS value FROM read_parquet(?) ORDER BY 3, 1, 2",
            [str(directory / "labs.parquet")],
        )
        sets = {
            name: f"(FROM labs WHERE code BETWEEN {prefix:0<6} AND {prefix:9<6})"
            for name, prefix in PREFIXES.items()
        }
        for text, template in QUERIES.items():
            release, sql = bind_condition(text), template.format(**sets)
            if store.evaluate_events(release, False)[0][1] != database.execute(sql).fetchone()[0]:
                raise SystemExit(f"the count of {text} differs from DuckDB's")
            store_ms = measure_cpu_ms(store.evaluate_events, release, False)
            print(
                f"{store_ms:7.2f} ms, DuckDB {measure_cpu_ms(database.execute, sql):7.2f}: {text}"
            )


def measure_patient_work(directory):
    """Return the greatest ratio of the time that a patient added to the request's work."""
    small, *large_stores = (
        build_store(directory / str(counts[0]), 1, *counts, is_costliest=True)
        for counts in ((1, 1), (65_534, 1), (49_151, 16_384))
    )
    ratios = []
    for text in PROBES:
        release = bind_condition(text)
        small_ms, *large_ms = (
            measure_cpu_ms(store.evaluate_events, release, False)
            for store in (small, *large_stores)
        )
        work_ms = check_event_work(release.nodes.values(), SCHEMA) * DURATION_S_PER_WORK * 1000
        ratios.append((max(large_ms) - small_ms) / work_ms)
        print(f"{max(large_ms) - small_ms:7.2f} ms added, work {work_ms:7.2f} ms: {text}")
    return max(ratios)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--patients", type=int, default=100_000, help="0 omits the queries")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        ratio = measure_patient_work(Path(name))
        if arguments.patients:
            compare_queries(Path(name) / "queries", arguments.patients)
    if ratio > 1:
        raise SystemExit(f"a patient added {ratio:.2f} times the work that the delay covers")


if __name__ == "__main__":
    main()
