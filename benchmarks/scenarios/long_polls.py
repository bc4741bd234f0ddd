"""Each of many analysts waits for a release of its own while a site is down."""

import signal
from argparse import ArgumentParser
from dataclasses import replace

from benchmarks.build import create_analysts
from benchmarks.deployment import signal_processes
from benchmarks.session import Session
from benchmarks.usage import read_cpu_seconds, read_memory_mb

_ARRIVALS_PER_S = 300
_SETTLE_S = 2
_IDLE_S = 5


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--long-polls", type=int, default=3000, help="analysts")


def run_scenario(session: Session) -> None:
    deployment, count = session.deployment, session.options.long_polls
    create_analysts(deployment, count, session.state)
    requests = session.traffic.generate_requests(count, ["count"])
    requests = [replace(request, analyst_index=index) for index, request in enumerate(requests)]
    nodes = [node for node in deployment.get_local_nodes() if node["group"] == "coordinator"]
    samples = []

    def sample_usage() -> None:
        memory_mb = max(read_memory_mb(node["pid"]) for node in nodes)
        pending_count = deployment.call_api("/v1/pending")["count"]
        samples.append((read_cpu_seconds(nodes)["coordinator"], memory_mb, pending_count))

    sample_usage()
    signal_processes(deployment.get_pids_by_group()[min(deployment.get_sites())], signal.SIGKILL)
    idle_start_s = count / _ARRIVALS_PER_S + _SETTLE_S
    return_s = idle_start_s + _IDLE_S
    events = [
        (idle_start_s, sample_usage),
        (return_s, sample_usage),
        (return_s, lambda: deployment.run_cluster_command("up")),
    ]
    due_times_s = session.sample_arrival_times(_ARRIVALS_PER_S, count)
    load = session.run_load("long_polls", requests, due_times_s, events)
    (_, initial_mb, _), (initial_cpu_s, _, _), (cpu_s, memory_mb, pending_count) = samples
    summary = load.summarize()
    if pending_count != count or summary["errors"] or summary["unfinished"]:
        session.failures.append(f"long_polls: {pending_count} of {count} were pending; {summary}")
    session.report.add_line(
        "long_polls",
        pending=pending_count,
        waiting_cpu_percent=100 * (cpu_s - initial_cpu_s) / _IDLE_S / len(nodes),
        added_mb=memory_mb - initial_mb,
        all_answered_s=load.get_last_finish_s() - return_s,
        **{key: summary[key] for key in ("errors", "unfinished")},
    )
