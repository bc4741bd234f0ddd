"""Which files form a query's tables, and which it may open."""

from pathlib import Path

import pytest

from stickystats.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source_files import SourceMonitor
from tests.support.loading import create_schema, write_csv
from tests.support.queries import IDENTIFIER, INTEGER, format_table, load_query

INPUTS = format_table("t", id=IDENTIFIER, x=INTEGER)
COUNT_QUERY = "SELECT id, count(*) AS x FROM t GROUP BY id"
FALLBACK_QUERY = "CREATE VIEW IF NOT EXISTS t (id, x) AS SELECT '9', 9; FROM t"


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("inputs", [None, INPUTS])
@pytest.mark.parametrize(
    ("table", "names"),
    [
        ("T", ("t/t.csv", "t/t_2.parquet")),
        ("t", ("t.csv", "t/part-1.parquet")),
        ("'./export/t-*'", ("t-1.csv", "t-2.parquet")),
        ("'export/t/*/*'", ("t/2023/a.csv", "t/2024/a.parquet")),
        ("read_csv(['export/t.csv', 'export/u.pq'], all_varchar = true)", ("t.csv", "u.pq")),
    ],
)
def test_csv_and_parquet_parts_form_one_table(tmp_path, table, names, inputs):
    files = {names[0]: "X;ID\n3;1\n", names[1]: {"id": [2], "x": [4.0]}}
    files["t/_temporary/a.csv"] = "id,x\n5,5\n"
    assert load_query(tmp_path, f"FROM {table}", files, inputs) == [3, 4]


def test_named_file_needs_a_declaration(tmp_path):
    with pytest.raises(LoadError, match=r"declares no table \[u\]"):
        load_query(tmp_path, "FROM 'export/u.csv'", {"u.csv": "id,x\n1,1\n"}, INPUTS)


@pytest.mark.parametrize(
    ("names", "message"),
    [
        (["t.csv", "t_2.csv"], "t_2.csv looks like a part of the table t"),
        (["t.csv", "late.csv"], "late.csv looks like a part of the table t"),
        (["t_1.csv", "t_2.csv"], "t_1.csv looks like a part of the table t"),
        (["cdm.t.csv"], "cdm.t.csv looks like a part of the table t"),
        (["t.csv", "t.cancelled.csv"], "are all named like the table t"),
        (["t.csv", "old/t.csv"], "are all named like the table t"),
        (["t.csv", "t.tsv"], "look like copies"),
        (["t/a.csv", "t/a - Copy.csv"], "look like copies"),
        (["t/a.csv", "t/a (1).csv"], "look like copies"),
        (["t/a.csv", "t/old/a.csv"], "look like copies"),
        (["t/a.csv", "t/b.csv"], "have the same content"),
    ],
)
def test_unread_or_doubled_part_is_refused(tmp_path, names, message):
    inputs = INPUTS + format_table("t_2", id=IDENTIFIER, x=INTEGER)
    with pytest.raises(LoadError, match=message):
        load_query(tmp_path, FALLBACK_QUERY, dict.fromkeys(names, "id,x\n1,1\n"), inputs)


def test_declared_table_can_be_absent(tmp_path):
    files = {"person.csv": "id,sex\n1,f\n"}
    assert load_query(tmp_path, FALLBACK_QUERY, files, INPUTS) == [9]
    with pytest.raises(LoadError, match="t is declared, but no file"):
        load_query(tmp_path, "FROM t", files, INPUTS)


@pytest.mark.parametrize("inputs", [None, INPUTS])
@pytest.mark.parametrize("text", ["file,rows\n1.csv,1\n", "id,reason\n1,late\n", "id\n1\n"])
def test_other_table_may_stay_unread_but_not_within_a_table(tmp_path, text, inputs):
    files = {"t/1.csv": "id,x\n1,1\n", "other.csv": text, "_late.csv": "id,x\n1,2\n"}
    assert load_query(tmp_path, COUNT_QUERY, files, inputs) == [1]
    with pytest.raises(LoadError, match=r"rejected\.csv: .*missing columns"):
        load_query(tmp_path, COUNT_QUERY, {"t/rejected.csv": text}, inputs)


def test_directory_can_share_its_name_with_an_alias(tmp_path):
    files = {"t.csv": "id,x\n1,3\n", "weight.csv": "kg\n70\n"}
    assert load_query(tmp_path, "WITH export AS (FROM t) FROM export", files, INPUTS) == [3]


def test_empty_parts_and_hive_partitions_can_be_equal(tmp_path):
    files = {f"t/x={value}/1.parquet": {"id": ["1"]} for value in (3, 4)}
    files |= dict.fromkeys(["t/1.csv", "t/2.csv"], "id,x\n")
    assert load_query(tmp_path, "SELECT id, sum(x) AS x FROM t GROUP BY id", files, INPUTS) == [7]


def test_footer_of_a_file_with_one_column_is_checked(tmp_path):
    assert load_query(tmp_path, COUNT_QUERY, {"t.csv": "id\n1\n1\n\n(2 rows affected)\n"}) == [2]
    with pytest.raises(LoadError, match="its footer states 3"):
        load_query(tmp_path, COUNT_QUERY, {"t.csv": "id\n1\n1\n\n(3 rows affected)\n"})


@pytest.mark.parametrize(
    "sql",
    [
        "FROM read_csv('export/t.csv', dateformat = '%d/%m/%y')",
        "FROM read_text('export/t.csv')",
        "COPY t TO 'copy.csv'; FROM t",
    ],
)
def test_query_opens_no_file_itself(tmp_path, sql):
    with pytest.raises(LoadError, match="may read only existing local files"):
        load_query(tmp_path, sql, {"t.csv": "id,x\n1,1\n"}, INPUTS)


def test_new_file_that_matches_a_pattern_is_drift(tmp_path, monkeypatch):
    write_csv(tmp_path, "id,x\n1,1\n", "part-1.csv")
    Path("query.sql").write_text("FROM 'part-*.csv'")
    report = validate_sources(create_schema(INTEGER), [], LoadOptions(sql_file=Path("query.sql")))
    monkeypatch.chdir("/")
    monitor = SourceMonitor(report.source_files)
    write_csv(tmp_path, "id,x\n2,1\n", "other.csv")
    assert monitor.check() is False
    write_csv(tmp_path, "id,x\n2,1\n", "part-2.csv")
    assert monitor.check() is True
