import pytest
from msgspec.structs import replace

from stickystats.ingest.load import load_snapshot, validate_sources
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError
from tests.support.events.exports import SCHEMA, SCHEMA_TEXT, TEXTS, write_export


@pytest.fixture
def validate_export(tmp_path):
    def validate_texts(texts=None, schema=SCHEMA, **options):
        return validate_sources(schema, *write_export(tmp_path, texts, **options))

    return validate_texts


def append_line(table, line):
    return {table: TEXTS[table] + line + "\n"}


def test_report_has_counts_and_profiles(validate_export):
    report = validate_export()
    assert report.events["labs"].event_count == 3
    assert report.events["labs"].code_counts == {"code": {"A1": 2, "B2": 1}}
    assert report.event_profiles["labs"] == {
        "start": (0, "2020-01-15 to 2021-03-25"),
        "code": (0, "A1 (2), B2 (1)"),
        "value": (1, "6.5 to 7.25"),
    }


def test_fingerprint_is_frozen(validate_export):
    assert validate_export().fingerprint.hex()[:32] == "5f8f97dba3d9e13f236613cb99e7c800"


@pytest.mark.parametrize(
    ("table", "line", "message"),
    [
        ("labs", "9,2020-01-01,Z9,1", r"row 4 \(line 5\), column 'id': the key '9' is not in"),
        ("labs", ",2020-01-01,Z9,1", "row 4 .* the key is null"),
        ("labs", "1,1980-01-01,Z9,1", "column 'start': '1980-01-01' is outside"),
        ("labs", "1,,Z9,1", "column 'start': '' is null"),
        ("labs", "1,2020-01-01,,1", "column 'code': '' is null"),
        ("labs", "9,2020-01-01,Z9,101", "column 'value': '101' is outside"),
        ("periods", "3,2020-01-02,2020-01-01", "2020-01-01 is before the event's start"),
    ],
)
def test_invalid_event_is_rejected_or_dropped(validate_export, table, line, message):
    with pytest.raises(LoadError, match=f"(?s){table}.csv.*{message}.*--invalid-events drop"):
        validate_export(append_line(table, line))
    report = validate_export(append_line(table, line), invalid_events="drop")
    assert report.events[table].dropped_count == 1
    assert report.fingerprint == validate_export().fingerprint


@pytest.mark.parametrize(
    ("texts", "message"),
    [
        (append_line("labs", "1,01/02/2020,A1,1"), "--date-order"),
        (append_line("labs", "1,2020-01-01,A1|B2,1"), "one event per code"),
        (append_line("periods", "1,2020-12-31,2021-01-01"), "'1' has overlapping observation"),
        (append_line("periods", "1,2010-01-01,2020-12-31"), "'1' has overlapping observation"),
        ({"labs": "id,start,code\n1,2020-01-01,A1\n"}, "missing columns: 'value'"),
        ({"labs": "id,start,code,value\n01,2020-01-01,A1,1\n"}, "Every event of the table 'labs'"),
    ],
)
def test_drop_does_not_suppress_other_errors(validate_export, texts, message):
    with pytest.raises(LoadError, match=message):
        validate_export(texts, invalid_events="drop")


@pytest.mark.parametrize(
    "options",
    [
        {"invalid": "null"},
        {"null_tokens": ("value=999",)},
        {"schema": parse_schema(SCHEMA_TEXT.replace("100,", '100, rare_outliers = "null",'))},
    ],
)
def test_value_that_loads_as_null_keeps_its_event(validate_export, options):
    expected = validate_export(append_line("labs", "3,2020-01-01,A1,")).fingerprint
    texts = append_line("labs", "3,2020-01-01,A1,999")
    assert validate_export(texts, invalid_events="drop", **options).fingerprint == expected


def test_every_table_needs_a_source_or_a_declaration(validate_export):
    with pytest.raises(LoadError, match="without a source: labs; pass --events labs=PATH"):
        validate_export({"labs": None})
    with pytest.raises(LoadError, match="both --events and --missing-table"):
        validate_export(missing_tables=("labs",))
    with pytest.raises(LoadError, match=r"unknown event table 'lab'.*'labs'"):
        validate_export({"lab": TEXTS["labs"]})
    missing = validate_export({"labs": None}, missing_tables=("LABS",))
    empty = validate_export({"labs": "id,start,code,value\n"})
    assert (missing.missing_inputs, empty.missing_inputs) == (("labs",), ())
    assert missing.fingerprint != empty.fingerprint


def test_export_without_patients_is_valid(validate_export):
    report = validate_export({name: text.splitlines()[0] for name, text in TEXTS.items()})
    assert (report.row_count, report.events["labs"].event_count) == (0, 0)


def test_repeated_file_is_rejected(tmp_path):
    paths, options = write_export(tmp_path)
    with pytest.raises(LoadError, match="2 times"):
        validate_sources(SCHEMA, paths, replace(options, event_paths=options.event_paths * 2))


def test_max_events_counts_all_tables(validate_export):
    assert validate_export(schema=replace(SCHEMA, max_events=3)).thinned_patient_count == 0
    with pytest.raises(LoadError, match=r"'1' has too many events: 3 events.* is 2; .*\"thin\""):
        validate_export(schema=replace(SCHEMA, max_events=2))
    with pytest.raises(LoadError, match="3 observation periods and first or last events"):
        validate_export(schema=replace(SCHEMA, max_events=2, excess_events="thin"))


def test_fingerprint_covers_every_field(validate_export):
    edits = [("6.5", "6.51"), ("B2,", "B2,0"), ("B2", "B3"), ("01-15", "01-16"), ("\n2,", "\n3,")]
    exports = [{"labs": TEXTS["labs"].replace(*edit)} for edit in edits]
    exports += [{}, append_line("labs", "1,2020-02-20,B2,")]
    exports += [{"patients": TEXTS["patients"].replace("60", "61")}]
    assert len({validate_export(texts).fingerprint for texts in exports}) == len(exports)


def test_event_file_modified_during_load_is_rejected(tmp_path):
    def modify_file(progress):
        if progress.stage == "sort_events":
            (tmp_path / "labs.csv").write_text(TEXTS["labs"].replace("6.5", "6.6"))

    paths, options = write_export(tmp_path)
    with pytest.raises(LoadError, match="changed during the load"):
        load_snapshot(SCHEMA, paths, tmp_path / "output/store", options, modify_file)
    assert not list((tmp_path / "output").iterdir())


def test_patients_query_combines_with_event_files(tmp_path, validate_export):
    (sql_file := tmp_path / "query.sql").write_text("SELECT id, age FROM patients")
    report = validate_export(sql_file=sql_file, null_tokens=("value=NA",))
    assert report.fingerprint == validate_export().fingerprint
