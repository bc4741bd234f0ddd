"""One replica without I/O: Raft, the apply loop, records, checkpoints and state transfer.

For each batch of inputs, a host calls `tick`, then delivers the inputs (`receive`, `set_connected`,
`DiskJob.complete`, calls into the application), then calls `flush` and performs its output. It
starts a batch no later than `get_deadline_ms`. After `DamagedState` from any call, it calls
`Database.mark_damaged` and boots a new replica.
"""

import logging
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from typing import Generic, Literal, NamedTuple, TypeVar

import msgspec

from stickystats.consensus.checkpoints import Checkpoints
from stickystats.consensus.disk import Disk, DiskJob
from stickystats.consensus.errors import UnsupportedFormat
from stickystats.consensus.interface import Application, Group, Peer, Records
from stickystats.consensus.machine import Machine
from stickystats.consensus.messages import (
    Boot,
    Chunk,
    ChunkRequest,
    ReadReply,
    decode_message,
    encode_message,
)
from stickystats.consensus.overlay import Overlay
from stickystats.consensus.raft import Raft
from stickystats.consensus.reads import Reads
from stickystats.consensus.recovery import Recovery
from stickystats.consensus.segments import Batch
from stickystats.consensus.settings import Settings
from stickystats.consensus.witness import encode_witness

logger = logging.getLogger(__name__)

NONCE_BYTES = 16
A = TypeVar("A", bound=Application)
State = Literal["leader", "follower", "recovering"]


class Output(NamedTuple):
    replica_messages: list[tuple[str, bytes]]
    peer_messages: list[tuple[Peer, bytes]]
    jobs: list[DiskJob]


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
    ) -> None:
        """Boot from `disk`, blocking. `random` yields the boot nonce, so it must never repeat.

        `overrides_quorum` trusts the disk whatever its age, which can lose committed entries.
        """
        peer_names = sorted(set(replica_names) - {name})
        recovery = Recovery(disk, settings, bool(peer_names), overrides_quorum)
        boot = Boot(name, random.randbytes(NONCE_BYTES))
        self.raft = Raft(boot, peer_names, recovery, settings, random, now_ms)
        self._disk = disk
        self._writer = recovery.writer
        self._overlay = Overlay(disk.database)
        self._reads = Reads(self.raft)
        self._leadership_term: int | None = None  # as last reported to the application
        self._nonce_index: int | None = None
        self.application = create_application(self)
        self.machine = Machine(self.application, self._overlay)
        if recovery.checkpoint is None:
            self.application.restore(None)
        else:
            self.machine.restore_checkpoint(recovery.checkpoint)
        self.checkpoints = Checkpoints(self.raft, self.machine, self._overlay, disk.database)
        self._compacted_index = 0

    @property
    def records(self) -> Records:
        return self._overlay

    @property
    def term(self) -> int:
        return self.raft.term

    @property
    def leader_name(self) -> str | None:
        return self.raft.leader_name

    @property
    def is_trusted(self) -> bool:
        return self.raft.is_trusted

    def propose(self, command: bytes) -> None:
        self.raft.propose(command)

    def set_append_interval(self, interval_ms: float) -> None:
        self.raft.append_interval_ms = interval_ms

    def request_read(self, callback: Callable[[], None]) -> None:
        self._reads.add(callback)

    def transfer_leadership(self, successor: str | None = None) -> None:
        if self.raft.leader:
            self.raft.leader.choose_successor(successor)

    def get_state(self) -> State:
        if not self.raft.is_trusted:
            return "recovering"
        return "follower" if self._leadership_term is None else "leader"

    def get_deadline_ms(self) -> float:
        applied_index = self.machine.applied_index
        can_apply = (
            applied_index < self.raft.commit_index and not self.checkpoints.is_apply_paused()
        )
        if can_apply or self._reads.is_callback_due(applied_index, self.machine.applied_term):
            return self.raft.now_ms
        return min(
            self.raft.get_deadline_ms(),
            self._reads.deadline_ms,
            self.checkpoints.get_deadline_ms(),
            self.application.get_deadline_ms(),
        )

    def tick(self, now_ms: float) -> None:
        self.raft.tick(now_ms)
        self.application.tick(now_ms)

    def set_connected(self, name: str, is_connected: bool) -> None:
        self.raft.set_connected(name, is_connected)

    def receive(self, sender: str, payload: bytes) -> None:
        """Handle a message from another replica of this group."""
        if sender not in self.raft.peer_names:
            logger.warning("dropping a consensus message from unknown replica %r", sender)
            return
        try:
            message = decode_message(payload)
        except (msgspec.DecodeError, UnicodeDecodeError, UnsupportedFormat) as error:
            logger.warning("dropping a consensus message from %s: %s", sender, error)
            return
        if isinstance(message, ReadReply):
            self._reads.receive_reply(message)
        elif isinstance(message, (ChunkRequest, Chunk)):
            self.checkpoints.receive(sender, message)
        else:
            self.raft.receive(sender, message)
            self._report_leadership_loss()

    def flush(self) -> Output:
        """Apply what is committed, flush the application, and return the work for the host."""
        raft = self.raft
        raft.process_inputs()
        self._report_leadership_loss()
        self._apply_entries()
        if not raft.is_trusted:
            self._update_trust()
        self._report_leadership_gain()
        self._reads.exchange_messages()
        self._reads.run_callbacks(self.machine.applied_index, self.machine.applied_term)
        peer_messages = self.application.flush()
        self._reads.exchange_messages()
        raft.send_messages()
        jobs = [job for job in (self._take_log_job(), self.checkpoints.take_job()) if job]
        messages = [(name, encode_message(message)) for name, message in raft.outbox]
        raft.outbox.clear()
        return Output(messages, peer_messages, jobs)

    def _apply_entries(self) -> None:
        raft, machine = self.raft, self.machine
        if self.checkpoints.is_apply_paused():
            return
        limit = min(raft.commit_index, machine.applied_index + raft.settings.max_entries_per_flush)
        while machine.applied_index < limit:
            machine.apply_entry(raft.log.get_entry(machine.applied_index + 1))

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
        if self._leadership_term is not None and not self.raft.leader:
            logger.info("no longer the leader of term %d", self._leadership_term)
            self._leadership_term = None
            self.application.set_leadership(False)

    def _report_leadership_gain(self) -> None:
        raft = self.raft
        if (
            self._leadership_term is None
            and raft.leader
            and raft.is_trusted
            and self.machine.applied_index >= raft.leader.first_index
        ):
            logger.info("leader of term %d", raft.term)
            self._leadership_term = raft.term
            self.application.set_leadership(True)

    def _take_log_job(self) -> DiskJob | None:
        batch = self.raft.take_batch()
        if batch is None:
            return None
        obsolete_numbers = []
        if self._compacted_index < self.checkpoints.index:
            self._compacted_index = self.checkpoints.index
            obsolete_numbers = self._writer.take_obsolete_numbers(self._compacted_index)
        return DiskJob(
            "log",
            partial(self._write_batch, batch, obsolete_numbers),
            lambda _: self._complete_batch(batch),
        )

    def _write_batch(self, batch: Batch, obsolete_numbers: list[int]) -> None:
        self._writer.write_batch(batch)
        for number in obsolete_numbers:
            self._disk.segments.delete(number)

    def _complete_batch(self, batch: Batch) -> None:
        self.write_witness(batch, self.raft.is_trusted)
        self.raft.complete_batch(batch)

    def write_witness(self, batch: Batch, is_trusted: bool) -> None:
        """† Runs after each sync, and before the vote or append in `batch` counts.

        Counterexample for writing it later: B acknowledges x, crashes, and restarts from an older
        disk, which the stale witness accepts. Writing it earlier makes a plain crash look like an
        old disk, and costs availability.
        """
        self._disk.witness.write(encode_witness(batch, is_trusted))
