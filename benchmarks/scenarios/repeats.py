"""Repeats of this run's releases, in the same mix of shapes, with Zipf popularity in each."""

from argparse import ArgumentParser
from collections import defaultdict
from dataclasses import replace

from benchmarks.driver import PUBLISHED
from benchmarks.session import Session
from benchmarks.traffic import get_zipf_cumulative_weights


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--repeat-rate", type=float, default=500, help="requests a second")
    parser.add_argument("--repeat-seconds", type=float, default=4, help="duration")


def run_scenario(session: Session) -> None:
    options, traffic = session.options, session.traffic
    releases_by_shape = defaultdict(list)
    for release in session.releases[session.first_repeatable_index :]:
        releases_by_shape[release.request.shape].append(release)
    if not releases_by_shape:
        raise ValueError("phase repeats needs an earlier phase that publishes releases")
    weights = {
        shape: get_zipf_cumulative_weights(len(releases))
        for shape, releases in releases_by_shape.items()
    }
    count = max(round(options.repeat_rate * options.repeat_seconds), 1)
    originals = [
        traffic.random.choices(releases_by_shape[shape], cum_weights=weights[shape])[0]
        for shape in traffic.sample_shapes(count, list(releases_by_shape))
    ]
    requests = [
        replace(release.request, analyst_index=traffic.sample_analyst_index())
        for release in originals
    ]
    due_times_s = session.sample_arrival_times(options.repeat_rate, count)
    load = session.time_requests("repeats", requests, due_times_s, keep_documents=False)
    session.failures += [
        f"a repeat returned other bytes for request {release.request.body[:300]!r}"
        for release, outcome in zip(originals, load.outcomes, strict=True)
        if outcome.status == PUBLISHED and outcome.digest != release.digest
    ]
    session.report.add_line(
        "repeats",
        rate_per_s=float(options.repeat_rate),
        goodput_per_s=load.get_goodput_per_s(),
        **load.summarize(),
    )
