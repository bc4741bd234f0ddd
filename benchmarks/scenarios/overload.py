"""Arrivals at a multiple of the drain rate: goodput, rejections, fairness, repeats and memory."""

from argparse import ArgumentParser
from collections import Counter

from benchmarks.driver import PUBLISHED
from benchmarks.report import summarize_latencies
from benchmarks.scenarios.capacity import measure_drain_rate
from benchmarks.scenarios.repeats import run_beside_repeats
from benchmarks.session import Load, Session
from benchmarks.usage import read_memory_mb

_REJECTIONS = ("rate_limited", "unavailable")
_REPEATS_PER_S = 50
_BUSIEST_ANALYST_COUNT = 10
_MAX_SUSTAINED_DRAIN_S = 30
_RAMP_FRACTION = 0.25
_MEMORY_INTERVAL_COUNT = 10


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--overload-factor", type=float, default=3, help="times the drain rate")
    parser.add_argument("--overload-seconds", type=float, default=20, help="duration")


def run_scenario(session: Session) -> None:
    options, report, deployment = session.options, session.report, session.deployment
    drain_rate_per_s, duration_s = measure_drain_rate(session), options.overload_seconds
    rate_per_s = options.overload_factor * drain_rate_per_s
    sustained_rate_per_s = _measure_sustained_rate(session, drain_rate_per_s)
    pids_by_group = deployment.get_pids_by_group() if deployment.is_local else {}
    memory_mb: dict[str, list[str]] = {"coordinator_mb": [], "site_mb": []}

    def sample_memory() -> None:
        """Record the largest replica of the coordinator and of the first site."""
        for samples, group in zip(memory_mb.values(), ("coordinator", "site-01"), strict=True):
            size_mb = max(map(read_memory_mb, pids_by_group.get(group, ())), default=0)
            samples.append(f"{size_mb:.0f}")

    events = [
        (duration_s * index / _MEMORY_INTERVAL_COUNT, sample_memory)
        for index in range(_MEMORY_INTERVAL_COUNT + 1)
    ]
    load, repeats = run_beside_repeats(
        session, "overload", rate_per_s, _REPEATS_PER_S, duration_s, events
    )
    for name, statuses in (("admitted", (PUBLISHED,)), ("rejected", _REJECTIONS)):
        elapsed_s = [outcome.elapsed_s for outcome in load.outcomes if outcome.status in statuses]
        report.add_line(f"overload.{name}", **summarize_latencies(elapsed_s))
    report.add_line("overload.repeats", **repeats.summarize())
    report.add_line("overload.fairness", **_get_rejected_percentages(load))
    report.add_line("overload.memory", **{key: ",".join(item) for key, item in memory_mb.items()})
    # Only what finished while requests kept arriving counts, not the backlog that drained later.
    finish_times_s = [
        finish_s
        for due_s, outcome in zip(load.due_times_s, load.outcomes, strict=True)
        if (finish_s := due_s + outcome.latency_s) <= duration_s
    ]
    # The first seconds fill the pipeline, with work that is published only after the last second.
    ramp_s = duration_s * _RAMP_FRACTION
    steady_rate_per_s = sum(item > ramp_s for item in finish_times_s) / (duration_s - ramp_s)
    outcome_counts = Counter(outcome.status for outcome in load.outcomes)
    report.add_line(
        "overload",
        rate_per_s=rate_per_s,
        goodput_ratio=len(finish_times_s) / duration_s / drain_rate_per_s,
        steady_ratio=steady_rate_per_s / sustained_rate_per_s,
        **outcome_counts,
        **{
            f"{role}_cpu_ms": 1000 * seconds / max(outcome_counts[PUBLISHED], 1)
            for role, seconds in load.cpu_seconds.items()
        },
    )


def _measure_sustained_rate(session: Session, drain_rate_per_s: float) -> float:
    """A short drain ends before the checkpoints that it causes, so it overstates the capacity."""
    duration_s = min(session.options.overload_seconds, _MAX_SUSTAINED_DRAIN_S)
    requests = session.generate_requests(round(drain_rate_per_s * duration_s))
    load = session.run_load(
        "overload.sustained",
        requests,
        [0.0] * len(requests),
        max_in_flight=session.options.drain_in_flight,
    )
    rate_per_s = load.get_goodput_per_s()
    session.report.add_line("overload.sustained", rate_per_s=rate_per_s, **load.get_cpu_fields())
    return rate_per_s


def _get_rejected_percentages(load: Load) -> dict[str, float]:
    is_rejected: dict[str, list[bool]] = {"busiest_analysts": [], "other_analysts": []}
    for request, outcome in zip(load.requests, load.outcomes, strict=True):
        is_busiest = request.analyst_index < _BUSIEST_ANALYST_COUNT
        name = "busiest_analysts" if is_busiest else "other_analysts"
        is_rejected[name].append(outcome.status in _REJECTIONS)
    return {
        f"{name}_rejected_percent": 100 * sum(flags) / max(len(flags), 1)
        for name, flags in is_rejected.items()
    }
