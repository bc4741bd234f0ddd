"""First-time releases at the peak rate: latency overall and by request shape."""

from argparse import ArgumentParser

from benchmarks.session import Session


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--peak-rate", type=float, default=5000 / 3600, help="requests a second")
    parser.add_argument("--peak-seconds", type=float, default=36, help="duration")


def run_scenario(session: Session) -> None:
    options = session.options
    load = session.run_poisson_load("peak", options.peak_rate, options.peak_seconds)
    session.report_shapes("peak", load)
    session.report.add_line("peak", rate_per_s=options.peak_rate, **load.summarize())
