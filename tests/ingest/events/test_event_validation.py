import pytest
from msgspec.structs import replace

from stickystats.ingest.load import load_snapshot, validate_sources
from stickystats.ingest.problems import MAX_COUNTED_VALUES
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
        ("labs", "NULL,2020-01-01,Z9,1", "the key 'NULL' is not in"),
        ("periods", "9,2020-01-01,2020-01-02", "the key '9' is not in"),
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
        ({"labs": "id,start,code,value\n9,2020-01-01,A1,1\n"}, "Every event of the table 'labs'"),
        (append_line("labs", "01,2020-01-01,A1,1"), "the key '01' has another format"),
        (append_line("labs", "Patient/1,2020-01-01,A1,1"), "is a reference, not an id"),
        (append_line("labs", "1e+05,2020-01-01,A1,1"), "has an exponent"),
        (append_line("labs", "1,2020-01-01,A1,NULL"), "Pass --null 'value=NULL'"),
        (append_line("periods", "3,2020-01-02,2020-01-01"), "(?s)before the event's.*No option"),
        (append_line("periods", "3,1980-01-01,2020-01-01"), "No option omits a row of periods"),
        (append_line("periods", "3,2020-01-01,"), "No option omits a row of periods"),
    ],
)
def test_drop_does_not_suppress_other_errors(validate_export, texts, message):
    with pytest.raises(LoadError, match=message):
        validate_export(texts, invalid_events="drop")


@pytest.mark.parametrize("file_count", [1, 2])
def test_null_marker_after_many_invalid_values_is_not_dropped(tmp_path, file_count):
    lines = [f"1,2020-01-01,A1,<{index}" for index in range(MAX_COUNTED_VALUES)]
    lines += ["1,2020-01-01,A1,NULL"] * (file_count == 1)
    paths, options = write_export(
        tmp_path, append_line("labs", "\n".join(lines)), invalid_events="drop", threads=1
    )
    if file_count == 2:
        (path := tmp_path / "later.csv").write_text("id,start,code,value\n1,2020-01-01,A1,NULL\n")
        options = replace(options, event_paths=(*options.event_paths, ("labs", path)))
    with pytest.raises(LoadError, match="Pass --null 'value=NULL'"):
        validate_sources(SCHEMA, paths, options)


def test_key_outside_the_pattern_is_not_dropped(validate_export):
    options = {"invalid_events": "drop", "key_pattern": "[1-9]"}
    with pytest.raises(LoadError, match="'01' does not match the pattern"):
        validate_export(append_line("labs", "01,2020-01-01,A1,1"), **options)
    texts = append_line("labs", "9,2020-01-01,A1,1\nNA,2020-01-01,A1,1\n,2020-01-01,A1,1")
    assert validate_export(texts, **options).events["labs"].dropped_count == 3


def test_drop_is_not_advised_for_a_value_that_can_be_null(validate_export):
    with pytest.raises(LoadError, match="--invalid null") as error:
        validate_export(append_line("labs", "1,2020-01-01,A1,<5"))
    assert "--invalid-events" not in str(error.value)


def test_rebinding_drops_what_an_earlier_version_dropped(validate_export):
    texts = append_line("labs", "01,2020-01-01,A1,1\n1,2020-01-01,A1,NULL")
    texts |= append_line("periods", "3,1980-01-01,2020-01-01")
    report = validate_export(texts, invalid_events="drop", is_rebinding=True)
    assert report.fingerprint == validate_export().fingerprint


def test_drop_omits_only_the_values_that_are_too_frequent_to_be_rare(validate_export):
    text = SCHEMA_TEXT.replace("100,", '100, rare_outliers = "null",')
    text += 'flag = { type = "category", values = ["low", "other"], rare_value = "other" }'

    def validate_rows(*fields):
        texts = {"labs": "id,start,code,value,flag\n"}
        texts["labs"] += "".join(f"1,2020-01-01,A1,{it}\n" for it in fields)
        return validate_export(texts, parse_schema(text), invalid_events="drop")

    report = validate_rows("1,low", "1,odd", *["1, void"] * 10, *["999,low"] * 20)
    assert report.fingerprint == validate_rows("1,low", "1,other").fingerprint
    table = report.events["labs"]
    assert (table.dropped_count, table.rare_counts) == (30, {"flag": 1})


def test_start_proves_the_date_order_of_the_end(validate_export):
    expected = validate_export({"periods": "id,start,end\n1,2010-01-13,2020-02-01\n"})
    report = validate_export({"periods": "id,start,end\n1,13/01/2010,01/02/2020\n"})
    assert report.fingerprint == expected.fingerprint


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
