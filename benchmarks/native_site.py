"""A site in a native DuckDB table with its codes in sorted side tables.

It is the baseline's storage.
"""

import json
import re
from bisect import bisect_left, bisect_right
from functools import cache
from pathlib import Path

import numpy as np

from benchmarks.sources import Source
from stickystats.demo.synthetic import SCHEMA_PATH
from tests.support.oracle import Json, Oracle, connect_database, parse_columns, quote_string

SCHEMA_TEXT = SCHEMA_PATH.read_text()
COLUMNS = parse_columns(SCHEMA_TEXT)
_CODE_COLUMNS = [name for name, column in COLUMNS.items() if column["type"] == "codes"]
# Up to this many ranges of code ids are separate scans that zone maps prune; more are one join.
_MAX_RANGE_SCAN_COUNT = 16


def ensure_database(source: Source, directory: Path, thread_count: int) -> Path:
    """Return the path of the DuckDB file of `source`, and build it if it is absent."""
    path = directory / f"{source.snapshot}.duckdb"
    if path.exists():
        return path
    parquet = f"read_parquet({quote_string(source.ensure_file(directory))}, file_row_number = true)"
    partial_path = directory / f"{source.snapshot}-partial.duckdb"
    partial_path.unlink(missing_ok=True)
    expressions = [
        f"{name}::ENUM({', '.join(map(quote_string, column['values']))}) AS {name}"
        if column["type"] == "category"
        else name
        for name, column in COLUMNS.items()
        if name not in _CODE_COLUMNS
    ]
    row_id = "file_row_number::INTEGER AS row_id"
    with connect_database(partial_path, thread_count=thread_count) as connection:
        connection.execute(
            f"CREATE TABLE source AS SELECT {row_id}, {', '.join(expressions)} FROM {parquet}"
        )
        for name in _CODE_COLUMNS:
            pairs = f"(SELECT {row_id}, unnest({name}) AS code FROM {parquet})"
            connection.execute(f"""
                CREATE TABLE {name}_vocabulary AS
                SELECT code, (row_number() OVER (ORDER BY code) - 1)::SMALLINT AS code_id
                FROM (SELECT DISTINCT code FROM {pairs});
                CREATE TABLE {name}_rows AS
                SELECT code_id, row_id FROM {pairs} JOIN {name}_vocabulary USING (code)
                ORDER BY code_id, row_id
            """)
    partial_path.rename(path)
    return path


class NativeSite(Oracle):
    """An Oracle over a file from ensure_database, on one thread."""

    def __init__(self, path: Path) -> None:
        self.columns = COLUMNS
        self.connection = connect_database(path, read_only=True)
        self._vocabularies = {}
        for name in _CODE_COLUMNS:
            rows = self.connection.execute(f"SELECT code FROM {name}_vocabulary ORDER BY code_id")
            self._vocabularies[name] = [code for (code,) in rows.fetchall()]

    def load_into_memory(self) -> None:
        for table in ["source", *(f"{name}_rows" for name in _CODE_COLUMNS)]:
            self.connection.execute(f"SELECT bit_xor(hash(COLUMNS(*))) FROM {table}").fetchall()

    def build_has_code_sql(self, name: str, codes: list[str], prefixes: list[str]) -> str:
        vocabulary = self._vocabularies[name]
        bounds = [(code, code) for code in codes] + [(text, text + "\x7f") for text in prefixes]
        code_ids = {
            code_id
            for low, high in bounds
            for code_id in range(bisect_left(vocabulary, low), bisect_right(vocabulary, high))
        }
        if not code_ids:
            return "FALSE"
        starts = sorted(code_id for code_id in code_ids if code_id - 1 not in code_ids)
        ends = sorted(code_id for code_id in code_ids if code_id + 1 not in code_ids)
        if len(starts) <= _MAX_RANGE_SCAN_COUNT:
            filters = [f"BETWEEN {low} AND {high}" for low, high in zip(starts, ends, strict=True)]
        else:
            filters = [f"IN (SELECT unnest({sorted(code_ids)}::SMALLINT[]))"]
        scans = [f"SELECT row_id FROM {name}_rows WHERE code_id {text}" for text in filters]
        return f"row_id IN ({' UNION ALL '.join(scans)})"


@cache
def open_site(path: Path) -> Oracle:
    """Return this process's evaluator for a Parquet file."""
    return Oracle(SCHEMA_TEXT, path)


def evaluate_release(site: Oracle, request: Json) -> list[np.ndarray]:
    """Return the true values, and evaluate a cohort that all statistics share only once.

    Every `where` in `request` must be a conjunction, as those of benchmarks.traffic are.
    """
    statistics = request["statistics"]
    cohort = statistics[0]["where"]
    prefix = f"{cohort} AND "
    wheres = [f"{statistic['where']} AND TRUE" for statistic in statistics]
    if len(statistics) == 1 or not all(where.startswith(prefix) for where in wheres):
        return site.evaluate_request(request)
    residuals = [
        {**statistic, "where": where.removeprefix(prefix)}
        for statistic, where in zip(statistics, wheres, strict=True)
    ]
    names = COLUMNS.keys() & set(re.findall(r"\w+", json.dumps(residuals)))
    if isinstance(site, NativeSite):
        names = {"row_id" if name in _CODE_COLUMNS else name for name in names}
    site.connection.execute(
        f"CREATE OR REPLACE TEMPORARY TABLE cohort AS SELECT {', '.join(sorted(names)) or 1} "
        f"FROM source WHERE {site.translate_where(cohort)}"
    )
    return [site.evaluate_statistic(statistic, "cohort") for statistic in residuals]
