"""The limits on what an event request costs, which follow from the request and the schema."""

import json

import pytest
from msgspec.structs import replace

from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.query.errors import TooCostly
from stickystats.query.events import limits, work
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.planning import indexes
from stickystats.query.request import Pooling, canonicalize_request, decode_request
from stickystats.query.schema.model import encode_schema
from tests.support.events.fixtures import SCHEMA


def encode_body(conditions, **fields):
    statistics = [{"kind": "count", "where": where, "rho": "1"} for where in conditions]
    return json.dumps({"dataset": "clinical", "statistics": statistics, **fields}).encode()


def check_request(conditions, schema=SCHEMA, **fields):
    canonicalize_request(decode_request(encode_body(conditions, **fields)), schema)


def join_criteria(template, count):
    return " AND ".join(template.format(index + 1) for index in range(count))


def record_calls(monkeypatch, module, name):
    calls, function = [], getattr(module, name)
    monkeypatch.setattr(module, name, lambda *it: calls.append(it) or function(*it))
    return calls


def test_request_is_planned_once(monkeypatch):
    calls = record_calls(monkeypatch, work, "plan_variants")
    check_request([f"count(labs) > birth_year + {index}" for index in range(50)])
    assert len(calls) == 1


@pytest.mark.parametrize(
    "template",
    [
        "exists(drugs x WHERE has_code(x.code, listed) OR has_code(x.code, '{}'))",
        "exists(drugs x WHERE x.code = '{}' AND exists(drugs[listed] y WHERE y.start > x.start))",
        "count(eras(union(drugs[listed], drugs x WHERE x.code = '{}'), 1)) > 2",
    ],
)
def test_planning_stops_at_the_limit_on_codes(template, monkeypatch):
    monkeypatch.setattr(limits, "MAX_PLANNED_CODES", 10_000)
    code_sets = {"listed": {"codes": [str(code) for code in range(1000, 2000)]}}
    check_request([join_criteria(template, 2)], code_sets=code_sets)
    calls = record_calls(monkeypatch, indexes, "merge_bounds")
    with pytest.raises(TooCostly, match="more than 10,000 codes"):
        check_request([join_criteria(template, 100)], code_sets=code_sets)
    assert len(calls) <= 10


def test_low_max_events_admits_no_more_work_per_event():
    definitions = {"u0": "labs"} | {
        f"u{level + 1}": f"union(eras(u{level}, 1), eras(u{level}, 2))" for level in range(12)
    }
    with pytest.raises(TooCostly, match="work per event"):
        check_request(["count(u12) > 1"], replace(SCHEMA, max_events=100), define=definitions)


def test_memory_per_patient_is_limited():
    def check_union(count):
        parts = ", ".join(f"drugs a UNTIL a.start + {days}" for days in range(count))
        check_request([f"count(eras(union({parts}), 1)) > 1"])

    check_union(50)
    with pytest.raises(TooCostly, match="memory per patient"):
        check_union(150)


def test_bits_of_defined_values_are_limited(monkeypatch):
    monkeypatch.setattr(limits, "MAX_DERIVED_PLANES", 20)
    conditions = [f"count(labs) > birth_year + {index}" for index in range(21)]
    check_request(conditions[:5])
    with pytest.raises(TooCostly, match="bits of defined values"):
        check_request(conditions)


def check_score(set_count):
    terms = [f"if(has_code(history, 'E{index / 10 + 10:.1f}'), 1, 0)" for index in range(set_count)]
    check_request([f"{' + '.join(terms)} > 1"])


def test_code_sets_on_the_patients_columns_are_limited():
    check_score(limits.MAX_PATIENT_CODE_SETS)
    with pytest.raises(TooCostly, match="code sets on the patients'"):
        check_score(limits.MAX_PATIENT_CODE_SETS + 1)


@pytest.mark.xfail(strict=True, raises=TooCostly, reason="each set takes one bit of every patient")
def test_score_that_version_0_7_0_accepted_is_accepted():
    check_score(200)


def test_costly_request_keeps_its_identity_for_a_repeat(monkeypatch):
    arguments = (encode_body(["exists(labs)"]), encode_schema(SCHEMA), Pooling("rho", 1, None))
    accepted = canonicalize_body(*arguments)
    monkeypatch.setattr(limits, "MAX_EVENT_WORK", 1)
    costly = canonicalize_body(*arguments)
    assert "work per patient" in costly.size_error
    assert replace(costly, size_error="") == accepted


def test_a_set_of_source_codes_costs_a_run_per_code_and_a_segment_per_event():
    def get_work(condition):
        node = Compiler(Graph(SCHEMA), {}, {}).compile_value(f"exists(drugs x WHERE {condition})")
        return work.check_event_work([node], SCHEMA)

    works = list(map(get_work, ["x.code = '1'", "x.source_code = '1'", "x.code <> '1'"]))
    assert 2 * works[0] < works[1] < works[2] / 2
