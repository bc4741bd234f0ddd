import datetime
import math
import shlex
from statistics import NormalDist

import pytest

from stickystats.ingest.draft.schema import draft_schema
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import write_csv


def write_source(directory, last_row=""):
    lines = ["Export", "Name;Patient ID;Age;Weight (kg);Visit;Smoker;Sex;Codes"]
    for index in range(200):
        date = datetime.date(2021, 3, 17) + datetime.timedelta(index)
        weight = f"{53 + index % 41},{index % 10}" if index % 9 else "NA"
        lines.append(
            f"Person {index};{index};{18 + index % 70};{weight};{date:%d.%m.%Y};"
            f"{['Yes', 'No'][index % 2]};{['female', 'male', 'MALE'][index % 3]};I10|E{index:03}"
        )
    return write_csv(directory, "\n".join([*lines, last_row]))


def test_draft_declares_every_type_and_loads_its_source(tmp_path):
    path = write_source(tmp_path)
    text = draft_schema([path]).text
    schema = parse_schema(text)
    assert "PUBLIC" in text
    assert "--null 'NA'" in text
    assert "Person 1" not in text
    assert schema.key == "patient_id"
    assert {column.name: column.type for column in schema.columns} == {
        "Age": "integer",
        "weight_kg": "decimal",
        "Visit": "date",
        "Smoker": "boolean",
        "Sex": "category",
        "Codes": "codes",
    }
    assert schema.get_column("sex").values == ("female", "male", "(rare)")
    assert (schema.get_column("age").minimum, schema.get_column("age").maximum) == (0, 120)
    assert validate_sources(schema, [path], LoadOptions(null_tokens=("NA",))).row_count == 200


@pytest.mark.parametrize(
    "row", ["X;900;950;612,5;17.03.1931;No;intersex;", "X;900;-4;98765432109,1;01.12.2999;No;x;"]
)
def test_one_extreme_patient_is_reported_and_does_not_change_the_draft(tmp_path, row):
    expected = draft_schema([write_source(tmp_path)]).text
    path = write_source(tmp_path, row)
    draft = draft_schema([path])
    assert draft.text == expected
    assert draft.warnings[0].count("is outside the declared range") == 3
    with pytest.raises(LoadError, match="the sources have 3 problems"):
        validate_sources(parse_schema(expected), [path], LoadOptions(null_tokens=("NA",)))
    flags = draft.warnings[0].splitlines()[0].partition(" with ")[2]
    options = LoadOptions(null_tokens=("NA", *shlex.split(flags)[1::2]))
    assert validate_sources(parse_schema(expected), [path], options).row_count == 201


@pytest.mark.parametrize("values", [("+", "-"), ("Mild", "None"), ("EU", "NA")])
def test_recommended_token_erases_no_category_value(tmp_path, values):
    path = write_table(tmp_path, "id,x,bmi", lambda i: f"{i},{values[i % 2]},{i % 50 or values[1]}")
    draft = draft_schema([path])
    options = LoadOptions(null_tokens=tuple(shlex.split(draft.null_flags)[1::2]))
    report = validate_sources(parse_schema(draft.text), [path], options)
    assert (report.null_counts, report.rare_counts) == ({"x": 0, "bmi": 6}, {})


def test_redcap_headers_are_drafted(tmp_path):
    header = "record_id,race___1,race____1," + "question " * 20
    path = write_table(tmp_path, header, lambda i: f"{i},{i % 2},{i % 7},1")
    columns = parse_schema(draft_schema([path]).text).columns
    assert [(it.name, it.type) for it in columns] == [
        ("race___1", "boolean"),
        ("race____1", "integer"),
    ]


def write_table(directory, header, create_row, row_count=300, name="source.csv"):
    return write_csv(directory, "\n".join([header, *map(create_row, range(row_count))]), name)


def test_draft_accepts_the_rows_beyond_its_sample(tmp_path, monkeypatch):
    monkeypatch.setattr("stickystats.ingest.draft.schema.MAX_SAMPLE_ROWS", 100)
    header = "id,dose,ward,seen,codes,flag"
    write_table(tmp_path, header, lambda i: f"{i},{i % 9},a,2020-01-01,x.1|y,yes", name="1.csv")
    later_rows = ["7.5,b,2071-01-01,X1,no", "NULL,b,,nan,maybe", "-4000,b,2020-01-01,,no"]
    write_table(tmp_path, header, lambda i: f"{i + 300},{later_rows[i % 3]}", 60, "2.csv")
    write_table(tmp_path, header, lambda _: "999,1,secret,2020-01-01,,no", 1, "3.csv")
    draft = draft_schema([tmp_path])
    schema = parse_schema(draft.text)
    assert draft.null_flags == "--null 'NULL' --null 'nan'"
    assert [column.type for column in schema.columns] == [
        "decimal",
        "category",
        "date",
        "codes",
        "category",
    ]
    assert schema.get_column("ward").values == ("a", "b", "(rare)")
    report = validate_sources(schema, [tmp_path], LoadOptions(null_tokens=("NULL", "nan")))
    assert (report.row_count, report.invalid_counts) == (361, {})


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        (["E11.9|I10", "E119", "e11.9"], "icd10"),
        (["E11.9", "E119", "e11.9"], "icd10"),
        (["401.9|250.00", "4019"], "icd9"),
        (["4019|25000", "V5869|E8889"], "icd9"),
        (["A10BA02|C09AA03"], "atc"),
        (["25.00|250.0", "401.9"], None),
    ],
)
def test_draft_declares_the_system_of_codes(tmp_path, codes, expected):
    path = write_table(tmp_path, "id,codes", lambda i: f"{i},{codes[i % len(codes)]}")
    (column,) = parse_schema(draft_schema([path]).text).columns
    assert column.system == expected


def test_draft_lists_the_systems_that_the_codes_do_not_distinguish(tmp_path):
    path = write_table(tmp_path, "id,procedures", lambda i: f"{i},470|{500 + i % 5}")
    text = draft_schema([path]).text
    assert parse_schema(text).columns[0].system is None
    assert 'by system = "icd9" or "icd9_procedure" or "rxnorm" or "omop".' in text


@pytest.mark.parametrize("key", [None, "encounter_id"])
def test_table_of_encounters_publishes_nothing_about_one_patient(tmp_path, key):
    def create_row(index):
        patient = index // 12
        return f"{index},{patient},{index % 3},{'secret' if patient == 7 else 'north'}"

    path = write_table(tmp_path, "encounter_id,patient_nbr,admission_type_id,hospital", create_row)
    draft = draft_schema([path], key=key)
    schema = parse_schema(draft.text)
    assert schema.key == (key or "patient_nbr")
    assert [column.name for column in schema.columns] == ["admission_type_id", "hospital"]
    assert "secret" not in draft.text
    assert "'patient_nbr' is repeated" in draft.warnings[0]


@pytest.mark.parametrize(
    "header", ["encounter_id,x,age", "id,chart_no,age", "person_id,mrn,age", "a,b,age"]
)
def test_doubtful_key_is_not_guessed(tmp_path, header):
    path = write_table(tmp_path, header, lambda i: f"{i},{i // 2},{i % 90}")
    with pytest.raises(LoadError, match="pass --key COLUMN"):
        draft_schema([path])


def test_word_among_numbers_is_named_or_loaded_as_null(tmp_path):
    path = write_table(tmp_path, "id,age,x", lambda i: f"{i},{i % 90 or 'unknown'},yes")
    assert "age is left out: it has words among numbers" in draft_schema([path]).text
    column = parse_schema(draft_schema([path], LoadOptions(invalid="null")).text).columns[0]
    assert (column.type, column.nullable) == ("integer", True)


def test_identifiers_are_left_out_by_name_or_by_values(tmp_path):
    path = write_table(
        tmp_path,
        "PatientID,SSN,LastName,chart,folio,age",
        lambda i: f"{i},{i},{['Lee', 'Kim'][i % 2]},{i + 7},{700_000 + i // 2},{i % 90}",
    )
    assert [column.name for column in parse_schema(draft_schema([path]).text).columns] == ["age"]


def test_header_is_found_despite_long_code_lists_and_a_padded_title(tmp_path):
    rows = [f"{index},{index},{'|'.join('A' * (index + 1))}" for index in range(40)]
    path = write_csv(tmp_path, "\n".join(["Export,,", "id,age,codes", *rows]))
    schema = parse_schema(draft_schema([path]).text)
    assert [column.name for column in schema.columns] == ["age", "codes"]


def test_unknown_key_is_refused(tmp_path):
    with pytest.raises(LoadError, match="--key 'mrn' is not one of the columns"):
        draft_schema([write_source(tmp_path)], key="mrn")


@pytest.mark.parametrize("value", ["34", "1950-03-04", "E11.9|I10", "female"])
def test_first_row_never_becomes_the_column_names(tmp_path, value):
    rows = [f"MRN{index},Person {index},{value}" for index in range(30)]
    with pytest.raises(LoadError, match=r"line 1: .* add a header line") as error_info:
        draft_schema([write_csv(tmp_path, "\n".join(rows))])
    assert "MRN0" not in str(error_info.value)


@pytest.mark.parametrize("row_count", [300, 5000])
def test_draft_accepts_the_tail_of_a_log_normal_column(tmp_path, row_count):
    def create_row(index):
        return f"{index},{math.exp(NormalDist(2, 1).inv_cdf((index + 0.5) / row_count)):.1f}"

    path = write_table(tmp_path, "id,crp", create_row, row_count)
    draft = draft_schema([path])
    assert not draft.warnings
    assert validate_sources(parse_schema(draft.text), [path]).null_counts == {"crp": 0}


def test_missing_value_code_within_a_long_tail_is_reported_but_not_published(tmp_path):
    values = [f"{math.exp(NormalDist(3, 1).inv_cdf((it + 0.5) / 300)):.1f}" for it in range(300)]
    drafts = [
        draft_schema([write_table(tmp_path, "id,crp", lambda i, rows=rows: f"{i},{rows[i]}")])
        for rows in (values, [*values[:-1], "999"])
    ]
    assert drafts[0].text == drafts[1].text
    assert drafts[1].warnings[0].endswith("pass --null 'crp=999'")


@pytest.mark.parametrize("markers", [["888"], ["998", "999"], ["777", "999"]])
def test_each_missing_value_code_within_a_long_tail_is_reported(tmp_path, markers):
    values = [f"{math.exp(NormalDist(3, 1).inv_cdf((it + 0.5) / 300)):.1f}" for it in range(300)]
    values[-len(markers) :] = markers
    draft = draft_schema([write_table(tmp_path, "id,crp", lambda i: f"{i},{values[i]}")])
    assert [it.split()[-1] for it in draft.warnings] == [f"'crp={it}'" for it in markers]


def test_body_temperatures_are_no_missing_value_codes(tmp_path):
    path = write_table(tmp_path, "id,temperature", lambda i: f"{i},{97 + i % 25 / 10:.1f}")
    assert not draft_schema([path]).warnings


def test_frequent_missing_value_code_is_no_long_tail(tmp_path):
    path = write_table(tmp_path, "id,score", lambda i: f"{i},{i % 10 or 999}")
    assert parse_schema(draft_schema([path]).text).columns[0].maximum == 1500


def test_draft_that_ignores_an_outlier_refuses_it_until_the_steward_decides(tmp_path):
    texts = set()
    for outlier in (5000, 10**20):
        rows = "".join(f"{key},{key}\n" for key in range(1, 100))
        paths = [write_csv(tmp_path, f"id,x\n0,{outlier}\n{rows}")]
        draft = draft_schema(paths)
        texts.add(draft.text)
        schema, token = parse_schema(draft.text), f"x={outlier}"
        with pytest.raises(LoadError, match="outside the declared range"):
            validate_sources(schema, paths)
        assert f"--null '{token}'" in draft.warnings[0]
        assert validate_sources(schema, paths, LoadOptions(null_tokens=(token,))).row_count == 100
    assert len(texts) == 1


def test_other_column_proves_the_decimal_separator(tmp_path):
    rows = "".join(f"{key};2{key % 9},5;3.{key % 7}00;1,0{key % 4}5\n" for key in range(100))
    draft = draft_schema([write_csv(tmp_path, "id;bmi;weight;density\n" + rows)])
    _, weight, density = parse_schema(draft.text).columns
    assert (weight.type, density.scale, draft.warnings) == ("integer", 3, [])
    assert weight.maximum >= 3600


def test_column_that_is_empty_in_the_sample_is_declared(tmp_path, monkeypatch):
    monkeypatch.setattr("stickystats.ingest.draft.schema.MAX_SAMPLE_ROWS", 50)
    paths = []
    for start, value in ((0, ""), (50, "yes")):
        rows = "".join(f"{key},40,{value}\n" for key in range(start, start + 50))
        paths.append(write_csv(tmp_path, "id,age,smoker\n" + rows, f"{start}.csv"))
    assert parse_schema(draft_schema(paths).text).get_column("smoker").type == "boolean"
