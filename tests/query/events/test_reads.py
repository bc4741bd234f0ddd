"""A statistic depends on no stored column that `find_reads` omits."""

import random
from collections import Counter
from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.ingest.events.thinning import thin_events
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.codec import decode_form
from stickystats.query.events.form import list_input_names
from stickystats.query.events.graph import Graph
from stickystats.query.events.planning.indexes import OBSERVED_COLUMN, list_index_columns
from stickystats.query.events.reads import find_form_reads
from stickystats.query.events.work import plan_program
from stickystats.query.schema.event_tables import DATE_COLUMNS
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.fixtures import SCHEMA, VOCABULARY, encode_text
from tests.support.events.generator import (
    ExpressionGenerator,
    generate_form,
    generate_patients,
    generate_schema,
)

TIED_DATES = "FROM '1970-12-31' UNTIL '1970-12-31'"


@pytest.mark.parametrize(
    ("text", "columns", "order_columns"),
    [
        ("first(labs).start", "labs", ""),
        ("exists(last(labs))", "labs", ""),
        ("first(labs).code", "labs labs.code", ""),
        ("first(labs).period_end", "labs periods", ""),
        ("first(labs).value", "labs labs.value", "labs.code labs.flag"),
        ("max((labs m WHERE m.start = first(labs).start).value)", "labs labs.value", ""),
        ("first(labs m WHERE m.value > 1).start", "labs labs.value", ""),
        ("exists(first(labs) m WHERE m.flag = 'low')", "labs labs.flag", "labs.code"),
        ("count(eras(first(labs), 1))", "labs", ""),
        # The union lacks `code`, whose systems differ, and `source_code`.
        (
            "first(union(drugs, conditions)).visit",
            "drugs drugs.visit conditions conditions.visit",
            "",
        ),
        (
            "exists(drugs d WHERE exists(conditions c WHERE c.visit = d.visit))",
            "drugs drugs.visit conditions conditions.visit",
            "",
        ),
        (
            "exists(drugs d WHERE exists(labs m WHERE m.period_start = d.end))",
            "drugs labs periods",
            "",
        ),
    ],
)
def test_reads(text, columns, order_columns):
    reads = find_form_reads(encode_text(text), SCHEMA)
    assert reads == (set(columns.split()), set(order_columns.split()))


def iterate_forms(schema, seed):
    """Yield random forms, and ones that select among random events with equal dates."""
    for form_seed in range(100 * seed, 100 * seed + 30):
        if encoded := generate_form(schema, form_seed, depth=1 + form_seed % 3)[1]:
            yield encoded
        generator = ExpressionGenerator(form_seed)
        events, choice = generator._generate_events(form_seed % 3), generator.random.choice
        selection = f"{choice(['first', 'last'])}(({events.text}) e {TIED_DATES})"
        text = f"{selection}.{choice(list(events.kinds))}"
        with suppress(InvalidRequest):
            yield encode_text(text, generator.definitions, generator.code_sets, schema)


def replace_input(patients, other_patients, name, generator):
    """Return `patients` with the values of `other_patients` in one column or table."""
    table, _, column = name.partition(".")
    if not column:
        pairs = zip(patients, other_patients, strict=True)
        return [patient | {name: other[name]} for patient, other in pairs]
    values = [event[column] for patient in other_patients for event in patient[table]]
    return [
        patient | {table: [event | {column: generator.choice(values)} for event in patient[table]]}
        for patient in patients
    ]


def list_program_reads(outputs, schema):
    for vector in plan_program({node.column_name: node for node in outputs}, schema):
        table = vector.domain.table
        if vector.kernel == "read_codes":
            yield f"{table}.{list_index_columns(schema, schema.find_table(table))[0]}"
        elif vector.reference and vector.reference.kind in ("patient_column", "patient_codes"):
            yield vector.reference.name
        elif table and vector.reference and vector.reference.kind == "event_column":
            if (name := vector.reference.name) == OBSERVED_COLUMN.name:
                yield schema.observation_periods
            else:
                yield table if name in DATE_COLUMNS else f"{table}.{name}"


@pytest.mark.parametrize("seed", range(12))
def test_output_is_independent_of_every_other_column(seed):
    schema, generator, counts = generate_schema(seed), random.Random(seed), Counter()
    patients, others = (generate_patients(schema, seed + offset, 8) for offset in (0, 1000))
    for encoded in iterate_forms(schema, seed):
        outputs = decode_form(encoded, Graph(schema, VOCABULARY))
        columns, order_columns = find_form_reads(encoded, schema)
        assert set(list_program_reads(outputs, schema)) <= columns | order_columns

        def evaluate_patients(rows, outputs=outputs):
            return [evaluate_outputs(outputs, schema, row) for row in rows]

        expected = evaluate_patients(patients)
        for name in sorted(set(list_input_names(schema)) - columns):
            values = evaluate_patients(replace_input(patients, others, name, generator))
            assert values == expected or name in order_columns, (name, encoded)
            counts[values == expected] += 1
    assert counts[True] > 500 and counts[False] > 0


def list_thinned_dates(schema, records):
    """Return the dates of the `labs` that thinning keeps. `records` has each table's codes."""
    tables = {
        name: np.rec.fromarrays([range(len(codes)), codes], names="start,code")
        for name, codes in records.items()
    }
    return np.flatnonzero(thin_events(schema, tables)["labs"]).tolist()


@pytest.mark.parametrize(
    ("name", "changes"),
    [
        ("labs.code", {"labs": [0, 0, 0, 1, 1, 0, 0, 0]}),
        ("drugs.code", {"drugs": [0, 1, 2, 3]}),
        ("drugs", {"drugs": []}),
    ],
)
def test_thinned_dates_depend_on_every_event_column(name, changes):
    labs = SCHEMA.find_table("labs")
    schema = replace(SCHEMA, tables=(labs, replace(labs, name="drugs")), max_events=6)
    records = {"labs": [0] * 8, "drugs": [0] * 4}
    assert list_thinned_dates(schema, records) != list_thinned_dates(schema, records | changes)
    graph = encode_text("count(labs)")
    assert name in find_form_reads(graph, replace(schema, excess_events="thin")).order_columns
    assert not find_form_reads(graph, schema).order_columns


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="max_events covers all tables")
def test_added_table_keeps_the_thinned_events():
    labs = SCHEMA.find_table("labs")
    schema = replace(SCHEMA, tables=(labs,), max_events=6)
    extended = replace(schema, tables=(labs, replace(labs, name="drugs")))
    expected = list_thinned_dates(schema, {"labs": [0] * 8})
    assert list_thinned_dates(extended, {"labs": [0] * 8, "drugs": [0]}) == expected


@pytest.mark.parametrize("text", ["count(periods)", "birth_year + 1"])
def test_thinning_does_not_affect_periods_or_patients(text):
    schema = replace(SCHEMA, excess_events="thin")
    assert not find_form_reads(encode_text(text), schema).order_columns
