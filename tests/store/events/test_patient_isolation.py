"""No patient's result depends on another patient, which a sensitivity of 1 requires."""

import random
from itertools import product

import pytest

from tests.store.events.test_evaluation import BOUNDS, VARIANTS, apply_variant, compile_texts
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore

# `first` and `last` have an element for a patient without events, and these give it a start.
_SOURCES = [
    "(first(spans[one]) c FROM greatest(c.start, DATE '1971-01-05') UNTIL c.end)",
    "(last(spans[some]) c FROM least(c.start, DATE '1971-01-08') UNTIL c.day)",
    "union(first(spans[one]), spans c WHERE c.code = '20')",
    "union(spans[one], spans[some])",
    "spans[one]",
    "(spans c WHERE c.code = '91')",
]
_OUTER_SOURCES = ["points", "spans[some]", "first(points)", "union(last(spans), points[some])"]
_TESTS = ["exists({})"] * 6 + ["count({}) > 1", "first({}).end > a.start"]
_TESTS += ["count_distinct(({}).start) = 1", "max(({}).end) > a.start"]


def generate_texts(rng):
    for bounds, source in product(BOUNDS, _SOURCES):
        yield f"count(points a WHERE exists({source} b WHERE {bounds}))"
        prefix, separator = rng.choice([("", " OR "), ("NOT ", " AND ")])
        condition = separator.join(
            prefix + rng.choice(_TESTS).format(f"{item} b WHERE {bounds}")
            for item in (source, *rng.sample(_SOURCES, 2))
        )
        yield f"count({rng.choice(_OUTER_SOURCES)} a WHERE {condition})"


@pytest.mark.parametrize("seed", range(len(VARIANTS)))
def test_each_result_equals_that_of_a_store_with_only_its_patient(seed, tmp_path_factory):
    schema = generate_schema(seed)
    patients, texts = generate_patients(schema, seed, 24), list(generate_texts(random.Random(seed)))
    for patient in patients[::2]:
        patient["spans"] = []
    nodes = compile_texts(schema, texts)

    def evaluate_patients(rows):
        return PatientStore(schema, rows, tmp_path_factory.mktemp("store")).evaluate_nodes(nodes)

    with apply_variant(VARIANTS[seed]):
        for patient, values in zip(patients, evaluate_patients(patients), strict=True):
            (expected,) = evaluate_patients([patient])
            assert dict(zip(texts, values, strict=True)) == dict(zip(texts, expected, strict=True))
