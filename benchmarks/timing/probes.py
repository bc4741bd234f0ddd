"""Pairs of trials that differ in one patient, the target, with as much work as the limits allow.

In most pairs the store is the same, and one request matches the target while its twin matches
nobody. Where one row could change how a store is built, the request is the same, and only one of
two stores has the target.
"""

import random
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

DATASETS = ("left", "right")
ROW_COUNT = 200_000
MAX_OBSERVED_DELAY_S = 0.6
# In version 0.3.0, a code with one more row than this has a bitmap.
THRESHOLD_ROW_COUNT = 2659
# No other row has any of these values, or a code that starts with V.
TARGET = {
    "id": ROW_COUNT,
    "ward": 21,
    "day": 5001,
    "pressure": 501,
    "level": 451,
    "score": 3,
    "flag_a": None,
    "flag_b": True,
    "codes": [f"V{index:03}" for index in range(200)],
}
# By default, a row may have 2,000 codes of 32 bytes, and 250 of them may be in no other row.
_OWN_CODES = [f"V{index:03}".ljust(32, "A") for index in range(250)]
_SHARED_CODES = [f"{letter}S{index:04}".ljust(32, "A") for letter in "VW" for index in range(1750)]
LIMIT_CODES = _OWN_CODES + _SHARED_CODES[:1750]
_PREFIXES = [f"C{index:02}*" for index in range(100)]
_EVENT_TABLE = """[events.labs]
start = { type = "date", min = 1970-01-01, max = 2149-01-01 }
code = { type = "code", pattern = "[A-Z]" }
value = { type = "integer", min = 0, max = 65535 }
"""


class Probe(NamedTuple):
    with_target: list[dict]
    without_target: list[dict]
    target_fields: dict | None = (
        None  # If set, `without_target` runs on a store that lacks the row.
    )
    concurrent: tuple[dict, ...] = ({"kind": "count", "where": "pressure > 99"},)
    is_light: bool = False
    rho_prefix: str = "0.001"
    # If set, the trials of a pair are equal, and are told apart by the magnitude of their noise.
    is_ordered_by_noise: bool = False
    codes_per_row: int = 1
    row_count: int = ROW_COUNT  # Without the target.
    has_distinct_codes: bool = False
    has_limit_codes: bool = False
    output: str = "sites"
    has_events: bool = False
    # If set, the site has this many cores and cuts each delay short at MAX_OBSERVED_DELAY_S. Only
    # the concurrent request is timed, which starts just after the event request's padding does.
    observed_core_count: int = 0


def format_schema(dataset: str, has_events: bool = False) -> str:
    return f"""
dataset = "{dataset}"
key = "id"
[columns]
ward = {{ type = "integer", min = 0, max = 60 }}
day = {{ type = "integer", min = 0, max = 16000 }}
pressure = {{ type = "integer", min = 0, max = 1023 }}
level = {{ type = "integer", min = 0, max = 30000 }}
score = {{ type = "integer", min = 0, max = 8191 }}
flag_a = {{ type = "boolean", nullable = true }}
flag_b = {{ type = "boolean", nullable = true }}
codes = {{ type = "codes", pattern = "[^.]+" }}
{_EVENT_TABLE * has_events}"""


def write_events(path: Path) -> None:
    """The target has `max_events` events of code V, and the other rows 20 of code C on average."""
    generator, counts = np.random.default_rng(1), (65_535, 20 * ROW_COUNT)
    days = generator.integers(0, 65_000, sum(counts), np.int32)
    columns = {
        "id": np.r_[
            np.full(counts[0], TARGET["id"]), generator.integers(ROW_COUNT, size=counts[1])
        ],
        "start": pa.array(days, pa.date32()),
        "code": np.repeat(["V", "C"], counts),
        "value": generator.integers(0, 65_000, sum(counts)),
    }
    pq.write_table(pa.table(columns), path)


def write_rows(
    path: Path,
    target: dict | None,
    codes_per_row: int = 1,
    row_count: int = ROW_COUNT,
    has_distinct_codes: bool = False,
    has_limit_codes: bool = False,
) -> None:
    """`target` is the last row, so that it changes no other row's index."""
    generator = np.random.default_rng(1)
    vocabulary = np.array([f"C{index:03}" for index in range(1000)], object)
    codes = generator.choice(vocabulary, (ROW_COUNT, codes_per_row)).tolist()
    for row_codes in codes[:THRESHOLD_ROW_COUNT]:
        row_codes.append("T")
    if has_limit_codes:
        target = target and target | {"codes": LIMIT_CODES}
        for row_codes, code in zip(codes, 2 * _SHARED_CODES, strict=False):
            row_codes.append(code)
    if has_distinct_codes:
        codes = [[f"{index:06}"] for index in range(ROW_COUNT)]
    table = pa.table(
        {
            "id": np.arange(ROW_COUNT),
            "ward": generator.choice(np.setdiff1d(range(48), [21, 25]), ROW_COUNT),
            "day": 2 * generator.integers(0, 5000, ROW_COUNT),
            "pressure": 2 * generator.integers(0, 512, ROW_COUNT),
            "level": generator.integers(0, 101, ROW_COUNT),
            "score": generator.integers(0, 3, ROW_COUNT),
            "flag_a": generator.random(ROW_COUNT) < 0.5,
            "flag_b": generator.random(ROW_COUNT) < 0.5,
            "codes": codes,
        }
    )
    if row_count > ROW_COUNT:
        repeated_rows = table[2 * len(_SHARED_CODES) :]
        table = pa.concat_tables([table] + [repeated_rows] * (row_count // len(repeated_rows)))
        table = table.set_column(0, "id", pa.array(TARGET["id"] + 1 + np.arange(len(table))))
    target_rows = pa.Table.from_pylist([target] if target else [], table.schema)
    pq.write_table(pa.concat_tables([table[:row_count], target_rows]), path)


def _create_histograms(where: str, create_case, count: int) -> list[dict]:
    source = random.Random(1)
    return [
        {"kind": "histogram", "where": where, "by": [{"cases": cases}]}
        for cases in ([create_case(source) for _ in range(256)] for _ in range(count))
    ]


def _format_has_code(source: random.Random, patterns: list[str], count: int = 10) -> str:
    """The last code, which no row has, makes the condition unique."""
    sampled = [*source.sample(patterns, count), f"X{source.randrange(10**6):06}"]
    return f"has_code(codes,{','.join(map(repr, sampled))})"


def _create_code_work(where: str, patterns: list[str] = _PREFIXES) -> list[dict]:
    count = min(10, len(patterns))
    return _create_histograms(where, lambda source: _format_has_code(source, patterns, count), 2)


def _create_value_work(where: str, column: str, values: range, count: int = 2) -> list[dict]:
    def create_case(source: random.Random) -> str:
        return f"{column} IN ({','.join(map(str, source.sample(values, count)))})"

    return _create_histograms(where, create_case, 4)


def _create_variances(where: str) -> list[dict]:
    by = [{"column": "pressure", "edges": list(range(482, 503))}]
    variance = {"kind": "variance", "column": "day", "where": where, "by": by, "lower": 0}
    return [variance | {"upper": 16_000 - index} for index in range(45)]


def _create_single_cell_means(first_edge: int) -> list[dict]:
    """Every row but the target is outside the edges, so all their additions go to one address."""
    by = [{"column": "level", "edges": list(range(first_edge, first_edge + 100))}]
    mean = {"kind": "mean", "column": "day", "by": by, "lower": 0}
    return [mean | {"upper": 16_000 - index} for index in range(45)]


def _create_large_histograms(where: str) -> list[dict]:
    axes = [{"column": "pressure", "edges": list(range(low, low + 401))} for low in range(200, 250)]
    return [{"kind": "histogram", "where": where, "by": [axis]} for axis in axes]


def _create_light_work(where: str) -> list[dict]:
    source = random.Random(1)
    wheres = [f"{where} AND {_format_has_code(source, _PREFIXES, 80)}" for _ in range(8)]
    return [{"kind": "count", "where": where} for where in wheres]


def _create_code_count(patterns: list[str]) -> list[dict]:
    return [{"kind": "count", "where": f"has_code(codes,{','.join(map(repr, patterns))})"}]


def _create_pooled_work(where: str) -> list[dict]:
    """Counts have masks of 64 bits, and sums of 128."""
    return _create_large_histograms(where)[:25] + _create_variances(where)[:25]


def _create_event_count(code: str) -> list[dict]:
    where = f"exists(labs a WHERE has_code(a.code, '{code}') AND a.value > 9)"
    return [{"kind": "count", "where": where}]


def _create_event_work(code: str) -> list[dict]:
    """A distinct count with bounds on both dates is the costliest criterion."""
    window = (
        f"((labs c WHERE has_code(c.code, '{code}')) d UNTIL d.start + d.value) b WHERE b.start "
        "BETWEEN a.start - a.value AND a.start + a.value "
        "AND b.end BETWEEN a.start AND a.start + 9000"
    )
    where = (
        f"exists(labs a WHERE has_code(a.code, '{code}') AND count_distinct(({window}).value) > 9)"
    )
    return [{"kind": "count", "where": where}]


def _pair_observers(concurrent: list[dict], core_count: int = 1) -> Probe:
    """With the target, `concurrent` can run beside its scan, and without it beside padding."""
    options = {
        "concurrent": tuple(concurrent),
        "has_events": True,
        "observed_core_count": core_count,
    }
    return _pair_requests(_create_event_work, "V", "W", **options)


def _pair_requests(create_work, with_target, without_target, **options) -> Probe:
    return Probe(create_work(with_target), create_work(without_target), **options)


def _pair_cohorts(with_target: str, without_target: str, **options) -> Probe:
    """Few conditions with many postings each, since the time to parse conditions varies widely."""
    requests = [_create_code_work(where) for where in (with_target, without_target)]
    return Probe(*requests, codes_per_row=24, **options)


def _pair_prefixes(row_count: int) -> Probe:
    """Most prefixes read other cache lines of the target's codes. The last reads its postings."""
    suffixes = [*[f"{index:03}*" for index in range(0, len(_OWN_CODES), 8)], "S*"]
    requests = [_create_code_count([letter + suffix for suffix in suffixes]) for letter in "VW"]
    return Probe(*requests, is_light=True, has_limit_codes=True, row_count=row_count)


def _pair_stores(statistics: list[dict], row_count: int = ROW_COUNT, **target_fields) -> Probe:
    return Probe(statistics, statistics, target_fields, row_count=row_count)


def create_probes() -> dict[str, Probe]:
    by_pressure, by_ward = ("pressure = 501", "pressure = 505"), ("ward = 21", "ward = 25")
    target_codes = TARGET["codes"][::2]
    absent_codes = [code.replace("V", "W") for code in target_codes]
    empty_count = [{"kind": "count", "where": "pressure = 505"}]
    # In a binary search of the ids, these codes' ranges start and stop in different subtrees.
    aligned_count = _create_code_count([f"{index:06}" for index in range(255, ROW_COUNT, 256)])
    return {
        "blocks": _pair_cohorts(*by_pressure),
        "lines": _pair_requests(
            lambda where: _create_value_work(f"{where} OR day = 0", "score", range(3), 1),
            *by_pressure,
        ),
        "segments": _pair_cohorts(*by_ward),
        "sort_index": _pair_cohorts("day = 5001", "day = 5005"),
        "maximum": _pair_cohorts("level >= 451", "level >= 455"),
        "nulls": _pair_cohorts("flag_a IS NULL", "flag_b IS NULL"),
        "aggregation": _pair_requests(_create_variances, *by_pressure),
        # All edges exceed 256: a request with smaller integers is faster on any store.
        "scatter": _pair_requests(_create_single_cell_means, 406, 662),
        "postings": _pair_requests(lambda item: _create_code_work("TRUE", item), ["V*"], ["W*"]),
        "vocabulary": _pair_requests(
            lambda codes: _create_code_work("TRUE", codes), target_codes, absent_codes
        ),
        "split_scans": _pair_requests(
            _create_code_work,
            *by_pressure,
            concurrent=tuple(_create_code_work("TRUE", ["W*"])),
            codes_per_row=24,
        ),
        # Without noise, every value is 0 unless the target matches.
        "compression": _pair_requests(_create_large_histograms, *by_pressure, rho_prefix="100.0"),
        "shared_pass": _pair_requests(_create_light_work, *by_ward, is_light=True),
        "pooled_masks": _pair_requests(
            _create_pooled_work, *by_pressure, rho_prefix="100.0", output="pooled"
        ),
        "own_codes": _pair_requests(
            _create_code_count, ["V*"], ["W*"], is_light=True, has_limit_codes=True
        ),
        "own_prefixes": _pair_prefixes(ROW_COUNT),
        # The codes that only the target has also have entries in every block's directory.
        "directory": _pair_prefixes(11_000_000),
        "sampler": Probe(empty_count, empty_count, is_light=True, is_ordered_by_noise=True),
        "events": _pair_requests(_create_event_count, "V", "W", has_events=True),
        "event_slot": _pair_observers(_create_event_count("C")),
        "event_heavy": _pair_observers(_create_variances("TRUE")),
        "event_light": _pair_observers(empty_count),
        "event_spare": _pair_observers(empty_count, core_count=4),
        "event_core": _pair_observers(_create_variances("TRUE"), core_count=2),
        "bit_width": _pair_stores(_create_value_work("TRUE", "score", range(3), 1), score=8191),
        "code_bitmap": _pair_stores(_create_code_work("TRUE", ["T"]), codes=["T"]),
        "code_exists": _pair_stores(_create_code_work("TRUE", target_codes)),
        # The target's one code sorts first, so it shifts every other code's id and text.
        "shifted_ids": Probe(
            aligned_count, aligned_count, {"codes": ["00"]}, is_light=True, has_distinct_codes=True
        ),
        "sort_column": _pair_stores(_create_value_work("TRUE", "day", range(9999)), level=30_000),
        "clustering": _pair_stores(_create_value_work("TRUE", "ward", range(48), 3), ward=60),
        # Without the target, the rows fill exactly three blocks.
        "last_block": _pair_stores(_create_variances("TRUE"), row_count=3 * 65_536),
        # The target sorts first, and the work is just below the limit for the use of zones.
        "zones": _pair_stores(_create_variances("ward < 8 OR day > 8191")[:3], ward=0, day=0),
    }
