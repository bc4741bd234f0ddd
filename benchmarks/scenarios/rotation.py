"""The largest site publishes new rows under peak load, then retires its old snapshot."""

import time
from argparse import ArgumentParser
from dataclasses import replace

from benchmarks.session import Session
from benchmarks.traffic import DATASET


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--rotation-seconds", type=float, default=60, help="duration of the load")


def run_scenario(session: Session) -> None:
    deployment, options = session.deployment, session.options
    site_name, old_source = max(deployment.get_sources().items(), key=lambda entry: entry[1])
    source = replace(old_source, seed=old_source.seed + 1)
    path = source.ensure_file(options.directory / "sources")
    publish_durations_s = []

    def publish_source() -> None:
        start_time_s = time.monotonic()
        deployment.publish_source(site_name, source, path)
        publish_durations_s.append(time.monotonic() - start_time_s)

    events = [(1.0, publish_source)]
    load = session.run_poisson_load("rotation", options.peak_rate, options.rotation_seconds, events)
    session.first_repeatable_index = len(session.releases)
    deployment.run_site_command(
        "retire", site_name, "--dataset", DATASET, "--snapshot", old_source.snapshot
    )
    session.report.add_line(
        "rotation", rows=source.row_count, publish_s=publish_durations_s[0], **load.summarize()
    )
