import gzip

import pytest

from stickystats.ingest.load import validate_sources
from stickystats.store.options import LoadError
from tests.support.loading import CLEAN_CSV, SCHEMA, create_schema, validate_csv, write_csv

HEADER, *ROWS = CLEAN_CSV.splitlines()
VARIANTS = {
    "bom_crlf": "\ufeff" + CLEAN_CSV.replace("\n", "\r\n"),
    "cr": CLEAN_CSV.replace("\n", "\r"),
    "no_final_newline": CLEAN_CSV.strip(),
    "tabs": CLEAN_CSV.replace(",", "\t"),
    "decimal_commas": CLEAN_CSV.replace(",", ";").replace("22.5", "22,5").replace("80.0", "80,0"),
    "separator_line": "sep=;\n" + CLEAN_CSV.replace(",", ";"),
    "upper_case": CLEAN_CSV.upper(),
    "spaces": CLEAN_CSV.replace(",", " , "),
    "yes_no": CLEAN_CSV.replace("true", "Yes").replace("false", "No"),
    "header_words": CLEAN_CSV.replace("last_visit", "Last Visit"),
    "float_keys": CLEAN_CSV.replace("\n1,34", "\n1.0,34.0"),
    "title_rows": 'Patients, by age\n"Exported\ntoday",,\n\n' + CLEAN_CSV,
    "empty_rows": CLEAN_CSV.replace("\n", "\n\n,,,,,,\n,,\n  \n"),
    "extra_columns": CLEAN_CSV.replace("\n", ',"a\nb",\n'),
    "repeated_header": "\n".join([HEADER, ROWS[0], HEADER, *ROWS[1:]]),
    "dates": CLEAN_CSV.replace("2024-01-31", "31.01.2024").replace("2019-03-04", "4.3.2019"),
    "sqlcmd": "\n".join([HEADER, ",".join(["---"] * 7), *ROWS, "", "(3 rows affected)", ""]),
    "psql": CLEAN_CSV + "(3 rows)\n",
    "sqlplus": CLEAN_CSV + "\n3 rows selected.\n",
    "quoted": "\n".join('"' + line.replace(",", '","') + '"' for line in [HEADER, *ROWS]),
}


@pytest.mark.parametrize("name", VARIANTS)
def test_variant_loads_like_the_clean_file(tmp_path, name):
    expected = validate_csv(tmp_path, CLEAN_CSV)
    report = validate_csv(tmp_path, VARIANTS[name])
    assert (report.row_count, report.fingerprint) == (3, expected.fingerprint)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_other_encoding_needs_the_option(tmp_path, encoding):
    text = CLEAN_CSV.replace("N18.4", "N18.4\N{NO-BREAK SPACE}")
    with pytest.raises(LoadError, match=r"line \d.*--encoding"):
        validate_sources(SCHEMA, [write_csv(tmp_path, text, encoding=encoding)])
    expected = validate_csv(tmp_path, text).fingerprint
    assert validate_csv(tmp_path, text, encoding=encoding).fingerprint == expected


def test_gzip_file_loads(tmp_path):
    path = tmp_path / "source.csv.gz"
    path.write_bytes(gzip.compress(CLEAN_CSV.encode()))
    assert validate_sources(SCHEMA, [path]).row_count == 3


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "is empty"),
        (CLEAN_CSV + "(4 rows affected)\n", "has 3 rows, but its footer states 4"),
        (CLEAN_CSV + "(3 rows affected),,,,,,\n", "summary row"),
        ("\n".join([ROWS[0], HEADER, *ROWS[1:]]), "line above the header looks like a row"),
        ("\n".join([*ROWS, HEADER]), "line above the header looks like a row"),
        (CLEAN_CSV + "Total,105,,,2024-01-31,,\n", "line 5.*summary row"),
        ("\n".join(ROWS), "no header"),
        (CLEAN_CSV.replace("smoker", "smokes"), r"missing columns: 'smoker' \(found 'smokes'\)"),
        (CLEAN_CSV.replace("\n", ",age\n"), "'age' appears more than once"),
        (CLEAN_CSV.replace("22.5", "22,5"), "line 2: expected 7 fields.*found 8"),
        (CLEAN_CSV + "Total: 3\n", "line 5: expected 7 fields.*'Total: 3'"),
        (CLEAN_CSV.replace("E11.9", '"E11.9'), "line 2: a quoted field is not closed"),
        (CLEAN_CSV.replace("\n2,", "\n,"), r"line 3\), column 'patient_id': the key is null"),
        (
            VARIANTS["title_rows"].replace("\n3,0", "\n\n,,\n3,121"),
            r"row 3 \(line 10\), column 'age': '121'",
        ),
        (VARIANTS["extra_columns"].replace("3,0", "3,121"), r"row 3 \(line 7\)"),
        (
            CLEAN_CSV.replace(",", ";").replace("22.5", "22.500").replace("80.0", "80"),
            "'22.500' is ambiguous",
        ),
    ],
)
def test_malformed_file_is_explained(tmp_path, text, message):
    with pytest.raises(LoadError, match=message):
        validate_csv(tmp_path, text)


@pytest.mark.parametrize("ending", ["", "\n", "\n\n"])
def test_header_alone_is_zero_rows(tmp_path, ending):
    assert validate_csv(tmp_path, HEADER + ending).row_count == 0


def test_later_block_can_contradict_the_date_order_of_the_first(tmp_path):
    rows = [f"{index},1,,,13/01/2024,,{'A' * 80}" for index in range(30_000)]
    text = "\n".join([HEADER, "-1,1,,,01/02/2024,,", *rows, "-2,1,,,01/13/2024,,"])
    with pytest.raises(LoadError, match=r"line 2.*'01/02/2024' is ambiguous"):
        validate_csv(tmp_path, text, memory_limit_bytes=256 << 20, threads=4)


@pytest.mark.parametrize("note", ["x" * 200_000, "line\n" * 40_000], ids=["one_line", "many_lines"])
def test_long_field_loads(tmp_path, note):
    lines = [f"{HEADER},note", f'{ROWS[0]},"{note}"', *(f"{row}," for row in ROWS[1:])]
    assert validate_csv(tmp_path, "\n".join(lines)).row_count == len(ROWS)


@pytest.mark.parametrize("delimiter", ["\t", ","])
@pytest.mark.parametrize("template", ["{0},{1},true", "{0},true,{1}", "{1},{0},true"])
def test_stray_quotes_never_join_rows_silently(tmp_path, delimiter, template):
    schema = create_schema('type = "boolean"')
    notes = ["none", '"tall', "none", 'height 72"']
    lines = [template.format("id", "note").replace("true", "x")]
    text = "\n".join(lines + [template.format(*row) for row in enumerate(notes)])
    text = text.replace(",", delimiter)
    with pytest.raises(LoadError, match=r"lines 3 to 5 .*--quoting none"):
        validate_csv(tmp_path, text, schema)
    assert validate_csv(tmp_path, text, schema, quoting="none").row_count == 4
    assert validate_csv(tmp_path, text, schema, quoting="double").row_count == 2


def test_declared_date_order_is_enforced_on_later_blocks(tmp_path):
    rows = [f"{index},1,,,13/01/2024,,{'A' * 80}" for index in range(30_000)]
    text = "\n".join([HEADER, *rows, "-1,1,,,01/13/2024,,"])
    with pytest.raises(LoadError, match=r"line 30002.*conflicts with the date order dmy"):
        validate_csv(tmp_path, text, date_order="dmy", memory_limit_bytes=256 << 20, threads=4)
