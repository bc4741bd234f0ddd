"""The OMOP recipe on exports with gaps in observation, irregular dates and missing rows."""

import datetime
import random
import re

import pytest

from examples.omop import phenotypes
from stickystats.client.concept_sets import Vocabulary
from stickystats.query.schema.model import load_schema
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.scan.snapshot import open_store
from tests.client import test_concept_sets as cohorts
from tests.client.test_concept_sets import RECIPE_DIRECTORY, TABLES, create_definition, create_rule
from tests.support.loading import create_statistics, write_csv
from tests.support.stores import build_store

SCHEMA = load_schema(RECIPE_DIRECTORY / "schema.toml")
INPUTS_FILE = RECIPE_DIRECTORY / "inputs.toml"
PERSON_COUNT = 120
ANY_VISIT_RULE = cohorts.INPATIENT_RULE | {"IgnoreObservationPeriod": True}


def load_export(directory, schema=SCHEMA, directory_name="export", inputs_file=INPUTS_FILE, **rows):
    """Return a function that lists the persons of a filter. Person n is n years old."""
    defaults = {name: TABLES[name][1:] for name in ("CONCEPT", "concept_ancestor")}
    persons = [f"{it},{2018 - it},8507,0,0" for it in range(PERSON_COUNT)]
    defaults |= {"person": persons, "condition_era": [], "drug_era": []}
    (export_directory := directory / directory_name).mkdir()
    for name, lines in (defaults | rows).items():
        write_csv(export_directory, "\n".join([TABLES[name][0], *lines, ""]), f"{name}.csv")
    options = LoadOptions(sql_file=RECIPE_DIRECTORY / "persons.sql", inputs_file=inputs_file)
    build_store(schema, [export_directory], directory / "store", options)

    def select_persons(where):
        axis = {"column": "age", "edges": list(range(PERSON_COUNT + 1))}
        statistics = create_statistics(schema, {"kind": "histogram", "where": where, "by": [axis]})
        return open_store(directory / "store").evaluate(statistics)[0].nonzero()[0].tolist()

    return select_persons


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ({"drug_exposure": ["1,4,2018-05-01,", "2,4,,2018-05-30"]}, "start_date': '' is null"),
        ({"measurement": ["1,4,"]}, "measurement_date': '' is null"),
        (
            {"observation_period": ["1,2018-01-01,"], "measurement": ["1,4,2018-05-01"]},
            "observation_period_end_date': '' is null",
        ),
        ({"observation_period": []}, "observation_period has no rows"),
        (
            {"concept_ancestor": ["1,1", "1,2", "2,2"], "drug_exposure": ["1,3,2018-05-01,"]},
            r"lacks the rows of 1 recorded concepts, such as \[3\]",
        ),
        (
            {"concept_ancestor": ["1,3", "3,4", "4,4"], "measurement": ["1,4,2018-05-01"]},
            "lacks the ancestor 1 of 4",
        ),
        ({"concept_ancestor": []}, "concept_ancestor lists no ancestor"),
        ({"concept_ancestor": ["1,1"]}, "concept_ancestor lists no ancestor"),
    ],
)
def test_incomplete_export_is_refused(tmp_path, rows, expected):
    with pytest.raises(LoadError, match=expected):
        load_export(tmp_path, **rows)


def test_unknown_sex_and_race_are_null(tmp_path):
    select_persons = load_export(tmp_path, person=["1,2017,8551,8552,0", "2,2016,8521,8522,0"])
    assert select_persons("sex IS NULL AND race IS NULL") == [1]
    assert select_persons("sex = 'other' AND race = 'other'") == [2]


def test_event_that_ends_before_its_start_lasts_one_day(tmp_path):
    rows = ["1,4,2018-05-01,1900-01-01", "2,4,2017-05-01,1900-01-01"]
    assert load_export(tmp_path, drug_exposure=rows)("has_code(drugs_365d, '4')") == [1]


def test_days_supply_gives_a_missing_end_date(tmp_path, monkeypatch):
    monkeypatch.setitem(TABLES, "drug_exposure", [TABLES["drug_exposure"][0] + ",days_supply"])
    suffixes = [",31", ",30", ",", "2017-12-02,90", ",-5"]
    rows = [f"{person},4,2017-12-01,{suffix}" for person, suffix in enumerate(suffixes)]
    assert load_export(tmp_path, drug_exposure=rows)("has_code(drugs_365d, '4')") == [0]


def test_exposure_without_end_date_and_days_supply_ends_on_the_next_day(tmp_path):
    rows = ["1,4,2017-12-31,", "2,4,2017-12-30,"]
    assert load_export(tmp_path, drug_exposure=rows)("has_code(drugs_365d, '4')") == [1]


def test_visit_that_ends_before_its_start_has_the_conditions_of_its_first_day(tmp_path):
    rows = {
        "visit_occurrence": ["1,9201,2018-05-10,2018-05-09"],
        "condition_occurrence": ["1,4,2018-05-10,,"],
    }
    assert load_export(tmp_path, **rows)("has_code(inpatient_conditions, '4')") == [1]


@pytest.mark.parametrize(
    "periods",
    [
        ["1,2010-01-01,2010-01-31", "1,2018-01-01,2018-12-31"],
        ["1,2018-05-02,2018-12-31"],
        ["1,2018-01-01,2018-05-02"],
        ["2,2018-01-01,2018-12-31"],
    ],
)
def test_continuity_column_refuses_a_gap(tmp_path, periods):
    visits = ["1,9201,2018-05-01,2018-05-03"]
    with pytest.raises(LoadError, match=r"(?s)observation_continuity.*interrupted"):
        load_export(tmp_path, cohorts.SCHEMA, observation_period=periods, visit_occurrence=visits)


@pytest.mark.parametrize(
    "definition",
    [
        create_definition(First=True),
        create_definition(First=True, prior_days=365, CodesetId=1),
        create_definition(domain="DrugEra"),
        create_definition(create_rule("Measurement")),
        create_definition(cohorts.INPATIENT_RULE),
        create_definition(cohorts.WASHOUT_RULE | {"IgnoreObservationPeriod": True}),
        cohorts.create_visit_definition(1),
    ],
)
def test_definition_that_gaps_would_change_needs_the_continuity_column(definition):
    assert phenotypes.Translator(definition, cohorts.SCHEMA, None).translate_definition()
    with pytest.raises(phenotypes.Inexpressible, match="observation_continuity"):
        phenotypes.Translator(definition, SCHEMA, None).translate_definition()


def get_date(day):
    return datetime.date(2010, 1, 1) + datetime.timedelta(day)


@pytest.mark.parametrize("seed", range(2))
def test_only_observed_events_enter_a_cohort(tmp_path, seed):
    source = random.Random(seed)
    days = range(0, 2900, 73)  # So that events often fall on a period's bounds and on its day 365.
    rows = {"observation_period": [], "condition_occurrence": [], "visit_occurrence": []}
    observed, inpatients, new_cases = [], [], []
    for person in range(PERSON_COUNT):
        bounds = sorted(source.sample(days, source.choice([0, 2, 4, 4])))
        periods = list(zip(bounds[::2], bounds[1::2], strict=True))
        events = source.sample(days, source.randint(1, 3))
        admission, discharge = sorted(source.sample(days, 2))
        rows["observation_period"] += [f"{person},{get_date(a)},{get_date(b)}" for a, b in periods]
        rows["condition_occurrence"] += [
            f"{person},{source.randint(1, 4)},{get_date(day)},," for day in events
        ]
        rows["visit_occurrence"] += [f"{person},9201,{get_date(admission)},{get_date(discharge)}"]
        entries = [day for day in events for first, last in periods if first <= day <= last]
        observed += [person] * bool(entries)
        inpatients += [person] * any(admission <= day <= discharge for day in entries)
        new_cases += [person] * any(first + 365 <= min(events) <= last for first, last in periods)
    select_persons = load_export(tmp_path, **rows)
    vocabulary = Vocabulary(tmp_path / "export")
    for definition, expected in [
        (create_definition(), observed),
        (create_definition(cohorts.WASHOUT_RULE), observed),
        (create_definition(ANY_VISIT_RULE), inpatients),
        (create_definition(First=True, prior_days=365), new_cases),
    ]:
        where = phenotypes.Translator(definition, SCHEMA, vocabulary).translate_definition()
        assert expected and select_persons(where) == expected


def test_late_events_are_joined_with_their_ancestors_once(tmp_path, monkeypatch):
    recipe = (RECIPE_DIRECTORY / "persons.sql").read_text().rstrip().removesuffix(";")
    condition = "NOT EXISTS (FROM codes WHERE domain = 'early_drugs')"
    (tmp_path / "persons.sql").write_text(f"{recipe} AND {condition}")
    monkeypatch.setitem(globals(), "RECIPE_DIRECTORY", tmp_path)
    rows = {"observation_period": ["1,2010-01-01,2018-12-31"], "drug_exposure": ["1,4,2018-05-01,"]}
    assert load_export(tmp_path, **rows)("has_code(drugs, '4')") == [1]


def test_name_of_the_directory_is_no_source_table(tmp_path):
    select_persons = load_export(tmp_path, directory_name="events")
    assert select_persons("has_code(source_tables, 'events')") == []
    assert len(select_persons("has_code(source_tables, 'drug_era')")) == PERSON_COUNT


def test_deprecated_concept_loads_as_its_own_ancestor(tmp_path):
    rows = {"concept_ancestor": ["1,1", "1,2", "2,2", "3,3"], "drug_exposure": ["1,3,2018-05-01,"]}
    assert load_export(tmp_path, **rows)("has_code(drugs, '3')") == [1]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the recipe does not read concept")
def test_deprecated_concept_needs_no_row_in_concept_ancestor(tmp_path, monkeypatch):
    monkeypatch.setitem(TABLES, "CONCEPT", ["concept_id,invalid_reason", "1,", "2,", "3,D"])
    rows = {"concept_ancestor": ["1,1", "1,2", "2,2"], "drug_exposure": ["1,3,2018-05-01,"]}
    assert load_export(tmp_path, **rows)("has_code(drugs, '3')") == [1]


@pytest.mark.parametrize("name", ["CONCEPT_CPT4", "2b_concept"])
def test_other_vocabulary_files_do_not_stop_the_load(tmp_path, monkeypatch, name):
    monkeypatch.setitem(TABLES, name, TABLES["CONCEPT"])
    rows = {name: ["2000000001\ta\tOther"], "drug_exposure": ["1,3,2018-05-01,"]}
    assert load_export(tmp_path, **rows)("has_code(drugs, '3')") == [1]


def test_ancestors_are_those_that_the_export_lists(tmp_path):
    rows = {"concept_ancestor": ["1,1", "1,2", "2,2", "3,3"]}
    exposures = ["1,3,2018-05-01,", "2,2,2018-05-01,"]
    assert load_export(tmp_path, drug_exposure=exposures, **rows)("has_code(drugs, '1')") == [2]


@pytest.mark.parametrize("dates", ["01-JAN-2010,31-DEC-1999", "2010-01-01,1900-01-01"])
def test_period_that_ends_before_its_start_is_refused(tmp_path, dates):
    with pytest.raises(LoadError, match=r"observation_period_end_date \S+ precedes"):
        load_export(tmp_path, observation_period=[f"1,{dates}"], measurement=["1,4,2018-05-01"])


def test_declared_bounds_decide_the_century(tmp_path):
    text = re.sub(
        "min = 1800-01-01, max = ....", "min = 1930-01-01, max = 2029", INPUTS_FILE.read_text()
    )
    inputs_file = write_csv(tmp_path, text, "inputs.toml")
    eras = ["1,4,28-DEC-99,31-DEC-99", "2,4,01-MAY-18,"]
    select_persons = load_export(tmp_path, inputs_file=inputs_file, drug_era=eras)
    assert select_persons("has_code(drugs, '4') AND NOT has_code(drugs_365d, '4')") == [1]


def test_procedure_lasts_until_its_end_date(tmp_path, monkeypatch):
    header = TABLES["procedure_occurrence"][0] + ",procedure_end_date"
    monkeypatch.setitem(TABLES, "procedure_occurrence", [header])
    rows = ["1,4,2017-12-20,0,2018-02-01", "2,4,2017-12-20,0,"]
    assert load_export(tmp_path, procedure_occurrence=rows)("has_code(procedures_365d, '4')") == [1]


def test_period_of_one_day_has_its_events(tmp_path):
    rows = {"observation_period": ["1,2018-05-01,2018-05-01"], "measurement": ["1,4,2018-05-01"]}
    assert load_export(tmp_path, **rows)("has_code(measurements, '4')") == [1]


@pytest.mark.parametrize(
    ("table", "column"),
    [
        ("condition_era", "conditions"),
        ("drug_era", "drugs"),
        ("drug_exposure", "drugs"),
        ("visit_occurrence", "visits"),
        ("device_exposure", "devices"),
    ],
)
def test_open_end_needs_a_four_digit_year(tmp_path, table, column):
    with pytest.raises(LoadError, match="'31-DEC-99' has an ambiguous century"):
        load_export(tmp_path, **{table: ["1,4,01-JAN-2010,31-DEC-99"]})
    (directory := tmp_path / "four_digits").mkdir()
    rows = {table: ["1,4,01-JAN-2010,31-DEC-2099", "2,4,02-JAN-2010,01-JAN-2010"]}
    assert load_export(directory, **rows)(f"has_code({column}_365d, '4')") == [1]


@pytest.fixture
def select_recent_users(tmp_path, monkeypatch):
    """Person n has an exposure from 2017-12-01, with the end date and days_supply `suffixes[n]`."""
    monkeypatch.setitem(TABLES, "drug_exposure", [TABLES["drug_exposure"][0] + ",days_supply"])

    def select_recent_users(*suffixes):
        rows = [f"{person},4,2017-12-01,{suffix}" for person, suffix in enumerate(suffixes)]
        return load_export(tmp_path, drug_exposure=rows)("has_code(drugs_365d, '4')")

    return select_recent_users


def test_days_supply_replaces_an_end_date_before_the_start(select_recent_users):
    assert select_recent_users("1900-01-01,31", "1900-01-01,30", "1900-01-01,") == [0]


def test_fractional_days_supply_loads_if_rounding_changes_no_count(select_recent_users):
    assert select_recent_users(",7.5", ",29.5", ",31.5", "2018-01-01,30.5", ",30.0") == [2, 3]


def test_fractional_days_supply_is_refused_if_rounding_changes_a_count(select_recent_users):
    with pytest.raises(LoadError, match=r"days_supply 30\.5"):
        select_recent_users(",30.5")


def test_invalid_days_supply_is_refused_beside_a_valid_end_date(select_recent_users):
    with pytest.raises(LoadError, match="column 'days_supply': 'NULL' is not a number"):
        select_recent_users("2018-02-01,NULL")


def test_empty_drug_exposure_does_not_replace_drug_era(tmp_path):
    select_persons = load_export(tmp_path, drug_exposure=[], drug_era=["1,3,2018-05-01,"])
    assert select_persons("has_code(drugs, '3')") == [1]
    assert select_persons("has_code(source_tables, 'drug_exposure')") == []


def test_other_empty_tables_do_not_replace_condition_era(tmp_path):
    rows = {name: [] for name in ("condition_occurrence", "visit_occurrence", "observation")}
    select_persons = load_export(tmp_path, condition_era=["1,3,2018-05-01,"], **rows)
    assert select_persons("has_code(conditions, '3')") == [1]


SOURCE_VALUE_LINES = [
    TABLES["measurement"][0] + ",value_as_number,range_low,MEASUREMENT_SOURCE_VALUE",
    *(f"1,4,2018-05-01,{value},135,2951-2" for value in (131, 140, 144)),
]


@pytest.mark.parametrize("range_low", ["", "100"])
def test_source_value_with_a_phrase_is_no_label(tmp_path, monkeypatch, range_low):
    monkeypatch.setitem(TABLES, "measurement", SOURCE_VALUE_LINES)
    rows = [*SOURCE_VALUE_LINES[1:], f"1,2,2018-05-01,190,{range_low},Total cholesterol"]
    assert load_export(tmp_path, measurement=rows)("has_code(measurements, '2')") == [1]
