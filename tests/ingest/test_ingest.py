import stat
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stickystats.ingest.draft.schema import draft_schema
from stickystats.ingest.load import load_snapshot, validate_sources
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.scan.snapshot import open_store
from stickystats.store.source_files import SourceMonitor
from tests.support.loading import (
    CLEAN_CSV,
    SCHEMA,
    create_schema,
    create_statistics,
    validate_csv,
    write_csv,
    write_parquet,
)
from tests.support.stores import build_store, verify_store

NHANES_PATH = Path(__file__).parents[3] / "shared" / "data" / "NHANES.csv"
BOOLEAN_SCHEMA = create_schema('type = "boolean"')


def test_store_is_private_complete_and_reported(tmp_path):
    source = write_csv(tmp_path, CLEAN_CSV.replace("22.5", "99"))
    reports, modes = [], set()

    def record_progress(progress):
        reports.append(progress)
        modes.update(stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob(".load-*"))

    options = LoadOptions(invalid="null")
    manifest, report = load_snapshot(SCHEMA, [source], tmp_path / "store", options, record_progress)
    assert verify_store(tmp_path / "store") == manifest
    assert (manifest.row_count, manifest.fingerprint) == (3, report.fingerprint)
    assert report.invalid_counts == {"bmi": 1}
    assert (report.null_counts["bmi"], report.null_counts["diagnoses"]) == (2, 1)
    assert modes == {0o700} == {stat.S_IMODE((tmp_path / "store").stat().st_mode)}
    assert sorted(path.name for path in tmp_path.iterdir()) == ["source.csv", "store"]
    last_reports = {progress.stage: progress for progress in reports}
    assert list(last_reports) == ["read", "fingerprint", "write"]
    assert all(progress.completed == progress.total for progress in last_reports.values())


def test_hive_partitions_supply_their_column(tmp_path):
    schema = create_schema('type = "category", values = ["a/b c", "d=e"], nullable = true')
    columns = {"id": [1, 2, 3, 4], "x": ["a/b c", "d=e", None, "d=e"]}
    pq.write_to_dataset(pa.table(columns), tmp_path / "partitioned", partition_cols=["x"])
    fingerprints = [
        validate_sources(schema, [source], LoadOptions()).fingerprint
        for source in (tmp_path / "partitioned", write_parquet(tmp_path, columns))
    ]
    assert fingerprints[0] == fingerprints[1]


@pytest.mark.parametrize("stage", ["read", "fingerprint", "write"])
def test_interrupted_load_leaves_no_file(tmp_path, stage):
    source = write_csv(tmp_path, CLEAN_CSV)

    def interrupt_load(progress):
        if progress.stage == stage and progress.completed:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        build_store(SCHEMA, [source], tmp_path / "store", None, interrupt_load)
    assert list(tmp_path.iterdir()) == [source]


def test_existing_store_is_not_overwritten(tmp_path):
    source = write_csv(tmp_path, CLEAN_CSV)
    build_store(SCHEMA, [source], tmp_path / "store")
    with pytest.raises(LoadError, match="not empty"):
        build_store(SCHEMA, [source], tmp_path / "store")


def test_source_that_changes_during_the_load_is_refused(tmp_path):
    source = write_csv(tmp_path, CLEAN_CSV)

    def modify_source(progress):
        if progress.stage == "read" and progress.completed:
            source.write_text(CLEAN_CSV.replace("34", "35"))

    with pytest.raises(LoadError, match="changed during the load"):
        validate_sources(SCHEMA, [source], None, modify_source)


def test_key_repeated_across_formats_names_both_rows(tmp_path):
    paths = [
        write_parquet(tmp_path, {"id": [5.0, 7.0], "x": [True, False]}),
        write_csv(tmp_path, "id,x\n\n 7 ,no\n"),
    ]
    message = r"csv, row 1 \(line 3\).*'7' is repeated \(first at .*parquet, row 2\)"
    with pytest.raises(LoadError, match=message):
        validate_sources(BOOLEAN_SCHEMA, paths)


def test_unusable_paths_are_named(tmp_path):
    (tmp_path / "empty").mkdir()
    (tmp_path / "truncated.parquet").write_bytes(b"PAR1")
    (tmp_path / "book.xlsx").write_bytes(b"PK")
    for name, message in {
        "absent.csv": "does not exist",
        "empty": "has no .parquet",
        "truncated.parquet": "not a readable Parquet file",
        "book.xlsx": "save it as CSV",
    }.items():
        with pytest.raises(LoadError, match=f"{name}.*{message}"):
            validate_sources(SCHEMA, [tmp_path / name])
    with pytest.raises(LoadError, match="no source"):
        validate_sources(SCHEMA, [])


@pytest.mark.parametrize(
    "options",
    [
        {"threads": 0},
        {"delimiter": "ab"},
        {"encoding": "x"},
        {"date_order": "ydm"},
        {"invalid": ""},
    ],
)
def test_invalid_option_is_refused(options):
    with pytest.raises(LoadError, match="--"):
        LoadOptions(**options)


@pytest.mark.parametrize(
    "table", ["'source.csv'", "read_csv('sou*.csv')", '"source.csv"', "source"]
)
def test_files_that_a_query_reads_are_its_sources(tmp_path, monkeypatch, table):
    monkeypatch.chdir(tmp_path)
    expected = validate_csv(tmp_path, CLEAN_CSV).fingerprint
    Path("query.sql").write_text(f"-- It's a view.\nCREATE VIEW v AS FROM {table};\nFROM v;")
    paths = [Path("source.csv")] if table == "source" else []
    report = validate_sources(SCHEMA, paths, LoadOptions(sql_file=Path("query.sql")))
    assert report.fingerprint == expected
    monitor = SourceMonitor(report.source_files)
    assert monitor.check() is False
    write_csv(tmp_path, CLEAN_CSV.replace("34", "35"))
    assert monitor.check() is True


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("FROM read_csv('source' || '.csv')", "may read only existing local files"),
        ("SELEC 1", "query.sql.*syntax error"),
        ("CREATE TABLE t (i INT)", "must end with a SELECT"),
        ("SELECT 1 AS id", "missing columns: 'x'"),
        ("SELECT 1 AS id, 2 AS x", "query.sql, row 1, column 'x': '2'"),
        (
            "SELECT i AS id, if(i < 300000, true, error('late')) AS x FROM range(300001) r(i)",
            "late",
        ),
    ],
)
def test_invalid_query_is_explained(tmp_path, monkeypatch, sql, message):
    monkeypatch.chdir(tmp_path)
    write_csv(tmp_path, "id,x\n1,true\n")
    Path("query.sql").write_text(sql)
    with pytest.raises(LoadError, match=message):
        validate_sources(BOOLEAN_SCHEMA, [], LoadOptions(sql_file=Path("query.sql")))


@pytest.mark.skipif(not NHANES_PATH.exists(), reason="needs the public sample data")
def test_nhanes_is_refused_until_deduplicated(tmp_path):
    schema = parse_schema(draft_schema([NHANES_PATH]).text)
    options = LoadOptions(null_tokens=("NA",), invalid="null")
    with pytest.raises(LoadError, match=r"column 'ID'.*is repeated"):
        validate_sources(schema, [NHANES_PATH], options)
    header, *lines = NHANES_PATH.read_text().splitlines()
    rows = {line.split(",")[1]: line for line in lines}.values()
    source = write_csv(tmp_path, "\n".join([header, *rows]))
    assert build_store(schema, [source], tmp_path / "store", options).row_count == 6779
    statistics = create_statistics(schema, {"kind": "count", "where": "Age >= 65"})
    expected = sum(int(row.split(",")[3]) >= 65 for row in rows)
    assert open_store(tmp_path / "store").evaluate(statistics)[0].tolist() == [expected]
