"""One replica without I/O: Raft, the apply loop, records, checkpoints and state transfer.

For each batch of inputs, a host calls `tick`, then delivers the inputs (`receive`, `set_connected`,
`complete_log_write`, `DiskJob.complete`, calls into the application), then calls `flush` and
performs its output. It starts a batch no later than `get_deadline_ms`. After `DamagedState` from
any call, it boots a new replica.

Most batches hold only messages for the application, and their flush skips the consensus steps. A
host that adds an input other than a method of `Replica` to such a batch calls `request_consensus`.
"""

import logging
from collections.abc import Callable, Sequence
from math import inf
from random import Random
from typing import Generic, Literal, TypeVar

import msgspec

from stickystats.consensus.comparison import Comparison
from stickystats.consensus.interface import Application, Group, Migration, Peer, Records
from stickystats.consensus.leadership.paths import PATH_PREFIX
from stickystats.consensus.leadership.probes import Readings
from stickystats.consensus.leadership.selection import Selection
from stickystats.consensus.lineage import NONCE_PREFIX
from stickystats.consensus.machine import Machine
from stickystats.consensus.messages import (
    HEADER_BYTES,
    Acknowledgement,
    Append,
    ApplicationMessage,
    BaseMessage,
    Boot,
    Chunk,
    ChunkRequest,
    Digest,
    DigestRequest,
    DiskReport,
    Keepalive,
    Probe,
    ReadReply,
    ReadRequest,
    TimeoutNow,
    decode_message,
    encode_message,
)
from stickystats.consensus.provenance import Provenance
from stickystats.consensus.raft import Raft
from stickystats.consensus.reads import Reads
from stickystats.consensus.recovery import Recovery
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.checkpoints import Checkpoints
from stickystats.consensus.storage.disk import Disk, DiskJob, DiskLevel, SegmentWrite
from stickystats.consensus.storage.overlay import Overlay
from stickystats.consensus.storage.segments import Batch
from stickystats.consensus.storage.space import GroupSpace
from stickystats.consensus.storage.witness import encode_witness
from stickystats.consensus.version_negotiation import VersionNegotiation

logger = logging.getLogger(__name__)

NONCE_BYTES = 16
DISK_STALL_MS = 5000
# No flush this close to a consensus deadline is skipped: it can move the deadline, or share the
# timer's wake-up.
DEADLINE_MARGIN_MS = 10
A = TypeVar("A", bound=Application)
State = Literal["leader", "follower", "recovering"]


class Output(msgspec.Struct):
    replica_messages: list[tuple[str, bytes]]
    peer_messages: list[tuple[Peer, bytes]]
    log_write: SegmentWrite | None = None
    job: DiskJob | None = None


class Replica(Generic[A]):
    def __init__(
        self,
        name: str,
        replica_names: Sequence[str],
        disk: Disk,
        create_application: Callable[[Group], A],
        *,
        settings: Settings,
        random: Random,
        now_ms: float,
        overrides_quorum: bool = False,
        is_diverged: bool = False,
        unix_time_us: int = 0,
        read_sensors: Callable[[], Readings] = Readings,
        create_migration: Callable[[Group, A], Migration] | None = None,
    ) -> None:
        """Boot from `disk`, blocking. `random` yields the boot nonce, so it must never repeat.

        `overrides_quorum` trusts the disk whatever its age, which can lose committed entries.
        The first term after it is at least `unix_time_us`. With `is_diverged`, a damaged database
        leaves nothing of the disk in use, not even its term.
        """
        peer_names = sorted(set(replica_names) - {name})
        recovery = Recovery(
            disk, settings, bool(peer_names), overrides_quorum, unix_time_us, is_diverged
        )
        boot = Boot(name, NONCE_PREFIX + random.randbytes(NONCE_BYTES))
        self.raft = Raft(boot, peer_names, recovery, settings, random, now_ms)
        self.selection = Selection(self.raft, read_sensors)
        self.space = GroupSpace(self.raft, self.selection.probes, disk.measure_level)
        self._disk = disk
        self._writer = recovery.writer
        self._written_batch = recovery.batch
        self._overlay = Overlay(disk.database)
        self._reads = Reads(self.raft)
        self._leadership_term: int | None = None  # as last reported to the application
        self._nonce_index: int | None = None
        self._consensus_deadline_ms = -inf
        self._has_application_message = False  # in this batch
        self.application = create_application(self)
        self.raft.create_cold_start_command = self.application.create_cold_start_command
        self._migration = create_migration(self, self.application) if create_migration else None
        self._applier = self._migration or self.application
        self.machine = Machine(self._applier, self._overlay, settings.max_protocol_version)
        self.versions = VersionNegotiation(self.raft, self.machine)
        self.provenance = Provenance(name, peer_names)
        if recovery.checkpoint is None:
            self._applier.restore(None)
        else:
            self.machine.restore_checkpoint(recovery.checkpoint)
            self.provenance.restore_checkpoint(recovery.checkpoint)
        self.checkpoints = Checkpoints(
            self.raft, self.machine, self._overlay, disk, self.provenance
        )
        self.comparison = Comparison(self.raft, self.machine, self._overlay, self.provenance)
        self.checkpoints.get_dispute = lambda: self.comparison.dispute
        self.selection.has_space = lambda: not self.space.own_level
        self._compacted_index = 0

    @property
    def records(self) -> Records:
        return self._overlay

    @property
    def term(self) -> int:
        return self.raft.term

    @property
    def protocol_version(self) -> int:
        return self.machine.protocol_version

    @property
    def leader_name(self) -> str | None:
        return self.raft.leader_name

    @property
    def is_trusted(self) -> bool:
        return self.raft.is_trusted

    @property
    def peer_names(self) -> list[str]:
        return self.raft.peer_names

    @property
    def is_migrating(self) -> bool:
        return self._migration is not None and self._migration.is_pending

    @property
    def disk_level(self) -> DiskLevel:
        return self.space.group_level

    def is_replica_slow(self, name: str) -> bool:
        raft = self.raft
        progress = raft.leader.progress.get(name) if raft.leader else None
        is_recovering = progress is not None and not progress.is_trusted
        unusable = (raft.slow_names, raft.disconnected_names, self.comparison.diverged_names)
        return is_recovering or any(name in names for names in unusable)

    def send_to_replica(self, name: str, payload: bytes) -> None:
        self.raft.outbox.append((name, ApplicationMessage(payload)))

    def request_consensus(self) -> None:
        """Make the next flush run the consensus steps."""
        self._consensus_deadline_ms = -inf

    def propose(self, command: bytes) -> None:
        self.request_consensus()
        self.raft.propose(command)

    def request_read(self, callback: Callable[[], None]) -> None:
        self.request_consensus()
        if not self.comparison.is_suspended:
            self._reads.add(callback)

    def transfer_leadership(self, successor: str | None = None) -> None:
        self.request_consensus()
        if self.raft.leader:
            names = {successor} if successor else set(self.raft.peer_names)
            self.raft.leader.choose_successor(names - self.comparison.diverged_names)

    def get_state(self) -> State:
        if not self.raft.is_trusted or self.comparison.is_suspended or self.is_migrating:
            return "recovering"
        return "follower" if self._leadership_term is None else "leader"

    def get_deadline_ms(self) -> float:
        """Valid after a flush."""
        return min(self._consensus_deadline_ms, self.application.get_deadline_ms())

    def _compute_consensus_deadline_ms(self) -> float:
        raft, machine, reads = self.raft, self.machine, self._reads
        if (machine.applied_index < raft.commit_index and self._get_apply_count()) or (
            not reads.is_idle
            and reads.is_callback_due(machine.applied_index, machine.applied_term)
            and not self.is_migrating
        ):
            return raft.now_ms
        return min(
            raft.get_deadline_ms(),
            reads.deadline_ms,
            self.selection.deadline_ms,
            self.checkpoints.get_deadline_ms(),
        )

    def tick(self, now_ms: float) -> None:
        self.raft.tick(now_ms)
        self.application.tick(now_ms)

    def set_connected(self, name: str, is_connected: bool) -> None:
        self.request_consensus()
        self.raft.set_connected(name, is_connected)
        if not is_connected:
            self.versions.remove_peer(name)
        self.comparison.request_round()

    def set_peer_connected(self, peer: Peer, is_connected: bool) -> None:
        self.request_consensus()
        self.selection.paths.set_connected(peer, is_connected)
        self.application.set_connected(peer, is_connected)

    def receive_from_peer(self, peer: Peer, payload: bytes) -> None:
        """Handle a message from another group."""
        if payload.startswith(PATH_PREFIX):
            self.request_consensus()
            self.selection.paths.receive(peer, payload)
        else:
            self._has_application_message = True
            self.selection.paths.record_input(peer, len(payload), self.raft.now_ms)
            self.application.receive(peer, payload)

    def receive(self, sender: str, payload: bytes) -> None:
        """Handle a message from another replica of this group."""
        if sender not in self.raft.peer_names:
            logger.warning("dropping a consensus message from unknown replica %r", sender)
            return
        if len(payload) >= HEADER_BYTES and not self.versions.accept_header(
            sender, payload[0], payload[1]
        ):
            return
        try:
            message = decode_message(payload)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.warning("dropping a consensus message from %s: %s", sender, error)
            return
        self.selection.probes.record_contact(sender)
        # In order of frequency.
        if isinstance(message, ApplicationMessage):
            self._has_application_message = True
            if not self.comparison.is_suspended:
                self.application.receive_from_replica(sender, message.payload)
            return
        self.request_consensus()
        if isinstance(message, (Append, Acknowledgement)):
            self._receive_raft_message(sender, message)
        elif isinstance(message, Probe):
            self.selection.probes.receive_probe(sender, message)
        elif isinstance(message, DiskReport):
            self.space.receive_report(sender, message)
        elif isinstance(message, ReadReply):
            self._reads.receive_reply(message)
        elif isinstance(message, (DigestRequest, Digest)):
            self.comparison.receive(sender, message)
        elif isinstance(message, ChunkRequest) and not (
            self.raft.history.accept_message(sender, message)
            and self.comparison.allows_transfer(message)
        ):
            pass
        elif isinstance(message, TimeoutNow) and self.comparison.is_diverged:
            pass  # Two diverged replicas would otherwise pass the leadership back and forth.
        elif isinstance(message, ReadRequest) and self.comparison.is_disputed:
            pass  # The sender may have the disputed state, and have missed the digest that differs.
        elif isinstance(message, (ChunkRequest, Chunk)):
            if isinstance(message, Chunk) and message.term == self.raft.term:
                self.comparison.add_dispute(message.dispute)  # A copy is as doubtful as its source.
            self.checkpoints.receive(sender, message)
        elif not isinstance(message, Keepalive):
            self._receive_raft_message(sender, message)

    def _receive_raft_message(self, sender: str, message: BaseMessage) -> None:
        self.raft.receive(sender, message)
        if self._leadership_term is not None and not self.raft.leader:
            self._report_leadership_loss()

    def flush(self, start_log_write: Callable[[int, int, bytes], None]) -> Output:
        """Apply what is committed, flush the application, and return the work for the host.

        A follower's sync is on the commit path, and applying earlier entries is not. So its log
        write can go to `start_log_write` first, instead of into the output.

        A replica that has just woken up has cold caches, so each step is skipped unless it is due.
        """
        raft, probes, paths = self.raft, self.selection.probes, self.selection.paths
        has_backlog = raft.follower and self.machine.applied_index < raft.commit_index
        if has_backlog and (log_write := self._take_log_write()):
            start_log_write(*log_write)
        horizon_ms = raft.now_ms + DEADLINE_MARGIN_MS
        # Any message from the leader ends a suspicion of its silence.
        if not self._has_application_message or raft.election.suspicion:
            self._consensus_deadline_ms = -inf
        self._has_application_message = False
        if self._consensus_deadline_ms <= horizon_ms:
            self._commit_entries()
        peer_messages = self.application.flush()
        if peer_messages:
            probes.record_remote_bytes(sum([len(it) for _, it in peer_messages]))
        if raft.leader and raft.settings.watches_paths:
            paths.watch_late_groups(peer_messages)
        output = Output([], peer_messages)
        if self._consensus_deadline_ms <= horizon_ms or probes.deadline_ms <= horizon_ms:
            self._replicate_entries(output)
        if paths.outbox:
            output.peer_messages, paths.outbox = peer_messages + paths.outbox, []
        for name, message in raft.outbox:
            payload = encode_message(
                message, self.machine.protocol_version, raft.settings.max_protocol_version
            )
            probes.record_sent_bytes(name, len(payload))
            output.replica_messages.append((name, payload))
        raft.outbox.clear()
        return output

    def _commit_entries(self) -> None:
        """The consensus steps that precede the application's flush."""
        raft, machine, reads = self.raft, self.machine, self._reads
        comparison = self.comparison
        self.space.check_space()
        raft.process_inputs()
        if self._leadership_term is not None and (not raft.leader or comparison.is_suspended):
            self._report_leadership_loss()
        if machine.applied_index < raft.commit_index:
            for _ in range(self._get_apply_count()):
                machine.apply_entry(raft.log.get_entry(machine.applied_index + 1))
                if machine.applied_index == comparison.due_index:
                    comparison.send_digest()
        if not raft.is_trusted:
            self._update_trust()
        if raft.leader and raft.peer_names:
            comparison.start_round()
            if comparison.is_diverged or self._is_blocked_by_disk():
                self.transfer_leadership()
        if raft.leader and self._leadership_term is None and not comparison.is_suspended:
            self._report_leadership_gain(raft.leader.first_index)
        if not reads.is_idle:
            reads.exchange_messages()
            if not self.is_migrating:
                reads.run_callbacks(machine.applied_index, machine.applied_term)

    def _replicate_entries(self, output: Output) -> None:
        """The consensus steps that follow the application's flush."""
        raft = self.raft
        if not self._reads.is_idle or (raft.leader and raft.leader.reads):
            self._reads.exchange_messages()
        if self._leadership_term is not None:
            self.versions.propose_version()
        raft.send_messages()
        self.selection.check_leader()
        output.log_write = self._take_log_write()
        output.job = self.checkpoints.take_job()
        self._consensus_deadline_ms = self._compute_consensus_deadline_ms()

    def is_disk_stalled(self) -> bool:
        """Return whether a log write, or a checkpoint that blocks the apply loop, is overdue."""
        raft = self.raft
        age_ms = max(raft.get_write_age_ms(), self.checkpoints.get_blocking_job_age_ms())
        # A pause of the process stops its disk threads too.
        return min(age_ms, raft.now_ms - raft.resume_ms) >= DISK_STALL_MS

    def _is_blocked_by_disk(self) -> bool:
        """Return whether the followers commit entries that this leader's disk holds up."""
        local_index = min(self.raft.durable_index, self.machine.applied_index)
        return self.raft.commit_index > local_index and self.is_disk_stalled()

    def _get_apply_count(self) -> int:
        """Return how many committed entries the next flush applies."""
        raft = self.raft
        if self.checkpoints.is_apply_paused():
            return 0
        backlog_count = raft.commit_index - self.machine.applied_index
        return min(backlog_count, raft.settings.max_entries_per_flush)

    def has_caught_up(self) -> bool:
        """Return whether the disk holds the log through a committed entry with this boot's nonce.

        Counterexample for trusting any earlier: B loses its disk, catches up with A, a deposed
        leader, and then helps A to commit over the entries of the later term that B forgot.
        """
        raft = self.raft
        if self._nonce_index is None and self.machine.nonces.get(raft.name) == raft.boot.nonce:
            self._nonce_index = self.machine.applied_index
        return self._nonce_index is not None and raft.durable_index >= self._nonce_index

    def _update_trust(self) -> None:
        raft = self.raft
        if self.has_caught_up():
            self.write_witness(raft.durable_batch, is_trusted=True)
            raft.is_trusted = True
            raft.required_index = 0
            logger.info("trusted at index %d in term %d", raft.durable_index, raft.term)

    def _report_leadership_loss(self) -> None:
        logger.info("no longer the leader of term %d", self._leadership_term)
        self._leadership_term = None
        self._applier.set_leadership(False)

    def _report_leadership_gain(self, first_index: int) -> None:
        raft = self.raft
        if raft.is_trusted and self.machine.applied_index >= first_index:
            self.versions.propose_version()  # The application never leads below `min_version`.
            if (
                self.versions.is_proposal_pending
                or self.protocol_version < self.versions.min_version
            ):
                return
            logger.info(
                "leader of term %d", raft.term, extra={"reason": raft.election.campaign_reason}
            )
            self._leadership_term = raft.term
            self._applier.set_leadership(True)

    def _take_log_write(self) -> SegmentWrite | None:
        if (batch := self.raft.take_batch()) is None:
            return None
        checkpoints = self.checkpoints
        if self._compacted_index < checkpoints.index:
            # No batch is in flight, so every segment that the writer knows of is durable.
            self._compacted_index = checkpoints.index
            numbers = self._writer.take_obsolete_numbers(checkpoints.index)
            checkpoints.obsolete_segment_numbers += numbers
        self._written_batch = batch
        return self._writer.plan_write(batch)

    def complete_log_write(self) -> None:
        """Report that the last log write is durable."""
        self.request_consensus()
        self.write_witness(self._written_batch, self.raft.is_trusted)
        self.raft.complete_batch(self._written_batch)

    def write_witness(self, batch: Batch, is_trusted: bool) -> None:
        """† Runs after each sync, and before the vote or append in `batch` counts.

        Counterexample for writing it later: B acknowledges x, crashes, and restarts from an older
        disk, which the stale witness accepts. Writing it earlier makes a plain crash look like an
        old disk, and costs availability.
        """
        raft = self.raft
        commit_index = min(raft.commit_index, raft.durable_index)
        self._disk.witness.write(encode_witness(batch, is_trusted, raft.log, commit_index))
