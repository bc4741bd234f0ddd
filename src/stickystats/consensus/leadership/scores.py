"""Turns the reports of a group's replicas into scores: the delay, in ms, if that replica led."""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from stickystats.consensus.messages import PathDelays, Report

# A measurement is clearly worse than another once it exceeds this multiple of it.
RATIO = 3
MARGIN_MS = 10
MARGIN_MS_PER_CPU_LOAD = 50
MAX_SCORE_MS = 1000.0
MS_PER_CPU_LOAD = 20  # about the CPU time of a round, which each further thread per core repeats
PEAK_LOAD_RATIO = 1.5
LOAD_DECAY_TIME_MS = 5000.0
MS_PER_LOSS_RATE = 3000  # the segments of a release times a retransmission timeout
MAX_SYNC_MS = 50  # followers commit without a leader's sync, so its cost is bounded


def compute_limit_ms(score_ms: float, report: Report) -> float:
    """Return the highest score that is not clearly worse than that of the sender of `report`.

    Measurements are noisy once half of the cores are in use, so the limit then grows with the load.
    """
    return (
        RATIO * score_ms + MARGIN_MS + MARGIN_MS_PER_CPU_LOAD * max(report.usual_cpu_load - 0.5, 0)
    )


def share_cpu_loads(reports: Mapping[str, Report]) -> dict[str, Report]:
    """Give replicas that run on the same cores the highest usual load that any of them sees."""
    shared_reports = dict(reports)
    for name, report in reports.items():
        if report.cpu_set_id:
            loads = [
                it.usual_cpu_load for it in reports.values() if it.cpu_set_id == report.cpu_set_id
            ]
            shared_reports[name] = replace(report, usual_cpu_load=max(loads))
    return shared_reports


class LoadHistory:
    """The recent CPU load of each replica's machine, except for silent replicas."""

    def __init__(self) -> None:
        self.mean_loads: dict[str, float] = {}
        self._peak_loads: dict[str, float] = {}
        self._update_ms = -math.inf

    def record_reports(
        self, reports: Mapping[str, Report], report_ages_ms: Mapping[str, float], now_ms: float
    ) -> None:
        decay = math.exp((self._update_ms - now_ms) / LOAD_DECAY_TIME_MS)
        mean_loads, peak_loads = self.mean_loads, self._peak_loads
        self.mean_loads, self._peak_loads, self._update_ms = {}, {}, now_ms
        for name, report in reports.items():
            if report_ages_ms[name] < MAX_SCORE_MS:
                load = report.usual_cpu_load
                self.mean_loads[name] = load + decay * (mean_loads.get(name, load) - load)
                self._peak_loads[name] = max(report.cpu_load, decay * peak_loads.get(name, 0))

    def compute_tolerated_load(self, reports: Mapping[str, Report]) -> float:
        """Return the load up to which no other replica's machine is clearly better.

        Machines that share the work have bursts of it at different times. So a load is compared
        with each machine's recent peak, and not only with its load at that moment.
        """
        return min(
            max(RATIO * max(reports[name].usual_cpu_load, 1), PEAK_LOAD_RATIO * peak_load)
            for name, peak_load in self._peak_loads.items()
        )


def compute_components(
    reports: Mapping[str, Report],
    report_ages_ms: Mapping[str, float],
    leader_name: str | None,
    tolerated_load: float,
) -> dict[str, dict[str, float]]:
    """Return the terms of each replica's score, by replica and resource."""
    paths: PathDelays = {}
    for report in reports.values():
        for group, delays_ms in report.paths.items():
            paths[group] = paths.get(group, {}) | delays_ms
    components = {}
    for name, report in reports.items():
        # A busy or stalled event loop delays pongs too, but that is not the path's fault.
        path_ms = (
            _compute_path_ms(name, leader_name, paths) - 2 * report.busy_ms - report_ages_ms[name]
        )
        components[name] = {
            "link": _compute_quorum_ms(name, reports),
            "loss": max(MS_PER_LOSS_RATE * report.loss_rate - 2 * report.busy_ms, 0),
            "cpu": MS_PER_CPU_LOAD * max(report.cpu_load - tolerated_load, 0),
            "disk": min(report.sync_ms, MAX_SYNC_MS),
            "path": max(path_ms, 0),
        }
    return components


def _compute_quorum_ms(name: str, reports: Mapping[str, Report]) -> float:
    """Return the round trip to the nearest majority, so that one slow peer does not count."""
    delays_ms = sorted(
        max(
            delay_ms, reports[peer].round_trips_ms.get(name, 0) if peer in reports else MAX_SCORE_MS
        )
        for peer, delay_ms in reports[name].round_trips_ms.items()
    )
    return min(delays_ms[(len(delays_ms) - 1) // 2], MAX_SCORE_MS)


def _compute_path_ms(name: str, leader_name: str | None, paths: PathDelays) -> float:
    """Return by how much the replica's path to any watched group is clearly worse than the best."""
    excess_ms = 0.0
    for delays_ms in paths.values():
        # A follower's watch starts and ends after the leader's.
        if leader_name is not None and leader_name in delays_ms:
            delay_ms = min(delays_ms.get(name, delays_ms[leader_name]), MAX_SCORE_MS)
            excess_ms = max(excess_ms, delay_ms - RATIO * min(delays_ms.values()))
    return excess_ms
