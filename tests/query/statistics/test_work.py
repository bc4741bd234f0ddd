import json

import pytest

from benchmarks.traffic import HEAVY_SHAPES, Traffic
from stickystats.query.errors import TooLarge
from stickystats.query.limits import MAX_SCAN_WORK
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.statistics import work
from stickystats.query.statistics.codec import encode_statistic
from stickystats.query.statistics.validation import DefinitionValidator
from stickystats.query.statistics.work import check_scan_work
from tests.support.query import PATIENTS as SCHEMA


def get_work(body):
    return check_scan_work(canonicalize_request(decode_request(body), SCHEMA), SCHEMA)


def encode_body(statistics):
    statistics = [fields | {"rho": "1"} for fields in statistics]
    return json.dumps({"dataset": "patients", "statistics": statistics}).encode()


def format_has_code(patterns):
    return f"has_code(diagnoses, {','.join(map(repr, patterns))})"


def create_cases_histogram(min_age):
    cases = [format_has_code(f"{case:03}{n:02}*" for n in range(20)) for case in range(256)]
    return {"kind": "histogram", "where": f"age >= {min_age}", "by": [{"cases": cases}]}


def test_heavy_traffic_is_far_below_the_limit():
    requests = Traffic(seed=1, analyst_count=1).generate_requests(100, HEAVY_SHAPES)
    assert 0 < max(get_work(request.body) for request in requests) < MAX_SCAN_WORK / 8


def test_fifty_lists_of_2000_codes_are_accepted():
    lists = [format_has_code(map(str, range(first, 100_000, 50))) for first in range(50)]
    assert get_work(encode_body({"kind": "count", "where": where} for where in lists)) > 100_000


def test_shared_cohort_counts_once():
    count = {"kind": "count", "where": format_has_code(map(str, range(2000)))}
    histogram = count | {"kind": "histogram", "by": [{"column": "sex"}]}
    assert get_work(encode_body([count, histogram])) < 1.1 * get_work(encode_body([count]))


def test_request_above_the_limit_is_too_large():
    assert get_work(encode_body(map(create_cases_histogram, range(8)))) < MAX_SCAN_WORK
    with pytest.raises(TooLarge, match=r"scan work is .* separate requests"):
        get_work(encode_body(map(create_cases_histogram, range(12))))


def test_site_refuses_what_a_coordinator_without_the_limit_admits(monkeypatch):
    request = decode_request(encode_body(map(create_cases_histogram, range(12))))
    with monkeypatch.context() as patch:
        patch.setattr(work, "MAX_SCAN_WORK", 10**9)
        definitions = tuple(map(encode_statistic, canonicalize_request(request, SCHEMA)))
    with pytest.raises(TooLarge, match="scan work"):
        DefinitionValidator(SCHEMA).validate_release(definitions)
