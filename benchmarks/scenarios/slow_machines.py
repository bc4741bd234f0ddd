"""One fault after another, each on a machine that holds leaders, timed through the Python client.

A local network's faults are signals to one leader's processes. On other machines, the caller
injects --slow-faults in order: fault k (from 1) starts k intervals after --slow-start-time.
"""

import itertools
import os
import signal
import time
from argparse import ArgumentParser
from contextlib import suppress
from functools import partial

from benchmarks.report import summarize_outcomes
from benchmarks.session import Load, Session
from benchmarks.traffic import HEAVY_SHAPES
from benchmarks.usage import list_process_tree

_LOCAL_FAULTS = [
    f"{role}_{kind}" for kind in ("stutter", "pause", "kill") for role in ("site", "coordinator")
]
_STOPPED_S, _RUNNING_S = 0.14, 0.01  # One cycle of a stutter.
_LOOKUP_S = 2  # The time allowed for `cluster status` to name the leaders.
_SETTLING_S = 2  # After a fault's onset, latency should be as in health again.


def add_arguments(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--slow-rate", type=float, default=14, help="requests a second")
    add("--slow-faults", nargs="+", default=_LOCAL_FAULTS, help="names, repeated in this order")
    add("--slow-fault-count", type=int, default=15, help="faults, after one healthy interval")
    add("--slow-interval-seconds", type=float, default=20, help="from one fault to the next")
    add("--slow-fault-seconds", type=float, default=12, help="duration of each fault")
    add("--slow-start-time", type=float, help="with --client-config: Unix time of the load's start")
    add("--slow-http", action="store_true", help="plain HTTP with health checks, for high rates")


def run_scenario(session: Session) -> None:
    options, interval_s = session.options, session.options.slow_interval_seconds
    names = itertools.islice(itertools.cycle(options.slow_faults), options.slow_fault_count)
    schedule = [(number * interval_s, name) for number, name in enumerate(names, 1)]
    events = []
    if session.deployment.is_local:
        if unknown_names := set(options.slow_faults) - set(_LOCAL_FAULTS):
            raise ValueError(f"--slow-faults {unknown_names} are not among {_LOCAL_FAULTS}")
        events = [
            (onset_s - _LOOKUP_S, partial(_inject_fault, session, name))
            for onset_s, name in schedule
        ]
    elif options.slow_start_time is None:
        raise ValueError("with --client-config, this phase requires --slow-start-time")
    duration_s = (len(schedule) + 1) * interval_s
    load = session.run_poisson_load(
        "slow_machines",
        options.slow_rate,
        duration_s,
        events,
        uses_client=not options.slow_http,
        checks_health=options.slow_http,
        start_unix_time_s=options.slow_start_time,
    )
    add_line = session.report.add_line
    add_line("slow_machines.healthy", **_summarize_window(load, 0, interval_s - 1))
    for number, (onset_s, name) in enumerate(schedule, 1):
        # A request that was due up to a second before the onset may have been open during it.
        whole = _summarize_window(load, onset_s - 1, onset_s - 1 + interval_s)
        settled = _summarize_window(
            load, onset_s + _SETTLING_S, onset_s + options.slow_fault_seconds
        )
        settled_fields = {f"settled_{key}": settled[key] for key in ("p50_ms", "p99_ms")}
        add_line(f"slow_machines.{number}.{name}", **whole, **settled_fields)
    add_line("slow_machines", **_summarize_window(load, interval_s - 1, duration_s))


def _summarize_window(load: Load, start_s: float, end_s: float) -> dict[str, float]:
    rows = zip(load.due_times_s, load.requests, load.outcomes, strict=True)
    pairs = [(request, outcome) for due_s, request, outcome in rows if start_s <= due_s < end_s]
    light = [outcome for request, outcome in pairs if request.shape not in HEAVY_SHAPES]
    fields = summarize_outcomes([outcome for _, outcome in pairs])
    return fields | {"light_max_ms": summarize_outcomes(light)["max_ms"]}


def _inject_fault(session: Session, name: str) -> None:
    """Start the fault after `_LOOKUP_S`, and return when it has ended."""
    onset_time_s = time.monotonic() + _LOOKUP_S
    deployment, (role, kind) = session.deployment, name.split("_")
    leader_pids = [
        node["pid"]
        for node in deployment.get_local_nodes()
        if node["state"] == "leader" and node["group"].startswith(role)
    ]
    pids = list_process_tree(session.traffic.random.choice(leader_pids))
    time.sleep(max(onset_time_s - time.monotonic(), 0))
    end_time_s = time.monotonic() + session.options.slow_fault_seconds

    def send_signal(number: int) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):  # An idle worker exits.
                os.kill(pid, number)

    if kind == "kill":
        send_signal(signal.SIGKILL)
        time.sleep(session.options.slow_fault_seconds)
        deployment.run_cluster_command("up")
    while (remaining_s := end_time_s - time.monotonic()) > 0:
        send_signal(signal.SIGSTOP)
        try:
            time.sleep(_STOPPED_S if kind == "stutter" else remaining_s)
        finally:
            send_signal(signal.SIGCONT)
        time.sleep(_RUNNING_S)
