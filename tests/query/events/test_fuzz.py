"""Seeded mutations of valid texts and forms are refused with InvalidRequest, or evaluate."""

import json
import random
from copy import deepcopy

import pytest

from stickystats.query.errors import InvalidRequest
from stickystats.query.events.codec import decode_form, encode_form
from stickystats.query.events.graph import Graph
from stickystats.query.events.nodes import list_nodes
from stickystats.query.events.rendering import render_form
from stickystats.query.syntax.tokens import tokenize_where
from tests.support.events.fixtures import (
    JSON_VALUES,
    VOCABULARY,
    encode_text,
    evaluate_form,
    list_slots,
)
from tests.support.events.generator import (
    ExpressionGenerator,
    generate_form,
    generate_patients,
    generate_schema,
)

TOKENS = [
    *[
        "(",
        ")",
        "[",
        "]",
        ",",
        ".",
        "+",
        "-",
        "*",
        "/",
        "=",
        "<",
        "<>",
        "'",
        '"',
        "\x00",
        "�",
        "é",
        "ß",
        "''",
        "'*'",
        "'2020-02-30'",
        "'0001-01-01'",
    ],
    *[
        "NULL",
        "NOT",
        "AND",
        "OR",
        "IN",
        "IS",
        "BETWEEN",
        "WHERE",
        "FROM",
        "UNTIL",
        "DATE",
        "TRUE",
        "if",
        "eras",
        "union",
        "year",
        "id",
    ],
    *[
        "points",
        "code",
        "start",
        "tag",
        "0",
        "1e30",
        "1e-30",
        "-.5",
        "1e999999999999999",
        "9223372036854775807",
    ],
]
with_seeds = pytest.mark.parametrize("seed", range(4))


def check_accepted_form(encoded, schema, patients):
    """The evaluator checks every value against its type. A valid rendering has the same results."""
    results = evaluate_form(encoded, patients, schema)
    outputs = decode_form(encoded, Graph(schema, VOCABULARY))
    code_sets, definitions, texts = render_form(outputs, schema)
    try:
        recompiled = encode_text(texts[0], definitions, code_sets, schema)
    except InvalidRequest:
        return
    assert evaluate_form(recompiled, patients, schema) == results, (definitions, texts)


def list_forms(schema, seed):
    forms = [generate_form(schema, 40 * seed + index)[1] for index in range(40)]
    return list(filter(None, forms))


@with_seeds
def test_mutated_text(seed):
    generator, schema = random.Random(seed), generate_schema(seed)
    patients, accepted_count = generate_patients(schema, seed, 2), 0
    for _ in range(2000):
        source = ExpressionGenerator(generator.random(), generator.random())
        tokens = tokenize_where(source.generate_output(3).text)[:-3]
        for _ in range(generator.randint(1, 2)):
            index = generator.randrange(len(tokens) + 1)
            inserted = generator.choices(TOKENS + tokens, k=generator.randint(0, 2))
            tokens[index : index + generator.randint(0, 2)] = inserted
        try:
            encoded = encode_text(" ".join(tokens), source.definitions, source.code_sets, schema)
        except InvalidRequest as error:
            assert len(str(error).encode()) < 1000
            continue
        check_accepted_form(encoded, schema, patients)
        accepted_count += 1
    assert 50 < accepted_count < 1000


@with_seeds
def test_mutated_encoding(seed):
    generator, schema = random.Random(seed), generate_schema(seed)
    patients, accepted_count = generate_patients(schema, seed, 2), 0
    for original in generator.choices(list_forms(schema, seed), k=2000):
        slots = list_slots(form := json.loads(original))
        (container, key), (other, other_key) = generator.choices(slots, k=2)
        container[key] = generator.choice(
            [deepcopy(other[other_key]), generator.choice(JSON_VALUES)]
        )
        encoded = bytearray(json.dumps(form, separators=(",", ":")).encode())
        if generator.random() < 0.1:
            encoded[generator.randrange(len(encoded))] = generator.randrange(256)
        try:
            decode_form(bytes(encoded), Graph(schema, VOCABULARY))
        except InvalidRequest:
            continue
        check_accepted_form(bytes(encoded), schema, patients)
        accepted_count += encoded != original
    assert accepted_count > 0


@with_seeds
def test_recombined_nodes(seed):
    """Most mutated encodings fail on their node order, so this covers the type rules directly."""
    generator, schema = random.Random(seed), generate_schema(seed)
    patients, graph = generate_patients(schema, seed, 2), Graph(schema, VOCABULARY)
    nodes = list_nodes([decode_form(form, graph)[0] for form in list_forms(schema, seed)])
    accepted_forms = set()
    for _ in range(4000):
        template = generator.choice(nodes)
        operands = [generator.choice([node, generator.choice(nodes)]) for node in template.operands]
        try:
            if (node := graph.add_node(template.operation, *operands)) is not template:
                nodes.append(node)
                accepted_forms.add(encode_form([node], graph))
        except InvalidRequest:
            continue
    assert len(accepted_forms) > 50
    for encoded in accepted_forms:
        check_accepted_form(encoded, schema, patients)
