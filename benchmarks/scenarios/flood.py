"""One analyst's small counts, alone and then beside another analyst's flood of heavy releases."""

from argparse import ArgumentParser
from dataclasses import replace

from benchmarks.driver import PUBLISHED
from benchmarks.session import Load, Session
from benchmarks.traffic import HEAVY_SHAPES, Request

_COUNT_RATE_PER_S = 10


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--flood-rate", type=float, default=20, help="heavy requests a second")
    parser.add_argument("--flood-seconds", type=float, default=10, help="duration of each half")


def run_scenario(session: Session) -> None:
    usual = _run_load(session, "flood.alone", 0).summarize("count")
    load = _run_load(session, "flood", session.options.flood_rate)
    flooded = load.summarize("count")
    heavy_statuses = [
        outcome.status
        for request, outcome in zip(load.requests, load.outcomes, strict=True)
        if request.shape in HEAVY_SHAPES
    ]
    session.report.add_line("flood.alone", **usual)
    session.report.add_line(
        "flood",
        **flooded,
        p99_ratio=flooded["p99_ms"] / usual["p99_ms"],
        heavy_sent=len(heavy_statuses),
        heavy_published=heavy_statuses.count(PUBLISHED),
    )


def _run_load(session: Session, name: str, heavy_rate_per_s: float) -> Load:
    arrivals: list[tuple[float, Request]] = []
    streams = [(heavy_rate_per_s, HEAVY_SHAPES), (_COUNT_RATE_PER_S, ["count"])]
    for analyst_index, (rate_per_s, shapes) in enumerate(streams):
        count = round(rate_per_s * session.options.flood_seconds)
        requests = [
            replace(request, analyst_index=analyst_index)
            for request in session.traffic.generate_requests(count, shapes)
        ]
        arrivals += zip(session.sample_arrival_times(rate_per_s, count), requests, strict=True)
    due_times_s, requests = zip(*sorted(arrivals, key=lambda entry: entry[0]), strict=True)
    return session.run_load(name, requests, due_times_s)
