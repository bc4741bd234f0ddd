"""Compares a sample of the PhenotypeLibrary with Circe's SQL on DuckDB, and checks the counts."""

import json
import random
import statistics
from functools import partial

from benchmarks.event_scan import facts, omop_export
from benchmarks.event_scan.measurement import (
    bind_expression,
    evaluate_release,
    measure_cpu_ms,
    print_ratios,
    run_sql,
)
from stickystats.atlas.cohort import import_cohort
from stickystats.atlas.omop import CDM_TABLES
from stickystats.ingest.load import load_snapshot
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.store.options import LoadOptions
from stickystats.store.scan.snapshot import open_store
from tests.atlas.cdm import create_database, read_cdm_fields, read_vocabulary
from tests.atlas.circe import translate_sql
from tests.atlas.definitions import SCHEMA

_TIMEOUT_S = 300
# Circe always computes the ends, which a count of persons does not need.
_EXPRESSIONS = [("exists(cohort)", ()), ("first(cohort).end - first(cohort).start", (0, 30, 9999))]
_COUNTS_SQL = """SELECT count(*), count(*) FILTER (days < 30), count(*) FILTER (days >= 30) FROM (
    SELECT arg_min(cohort_end_date - cohort_start_date, cohort_start_date) AS days
    FROM cohort GROUP BY subject_id)"""


def build_store(directory, definitions, patient_count):
    """An export and a store that exist in `directory` are reused."""
    if not directory.exists():
        omop_export.write_vocabulary(directory / "export", definitions)
        write_shard = partial(omop_export.write_shard, omop_export.list_table_sets(definitions))
        facts.write_shards(write_shard, directory / "export", patient_count)
        missing_tables = ("payer_plan_period",)
        options = LoadOptions(omop_directory=directory / "export", missing_tables=missing_tables)
        load_snapshot(SCHEMA, [], directory / "store", options)
    return open_store(directory / "store")


def connect_database(directory):
    """The tables are in memory, and the events are sorted by concept and person."""
    database = create_database()
    database.execute("SET threads = 4; SET memory_limit = '20GB'")
    for name in read_cdm_fields():
        if (directory / name).exists():
            code = CDM_TABLES[name].sources.get("code") if name in CDM_TABLES else None
            order = f"ORDER BY {code}, person_id" if code else ""
            database.execute(
                f"INSERT INTO {name} BY NAME FROM '{directory / name}/*.parquet' {order}"
            )
    database.execute("SET threads = 1")  # This takes the least CPU time.
    return database


def run_circe(database, sql):
    """Return the counts of _COUNTS_SQL, and the CPU time of `sql` alone."""
    database.execute("BEGIN")
    row, duration_ms = run_sql(database, f"{sql}; SELECT 1", _TIMEOUT_S)
    counts = row and list(database.execute(_COUNTS_SQL).fetchone())
    database.execute("ROLLBACK")
    return counts, duration_ms


def bind_definition(definition, vocabulary):
    fields = import_cohort(definition)
    compiler = Compiler(Graph(SCHEMA, vocabulary), fields["code_sets"], fields["define"])
    return [bind_expression(compiler, *item) for item in _EXPRESSIONS]


def read_sample(library, seed, count):
    paths = random.Random(seed).sample(sorted((library / "inst/cohorts").glob("*.json")), count)
    return {path.stem: json.loads(path.read_bytes()) for path in paths}


def compare_definitions(arguments):
    definitions = read_sample(arguments.library, arguments.seed, arguments.definitions)
    directory = arguments.directory / f"omop-{arguments.seed}-{arguments.definitions}"
    store = build_store(directory, list(definitions.values()), arguments.patients)
    database = connect_database(directory / "export")
    vocabulary, ratios, differing_names = read_vocabulary(database), [], []
    print("Definition  Persons ms  With ends ms  Circe ms  Ratios         Counts")
    for name, definition in definitions.items():
        path = arguments.library / f"inst/sql/sql_server/{name}.sql"
        sql, releases = (
            translate_sql(path.read_text("utf-8")),
            bind_definition(definition, vocabulary),
        )
        counts = [count for release in releases for count in evaluate_release(store, release)]
        rounds = []
        for _ in range(3):
            expected, sql_ms = run_circe(database, sql)
            measure_store_ms = partial(measure_cpu_ms, evaluate_release, store, run_count=1)
            rounds.append((sql_ms, *map(measure_store_ms, releases)))
        sql_ms, count_ms, end_ms = map(statistics.median, zip(*rounds, strict=True))
        ratios.append((sql_ms / count_ms, sql_ms / end_ms))
        differing_names += [name] * (counts != expected)
        print(
            f"{name:>10} {count_ms:11.2f} {end_ms:13.2f} {sql_ms:9.0f} {ratios[-1][0]:7.1f} "
            f"{ratios[-1][1]:6.1f}  {counts}" + f", Circe {expected}" * (counts != expected),
            flush=True,
        )
    for column in zip(*ratios, strict=True):
        print_ratios(column)
    if differing_names:
        raise SystemExit(f"the counts of {', '.join(differing_names)} differ from Circe's")
