"""The kernels against the reference evaluator. STICKYSTATS_EVENT_SCHEMAS sets the seed count."""

import os
import random
from contextlib import contextmanager
from itertools import product

import pytest
from msgspec.structs import replace

from stickystats.query.events.codec import decode_form
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.planning import sorting, vectors
from stickystats.query.events.work import plan_program
from stickystats.store.events import evaluation
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.fixtures import SCHEMA, VOCABULARY
from tests.support.events.generator import generate_form, generate_patients, generate_schema
from tests.support.events.requests import generate_clinical_patients
from tests.support.events.stores import PatientStore

SCHEMA_COUNT = int(os.environ.get("STICKYSTATS_EVENT_SCHEMAS", 10))
EXPRESSIONS_PER_SCHEMA = 60
BOUNDS = [
    "b.start BETWEEN a.start - 3 AND a.day",
    "b.end <= a.start",
    "b.start >= a.start - 2 AND b.start > a.period_start AND b.end BETWEEN a.start AND a.day",
    "b.tag = a.tag",
    "b.x = a.n AND b.start < a.start",
    "b.code = a.code AND b.start <= a.start AND b.end >= a.start",
    # These limits ascend with the outer event's start.
    "b.start BETWEEN a.start - 3 AND a.start + 1",
    "b.start BETWEEN a.period_start AND a.start AND b.end BETWEEN a.start - 1 AND a.period_end",
    "b.n = a.n AND b.start >= a.period_start AND b.end <= a.period_end",
    "b.start <= a.start AND b.end >= a.start",
    # One limit on each date.
    "b.start <= a.day AND b.end >= a.day",
    "b.start >= a.day AND b.end <= a.start + 5 AND b.flag = a.flag",
    "b.start <= a.day AND b.end <= a.start",
    "b.start >= a.start - 4 AND b.end >= a.day",
    # An overlap within the period.
    "b.start BETWEEN a.period_start AND a.period_end AND b.end BETWEEN a.day AND a.period_end",
    "b.start BETWEEN a.period_start AND a.period_end AND b.start <= a.start + 1 AND "
    "b.end BETWEEN a.start - 4 AND a.period_end",
]
AGGREGATES = [
    *("count({})", "sum(({}).x)", "min(({}).day)", "max(({}).n)", "count_distinct(({}).x)"),
    *("count_distinct(({}).code)", "first({}).x", "last({}).n", "last({}).period_end"),
]


# The first four equal the flag that the store has per event.
PERIOD_CONDITIONS = [
    *("o.start BETWEEN o.period_start AND o.period_end", "o.period_start IS NOT NULL"),
    *("o.start >= o.period_start AND o.flag", "o.period_end >= o.start"),
    *("o.start > o.period_start", "o.start <= o.period_start", "o.start >= o.period_end"),
    *("o.end <= o.period_end", "o.period_end IS NULL", "o.period_start > DATE '1971-01-01'"),
]
# Outer and inner events: sorted or not in the store, repeated, and with masked or changed dates.
SOURCES = [
    ("points", "spans"),
    ("points[one]", "spans[one]"),
    ("union(first(spans), points[some])", "(spans c WHERE c.n > 0)"),
    ("(spans c FROM c.start - 1)", "union(last(points), spans c UNTIL c.day)"),
    ("union(points, points c WHERE c.flag)", "union(spans, spans c WHERE c.n > 0, spans)"),
]


# Each selects the instruction set, 64-bit vectors, or sort keys that need several words.
_BASELINE, _WIDE = (evaluation, "INSTRUCTION_SET", "baseline"), (vectors.Vector, "is_wide", True)
VARIANTS = [[], [_BASELINE], [_WIDE], [_BASELINE, _WIDE], [(sorting, "_WORD_BITS", 14)]]


@contextmanager
def apply_variant(attributes):
    with pytest.MonkeyPatch.context() as patch:
        for attribute in attributes:
            patch.setattr(*attribute)
        yield


def compile_texts(schema, texts):
    code_sets = {"some": {"codes": ["11", "20"]}, "one": {"codes": ["11"]}}
    compiler = Compiler(Graph(schema, VOCABULARY), code_sets, {})
    return list(map(compiler.compile_value, texts))


def compile_windows(schema, outer="points", inner="spans"):
    """Each output is a sum, over the outer events, of one window's aggregate."""
    texts = []
    for bounds, aggregate in product(BOUNDS, AGGREGATES):
        value = aggregate.format(f"{inner} b WHERE {bounds}")
        value += " - a.start" * ("day" in aggregate or "period" in aggregate)
        counts = [f"count({outer} a WHERE {value} >= {limit})" for limit in (-99, 0, 1, 2, 5, 150)]
        texts.append(" + ".join(counts))
    return [node for text in texts for node in compile_texts(schema, [text])]


def check_nodes(store, patients, nodes):
    expected = [evaluate_outputs(nodes, store.schema, patient) for patient in patients]
    for attributes in VARIANTS:
        with apply_variant(attributes):
            assert store.evaluate_nodes(nodes) == expected, attributes


@pytest.mark.parametrize("schema_seed", range(SCHEMA_COUNT))
def test_random_expressions_match_the_reference(schema_seed, tmp_path):
    schema = generate_schema(schema_seed)
    patients = generate_patients(schema, schema_seed, 30)
    store, checked_count = PatientStore(schema, patients, tmp_path), 0
    for index in range(EXPRESSIONS_PER_SCHEMA):
        if encoded := generate_form(schema, schema_seed * EXPRESSIONS_PER_SCHEMA + index)[1]:
            check_nodes(store, patients, decode_form(encoded, Graph(schema, VOCABULARY)))
            checked_count += 1
    assert checked_count > 0.8 * EXPRESSIONS_PER_SCHEMA


@pytest.mark.parametrize("seed", range(4))
def test_every_aggregate_of_every_window_matches_the_reference(seed, tmp_path):
    schema = replace(generate_schema(seed), max_events=2000)
    patients = generate_patients(schema, seed, 400)
    # More events than two of the kernel's bit sets hold.
    patients[0]["spans"] = [event for patient in patients for event in patient["spans"]][:1100]
    patients[0]["points"] = [event for patient in patients for event in patient["points"]][:4]
    patients = patients[:20]
    check_nodes(PatientStore(schema, patients, tmp_path), patients, compile_windows(schema))


@pytest.mark.parametrize("seed", range(len(SOURCES)))
def test_windows_of_every_source_match_the_reference(seed, tmp_path):
    schema = generate_schema(seed)
    patients = generate_patients(schema, seed, 12 if "one" not in SOURCES[seed][0] else 40)
    nodes = compile_windows(schema, *SOURCES[seed])
    check_nodes(PatientStore(schema, patients, tmp_path), patients, nodes)


@pytest.mark.parametrize("source", [source for pair in SOURCES for source in pair])
def test_aggregates_and_eras_of_every_source_match_the_reference(source, tmp_path):
    schema = generate_schema(4)
    patients = generate_patients(schema, 4, 100)
    texts = [aggregate.format(source) for aggregate in AGGREGATES]
    texts += [f"count({source} o WHERE {condition})" for condition in PERIOD_CONDITIONS]
    for eras in (f"eras({source}, 0)", f"eras({source}, 2)"):
        texts += [
            f"count({eras})",
            f"first({eras}).start",
            f"first({eras}).end",
            f"last({eras}).end",
        ]
    store = PatientStore(schema, patients, tmp_path)
    for node in compile_texts(schema, texts):
        check_nodes(store, patients, [node])


@pytest.mark.parametrize(("row_count", "partition_rows"), [(0, 512), (4096, 512), (9000, 4096)])
def test_blocks_and_batches_divide_the_patients(row_count, partition_rows, tmp_path, monkeypatch):
    monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (0, 400_000))
    schema = generate_schema(1)
    patients = generate_patients(schema, 1, row_count)
    texts = ["count(points[some] a WHERE exists(spans b WHERE b.start < a.period_end - 3)) + n"]
    store = PatientStore(schema, patients, tmp_path, partition_rows)
    check_nodes(store, patients, compile_texts(schema, texts))


@pytest.mark.parametrize("max_batch_bytes", [0, 1 << 24])
def test_the_index_of_source_codes_finds_each_event_once(max_batch_bytes, tmp_path, monkeypatch):
    monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (max_batch_bytes, max_batch_bytes))
    schema, generator = replace(SCHEMA, max_events=100), random.Random(0)
    patients = generate_clinical_patients(0, 150)
    for patient in patients:  # Long runs of one code, in which the source code changes.
        sources = generator.choice([["91"], ["91", "92", "11", None], ["11"] * 9 + [None]])
        drugs = patient["drugs"] * generator.choice([1, 10])
        patient["drugs"] = [event | {"source_code": generator.choice(sources)} for event in drugs]
    store = PatientStore(schema, patients, tmp_path)
    for condition in (
        "e.source_code IN ('91', '11')",
        "has_code(e.code, some) OR has_code(e.source_code, some)",
        "e.code = '12' AND e.source_code = '91' OR e.source_code = '92' AND e.visit = 1",
    ):
        events = f"(drugs e WHERE {condition})"
        texts = [f"count({events})", f"count_distinct({events}.code)", f"last({events}).end"]
        texts += [f"min({events}.start)", f"count(eras({events}, 9))"]
        texts += [f"count(labs a WHERE exists({events} b WHERE b.start < a.start))"]
        nodes = compile_texts(schema, texts)
        program = plan_program({node.column_name: node for node in nodes}, schema)
        assert all(item.domain.bounds for item in program if item.domain.table == "drugs")
        check_nodes(store, patients, nodes)


def test_years_match_the_calendar(tmp_path):
    schema = generate_schema(0)
    patients = generate_patients(schema, 0, 100)
    days = [round((year - 1970) * 365.2425) for year in (1, 4, 100, 400, 1900, 2000, 2024, 9998)]
    nodes = compile_texts(schema, [f"year(day + ({day_count}))" for day_count in days])
    check_nodes(PatientStore(schema, patients, tmp_path), patients, nodes)


@pytest.mark.parametrize("width", [1, 7, 15, 16, 17, 24, 25, 26, 30, 31, 32, 33, 48])
def test_columns_of_any_width_match_the_reference(width, tmp_path):
    schema, generator = replace(generate_schema(0), max_events=100), random.Random(width)
    limits = {"minimum": -3, "maximum": 2**width - 5, "nullable": True}
    points, *tables = schema.tables
    columns = tuple(
        replace(item, **limits) if item.name == "n" else item for item in points.columns
    )
    schema = replace(schema, tables=(replace(points, columns=columns), *tables))
    patients = generate_patients(schema, width, 20)
    for patient in patients:  # Full segments, at every bit offset.
        values = [
            None,
            -3,
            limits["maximum"],
            *(generator.randint(-3, limits["maximum"]) for _ in range(9)),
        ]
        patient["points"] = [
            event | {"n": generator.choice(values)} for event in patient["points"] * 9
        ]
    texts = ["min(points.n)", "max(points.n)", "count_distinct(points.n)", "last(points).n"]
    texts += [f"count(points a WHERE a.n >= {2**width // 3 - 3} OR a.n IS NULL)"]
    texts += ["count(points a WHERE count(points b WHERE b.n = a.n AND b.start < a.start) > 9)"]
    store = PatientStore(schema, patients, tmp_path)
    for node in compile_texts(schema, texts):
        check_nodes(store, patients, [node])
