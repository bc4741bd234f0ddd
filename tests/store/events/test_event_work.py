"""The kernels' work depends on the numbers of events, and not on any value or condition."""

import math
import random
from itertools import cycle
from unittest import mock

import pytest
from msgspec.structs import replace

from stickystats.query.events.codec import decode_form
from stickystats.query.events.graph import Graph
from stickystats.query.events.planning.vectors import list_domains
from stickystats.query.events.work import count_added_batches, plan_program
from stickystats.store.build import ordering
from stickystats.store.events import _events, evaluation
from stickystats.store.scan import snapshot
from tests.store.events.test_evaluation import (
    SOURCES,
    VARIANTS,
    apply_variant,
    compile_texts,
    compile_windows,
)
from tests.support.counted_work import WorkCounter
from tests.support.events import fixtures
from tests.support.events.fixtures import VOCABULARY
from tests.support.events.generator import generate_form, generate_patients, generate_schema
from tests.support.events.requests import generate_clinical_patients
from tests.support.events.stores import PatientStore

SCHEMA = generate_schema(3)
PATIENTS = generate_patients(SCHEMA, 3, 100)


@pytest.fixture(scope="module")
def counter(tmp_path_factory):
    return WorkCounter(_events, evaluation, tmp_path_factory.mktemp("kernel"))


@pytest.fixture(scope="module")
def count_work(counter):
    def count_work(store, nodes):
        """Return the work and the results."""
        with (
            mock.patch.object(evaluation, "_events", counter.module),
            mock.patch.object(evaluation, "_idle_arenas", []),
            mock.patch.object(evaluation, "BATCH_BYTES_RANGE", (1 << 24, 1 << 24)),
            mock.patch.object(evaluation, "_random", random.Random(0)),
        ):
            store.evaluate_nodes(nodes)  # Allocates the memory that later calls reuse.
            counter.reset_work(store.store._file.mapping)
            results = store.evaluate_nodes(nodes)
        return counter.get_work(), results

    return count_work


def replace_values(patient, choose_value):
    """Keep each event's code, and replace its other values."""
    tables = {
        table.name: [
            event | {item.name: choose_value(item) for item in table.columns if item.name != "code"}
            for event in patient[table.name]
        ]
        for table in SCHEMA.tables[:2]
    }
    days = sorted(random.Random(repr(tables)).sample(range(358, 373), 4))
    return patient | tables | {"periods": [{"start": days[i], "end": days[i + 1]} for i in (0, 2)]}


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    """Each patient has the same codes in every store, and the same row."""
    generator = random.Random(0)

    def choose_least(column):
        return None if column.nullable else (column.values or [column.minimum])[0]

    def choose_greatest(column):
        return (column.values or [column.maximum])[-1]

    def choose_either(column):
        return generator.choice([choose_least, choose_greatest])(column)

    variants = [PATIENTS] + [
        [replace_values(patient, choose_value) for patient in PATIENTS]
        for choose_value in (choose_least, choose_greatest, choose_either)
    ]
    with mock.patch.object(ordering, "shuffle_positions"):
        return [PatientStore(SCHEMA, item, tmp_path_factory.mktemp("store")) for item in variants]


def test_no_value_changes_the_instructions_or_the_addresses_in_the_store(count_work, stores):
    forms = [generate_form(SCHEMA, seed)[1] for seed in range(120)]
    programs = [decode_form(form, Graph(SCHEMA, VOCABULARY)) for form in forms if form]
    programs += [[node] for node in compile_windows(SCHEMA)]
    programs += [compile_texts(SCHEMA, [f"count(eras({source}, 1))" for source in SOURCES[-1]])] * 5
    varying_count = 0
    for nodes, attributes in zip(programs, cycle(VARIANTS)):
        with apply_variant(attributes):
            works, results = zip(*[count_work(store, nodes) for store in stores], strict=True)
        assert works[0].basic_block_count > 0 and len(set(works)) == 1, nodes[0].digest
        varying_count += len(set(map(repr, results))) > 1
    assert varying_count > len(programs) / 2


def test_only_the_events_of_a_requested_code_add_work(count_work, tmp_path_factory):
    nodes = compile_texts(
        SCHEMA, ["count(points[some] a WHERE exists(spans[some] b WHERE b.start < a.start))"]
    )
    event, counts = next(item for patient in PATIENTS for item in patient["points"]), {}
    for code, event_count in (("11", 0), ("11", 200), ("11", 400), ("91", 400)):
        points = PATIENTS[0]["points"] + [event | {"code": code}] * event_count
        with mock.patch.object(ordering, "shuffle_positions"):
            patients = [PATIENTS[0] | {"points": points}, *PATIENTS[1:]]
            store = PatientStore(SCHEMA, patients, tmp_path_factory.mktemp("store"))
        counts[code, event_count] = count_work(store, nodes)[0].basic_block_count
    added_counts = [counts["11", count] - counts["11", 0] for count in (200, 400)]
    assert counts["91", 400] == counts["11", 0]
    assert 1.8 * added_counts[0] < added_counts[1] < 2.2 * added_counts[0]


def test_a_semi_join_only_selects_the_events_of_a_patient_without_a_required_code(
    count_work, tmp_path_factory
):
    window = "spans[one] b WHERE b.start BETWEEN a.start - 2 AND a.start"
    nodes = compile_texts(SCHEMA, [f"count(points[some] a WHERE exists({window}))"])
    point, span = (next(it for row in PATIENTS for it in row[name]) for name in ("points", "spans"))

    def count_blocks(span_code, point_count):
        events = {"points": [point | {"code": "11"}] * point_count}
        events["spans"] = [span | {"code": span_code}]
        with mock.patch.object(ordering, "shuffle_positions"):
            patients = [PATIENTS[0] | events, *PATIENTS[1:]]
            store = PatientStore(SCHEMA, patients, tmp_path_factory.mktemp("store"))
        return count_work(store, nodes)[0].basic_block_count

    added_counts = [count_blocks(code, 400) - count_blocks(code, 1) for code in ("91", "11")]
    assert 0 < 10 * added_counts[0] < added_counts[1]


def test_the_delay_runs_the_kernels_and_reads_no_event(counter, count_work, stores, monkeypatch):
    nodes = compile_texts(SCHEMA, ["count(eras(points[some], 1))"])
    work, results = count_work(stores[0], nodes)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.2)
    delayed_work, delayed_results = count_work(stores[0], nodes)
    assert (delayed_work.address_hash, delayed_results) == (work.address_hash, results)
    monkeypatch.setattr(evaluation, "_events", counter.module)
    monkeypatch.setattr(evaluation, "_idle_arenas", [])  # A sanitizer poisons parts of those.
    counter.reset_work(evaluation._get_padding_bytes())
    stores[0].evaluate_nodes(nodes)
    assert counter.get_work().cache_line_count > 0


def test_the_arena_holds_a_patient_with_a_segment_per_event_in_every_scan(tmp_path):
    """The arena never grows, so the scan would fail. The segments exceed its least size."""
    schema, (patient,) = (
        replace(fixtures.SCHEMA, max_events=30_000),
        generate_clinical_patients(0, 1),
    )
    events = [{"start": 0, "code": f"E11.{index}", "visit": None} for index in range(29_999)]
    store = PatientStore(
        schema, [patient | {"conditions": events, "drugs": [], "labs": []}], tmp_path
    )
    texts = [
        f"count(conditions a WHERE has_code(a.code, 'E*', 'I{code}'))" for code in range(10, 80)
    ]
    assert store.evaluate_nodes(compile_texts(schema, texts)) == [[len(events)] * len(texts)]


def test_the_bound_counts_a_batch_per_doubling_of_a_large_patient(tmp_path, monkeypatch):
    """With a limit of 0, the arena has the size of the largest patient."""
    schema = replace(fixtures.SCHEMA, max_events=65_535)
    source = "union({})".format(", ".join(f"drugs a UNTIL a.start + {days}" for days in range(80)))
    nodes, sizes = compile_texts(schema, [f"count(eras({source}, 1))"]), []
    run_program = _events.run_program
    monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (0, 0))
    monkeypatch.setattr(_events, "run_program", lambda *it: sizes.append(run_program(*it)) or 2**40)
    PatientStore(schema, [], tmp_path).compute_planes(nodes)
    program = plan_program({node.column_name: node for node in nodes}, schema)
    doubling_count = math.log2(sizes[0] / (80 << 20))
    assert count_added_batches(program, list_domains(program), False) > 1.5 + doubling_count > 1.5
