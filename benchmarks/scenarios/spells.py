"""Each site is paused, independently, for a fraction of the time in short spells."""

import signal
from argparse import ArgumentParser
from functools import partial

from benchmarks.deployment import signal_processes
from benchmarks.report import summarize_latencies
from benchmarks.session import Session


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--spells-fraction", type=float, default=0.005, help="of each site's time")
    parser.add_argument("--spell-seconds", type=float, default=2, help="duration of one spell")
    parser.add_argument("--spells-seconds", type=float, default=300, help="duration of the phase")
    parser.add_argument("--spells-rate", type=float, default=5, help="requests a second")


def merge_intervals(starts_s: list[float], duration_s: float) -> list[tuple[float, float]]:
    intervals: list[tuple[float, float]] = []
    for start_s in sorted(starts_s):
        if intervals and start_s <= intervals[-1][1]:
            intervals[-1] = (intervals[-1][0], start_s + duration_s)
        else:
            intervals.append((start_s, start_s + duration_s))
    return intervals


def run_scenario(session: Session) -> None:
    options, random = session.options, session.traffic.random
    sites, pids = list(session.deployment.get_sites()), session.deployment.get_pids_by_group()
    duration_s, spell_s = options.spells_seconds, options.spell_seconds
    spell_count = max(round(len(sites) * options.spells_fraction * duration_s / spell_s), 1)
    spells = [
        (random.uniform(0, duration_s - spell_s), random.choice(sites)) for _ in range(spell_count)
    ]
    events = [
        (offset_s, partial(signal_processes, pids[site], signal_number))
        for site in sites
        for interval in merge_intervals(
            [time_s for time_s, name in spells if name == site], spell_s
        )
        for offset_s, signal_number in zip(interval, (signal.SIGSTOP, signal.SIGCONT), strict=True)
    ]
    events.sort(key=lambda event: event[0])
    try:
        load = session.run_poisson_load("spells", options.spells_rate, duration_s, events)
    finally:
        signal_processes([pid for site in sites for pid in pids[site]], signal.SIGCONT)
    outages = merge_intervals([start_s for start_s, _ in spells], spell_s)
    # No design answers before every site is back, so the rest of a wait is the network's own.
    excess_latencies_s = [
        due_s + outcome.latency_s - end_s
        for due_s, outcome in zip(load.due_times_s, load.outcomes, strict=True)
        for start_s, end_s in outages
        if start_s <= due_s < end_s
    ]
    session.report.add_line("spells.after_return", **summarize_latencies(excess_latencies_s))
    session.report.add_line(
        "spells",
        spells=spell_count,
        any_down_percent=100 * sum(end_s - start_s for start_s, end_s in outages) / duration_s,
        **load.summarize(),
    )
