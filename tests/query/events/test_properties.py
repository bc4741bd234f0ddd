"""Seeded properties of the canonical form, on random schemas, patients and expressions."""

from collections import defaultdict

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stickystats.query.canonical.conditions import PredicateBuilder
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.events import operations as ops
from stickystats.query.events.codec import decode_form, encode_form
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import list_nodes
from stickystats.query.events.rendering import render_form
from stickystats.query.syntax.parser import parse_where
from tests.support.events.fixtures import VOCABULARY, encode_text, evaluate_form
from tests.support.events.generator import (
    build_scope,
    generate_form,
    generate_patients,
    generate_schema,
)
from tests.support.strategies import schemas, where_texts

EXPRESSIONS_PER_SCHEMA = 60
with_schema_seeds = pytest.mark.parametrize("schema_seed", range(10))


def list_cases(schema, schema_seed):
    seeds = range(schema_seed * EXPRESSIONS_PER_SCHEMA, (schema_seed + 1) * EXPRESSIONS_PER_SCHEMA)
    cases = [(seed, *generate_form(schema, seed, style_seed=seed)) for seed in seeds]
    valid_cases = [case for case in cases if case[2]]
    assert len(valid_cases) > 0.9 * len(cases)
    return valid_cases


@with_schema_seeds
def test_form_has_the_meaning_of_its_text(schema_seed):
    schema = generate_schema(schema_seed)
    patients = generate_patients(schema, schema_seed, 12)
    scopes = [build_scope(schema, patient) for patient in patients]
    varying_count = 0
    for seed, expression, encoded in list_cases(schema, schema_seed):
        expected = list(map(expression.evaluate, scopes))
        assert evaluate_form(encoded, patients, schema) == expected, seed
        varying_count += len(set(expected)) > 1
    assert varying_count > EXPRESSIONS_PER_SCHEMA / 2


@with_schema_seeds
def test_rewordings_have_one_form(schema_seed):
    schema = generate_schema(schema_seed)
    for seed, _, encoded in list_cases(schema, schema_seed):
        assert generate_form(schema, seed, style_seed=seed + 1)[1] == encoded, seed


@with_schema_seeds
def test_encoding_and_rendering_round_trip(schema_seed):
    schema = generate_schema(schema_seed)
    for seed, _, encoded in list_cases(schema, schema_seed):
        graph = Graph(schema, VOCABULARY)
        outputs = decode_form(encoded, graph)
        assert encode_form(outputs, graph) == encoded
        code_sets, definitions, (text,) = render_form(outputs, schema)
        assert encode_text(text, definitions, code_sets, schema) == encoded, seed


@pytest.mark.parametrize("schema_seed", range(3))
def test_unrelated_texts_with_equal_forms_have_equal_results(schema_seed):
    schema = generate_schema(schema_seed)
    scopes = [build_scope(schema, patient) for patient in generate_patients(schema, 0, 20)]
    expressions_by_form = defaultdict(dict)
    for seed in range(1000):
        expression, encoded = generate_form(schema, seed, style_seed=seed, depth=1)
        expressions_by_form[encoded][expression.text] = expression
    groups = [group for form, group in expressions_by_form.items() if form and len(group) > 1]
    assert len(groups) > 50
    for group in groups:
        results = {tuple(map(expression.evaluate, scopes)) for expression in group.values()}
        assert len(results) == 1, list(group)


def test_generator_produces_every_operation():
    operation_types = set()
    for schema_seed in range(3):
        schema = generate_schema(schema_seed)
        for _, _, encoded in list_cases(schema, schema_seed):
            nodes = list_nodes(decode_form(encoded, Graph(schema, VOCABULARY)))
            operation_types.update(type(node.operation) for node in nodes)
    assert operation_types == set(ops.Operation.__args__)


@settings(max_examples=400, derandomize=True, deadline=None)
@given(st.data())
def test_where_without_events_keeps_its_predicate(data):
    schema = data.draw(schemas())
    text = data.draw(where_texts(schema))
    expected = PredicateBuilder(Simplifier(schema)).build_predicate(parse_where(text, schema))
    compiler = Compiler(Graph(schema), {}, {"defined": text})
    assert compiler.compile_predicate(text) == compiler.compile_predicate("defined") == expected
