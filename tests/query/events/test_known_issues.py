"""Open bugs of event requests."""

import pytest

from stickystats.query.errors import InvalidRequest
from tests.query.events.test_ambiguous_input import COHORT, add_column, get_definition
from tests.support.events.fixtures import SCHEMA


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no list has the valid codes")
def test_wrong_code_is_refused_without_a_vocabulary():
    with pytest.raises(InvalidRequest):
        get_definition(SCHEMA, {}, where="has_code(history, 'E11.99')")


@pytest.mark.xfail(strict=True, raises=InvalidRequest, reason="a request marks no saved definition")
def test_definition_after_a_saved_cohort_keeps_its_meaning_after_an_extension():
    define = COHORT | {"is_old": "age > 70"}
    expected = get_definition(SCHEMA, define, where="is_old")
    assert get_definition(add_column("age"), define, where="is_old") == expected
