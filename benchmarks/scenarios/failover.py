"""Kills, then pauses, a site's leader and the coordinator's leader, each under its own load.

The coordinator's faults run twice: with plain HTTP calls, and through the Python client.
"""

import os
import signal
from argparse import ArgumentParser

from benchmarks.session import Session

_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--failover-rate",
        type=float,
        default=10,
        help="requests a second; at the peak rate, most failovers overlap no request",
    )
    parser.add_argument("--failover-seconds", type=float, default=8, help="duration of each fault")


def run_scenario(session: Session) -> None:
    site_name = session.traffic.random.choice(list(session.deployment.get_sites()))
    for fault in _SIGNALS:
        for role, group in (("site", site_name), ("coordinator", "coordinator")):
            _run_fault(session, f"failover.{fault}_{role}", group, _SIGNALS[fault])
        _run_fault(
            session,
            f"failover.{fault}_coordinator.client",
            "coordinator",
            _SIGNALS[fault],
            uses_client=True,
        )


def _run_fault(
    session: Session, name: str, group: str, signal_number: int, uses_client: bool = False
) -> None:
    """Signal the leader a quarter into the load, and restore it after the last arrival."""
    deployment, options = session.deployment, session.options
    (pid,) = (
        node["pid"]
        for node in deployment.get_local_nodes()
        if node["group"] == group and node["state"] == "leader"
    )

    def restore_leader() -> None:
        if signal_number == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
        deployment.run_cluster_command("up")

    duration_s, url_count = options.failover_seconds, len(deployment.client_config["urls"])
    events = [(duration_s / 4, lambda: os.kill(pid, signal_number)), (duration_s, restore_leader)]
    load = session.run_poisson_load(
        name, options.failover_rate, duration_s, events, uses_client=uses_client
    )
    # A plain HTTP call that was sent to the paused coordinator itself waits until it resumes.
    max_ms_by_url = {
        f"url{index}_max_ms": 1000 * max(outcome.latency_s for outcome in outcomes)
        for index in range(url_count)
        if group == "coordinator"
        and not uses_client
        and (outcomes := load.outcomes[index::url_count])
    }
    session.report.add_line(name, **load.summarize(), **max_ms_by_url)
