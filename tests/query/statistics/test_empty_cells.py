import json

import pytest

from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.statistics.empty_cells import EmptyCellFinder
from tests.support.query import PATIENTS


@pytest.mark.parametrize(
    ("where", "axes", "expected_subject"),
    [
        ("TRUE", [{"cases": ["age < 18", "age < 10"]}], "case 2"),
        ("TRUE", [{"cases": ["age < 10", "age < 18"]}], None),
        ("age >= 65", [{"cases": ["age < 18"]}], "case 1"),
        ("sex = 'male'", [{"cases": ["age < 18", "sex = 'female'"]}], "case 2"),
        ("sex = 'male'", [{"cases": ["age < 18", "sex <> 'female'"]}], None),
        (
            "TRUE",
            [{"cases": ["has_code(diagnoses, 'E*')", "has_code(diagnoses, 'E1*')"]}],
            "case 2",
        ),
        ("TRUE", [{"column": "age", "edges": [200, 300]}], "the edges of 'age'"),
        ("age >= 65", [{"column": "age", "edges": [0, 18, 65]}], "the edges of 'age'"),
        ("age >= 65", [{"column": "age", "edges": [0, 18, 66]}], None),
        ("TRUE", [{"column": "age", "edges": [18, 65]}, {"cases": ["age < 18"]}], "case 1"),
    ],
)
def test_cells_that_must_be_empty_are_found(where, axes, expected_subject):
    fields = {"kind": "histogram", "where": where, "by": axes, "epsilon": 1}
    request = decode_request(json.dumps({"dataset": "patients", "statistics": [fields]}).encode())
    (statistic,) = canonicalize_request(request, PATIENTS)
    description = EmptyCellFinder(PATIENTS).describe_empty_cells(statistic)
    assert (description and description.partition(",")[0]) == expected_subject
