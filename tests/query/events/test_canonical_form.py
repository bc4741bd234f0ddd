"""Which texts share a form, and golden vectors. A changed vector changes draw identities."""

from hashlib import sha256

import pytest

from stickystats.query.canonical.predicate import iterate_leaves
from stickystats.query.events.codec import decode_form
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.rendering import render_form
from stickystats.query.schema.model import parse_schema
from tests.support.events.fixtures import (
    DEFINITIONS,
    SCHEMA,
    SCHEMA_TEXT,
    VOCABULARY,
    encode_text,
)

WINDOW = "exists(drugs a WHERE exists(conditions b WHERE {}))"
# Each group has one form. Its key is the start of that form's SHA-256.
GROUPS = {
    "1b97b6635566d5a2": [
        "count(labs m WHERE m.flag IS NOT NULL)",
        "count(labs m WHERE m.flag <> 'low' OR m.flag = 'low')",
    ],
    "a6c2e169224b7a8e": [
        "exists(labs)",
        "count(LABS) >= 1",
        "count(labs) > 0.5",
        "NOT count(labs) = 0",
    ],
    "947ab8da4eda4140": ["count(labs) >= 2", "count(labs m WHERE TRUE) > 1", "2 * count(labs) > 3"],
    "9a5d7cdea584faf5": ["TRUE", "count(labs) >= 0", "exists(labs) OR NOT exists(labs)"],
    "8ab89cad03aa471b": [
        "baseline",
        "last((labs x WHERE first(drugs[metformin]).start - 1 >= x.start) y "
        "WHERE y.code IN ('17856-6', '4548-4') AND y.value >= 0).VALUE",
    ],
    "731ba126d8937bfd": [
        "is_diagnosed",
        "exists((conditions c WHERE entry.start - c.start BETWEEN 0 AND 365)[diabetes])",
        "exists(conditions c WHERE c.start <= entry.start AND has_code(c.code, diabetes) "
        "AND c.start + 366 > first(entry).start)",
    ],
    "03131cf5153aa1dc": [
        WINDOW.format("b.start < a.start AND b.visit = a.visit"),
        WINDOW.format("a.visit = b.visit AND b.start <= a.start -1"),
        WINDOW.format("NOT (a.start - b.start <= 0 OR a.visit <> b.visit)"),
        "exists(drugs a WHERE exists((conditions b WHERE b.start < a.start) c "
        "WHERE c.visit = a.visit AND c.start < a.start + 5))",
    ],
    "2f1b9367542f15d9": [
        WINDOW.format("b.end = a.end"),
        WINDOW.format("b.end BETWEEN a.end AND a.end"),
    ],
    "597056651881a045": [
        "count(union(labs, drugs, conditions))",
        "count(union(union(conditions, labs), union(drugs)))",
    ],
    "e298b3a415779f98": [
        "count(conditions c WHERE has_code(c.code, 'e119', 'I10'))",
        "count(conditions c WHERE c.code = 'I10' OR c.code = 'E11.9')",
    ],
    "4613ea7653f88a97": [
        "last(eras(drugs d FROM d.start + 1 UNTIL least(d.end + 30, death_date), 7)).end",
        "last(eras(drugs x FROM 1 + x.start UNTIL least(death_date, x.end + 3 * 10), 7.0)).end",
    ],
    "d819c5916ec91e70": ["(baseline + 1) * 0.50 / 3", "(0.5 + 1 / 2 * baseline) / (1 + 2)"],
    "c47cc92cdb71d7cb": [
        "if(sex <> 'male' AND smoker, baseline * year(entry.start), NULL)",
        "if((NOT smoker OR sex = 'male') IS NOT FALSE, NULL, year(entry.start) * baseline)",
    ],
    "294b74a3eeb03356": ["baseline > 7", "NOT baseline <= 7.009", "baseline BETWEEN 7.01 AND 1e30"],
    "eb34914aa6a6c8d0": ["entry.code = last(drugs).code", "NOT last(drugs).code <> entry.code"],
    "999101d2eb49ec03": [
        "greatest(sum(labs.value), min(labs.value), max(labs.value), count_distinct(labs.flag))",
        "greatest(count_distinct(labs.flag), greatest(max(labs.value), min(labs.value)), "
        "sum((labs).value))",
    ],
}


@pytest.mark.parametrize(("digest", "texts"), GROUPS.items())
def test_rewordings_have_the_golden_form(digest, texts):
    assert [sha256(encode_text(text)).hexdigest()[:16] for text in texts] == [digest] * len(texts)


def test_encoding_is_golden():
    assert encode_text("exists(drugs[metformin])") == (
        b'{"nodes":[[{"op":"table","name":"drugs"},[]],'
        b'[{"op":"field","name":"code"},[0]],'
        b'[{"op":"code_set","expression":{"descendants":["10"]},'
        b'"digest":"6a2dd2793eace84422cef62801dbf07fabd8f8173070bedfde8fdb4b77104ad5","system":"omop"},[]],'
        b'[{"op":"has_code"},[1,2]],'
        b'[{"op":"filter"},[0,3]],'
        b'[{"op":"count"},[4]],'
        b'[{"op":"in_ranges","ranges":[[1,null]]},[5]]],'
        b'"outputs":[6],"version":1}'
    )


def test_form_ignores_names_and_unused_definitions():
    code_sets = {"unused": {"codes": ["1"]}, "x": {"descendants": ["10"], "allow_unknown": True}}
    definitions = {"a": "count(labs)", "b": "drugs[X]", "c": "first(B)"}
    assert encode_text("c.start", definitions, code_sets) == encode_text("entry.start")


@pytest.mark.parametrize("texts", GROUPS.values())
def test_form_survives_a_schema_extension(texts):
    text = SCHEMA_TEXT.replace("[columns]", 'max_events = 9\n[columns]\nz = { type = "boolean" }')
    text = text.replace("[events.labs]", '[events.labs]\nabnormal = { type = "boolean" }')
    text = text.replace('"female"]', '"female", "other"]').replace('"high"]', '"high", "normal"]')
    assert encode_text(texts[0], schema=parse_schema(text)) == encode_text(texts[0])


def test_conjuncts_on_events_are_one_derived_column():
    compiler = Compiler(Graph(SCHEMA), {}, {"a": "exists(labs)", "b": "first(labs).flag <> 'low'"})
    predicate = compiler.compile_predicate("a AND sex = 'male' AND (b OR smoker)")
    condition = compiler.compile_condition("(smoker OR b) AND a")
    assert {leaf.column for leaf in iterate_leaves(predicate)} == {"sex", condition.column_name}


def test_rendering_is_a_request():
    outputs = decode_form(encode_text(DEFINITIONS["baseline"]), Graph(SCHEMA, VOCABULARY))
    assert render_form(outputs, SCHEMA) == (
        {
            "set1": {"codes": ["17856-6", "4548-4"], "allow_unknown": True},
            "set2": {"descendants": ["10"], "allow_unknown": True},
        },
        {
            "d1": "drugs e1 WHERE has_code(e1.code, set2)",
            "d2": "first(d1)",
            "d3": "labs e1 WHERE has_code(e1.code, set1) AND (e1.start - d2.start) <= -1 "
            "AND e1.value BETWEEN 0 AND 10000",
            "d4": "last(d3)",
        },
        ["d4.value"],
    )
