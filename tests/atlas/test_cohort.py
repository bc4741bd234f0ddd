"""Eras that were worked out from Circe's rules, and refusals by name."""

import json
import random
import re
from copy import deepcopy

import pytest
import tomli_w

from stickystats.atlas.cohort import import_cohort
from stickystats.atlas.omop import build_omop_document
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.model import parse_schema
from tests.atlas.definitions import (
    SCHEMA,
    DefinitionGenerator,
    build_count,
    build_definition,
    build_group,
    build_window,
    compile_cohort,
)
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.fixtures import JSON_VALUES, VOCABULARY, list_slots

DRUG = {"DrugExposure": {"CodesetId": 0}}
CONDITION = {"ConditionOccurrence": {"CodesetId": 1}}
RECENT_CONDITION = build_group(build_count(CONDITION, -10, 0))
FIVE_DAYS = {"DateOffset": {"DateField": "StartDate", "Offset": 5}}
FIRST = {"Type": "First"}
# The start, end and code of each of one person's events. Other columns are null.
EVENTS = {
    "observation_period": [(0, 50, None), (100, 1000, None)],
    "drug_exposure": [(110, 140, "11"), (150, 180, "10"), (300, 330, "12"), (500, 530, "13")],
    "condition_occurrence": [(20, 21, "20"), (495, 496, "92")],
}


def list_eras(definition):
    patient = {"birth_year": 1953}
    for table in SCHEMA.tables:
        nulls = dict.fromkeys(column.name for column in table.columns)
        patient[table.name] = [
            nulls | {"start": start, "end": end, "code": code}
            for start, end, code in EVENTS.get(table.name, [])
        ]
    (eras,) = evaluate_outputs([compile_cohort(definition, VOCABULARY)], SCHEMA, patient)
    return [(era["start"], era["end"]) for era in eras]


def build_drug(**fields):
    return {"DrugExposure": {"CodesetId": 0} | fields}


ADULT = {"Op": "gte", "Value": 18}


@pytest.mark.parametrize(
    ("criterion", "fields", "expected_starts"),
    [
        (DRUG, {}, [110, 150, 500]),
        (DRUG, {"limit": "Last"}, [500]),
        (DRUG, {"limit": "First", "prior_days": 50}, [150]),
        (build_drug(First=True), {"prior_days": 50}, []),
        (build_drug(Age=ADULT), {"limit": "First"}, [500]),
        (build_drug(Age=ADULT, First=True), {}, []),
        (DRUG, {"QualifiedLimit": FIRST}, [110, 150, 500]),
        (DRUG, {"QualifiedLimit": FIRST, "AdditionalCriteria": build_group()}, [110]),
        (
            DRUG,
            {"ExpressionLimit": FIRST, "InclusionRules": [{"expression": RECENT_CONDITION}]},
            [500],
        ),
        (build_drug(CorrelatedCriteria=build_group(build_count(CONDITION, None, 0))), {}, [500]),
        (
            DRUG,
            {
                "AdditionalCriteria": build_group(
                    build_count(CONDITION, None, 0, IgnoreObservationPeriod=True)
                )
            },
            [110],
        ),
        (build_drug(DateAdjustment={"StartOffset": -60}), {}, [50, 440]),
        ({"ObservationPeriod": {"UserDefinedPeriod": {"StartDate": "1971-01-01"}}}, {}, [365]),
    ],
)
def test_index_dates(criterion, fields, expected_starts):
    eras = list_eras(build_definition(criterion, EndStrategy=FIVE_DAYS, **fields))
    assert [start for start, _ in eras] == expected_starts


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, [(110, 1000)]),
        ({"EndStrategy": {"DateOffset": {"Offset": 99_999_999}}}, [(110, 1000)]),
        ({"EndStrategy": {"DateOffset": {"DateField": "EndDate", "Offset": -31}}}, []),
        ({"EndStrategy": FIVE_DAYS, "CollapseSettings": {"EraPad": 35}}, [(110, 155), (500, 505)]),
        (
            {"EndStrategy": {"CustomEra": {"DrugCodesetId": 0, "GapDays": 8, "Offset": 2}}},
            [(110, 182), (500, 532)],
        ),
        ({"CensoringCriteria": [CONDITION]}, [(110, 495), (500, 1000)]),
        ({"CensorWindow": {"StartDate": "1971-01-01", "EndDate": "1971-01-31"}}, [(365, 395)]),
    ],
)
def test_end_dates(fields, expected):
    assert list_eras(build_definition(DRUG, **fields)) == expected


def test_import_of_a_saved_file_is_readable():
    rules = [{"name": "Recent condition", "expression": RECENT_CONDITION}]
    definition = build_definition(DRUG, limit="First", prior_days=365, InclusionRules=rules)
    fields = import_cohort(json.dumps(definition, indent="\t").encode("utf-8-sig"))
    assert fields["code_sets"] == {
        "set0_test_set_0": {
            "descendants": ["10"],
            "exclude": {"codes": ["12"]},
            "allow_unknown": "some",
        },
        "set1_test_set_1": {
            "codes": ["20"],
            "descendants": ["12"],
            "mapped": {"descendants": ["12"]},
            "allow_unknown": True,
        },
    }
    assert fields["define"] == {
        "criterion1": "drug_exposure e WHERE has_code(e.code, set0_test_set_0)",
        "primary_events": "first(criterion1 e "
        "WHERE e.start BETWEEN e.period_start + 365 AND e.period_end)",
        "criterion2": "condition_occurrence e WHERE has_code(e.code, set1_test_set_1)",
        "after_rule1": "primary_events e WHERE count(criterion2 x WHERE x.start >= e.period_start "
        "AND x.start <= e.period_end AND x.start >= e.start - 10 AND x.start <= e.start) >= 1",
        "entries": "after_rule1",
        "episodes": "entries e UNTIL e.period_end",
        "cohort": "eras(episodes, 0)",
    }


def build_drug_definition(**fields):
    return build_definition(build_drug(**fields))


def build_rule_definition(**fields):
    return build_definition(DRUG, AdditionalCriteria=build_group(build_count(CONDITION, **fields)))


@pytest.mark.parametrize(
    ("definition", "message"),
    [
        (b"\xff{", "invalid JSON"),
        ('{"Title": "a", "Title": "b"}', "repeats the field 'Title'"),
        pytest.param("[" * 100_000, "nested too deeply", id="deep"),
        ("[]", "Expected `object`, got `array`"),
        ({}, "missing required field `PrimaryCriteria`"),
        (build_definition(), "$.PrimaryCriteria.CriteriaList"),
        (build_definition(DRUG, InclusionRule=[]), "unknown field `InclusionRule`"),
        (build_definition(DRUG, limit="Second"), "'Second'"),
        (build_definition(DRUG | CONDITION), "length <= 1"),
        (build_definition({"LocationRegion": {}}), "LocationRegion: this criterion type"),
        (build_definition({"Death": {"First": True}}), "has no field 'First'"),
        (build_definition(DRUG, EndStrategy={"Fixed": {}}), "unknown field `Fixed`"),
        (
            build_definition(DRUG, EndStrategy=FIVE_DAYS | {"CustomEra": {"DrugCodesetId": 0}}),
            "only one of",
        ),
        (
            build_definition(DRUG, CensorWindow={"EndDate": "2020-02-30"}),
            "CensorWindow: invalid date",
        ),
        (
            build_definition(DRUG, ConceptSets=[{"id": 0, "expression": {"items": []}}] * 2),
            "two sets",
        ),
        (
            build_definition(
                DRUG,
                {"ObservationPeriod": {"UserDefinedPeriod": {"StartDate": "2020-01-01"}}},
                limit="First",
            ),
            "PrimaryCriteriaLimit First is not supported",
        ),
        (
            build_drug_definition(Frist=True),
            "PrimaryCriteria: CriteriaList[0]: DrugExposure: the criterion has no field 'Frist'; "
            "did you mean 'First'?",
        ),
        (build_drug_definition(First="yes"), "First: Expected `bool`"),
        (build_drug_definition(DrugTypeExclude=1), "DrugTypeExclude: Expected `bool`"),
        (build_drug_definition(CodesetId=7), "no set with id 7"),
        (build_drug_definition(Age={"Op": "near", "Value": 1}), "'near'"),
        (build_drug_definition(Age={"Op": "bt", "Value": 1}), "requires the field `Extent`"),
        (build_drug_definition(Age={"Op": "gt", "Value": "1 OR TRUE"}), "expected a number"),
        (build_drug_definition(Age={"Op": "gt", "Value": float("nan")}), "expected a number"),
        (build_drug_definition(Gender=[{"CONCEPT_NAME": "F"}]), "`CONCEPT_ID`"),
        (build_drug_definition(LotNumber={"Text": "1"}), "LotNumber: this field is not supported"),
        (build_drug_definition(OccurrenceEndDate={}), "tests the start date instead"),
        (
            build_drug_definition(CorrelatedCriteria=RECENT_CONDITION | {"Type": "AT_MOST"}),
            "`Count`",
        ),
        (build_rule_definition(Occurrence={"Type": 3, "Count": 1}), "Occurrence.Type"),
        (build_rule_definition(EndWindow={"Start": {"Coeff": 0}}), "EndWindow.Start.Coeff"),
        (
            build_rule_definition(
                Occurrence={"Type": 2, "Count": 1, "IsDistinct": True, "CountColumn": "UNIT"}
            ),
            "CountColumn 'UNIT' is not supported for condition_occurrence",
        ),
    ],
)
def test_definition_is_refused_by_name(definition, message):
    with pytest.raises(InvalidRequest, match=re.escape(message)):
        import_cohort(definition)


@pytest.mark.parametrize("seed", range(10))
def test_unknown_field_is_refused_in_every_object(seed):
    definition = DefinitionGenerator(seed).generate_definition()
    objects = {id(item): item for item, _ in list_slots(definition) if isinstance(item, dict)}
    for item in objects.values():
        item["Unknown"] = {}
        with pytest.raises(InvalidRequest, match=r"Unknown|length <= 1"):
            import_cohort(definition)
        del item["Unknown"]


def test_mutated_definition_is_refused_or_compiles():
    generator, accepted_count = random.Random(0), 0
    for seed in range(1500):
        definition = DefinitionGenerator(seed).generate_definition()
        (container, key), (other, other_key) = generator.choices(list_slots(definition), k=2)
        container[key] = deepcopy(generator.choice([*JSON_VALUES, *[other[other_key]] * 5]))
        try:
            import_cohort(definition)
        except InvalidRequest:
            continue
        accepted_count += bool(compile_cohort(definition, VOCABULARY))
    assert 100 < accepted_count < 750


@pytest.mark.parametrize("level_count", [1, 3])
def test_66_costly_criteria_are_within_the_work_limit(level_count):
    ages = iter(range(66))

    def build_criterion(**fields):
        return build_drug(Age={"Op": "gte", "Value": next(ages)}, **fields)

    def build_rules(count, levels):
        counts = [
            build_count(
                build_criterion(CorrelatedCriteria=build_rules(1, levels - 1)),
                EndWindow=build_window(0, 30),
                RestrictVisit=True,
                Occurrence={"Type": 0, "Count": 2, "IsDistinct": True},
            )
            for _ in range(count if levels else 0)
        ]
        return build_group(*counts, Type="AT_MOST", Count=2)

    primary = [build_criterion() for _ in range(33)]
    rules = build_rules(33 // level_count, level_count)
    assert list_eras(build_definition(*primary, AdditionalCriteria=rules)) == [(110, 1000)]


def test_schema_document_is_valid_toml():
    assert parse_schema(tomli_w.dumps(build_omop_document())) == SCHEMA


def test_webapi_response_is_refused_with_the_field_to_use():
    with pytest.raises(InvalidRequest, match="WebAPI response; use only its field `expression`"):
        import_cohort({"id": 1, "name": "New users", "expression": "{}"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a set has its unknown codes")
def test_concept_that_the_vocabulary_lacks_matches_no_event(monkeypatch):
    monkeypatch.delitem(VOCABULARY.domains, "20")
    assert [start for start, _ in list_eras(build_definition(CONDITION))] == [495]


def test_exclusion_of_an_empty_concept_set_keeps_events_with_a_null():
    definition = build_definition(build_drug(RouteConceptCS={"CodesetId": 2, "IsExclusion": True}))
    definition["ConceptSets"][2]["expression"]["items"] = []
    assert list_eras(definition) == list_eras(build_definition(DRUG))


def test_exclusion_of_an_empty_set_of_places_of_service_is_refused():
    selection = {"PlaceOfServiceCS": {"CodesetId": 2, "IsExclusion": True}}
    definition = build_definition({"VisitOccurrence": selection})
    definition["ConceptSets"][2]["expression"]["items"] = []
    with pytest.raises(InvalidRequest, match="of an empty set"):
        list_eras(definition)
