"""The choice of leader: replaces one that is silent, or clearly slower than one of its followers.

Every replica scores the whole group from the same reports (`probes`, `paths`, `scores`), and adds
up by how much the leader exceeds the limit that its best follower sets. Once that sum is large
enough, the leader transfers its leadership. Its followers need no such cooperation: they ask for
pre-votes, and grant them. Only Raft's elections change the leader, so nothing here affects safety.
"""

import logging
from collections.abc import Callable
from math import inf
from typing import TYPE_CHECKING

from msgspec.structs import replace

from stickystats.consensus.leadership.paths import Paths
from stickystats.consensus.leadership.predecessor import HOLD_DOWN_MS, Predecessor
from stickystats.consensus.leadership.probes import Probes, Readings
from stickystats.consensus.leadership.scores import (
    MAX_SCORE_MS,
    LoadHistory,
    compute_components,
    compute_limit_ms,
    share_cpu_loads,
)
from stickystats.consensus.messages import Report

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft

logger = logging.getLogger(__name__)

ACTIVE_DURATION_MS = 3000  # work counts as open for this long after an entry
MAX_EVIDENCE_STEP_MS = 100  # per probe interval, so that one short stall proves nothing
EVIDENCE_THRESHOLD_MS = 300
MAX_TIMEOUT_FACTOR = 5
SMOOTHING_WEIGHT = 1 / 3
FAILBACK_DELAY_MS = 60_000
MAX_FAILBACK_LOAD_RATIO = 1.5  # leadership would soon leave a machine that is this much busier


class Selection:
    def __init__(self, raft: "Raft", read_sensors: Callable[[], Readings]) -> None:
        self._raft = raft
        self.probes = Probes(raft, read_sensors)
        self.paths = Paths(raft, self.probes)
        self.is_ready: Callable[[], bool] = lambda: True  # whether the application could lead
        self.has_space: Callable[[], bool] = lambda: True
        self.scores_ms: dict[str, float] = {}  # smoothed, by replica
        self.deadline_ms = inf
        self._components: dict[str, dict[str, float]] = {}
        self._last_index = raft.log.last_index
        self._term = raft.term
        self._predecessor = Predecessor(raft.settings.probe_interval_ms)
        self._loads = LoadHistory()
        self._evidence_ms = self._stall_ms = self._tolerance_ms = 0.0
        self._silence_timeout_ms = raft.settings.silence_timeout_ms
        self._is_candidate = False
        self._hold_down_end_ms = -inf
        self._preferred_name = max(raft.ranks, key=raft.ranks.__getitem__)
        self._first_leader_term = 0  # since this replica booted
        self._preferred_healthy_ms = 0.0

    def check_leader(self) -> None:
        """Run in every flush, after its entries are appended."""
        raft, probes = self._raft, self.probes
        if raft.log.last_index != self._last_index and raft.peer_names:
            self._last_index = raft.log.last_index
            probes.keep_active(ACTIVE_DURATION_MS)
        if raft.term != self._term:
            self._term, self._evidence_ms, self._preferred_healthy_ms = raft.term, 0, 0
        if probes.deadline_ms == inf:
            return
        if is_due := raft.now_ms >= (due_ms := self._get_comparison_deadline_ms()):
            if probes.stop_if_idle():
                self.deadline_ms, self._evidence_ms, raft.election.suspicion = inf, 0, None
                raft.election.timeout_ms = raft.settings.election_timeout_ms
                return
            stall_ms = raft.now_ms - min(due_ms, self.deadline_ms)
            reports, ages_ms = self._collect_reports(stall_ms)
            if len(reports) > 1:
                shared_reports = share_cpu_loads(reports)
                scores_ms = self._update_scores(shared_reports, ages_ms, stall_ms)
                self._compare_leader(shared_reports, scores_ms)
            probes.send_report(reports[raft.name], is_urgent=self._evidence_ms > 0)
            due_ms = self._get_comparison_deadline_ms()
        self.deadline_ms = due_ms
        if raft.leader:
            self.deadline_ms = min(self.deadline_ms, probes.send_keepalive())
        else:
            self._update_suspicion(repeats_challenge=is_due)

    def get_load_ratio(self, name: str) -> float:
        loads = self._loads.mean_loads
        own_load = loads.get(self._raft.name, 0)
        return (1 + loads.get(name, own_load)) / (1 + own_load)

    def _get_comparison_deadline_ms(self) -> float:
        """A follower compares early once it has missed a keepalive."""
        probes = self.probes
        early_ms = max(probes.get_missed_keepalive_ms(), probes.get_earliest_probe_ms())
        return min(probes.deadline_ms, early_ms)

    def _update_scores(
        self, reports: dict[str, Report], ages_ms: dict[str, float], stall_ms: float
    ) -> dict[str, float]:
        """Return this interval's scores, and update what depends on their means."""
        raft = self._raft
        self._loads.record_reports(reports, ages_ms, raft.now_ms)
        tolerated_load = self._loads.compute_tolerated_load(reports)
        self._components = compute_components(reports, ages_ms, raft.leader_name, tolerated_load)
        scores_ms = {name: sum(terms.values()) for name, terms in self._components.items()}
        for name, score_ms in scores_ms.items():
            mean_ms = self.scores_ms.get(name, score_ms)
            self.scores_ms[name] = mean_ms + SMOOTHING_WEIGHT * (score_ms - mean_ms)
        # What stalled this replica may have stalled the leader for longer.
        self._stall_ms = max(min(stall_ms, MAX_SCORE_MS), self._stall_ms * SMOOTHING_WEIGHT)
        own_ms = max(scores_ms[raft.name], self.scores_ms[raft.name], self._stall_ms)
        own_limit_ms = compute_limit_ms(own_ms, reports[raft.name])
        self._silence_timeout_ms = raft.settings.silence_timeout_ms + own_limit_ms
        # With many threads per core, a leader's event loop can wait for seconds.
        load_factor = min(max(reports[raft.name].usual_cpu_load / 2, 1), MAX_TIMEOUT_FACTOR)
        raft.election.timeout_ms = (
            load_factor * raft.settings.election_timeout_ms + self._get_leader_backlog_ms()
        )
        limit_ms = min([compute_limit_ms(self.scores_ms[name], reports[name]) for name in reports])
        round_trips_ms = reports[raft.name].round_trips_ms
        silence_limit_ms = max(raft.settings.silence_timeout_ms, own_limit_ms)
        raft.slow_names = {
            name
            for name in reports
            if self.scores_ms[name] > limit_ms or round_trips_ms.get(name, 0) > silence_limit_ms
        }
        self._tolerance_ms = self._predecessor.compute_tolerance_ms(
            raft.leader_name, scores_ms, raft.slow_names, raft.now_ms
        )
        return scores_ms

    def _get_leader_backlog_ms(self) -> float:
        """Return by how much the leader's own work can delay its next message."""
        link = self.probes.get_leader_link()
        busy_ms = link.report.busy_ms if link and link.report else 0
        return max(busy_ms - self._raft.settings.probe_interval_ms, 0)

    def _compare_leader(self, reports: dict[str, Report], scores_ms: dict[str, float]) -> None:
        raft, leader_name = self._raft, self._raft.leader_name
        names = [name for name in reports if reports[name].is_eligible and name != leader_name]
        limit_ms = min([compute_limit_ms(scores_ms[it], reports[it]) for it in names], default=inf)
        candidates = [name for name in names if scores_ms[name] <= limit_ms]
        self._is_candidate = raft.name in candidates
        limit_ms += self._tolerance_ms
        excess_ms = min(scores_ms.get(leader_name or "", 0) - limit_ms, MAX_EVIDENCE_STEP_MS)
        self._evidence_ms = min(max(self._evidence_ms + excess_ms, 0), EVIDENCE_THRESHOLD_MS)
        if leader_name and not self._first_leader_term:
            self._first_leader_term = raft.term
        if raft.leader and raft.leader.successor is None:
            if self._evidence_ms == EVIDENCE_THRESHOLD_MS:
                self._transfer_leadership(max(candidates, key=raft.ranks.__getitem__), "slow")
            elif raft.name != self._preferred_name and not raft.settings.watches_paths:
                self._check_failback(self._preferred_name in candidates and not self._tolerance_ms)

    def _collect_reports(self, stall_ms: float) -> tuple[dict[str, Report], dict[str, float]]:
        """Return every replica's report, and by how much its next one is overdue."""
        raft = self._raft
        if raft.leader:
            self._hold_down_end_ms = raft.now_ms + HOLD_DOWN_MS
        is_eligible = (
            raft.is_trusted
            and raft.now_ms >= self._hold_down_end_ms
            and not (raft.follower and raft.follower.needs_state_transfer)
            and not raft.history.list_blocking_peers()
            and self.has_space()
            and self.is_ready()
        )
        reports = {
            raft.name: self.probes.create_report(stall_ms, is_eligible, self.paths.measure_delays())
        }
        ages_ms = {raft.name: 0.0}
        for name, link in self.probes.links.items():
            if report := link.report:
                ages_ms[name] = max(raft.now_ms - link.report_ms - link.interval_ms, 0)
                is_fresh = ages_ms[name] < raft.settings.probe_interval_ms
                reports[name] = report if is_fresh else replace(report, is_eligible=False, paths={})
        return reports, ages_ms

    def _check_failback(self, is_candidate: bool) -> None:
        """Return to the preferred replica, or each fault leaves leaders on fewer machines."""
        raft = self._raft
        # After a restart of the whole group, the first leader is whichever replica started first.
        delay_ms = 0 if raft.term == self._first_leader_term else FAILBACK_DELAY_MS
        if delay_ms and self.get_load_ratio(self._preferred_name) > MAX_FAILBACK_LOAD_RATIO:
            self._preferred_healthy_ms = min(self._preferred_healthy_ms, delay_ms - HOLD_DOWN_MS)
        if self._preferred_name in raft.slow_names:
            self._preferred_healthy_ms = max(self._preferred_healthy_ms - HOLD_DOWN_MS, 0)
        elif is_candidate and raft.leader and raft.leader.is_follower_current(self._preferred_name):
            self._preferred_healthy_ms += self.probes.interval_ms
        if not delay_ms and self._preferred_name in self.scores_ms.keys() - raft.slow_names:
            self.probes.keep_active(ACTIVE_DURATION_MS)  # It is running, and may soon be eligible.
        if self._preferred_healthy_ms > delay_ms:
            self._transfer_leadership(self._preferred_name, "failback")

    def _transfer_leadership(self, successor: str, reason: str) -> None:
        assert self._raft.leader
        logger.info("transferring leadership to %s", successor, extra=self._describe_scores(reason))
        self._evidence_ms = self._preferred_healthy_ms = 0
        self._raft.leader.choose_successor({successor})

    def _update_suspicion(self, repeats_challenge: bool) -> None:
        raft, election = self._raft, self._raft.election
        previous, election.suspicion = election.suspicion, None
        if (link := self.probes.get_leader_link()) is None:
            return
        timeout_ms = self._silence_timeout_ms + self._tolerance_ms + self._get_leader_backlog_ms()
        silence_deadline_ms = link.contact_ms + link.gap_ms + timeout_ms
        if raft.now_ms >= silence_deadline_ms:
            election.suspicion = "silent"
        elif self._evidence_ms == EVIDENCE_THRESHOLD_MS:
            election.suspicion = "slow"
        else:
            self.deadline_ms = min(self.deadline_ms, silence_deadline_ms)
            return
        if not previous and (name := raft.leader_name):
            raft.slow_names.add(name)
            overdue_ms = raft.now_ms - link.contact_ms - link.gap_ms
            self._predecessor.record_leader(name, overdue_ms, True, raft.now_ms)
            details = self._describe_scores(election.suspicion)
            details["silence_ms"] = round(raft.now_ms - link.contact_ms)
            logger.info("suspecting leader %s", raft.leader_name, extra=details)
        if self._is_candidate and (repeats_challenge or not previous):
            election.start_pre_vote()

    def _describe_scores(self, reason: str) -> dict[str, object]:
        scores_ms = {
            name: {resource: round(value) for resource, value in terms.items()}
            for name, terms in self._components.items()
        }
        return {"reason": reason, "scores_ms": scores_ms}
