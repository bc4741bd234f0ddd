"""The ideal DuckDB fan-out, on the requests of the peak phase.

A request's time on one average site, on one thread, in memory, is scaled to all rows and divided
by the core count. So the baseline has no queueing, network, noise, replication or straggler.
"""

import json
import time
from argparse import ArgumentParser
from functools import cache
from pathlib import Path
from statistics import fmean

from benchmarks.native_site import NativeSite, ensure_database, evaluate_release
from benchmarks.report import log, summarize_latencies
from benchmarks.session import Session
from benchmarks.sources import select_average_source
from benchmarks.traffic import SHAPE_PERCENTAGES, Request
from benchmarks.workers import CORE_COUNT, create_pool

_BLOCK_SIZE = sum(SHAPE_PERCENTAGES.values())


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--baseline-cores", type=int, default=CORE_COUNT, help="core count of the network"
    )


def run_scenario(session: Session) -> None:
    options, report = session.options, session.report
    sources = list(session.deployment.get_sources().values())
    source = select_average_source(sources)
    scale = sum(entry.row_count for entry in sources) / source.row_count / options.baseline_cores
    path = ensure_database(source, options.directory / "sources", options.workers)
    peak_requests = list(session.loads["peak"].requests) if "peak" in session.loads else []
    # Throughput needs the exact mix of shapes, which a short peak phase does not contain.
    mix_size = len(peak_requests) // _BLOCK_SIZE * _BLOCK_SIZE
    requests = peak_requests + ([] if mix_size else session.generate_requests(_BLOCK_SIZE))
    log(f"baseline: {len(requests)} requests on {source.row_count} rows")
    # Three quarters of the cores stay idle, so that the workers hardly slow one another.
    with create_pool(min(options.workers, CORE_COUNT // 4)) as pool:
        durations_s = pool.map(_time_request, [path] * len(requests), requests)
        latencies_s = [duration_s * scale for duration_s in durations_s]
    mean_latency_s = fmean(latencies_s[:mix_size] or latencies_s[-_BLOCK_SIZE:])
    pairs = list(zip(peak_requests or requests, latencies_s, strict=False))
    for shape in SHAPE_PERCENTAGES:
        if shape_latencies_s := [latency_s for entry, latency_s in pairs if entry.shape == shape]:
            report.add_line(f"baseline.{shape}", **summarize_latencies(shape_latencies_s))
    report.add_line(
        "baseline",
        **summarize_latencies([latency_s for _, latency_s in pairs]),
        rate_per_s=1 / mean_latency_s,
        site_rows=source.row_count,
        cores=options.baseline_cores,
    )


@cache
def _load_site(path: Path) -> NativeSite:
    site = NativeSite(path)
    site.load_into_memory()
    return site


def _time_request(path: Path, request: Request) -> float:
    site, body = _load_site(path), json.loads(request.body)
    start_time_s = time.perf_counter()
    evaluate_release(site, body)
    return time.perf_counter() - start_time_s
