"""The kernels against the reference evaluator. STICKYSTATS_EVENT_SCHEMAS sets the seed count."""

import os
import random
from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.query.events.codec import decode_form
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.store.events import _events, evaluation
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.fixtures import VOCABULARY
from tests.support.events.generator import generate_form, generate_patients, generate_schema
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
]
AGGREGATES = [
    *("count({})", "sum(({}).x)", "min(({}).day)", "max(({}).n)", "count_distinct(({}).x)"),
    *("count_distinct(({}).code)", "first({}).x", "last({}).n", "last({}).period_end"),
]


def compile_texts(schema, texts):
    compiler = Compiler(Graph(schema, VOCABULARY), {"some": {"codes": ["11", "20"]}}, {})
    return list(map(compiler.compile_value, texts))


def compile_windows(schema):
    """Each output is a sum, over the outer events, of one window's aggregate."""
    texts = []
    for bounds, aggregate in product(BOUNDS, AGGREGATES):
        value = aggregate.format(f"spans b WHERE {bounds}")
        value += " - a.start" * ("day" in aggregate or "period" in aggregate)
        counts = [f"count(points a WHERE {value} >= {limit})" for limit in (-99, 0, 1, 2, 5, 150)]
        texts.append(" + ".join(counts))
    return compile_texts(schema, texts)


def check_nodes(store, patients, nodes):
    expected = [evaluate_outputs(nodes, store.schema, patient) for patient in patients]
    assert store.evaluate_nodes(nodes) == expected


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


@pytest.mark.parametrize(("row_count", "partition_rows"), [(0, 512), (4096, 512), (9000, 8192)])
def test_blocks_batches_and_threads_divide_the_patients(
    row_count, partition_rows, tmp_path, monkeypatch
):
    monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (0, 400_000))
    monkeypatch.setattr(evaluation, "_ROWS_PER_THREAD", 1000)
    schema = generate_schema(1)
    patients = generate_patients(schema, 1, row_count)
    texts = ["count(points[some] a WHERE exists(spans b WHERE b.start < a.period_end - 3)) + n"]
    store = PatientStore(schema, patients, tmp_path, partition_rows)
    check_nodes(store, patients, compile_texts(schema, texts))


def test_years_match_the_calendar(tmp_path):
    schema = generate_schema(0)
    patients = generate_patients(schema, 0, 100)
    days = [round((year - 1970) * 365.2425) for year in (1, 4, 100, 400, 1900, 2000, 2024, 9998)]
    nodes = compile_texts(schema, [f"year(day + ({day_count}))" for day_count in days])
    check_nodes(PatientStore(schema, patients, tmp_path), patients, nodes)


def test_damaged_bytes_and_programs_stay_within_bounds(tmp_path, monkeypatch):
    """`make sanitize` detects any access outside a vector."""
    schema, generator = generate_schema(2), random.Random(2)
    store = PatientStore(schema, generate_patients(schema, 2, 200), tmp_path)
    nodes = compile_windows(schema) + compile_texts(
        schema, ["count(eras(union(points[some], spans), 1)) / x", "first(spans).tag"]
    )
    content, run_program = np.frombuffer(store.store._file.mapping, np.uint8), _events.run_program
    original, used_offsets = content.copy(), np.flatnonzero(content).tolist()

    def run_mutated_program(*arguments):
        domains, steps = arguments[4:6]
        name, registers, parameters, buffer = steps[index := generator.randrange(len(steps))]
        registers = [
            generator.choice(
                [other for other, item in enumerate(domains) if item == domains[number]]
            )
            for number in registers
        ]
        parameters = [generator.choice([item, item, -1, 64, 2**62]) for item in parameters]
        steps[index] = (name, tuple(registers), tuple(parameters), buffer)
        run_program(*arguments)

    error_count, trial_count = 0, 200 * SCHEMA_COUNT
    for trial in range(trial_count):
        monkeypatch.setattr(
            _events, "run_program", run_program if trial % 2 else run_mutated_program
        )
        content[:] = original
        for offset in generator.sample(used_offsets, 40 * (trial % 2)):
            content[offset - generator.randrange(4)] = generator.randrange(256)
        try:
            store.compute_planes([generator.choice(nodes)])
        except (ValueError, MemoryError):
            error_count += 1
    assert 0.1 * trial_count < error_count < 0.9 * trial_count
