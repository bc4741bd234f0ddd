"""The highest Poisson rate of first-time releases with p99 under 1 s, by bisection."""

from argparse import ArgumentParser

from benchmarks.scenarios import drain
from benchmarks.session import Session

P99_LIMIT_MS = 1000
# A step contains every shape, and lasts at most this multiple of --step-seconds to do so.
_MIN_REQUEST_COUNT = 100
_MAX_STEP_EXTENSION = 4


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--step-seconds", type=float, default=6, help="duration of each rate")
    parser.add_argument("--steps", type=int, default=3, help="rates to try at most")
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
    """Return the rates that passed.

    None exceeds the drain rate: a short step could pass there, but its backlog would keep growing.
    """
    options = session.options
    minimum_rate = _MIN_REQUEST_COUNT / (_MAX_STEP_EXTENSION * options.step_seconds)
    low, high = 0.0, measure_drain_rate(session)
    rate = 0.75 * high
    passing_rates = []
    for _ in range(options.steps):
        if rate < minimum_rate:
            break
        if _try_rate(session, rate):
            passing_rates.append(low := rate)
        else:
            high = rate
        rate = (low + high) / 2
    return passing_rates


def _get_step_name(rate_per_s: float) -> str:
    return f"capacity.{rate_per_s:.1f}"


def _try_rate(session: Session, rate_per_s: float) -> bool:
    name = _get_step_name(rate_per_s)
    duration_s = max(session.options.step_seconds, _MIN_REQUEST_COUNT / rate_per_s)
    load = session.run_poisson_load(name, rate_per_s, duration_s)
    summary = load.summarize()
    session.report.add_line(name, **summary, **load.get_cpu_fields())
    return summary["p99_ms"] < P99_LIMIT_MS
