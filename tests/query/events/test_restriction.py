"""The restriction of a statistic on events is its canonical form under the older schema."""

import json
import operator

import pytest
from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.identity import get_statistic_id
from stickystats.query.request import decode_request, define_request
from stickystats.query.schema.model import encode_schema, parse_schema
from stickystats.query.statistics.restriction import Restrictor, restrict_definitions
from tests.query.test_event_requests import POOLING, define_statistic
from tests.support.events.fixtures import SCHEMA, SCHEMA_TEXT, VOCABULARY, evaluate_form
from tests.support.events.generator import (
    ExpressionGenerator,
    build_scope,
    generate_patients,
    generate_schema,
)

OLD_SCHEMA_TEXT = SCHEMA_TEXT.replace('"female"], nullable = true', '"female"]')
OLD_SCHEMA = parse_schema(OLD_SCHEMA_TEXT)
NEW_SCHEMA = parse_schema(
    OLD_SCHEMA_TEXT.replace('"female"]', '"female", "other"]').replace('"high"]', '"high", "x"]')
)
HAS_LOW_LAB = "exists(labs l WHERE l.flag >= 'low')"
DEFINE = {"n": "count(labs l WHERE l.flag > 'high' AND l.value > 5)"}


def restrict_definition(definition, old_schema, new_schema, restricts_events=True):
    schemas = (encode_schema(new_schema), {0: encode_schema(old_schema)})
    restricted = restrict_definitions([definition], *schemas, restricts_events=restricts_events)
    return restricted[0][0] if restricted else get_statistic_id(definition)


@pytest.mark.parametrize(
    "fields",
    [
        {"where": HAS_LOW_LAB},
        {"where": f"sex <> 'male' AND NOT {HAS_LOW_LAB}"},
        {"where": "exists(labs l WHERE (l.flag > 'low') IS NOT TRUE)"},
        {"where": "exists(labs l WHERE l.flag > 'low')"},
        {"where": "sex IN ('female', 'male') OR count(labs) > 1"},
        {"where": "sex NOT IN ('female', 'male') AND count(labs) > 1"},
        {"where": "sex <> 'male' AND (sex = 'female' OR count(labs) > 1)"},
        {"where": "sex > 'female' OR count(labs) > 1 AND has_code(history, 'E11*')"},
        {"where": "exists(drugs d WHERE exists(labs l WHERE l.start > d.end AND l.flag >= 'low'))"},
        {"by": [{"cases": [HAS_LOW_LAB, "n > 2"]}]},
        {"by": [{"column": "n", "edges": [0, 1, 5]}]},
        {"kind": "mean", "column": "n", "lower": 0, "upper": 9},
    ],
)
def test_restriction_has_the_id_under_the_older_schema(fields):
    old, new = (
        define_statistic(fields, schema, define=DEFINE).definition
        for schema in (OLD_SCHEMA, NEW_SCHEMA)
    )
    assert old != new
    assert restrict_definition(new, OLD_SCHEMA, NEW_SCHEMA) == get_statistic_id(old)
    assert restrict_definition(new, OLD_SCHEMA, NEW_SCHEMA, False) != get_statistic_id(old)


@pytest.mark.parametrize("bound", range(12))
def test_defined_comparison_has_the_id_under_the_older_schema(bound):
    first_start = f"first(labs l WHERE l.flag >= 'low' AND l.value > {bound}).start"
    fields, define = {"by": [{"column": "x"}]}, {"x": f"{first_start} < last(labs).start"}
    old, new = (
        define_statistic(fields, schema, define=define).definition
        for schema in (OLD_SCHEMA, NEW_SCHEMA)
    )
    assert restrict_definition(new, OLD_SCHEMA, NEW_SCHEMA) == get_statistic_id(old)


@pytest.mark.xfail(strict=True, reason="a restriction does not fold a constant condition")
def test_conditional_with_a_constant_test_has_the_id_under_the_older_schema():
    fields = {"by": [{"column": "x", "edges": [0, 1, 5]}]}
    define = {"x": "if(first(labs).flag > 'low', count(labs), 2)"}
    old, new = (
        define_statistic(fields, schema, define=define).definition
        for schema in (OLD_SCHEMA, NEW_SCHEMA)
    )
    assert restrict_definition(new, OLD_SCHEMA, NEW_SCHEMA) == get_statistic_id(old)


@pytest.mark.xfail(strict=True, reason="axes on defined values are sorted by their digests")
def test_two_defined_axes_keep_their_order():
    fields = {"by": [{"column": name, "edges": [0, 1]} for name in ("n", "other")]}
    for bound in range(8):
        define = DEFINE | {"other": f"count(labs l WHERE l.value > {bound})"}
        old, new = (
            define_statistic(fields, schema, define=define).definition
            for schema in (OLD_SCHEMA, NEW_SCHEMA)
        )
        assert restrict_definition(new, OLD_SCHEMA, NEW_SCHEMA) == get_statistic_id(old)


def test_form_that_the_schema_cannot_evaluate_keeps_its_id():
    definition = define_statistic({"where": HAS_LOW_LAB}, NEW_SCHEMA).definition
    schema = replace(SCHEMA, tables=tuple(it for it in SCHEMA.tables if it.name != "labs"))
    restrictor = Restrictor(schema, restricts_events=True)
    assert restrictor.get_restricted_id(definition) == get_statistic_id(definition)


def test_step_limit_gives_no_id():
    definition = define_statistic({"where": HAS_LOW_LAB}, NEW_SCHEMA).definition
    with pytest.raises(TooLarge):
        Restrictor(OLD_SCHEMA, 50, restricts_events=True).get_restricted_id(definition)


class OrderingGenerator(ExpressionGenerator):
    """Half of the conditions compare a category with a literal by `>=` or `<`."""

    def _generate_condition(self, depth, alias):
        if self.random.random() < 0.5:
            return super()._generate_condition(depth, alias)
        subject = self.generate_value("category", self.random.randint(0, depth), alias)
        symbol, compare = self.random.choice([(">=", operator.ge), ("<", operator.lt)])

        def evaluate(scope):
            return None if (value := subject.evaluate(scope)) is None else compare(value, "b")

        return subject._replace(text=f"({subject.text} {symbol} 'b')", evaluate=evaluate)


def extend_categories(owner, values):
    """`owner` is a schema or a table."""
    columns = [
        replace(it, values=it.values + values, maximum=it.maximum + len(values))
        if it.type == "category"
        else it
        for it in owner.columns
    ]
    return replace(owner, columns=tuple(columns))


def define_value(generator, text, schema, is_filter):
    fields = {"by": [{"column": "result", "edges": [0, 1]}], "kind": "histogram"}
    body = {
        "dataset": "test",
        "code_sets": generator.code_sets,
        "define": generator.definitions | {"result": text},
        "statistics": [({"kind": "count", "where": text} if is_filter else fields) | {"rho": 1}],
    }
    request = decode_request(json.dumps(body).encode())
    return define_request(request, schema, POOLING, vocabulary=VOCABULARY).statistics[0]


@pytest.mark.parametrize("schema_seed", range(10))
def test_random_restrictions_keep_the_values_and_find_the_older_id(schema_seed):
    old_schema = generate_schema(schema_seed)
    new_schema = extend_categories(old_schema, ("aa", "z"))
    tables = tuple(extend_categories(table, ("aa", "z")) for table in old_schema.tables)
    new_schema = replace(new_schema, tables=tables)
    patients, changed_count = generate_patients(old_schema, schema_seed, 12), 0
    for seed in range(100 * schema_seed, 100 * schema_seed + 100):
        generator, is_filter = OrderingGenerator(seed, seed), seed % 2
        expression = generator.generate_value("boolean" if is_filter else "integer", 3, None)
        try:
            old, new = (
                define_value(generator, expression.text, schema, is_filter)
                for schema in (old_schema, new_schema)
            )
        except InvalidRequest:  # The generator tracks no bounds, and no values of a conditional.
            continue
        changed_count += old.definition != new.definition
        restricted_id = restrict_definition(new.definition, old_schema, new_schema)
        assert restricted_id == get_statistic_id(old.definition), (seed, expression.text)
        if new.statistic.events and not is_filter:
            form = Restrictor(old_schema, restricts_events=True).restrict_statistic(new.statistic)
            expected = [expression.evaluate(build_scope(old_schema, it)) for it in patients]
            assert evaluate_form(form.events.graph, patients, old_schema) == expected, seed
    assert changed_count > 20
