"""A statistic's restriction to an older schema is the statistic that this schema gave it."""

from itertools import permutations

import pytest

from stickystats.query.identity import get_statistic_id
from stickystats.query.request import Pooling, ReleaseRequest, define_statistics
from stickystats.query.restriction import Restrictor, restrict_definitions
from stickystats.query.schema import encode_schema
from tests.query.test_normal_form import create_schema

OLD_SCHEMA, NEW_SCHEMA = create_schema("fmo"), create_schema("fmoa")
CONDITIONS = [
    "sex <> 'm'",
    "sex = 'm'",
    "sex IN ('f', 'o')",
    "sex < 'o'",
    "age < 50",
    "age < 60",
    "NOT has_code(diagnoses, 'E11*')",
]
TEMPLATES = ["{0} AND ({1} OR {2})", "{0} AND {1} OR NOT ({0}) AND {2}", "{0} OR {1} AND {2}"]


def create_definition(schema, form_version=2, **fields):
    statistics = [{"kind": "count", "rho": 1, **fields}]
    request = ReleaseRequest(dataset=schema.dataset, statistics=statistics)
    return define_statistics(request, schema, Pooling("rho", 1, None, form_version))[0][1]


@pytest.mark.parametrize("form_version", [1, 2])
@pytest.mark.parametrize("template", TEMPLATES)
def test_restriction_is_the_form_under_the_older_schema(form_version, template):
    restrictor = Restrictor(OLD_SCHEMA, form_version)
    for conditions in permutations(CONDITIONS, 3):
        where = template.format(*conditions)
        for fields in (
            {"where": where},
            {"where": where, "kind": "mean", "column": "age"},
            {"kind": "histogram", "by": [{"cases": [where, "smoker"]}]},
        ):
            old, new = (
                create_definition(item, form_version, **fields) for item in (OLD_SCHEMA, NEW_SCHEMA)
            )
            assert restrictor.get_restricted_id(new) == get_statistic_id(old), fields


def test_negation_of_the_largest_category_is_restricted():
    old_schema, new_schema = (create_schema(map(str, range(count))) for count in (19_999, 20_000))
    old, new = (create_definition(item, where="sex <> '7'") for item in (old_schema, new_schema))
    assert Restrictor(old_schema, 2).get_restricted_id(new) == get_statistic_id(old)


def test_unchanged_definitions_have_no_restriction():
    definitions = [create_definition(NEW_SCHEMA, where=text) for text in ("sex = 'm'", "smoker")]
    schemas = (encode_schema(NEW_SCHEMA), {b"old": encode_schema(OLD_SCHEMA)})
    assert restrict_definitions(definitions, *schemas, 2) == {}
