"""A site refuses each form that is ill-typed, unbounded or not canonically encoded."""

import json
import re

import pytest

from stickystats.privacy.amounts import Cost
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events import operations as ops
from stickystats.query.events.codec import decode_form
from stickystats.query.events.form import build_event_form
from stickystats.query.events.graph import Graph
from stickystats.query.statistics.binding import bind_statistics
from stickystats.query.statistics.model import EdgesAxis, Statistic
from tests.support.events.fixtures import SCHEMA


def build_node(tag, *operands, **fields):
    return [{"op": tag, **fields}, list(operands)]


def encode_nodes(*nodes):
    form = {"nodes": nodes, "outputs": [len(nodes) - 1], "version": 1}
    return json.dumps(form, separators=(",", ":")).encode()


LABS, DRUGS = build_node("table", name="labs"), build_node("table", name="drugs")
YEAR = build_node("column", name="birth_year")
VALUE = build_node("field", 0, name="value")
IS_NULL = build_node("in_ranges", 1, null=True)
VALID = encode_nodes(LABS, build_node("count", 0))


@pytest.mark.parametrize(
    ("nodes", "message"),
    [
        ([build_node("count", 0)], "no earlier node"),
        ([LABS, build_node("count", -1)], ">= 0"),
        ([LABS, build_node("count", 0, 0)], "cannot have 2 operands"),
        ([LABS, build_node("median", 0)], "Invalid value 'median'"),
        ([LABS, build_node("count", 0, distinct=True)], "unknown field `distinct`"),
        ([LABS, LABS, build_node("count", 1)], "not canonical"),
        ([DRUGS, YEAR], "not canonical"),
        ([LABS], "expected a value, got events"),
        ([LABS, VALUE], "one value per patient"),
        ([build_node("column", name="history")], "one value per patient"),
        ([build_node("column", name="patient_id")], "is the key"),
        ([build_node("column", name="SEX")], "is spelled 'sex'"),
        ([build_node("table", name="LABS")], "no event table 'LABS'"),
        ([build_node("scalar", type="boolean", value=2)], "not a valid boolean"),
        ([YEAR, build_node("count", 0)], "expected events"),
        ([YEAR, build_node("linear", 0, coefficients=[2**62])], "can overflow"),
        ([YEAR, build_node("linear", 0, coefficients=[1, 1])], "cannot have 1 operands"),
        ([YEAR, build_node("in_ranges", 0, ranges=[[1, 2], [3, 4]])], "ranges must ascend"),
        ([YEAR, build_node("in_ranges", 0, ranges=[[1, None], [5, 6]])], "ranges must ascend"),
        ([build_node("column", name="smoker"), build_node("and", 0, 0)], "cannot be nullable"),
        ([LABS, build_node("aggregate", 0, function="only", column="value")], "not one value"),
        ([LABS, VALUE, IS_NULL, DRUGS, build_node("filter", 3, 2)], "only its own event"),
        (
            [
                LABS,
                build_node("field", 0, name="end", depth=1),
                IS_NULL,
                build_node("filter", 0, 2),
            ],
            "only its own event",
        ),
        ([LABS, VALUE, build_node("bound", 1, column="value", operator="<=")], "a bound must"),
        ([LABS, VALUE, IS_NULL, build_node("window", 0, 2)], "expected a window's bound"),
        ([build_node("code_set", expression={"codes": ["b", "a"]}, digest="")], "ascending"),
        ([build_node("code_set", expression={"codes": ["a"]}, digest="")], "digest differs"),
    ],
)
def test_invalid_form_is_refused(nodes, message):
    with pytest.raises(InvalidRequest, match=re.escape(message)):
        decode_form(encode_nodes(*nodes), Graph(SCHEMA))


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b'"version":1', b'"version":2', "the version is 2"),
        (b'"version":1', b'"version": 1', "not canonical"),
        (b'"labs"', b'"l\\u0061bs"', "not canonical"),
        (b'"labs"', b'"\xff"', "invalid event form"),
        (b'"outputs":[1]', b'"outputs":[]', "one or more outputs"),
        pytest.param(b"[]", b"[" * 200_000, "nested too deeply", id="deep"),
        pytest.param(b"[]", b"[]" + b" " * 2**21, "size in bytes", id="large"),
    ],
)
def test_other_bytes_are_refused(old, new, message):
    assert decode_form(VALID, Graph(SCHEMA))
    with pytest.raises(InvalidRequest, match=message):
        decode_form(VALID.replace(old, new), Graph(SCHEMA))


def test_only_one_order_of_commutative_operands_is_accepted():
    errors = []
    for tables in ((LABS, DRUGS), (DRUGS, LABS)):
        encoded = encode_nodes(*tables, build_node("union", 0, 1), build_node("count", 2))
        try:
            decode_form(encoded, Graph(SCHEMA))
        except InvalidRequest as error:
            errors.append(str(error))
    assert len(errors) == 1 and "not canonical" in errors[0]


def test_site_bounds_the_depth_of_a_form():
    unions = [build_node("union", index, index) for index in range(5000)]
    with pytest.raises(TooLarge, match="nesting depth"):
        decode_form(encode_nodes(LABS, *unions, build_node("count", 5000)), Graph(SCHEMA))


def test_site_bounds_the_work_of_a_small_form():
    """Each union doubles the events. A union of equal operands would only double their weights."""
    graph = Graph(SCHEMA)
    events = graph.add_node(ops.Table("labs"))
    for gap_days in range(20):
        events = graph.add_node(ops.Union(), events, graph.add_node(ops.Eras(gap_days), events))
    count = graph.add_node(ops.Count(), events)
    axis = EdgesAxis(count.column_name, "integer", 0, (0, 1), has_null_cell=True)
    form = build_event_form([count], graph)
    with pytest.raises(TooLarge, match="work per patient"):
        bind_statistics(
            [Statistic("histogram", Cost("rho", 1), axes=(axis,), events=form)], SCHEMA, None
        )
