"""Compares sites' noisy values with their true values, through files that can be sent elsewhere."""

import math
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.checks.array_oracle import evaluate_requests
from benchmarks.native_site import COLUMNS
from benchmarks.report import Report
from benchmarks.sources import Source
from benchmarks.workers import CORE_COUNT, create_pool
from tests.support import oracle
from tests.support.oracle import Json

_REQUESTS_NAME = "requests.msgpack"
# A cap per statistic keeps large histograms from dominating the estimates of the noise.
_MAX_NOISE_SAMPLE_COUNT = 100
# Upper bound on the variance of noise**2 / variance, for the mechanisms and scales in use.
_SQUARED_NOISE_VARIANCE = 6
_NOISE_TOLERANCE_SIGMAS = 7
_MAX_FAILURES_PER_TASK = 10


class SiteValues(msgspec.Struct):
    site_name: str
    request_indexes: list[int]
    value_counts: list[int]
    values: bytes  # Of those requests, concatenated, as int64 in a Zstandard frame.


@dataclass
class ValueCheck:
    failures: list[str] = field(default_factory=list)
    value_count: int = 0
    # By mechanism and kind: the count, sum and sum of squares of noise over its expected sigma.
    moments: dict[str, np.ndarray] = field(
        default_factory=lambda: defaultdict(partial(np.zeros, 3))
    )

    def add_release(self, request: Json, values: np.ndarray, true_values: np.ndarray) -> None:
        """Raise AssertionError if a value is outside the noise bound."""
        start = 0
        for index, statistic in enumerate(request["statistics"]):
            shape = oracle.get_value_shape(COLUMNS, statistic)
            end = start + math.prod(shape)
            pair = (array[start:end].reshape(shape) for array in (values, true_values))
            noise = oracle.check_values(COLUMNS, statistic, *pair, f"statistic {index}")
            mechanism = "laplace" if "epsilon" in statistic else "gaussian"
            group = f"{mechanism}_{'sum' if 'column' in statistic else 'count'}"
            sigma = math.sqrt(oracle.get_noise_variance(COLUMNS, statistic))
            sample = noise.flat[:_MAX_NOISE_SAMPLE_COUNT] / sigma
            self.moments[group] += (len(sample), sample.sum(), sample @ sample)
            self.value_count += noise.size
            start = end


def write_values(
    directory: Path,
    requests: Sequence[tuple[str, bytes]],
    values: dict[tuple[str, Source], dict[int, np.ndarray]],
) -> None:
    """`requests` are release ids and bodies. `values` are by site and source, then by request."""

    def write_site(site_name: str, source: Source) -> None:
        arrays = values[site_name, source]
        frame = zstandard.compress(np.concatenate(list(arrays.values()), dtype=np.int64), 1)
        record = SiteValues(site_name, list(arrays), list(map(len, arrays.values())), frame)
        (directory / f"{source.snapshot}.values").write_bytes(msgspec.msgpack.encode(record))

    (directory / _REQUESTS_NAME).write_bytes(msgspec.msgpack.encode(requests))
    with ThreadPoolExecutor(CORE_COUNT) as pool:
        list(pool.map(lambda key: write_site(*key), values))


def _read_site(path: Path) -> SiteValues:
    return msgspec.msgpack.decode(path.read_bytes(), type=SiteValues)


def _check_part(path: Path, part: slice) -> ValueCheck:
    record, check = _read_site(path), ValueCheck()
    all_requests = msgspec.msgpack.decode(path.with_name(_REQUESTS_NAME).read_bytes())
    release_ids, bodies = zip(*(all_requests[i] for i in record.request_indexes[part]), strict=True)
    requests = list(map(msgspec.json.decode, bodies))
    all_values = np.frombuffer(zstandard.decompress(record.values), np.int64)
    values = np.split(all_values, np.cumsum(record.value_counts))[:-1][part]
    true_values = evaluate_requests(Source.parse_snapshot(path.stem), requests)
    for release_id, request, *pair in zip(release_ids, requests, values, true_values, strict=True):
        try:
            check.add_release(request, *pair)
        except AssertionError as error:
            label = f"release {release_id} at {record.site_name}"
            check.failures.append(f"{label}, {error}; request {str(request)[:300]}")
    del check.failures[_MAX_FAILURES_PER_TASK:]
    return check


def check_values(directory: Path, worker_count: int, report: Report) -> list[str]:
    """Check every site that has a file in `directory`, and return the failures."""
    site_names, request_indexes, costs = set(), {}, {}
    for path in directory.glob("*.values"):
        record = _read_site(path)
        site_names.add(record.site_name)
        request_indexes[path] = record.request_indexes
        costs[path] = len(record.request_indexes) * Source.parse_snapshot(path.stem).row_count
    if not costs:
        raise ValueError(f"{directory} has no .values file")
    tasks = []
    for path, cost in costs.items():
        # Each part generates the rows again, so only a site above one worker's share is split.
        part_count = math.ceil(cost * worker_count / sum(costs.values()))
        part_count = min(part_count, len(request_indexes[path]))
        tasks += [(cost / part_count, path, slice(i, None, part_count)) for i in range(part_count)]
    tasks.sort(key=lambda task: -task[0])
    with create_pool(worker_count) as pool:
        futures = [pool.submit(_check_part, path, part) for _, path, part in tasks]
        checks = [future.result() for future in futures]
    report.add_line(
        "check.values",
        releases=len(set().union(*request_indexes.values())),
        distinct_sites=len(site_names),
        release_site_pairs=sum(map(len, request_indexes.values())),
        values=sum(check.value_count for check in checks),
    )
    failures = [failure for check in checks for failure in check.failures]
    return failures + _check_noise(checks, report)


def _check_noise(checks: list[ValueCheck], report: Report) -> list[str]:
    """Detect missing noise, and a bias that is too small for the bound on single values."""
    failures, ratios, sample_count = [], {}, 0
    for group in sorted({group for check in checks for group in check.moments}):
        count, total, square_total = sum(check.moments[group] for check in checks).tolist()
        mean, ratios[group] = total / count, square_total / count
        sample_count += int(count)
        tolerance = _NOISE_TOLERANCE_SIGMAS / math.sqrt(count)
        is_scaled = abs(ratios[group] - 1) <= tolerance * math.sqrt(_SQUARED_NOISE_VARIANCE)
        if not is_scaled or abs(mean) > tolerance:
            failures.append(
                f"{group} noise has {ratios[group]:.3f} times the expected variance and a mean of "
                f"{mean:.4f} sigma in {count:.0f} values"
            )
    report.add_line("check.noise_variance_ratio", values=sample_count, **ratios)
    return failures
