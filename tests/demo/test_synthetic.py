import re

import duckdb
import pyarrow.parquet as pq
import pytest

from stickystats.demo.codes import CONDITIONS, VOCABULARY_SIZE, get_vocabulary
from stickystats.demo.synthetic import SCHEMA_PATH, get_site_sizes, write_site
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import load_schema
from stickystats.store.options import LoadOptions

# More than one batch of the generator.
ROW_COUNT = 300_000


@pytest.fixture(scope="module")
def site_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("synthetic") / "site.parquet"
    write_site(path, site_index=0, row_count=ROW_COUNT, seed=1)
    return path


def query_row(path, expressions):
    with duckdb.connect(config={"threads": 2}) as connection:
        return connection.execute(f"SELECT {expressions} FROM '{path}'").fetchone()


def test_site_sizes_span_the_range_and_average_its_midpoint():
    sizes = get_site_sizes(40, 2_000_000, 20_000_000, seed=0)
    assert (len(sizes), min(sizes), max(sizes)) == (40, 2_000_000, 20_000_000)
    assert sum(sizes) == pytest.approx(440_000_000, abs=40)
    assert sizes != sorted(sizes)
    assert get_site_sizes(1, 10, 30, seed=0) == [20]


@pytest.mark.parametrize("arguments", [(0, 1, 2), (2, 5, 4), (2, -1, 4)])
def test_invalid_site_sizes_are_refused(arguments):
    with pytest.raises(ValueError, match="minimum="):
        get_site_sizes(*arguments, seed=0)


def test_rows_depend_only_on_the_site_index_and_seed(tmp_path):
    def generate_table(site_index, seed):
        write_site(tmp_path / "site.parquet", site_index, 1000, seed)
        return pq.read_table(tmp_path / "site.parquet")

    table = generate_table(0, 1)
    assert table.equals(generate_table(0, 1))
    assert not table.equals(generate_table(1, 1))
    assert not table.equals(generate_table(0, 2))


@pytest.mark.parametrize("row_count", [0, 1])
def test_tiny_sites_have_every_column(tmp_path, row_count):
    write_site(tmp_path / "site.parquet", 0, row_count, seed=1)
    table, schema = pq.read_table(tmp_path / "site.parquet"), load_schema(SCHEMA_PATH)
    assert table.num_rows == row_count
    assert set(table.column_names) == {schema.key, *(column.name for column in schema.columns)}


def test_rows_satisfy_the_schema(site_path):
    report = validate_sources(load_schema(SCHEMA_PATH), [site_path], LoadOptions(threads=2))
    assert report.row_count == ROW_COUNT


def test_exactly_the_nullable_columns_have_nulls(site_path):
    table = pq.read_table(site_path)
    for column in load_schema(SCHEMA_PATH).columns:
        if column.type != "codes":
            assert (table[column.name].null_count > 0) == column.nullable, column.name


@pytest.mark.parametrize(
    ("column", "pattern"),
    [("diagnoses", r"[A-Z]\d\d(\.\d{1,3})?"), ("medications", r"[A-Z]\d\d[A-Z]{2}\d\d")],
)
def test_vocabulary_is_well_formed_and_heavy_tailed(column, pattern):
    vocabulary = get_vocabulary(column)
    assert len(set(vocabulary.codes)) == VOCABULARY_SIZE
    assert all(re.fullmatch(pattern, code) for code in vocabulary.codes)
    for condition in CONDITIONS:
        assert set(getattr(condition, column).split()) <= set(vocabulary.codes)
    assert 0.25 < vocabulary.weights[:100].sum() < 0.75


def test_patients_average_nine_distinct_codes(site_path):
    code_count, distinct_count = query_row(
        site_path,
        "avg(len(diagnoses || medications)), "
        "avg(list_unique(diagnoses) + list_unique(medications))",
    )
    assert 7 < code_count < 11
    assert distinct_count == code_count


@pytest.mark.parametrize(
    ("value", "condition", "minimum_ratio"),
    [
        ("list_contains(diagnoses, 'I10')::INT", "age >= 65", 2),
        ("list_contains(diagnoses, 'J44.9')::INT", "smoker", 2),
        ("list_contains(medications, 'A10BA02')::INT", "list_contains(diagnoses, 'E11.9')", 5),
        ("hba1c", "list_contains(diagnoses, 'E11.9')", 1.2),
        ("systolic_bp", "list_contains(diagnoses, 'I10')", 1.1),
        ("(insurance = 'medicare')::INT", "age >= 65", 3),
    ],
)
def test_columns_are_correlated(site_path, value, condition, minimum_ratio):
    exposed, unexposed = query_row(
        site_path, f"avg({value}) FILTER ({condition}), avg({value}) FILTER (NOT ({condition}))"
    )
    assert exposed > minimum_ratio * unexposed


def test_row_order_is_unrelated_to_the_columns(site_path):
    correlations = query_row(
        site_path, "corr(patient_id, age), corr(patient_id, zip3), corr(patient_id, len(diagnoses))"
    )
    assert max(map(abs, correlations)) < 0.01
