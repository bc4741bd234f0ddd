"""An outcome needs a cohort whose `end` is more than a record's start."""

import json

import pytest

from stickystats.atlas.omop import build_omop_schema
from stickystats.coordinator.server.cohort_plans import build_study
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.model import encode_schema
from tests.support.events.fixtures import SCHEMA


def build_outcome_study(design, schema=SCHEMA, table="drugs"):
    outcome = {"table": table, "code_set": {"codes": ["11"]}, "max_days": 365}
    body = json.dumps(design | {"outcome": outcome}).encode()
    return build_study(body, encode_schema(schema), lambda _: None)


def build_text_study(cohort):
    return build_outcome_study({"definitions": {"define": {"cohort": cohort}}})


@pytest.mark.parametrize(
    "cohort",
    [
        "first(labs) e FROM e.start + 1",
        "first(labs) e FROM e.start - 1",
        "labs e FROM e.start + 1 UNTIL e.end + 1",
        "labs e UNTIL least(e.end, e.period_end)",
        "eras(labs, 30)",
        "eras(union(drugs, labs e FROM e.start + 1), 0)",
        "drugs e UNTIL e.start",
        "drugs e FROM e.end",
        "drugs e FROM e.start + 30 UNTIL least(e.start + 30, e.period_end)",
    ],
)
def test_cohort_without_an_end_is_refused_and_the_advice_is_accepted(cohort):
    with pytest.raises(InvalidRequest, match=r"no follow-up.* \(EVENTS\) e UNTIL e\.period_end"):
        build_text_study(cohort)
    assert not build_text_study(f"({cohort}) e UNTIL e.period_end").warnings


@pytest.mark.parametrize(
    "cohort",
    [
        "first(drugs) e FROM e.start + 1",
        "eras(drugs, 30)",
        "eras(labs e UNTIL e.start + 30, 0)",
        "labs e UNTIL e.end + 30",
        "labs e FROM e.start - 30 UNTIL e.start",
    ],
)
def test_cohort_with_an_end_is_accepted(cohort):
    assert not build_text_study(cohort).warnings


@pytest.mark.parametrize("offset_days", [0, 1])
def test_atlas_exit_on_the_day_of_entry_has_a_warning(offset_days):
    definition = {
        "PrimaryCriteria": {
            "CriteriaList": [{"DrugExposure": {}}],
            "ObservationWindow": {"PriorDays": 0, "PostDays": 0},
        },
        "EndStrategy": {"DateOffset": {"DateField": "StartDate", "Offset": offset_days}},
    }
    study = build_outcome_study({"atlas": definition}, build_omop_schema(), "drug_exposure")
    assert ["no follow-up" in text for text in study.warnings] == [True] * (offset_days == 0)
