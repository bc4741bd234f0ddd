"""Semi-joins, and scans that filter an earlier scan: their results, and the work that they save."""

import math
import pickle
import random

import pytest

from stickystats.query.events import limits, work
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.planning import planner
from stickystats.query.events.planning.domains import Domain, assign_sources
from stickystats.query.events.planning.vectors import VectorBuilder, list_domains
from stickystats.store.events import evaluation
from tests.store.events.test_evaluation import BOUNDS, check_nodes, compile_texts
from tests.support.events import fixtures
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.requests import generate_clinical_patients
from tests.support.events.stores import PatientStore

_CODES = ("10", "11", "12", "13", "20", "91")
_YEAR = "b.start BETWEEN a.start - 365 AND a.start"
_DRUG = f"drugs b WHERE b.code = '11' AND {_YEAR}"
_OTHER_DRUG = f"drugs b WHERE b.code = '12' AND {_YEAR}"
# The first five are false without events, and the others can be true.
_TESTS = [
    *("exists({})", "exists({})", "count({}) >= 2", "count_distinct(({}).code) = 1"),
    *("max(({}).n) >= 0", "NOT exists({})", "count({}) <> 1", "(min(({}).n) < 2) IS NOT TRUE"),
]


def generate_events(generator, depth):
    """Return a selection or a union. Within `depth`, it is often filtered by other events."""
    table, codes = generator.choice(["points", "spans"]), generator.sample(_CODES, 2)
    choice = generator.randrange(8 if depth else 3)
    if choice == 0:
        return generator.choice([table, f"({table} c WHERE c.code IN {tuple(codes)} AND c.n > 0)"])
    if choice < 3:
        return f"({table} c WHERE c.code = '{codes[0]}')"
    source = generate_events(generator, depth - 1)
    if choice == 3:
        return f"union({source}, {generate_events(generator, depth - 1)})"
    if choice == 4:
        return generator.choice(["first({})", "({} c UNTIL c.start + 2)"]).format(source)
    return f"({source} a WHERE {generate_condition(generator, depth - 1)})"


def generate_condition(generator, depth):
    bounds = generator.choice([*BOUNDS, *["b.start <= a.start + 9"] * len(BOUNDS)])
    terms = []
    for _ in range(generator.randint(1, 3)):
        window = f" b WHERE {bounds}" * (generator.random() < 0.8)
        terms.append(generator.choice(_TESTS).format(generate_events(generator, depth) + window))
    terms += ["a.flag"] * (generator.random() < 0.2)
    return generator.choice([" AND ", " OR "]).join(terms)


def list_scans(nodes, schema):
    program = work.plan_program({node.column_name: node for node in nodes}, schema)
    return [domain for domain in list_domains(program) if domain.table]


@pytest.mark.parametrize("seed", range(4))
def test_random_semi_joins_match_the_reference(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(work, "_MAX_SEMI_JOIN_WORK_RATIO", math.inf)
    monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (0, 400_000))
    schema, generator = generate_schema(seed), random.Random(seed)
    patients = generate_patients(schema, seed, 60)
    store, source_count = PatientStore(schema, patients, tmp_path), 0
    for _ in range(30):
        events = f"({generate_events(generator, 2)} a WHERE {generate_condition(generator, 1)})"
        outputs = [f"count({events})", f"first({events}).code = '11'", f"exists({events})"]
        outputs += [f"count(spans d WHERE d.start > first({events}).start)"]
        nodes = compile_texts(schema, generator.sample(outputs, generator.randint(1, 2)))
        check_nodes(store, patients, nodes)
        source_count += any(scan.source for scan in list_scans(nodes, schema))
    assert source_count > 15


def test_a_semi_join_reads_both_indexes_and_keeps_a_merged_set(tmp_path):
    schema, patients = fixtures.SCHEMA, generate_clinical_patients(0, 300)
    store = PatientStore(schema, patients, tmp_path)
    condition = "exists(labs b WHERE b.start < a.start AND b.code = '4548-4')"
    both = f"(drugs a WHERE (a.code = '11' OR a.source_code = '91') AND {condition})"
    parts = [f"(drugs a WHERE a.code = '{code}' AND {condition})" for code in ("11", "12")]
    for texts in (
        [f"count({both})", f"count_distinct({both}.code)"],
        [f"count(conditions d WHERE exists({both} e WHERE e.start < d.start))"],
        [f"last(union({parts[0]}, {parts[1]})).end"],
        *([f"last(union({parts[0]}, {parts[1]})).end", f"count({part})"] for part in parts),
    ):
        nodes = compile_texts(schema, texts)
        assert any(scan.source for scan in list_scans(nodes, schema))
        check_nodes(store, patients, nodes)


def plan_text(text, definitions=None):
    node = Compiler(Graph(fixtures.SCHEMA), {}, definitions or {}).compile_value(text)
    return work.plan_program({node.column_name: node}, fixtures.SCHEMA)


def has_semi_join(program):
    """Return whether the only labs that are read belong to patients with certain drugs."""
    scans = {vector.domain for vector in program if vector.domain.table == "labs"}
    return all(scan.support for scan in scans)


@pytest.mark.parametrize(
    ("condition", "is_expected"),
    [
        (f"exists({_DRUG})", True),
        (f"count({_DRUG}) BETWEEN 2 AND 3 AND NOT exists({_OTHER_DRUG})", True),
        (f"exists({_DRUG}) OR count_distinct(({_OTHER_DRUG}).visit) > 1", True),
        (f"last({_DRUG}).visit = 1", True),
        (f"exists(drugs b WHERE b.code = '11') AND NOT exists({_OTHER_DRUG})", True),
        ("exists(drugs b WHERE b.code = '11') AND a.value > 1", False),
        (f"NOT exists({_DRUG})", False),
        (f"count({_DRUG}) <> 1", False),
        (f"exists({_DRUG}) OR a.value > 1", False),
        (f"last({_DRUG}).visit IS NULL", False),
    ],
)
def test_only_a_required_criterion_restricts_the_scan(condition, is_expected):
    assert has_semi_join(plan_text(f"exists(labs a WHERE {condition})")) == is_expected


def test_a_filter_of_one_event_has_no_semi_join():
    assert not has_semi_join(plan_text(f"exists(first(labs) a WHERE exists({_DRUG}))"))


def test_a_semi_join_reads_each_index_once():
    program = plan_text(f"exists(labs a WHERE exists({_DRUG}) AND count({_OTHER_DRUG}) > 1)")
    scans = [scan for scan in list_domains(pickle.loads(pickle.dumps(program))) if scan.table]
    keys = [scan.key for scan in scans if not scan.source]
    assert len(keys) == len(set(keys)) == 3 < len(scans)


def test_a_source_has_all_patients_of_its_scan():
    labs, drugs = Domain(table="labs"), Domain(table="drugs")
    with_labs, with_drugs = (Domain(table="conditions", support=(it,)) for it in (labs, drugs))
    with_either = Domain(table="conditions", support=(labs, drugs))
    labs_with_drugs = Domain(table="labs", support=(drugs,))
    with_both = Domain(table="conditions", support=(labs_with_drugs,))
    scans = [labs, drugs, with_labs, with_drugs, with_either, labs_with_drugs]
    assign_sources([*scans[:3], labs_with_drugs, with_both, *scans[3:5]])
    assert [scan.source for scan in scans] == [None] * 5 + [labs]
    assert with_both.source is with_labs


def test_filters_keep_a_shared_scan_if_semi_joins_would_sort_it_again():
    parts = [f"labs a WHERE exists({_DRUG.replace('11', code)})" for code in _CODES]
    assert not has_semi_join(plan_text(f"count(union({', '.join(parts)}))"))


def test_a_request_at_a_limit_is_planned_without_semi_joins(monkeypatch):
    text = f"exists(labs a WHERE exists({_DRUG}))"
    joined_work = work.get_patient_work(plan_text(text), fixtures.SCHEMA)
    monkeypatch.setattr(limits, "MAX_EVENT_WORK", int(joined_work) - 1)
    assert not has_semi_join(plan_text(text))
    assert work.check_event_work(compile_texts(fixtures.SCHEMA, [text]), fixtures.SCHEMA)


def test_planning_stops_before_semi_joins_multiply_the_program(monkeypatch):
    """Each level would plan the one below it for five supports."""
    definitions, builders = {"u0": "labs"}, []
    for level in range(6):
        drugs = [_DRUG.replace("11", f"{level + 1}{index}") for index in range(5)]
        parts = ", ".join(f"u{level} a WHERE exists({drug})" for drug in drugs)
        definitions[f"u{level + 1}"] = f"union({parts})"

    def create_builder(*arguments):
        builders.append(VectorBuilder(*arguments))
        return builders[-1]

    monkeypatch.setattr(planner, "VectorBuilder", create_builder)
    assert not has_semi_join(plan_text("count(u6)", definitions))
    counts = [len(builder.vectors) for builder in builders]
    assert 2 * counts[0] < counts[-1] < 4 * counts[0]
