"""Measures a replica and its links to its group, and exchanges the results with its peers.

While work is open, every replica sends every peer a `Probe` per interval, through the same queue as
the log's entries. An idle group sends none. A wake-up costs about 0.3 ms of CPU time, so a site's
probes travel with the heartbeat and its acknowledgements until a replica has evidence against the
leader. In between, one follower gets keepalives, and alerts the others when it misses one.

Delay that a replica's own work explains is subtracted, because that work would follow the
leadership to any other replica. So is its wait for a core, which the CPU load measures instead.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import TYPE_CHECKING, NamedTuple

from stickystats.consensus.messages import Keepalive, PathDelays, Probe, Report

if TYPE_CHECKING:
    from stickystats.consensus.raft import Raft

# 20 Mbit/s. A connection that is at least this fast is not blamed for the time that its bytes take.
MIN_LINK_BYTES_PER_MS = 2500
# 100 Mbit/s. The same for the sum of a replica's connections to other groups.
MIN_MACHINE_BYTES_PER_MS = 12_500
MAX_TRAFFIC_MS = 5000  # A faster link that has carried much is excused for at most this long.
MISSED_KEEPALIVE_MS = 40  # after it was due
SATURATED_SHARE = 0.9  # of one core, which is all that Python code can use


class Readings(NamedTuple):
    """What only the host can measure."""

    cpu_load: float = 0  # threads that compete for each core, in the last few intervals
    usual_cpu_load: float = 0  # the same, in the last few seconds
    busy_time_ms: float = 0  # for which this process has run or waited for a core, cumulative
    loss_rate: float = 0  # the share of recent TCP segments to the group that were lost
    cpu_set_id: int = 0  # equal for processes that run on the same cores; 0 if unknown
    has_loss: bool = False  # any connection to the group has recently lost several segments


@dataclass(slots=True)
class Link:
    """What a replica knows about one peer."""

    report: Report | None = None
    report_ms: float = -inf  # when `report` arrived
    contact_ms: float = 0  # the peer's silence is counted from here
    interval_ms: float = 0  # between its probes
    gap_ms: float = 0  # between its messages of any kind, while it leads
    round_trip_ms: float = 0
    # From the arrival of the oldest probe that is not echoed yet: its `sent_ms` minus local time.
    echo_offset_ms: float | None = None
    sent_ms: float = 0  # of the last message to the peer
    drained_ms: float = 0  # when the bytes sent so far have left, at `MIN_LINK_BYTES_PER_MS`


class Probes:
    def __init__(self, raft: "Raft", read_sensors: Callable[[], Readings]) -> None:
        self._raft = raft
        self._read_sensors = read_sensors
        self.interval_ms = self._min_interval_ms = raft.settings.probe_interval_ms
        self._is_peer_urgent = self._is_urgent = False
        self._has_idle_cores = True  # Otherwise keepalives would take time from the releases.
        self._monitor_name = ""  # the follower that gets keepalives until the next probe
        self.links = {name: Link(gap_ms=self._min_interval_ms) for name in raft.peer_names}
        self.deadline_ms = inf
        self.busy_ms = 0.0  # of the latest report
        self._own_end_ms = self._end_ms = -inf  # of probing; the second includes peers' requests
        self._report_ms = raft.now_ms
        self._busy_time_ms = self._previous_busy_ms = self._backlog_ms = 0.0
        self._traffic_end_ms, self._peak_traffic_ms = raft.now_ms, 0.0

    def keep_active(self, duration_ms: float) -> None:
        """Make the whole group probe for at least `duration_ms`."""
        self._own_end_ms = max(self._own_end_ms, self._raft.now_ms + duration_ms)
        self._extend_activity(duration_ms)

    def _advance_deadline(self) -> None:
        earliest_ms = max(self.get_earliest_probe_ms(), self._raft.now_ms)
        self.deadline_ms = min(self.deadline_ms, earliest_ms)

    def _extend_activity(self, duration_ms: float) -> None:
        now_ms = self._raft.now_ms
        self._end_ms = max(self._end_ms, now_ms + duration_ms)
        if self.deadline_ms == inf:
            self.deadline_ms = self._report_ms = now_ms
            for link in self.links.values():
                link.contact_ms, link.echo_offset_ms = now_ms, None

    def stop_if_idle(self) -> bool:
        if self._raft.now_ms >= self._end_ms:
            self.deadline_ms = inf
        return self.deadline_ms == inf

    def record_sent_bytes(self, name: str, size_bytes: int) -> None:
        link = self.links[name]
        link.sent_ms = self._raft.now_ms
        start_ms = max(link.drained_ms, self._raft.now_ms)
        # The bound keeps a fast link that has carried much from being excused for long.
        max_drained_ms = self._raft.now_ms + self._raft.settings.election_timeout_ms
        link.drained_ms = min(start_ms + size_bytes / MIN_LINK_BYTES_PER_MS, max_drained_ms)

    def record_remote_bytes(self, size_bytes: int) -> None:
        """Count traffic with other groups as own work: it shares the link with the probes."""
        transfer_ms = size_bytes / MIN_MACHINE_BYTES_PER_MS
        backlog_ms = min(self._get_traffic_backlog_ms() + transfer_ms, MAX_TRAFFIC_MS)
        self._traffic_end_ms = self._raft.now_ms + backlog_ms
        if self.deadline_ms < inf:
            self._peak_traffic_ms = max(self._peak_traffic_ms, backlog_ms)
            if transfer_ms > self._min_interval_ms:  # The report must precede such a burst.
                self.deadline_ms = min(self.deadline_ms, self._raft.now_ms)

    def _get_traffic_backlog_ms(self) -> float:
        return max(self._traffic_end_ms - self._raft.now_ms, 0)

    def record_contact(self, name: str) -> None:
        self.links[name].contact_ms = self._raft.now_ms

    def record_partial_input(self, name: str, size_bytes: int, now_ms: float) -> None:
        """Count part of a large message. On a thin link, the sender still becomes silent."""
        link = self.links[name]
        link.contact_ms = min(link.contact_ms + size_bytes / MIN_LINK_BYTES_PER_MS, now_ms)

    def receive_probe(self, sender: str, probe: Probe) -> None:
        link, now_ms = self.links[sender], self._raft.now_ms
        if probe.active_ms > 0:
            self._extend_activity(probe.active_ms)
        leader_link = self.get_leader_link()
        if probe.is_urgent and leader_link and leader_link.gap_ms > self._min_interval_ms:
            # The leader answers the same probe, unless the sender has missed a keepalive.
            leader_link.gap_ms = self._min_interval_ms
            missed_ms = now_ms - self._min_interval_ms - MISSED_KEEPALIVE_MS
            leader_link.contact_ms = max(leader_link.contact_ms, missed_ms)
        link.gap_ms = probe.gap_ms
        if (probe.is_urgent or link is leader_link) and self.deadline_ms < inf:
            self._is_peer_urgent |= probe.is_urgent
            self._advance_deadline()
        link.report, link.report_ms, link.interval_ms = probe.report, now_ms, probe.interval_ms
        if link.echo_offset_ms is None:
            link.echo_offset_ms = probe.sent_ms - now_ms
        if probe.echo_ms is not None:
            link.round_trip_ms = now_ms - probe.echo_ms

    def get_leader_link(self) -> Link | None:
        return self.links.get(self._raft.leader_name or "")

    def get_missed_keepalive_ms(self) -> float:
        """Return the time from which the leader's next message is overdue."""
        link = self.get_leader_link()
        return link.contact_ms + link.gap_ms + MISSED_KEEPALIVE_MS if link else inf

    def get_earliest_probe_ms(self) -> float:
        return self._report_ms + self._min_interval_ms

    def send_keepalive(self) -> float:
        """Run on the leader. Return when the next one is due."""
        raft, name = self._raft, self._monitor_name
        due_ms = self.links[name].sent_ms + self._min_interval_ms if name else inf
        if name and any(recipient == name for recipient, _ in raft.outbox):
            return raft.now_ms + self._min_interval_ms
        if raft.now_ms < due_ms - self._min_interval_ms / 5:  # An early one shares a wake-up.
            return due_ms
        raft.outbox.append((name, Keepalive()))
        return raft.now_ms + self._min_interval_ms

    def create_report(self, stall_ms: float, is_eligible: bool, paths: PathDelays) -> Report:
        """`stall_ms` is how late this call is. No peer is blamed for that time."""
        raft, now_ms, readings = self._raft, self._raft.now_ms, self._read_sensors()
        self.busy_ms = busy_ms = self._measure_busy_ms(readings.busy_time_ms, stall_ms)
        # Only more segments can show which end of a connection loses them.
        self._is_urgent |= readings.has_loss
        self._has_idle_cores = readings.usual_cpu_load < 1
        round_trips_ms = {}
        for name, link in self.links.items():
            link.contact_ms = min(link.contact_ms + stall_ms, now_ms)
            interval_ms = link.gap_ms if name == raft.leader_name else link.interval_ms
            expected_gap_ms = interval_ms + (link.report.busy_ms if link.report else 0)
            overdue_ms = now_ms - link.contact_ms - expected_gap_ms
            round_trips_ms[name] = max(link.round_trip_ms - busy_ms, overdue_ms, 0)
        return Report(
            is_eligible,
            readings.cpu_set_id,
            readings.cpu_load,
            max(readings.cpu_load, readings.usual_cpu_load),
            readings.loss_rate,
            busy_ms,
            max(raft.take_sync_duration_ms() - busy_ms, 0),
            round_trips_ms,
            paths,
        )

    def send_report(self, report: Report, is_urgent: bool) -> None:
        raft, now_ms = self._raft, self._raft.now_ms
        is_urgent |= self._is_urgent or now_ms >= self.get_missed_keepalive_ms()
        is_frequent = is_urgent or self._is_peer_urgent or raft.settings.watches_paths
        interval_ms = self._min_interval_ms if is_frequent else self._get_routine_interval_ms()
        has_monitor = raft.leader and not is_frequent and self._has_idle_cores
        self._monitor_name = self._select_monitor() if has_monitor else ""
        self.interval_ms, self.deadline_ms = interval_ms, now_ms + interval_ms
        self._is_peer_urgent = self._is_urgent = False
        for name, link in self.links.items():
            if is_urgent:  # The peer answers at once, unless its link has just become slow too.
                gap_ms = max(now_ms - link.contact_ms, self._min_interval_ms)
                link.interval_ms = min(link.interval_ms, gap_ms)
            sent_ms = max(link.drained_ms, now_ms)
            offset_ms, link.echo_offset_ms = link.echo_offset_ms, None
            echo_ms = None if offset_ms is None else sent_ms + offset_ms + report.busy_ms
            active_ms = self._own_end_ms - now_ms
            gap_ms = self._min_interval_ms if name == self._monitor_name else interval_ms
            probe = Probe(sent_ms, echo_ms, active_ms, interval_ms, gap_ms, is_urgent, report)
            raft.outbox.append((name, probe))

    def _get_routine_interval_ms(self) -> float:
        """A leader probes with its heartbeat. A follower answers that, just before it is due."""
        raft = self._raft
        if raft.leader:
            return max(raft.leader.heartbeat_deadline_ms - raft.now_ms, self._min_interval_ms)
        return raft.settings.heartbeat_interval_ms + MISSED_KEEPALIVE_MS / 2

    def _select_monitor(self) -> str:
        """Usually the follower that gets entries at once, each of which replaces a keepalive."""
        raft = self._raft
        ranks = {name: (name not in raft.slow_names, raft.ranks[name]) for name in self.links}
        return max(ranks, key=ranks.__getitem__, default="")

    def _measure_busy_ms(self, busy_time_ms: float, stall_ms: float) -> float:
        """Return for how long this process's own work can have delayed a message."""
        previous_ms, elapsed_ms = self._previous_busy_ms, self._raft.now_ms - self._report_ms
        share = (busy_time_ms - self._busy_time_ms) / max(elapsed_ms, 1)
        self._busy_time_ms, self._report_ms = busy_time_ms, self._raft.now_ms
        # A round trip can span two intervals. In a saturated process, queues grow for longer.
        self._previous_busy_ms = min(share, 1) * (self._min_interval_ms + stall_ms)
        backlog_ms = self._backlog_ms + min(share - SATURATED_SHARE, 0.5) * elapsed_ms
        self._backlog_ms = min(max(backlog_ms, 0), self._raft.settings.election_timeout_ms)
        peak_ms, self._peak_traffic_ms = self._peak_traffic_ms, self._get_traffic_backlog_ms()
        peak_ms = max(peak_ms, self._peak_traffic_ms)
        traffic_ms = min(peak_ms, self._raft.settings.election_timeout_ms)
        return max(previous_ms, self._previous_busy_ms) + max(self._backlog_ms, traffic_ms)
