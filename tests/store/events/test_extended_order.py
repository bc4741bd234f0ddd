"""`first` and `last` select the same values after extensions that add columns of any name."""

import random
from itertools import product

import pytest
from msgspec.structs import replace

from stickystats.query.events.codec import decode_form
from stickystats.query.events.event_order import rank_added_columns
from stickystats.query.events.graph import Graph
from stickystats.query.events.reads import find_form_reads
from stickystats.query.schema.model import InvalidSchema, decode_schema, encode_schema, parse_schema
from tests.query.events.test_reads import TIED_DATES, list_program_reads
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.fixtures import VOCABULARY, encode_text
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore

NAMES = ("day", "flag", "n", "x")
SOURCES = {"points": ["points"], "spans": ["spans"], "union(points, spans)": ["points", "spans"]}


def remove_columns(schema, names):
    tables = tuple(
        replace(table, columns=tuple(c for c in table.columns if (table.name, c.name) not in names))
        for table in schema.tables
    )
    return replace(schema, tables=tables)


def iterate_texts(missing_names):
    for (source, tables), function, name in product(SOURCES.items(), ("first", "last"), NAMES):
        if not any((table, name) in missing_names for table in tables):
            events = f"({source} e {TIED_DATES})"
            yield f"{function}({events}).{name}"
            window = f"{function}({events} b WHERE b.start >= a.start - 9999).{name}"
            if name in ("n", "x"):
                yield f"count(spans a WHERE {window} > 1)"


@pytest.mark.parametrize("seed", range(6))
def test_added_columns_follow_the_existing_ones(seed, tmp_path):
    full_schema = generate_schema(seed)
    patients = generate_patients(full_schema, seed, 40)
    names = random.Random(seed).sample(list(product(("points", "spans"), NAMES)), 6)
    schema, results = remove_columns(full_schema, names), {}
    for index in (0, 1, 3, 4, 6):
        extension = rank_added_columns(schema, remove_columns(full_schema, names[index:]))
        schema = decode_schema(encode_schema(extension))
        (directory := tmp_path / str(index)).mkdir()
        store = PatientStore(schema, patients, directory)
        for text in iterate_texts(names[index:]):
            encoded = encode_text(text, {}, {}, schema)
            outputs = decode_form(encoded, Graph(schema, VOCABULARY))
            values = store.evaluate_nodes(outputs)
            assert values == results.setdefault(text, values), text
            assert values == [evaluate_outputs(outputs, schema, it) for it in patients], text
            columns, order_columns = find_form_reads(encoded, schema)
            assert set(list_program_reads(outputs, schema)) <= columns | order_columns, text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 0.7.0 set no rank")
def test_extension_of_version_0_7_0_keeps_the_selected_events():
    extension = generate_schema(0)
    patients, text = generate_patients(extension, 0, 40), f"first(points e {TIED_DATES}).x"

    def select_values(schema):
        outputs = decode_form(encode_text(text, {}, {}, schema), Graph(schema, VOCABULARY))
        return [evaluate_outputs(outputs, schema, patient) for patient in patients]

    assert select_values(extension) == select_values(remove_columns(extension, [("points", "n")]))


def test_schema_file_cannot_set_a_rank():
    with pytest.raises(InvalidSchema, match="only the coordinator sets"):
        parse_schema("""
            dataset = "d"
            key = "id"
            columns.age = { type = "integer", min = 0, max = 99 }
            events.labs.start = { type = "date", min = 1990-01-01, max = 2030-12-31 }
            events.labs.flag = { type = "boolean", sort_rank = 1 }
        """)
