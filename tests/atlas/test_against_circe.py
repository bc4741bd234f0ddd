"""Imported definitions give the persons, start dates and end dates of Circe's SQL."""

import pytest

pytest.importorskip("duckcdm")

from stickystats.atlas.cohort import import_cohort
from stickystats.atlas.domains import DEMOGRAPHIC_ATTRIBUTES, DOMAINS
from tests.atlas.circe import compare_definition
from tests.atlas.definitions import (
    DefinitionGenerator,
    build_count,
    build_definition,
    build_group,
    build_window,
    list_supported_fields,
)
from tests.atlas.network import compare_release

PERSON_COUNT = 60
# Each entry date is then an era of its own, so no era hides a wrongly selected event.
ONE_DAY = {"DateOffset": {"DateField": "StartDate", "Offset": 0}}


def check_definitions(definitions):
    non_empty_count = 0
    for seed, definition in enumerate(definitions):
        comparison = compare_definition(definition, PERSON_COUNT, seed)
        assert not comparison.differing_ids, definition
        non_empty_count += comparison.person_count > 0
    assert non_empty_count > len(definitions) / 2


@pytest.mark.parametrize("domain_name", DOMAINS)
def test_each_attribute(domain_name):
    generator = DefinitionGenerator(domain_name)
    criteria = [
        {domain_name: generator.generate_fields({name: attribute}, 1)}
        for name, attribute in list_supported_fields(domain_name).items()
    ]
    check_definitions([build_definition(criterion, EndStrategy=ONE_DAY) for criterion in criteria])


def test_each_demographic_attribute():
    generator = DefinitionGenerator(0)
    groups = [
        build_group(DemographicCriteriaList=[generator.generate_fields({name: attribute}, 1)])
        for name, attribute in DEMOGRAPHIC_ATTRIBUTES.items()
    ]
    check_definitions(
        [build_definition({"DrugEra": {}}, AdditionalCriteria=item) for item in groups]
    )


@pytest.mark.parametrize(
    ("domain_name", "columns"),
    [
        ("DrugExposure", "DAYS_SUPPLY QUANTITY REFILLS VISIT_ID DOMAIN_CONCEPT"),
        ("DrugEra", "ERA_OCCURRENCES GAP_DAYS START_DATE END_DATE"),
        ("DoseEra", "UNIT VALUE_AS_NUMBER"),
        ("Measurement", "VALUE_AS_NUMBER RANGE_LOW RANGE_HIGH"),
    ],
)
def test_each_counted_column(domain_name, columns):
    definitions = []
    for column in columns.split():
        occurrence = {"Type": 0, "Count": 2, "IsDistinct": True, "CountColumn": column}
        group = build_group(build_count({domain_name: {"CodesetId": 1}}, Occurrence=occurrence))
        definitions.append(build_definition({"ObservationPeriod": {}}, AdditionalCriteria=group))
    check_definitions(definitions)


def test_procedure_lasts_one_day_wherever_its_end_is_read():
    procedure, period = {"ProcedureOccurrence": {}}, {"ObservationPeriod": {}}
    from_end = build_group(build_count(procedure, StartWindow=build_window(0, 0, UseIndexEnd=True)))
    dates = {"OccurrenceEndDate": {"Op": "lt", "Value": "2015-01-01"}}
    adjustment = {"StartWith": "END_DATE", "EndWith": "END_DATE"}
    ends = {"Type": 0, "Count": 3, "IsDistinct": True, "CountColumn": "END_DATE"}
    cases = [
        (procedure, build_group(Groups=[from_end])),
        (procedure, build_group(DemographicCriteriaList=[dates])),
        ({"ProcedureOccurrence": {"CorrelatedCriteria": from_end}}, None),
        ({"ProcedureOccurrence": {"DateAdjustment": adjustment}}, None),
        (procedure, build_group(build_count(procedure, EndWindow=build_window(1, 1)))),
        (period, build_group(build_count(procedure, Occurrence=ends))),
    ]
    definitions = [
        build_definition(criterion, AdditionalCriteria=group, EndStrategy=ONE_DAY)
        for criterion, group in cases
    ]
    strategy = {"DateOffset": {"DateField": "EndDate", "Offset": 0}}
    check_definitions([*definitions, build_definition(procedure, EndStrategy=strategy)])
    # Any other definition keeps the text, and so the identity, that it had in 0.7.0.
    assert import_cohort(build_definition(procedure))["define"]["criterion1"].isidentifier()


def test_random_definitions():
    check_definitions([DefinitionGenerator(seed).generate_definition() for seed in range(40)])


def test_release_of_an_omop_export_has_circes_totals(tmp_path):
    rule = build_group(build_count({"ConditionOccurrence": {"CodesetId": 1}}, -365, 0))
    definition = build_definition({"DrugExposure": {"CodesetId": 0}}, AdditionalCriteria=rule)
    actual, expected = compare_release(definition, 150, 0, tmp_path)
    assert actual == expected
    assert all(expected)
