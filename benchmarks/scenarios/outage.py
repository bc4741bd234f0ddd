"""Every replica of one site is down under peak load; measures the drain after its restart."""

import os
import signal
from argparse import ArgumentParser

from benchmarks.session import Session


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--outage-seconds", type=float, default=30, help="duration")


def run_scenario(session: Session) -> None:
    deployment, options = session.deployment, session.options
    site_name = session.traffic.random.choice(list(deployment.get_sites()))
    for node in deployment.get_local_nodes():
        if node["group"] == site_name:
            os.kill(node["pid"], signal.SIGKILL)
    duration_s = options.outage_seconds
    events = [(duration_s, lambda: deployment.run_cluster_command("up"))]
    load = session.run_poisson_load("outage", options.peak_rate, duration_s, events)
    pairs = zip(load.due_times_s, load.outcomes, strict=True)
    last_finish_s = max(due_s + outcome.latency_s for due_s, outcome in pairs)
    session.report.add_line("outage", drain_s=last_finish_s - duration_s, **load.summarize())
