import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stickystats.demo.synthetic import SCHEMA_PATH, write_site
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.model import load_schema, parse_schema
from stickystats.store import source_files
from stickystats.store.manifest import DamagedStore, StoreMonitor, UnsupportedStore
from stickystats.store.scan import _scan, snapshot
from stickystats.store.scan.snapshot import open_store
from tests.support.delays import record_delays
from tests.support.loading import (
    CLEAN_CSV,
    SCHEMA,
    SCHEMA_TEXT,
    create_schema,
    create_statistics,
    write_csv,
    write_parquet,
)
from tests.support.oracle import Oracle
from tests.support.stores import build_store, verify_store

SITE_SCHEMA = load_schema(SCHEMA_PATH)
FILTERS = [
    "TRUE",
    "FALSE",
    "age >= 65 AND NOT smoker",
    "bmi IS NULL OR hba1c > 6.45 OR race NOT IN ('white', 'asian')",
    "NOT (last_visit BETWEEN '2020-01-01' AND '2024-06-30' AND insurance = 'private')",
    f"zip3 NOT IN ({', '.join(map(str, range(0, 999, 3)))})",
    f"age > 30 AND (zip3 IS NULL OR zip3 IN ({', '.join(map(str, range(1, 999, 2)))}))",
    "has_code(diagnoses, 'E11*', 'I10') AND age > 40 AND sex = 'female'",
    "NOT has_code(diagnoses, '*') OR (has_code(medications, 'A*') AND NOT smoker)",
    "NOT has_code(diagnoses, 'U99.99', 'U1*')",
]
CASES = {"cases": ["age < 18", "has_code(diagnoses, 'I*')", "bmi > 30", "smoker IS NULL"]}
SHAPES = [
    {"kind": "count"},
    {"kind": "histogram", "by": [{"column": "smoker"}, {"column": "race"}, {"column": "sex"}]},
    {"kind": "histogram", "by": [{"column": "bmi", "edges": [-5, 5, 18.5, 25, 30, 900]}]},
    {
        "kind": "histogram",
        "by": [{"column": "age", "edges": [18, 40, 65]}, {"column": "zip3", "edges": [99, 500]}],
    },
    {"kind": "histogram", "by": [CASES]},
    {
        "kind": "histogram",
        "by": [
            CASES,
            {"column": "last_visit", "edges": ["2015-01-01", "2024-01-01", "2026-01-01"]},
        ],
    },
    {"kind": "mean", "column": "hba1c", "lower": 5, "upper": 9, "by": [{"column": "ethnicity"}]},
    {"kind": "mean", "column": "age", "lower": -10, "upper": 300, "by": [CASES]},
    {"kind": "variance", "column": "bmi", "lower": 20, "upper": 40, "by": [{"column": "sex"}]},
    {"kind": "variance", "column": "systolic_bp"},
]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    directory = tmp_path_factory.mktemp("site")
    write_site(directory / "all.parquet", 0, 20_003, seed=7)
    table = pq.read_table(directory / "all.parquet")
    parts = [write_parquet(directory, table[i::3], f"{i}.parquet") for i in range(3)]
    build_store(SITE_SCHEMA, parts, directory / "it's a store")
    oracle = Oracle(SCHEMA_PATH.read_text(), directory / "all.parquet")
    return open_store(directory / "it's a store"), oracle, table


@pytest.fixture
def store_directory(tmp_path):
    build_store(SCHEMA, [write_csv(tmp_path, CLEAN_CSV)], tmp_path / "store")
    return tmp_path / "store"


def evaluate_statistics(store, *statistics, schema=None):
    canonical = create_statistics(schema or store.manifest.schema, *statistics)
    return [values.tolist() for values in store.evaluate(canonical)]


def check_against_oracle(store, oracle, statistics):
    expected = [oracle.evaluate_statistic(statistic).ravel().tolist() for statistic in statistics]
    assert evaluate_statistics(store, *statistics) == expected


@pytest.mark.parametrize("where", FILTERS, ids=range(len(FILTERS)))
def test_values_match_direct_sql(site, where):
    check_against_oracle(*site[:2], [shape | {"where": where} for shape in SHAPES])


def test_long_code_list_and_many_cases_match_direct_sql(site):
    store, oracle, table = site
    codes = sorted(set(table["diagnoses"].combine_chunks().flatten().to_pylist()))
    patterns = ", ".join(f"'{code}'" for code in [*codes[::3][:1900], "M*"])
    cases = [f"has_code(diagnoses, '{code[:3]}*')" for code in codes[::50][:70]]
    statistics = [
        {"kind": "count", "where": f"has_code(diagnoses, {patterns})"},
        {"kind": "histogram", "by": [{"cases": cases}, {"column": "sex"}]},
    ]
    check_against_oracle(store, oracle, statistics)


def test_32_bit_domain_across_row_groups_matches_direct_sql(tmp_path):
    declaration = f'type = "integer", min = -1000, max = {2**32 - 1002}, nullable = true'
    values = np.random.default_rng(1).integers(-1000, 2**32 - 1001, 300_000)
    values[:2] = -1000, 2**32 - 1002
    columns = {"id": np.arange(len(values)), "x": pa.array(values, mask=values % 7 == 0)}
    source = write_parquet(tmp_path, columns)
    build_store(create_schema(declaration), [source], tmp_path / "store")
    by = [{"column": "x", "edges": [-1000, 0, 2**31, 2**32 - 1002]}]
    statistics = [
        {"kind": "histogram", "by": by},
        {"kind": "mean", "column": "x", "by": by, "where": "x IS NULL OR x > 1000000"},
    ]
    oracle = Oracle(f"[columns]\nx = {{ {declaration} }}", source)
    check_against_oracle(open_store(tmp_path / "store"), oracle, statistics)


def test_rows_of_every_block_are_selected(tmp_path):
    values = np.arange(5 * _scan.BLOCK_ROWS + 9) % 2
    source = write_parquet(tmp_path, {"id": np.arange(len(values)), "x": values})
    build_store(create_schema('type = "integer", min = 0, max = 1'), [source], tmp_path / "store")
    results = evaluate_statistics(
        open_store(tmp_path / "store"),
        {"kind": "count", "where": "x = 1"},
        {"kind": "histogram", "by": [{"cases": ["x = 0"]}]},
    )
    assert results == [[values.sum()], np.bincount(values).tolist()]


def test_domain_wider_than_32_bits_is_exact(tmp_path):
    limit = 10**18
    declaration = f'type = "integer", min = {-limit}, max = {limit}, nullable = true'
    values = [-limit, -1, 0, *range(limit - 99, limit + 1), None]
    source = write_parquet(tmp_path, {"id": range(len(values)), "x": pa.array(values, pa.int64())})
    build_store(create_schema(declaration), [source], tmp_path / "store")
    even_values = ", ".join(map(str, range(limit - 78, limit + 1, 2)))
    results = evaluate_statistics(
        open_store(tmp_path / "store"),
        {"kind": "count", "where": f"x = {limit - 1}"},
        {"kind": "count", "where": f"x IN ({even_values})"},
        {"kind": "histogram", "by": [{"column": "x", "edges": [-limit, 0, limit - 1, limit]}]},
        {"kind": "mean", "column": "x", "lower": limit - 2, "upper": limit},
    )
    assert [list(result) for result in results] == [[1], [40], [2, 99, 1, 1], [3, 203]]


def test_concurrent_evaluations_agree(site):
    statistics = [shape | {"where": FILTERS[7]} for shape in SHAPES]
    expected = evaluate_statistics(site[0], *statistics)
    with ThreadPoolExecutor(4) as executor:
        results = executor.map(lambda _: evaluate_statistics(site[0], *statistics), range(8))
        assert list(results) == [expected] * 8


def test_batch_equals_separate_evaluations(site):
    store = site[0]
    releases = [
        create_statistics(SITE_SCHEMA, *[shape | {"where": where} for shape in SHAPES[index:]])
        for index, where in enumerate(FILTERS)
    ]
    expected = [[values.tolist() for values in store.evaluate(release)] for release in releases]
    actual = store.evaluate_batch([[], *releases])
    assert [[values.tolist() for values in release] for release in actual] == [[], *expected]


def test_only_a_costly_scan_ends_with_a_random_delay(site, monkeypatch):
    delays_s = record_delays(monkeypatch)
    by = [{"column": "zip3", "edges": list(range(300))}]
    means = [{"kind": "mean", "column": "age", "upper": 99 - x, "by": by} for x in range(20)]
    evaluate_statistics(site[0], *means[:2])
    assert not delays_s
    for _ in range(20):
        evaluate_statistics(site[0], *means)
    assert len(set(delays_s)) == 20 and 0.2e-3 < sum(delays_s) / 20 < 5e-3


def test_zero_rows_give_zeros(tmp_path):
    source = write_csv(tmp_path, CLEAN_CSV.splitlines()[0])
    build_store(SCHEMA, [source], tmp_path / "store")
    assert evaluate_statistics(
        open_store(tmp_path / "store"),
        {"kind": "count", "where": "NOT has_code(diagnoses, 'E*')"},
        {"kind": "mean", "column": "bmi", "by": [{"cases": ["age > 3"]}]},
    ) == [[0], [0, 0, 0, 0]]


def test_schema_with_only_an_empty_codes_column(tmp_path):
    source = write_csv(tmp_path, "id,x\n1,\n2,\n")
    build_store(create_schema('type = "codes"'), [source], tmp_path / "store")
    statistic = {"kind": "count", "where": "NOT has_code(x, '*')"}
    assert evaluate_statistics(open_store(tmp_path / "store"), statistic) == [[2]]


def test_statistic_of_a_newer_schema_version(store_directory):
    text = SCHEMA_TEXT.replace('"other"', '"other", "unknown"') + 'frail = { type = "boolean" }'
    store, schema = open_store(store_directory), parse_schema(text)
    assert evaluate_statistics(
        store,
        {"kind": "histogram", "by": [{"column": "sex"}]},
        {"kind": "count", "where": "sex = 'unknown'"},
        schema=schema,
    ) == [[1, 1, 0, 0, 1], [0]]
    with pytest.raises(InvalidRequest, match="unknown column"):
        evaluate_statistics(store, {"kind": "count", "where": "frail"}, schema=schema)


def flip_bit(path):
    status = path.stat()
    with path.open("r+b") as file:
        file.seek(status.st_size // 2)
        byte = file.read(1)[0]
        file.seek(status.st_size // 2)
        file.write(bytes([byte ^ 1]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_damage_after_a_scan_is_detected_and_repair_is_accepted(store_directory):
    name = "rows.bin"
    store = open_store(store_directory)
    statistic = {"kind": "count", "where": "has_code(diagnoses, 'n18.4')"}
    assert evaluate_statistics(store, statistic) == [[1]]
    flip_bit(store_directory / name)
    for damaged_store in (store, open_store(store_directory)):
        with pytest.raises(DamagedStore, match=name):
            evaluate_statistics(damaged_store, statistic)
    flip_bit(store_directory / name)
    assert evaluate_statistics(store, statistic) == [[1]]
    (store_directory / name).unlink()
    with pytest.raises(DamagedStore, match=name):
        evaluate_statistics(store, statistic)


def test_damage_that_stat_does_not_show_changes_no_result(store_directory, monkeypatch):
    for module in (source_files, snapshot):
        monkeypatch.setattr(module, "get_stat_signature", lambda status: (0, 0, 0, 0, 0))
    monkeypatch.setattr(source_files, "_get_tick_ns", lambda status: 0)
    store, path = open_store(store_directory), store_directory / "rows.bin"
    statistic = {"kind": "count", "where": "has_code(diagnoses, 'n18.4')"}
    assert evaluate_statistics(store, statistic) == [[1]]
    with path.open("r+b") as file:
        file.seek(path.read_bytes().upper().index(b"N18"))
        file.write(b"~")
    assert evaluate_statistics(store, statistic) == [[1]]
    store.close()
    with pytest.raises(DamagedStore, match="checksum"):
        evaluate_statistics(store, statistic)


def replace_with_empty_file(path):
    path.with_name("empty").touch()
    path.with_name("empty").replace(path)


@pytest.mark.parametrize("damage_file", [flip_bit, os.unlink, replace_with_empty_file])
def test_scan_of_a_verified_file_detects_damage_without_its_path(
    store_directory, damage_file, monkeypatch
):
    store, statistic = open_store(store_directory), {"kind": "count"}
    path = store_directory / "rows.bin"
    # The verdict on a file is cached only once its timestamp is in the past.
    while store._file is None or store._file.signature is None:
        evaluate_statistics(store, statistic)
    with monkeypatch.context() as patch:
        patch.delattr(StoreMonitor, "verify_files")
        assert evaluate_statistics(store, statistic) == [[3]]
    damage_file(path)
    with pytest.raises(DamagedStore, match=path.name):
        evaluate_statistics(store, statistic)


def test_damage_during_a_scan_discards_the_result(store_directory, monkeypatch):
    scan_rows = _scan.scan_rows

    def damage_and_scan(*arguments):
        flip_bit(store_directory / "rows.bin")
        return scan_rows(*arguments)

    monkeypatch.setattr(_scan, "scan_rows", damage_and_scan)
    with pytest.raises(DamagedStore):
        evaluate_statistics(open_store(store_directory), {"kind": "count"})


@pytest.mark.parametrize(
    ("old", "new", "error_type"),
    [
        (b'"row_count":3', b'"row_count":2', DamagedStore),
        (b"{", b"", DamagedStore),
        (b'"format":4', b'"format":99', UnsupportedStore),
    ],
)
def test_damaged_or_newer_manifest_is_refused(store_directory, old, new, error_type):
    path = store_directory / "manifest.json"
    path.write_bytes(path.read_bytes().replace(old, new, 1))
    with pytest.raises(error_type):
        verify_store(store_directory)


def test_replica_imports_stay_light(store_directory):
    script = f"""
import sys, pathlib
from stickystats.store.scan.snapshot import open_store
open_store(pathlib.Path({str(store_directory)!r})).verify()
assert not {{"duckdb", "pyarrow", "pandas"}} & set(sys.modules)
"""
    subprocess.run([sys.executable, "-c", script], check=True)
