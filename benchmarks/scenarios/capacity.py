"""The highest Poisson rate of first-time releases with p99 under 1 s, by bisection."""

import math
from argparse import ArgumentParser

from benchmarks.report import get_percentile
from benchmarks.scenarios import drain
from benchmarks.session import Load, Session

P99_LIMIT_MS = 1000
# A step contains every shape, and lasts at most this multiple of --step-seconds to do so.
_MIN_REQUEST_COUNT = 100
_MAX_STEP_EXTENSION = 4
# A short step slightly above capacity stays under the limit, but its latency keeps rising, by the
# relative excess per second. This bounds how far a passing rate can exceed a sustainable one.
_MAX_BACKLOG_GROWTH = 0.03


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--step-seconds", type=float, default=6, help="duration of each rate")
    parser.add_argument("--steps", type=int, default=4, help="rates to try at most")
    parser.add_argument("--rates", type=float, nargs="+", help="try these rates; do not bisect")


def measure_drain_rate(session: Session) -> float:
    if "drain" not in session.report.lines:
        drain.run_scenario(session)
    return session.report.get_field("drain", "rate_per_s")


def run_scenario(session: Session) -> None:
    options, report = session.options, session.report
    if options.rates:
        passing_rates = [rate for rate in options.rates if _try_rate(session, rate)]
    else:
        passing_rates = _bisect_rate(session)
    if passing_rates:
        session.report_shapes("capacity", session.loads[_get_step_name(max(passing_rates))])
    if "peak" in report.lines and report.get_field("peak", "p99_ms") < P99_LIMIT_MS:
        passing_rates.append(options.peak_rate)
    report.add_line("capacity", max_rate_per_s=max(passing_rates, default=None))


def _bisect_rate(session: Session) -> list[float]:
    """Return the rates that passed. The drain rate is only the starting point."""
    options = session.options
    minimum_rate = _MIN_REQUEST_COUNT / (_MAX_STEP_EXTENSION * options.step_seconds)
    low, high = 0.0, math.inf
    rate = 0.8 * measure_drain_rate(session)
    passing_rates = []
    for _ in range(options.steps):
        if rate < minimum_rate:
            break
        if _try_rate(session, rate):
            passing_rates.append(low := rate)
        else:
            high = rate
        rate = min((low + high) / 2, 1.3 * rate)
    return passing_rates


def _get_step_name(rate_per_s: float) -> str:
    return f"capacity.{rate_per_s:.1f}"


def _try_rate(session: Session, rate_per_s: float) -> bool:
    name = _get_step_name(rate_per_s)
    duration_s = max(session.options.step_seconds, _MIN_REQUEST_COUNT / rate_per_s)
    load = session.run_poisson_load(name, rate_per_s, duration_s)
    summary = load.summarize()
    growth = _get_backlog_growth(load)
    session.report.add_line(name, **summary, backlog_growth=growth, **load.get_cpu_fields())
    return summary["p99_ms"] < P99_LIMIT_MS and growth < _MAX_BACKLOG_GROWTH


def _get_backlog_growth(load: Load) -> float:
    """Return the slope of the median latency from the first third of `load` to the last third."""
    third = len(load.outcomes) // 3
    latencies_s = [outcome.latency_s for outcome in load.outcomes]
    increase_s = get_percentile(latencies_s[-third:], 50) - get_percentile(latencies_s[:third], 50)
    return increase_s / (load.due_times_s[-1] * 2 / 3)
