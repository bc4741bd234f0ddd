"""Arrivals at a multiple of the drain rate: goodput, and how fast the excess is rejected."""

from argparse import ArgumentParser

from benchmarks.report import get_percentile
from benchmarks.scenarios.capacity import measure_drain_rate
from benchmarks.session import Session


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--overload-factor", type=float, default=3, help="times the drain rate")
    parser.add_argument("--overload-seconds", type=float, default=10, help="duration")


def run_scenario(session: Session) -> None:
    options = session.options
    drain_rate_per_s = measure_drain_rate(session)
    rate_per_s = options.overload_factor * drain_rate_per_s
    load = session.run_poisson_load("overload", rate_per_s, options.overload_seconds)
    rejection_times_s = [
        outcome.elapsed_s
        for outcome in load.outcomes
        if outcome.status in ("rate_limited", "unavailable")
    ]
    session.report.add_line(
        "overload",
        rate_per_s=rate_per_s,
        goodput_ratio=load.get_goodput_per_s() / drain_rate_per_s,
        rejection99_ms=1000 * get_percentile(rejection_times_s, 99),
        **load.summarize(),
    )
