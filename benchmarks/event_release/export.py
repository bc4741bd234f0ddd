"""OMOP events for a library of definitions, with Circe's counts, and exports of any size.

An export repeats one sample of patients under new keys, so its true counts are multiples of the
sample's. The schema has the OMOP columns that the library reads. The measurements and observations
that no concept set has are in a table of only date, code and value, to save disk space.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import tomli_w

from benchmarks.event_scan import omop_export
from benchmarks.event_scan.against_circe import connect_database
from stickystats.atlas.cohort import import_cohort
from stickystats.atlas.omop import CDM_TABLES, build_omop_document
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.query.request import ReleaseRequest, define_request
from tests.atlas.cdm import read_vocabulary
from tests.atlas.circe import translate_sql
from tests.atlas.definitions import SCHEMA
from tests.atlas.network import VOCABULARY_QUERIES

SAMPLE_PATIENT_COUNT = 4096
UNREAD_TABLE = "other_facts"
_COPIES_PER_FILE = 64
_BACKGROUND_TABLES = ("measurement", "observation")
# These sort the store, so that a block has no patient twice.
_SORT_COLUMNS = {"copy": {"type": "integer", "min": 0, "max": 8191}, "is_odd": {"type": "boolean"}}


def read_definitions(library: Path) -> dict[str, dict]:
    paths = sorted((library / "inst/cohorts").glob("*.json"))
    return {path.stem: json.loads(path.read_bytes()) for path in paths}


@cache
def _connect_database(directory: Path):
    return connect_database(directory / "cdm")


def _count_persons(directory: Path, library: Path, name: str) -> int:
    database = _connect_database(directory)
    sql = translate_sql((library / f"inst/sql/sql_server/{name}.sql").read_text("utf-8"))
    database.execute(f"BEGIN; {sql}")
    (count,) = database.execute("SELECT count(DISTINCT subject_id) FROM cohort").fetchone()
    database.execute("ROLLBACK")
    return count


def _build_schema(definitions: list[dict], vocabulary) -> dict:
    names, statistics = set(), [{"kind": "count", "where": "exists(cohort)", "rho": "1"}]
    for definition in definitions:
        request = ReleaseRequest(dataset="omop", statistics=statistics, **import_cohort(definition))
        (result,) = define_request(request, SCHEMA, vocabulary=vocabulary).statistics
        names.update(result.statistic.events.inputs)
    document = build_omop_document() | {"excess_events": "thin"}
    document["columns"] = _SORT_COLUMNS | document["columns"]
    tables = document["events"]
    document["events"] = {
        table: {
            name: fields
            for name, fields in columns.items()
            if name in ("start", "end") or f"{table}.{name}" in names
        }
        for table, columns in tables.items()
        if table in names
    }
    value = {"type": "integer", "min": 0, "max": 65_535}
    unread = {name: tables["observation"][name] for name in ("start", "code")} | {"value": value}
    document["events"][UNREAD_TABLE] = unread
    return document


def _select_column(table: str, name: str) -> str:
    sources = CDM_TABLES[table].sources
    sql = sources.get(name, "NULL::INT")
    if name == "end":
        sql = f"coalesce({sql.removesuffix('::INT')}, {sources['start']} + 1)"
    elif name == "visit":
        sql = f"dense_rank() OVER (PARTITION BY person_id ORDER BY {sql}) + 0 * {sql}"
    elif "." in sql:  # The sample has no providers and no care sites.
        sql = "NULL::INT"
    return f'{sql} AS "{name}"'


def _list_queries(schema: dict) -> dict[str, str]:
    queries = {
        "person": "SELECT person_id, person_id % 2 = 1 AS is_odd, year_of_birth AS birth_year, "
        "gender_concept_id::TEXT AS gender_concept, '0' AS race_concept, "
        "'0' AS ethnicity_concept FROM person"
    }
    unread_queries = []
    for table in schema["events"].keys() - {UNREAD_TABLE}:
        columns = ", ".join(_select_column(table, name) for name in schema["events"][table])
        queries[table] = f"SELECT person_id, {columns} FROM {table}"
        if table in _BACKGROUND_TABLES:
            is_unread = f"{table}_concept_id NOT IN (SELECT concept_id FROM concept)"
            unread_queries.append(
                f"SELECT person_id, {table}_date AS start, {table}_concept_id AS code, "
                f"least(value_as_number, 65535)::INT AS value FROM {table} WHERE {is_unread}"
            )
            queries[table] += f" WHERE NOT {is_unread}"
    return queries | {UNREAD_TABLE: " UNION ALL ".join(unread_queries)}


def create_sample(directory: Path, library: Path, worker_count: int) -> None:
    """Write `schema.toml`, `vocabulary`, a file per table in `sample`, and last `counts.json`."""
    definitions = read_definitions(library)
    table_sets = omop_export.list_table_sets(list(definitions.values()))
    omop_export.write_vocabulary(directory / "cdm", list(definitions.values()))
    for path in (directory / "cdm").glob("concept*/*"):  # A vocabulary's ids have 32 bits.
        table = pq.read_table(path)
        ids = [column for column in table.columns if pa.types.is_integer(column.type)]
        pq.write_table(table.filter(pc.less(pc.max_element_wise(*ids), 2**31)), path)
    omop_export.write_shard(table_sets, directory / "cdm", SAMPLE_PATIENT_COUNT, 0)
    with ProcessPoolExecutor(worker_count) as executor:
        counts = list(executor.map(partial(_count_persons, directory, library), definitions))
    database = _connect_database(directory)
    schema = _build_schema(list(definitions.values()), read_vocabulary(database))
    (directory / "schema.toml").write_text(tomli_w.dumps(schema))
    for name, queries in (("athena", VOCABULARY_QUERIES), ("sample", _list_queries(schema))):
        (directory / name).mkdir(exist_ok=True)
        for table, query in queries.items():
            database.sql(query).write_parquet(str(directory / name / f"{table}.parquet"))
    build_vocabulary(directory / "athena", directory / "vocabulary")
    (directory / "counts.json").write_text(json.dumps(dict(zip(definitions, counts, strict=True))))


def _write_copies(directory: Path, task: tuple[Path, int, range]) -> int:
    path, row_count, copies = task
    sample = pq.read_table(path)[:row_count]
    (directory / path.stem).mkdir(parents=True, exist_ok=True)

    def create_copy(copy: int) -> pa.Table:
        keys = pc.add(sample["person_id"], copy * SAMPLE_PATIENT_COUNT)
        table = sample.set_column(0, "person_id", keys)
        is_person = path.stem == "person"
        return table.append_column("copy", pa.repeat(copy, len(table))) if is_person else table

    output_path = directory / path.stem / f"part-{copies.start}.parquet"
    with pq.ParquetWriter(output_path, create_copy(0).schema, compression="zstd") as writer:
        for copy in copies:
            writer.write_table(create_copy(copy))
    return len(sample) * len(copies) * (path.stem != "person")


def write_export(
    sample_directory: Path, directory: Path, copy_count: int, mean_event_count: int, workers: int
) -> int:
    """Return the number of events. UNREAD_TABLE fills up to `mean_event_count` per patient."""
    paths = sorted(sample_directory.glob("*.parquet"))
    counts = {path.stem: pq.read_metadata(path).num_rows for path in paths}
    read_count = sum(counts.values()) - counts["person"] - counts[UNREAD_TABLE]
    counts[UNREAD_TABLE] = max(0, mean_event_count * SAMPLE_PATIENT_COUNT - read_count)
    tasks = [
        (path, counts[path.stem], range(first, min(first + _COPIES_PER_FILE, copy_count)))
        for path in paths
        for first in range(0, copy_count, _COPIES_PER_FILE)
    ]
    with ProcessPoolExecutor(workers) as executor:
        return sum(executor.map(partial(_write_copies, directory), tasks))
