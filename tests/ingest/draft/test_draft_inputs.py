"""A drafted inputs file loads clean sources as it is, and never hides a dirty value."""

import datetime
import tomllib
import uuid

import pyarrow as pa
import pytest

from stickystats.ingest.draft import input_columns
from stickystats.ingest.draft.inputs import draft_inputs
from stickystats.store.options import LoadError, LoadOptions
from tests.support.queries import create_files, load_query, write_export

NUMBERS = list(map(str, range(20, 40)))
DATES = [f"2023-05-{day:02}" for day in range(1, 21)]


def draft_files(directory, files, **options):
    draft = draft_inputs([write_export(directory, files)], LoadOptions(**options))
    return draft, tomllib.loads(draft.text)


def count_values(directory, draft):
    return load_query(directory, "SELECT 1 AS id, count(v) AS x FROM t", {}, draft.text)[0]


@pytest.mark.parametrize(
    ("values", "expected_type", "expected_count"),
    [
        (["0", "1", ""], "integer", 2),
        (["-3", "7.0", "1 234", "NA", "unknown"], "integer", 3),
        (["5,4", "1.250,75"], "decimal", 2),
        (pa.array([0.1 + 0.2, 1e-9, 1.234, None]), "decimal", 3),
        (["Yes", "N", "NULL"], "boolean", 2),
        (["F", "F"], "category", 2),
        (["Female", "female", "Male", "unknown", "None", "\\N"], "category", 5),
        (["13/01/2024", "01/02/1901", "0000-00-00", "unknown"], "date", 2),
        (["15-MAR-24", "24-MAR-85"], "date", 2),
        (["2024-01-31 00:00:00.000"], "date", 1),
        (["2024-01-31 08:30", "2024-02-01"], "timestamp", 2),
        (pa.array([datetime.datetime(2024, 1, 31, 8)]), "timestamp", 1),
        (["E11.9", "e119", "I10", "NULL"], "code", 3),
        (["E11.9|I10", ""], "codes", 2),
        (["{E11.9,I10}", "{I10}", "{}", "\\N"], "codes", 4),
        (pa.array([["a", "b"], []]), "codes", 2),
        (pa.array([["vitamin B-12 [oral]", "caféine"], ["a^b\\c"]]), "codes", 2),
        (["100-200|100-300", "200-100"], "codes", 2),
        (["{E11.9}", "{I10}"], "codes", 2),
        (["[0,10]", "(10,20]", "(20,30]"], "category", 3),
        (["02139", "10001"], "identifier", 2),
        (["02139", "10001-1234"], "text", 2),
        ([f"note {number}" for number in NUMBERS], "text", 20),
        (["", ""], "text", 0),
    ],
)
def test_clean_column_loads_under_its_draft(tmp_path, values, expected_type, expected_count):
    draft, tables = draft_files(tmp_path, create_files(values))
    assert (tables["t"]["v"]["type"], draft.warnings) == (expected_type, [])
    assert count_values(tmp_path, draft) == expected_count


def test_fhir_references_join_with_their_ids(tmp_path):
    files = {
        "patient.csv": "id,age\n1,50\n2,60\n",
        "t.csv": "subject.reference,v\nPatient/1,5\nPatient/1,6\n",
    }
    draft, _ = draft_files(tmp_path, files)
    query = "SELECT 1 AS id, count(*) AS x FROM t JOIN patient ON subject_reference = patient.id"
    assert load_query(tmp_path, query, {}, draft.text) == [2]


def test_array_literals_of_an_ambiguous_system_load_as_lists(tmp_path):
    draft, _ = draft_files(tmp_path, create_files(["{860975,161}", "{161}"]))
    query = "SELECT 1 AS id, count(*) AS x FROM t WHERE list_contains(v, '161')"
    assert load_query(tmp_path, query, {}, draft.text) == [2]


def test_row_id_of_a_diagnosis_is_not_drafted_as_a_code(tmp_path):
    rows = "".join(f"D{index},E119\n" for index in range(600))
    draft, tables = draft_files(tmp_path, {"t.csv": f"diagnosisid,dx\n{rows}"})
    assert tables["t"]["diagnosisid"]["type"] != "code"
    assert (tables["t"]["dx"]["type"], draft.warnings) == ("code", [])


@pytest.mark.parametrize(
    ("values", "sentinel"),
    [
        (NUMBERS, "999"),
        ([*NUMBERS, "49"], "99"),
        (NUMBERS, "-99"),
        (DATES, "9999-12-31"),
        ([*DATES, "1908-01-31"], "1900-01-01 00:00:00"),
    ],
)
def test_sentinel_stops_the_load_until_it_is_declared(tmp_path, values, sentinel):
    files = create_files([*values, sentinel])
    draft, _ = draft_files(tmp_path, files)
    assert f'# Declare null = ["{sentinel}"]' in draft.text
    with pytest.raises(LoadError, match="is outside the declared range"):
        count_values(tmp_path, draft)
    draft, _ = draft_files(tmp_path, files, null_tokens=(f"v={sentinel}",))
    assert count_values(tmp_path, draft) == len(values)


def test_column_that_a_part_lacks_is_not_ignored(tmp_path):
    draft, _ = draft_files(tmp_path, {"t/1.csv": "id,v\n1,E11.9\n", "t/2.csv": "id\n2\n"})
    with pytest.raises(LoadError, match=r"(?s)2\.csv: missing columns: 'v'.*optional = true"):
        count_values(tmp_path, draft)


@pytest.mark.parametrize(
    "values",
    [[*NUMBERS, "<5"], [*DATES[:2], "infinity"], ["ICU", "ICU", "Total"], ["01/02/2024"]],
)
def test_draft_does_not_accept_a_dirty_value(tmp_path, values):
    draft, _ = draft_files(tmp_path, create_files(values))
    (warning,) = draft.warnings
    assert warning.startswith("a load will fail") and repr(values[-1]) in warning
    with pytest.raises(LoadError, match=repr(values[-1])):
        count_values(tmp_path, draft)


def test_null_option_becomes_a_declaration(tmp_path):
    draft, _ = draft_files(tmp_path, create_files(["7", "8", "?x"]), null_tokens=("v=8", "?x"))
    assert count_values(tmp_path, draft) == 1


@pytest.mark.parametrize(
    "values",
    [[*NUMBERS, "-70.25", "8000", "NA"], [*DATES, "1931-05-01", "2023-06-01 08:30:00", "NULL"]],
)
def test_values_past_the_limit_of_distinct_values_are_covered(tmp_path, monkeypatch, values):
    monkeypatch.setattr(input_columns, "MAX_DISTINCT_VALUES", 10)
    draft, _ = draft_files(tmp_path, create_files(values))
    assert count_values(tmp_path, draft) == 22


def test_files_and_directories_become_tables(tmp_path):
    files = {
        "Person.csv": "Export\n\nPatient ID,Neut #,Neut %,Note,Note\n1,4,60,a,b\n2,5,70,c,d\n",
        "visits/jan.csv": "patient_id,ward\n1,a\n",
        "visits/feb.csv": "patient_id,ward\n1,b\n",
        "labs/year=2024/part-0.parquet": {"patient_id": [2], "detail": [{"a": 1}]},
    }
    draft, tables = draft_files(tmp_path, files)
    assert {name: list(columns) for name, columns in tables.items()} == {
        "person": ["patient_id", "Neut #", "Neut %", "Note"],
        "visits": ["patient_id", "ward"],
        "labs": ["patient_id", "detail_a", "year"],
    }
    assert tables["labs"]["patient_id"] == {"type": "identifier", "references": "person"}
    sql = (
        "SELECT patient_id AS id, count(ward) AS x FROM person NATURAL LEFT JOIN visits GROUP BY 1"
    )
    assert load_query(tmp_path, sql, {}, draft.text) == [2, 0]


def test_fhir_references_join_under_the_draft(tmp_path):
    key = uuid.uuid5(uuid.NAMESPACE_OID, "1")
    subjects = [key, f"Patient/{key}", f"urn:uuid:{key}"]
    files = {
        "persons.csv": f"id,active\n{key},true\n",
        "conditions.csv": "subject,code\n" + "".join(f"{text},J45.9\n" for text in subjects),
    }
    draft, tables = draft_files(tmp_path, files)
    assert tables["conditions"]["subject"]["references"] == "persons.id"
    sql = "SELECT 1 AS id, count(*) AS x FROM persons JOIN conditions ON subject = persons.id"
    assert load_query(tmp_path, sql, {}, draft.text) == [3]


@pytest.mark.parametrize(
    ("target", "keys", "is_kept"),
    [("person", "1\n1\n9", False), ("person", "8\n8\n9", True), ("deaths", "8\n8\n9", False)],
)
def test_dangling_reference_is_reported(tmp_path, target, keys, is_kept):
    files = {f"{target}.csv": "patient_id,age\n1,7\n", "t.csv": f"patient_id\n{keys}\n"}
    draft, tables = draft_files(tmp_path, files)
    (warning,) = draft.warnings
    assert "'9'" in warning and warning.startswith("a load will fail") == is_kept
    assert ("references" in tables["t"]["patient_id"]) == is_kept
