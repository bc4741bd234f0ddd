"""Invalid and oversized requests are refused with their position, cause and fix."""

import re

import pytest

from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events import limits
from stickystats.query.events.codec import decode_form
from stickystats.query.events.graph import Graph
from stickystats.query.events.rendering import render_form
from stickystats.query.events.work import check_event_work
from tests.support.events.fixtures import SCHEMA, VOCABULARY, encode_text

NESTED = "exists(labs a WHERE exists(labs ^b WHERE {}))"


# In each text, ^ marks the position that the error must name.
@pytest.mark.parametrize(
    ("marked_text", "message"),
    [
        ("exists(labs ^WHERE value > 1)", "events alias [WHERE condition]"),
        ("exists(labs ^AS m WHERE TRUE)", "without AS"),
        ("exists(labs ^m)", "an alias followed by WHERE"),
        ("exists(labs[^'4548-4'])", "the name of a set in `code_sets`"),
        ("entry.start - 365 ^days", "plain integer"),
        ("baseline ^% 2", "+ - * /"),
        ("smoker ^&& smoker", "use AND"),
        ("sex = ^'male", "no closing quote"),
        ("smoker IS ^1", "NULL, TRUE or FALSE"),
        ("count(^*)", "expected a name"),
        ("1 + ^1e9999999999999999", "expected a decimal number"),
        ("death_date > ^DATE '2021-02-29'", "invalid date"),
        ("exists(^drug)", "did you mean 'drugs'?"),
        ("^entri.start", "did you mean 'entry'?"),
        ("exists(drugs[^metformine])", "did you mean 'metformin'?"),
        ("entry.^strat", "did you mean 'start'?"),
        ("^exist(labs)", "did you mean 'exists'?"),
        ("^patient_id", "is the key"),
        ("exists(^metformin)", "use table[metformin]"),
        ("exists(labs m WHERE ^value > 1)", "write 'm.value'"),
        ("exists(labs m WHERE ^m > 1)", "needs a column"),
        ("exists(labs m WHERE m.^value)", "add a comparison"),
        ("labs.^value", "use first(events).value"),
        ("smoker AND ^labs", "use exists(events)"),
        ("count(^baseline)", "expected events"),
        ("^history", "use has_code"),
        ("first(union(labs, drugs)).^value", "all its operands"),
        ("exists(union(labs, drugs)[^hba1c])", "apply it to each table"),
        ("^min(baseline, 1)", "use least or greatest"),
        ("^sum(labs)", "sum((events).column)"),
        ("^sum(labs.start)", "integer or decimal, got date"),
        ("^if(smoker, 1)", "if(condition, a, b), got 2 arguments"),
        ("^if(smoker, 1, death_date)", "integer and date do not match"),
        ("exists(^eras(drugs, birth_year))", "constant integer"),
        ("exists(^eras(drugs, -1))", "must be 0 to"),
        ("^has_code(sex, hba1c)", "code or codes, got category"),
        ("^has_code(entry.code, 10)", "single quotes"),
        ("entry.code ^= 10", "single quotes"),
        ("first(conditions).code ^= 'E11*'", "has_code(alias.column, 'PREFIX*')"),
        ("entry.code ^< '11'", "use =, <> or IN"),
        ("entry.code ^= first(labs).code", "different systems"),
        ("sex ^= 'mael'", "did you mean 'male'?"),
        ("baseline ^= NULL", "use IS NULL"),
        ("1 + ^NULL", "one result of if"),
        ("entry.start ^> birth_year", "date and integer do not match"),
        ("entry.start ^> 2020", "DATE '2024-01-31'"),
        ("entry.start ^+ entry.end", "date + integer"),
        ("entry.start ^+ 365.25", "date + integer"),
        ("entry.start ^* 2", "integer or decimal, got date"),
        ("^year(entry.start + 9999999)", "years 1 to 9999"),
        ("baseline ^* 1e17", "can overflow"),
        ("sum(labs.value) ^* sum(labs.value)", "can overflow"),
        ("baseline ^/ 0.000000000001", "can overflow"),
        ("baseline / 3 * (baseline / 7) ^* baseline", "14 decimal places"),
        ("baseline + ^0.0000000000001", "more than 12 decimal places"),
        ("exists(labs ^m FROM death_date)", "can be null"),
        (NESTED.format("b.value > a.value"), "unsupported way"),
        (NESTED.format("b.start <> a.start"), "unsupported way"),
        (NESTED.format("b.code <> a.code"), "unsupported way"),
        (NESTED.format("b.start > a.start OR b.value > 1"), "exists(...) OR exists(...)"),
        (NESTED.format("a.value > 1"), "Move other terms to the outer WHERE"),
        (NESTED.format("year(b.start) = year(a.start)"), "unsupported way"),
        (NESTED.format("exists(labs c WHERE c.start BETWEEN a.start AND b.end)"), "unsupported"),
        (NESTED.format("TRUE UNTIL a.end"), "not an outer alias"),
        ("exists(labs a WHERE exists(^eras(labs b WHERE b.start > a.end, 0)))", "that alias last"),
    ],
)
def test_error_has_its_position_and_fix(marked_text, message):
    with pytest.raises(InvalidRequest, match=re.escape(message)) as caught:
        encode_text(marked_text.replace("^", ""))
    assert re.findall(r"position (\d+)", str(caught.value)) == [str(marked_text.index("^") + 1)]


@pytest.mark.parametrize(
    ("definitions", "message"),
    [
        ([], "`define` must be a JSON object"),
        ({"a": 1}, "define.a: expected an expression as a string"),
        ({"a": "1 +"}, "define.a: expected a name, a literal or '(', but the expression ends"),
        ({"a": "b", "b": "1"}, "define.a: at position 1: 'b' is not defined yet"),
        ({"a": "a + 1"}, "'a' is not defined yet"),
        ({"a": "1", "A": "2"}, "differ only in case"),
        ({"a b": "1"}, "must be 1 to 128 ASCII letters"),
        ({"null": "1"}, "keyword"),
        ({"Sex": "1"}, "a column or an event table has this name"),
        ({"labs": "1"}, "a column or an event table has this name"),
        ({"a": "birth_year > 1950 -- 2"}, "comments (--) are not supported"),
        ({"a": "birth_year > 1950 --2"}, "comments (--) are not supported"),
    ],
)
def test_invalid_definition_is_refused_even_if_unused(definitions, message):
    with pytest.raises(InvalidRequest, match=re.escape(message)):
        encode_text("TRUE", definitions)


def build_chain(first, template, length):
    """Return definitions in which each one after `first` applies `template` to its predecessor."""
    return {"d0": first} | {
        f"d{index + 1}": template.format(f"d{index}") for index in range(length)
    }


def get_work(*arguments):
    return check_event_work(decode_form(encode_text(*arguments), Graph(SCHEMA, VOCABULARY)), SCHEMA)


@pytest.mark.parametrize(
    ("first", "template", "message"),
    [
        ("smoker", "{0} AND {0}", "size, with definitions expanded"),
        ("smoker", "{0} IS NULL", "size, with definitions expanded"),
        ("smoker", "({0} OR exists(labs)) AND exists(drugs)", "depth of AND and OR"),
        ("labs", "union({0}, {0})", "operands of a union"),
        ("labs", "union(eras({0}, 1), eras({0}, 2))", "depth, with definitions expanded"),
        ("birth_year", "least({0} + 1, {0} - 1)", "depth, with definitions expanded"),
    ],
)
def test_definitions_cannot_blow_up(first, template, message):
    with pytest.raises(TooLarge, match=message):
        encode_text("d200", build_chain(first, template, 200))


def test_shared_definitions_are_encoded_rendered_and_evaluated_once():
    template = "{0} a WHERE exists(eras({0}, 0) b WHERE b.start > a.end) UNTIL a.end + 1"
    definitions = build_chain("labs", template, 14)
    encoded = encode_text("count(d14)", definitions)
    assert len(encoded) < 20_000
    assert len(str(render_form(decode_form(encoded, Graph(SCHEMA)), SCHEMA))) < 5000
    assert get_work("count(d14)", definitions) <= 2 * get_work("count(d7)", definitions)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("(" * 5000 + "1" + ")" * 5000, "parentheses nest deeper"),
        ("first(" * 5000 + "labs" + ")" * 5000, "parentheses nest deeper"),
        ("1" + " * 1" * 5000, "operators nest deeper"),
        ("labs" + "[hba1c]" * 5000, "operators nest deeper"),
        ("1" + " + 1" * 20_000, "size in bytes"),
    ],
    ids=range(5),
)
def test_oversized_expression_is_refused(text, message):
    with pytest.raises(TooLarge, match=message):
        encode_text(text)


@pytest.mark.parametrize("template", ["({})", "if(smoker, 1 + {}, 0)", "least(m.value, -{})"])
def test_deepest_expression_stays_within_the_recursion_limit(template):
    text = "m.value"
    for _ in range(limits.MAX_PARENTHESIS_DEPTH - 3):
        text = template.format(text)
    outputs = decode_form(encode_text(f"exists(labs m WHERE {text} > 0)"), Graph(SCHEMA))
    assert render_form(outputs, SCHEMA).outputs[0].startswith("exists(")


def test_many_definitions_are_refused():
    text = " + ".join(["birth_year"] * 4000)
    with pytest.raises(TooLarge, match="too complex"):
        encode_text("TRUE", {f"d{index}": text for index in range(20)})


def test_work_grows_with_the_events_that_a_window_is_applied_to():
    window = "{} a WHERE exists(labs b WHERE b.start > a.start)"
    definitions = build_chain("drugs", "union(eras({0}, 1), eras({0}, 2))", 12)
    works = [
        get_work(f"exists({window.format(source)})", definitions)
        for source in ("first(d0)", "d0", "d1", "d5")
    ]
    assert works == sorted(set(works))
    with pytest.raises(TooLarge, match="work per patient"):
        get_work(f"exists({window.format('d12')})", definitions)


def test_66_costly_criteria_are_within_the_work_limit():
    def build_criterion(level, days):
        nested = f" AND {build_criterion(level + 1, days)}" if level < 3 else ""
        inner, outer = f"e{level}", f"e{level - 1}"
        return (
            f"count_distinct((drugs {inner} WHERE {inner}.start >= {outer}.start - {days} AND "
            f"{inner}.end <= {outer}.end AND {inner}.visit = {outer}.visit{nested}).code) >= 2"
        )

    criteria = " AND ".join(build_criterion(1, days) for days in range(22))
    assert get_work(f"exists(union(drugs, conditions) e0 WHERE {criteria})") > 66


def test_66_criteria_on_distinct_codes_in_3_levels_are_within_the_work_limit():
    code_sets = {
        f"s{index}": {"codes": [f"E{index + 10}*"], "allow_unknown": True} for index in range(66)
    }
    criteria = [
        f"exists(conditions[s{index}] a WHERE a.start BETWEEN e.start - 365 AND e.start AND "
        f"exists(conditions[s{index + 1}] b WHERE b.start > a.start AND "
        f"exists(conditions[s{index + 2}] c WHERE c.start > b.start)))"
        for index in range(0, 66, 3)
    ]
    assert get_work(f"exists(drugs e WHERE {' AND '.join(criteria)})", {}, code_sets) > 66
