"""The inputs file: its syntax, the columns that it must list, and `references`."""

import uuid

import pytest

from stickystats.store.options import LoadError
from tests.support.queries import IDENTIFIER, IGNORED, INTEGER, SEX, TEXT, format_table, load_query

REFERENCE = IDENTIFIER + ', references = "person"'
REFERENCE_PATTERN = "(?:Patient/|urn:uuid:)?(?P<key>[0-9a-f-]{36})"
PERSON = format_table("person", id=IDENTIFIER)
JOIN_QUERY = "SELECT id, count(subject) AS x FROM person LEFT JOIN t ON subject = id GROUP BY id"


@pytest.mark.parametrize(
    ("inputs", "message"),
    [
        ("[t", "line 1|end of document"),
        ('dataset = "d"', "'dataset' is not a table"),
        ('[t]\nv = "text"', "column 'v': Expected `object`"),
        ("[t]\n[T]", "declared twice"),
        (format_table("t", v=TEXT, V=TEXT), "declared twice"),
        (format_table("t", v='type = "timestmp"'), "unknown type.*timestamp"),
        (
            format_table("t", v='type = "integer"'),
            "table 't', column 'v'.*requires the field 'min'",
        ),
        (format_table("t", v=TEXT + ", min = 1"), "does not take the field 'min'"),
        (format_table("t", v=INTEGER + ", nul = []"), "unknown field `nul`"),
        (format_table("t", v=TEXT + ', null = "NA"'), "Expected `array`"),
        (format_table("t", v='type = "text", optional = true'), "requires nullable"),
        (format_table("t", v=INTEGER + ', references = "t"'), "references requires"),
        (format_table("t", v='type = "code", pattern = "("'), "not a valid RE2"),
        (format_table("t", v=REFERENCE), "not a declared table"),
        (
            format_table("t", v=REFERENCE) + format_table("person", a=IDENTIFIER, b=IDENTIFIER),
            'write "person.COLUMN"',
        ),
    ],
)
def test_invalid_inputs_file_is_explained(tmp_path, inputs, message):
    with pytest.raises(LoadError, match=rf"--inputs \S+inputs\.toml: .*({message})"):
        load_query(tmp_path, "FROM t", {"t.csv": "id,v\n1,1\n"}, inputs)


def test_each_column_is_declared_or_ignored(tmp_path):
    files = {"t.csv": ",ID,x,Last Visit,Complete?,Complete?\n0,1,7,a,b,c\n"}
    inputs = format_table("t", id=IDENTIFIER, x=INTEGER, complete=IGNORED, absent=IGNORED)
    with pytest.raises(LoadError, match=r"t\.csv: undeclared columns: 'Last Visit';") as error:
        load_query(tmp_path, "FROM t", files, inputs)
    inputs += str(error.value).splitlines()[0].partition("such as ")[2]
    assert load_query(tmp_path, "FROM t", files, inputs) == [7]
    with pytest.raises(LoadError, match=r"(?s)last_visit.*inputs.* are:\n +t\(id, x\)"):
        load_query(tmp_path, "FROM t WHERE last_visit = 'a'", files, inputs)


def test_without_the_file_an_input_has_the_columns_of_the_schema(tmp_path):
    files = {"t.csv": "id,X,v\n1,9,1\n1,10,1\n"}
    assert load_query(tmp_path, "SELECT id, max(x) AS x FROM t GROUP BY id", files) == [10]
    with pytest.raises(LoadError, match=r"(?s)\"v\" not found.*schema draft --inputs"):
        load_query(tmp_path, "SELECT id, max(v) AS x FROM t GROUP BY id", files)


def test_columns_have_their_declared_order(tmp_path):
    files = {"t/1.csv": "a,mrn\n3,1\n", "t/2.csv": "mrn,a\n2,4\n"}
    inputs = format_table("t", mrn=IDENTIFIER, a=INTEGER)
    assert load_query(tmp_path, "FROM t AS renamed(id, x)", files, inputs) == [3, 4]


@pytest.mark.parametrize("declaration", [INTEGER, SEX, 'type = "codes", system = "icd10"'])
def test_column_that_a_part_lacks_must_be_optional(tmp_path, declaration):
    files = {"t/1.csv": "id,v\n1,\n", "t/2.csv": "id\n2\n"}
    sql = "SELECT id, count(v) AS x FROM t WHERE id = '2' GROUP BY id"
    with pytest.raises(LoadError, match=r"2\.csv: missing columns: 'v'"):
        load_query(tmp_path, sql, files, format_table("t", id=IDENTIFIER, v=declaration))
    inputs = format_table("t", id=IDENTIFIER, v=declaration + ", optional = true")
    assert load_query(tmp_path, sql, files, inputs) == [0]


@pytest.mark.parametrize(
    ("files", "message"),
    [
        ({"t.csv": "id,Neut %\n1,60\n"}, "Neut %"),
        ({"t.csv": "id,Neut #,Neut #\n1,4,5\n"}, "appears more than once"),
        ({"t/1.csv": "id,Neut #\n1,4\n", "t/2.csv": "id,Neut %\n2,60\n"}, "symbols differ"),
        ({"t.csv": "id,Neut #\n1,4\nid,Neut %\n2,60\n"}, "is a header that differs"),
    ],
)
def test_column_is_not_read_from_another_header(tmp_path, files, message):
    inputs = format_table("t", id=IDENTIFIER, **{"Neut #": INTEGER, "Neut %": IGNORED})
    with pytest.raises(LoadError, match=message):
        load_query(tmp_path, 'SELECT id, "Neut #" AS x FROM t', files, inputs)


def test_reference_matches_across_formats_and_can_be_null(tmp_path):
    files = {"person.csv": "id\n1\n2\n", "t.parquet": {"subject": [1.0, None, 1.0]}}
    inputs = PERSON + format_table("t", subject=REFERENCE + ", nullable = true")
    assert load_query(tmp_path, JOIN_QUERY, files, inputs) == [2, 0]


@pytest.mark.parametrize("value", ["9434765001", "09434765000", "943-476-5000"])
def test_dangling_reference_is_located(tmp_path, value):
    files = {
        "person.csv": "id\n9434765000\n",
        "t/1.csv": "subject\n9434765000\n",
        "t/2.csv": f"Export\nsubject\n9434765000\n{value}\n{value}\n",
    }
    message = rf"2\.csv, row 2 \(line 4\), column 'subject': '{value}' does not occur in person\.id"
    with pytest.raises(LoadError, match=rf"{message}.*\n +2 values"):
        load_query(tmp_path, JOIN_QUERY, files, PERSON + format_table("t", subject=REFERENCE))


def test_referenced_table_needs_a_file(tmp_path):
    inputs = PERSON + format_table("t", id=REFERENCE, x=INTEGER)
    with pytest.raises(LoadError, match="references 'person', but no file"):
        load_query(tmp_path, "FROM t", {"t.csv": "id,x\n1,1\n"}, inputs)


@pytest.mark.parametrize("target", ["visits", "Visits.Number"])
def test_reference_selects_the_identifier_of_the_table_itself(tmp_path, target):
    files = {"person.csv": "id\n1\n", "visits.csv": "id,number\n1,7\n", "t.csv": "visit,x\n7,3\n"}
    inputs = PERSON + format_table("visits", id=REFERENCE, number=IDENTIFIER)
    inputs += format_table("t", visit=f'{IDENTIFIER}, references = "{target}"', x=INTEGER)
    assert load_query(tmp_path, "FROM visits JOIN t ON visit = number", files, inputs) == [3]


@pytest.mark.parametrize("declaration", [IDENTIFIER, REFERENCE])
def test_fhir_references_need_a_pattern(tmp_path, declaration):
    key = uuid.uuid5(uuid.NAMESPACE_OID, "1")
    files = {
        "person.csv": f"id\n{key}\n",
        "t.csv": f"subject\n{key}\nPatient/{key}\nurn:uuid:{key}",
    }
    sql = "SELECT 1 AS id, count(*) AS x FROM person JOIN t ON subject = person.id"
    with pytest.raises(LoadError, match=r"row 2 .*column 'subject'.*pattern"):
        load_query(tmp_path, sql, files, PERSON + format_table("t", subject=declaration))
    inputs = PERSON + format_table("t", subject=f"{REFERENCE}, pattern = '{REFERENCE_PATTERN}'")
    assert load_query(tmp_path, sql, files, inputs) == [3]


@pytest.mark.parametrize("value", ["007", "NULL"])
def test_key_has_one_format_in_all_inputs_without_references(tmp_path, value):
    files = {"person.csv": "id\n7\n8\n19\n", "t.csv": f"id,x\n{value},1\n"}
    with pytest.raises(LoadError, match=rf"t\.csv, row 1 .*'{value}'"):
        load_query(tmp_path, "FROM person LEFT JOIN t USING (id)", files, null_tokens=("NULL",))
