"""Whether a majority of the group has disk space, from each replica's own measurements.

This is volatile, and affects only which work is accepted and who leads: a write that fails for lack
of space counts towards no quorum, whatever the levels say. A replica with space sends nothing.
"""

import logging
from collections.abc import Callable
from math import inf

from stickystats.consensus.leadership.probes import Probes
from stickystats.consensus.messages import DiskReport
from stickystats.consensus.raft import Raft
from stickystats.consensus.storage.disk import DiskLevel

logger = logging.getLogger(__name__)

# It sets no timer: heartbeats and election timeouts already wake the replica.
MEASUREMENT_INTERVAL_MS = 350
REPORT_LIFETIME_MS = 3000  # The report that ends a shortage is sent once, and can be lost.
# Replicas store the same bytes, or share a disk, so the others often report a shortage soon after.
TRANSFER_DELAY_MS = 1000


class GroupSpace:
    def __init__(self, raft: Raft, probes: Probes, measure_level: Callable[[], DiskLevel]) -> None:
        self._raft = raft
        self._probes = probes
        self._measure_level = measure_level
        self._reports: dict[str, tuple[DiskLevel, float]] = {}  # By peer, with the expiry time.
        self._measurement_ms = self._transfer_ms = -inf
        self.own_level = self.group_level = DiskLevel.OK

    def receive_report(self, sender: str, report: DiskReport) -> None:
        self._reports[sender] = (DiskLevel(report.level), self._raft.now_ms + REPORT_LIFETIME_MS)
        self._update_group_level()

    def check_space(self) -> None:
        """Run with the consensus steps, before the application's flush."""
        raft = self._raft
        if raft.now_ms < self._measurement_ms + MEASUREMENT_INTERVAL_MS:
            return
        self._measurement_ms = raft.now_ms
        previous_level, self.own_level = self.own_level, self._measure_level()
        raft.election.is_disk_exhausted = self.own_level == DiskLevel.EXHAUSTED
        if previous_level or self.own_level:
            raft.outbox += [(name, DiskReport(self.own_level.value)) for name in raft.peer_names]
        self._update_group_level()
        if not self.own_level or self.group_level:
            self._transfer_ms = raft.now_ms + TRANSFER_DELAY_MS
        elif raft.leader and raft.now_ms >= self._transfer_ms:
            self._transfer_leadership()

    def _update_group_level(self) -> None:
        """Take the best level that a majority of the replicas, all of them connected, has."""
        raft = self._raft
        levels = [self.own_level]
        for name in set(raft.peer_names) - raft.disconnected_names:
            level, expiry_ms = self._reports.get(name, (DiskLevel.OK, inf))
            levels.append(level if raft.now_ms < expiry_ms else DiskLevel.OK)
        majority_count = (len(raft.peer_names) + 1) // 2 + 1
        self.group_level = max(sorted(levels)[:majority_count])

    def _transfer_leadership(self) -> None:
        """Only a probe tells whether a peer could serve. One that cannot would hand it back."""
        raft, probes = self._raft, self._probes
        assert raft.leader
        probes.keep_active(REPORT_LIFETIME_MS)
        names = {
            name
            for name, link in probes.links.items()
            if link.report and link.report.is_eligible and raft.leader.is_follower_current(name)
            if raft.now_ms < link.report_ms + MEASUREMENT_INTERVAL_MS
        }
        if names and raft.leader.successor is None:
            logger.info("transferring leadership", extra={"reason": "disk full"})
            raft.leader.choose_successor(names)
