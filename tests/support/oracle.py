"""True values of a request at one site, computed by DuckDB, and checks of documents against them.

The inputs are the source Parquet, the schema's TOML text and the analyst's request JSON. Nothing
is imported from the product: DuckDB itself parses and evaluates `where`.

    oracle = Oracle(schema_text, "site-01.parquet")
    check_document(request, document, {"site-01": oracle})
"""

import math
import re
import tomllib
from collections.abc import Mapping, Sequence
from datetime import date
from decimal import Decimal
from itertools import pairwise
from pathlib import Path
from typing import Any

import duckdb
import numpy as np

# Upper bound on the probability that correct noise exceeds get_noise_bound in one value.
FALSE_ALARM_PROBABILITY = 1e-12

_STRING = r"'(?:[^']|'')*'"
# Matching string literals as well keeps the text "has_code(" inside one from being rewritten.
_STRING_OR_HAS_CODE = re.compile(
    rf"{_STRING}|has_code\s*\(\s*\"?(\w+)\"?((?:\s*,\s*{_STRING})+)\s*\)", re.IGNORECASE
)
_AGGREGATES = {
    "count": ["count(*)"],
    "histogram": ["count(*)"],
    "mean": ["sum({a})", "sum({b})"],
    "variance": ["sum(2 * {a} * {b})", "sum({a} * {a})", "sum({b} * {b})"],
}

Json = Mapping[str, Any]


def connect_database(
    path: Path | str = ":memory:", read_only: bool = False, thread_count: int = 1
) -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(path, read_only, config={"threads": thread_count})
    connection.execute("SET enable_progress_bar = false")
    return connection


def quote_string(text: object) -> str:
    return "'" + str(text).replace("'", "''") + "'"


def parse_columns(schema_text: str) -> dict[str, Json]:
    """Return the schema's column declarations by lower-case name."""
    columns = tomllib.loads(schema_text, parse_float=Decimal)["columns"]
    return {name.lower(): column | {"name": name} for name, column in columns.items()}


def convert_to_units(column: Json, value: object) -> int:
    """Return days since 1970 for a date, and `value` * 10**scale, rounded up, for a number."""
    if column["type"] == "date":
        return (date.fromisoformat(str(value)) - date(1970, 1, 1)).days
    return math.ceil(Decimal(str(value)).scaleb(column.get("scale", 0)))


def get_clamp_range(columns: Json, statistic: Json) -> tuple[int, int]:
    """Return (lower, upper) of a mean or a variance, in units."""
    column = columns[statistic["column"].lower()]
    return (
        convert_to_units(column, statistic.get("lower", column["min"])),
        convert_to_units(column, statistic.get("upper", column["max"])),
    )


def get_sorted_axes(columns: Json, statistic: Json) -> list[Json]:
    """Return the axes in document order: by declared column name, then the `cases` axis."""
    return sorted(
        statistic.get("by") or [],
        key=lambda axis: (1,) if "cases" in axis else (0, columns[axis["column"].lower()]["name"]),
    )


def count_axis_cells(columns: Json, axis: Json) -> int:
    if "cases" in axis:
        return len(axis["cases"]) + 1
    column = columns[axis["column"].lower()]
    null_cell_count = int(column.get("nullable", False))
    if "edges" in axis:
        return len(axis["edges"]) - 1 + null_cell_count
    return len(column.get("values", [False, True])) + null_cell_count


def get_value_shape(columns: Json, statistic: Json) -> tuple[int, int]:
    """Return (cell count, values per cell)."""
    cell_count = math.prod(count_axis_cells(columns, axis) for axis in statistic.get("by") or [])
    return cell_count, len(_AGGREGATES[statistic["kind"]])


class Oracle:
    """Evaluates statistics on one site's Parquet file or files, on one thread.

    Source values must lie in their declared domains, with no extra decimal places, surrounding
    spaces or empty codes.
    """

    def __init__(self, schema_text: str, source: Path | str | Sequence[Path | str]) -> None:
        self.columns = parse_columns(schema_text)
        self.connection = connect_database()
        self.connection.execute(f"CREATE VIEW source AS {self.build_source_query(source)}")

    def close(self) -> None:
        self.connection.close()

    def evaluate_request(self, request: Json) -> list[np.ndarray]:
        return [self.evaluate_statistic(statistic) for statistic in request["statistics"]]

    def evaluate_statistic(self, statistic: Json, table: str = "source") -> np.ndarray:
        """Return the true values as int64, with the shape of get_value_shape.

        With a = x - lower and b = upper - x, a cell of a mean is [Σa, Σb], and a cell of a
        variance is [Σ2ab, Σa², Σb²].
        """
        condition = f"({self.translate_where(statistic.get('where') or 'TRUE')})"
        aggregates = ", ".join(_AGGREGATES[statistic["kind"]])
        if "column" in statistic:
            lower, upper = get_clamp_range(self.columns, statistic)
            units = self._build_units_sql(statistic["column"])
            clamped = f"least(greatest({units}, {lower}), {upper})"
            aggregates = aggregates.format(a=f"({clamped} - ({lower}))", b=f"({upper} - {clamped})")
            condition += f' AND "{statistic["column"]}" IS NOT NULL'
        axes = get_sorted_axes(self.columns, statistic)
        cell = "0"
        for axis in axes:
            cell_count = count_axis_cells(self.columns, axis)
            cell = f"({cell} * {cell_count} + {self._build_axis_sql(axis)})"
        query = f"SELECT {cell}, {aggregates} FROM {table} WHERE {condition}"
        rows = self.connection.execute(query + (" GROUP BY 1" if axes else "")).fetchall()
        values = np.zeros(get_value_shape(self.columns, statistic), dtype=np.int64)
        for cell_index, *sums in rows:
            if cell_index is not None and sums[0] is not None:
                values[cell_index] = sums
        return values

    def translate_where(self, where: str) -> str:
        """Return `where` as DuckDB SQL. Only has_code calls are rewritten."""

        def translate_match(match: re.Match[str]) -> str:
            if match[1] is None:
                return match[0]
            name = match[1].lower()
            literals = [text[1:-1].replace("''", "'") for text in re.findall(_STRING, match[2])]
            patterns = [self._normalize_pattern(name, literal) for literal in literals]
            codes = [pattern for pattern in patterns if not pattern.endswith("*")]
            prefixes = [pattern[:-1] for pattern in patterns if pattern.endswith("*")]
            return f"({self.build_has_code_sql(name, codes, prefixes)})"

        return _STRING_OR_HAS_CODE.sub(translate_match, where)

    def build_has_code_sql(self, name: str, codes: list[str], prefixes: list[str]) -> str:
        # One regular expression is 9 times faster than an IN list of 2,000 codes in a lambda.
        alternatives = [*map(re.escape, codes), *(f"{re.escape(text)}.*" for text in prefixes)]
        matches = f"regexp_full_match(code, {quote_string('|'.join(alternatives))}, 's')"
        return f'coalesce(len(list_filter("{name}", lambda code: {matches})), 0) > 0'

    def build_source_query(self, source: Path | str | Sequence[Path | str]) -> str:
        """Return a query for the source's rows, with declared types and normalized codes."""
        paths = [source] if isinstance(source, Path | str) else source
        expressions = []
        for name, column in self.columns.items():
            expression = f'"{name}"'
            if column["type"] == "decimal":
                expression += f"::DECIMAL(18, {column['scale']})"
            elif column["type"] == "codes":
                code = "upper(code)" if column.get("ignore_case") else "code"
                for character in column.get("ignore_characters", ""):
                    code = f"replace({code}, {quote_string(character)}, '')"
                expression += "::VARCHAR[]"
                if code != "code":
                    expression = f"list_transform({expression}, lambda code: {code})"
            expressions.append(f'{expression} AS "{name}"')
        files = ", ".join(map(quote_string, paths))
        return f"SELECT {', '.join(expressions)} FROM read_parquet([{files}])"

    def _normalize_pattern(self, name: str, pattern: str) -> str:
        column = self.columns[name]
        pattern = pattern.strip().upper() if column.get("ignore_case") else pattern.strip()
        return pattern.translate(str.maketrans("", "", column.get("ignore_characters", "")))

    def _build_units_sql(self, name: str) -> str:
        column = self.columns[name.lower()]
        if column["type"] == "date":
            return f"(\"{name}\" - DATE '1970-01-01')"
        if column["type"] == "decimal":
            return f'("{name}" * {10 ** column["scale"]})::BIGINT'
        return f'"{name}"::BIGINT'

    def _build_axis_sql(self, axis: Json) -> str:
        """Return an expression for a row's index on `axis`: NULL if it is outside the edges."""
        last_index = count_axis_cells(self.columns, axis) - 1
        if "cases" in axis:
            branches = _build_branches([self.translate_where(case) for case in axis["cases"]])
            return f"CASE {branches} ELSE {last_index} END"
        name = axis["column"].lower()
        column = self.columns[name]
        if "edges" in axis:
            edges = [convert_to_units(column, edge) for edge in axis["edges"]]
            branches = _build_edge_branches(self._build_units_sql(name), edges)
        else:
            values = map(quote_string, column.get("values", ["false", "true"]))
            branches = _build_branches([f'"{name}" = {value}' for value in values])
        return f'CASE WHEN "{name}" IS NULL THEN {last_index} {branches} END'


def _build_branches(conditions: list[str]) -> str:
    return " ".join(f"WHEN ({text}) THEN {index}" for index, text in enumerate(conditions))


def _build_edge_branches(units: str, edges: list[int]) -> str:
    outside = f"WHEN {units} < {edges[0]} OR {units} >= {edges[-1]} THEN NULL"
    widths = {high - low for low, high in pairwise(edges)}
    if len(widths) == 1 and 0 not in widths:
        return f"{outside} ELSE ({units} - ({edges[0]})) // {widths.pop()}"
    return f"{outside} {_build_branches([f'{units} < {edge}' for edge in edges[1:]])}"


def get_sensitivity(columns: Json, statistic: Json) -> int:
    if "column" not in statistic:
        return 1
    lower, upper = get_clamp_range(columns, statistic)
    return (upper - lower) ** (2 if statistic["kind"] == "variance" else 1)


def get_noise_bound(columns: Json, statistic: Json) -> float:
    """Return the magnitude that one value's noise exceeds with at most FALSE_ALARM_PROBABILITY."""
    sensitivity = get_sensitivity(columns, statistic)
    log_odds = math.log(2 / FALSE_ALARM_PROBABILITY)
    if "epsilon" in statistic:
        return sensitivity * log_odds / float(statistic["epsilon"])
    return sensitivity * math.sqrt(log_odds / float(statistic["rho"]))


def get_noise_variance(columns: Json, statistic: Json) -> float:
    """Return the variance of one value's noise. For rho, it is accurate where sigma >= 1."""
    sensitivity = get_sensitivity(columns, statistic)
    if "epsilon" in statistic:
        rate = float(statistic["epsilon"]) / sensitivity
        return 2 * math.exp(-rate) / math.expm1(-rate) ** 2
    return sensitivity**2 / (2 * float(statistic["rho"]))


def get_site_values(result: Json, site_name: str) -> np.ndarray:
    """Return a site's noisy integers from one entry of a document's `statistics`."""
    entry = result["sites"][site_name]
    values = np.array(entry["sums"]) if "sums" in entry else np.array(entry["values"])[:, None]
    assert values.dtype == np.int64, f"{site_name}: expected integers, got dtype {values.dtype}"
    return values


def check_values(
    columns: Json, statistic: Json, noisy_values: np.ndarray, true_values: np.ndarray, label: str
) -> np.ndarray:
    """Return the noise. Raise AssertionError, naming `label`, if it exceeds get_noise_bound."""
    assert noisy_values.shape == true_values.shape, (
        f"{label}: expected shape {true_values.shape}, got {noisy_values.shape}"
    )
    noise = noisy_values - true_values
    bound = get_noise_bound(columns, statistic)
    cell_index = int(np.abs(noise).max(axis=1).argmax())
    assert np.abs(noise).max() <= bound, (
        f"{label}, cell {cell_index}: noisy values {noisy_values[cell_index].tolist()} differ "
        f"from true values {true_values[cell_index].tolist()} by more than {bound:.1f}"
    )
    return noise


def check_document(request: Json, document: Json, oracles: Mapping[str, Oracle]) -> None:
    """Raise AssertionError unless each site in `oracles` is within the noise bound everywhere."""
    assert oracles, "expected at least one site in oracles"
    pairs = zip(request["statistics"], document["statistics"], strict=True)
    for statistic_index, (statistic, result) in enumerate(pairs):
        for site_name, oracle in oracles.items():
            check_values(
                oracle.columns,
                statistic,
                get_site_values(result, site_name),
                oracle.evaluate_statistic(statistic),
                f"statistic {statistic_index} at {site_name}",
            )
