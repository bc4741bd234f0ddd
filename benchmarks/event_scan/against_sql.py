"""Compares each query of queries.py with its fastest form in DuckDB, and checks every answer."""

import random
import statistics
from itertools import pairwise

import duckdb

from benchmarks.event_scan import facts
from benchmarks.event_scan.measurement import (
    bind_expression,
    evaluate_release,
    measure_cpu_ms,
    print_ratios,
    run_sql,
)
from benchmarks.event_scan.queries import QUERIES
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph

_TIMEOUT_S = 60
_ROUND_COUNT = 3
# DuckDB's table is sorted in these parts, to limit its memory.
_CODE_EDGES = (0, 200_000, 300_000, 500_000, 500_006, 500_016, 500_036, 500_100, 600_000)


def connect_database(directory):
    """The tables are in memory, and the events are sorted by code, patient and day."""
    database = duckdb.connect(config={"threads": 4})

    def select_rows(name, columns):
        return f"SELECT id::INT AS id, {columns} FROM '{directory / name}/*.parquet'"

    day = "({} - DATE '1970-01-01')::INT".format
    periods = select_rows(
        "periods", f"{day('start')} AS first_day, {day('periods.end')} AS last_day"
    )
    events = select_rows("facts", f"{day('start')} AS day, code::INT AS code, value")
    database.execute(
        f"CREATE TABLE patients AS {select_rows('patients', 'birth_year::SMALLINT AS birth_year')};"
        f"CREATE TABLE periods AS {periods} periods; CREATE TABLE facts AS {events} LIMIT 0"
    )
    for low, high in pairwise(_CODE_EDGES):
        condition = f"code >= {low} AND code < {high}"
        database.execute(f"INSERT INTO facts {events} WHERE {condition} ORDER BY code, id, day")
    database.execute("SET threads = 1")  # This takes the least CPU time.
    return database


def draw_concepts(query, generator):
    groups = [facts.CONCEPT_GROUPS[name] for name in query.groups.split()]
    return dict(zip("abc", map(generator.choice, groups), strict=False))


def bind_query(query, concepts):
    code_sets = {name: {"codes": list(map(str, item.codes))} for name, item in concepts.items()}
    compiler = Compiler(Graph(facts.SCHEMA), code_sets, {"entry": "first(facts[a])"})
    return bind_expression(compiler, query.text, query.edges)


def select_events(concept):
    return f"FROM facts WHERE code BETWEEN {concept.codes[0]} AND {concept.codes[-1]}"


def list_statements(query, concepts):
    views = [
        f"{name} AS NOT MATERIALIZED ({select_events(item)})" for name, item in concepts.items()
    ]
    views.append("entry AS (SELECT id, min(day) AS day FROM a GROUP BY id)")
    cells = [
        f"count(*) FILTER (value >= {low} AND value < {high})"
        for low, high in pairwise(query.edges)
    ]
    prefix = f"WITH {', '.join(views)} SELECT {', '.join(cells) or 'count(*)'}"
    return [f"{prefix} FROM ({form})" for form in query.sql_forms]


def find_fastest_statement(database, statements, expected):
    """A form is interrupted when it is clearly slower than an earlier one."""
    durations_ms, timeout_s = {}, _TIMEOUT_S
    for sql in statements:
        row, durations_ms[sql] = run_sql(database, sql, timeout_s)
        if row not in (None, expected):
            raise SystemExit(f"the store returned {expected}, and DuckDB {row} for {sql}")
        timeout_s = min(timeout_s, 0.1 + durations_ms[sql] / 500)
    if timeout_s == _TIMEOUT_S:
        raise SystemExit(f"no form completed within {_TIMEOUT_S / 2} s: {statements[0]}")
    return min(statements, key=durations_ms.get)


def compare_queries(arguments):
    directory, generator = arguments.directory / "facts-export", random.Random(arguments.seed)
    store, database = facts.build_store(directory, arguments.patients), connect_database(directory)
    (event_count,) = database.execute("SELECT count(*) FROM facts").fetchone()
    size_bytes = sum(file.size_bytes for file in store.manifest.files.values())
    print(f"{event_count:,} events, {size_bytes / event_count:.2f} bytes each")
    print("Store ms (worst)  DuckDB ms   Ratio  Events read  First cell  Query")
    ratios = []
    for query in QUERIES:
        concepts = draw_concepts(query, generator)
        release = bind_query(query, concepts)
        expected = evaluate_release(store, release)
        sql = find_fastest_statement(database, list_statements(query, concepts), expected)
        rounds = [
            (
                measure_cpu_ms(evaluate_release, store, release, run_count=1),
                run_sql(database, sql, _TIMEOUT_S)[1],
            )
            for _ in range(_ROUND_COUNT)
        ]
        store_ms, sql_ms = map(statistics.median, zip(*rounds, strict=True))
        ratios.append(sql_ms / store_ms)
        read_count = sum(
            database.execute(f"SELECT count(*) {select_events(item)}").fetchone()[0]
            for item in concepts.values()
        )
        print(
            f"{store_ms:8.2f} {max(rounds)[0]:7.2f} {sql_ms:10.1f} {ratios[-1]:7.1f} "
            f"{read_count:12,} "
            f"{expected[0]:11,}  {query.name}: {query.groups}",
            flush=True,
        )
    print_ratios(ratios)
