"""Repeats of this run's releases, in the same mix of shapes, with Zipf popularity in each."""

import threading
import time
from argparse import ArgumentParser
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from benchmarks.driver import PUBLISHED, Event
from benchmarks.session import Load, Session
from benchmarks.traffic import get_zipf_cumulative_weights
from stickystats.site.commit.reporting import STATUS_INTERVAL_MS

IDLE_INTERVAL_S = 2.5 * STATUS_INTERVAL_MS / 1000
MAX_IDLE_CHECKS = 10


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--repeat-rate", type=float, default=500, help="requests a second")
    parser.add_argument("--repeat-seconds", type=float, default=4, help="duration")
    parser.add_argument(
        "--repeat-first-time-rate",
        type=float,
        help="also time this many first-time releases a second, alone and beside the repeats",
    )


def run_scenario(session: Session) -> None:
    options = session.options
    rate_per_s, duration_s = options.repeat_rate, options.repeat_seconds
    initial_positions = _wait_for_idle_sites(session)
    load = time_repeats(session, "repeats", rate_per_s, duration_s)
    fields = {}
    if initial_positions:
        fields["site_log_entries"] = sum(
            (_read_site_positions(session) - initial_positions).values()
        )
        if fields["site_log_entries"]:
            session.failures.append(f"repeats added {fields['site_log_entries']} entries at sites")
    session.report.add_line(
        "repeats",
        rate_per_s=float(rate_per_s),
        goodput_per_s=load.get_goodput_per_s(),
        **load.summarize(),
        **load.get_cpu_fields(),
        **fields,
    )
    if options.repeat_first_time_rate:
        _compare_first_time_latency(session)


def _wait_for_idle_sites(session: Session) -> Counter[str]:
    """After a release, each site logs the coordinator's position at its next status."""
    positions = _read_site_positions(session)
    for _ in range(MAX_IDLE_CHECKS if positions else 0):
        time.sleep(IDLE_INTERVAL_S)
        previous_positions, positions = positions, _read_site_positions(session)
        if positions == previous_positions:
            break
    return positions


def _read_site_positions(session: Session) -> Counter[str]:
    """Return the last log index of each local site."""
    positions: Counter[str] = Counter()
    for node in session.deployment.get_local_nodes() if session.deployment.is_local else ():
        if node["group"] != "coordinator" and node["state"] == "leader":
            positions[node["group"]] = node["details"]["last_index"]
    return positions


def _compare_first_time_latency(session: Session) -> None:
    options, report = session.options, session.report
    rate_per_s, duration_s = options.repeat_first_time_rate, options.repeat_seconds
    alone = session.run_poisson_load("repeats.first_time_alone", rate_per_s, duration_s)
    report.add_line("repeats.first_time_alone", **alone.summarize())
    mixed, repeats = run_beside_repeats(
        session, "repeats.first_time_mixed", rate_per_s, options.repeat_rate, duration_s
    )
    report.add_line("repeats.first_time_mixed", **mixed.summarize())
    report.add_line("repeats.mixed", **repeats.summarize())


def run_beside_repeats(
    session: Session,
    name: str,
    rate_per_s: float,
    repeat_rate_per_s: float,
    duration_s: float,
    events: Sequence[Event] = (),
) -> tuple[Load, Load]:
    """Return a load of first-time releases, and the repeats that were sent during it."""
    requests = session.generate_requests(round(rate_per_s * duration_s))
    due_times_s = session.sample_arrival_times(rate_per_s, len(requests))
    has_started = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        repeats = executor.submit(
            time_repeats,
            *(session, f"{name}.repeats", repeat_rate_per_s, duration_s, [(0, has_started.set)]),
        )
        repeats.add_done_callback(lambda _: has_started.set())
        has_started.wait()
        return session.run_load(name, requests, due_times_s, events), repeats.result()


def time_repeats(
    session: Session, name: str, rate_per_s: float, duration_s: float, events: Sequence[Event] = ()
) -> Load:
    """Time repeats of earlier releases, and check their bytes."""
    traffic = session.traffic
    releases_by_shape = defaultdict(list)
    for release in session.releases[session.first_repeatable_index :]:
        releases_by_shape[release.request.shape].append(release)
    if not releases_by_shape:
        raise ValueError("phase repeats needs an earlier phase that publishes releases")
    weights = {
        shape: get_zipf_cumulative_weights(len(releases))
        for shape, releases in releases_by_shape.items()
    }
    count = max(round(rate_per_s * duration_s), 1)
    originals = [
        traffic.random.choices(releases_by_shape[shape], cum_weights=weights[shape])[0]
        for shape in traffic.sample_shapes(count, list(releases_by_shape))
    ]
    requests = [
        replace(release.request, analyst_index=traffic.sample_analyst_index())
        for release in originals
    ]
    due_times_s = session.sample_arrival_times(rate_per_s, count)
    load = session.time_requests(name, requests, due_times_s, events, keep_documents=False)
    session.failures += [
        f"a repeat returned other bytes for request {release.request.body[:300]!r}"
        for release, outcome in zip(originals, load.outcomes, strict=True)
        if outcome.status == PUBLISHED and outcome.digest != release.digest
    ]
    return load
