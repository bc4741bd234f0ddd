"""Concept sets and cohort definitions, evaluated on a store that the OMOP recipe builds."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from examples.omop import phenotypes
from stickystats.client.concept_sets import Vocabulary, build_concept_filter, expand_concept_set
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadOptions
from stickystats.store.scan.snapshot import open_store
from tests.support.loading import create_statistics, write_csv
from tests.support.stores import build_store

RECIPE_DIRECTORY = Path(phenotypes.__file__).parent
SCHEMA_TEXT = (
    (RECIPE_DIRECTORY / "schema.toml")
    .read_text()
    .replace("# observation_continuity", "observation_continuity")
)
SCHEMA = parse_schema(SCHEMA_TEXT)
# Concept 1 has the children 2 and 3, and 3 has the child 4. Person n is n years old.
TABLES = {
    "CONCEPT": [
        "concept_id\tconcept_name\tconcept_class_id",
        '1\t"a\tATC 4th',
        '2\t6"\tIngredient',
        "3\tb\tIngredient",
        *(f"{it}\tb\tOther" for it in (4, 5, 262, 9201)),
    ],
    "concept_ancestor": [
        "ancestor_concept_id,descendant_concept_id",
        *(f"{it},{it}" for it in (1, 2, 3, 4, 9201, 9203)),
        "1,2",
        "1,3",
        "1,4",
        "3,4",
    ],
    "concept_relationship": [
        "concept_id_1,concept_id_2,relationship_id,invalid_reason",
        "5,4,Maps to,",
        "6,4,Maps to,D",
        "7,4,Is a,",
    ],
    "person": [
        "person_id,year_of_birth,gender_concept_id,race_concept_id,ethnicity_concept_id",
        *(f"{it},{2018 - it},{8532 if it % 2 else 8507},0,0" for it in range(5)),
        "5,2013,0,0,0",
    ],
    "condition_era": [
        "person_id,condition_concept_id,condition_era_start_date,condition_era_end_date",
        "0,1,15/03/2024,",
        "1.0,1.0,15/03/2018,",
        "2,2,01/02/2017,02/01/2018",
    ],
    "condition_occurrence": [
        "person_id,condition_concept_id,condition_start_date,condition_end_date,"
        "condition_source_concept_id",
        "3,3,05/05/2017,,0",
        "4,4,07/05/2017,,2",
        "5,4,01/01/2018,,",
        "5,2,01/01/2017,,",
    ],
    "visit_occurrence": [
        "person_id,visit_concept_id,visit_start_date,visit_end_date",
        "3,9201,01/05/2017,06/05/2017",
        "4,9201,01/05/2017,06/05/2017",
        "4,9203,07/05/2017,07/05/2017",
        "5,2,01/01/2018,",
    ],
    # The first condition of person 3 is on day 365, and that of person 4 on day 364.
    "observation_period": [
        "person_id,observation_period_start_date,observation_period_end_date",
        "0,01/01/2018,31/12/2018",
        "1,01/01/2018,31/12/2018",
        "2,01/01/2017,31/12/2018",
        "3,05/05/2016,31/12/2018",
        "4,08/05/2016,31/12/2018",
        "5,01/06/2016,31/12/2018",
    ],
    "drug_era": [
        "person_id,drug_concept_id,drug_era_start_date,drug_era_end_date",
        "0,3,01/01/2018,",
    ],
    "drug_exposure": [
        "person_id,drug_concept_id,drug_exposure_start_date,drug_exposure_end_date",
        "0,4,01/01/2018,",
    ],
    "procedure_occurrence": [
        "person_id,procedure_concept_id,procedure_date,procedure_source_concept_id",
        "1,4,01/01/2018,",
        "2,0,01/01/2018,3",
    ],
    "measurement": ["person_id,measurement_concept_id,measurement_date", "2,4,01/01/2018"],
    "observation": ["person_id,observation_concept_id,observation_date", "3,4,01/01/2018"],
    "device_exposure": [
        "person_id,device_concept_id,device_exposure_start_date,device_exposure_end_date",
        "4,4,01/01/2018,",
    ],
}


@pytest.fixture(scope="module")
def export_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("omop")
    for name, lines in TABLES.items():
        write_csv(directory, "\n".join(lines), f"{name}.csv")
    return directory


@pytest.fixture(scope="module")
def vocabulary(export_directory):
    return Vocabulary(export_directory)


@pytest.fixture(scope="module")
def select_persons(export_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("store")
    options = LoadOptions(
        sql_file=RECIPE_DIRECTORY / "persons.sql",
        inputs_file=RECIPE_DIRECTORY / "inputs.toml",
        date_order="dmy",
    )
    build_store(SCHEMA, [export_directory], directory, options)

    def select_persons(where):
        axis = {"column": "age", "edges": list(range(7))}
        statistics = create_statistics(SCHEMA, {"kind": "histogram", "where": where, "by": [axis]})
        counts = open_store(directory).evaluate(statistics)[0].tolist()
        return [person for person, count in enumerate(counts) if count]

    return select_persons


def create_item(concept_id, **flags):
    return {"concept": {"CONCEPT_ID": concept_id}, "includeDescendants": True, **flags}


@pytest.mark.parametrize(
    ("items", "expected_ids", "expected_persons", "expected_recent_persons"),
    [
        ([create_item(1)], {1, 2, 3, 4}, [1, 2, 3, 4, 5], [1, 2, 5]),
        ([create_item(1), create_item(3, isExcluded=True)], {1, 2}, [1, 2, 5], [1, 2]),
        (
            [create_item(3), create_item(3, isExcluded=True, includeDescendants=False)],
            {4},
            [4, 5],
            [5],
        ),
        ([create_item(3, includeDescendants=False)], {3}, [3], []),
        ([create_item(3, includeMapped=True)], {3, 4, 5}, [3, 4, 5], [5]),
    ],
)
def test_concept_set_selects_its_persons(
    vocabulary, select_persons, items, expected_ids, expected_persons, expected_recent_persons
):
    concept_set = {"items": items}
    assert expand_concept_set({"expression": concept_set}, vocabulary) == expected_ids
    for column, expected in [
        ("conditions", expected_persons),
        ("conditions_365d", expected_recent_persons),
        ("conditions_recorded", expected_persons),
        ("conditions_365d_recorded", expected_recent_persons),
    ]:
        assert select_persons(build_concept_filter(column, concept_set, vocabulary)) == expected


def test_whole_subtree_is_one_code(vocabulary):
    assert (
        build_concept_filter("drugs", {"items": [create_item(1)]}, vocabulary)
        == "(has_code(drugs, '1'))"
    )


@pytest.mark.parametrize(
    ("concept_set", "message"),
    [
        ({"items": [create_item(1), create_item(99, isExcluded=True)]}, r"ids \[99\]"),
        ({"items": [create_item(3), create_item(1, isExcluded=True)]}, "matches nobody"),
        ({"items": [{"concept": {}}]}, "CONCEPT_ID"),
        ("diabetes.json", "not the parsed JSON"),
    ],
)
def test_invalid_concept_set_is_refused(vocabulary, concept_set, message):
    with pytest.raises(ValueError, match=message):
        build_concept_filter("conditions", concept_set, vocabulary)


def create_window(first, last):
    return {"Start": {"Days": first, "Coeff": -1}, "End": {"Days": last, "Coeff": 1}}


def create_rule(domain, codeset_id=0, count=1, days=(None, None), **fields):
    return {
        "Criteria": {domain: {"CodesetId": codeset_id}},
        "StartWindow": create_window(*days),
        "Occurrence": {"Type": 2 if count else 0, "Count": count},
        **fields,
    }


def create_definition(
    *rules, domain="ConditionOccurrence", prior_days=0, limit="All", **attributes
):
    return {
        "ConceptSets": [
            {"id": 0, "expression": {"items": [create_item(1)]}},
            {"id": 1, "expression": {"items": [create_item(9201), create_item(262)]}},
            {"id": 2, "expression": {"items": list(map(create_item, (9203, 262)))}},
            {"id": 3, "expression": {"items": list(map(create_item, (9201, 9203, 262)))}},
            {"id": 4, "expression": {"items": [create_item(3), create_item(4, isExcluded=True)]}},
            {"id": 5, "expression": {"items": [create_item(4)]}},
        ],
        "PrimaryCriteria": {
            "CriteriaList": [
                {domain: {"CodesetId": 0, "ConditionTypeExclude": False, **attributes}}
            ],
            "ObservationWindow": {"PriorDays": prior_days, "PostDays": 0},
            "PrimaryCriteriaLimit": {"Type": limit},
        },
        "InclusionRules": [{"expression": {"Type": "ALL", "CriteriaList": list(rules)}}],
    }


def create_visit_rule(codeset_id):
    return create_rule(
        "VisitOccurrence", codeset_id, days=(None, 0), EndWindow=create_window(0, None)
    )


INPATIENT_RULE = create_visit_rule(1)
INPATIENT_GROUP = {"Type": "ANY", "CriteriaList": [INPATIENT_RULE]}
MALE_VISIT = {"VisitOccurrence": {"CodesetId": 0, "Gender": [{"CONCEPT_ID": 8507}]}}
WASHOUT_RULE = create_rule("ConditionOccurrence", count=0, days=(365, -1))
INPATIENT_WASHOUT_RULE = WASHOUT_RULE | {
    "Criteria": {"ConditionOccurrence": {"CodesetId": 0, "CorrelatedCriteria": INPATIENT_GROUP}}
}
MEASUREMENT_RULE = create_rule("Measurement", days=(0, 30))


def create_visit_definition(codeset_id, use_event_end=False, count=1, **attributes):
    """Return a definition that enters on a visit with `count` diagnoses during it."""
    window = create_window(None, 0) | {"UseIndexEnd": True, "UseEventEnd": use_event_end}
    rule = create_rule("ConditionOccurrence", count=count, days=(0, None), EndWindow=window)
    group = {"Type": "ALL", "CriteriaList": [rule]}
    return create_definition(
        domain="VisitOccurrence", CodesetId=codeset_id, CorrelatedCriteria=group, **attributes
    )


def create_two_event_definition(*rules, **options):
    """Return a definition that enters on a diagnosis or a measurement."""
    definition = create_definition(*rules, **options)
    definition["PrimaryCriteria"]["CriteriaList"].append({"Measurement": {"CodesetId": 0}})
    return definition


@pytest.mark.parametrize(
    ("definition", "expected"),
    [
        (create_definition(domain="DrugExposure", First=True), [0]),
        (create_definition(domain="ProcedureOccurrence"), [1]),
        (create_definition(domain="Measurement"), [2]),
        (create_definition(domain="Observation"), [3]),
        (create_definition(domain="DeviceExposure"), [4]),
        (create_definition(domain="VisitOccurrence"), [5]),
        (create_definition(Gender=[{"CONCEPT_ID": 8507}]), [2, 4]),
        (create_definition(create_rule("Measurement", count=0)), [1, 3, 4, 5]),
        (create_definition(CodesetId=None, ConditionSourceConcept=0), [4]),
        (
            create_definition(
                domain="ProcedureOccurrence", CodesetId=None, ProcedureSourceConcept=0
            ),
            [2],
        ),
        (create_definition(INPATIENT_RULE), [3]),
        (create_definition(WASHOUT_RULE), [1, 2, 3, 4, 5]),
        (create_definition(create_visit_rule(2)), [4]),
        (create_definition(create_visit_rule(3)), [3, 4]),
        (create_definition(limit="First", CorrelatedCriteria=INPATIENT_GROUP), [3]),
        (create_definition(INPATIENT_RULE, INPATIENT_WASHOUT_RULE), [3]),
        (create_visit_definition(1), [3]),
        (create_visit_definition(3, limit="First"), [3, 4]),
        (create_two_event_definition(MEASUREMENT_RULE), [2]),
        (create_definition(prior_days=365, First=True), [3]),
        (create_definition(domain="DrugExposure", CodesetId=4), []),
        (create_definition(domain="DrugEra", CodesetId=4), [0]),
        (
            create_definition(create_rule("VisitOccurrence", count=0, Criteria=MALE_VISIT)),
            [1, 2, 3, 4, 5],
        ),
    ],
)
def test_definition_selects_its_persons(vocabulary, select_persons, definition, expected):
    where = phenotypes.Translator(definition, SCHEMA, vocabulary).translate_definition()
    assert select_persons(f"{where} AND has_code(source_tables, 'measurement')") == expected


@pytest.mark.parametrize(
    "definition",
    [
        create_definition(create_visit_rule(2), INPATIENT_WASHOUT_RULE),
        create_visit_definition(0),
        create_visit_definition(1, First=True),
        create_visit_definition(1, use_event_end=True),
        create_visit_definition(1, count=0),
        create_visit_definition(1, count=2),
        create_two_event_definition(MEASUREMENT_RULE, limit="First"),
        create_two_event_definition(MEASUREMENT_RULE, WASHOUT_RULE),
        create_two_event_definition(create_rule("Measurement", days=(-1, 30))),
        create_two_event_definition(
            MEASUREMENT_RULE, create_rule("ConditionOccurrence", days=(0, 30))
        ),
    ],
)
def test_definition_that_depends_on_event_dates_is_refused(definition):
    with pytest.raises(phenotypes.Inexpressible, match="a window around the entry"):
        phenotypes.Translator(definition, SCHEMA, None).translate_definition()


def test_era_of_a_product_is_refused(vocabulary):
    definition = create_definition(domain="DrugEra", CodesetId=5)
    with pytest.raises(phenotypes.Inexpressible, match="matches nobody"):
        phenotypes.Translator(definition, SCHEMA, vocabulary).translate_definition()


def test_count_excludes_every_definition_that_the_recipe_would_get_wrong(tmp_path):
    definitions = [
        create_definition(),
        create_definition(prior_days=365),
        create_definition(domain="Death"),
        create_definition(Age={"Op": "gt", "Value": 18}),
        create_definition(ConditionSourceConcept=0),
        create_definition(create_rule("Measurement", days=(30, 0))),
        create_definition(create_rule("Measurement", count=0, days=(365, -1))),
        create_definition(create_rule("Measurement", count=2)),
        create_definition(create_rule("Measurement", RestrictVisit=True)),
        create_definition(INPATIENT_RULE, limit="First"),
        create_definition(INPATIENT_RULE, WASHOUT_RULE),
        create_definition(WASHOUT_RULE, limit="Last"),
        create_definition(INPATIENT_RULE, First=True),
        create_definition(CorrelatedCriteria=INPATIENT_GROUP, First=True),
        create_definition(prior_days=180, First=True),
        create_definition(INPATIENT_RULE)
        | {"AdditionalCriteria": {"Type": "ALL"}, "QualifiedLimit": {"Type": "First"}},
    ]
    (tmp_path / "inst/cohorts").mkdir(parents=True)
    for index, definition in enumerate(definitions):
        (tmp_path / f"inst/cohorts/{index}.json").write_text(json.dumps(definition))
    output = subprocess.check_output([sys.executable, phenotypes.__file__, tmp_path], text=True)
    assert output.startswith("1 of 16 definitions (6.2%)")
    assert "8  a window around the entry" in output


def test_vocabulary_ignores_files_that_are_none_of_its_tables(tmp_path):
    (tmp_path / "CONCEPT.csv").write_text("concept_id\n1\n")
    (tmp_path / "diabetes.json").write_text('{"items": [{"concept": {"CONCEPT_ID": 1}}]}')
    assert Vocabulary(tmp_path).find_unknown_ids([1, 2]) == {2}
    (tmp_path / "CONCEPT.2.csv.zip").write_bytes(b"PK\x03\x04")
    with pytest.raises(ValueError, match="may be a part"):
        Vocabulary(tmp_path)


@pytest.mark.parametrize("token", ["", "NULL", "NA", "\\N"])
def test_mapping_is_valid_with_any_spelling_of_null(tmp_path, token):
    lines = [TABLES["concept_relationship"][0], f"5,4,Maps to,{token}", "6,4,Maps to,U"]
    write_csv(tmp_path, "\n".join(lines), "concept_relationship.csv")
    assert Vocabulary(tmp_path).find_mapped_ids([4]) == {5}


def test_incomplete_hierarchy_is_refused(tmp_path):
    header = TABLES["concept_ancestor"][0]
    write_csv(tmp_path, f"{header}\n1,1\n", "concept_ancestor.csv")
    with pytest.raises(ValueError, match="lists no ancestor"):
        Vocabulary(tmp_path).find_descendants([1])
    path = write_csv(tmp_path, f"{header}\n1,2\n", "concept_ancestor_2.csv")
    with pytest.raises(ValueError, match="may be a part"):
        Vocabulary(tmp_path)
    path.rename(tmp_path / "concept_ancestor.2.csv")
    assert Vocabulary(tmp_path).find_descendants([1]) == {2}


@pytest.mark.parametrize("text", ["4000000", "4000000.0", "4.000000e+06"])
def test_vocabulary_reads_an_id_that_was_written_as_a_float(tmp_path, text):
    lines = [TABLES["concept_ancestor"][0], f"{text},2147483647.0", ""]
    write_csv(tmp_path, "\n".join(lines), "concept_ancestor.csv")
    assert Vocabulary(tmp_path).find_descendants([4_000_000]) == {2**31 - 1}


@pytest.mark.parametrize("text", ["4.5", "4.59E+07", "4e+06", "3000000000", "nan", "x"])
def test_vocabulary_names_the_column_of_an_invalid_id(tmp_path, text):
    write_csv(tmp_path, f"{TABLES['concept_ancestor'][0]}\n{text},1\n", "concept_ancestor.csv")
    with pytest.raises(ValueError, match=r"ancestor\.csv, row 1 .*column 'ancestor_concept_id'"):
        Vocabulary(tmp_path).find_descendants([1])
