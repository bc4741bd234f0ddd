"""Times one site's load from Parquet and CSV, directly and through a query."""

import argparse
import tempfile
import time
from pathlib import Path

import duckdb

from stickystats.demo.synthetic import SCHEMA_PATH, write_site
from stickystats.ingest.load import load_snapshot, validate_sources
from stickystats.query.schema.columns import MAX_CATEGORY_VALUES
from stickystats.query.schema.model import load_schema, parse_schema
from stickystats.store.options import LoadOptions

CATEGORY_VALUES = [f"v{index}" for index in range(MAX_CATEGORY_VALUES)]


def write_sources(directory: Path, row_count: int) -> None:
    directory.mkdir(parents=True)
    write_site(directory / "export.parquet", 0, row_count, seed=1)
    duckdb.read_parquet(str(directory / "export.parquet")).project(
        "* REPLACE (array_to_string(diagnoses, '|') AS diagnoses, "
        "array_to_string(medications, '|') AS medications)"
    ).write_csv(str(directory / "export.csv"))
    (directory / "query.sql").write_text("FROM export")
    lines = [f"{index},{value.upper()}\n" for index, value in enumerate(CATEGORY_VALUES)]
    (directory / "category.csv").write_text("id,x\n" + "".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="created with the sources, unless it exists")
    parser.add_argument("--rows", type=int, default=4_000_000)
    arguments = parser.parse_args()
    directory = arguments.directory
    if not directory.exists():
        write_sources(directory, arguments.rows)
    schema = load_schema(SCHEMA_PATH)
    category_schema = parse_schema(
        f'dataset = "d"\nkey = "id"\n[columns.x]\ntype = "category"\nvalues = {CATEGORY_VALUES}'
    )
    query_options = LoadOptions(sql_file=directory / "query.sql")
    parquet, csv = [directory / "export.parquet"], [directory / "export.csv"]
    with tempfile.TemporaryDirectory(dir=directory) as output_directory:
        cases = {
            "build from Parquet": lambda: load_snapshot(schema, parquet, Path(output_directory)),
            "validate Parquet": lambda: validate_sources(schema, parquet),
            "validate CSV": lambda: validate_sources(schema, csv),
            "validate Parquet, --sql": lambda: validate_sources(schema, parquet, query_options),
            "validate CSV, --sql": lambda: validate_sources(schema, csv, query_options),
            "validate category": lambda: validate_sources(
                category_schema, [directory / "category.csv"]
            ),
        }
        for name, run_case in cases.items():
            start_s, start_cpu_s = time.perf_counter(), time.process_time()
            run_case()
            elapsed_s, cpu_s = time.perf_counter() - start_s, time.process_time() - start_cpu_s
            print(f"{name:24} {elapsed_s:6.2f} s, {cpu_s:6.2f} s of CPU time", flush=True)
