"""Timeouts and size bounds of a replica."""

from dataclasses import dataclass

from stickystats.versions import MAX_PROTOCOL_VERSION

MIB = 1 << 20


@dataclass(frozen=True, slots=True)
class Settings:
    max_protocol_version: int = MAX_PROTOCOL_VERSION  # See `version_negotiation`.
    heartbeat_interval_ms: float = 200
    # A follower campaigns after 1 to 1.25 times this much silence from the leader.
    election_timeout_ms: float = 850
    # The shortest interval between probes; the longest is `heartbeat_interval_ms`.
    probe_interval_ms: float = 50
    # While work is open, followers replace a leader whose next message is this late, plus a margin
    # that grows with their own round trips and load: see `selection`.
    silence_timeout_ms: float = 80
    # True for the coordinator, which measures the paths between groups: see `paths`.
    watches_paths: bool = False
    # First retry of an election, a read or a chunk request. Elections and chunks back off.
    retry_timeout_ms: float = 100
    # A timer that fires this late shows that the local process was stalled.
    stall_threshold_ms: float = 30
    # True: followers learn each commit index at once, for one more message per follower and batch.
    # False: they learn it with the next heartbeat, unless they wait on a read or on a proposal,
    # and so do the entries themselves for the followers that a quorum does not need.
    broadcasts_commit: bool = True
    # Entries that are still uncommitted after this long go to every follower.
    fanout_timeout_ms: float = 10
    max_append_bytes: int = MIB
    max_in_flight_bytes: int = 8 * MIB
    max_pending_proposal_bytes: int = 64 * MIB
    max_pending_reads: int = 100_000
    max_entries_per_flush: int = 512
    segment_bytes: int = 4 * MIB
    checkpoint_interval_ms: float = 10_000
    checkpoint_bytes: int = 8 * MIB
    # Applying pauses while this much waits behind a checkpoint that is being written.
    max_overlay_bytes: int = 64 * MIB
    # Checkpointed entries kept in memory, so that a lagging follower needs no state transfer.
    retained_log_bytes: int = 8 * MIB
    chunk_bytes: int = MIB
