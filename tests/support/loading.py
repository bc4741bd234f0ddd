"""Small schemas and sources for the tests of loading and scanning."""

import datetime
import json
import tempfile
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stickystats.ingest.fingerprint import compute_fingerprint
from stickystats.ingest.load import validate_sources
from stickystats.ingest.readers import open_sources
from stickystats.ingest.table import KEY_COLUMN, build_table
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError, LoadOptions, ignore_progress

SCHEMA_TEXT = """
dataset = "patients"
key = "patient_id"
[columns]
age = { type = "integer", min = 0, max = 120 }
sex = { type = "category", values = ["female", "male", "other"], nullable = true }
smoker = { type = "boolean", nullable = true }
last_visit = { type = "date", min = 2000-01-01, max = 2030-12-31 }
bmi = { type = "decimal", scale = 1, min = 10.0, max = 80.0, nullable = true }
diagnoses = { type = "codes", ignore_characters = ".", ignore_case = true }
"""
SCHEMA = parse_schema(SCHEMA_TEXT)
CLEAN_CSV = """\
patient_id,age,sex,smoker,last_visit,bmi,diagnoses
1,34,female,true,2024-01-31,22.5,E11.9|I10
2,71,male,false,2019-03-04,,
3,0,,,2000-01-01,80.0,N18.4
"""


def create_schema(declaration):
    """Return a schema with the key `id` and one column `x`."""
    return parse_schema(f'dataset = "d"\nkey = "id"\n[columns]\nx = {{ {declaration} }}')


def get_days(text):
    return (datetime.date.fromisoformat(text) - datetime.date(1970, 1, 1)).days


def write_csv(directory, text, name="source.csv", encoding="utf-8"):
    path = directory / name
    path.write_bytes(text.encode(encoding))
    return path


def write_parquet(directory, columns, name="source.parquet", **arguments):
    path = directory / name
    pq.write_table(pa.table(columns), path, **arguments)
    return path


def load_both_ways(load, path, **options):
    """Return or raise what `load(options)` does directly, after comparing that with `--sql`."""
    sql_file = path.with_name("identity.sql")
    sql_file.write_text(f"FROM '{path}'")
    query_options = LoadOptions(sql_file=sql_file, **options)
    try:
        result = load(LoadOptions(**options))
    except LoadError:
        with pytest.raises(LoadError):
            load(query_options)
        raise
    try:
        assert load(query_options) == result
    except LoadError as error:
        pytest.fail(f"only --sql refuses the file: {error}")
    return result


def validate_csv(directory, text, schema=SCHEMA, **options):
    path = write_csv(directory, text, encoding=options.get("encoding", "utf-8"))
    return load_both_ways(partial(validate_sources, schema, [path]), path, **options)


def load_column(directory, declaration, values, **options):
    """Load `values`, a list of CSV fields or an Arrow array, and return their units or codes."""
    if isinstance(values, list):
        lines = [f'{index},"{value}"\n' for index, value in enumerate(values)]
        path = write_csv(directory, "id,x\n" + "".join(lines))
    else:
        path = write_parquet(directory, {"id": range(len(values)), "x": values})
    return load_rows(path, declaration, **options)


def load_rows(path, declaration, **options):
    """Return the units or codes of column `x`, in the order of the integer key `id`."""
    return load_both_ways(partial(read_values, path, create_schema(declaration)), path, **options)


def read_values(path, schema, options):
    directory = Path(tempfile.mkdtemp(dir=path.parent))
    with open_sources([path], schema, options, directory) as (sources, _):
        table = build_table(schema, sources, directory, options, ignore_progress)
    compute_fingerprint(table, 1, ignore_progress)  # Raises for any problem.
    (run,), (column,) = table.runs, schema.columns
    if column.type == "codes":
        codes = [table.vocabularies["x"][code_id] for code_id in run.code_ids["x"]]
        results = [[codes[code_id] for code_id in ids] for ids in run.batch["x"].to_pylist()]
    else:
        units = [ordinal + column.minimum for ordinal in run.batch["x"].to_pylist()]
        results = [None if value > column.maximum else value for value in units]
    keys = map(int, run.batch[KEY_COLUMN].to_pylist())
    return [result for _, result in sorted(zip(keys, results, strict=True))]


def create_statistics(schema, *statistics):
    """Return the canonical forms of statistics as an analyst writes them, without a cost."""
    body = {"dataset": schema.dataset, "statistics": [s | {"rho": "1"} for s in statistics]}
    return canonicalize_request(decode_request(json.dumps(body).encode()), schema)
