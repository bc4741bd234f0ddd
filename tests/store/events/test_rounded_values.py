"""`round`: its kernel against the reference, and the clamp that it allows."""

import pytest

from stickystats.query.errors import InvalidRequest
from stickystats.query.request import ReleaseRequest, canonicalize_request
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.query.statistics.description import describe_statistic
from tests.store.events.test_evaluation import check_nodes, compile_texts
from tests.support.events.fixtures import SCHEMA
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore


def canonicalize_variance(text):
    fields = {"kind": "variance", "column": "ratio", "lower": 0, "upper": 100, "rho": "0.1"}
    request = ReleaseRequest(dataset="clinical", define={"ratio": text}, statistics=[fields])
    return canonicalize_request(request, SCHEMA)[0]


@pytest.mark.parametrize("seed", range(3))
def test_kernel_matches_the_reference(seed, tmp_path):
    schema = generate_schema(seed)
    patients = generate_patients(schema, seed, 60)
    texts = [
        text.format(places)
        for places in (0, 1, 5)
        for text in (
            "round((count(points) - 2 * count(spans)) / 4, {})",
            "round(count(points) * 0.25, {})",
            "round(sum(points.x) / count(spans), {})",
            "round(first(points).n * 100000 / 7, {})",
            "count(points p WHERE round(p.n / 8, {}) > round(count(spans) / 3, 1))",
        )
    ]
    check_nodes(PatientStore(schema, patients, tmp_path), patients, compile_texts(schema, texts))


def test_variance_of_a_rounded_quotient_allows_a_wide_clamp():
    quotient = "sum(labs.value) / count(labs)"
    with pytest.raises(InvalidRequest, match=r"at most 0.065536, or define the value as round"):
        canonicalize_variance(quotient)
    statistic = canonicalize_variance(f"round({quotient}, 2)")
    assert (statistic.measure.scale, statistic.measure.upper) == (2, 10_000)
    assert decode_statistic(encode_statistic(statistic)) == statistic
    assert "/ count(labs), 2)" in describe_statistic(statistic)


def test_rounding_that_changes_nothing_keeps_the_statistic():
    assert canonicalize_variance("round(min(labs.value), 3)") == canonicalize_variance(
        "min(labs.value)"
    )


@pytest.mark.parametrize(
    "text", ["round(1.5, -1)", "round(1.5, 0.5)", "round(1.5, birth_year)", "round(death_date, 0)"]
)
def test_invalid_arguments_are_refused(text):
    with pytest.raises(InvalidRequest, match=r"places must be a constant integer|date"):
        canonicalize_variance(text)
