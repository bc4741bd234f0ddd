import json
from collections import Counter

import numpy as np
import pytest

from benchmarks.native_site import (
    SCHEMA_TEXT,
    NativeSite,
    ensure_database,
    evaluate_release,
    open_site,
)
from benchmarks.sources import Source
from benchmarks.traffic import SHAPE_PERCENTAGES, Traffic
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import encode_statistic

SCHEMA = parse_schema(SCHEMA_TEXT)


def canonicalize(request):
    return canonicalize_request(decode_request(request.body), SCHEMA)


def test_mix_of_shapes_and_analysts():
    requests = Traffic(seed=1, analyst_count=300).generate_requests(1000)
    shape_counts = Counter(request.shape for request in requests)
    assert shape_counts == {shape: 10 * percent for shape, percent in SHAPE_PERCENTAGES.items()}
    statistic_counts = [len(json.loads(request.body)["statistics"]) for request in requests]
    assert np.mean(statistic_counts) == pytest.approx(2.7, abs=0.15)
    assert max(Counter(request.analyst_index for request in requests).values()) > 100
    assert requests == Traffic(seed=1, analyst_count=300).generate_requests(1000)


def test_large_histograms_have_20000_cells():
    requests = Traffic(seed=1, analyst_count=1).generate_requests(12, ["large_histogram"])
    assert {canonicalize(request)[0].cell_count for request in requests} == {20_000}


def test_no_canonical_statistic_repeats_at_any_cost_even_across_runs():
    first_traffic = Traffic(seed=1, analyst_count=1)
    requests = first_traffic.generate_requests(500)
    requests += Traffic(1, 1, first_traffic.used_cohorts).generate_requests(500)
    definitions = [
        json.dumps(
            json.loads(encode_statistic(statistic)) | {"rho": 0, "epsilon": 0}, sort_keys=True
        )
        for request in requests
        for statistic in canonicalize(request)
    ]
    assert len(set(definitions)) == len(definitions)


def test_the_baseline_computes_the_same_values_as_the_oracle(tmp_path):
    source = Source(row_count=5000, site_index=0, seed=0)
    native_site = NativeSite(ensure_database(source, tmp_path, thread_count=1))
    oracle = open_site(source.get_path(tmp_path))
    for request in Traffic(seed=1, analyst_count=1).generate_requests(100):
        body = json.loads(request.body)
        expected = [values.tolist() for values in oracle.evaluate_request(body)]
        for site in (native_site, oracle):
            assert [values.tolist() for values in evaluate_release(site, body)] == expected
