import pytest

from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import InvalidRequest
from stickystats.query.request import ReleaseRequest, canonicalize_request
from tests.support.query import PATIENTS


def test_type_error_is_found_before_any_filter_is_simplified(monkeypatch):
    predicates, simplify_predicate = [], Simplifier.simplify_predicate

    def record_predicate(simplifier, predicate):
        predicates.append(predicate)
        return simplify_predicate(simplifier, predicate)

    monkeypatch.setattr(Simplifier, "simplify_predicate", record_predicate)
    filters = [" OR ".join([f"(age = {age} AND sex = 'male')"] * 1000) for age in range(4)]
    statistics = [{"kind": "count", "where": it, "epsilon": 1} for it in [*filters, "age = 'x'"]]
    with pytest.raises(InvalidRequest, match=r"statistics\[4\]"):
        canonicalize_request(ReleaseRequest(dataset="patients", statistics=statistics), PATIENTS)
    assert len(predicates) == 0
