"""The NumPy oracle equals DuckDB exactly, on every shape of the traffic; the noise check."""

import json

import numpy as np
import pytest

from benchmarks.checks import array_oracle
from benchmarks.checks.values import check_values, write_values
from benchmarks.native_site import SCHEMA_TEXT, evaluate_release
from benchmarks.report import Report
from benchmarks.sources import Source
from benchmarks.traffic import HEAVY_SHAPES, Traffic
from stickystats.demo import synthetic
from tests.support.oracle import Oracle


def test_true_values_equal_those_of_duckdb(tmp_path, monkeypatch):
    monkeypatch.setattr(synthetic, "_BATCH_ROW_COUNT", 1500)
    monkeypatch.setattr(array_oracle, "_MIN_CACHED_ROW_COUNT", 50)
    monkeypatch.setattr(array_oracle, "_MAX_CACHED_MASKS", 20)
    source, traffic = Source(20_011, 3, 1), Traffic(0, 1)
    generated = traffic.generate_requests(200) + traffic.generate_requests(25, HEAVY_SHAPES)
    requests = [json.loads(request.body) for request in generated]
    site = Oracle(SCHEMA_TEXT, source.ensure_file(tmp_path))
    results = array_oracle.evaluate_requests(source, requests)
    for request, values in zip(requests, results, strict=True):
        expected = np.concatenate(evaluate_release(site, request), axis=None)
        assert values.tolist() == expected.tolist(), request
    assert sum(values.any() for values in results) > 0.8 * len(results)


@pytest.mark.parametrize("text", ["age < 5", "age >= 5 OR smoker", "has_code(diagnoses)"])
def test_another_form_of_criterion_is_refused(text):
    with pytest.raises(ValueError, match="none of the forms"):
        array_oracle.parse_criterion(text)


@pytest.mark.parametrize(
    ("scale", "bias", "failure_count"), [(1, 0, 0), (0, 0, 1), (0.9, 0, 1), (1, 1, 1)]
)
def test_missing_noise_and_a_bias_of_one_are_detected(tmp_path, scale, bias, failure_count):
    source = Source(1000, 0, 0)
    statistic = {"kind": "histogram", "where": "smoker", "rho": "0.02"}
    request = {"statistics": [statistic | {"by": [{"column": "age", "edges": list(range(101))}]}]}
    (true_values,) = array_oracle.evaluate_requests(source, [request])
    noise = np.random.default_rng(0).normal(bias, 5 * scale, (400, 100)).round().astype(np.int64)
    values = {("site-01", source): dict(enumerate(true_values + noise))}
    write_values(tmp_path, [("id", json.dumps(request).encode())] * 400, values)
    assert len(check_values(tmp_path, 1, Report())) == failure_count
