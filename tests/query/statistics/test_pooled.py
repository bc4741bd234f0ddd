import json

import pytest
from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest
from stickystats.query.request import Pooling, decode_request, define_statistics
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.margins import get_margin
from stickystats.query.statistics.pooled import PooledMechanism, read_mechanism, replace_mechanism
from stickystats.query.statistics.validation import DefinitionValidator
from tests.support.query import PATIENTS

MECHANISM = PooledMechanism("ab" * 32, 40, 13)
MEAN = {"kind": "mean", "column": "hba1c", "lower": 4, "upper": 14}


def define_statistic(output="pooled", mechanism=MECHANISM, **fields):
    body = {"dataset": "patients", "output": output, "statistics": [{"kind": "count", **fields}]}
    request = decode_request(json.dumps(body).encode())
    return define_statistics(request, PATIENTS, Pooling("rho", 40, mechanism))[0]


def test_definition_is_frozen():
    assert define_statistic(rho="0.0010")[1] == (
        b'{"pooled":{"snapshot":"%b","sites":40,"max_colluding":13},' % (b"ab" * 32)
        + b'"kind":"count","rho":"0.001","version":1}'
    )


@pytest.mark.parametrize("output", ["sites", None])
def test_default_output_has_no_mechanism(output):
    _, definition = define_statistic(output, rho="0.001")
    assert definition == b'{"kind":"count","rho":"0.001","version":1}'
    assert read_mechanism(definition) is None


@pytest.mark.parametrize(
    "fields", [{}, {"where": "smoker AND age > 3"}, MEAN | {"where": "smoker"}]
)
def test_site_decodes_the_same_statistic(fields):
    statistic, definition = define_statistic(rho="0.001", **fields)
    assert statistic.pooled == read_mechanism(definition) == MECHANISM
    assert DefinitionValidator(PATIENTS).validate_definition(definition).statistic == statistic
    other = replace(MECHANISM, snapshot="cd" * 32, site_count=39)
    _, expected = define_statistic(mechanism=other, rho="0.001", **fields)
    assert replace_mechanism(definition, other) == expected


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b'"rho"', b'"epsilon"'),
        (b":13", b":-1"),
        (b":13", b":40"),
        (b":13", b":13.0"),
        (b":13", b':13,"extra":1'),
        (b":40", b":1001"),
        (b"abab", b"ABAB"),
        (b'{"pooled"', b'{"kind":"count","pooled"'),
        (b'{"pooled"', b'{ "pooled"'),
        (b'{"pooled"', b'{"poole\\u0064"'),
    ],
)
def test_invalid_or_noncanonical_mechanism_is_rejected(old, new):
    definition = define_statistic(rho="0.001")[1].replace(old, new)
    for decode in (decode_statistic, DefinitionValidator(PATIENTS).validate_definition):
        with pytest.raises(InvalidRequest):
            decode(definition)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"epsilon": "0.1"}, "takes `rho` or `margin`, not `epsilon`"),
        ({"rho": "0.1", "output": "total"}, "must be 'sites' or 'pooled', got 'total'"),
        ({"margin": 5}, "below 12, the smallest"),
    ],
)
def test_invalid_request_names_the_cause(fields, message):
    with pytest.raises(InvalidRequest, match=message):
        define_statistic(**fields)


@pytest.mark.parametrize("kind", ["mean", "variance"])
def test_margin_of_a_moment_is_met_at_a_lower_cost(kind):
    fields = MEAN | {"kind": kind, "margin": "0.1", "expected_count": 5000}
    pooled, per_site = (define_statistic(output, **fields)[0] for output in ("pooled", "sites"))
    assert 0.088 < get_margin(pooled, 40, 5000) <= 0.1
    assert per_site.cost.amount > 21 * pooled.cost.amount
