"""Statistics on derived columns, and the delay that follows them."""

import json
import random

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.privacy.amounts import Cost
from stickystats.query.canonical.sets import build_range_set
from stickystats.query.events.work import check_event_work
from stickystats.query.request import ReleaseRequest, canonicalize_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.binding import BoundRelease, bind_statistics
from stickystats.query.statistics.model import CasesAxis, EdgesAxis, Statistic
from stickystats.store.events.delay import DURATION_S_PER_WORK
from stickystats.store.scan import delay, snapshot
from tests.store.events.test_evaluation import compile_texts
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.fixtures import DATE, SCHEMA_TEXT
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.requests import generate_clinical_patients
from tests.support.events.stores import PatientStore


@pytest.mark.parametrize("edges_axis_count", [0, 2, 5])
@pytest.mark.parametrize("cell_count", [2, 7])  # The scan decodes the larger histogram.
def test_five_axes_match_the_reference(edges_axis_count, cell_count, tmp_path, monkeypatch):
    schema = generate_schema(0)
    patients = generate_patients(schema, 0, 500)
    sources = ["points", "spans", "points[some]", "spans[some]", "eras(spans, 1)"]
    nodes = compile_texts(schema, [f"count({source})" for source in sources])
    columns = [replace(node.type, name=node.column_name) for node in nodes]
    axes = [
        EdgesAxis(column.name, "integer", 0, (*range(cell_count), 99), False)
        if index < edges_axis_count
        else CasesAxis(
            tuple(build_range_set(column, [(0, high)], False) for high in range(cell_count - 1))
        )
        for index, column in enumerate(columns)
    ]
    expected = np.zeros([cell_count] * 5, np.int64)
    for patient in patients:
        expected[*np.minimum(evaluate_outputs(nodes, schema, patient), cell_count - 1)] += 1
    release = BoundRelease(
        [Statistic("histogram", Cost("rho", 1), axes=tuple(axes))],
        replace(schema, columns=(*schema.columns, *columns)),
        {node.column_name: node for node in nodes},
    )
    times_s = []
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda time_s: times_s.append(time_s) or 0)
    (values,) = PatientStore(schema, patients, tmp_path).store.evaluate_events(release)
    assert values.tolist() == expected.ravel().tolist()
    expected_s = check_event_work(nodes, schema) * DURATION_S_PER_WORK
    assert times_s == pytest.approx([expected_s], abs=DURATION_S_PER_WORK)


def test_delay_has_the_distribution_that_needs_100_000_pairs(monkeypatch):
    monkeypatch.setattr(delay, "_random", random.Random(0))
    delays_s = [delay.sample_delay_s(1) for _ in range(20_000)]
    angles = 2 * np.pi * np.sort(delays_s) / delay.MAX_DELAY_RATIO
    probabilities = (angles - np.sin(angles)) / (2 * np.pi)
    assert np.abs(probabilities - np.linspace(0, 1, len(angles))).max() < 0.015
    # At 99.99% confidence, a difference must be 3.89 standard errors.
    assert 2 * (3.89 * delay.MAX_DELAY_RATIO / (2 * np.pi)) ** 2 >= 100_000


def test_axis_with_a_later_value_needs_no_node_per_value(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda time_s: 0)
    schema, patients = parse_schema(SCHEMA_TEXT), generate_clinical_patients(0, 200)
    extension = parse_schema(SCHEMA_TEXT.replace('"high"]', '"high", "critical", "invalid"]'))
    request = ReleaseRequest(
        dataset="clinical",
        define={"flag": "first(labs).flag"},
        statistics=[
            {"kind": "histogram", "by": [{"column": "flag"}, {"cases": ["smoker"]}], "rho": "1"}
        ],
    )
    releases = [
        bind_statistics(canonicalize_request(request, version), schema, None)
        for version in (schema, extension)
    ]
    assert releases[0].nodes.keys() == releases[1].nodes.keys()
    store = PatientStore(schema, patients, tmp_path).store
    expected, values = (store.evaluate_events(release)[0].tolist() for release in releases)
    assert all(expected) and values == expected[:4] + [0] * 4 + expected[4:]


@pytest.mark.parametrize("value_count", [3, 16_000])
def test_axis_on_a_union_accepts_a_value_that_its_first_table_gains(
    value_count, tmp_path, monkeypatch
):
    def create_schema(*added_values):
        values = json.dumps([*(f"v{index}" for index in range(value_count)), *added_values])
        table = f"[events.alerts]\nstart = {{ {DATE} }}\n"
        return parse_schema(
            f'{SCHEMA_TEXT}{table}flag = {{ type = "category", values = {values} }}'
        )

    monkeypatch.setattr(snapshot, "sample_delay_s", lambda time_s: 0)
    schema, patients = create_schema(), generate_clinical_patients(0, 200)
    request = ReleaseRequest(
        dataset="clinical",
        define={"flag": "first(union(alerts, labs)).flag"},
        statistics=[{"kind": "histogram", "by": [{"column": "flag"}], "rho": "1"}],
    )
    for index, patient in enumerate(patients):
        events = [{"start": 0, "flag": f"v{index * 163 % value_count}"}]
        patient["alerts"] = events if index % 2 else []
    store, tables = PatientStore(schema, patients, tmp_path).store, []
    for version in (schema, create_schema("added")):
        [statistic] = canonicalize_request(request, version)
        [values] = store.evaluate_events(bind_statistics([statistic], schema, None))
        tables.append(dict(zip((*statistic.axes[0].values, None), values.tolist(), strict=True)))
    assert statistic.axes[0].values[-1] != "added"
    assert tables[1] == tables[0] | {"added": 0}
    assert all(tables[0][value] for value in ("v0" if value_count == 3 else "v163", "low", None))
