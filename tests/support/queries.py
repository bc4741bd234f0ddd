"""Exports, input declarations and queries for the tests of `--sql`."""

from stickystats.store.options import LoadOptions
from tests.support.loading import create_schema, read_values, write_csv, write_parquet

IDENTIFIER = 'type = "identifier"'
IGNORED = 'type = "ignored"'
TEXT = 'type = "text", nullable = true'
BOOLEAN = 'type = "boolean", nullable = true'
INTEGER = 'type = "integer", min = -500, max = 500, nullable = true'
DECIMAL = 'type = "decimal", scale = 1, min = -500, max = 500, nullable = true'
DATE = 'type = "date", min = 1930-01-01, max = 2029-12-31, nullable = true'
TIMESTAMP = 'type = "timestamp", nullable = true'
SEX = 'type = "category", values = ["Female", "Male"], nullable = true'
ICD_10 = 'type = "code", system = "icd10", nullable = true'


def format_table(name, /, **declarations):
    lines = [f'"{column}" = {{ {fields} }}\n' for column, fields in declarations.items()]
    return f'["{name}"]\n{"".join(lines)}'


def write_export(directory, files):
    """Write CSV text or Parquet columns, by their paths below `export`, and return that."""
    export_directory = directory / "export"
    for name, content in files.items():
        (export_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (write_csv if isinstance(content, str) else write_parquet)(export_directory, content, name)
    return export_directory


def load_query(directory, sql, files, inputs=None, result=INTEGER, **options):
    """Return the units or codes of the query's column `x`, which `result` declares."""
    options = LoadOptions(
        sql_file=write_csv(directory, sql, "query.sql"),
        inputs_file=inputs and write_csv(directory, inputs, "inputs.toml"),
        **options,
    )
    return read_values(write_export(directory, files), create_schema(result), options)


def create_files(values):
    """Return a table `t` whose column `v` has `values`: CSV fields or an Arrow array."""
    if isinstance(values, list):
        return {"t.csv": "id;v\n" + "".join(f"{key};{text}\n" for key, text in enumerate(values))}
    return {"t.parquet": {"id": range(len(values)), "v": values}}


def evaluate_expression(directory, expression, declaration, values, result=INTEGER, **options):
    """Return `expression` for each of `values`, which are in a column `v` with `declaration`."""
    inputs = format_table("t", id=IDENTIFIER, v=declaration)
    sql = f"SELECT id, {expression} AS x FROM t"
    return load_query(directory, sql, create_files(values), inputs, result, **options)
