"""Mutates valid requests and definitions. Only InvalidRequest may escape a decoder."""

import json
from contextlib import suppress

from hypothesis import given, settings
from hypothesis import strategies as st

from stickystats.query.errors import InvalidRequest
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.query.statistics.description import describe_statistic, get_axis_labels
from stickystats.query.statistics.model import check_statistic
from tests.query.test_golden import GOLDEN_STATISTICS
from tests.support.query import PATIENTS

FIELD_NAMES = [
    "kind", "column", "type", "scale", "lower", "upper", "where", "by", "epsilon", "rho",
    "version", "values", "edges", "null", "cases", "ranges", "negated", "codes", "prefixes",
    "and", "or", "dataset", "snapshot", "purpose", "statistics",
]  # fmt: skip
STRINGS = [
    "count", "histogram", "mean", "variance", "integer", "decimal", "date", "boolean",
    "category", "codes", "age", "sex", "bmi", "smoker", "diagnoses", "last_visit", "true",
    "false", "0", "-0", "1", "-1", "1.50", "1_0", "1e3", "NaN", "2024-01-01", "0000-01-01",
    "\x00", "\ufffd", "", "9" * 5000,
]  # fmt: skip

json_values = st.recursive(
    st.sampled_from([*STRINGS, None, True, False]) | st.integers() | st.floats() | st.text(),
    lambda children: (
        st.lists(children, max_size=3)
        | st.dictionaries(st.sampled_from(FIELD_NAMES), children, max_size=3)
    ),
    max_leaves=4,
)


def list_containers(value):
    if not isinstance(value, list | dict):
        return []
    children = value.values() if isinstance(value, dict) else value
    return [value, *(container for child in children for container in list_containers(child))]


@st.composite
def mutated_documents(draw, documents):
    """One of the JSON `documents` with a value replaced or deleted, or with bytes overwritten."""
    document = draw(st.sampled_from(documents))
    if draw(st.integers(0, 3)) == 0:
        start = draw(st.integers(0, len(document)))
        return document[:start] + draw(st.binary(max_size=3)) + document[start + 1 :]
    root = json.loads(document)
    container = draw(st.sampled_from(list_containers(root)))
    key = draw(
        st.sampled_from(list(container if isinstance(container, dict) else range(len(container))))
    )
    if draw(st.integers(0, 3)) == 0:
        del container[key]
    else:
        container[key] = draw(st.sampled_from(STRINGS) | json_values)
    return json.dumps(root, separators=(",", ":")).encode()


REQUESTS = [
    json.dumps({"dataset": "patients", "purpose": "p", "statistics": [fields]}).encode()
    for fields, _, _ in GOLDEN_STATISTICS
]
DEFINITIONS = [definition.encode() for _, definition, _ in GOLDEN_STATISTICS]


@settings(max_examples=1500, deadline=None)
@given(mutated_documents(REQUESTS))
def test_mutated_request_is_refused_or_fits_the_schema(body):
    try:
        statistics = canonicalize_request(decode_request(body), PATIENTS)
    except InvalidRequest as error:
        assert len(str(error).encode()) < 1000
    else:
        for statistic in statistics:
            check_statistic(statistic, PATIENTS)


@settings(max_examples=1500, deadline=None)
@given(mutated_documents(DEFINITIONS))
def test_mutated_definition_is_refused_or_round_trips(definition):
    with suppress(InvalidRequest):
        statistic = decode_statistic(definition)
        assert encode_statistic(statistic) == definition
        assert describe_statistic(statistic).startswith(statistic.kind)
        assert len(get_axis_labels(statistic)) == len(statistic.axes)
        check_statistic(statistic, PATIENTS)
