"""Runs a `Replica` on the event loop, with a real clock, disk and transport."""

import asyncio
import contextvars
import logging
import os
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from math import inf
from random import Random
from typing import Any, Generic, TypeVar

import msgspec

from stickystats.consensus.errors import (
    DamagedState,
    DivergedState,
    RestartRequired,
    describe_history_conflict,
    describe_unsupported_version,
)
from stickystats.consensus.interface import Application, Group, Migration, Peer
from stickystats.consensus.replica import Replica, State
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.disk import DiskJob, get_first_revision
from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import NodeConfig
from stickystats.runtime.disk_reserve import NO_SPACE_ERRORS
from stickystats.runtime.dispute_marker import DisputeMarker
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.rpc import NotLeader, RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.runtime.records.database import RecordDatabase
from stickystats.runtime.records.scrub import Scrubber
from stickystats.runtime.reinstatement import (
    DAMAGED_DIRECTORY_NAME,
    DIVERGENCE_MARKER_NAME,
    can_reinstate_files,
    delete_old_copies,
)
from stickystats.runtime.segment_files import SegmentFiles, set_aside_file
from stickystats.runtime.sensors import Sensors
from stickystats.runtime.storage import DiskThread, open_disk
from stickystats.runtime.tasks import TaskOwner
from stickystats.runtime.watchdog import BUSY_METHOD, Watchdog
from stickystats.versions import PACKAGE_VERSION

logger = logging.getLogger(__name__)

A = TypeVar("A", bound=Application)

HANDOVER_TIMEOUT_S = 0.5
HANDOVER_POLL_S = 0.005
IDLE_CHECK_INTERVAL_S = 15.0
ISOLATION_TIMEOUT_S = 5.0  # An election or a peer's restart ends sooner.
NO_SPACE_RETRY_INTERVAL_S = 0.2
RECHECK_DELAY_RANGE_S = (2.0, 300.0)
TIMER_HORIZON_MS = 250
TIMER_RESOLUTION_MS = 1  # uvloop rounds delays, so a timer may fire this much early


def get_monotonic_ms() -> float:
    return time.monotonic() * 1000


class Host(Generic[A]):
    def __init__(
        self,
        config: NodeConfig,
        transport: Transport,
        create_application: Callable[[Group], A],
        *,
        settings: Settings | None = None,
        overrides_quorum: bool = False,
        create_migration: Callable[[Group, A], Migration] | None = None,
    ) -> None:
        """Lock the data directory and boot from it. Call this on the event loop's thread.

        `overrides_quorum` makes the replica trusted even if its disk may be old. It lets a group
        with too few trusted replicas resume, and can lose committed entries.
        """
        self._transport = transport
        self._loop = asyncio.get_running_loop()
        self._context = contextvars.copy_context()  # Otherwise each callback copies one.
        self._resources = ExitStack()
        self._error: Exception | None = None
        self._has_failed = asyncio.Event()
        self._is_stopped = False
        self._is_flush_scheduled = False
        self._has_unflushed_input = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline_ms = inf
        self._leader_loss_time_s = inf
        self._group_name = config.group
        self._data_directory = config.data_directory
        self._divergence_path = config.data_directory / DIVERGENCE_MARKER_NAME
        is_coordinator = config.role == "coordinator"
        try:
            self._disk, self._reserve = open_disk(config, self._resources, self._report_error)
            sensors = Sensors(transport.get_replica_connections)
            self._resources.callback(sensors.close)
            self._replica = Replica(
                config.name,
                list(config.peers),
                self._disk,
                create_application,
                # Only a coordinator's followers answer clients from their own applied state.
                settings=settings
                or Settings(broadcasts_commit=is_coordinator, watches_paths=is_coordinator),
                random=Random(os.urandom(32)),
                now_ms=get_monotonic_ms(),
                overrides_quorum=overrides_quorum,
                is_diverged=is_present(self._divergence_path),
                unix_time_us=time.time_ns() // 1000,
                read_sensors=sensors.read_sensors,
                create_migration=create_migration,
            )
        except BaseException as error:
            self._resources.close()
            self._record_damage(error)  # The application reads records while it loads its state.
            raise
        assert isinstance(self._disk.database, RecordDatabase)
        self._database = self._disk.database
        self._disk_thread = DiskThread(
            self._database.run_idle_step, self._report_result, self._report_error
        )
        self._resources.callback(self._disk_thread.close)
        assert isinstance(self._disk.segments, SegmentFiles)
        self._segments = self._disk.segments
        descriptor = self._segments.completion_descriptor
        self._loop.add_reader(descriptor, self._deliver_event, self._finish_log_write)
        self._resources.callback(self._loop.remove_reader, descriptor)
        # A replica with no peer has nothing to repair from, and would stop for one unread record.
        if self._replica.raft.peer_names:
            revision = get_first_revision(self._replica.checkpoints.index + 1)
            self._resources.callback(Scrubber(self._database, revision, self._report_error).close)
        self._watchdog = Watchdog(
            config.name, self._replica.peer_names, transport.create_rpc_client(), self._report_error
        )
        self._resources.callback(self._watchdog.close)
        # Returns False while the application could not serve as leader.
        self.is_ready: Callable[[], bool] = lambda: True
        self.comparison = self._replica.comparison
        self.comparison.prefetch_records = self._prefetch_records
        if not self._replica.raft.log.last_index and is_present(self._divergence_path):
            set_aside_file(self._divergence_path, config.data_directory / DAMAGED_DIRECTORY_NAME)
        elif overrides_quorum:
            self._divergence_path.unlink(missing_ok=True)
        self._is_divergence_saved = is_present(self._divergence_path)
        if self._is_divergence_saved:
            self.comparison.diverged_names.add(config.name)
        is_obsolete = not self._replica.raft.log.last_index
        self._dispute_marker = DisputeMarker(config.data_directory, self.comparison, is_obsolete)
        self._replica.selection.is_ready = lambda: (
            self.is_ready() and not (self.comparison.is_diverged or self._replica.is_disk_stalled())
        )
        self.application = self._replica.application
        self.group: Group = self._replica
        transport.on_failure = self._stop_with_error
        transport.on_partial_input = self._record_partial_input
        transport.on_sites = self._replica.selection.paths.set_groups
        transport.register_method(BUSY_METHOD, self._handle_busy)
        transport.register_method("status", self._handle_status)
        transport.register_method("transfer_leadership", self._handle_transfer_leadership)

    async def run(self) -> None:
        """Start the transport and serve until cancelled, then hand over leadership and close both.

        Raises after a failed write or sync or an exception from the application. A write of the log
        or the database that lacks only space waits instead. After `DamagedState`, the process
        should start again: its next boot recovers from the group.
        """
        try:
            await self._transport.start(self)
            self.wake()
            tasks = TaskOwner(self._stop_with_error)
            self._resources.callback(tasks.close)
            tasks.start_task(self._release_idle_memory())
            tasks.start_task(self._recheck_set_aside_files())
            tasks.start_task(self._delete_old_copies())
            await self._has_failed.wait()
            assert self._error is not None
            raise self._error
        except asyncio.CancelledError:
            await self._hand_over_leadership()
            raise
        finally:
            self._is_stopped = True
            if self._timer:
                self._timer.cancel()
            self._transport.close()
            self._resources.close()

    def get_state(self) -> State:
        return self._replica.get_state()

    def get_status(self) -> dict[str, Any]:
        replica, raft = self._replica, self._replica.raft
        return {
            "state": replica.get_state(),
            "version": PACKAGE_VERSION,
            "protocol_version": replica.protocol_version,
            "max_protocol_version": raft.settings.max_protocol_version,
            "term": raft.term,
            "leader": raft.leader_name,
            "is_isolated": self._is_isolated(),
            "last_index": raft.log.last_index,
            "durable_index": raft.durable_index,
            "commit_index": raft.commit_index,
            "applied_index": replica.machine.applied_index,
            "checkpoint_index": replica.checkpoints.index,
            "election_count": raft.election.campaign_count,
            "state_transfer_count": replica.checkpoints.install_count,
            "needs_state_transfer": bool(raft.follower and raft.follower.needs_state_transfer),
            "scores_ms": replica.selection.scores_ms,
            "pid": os.getpid(),
            "is_diverged": self.comparison.is_diverged,
            "is_disputed": self.comparison.is_disputed,
            "differing_replicas": sorted(self.comparison.differing_names),
            "conflicting_replicas": raft.history.list_blocking_peers(),
            "copied_from": sorted(replica.provenance.origin_names - {raft.name}),
            "group_disk_level": replica.disk_level.label,
            **self._reserve.get_status(),
        }

    def has_disk_space(self) -> bool:
        return not self._replica.space.own_level

    def is_behind_for_space(self) -> bool:
        """Return whether the group goes on without this replica, whose writes wait for space."""
        replica = self._replica
        return replica.space.own_level > replica.disk_level and replica.is_disk_stalled()

    def _is_isolated(self) -> bool:
        return time.monotonic() - self._leader_loss_time_s > ISOLATION_TIMEOUT_S

    def list_problems(self) -> Iterator[str]:
        comparison = self.comparison
        if conflicting_names := self._replica.raft.history.list_blocking_peers():
            yield describe_history_conflict(conflicting_names)
        elif self._is_isolated():
            yield "it reaches no leader of its group; start its peers, and check its links to them"
        if comparison.is_diverged:
            yield (
                "its state has diverged from its group's, so it neither answers nor leads; "
                "see `cluster resync`"
            )
        elif comparison.is_disputed:
            yield (
                "its group's states differ and no majority agrees, so it neither answers nor "
                "leads; start every replica, or see `cluster resync`"
            )
        if versions := self._replica.versions.unsupported_versions.values():
            max_version = self._replica.raft.settings.max_protocol_version
            yield describe_unsupported_version(max(versions), max_version)
        yield from self._reserve.list_problems()
        if self._replica.disk_level:
            yield "no majority of its group has disk space, so the group accepts no new release"
        if self._replica.is_disk_stalled() and self.has_disk_space():
            yield "a write to its data directory does not finish; check that disk"

    def discard_state(self) -> None:
        """Restart with the files set aside, to copy the leader's state."""
        write_private_file(self._divergence_path, b"")  # So that they are never reinstated.
        self._stop_with_error(DivergedState("the operator chose to copy the leader's state"))

    def request_checkpoint(self) -> None:
        self.deliver_input(self._replica.checkpoints.request_checkpoint)

    def wake(self) -> None:
        """Tick the clock and schedule one flush. Call this before calling into the application."""
        self._deliver_event(self._replica.request_consensus)

    def on_replica_message(self, name: str, payload: bytes) -> None:
        self._deliver_event(self._replica.receive, name, payload)

    def on_replica_connection(self, name: str, is_connected: bool) -> None:
        self._deliver_event(self._replica.set_connected, name, is_connected)

    def on_peer_message(self, peer: Peer, payload: bytes) -> None:
        self._deliver_event(self._replica.receive_from_peer, peer, payload)

    def on_peer_connection(self, peer: Peer, is_connected: bool) -> None:
        self._deliver_event(self._replica.set_peer_connected, peer, is_connected)

    def _record_partial_input(self, peer: Peer, size_bytes: int) -> None:
        selection = self._replica.selection
        if peer.group == self._group_name:
            selection.probes.record_partial_input(peer.replica, size_bytes, get_monotonic_ms())
        else:
            selection.paths.record_input(peer, size_bytes, get_monotonic_ms())

    def deliver_input(self, handle: Callable[..., None], *arguments: object) -> None:
        """Call `handle` as an input of the replica: a flush follows, and an exception is fatal."""
        self._replica.request_consensus()
        self._deliver_event(handle, *arguments)

    def _deliver_event(self, handle: Callable[..., None], *arguments: object) -> None:
        """As `deliver_input`, for a method of `Replica`.

        After an exception the state may be half updated, so nothing more is run or sent.
        """
        if self._is_stopped:
            return
        self._has_unflushed_input = True
        try:
            if not self._is_flush_scheduled:
                self._is_flush_scheduled = True
                self._loop.call_soon(self._run_flush, context=self._context)
                self._replica.tick(time.monotonic() * 1000)
            handle(*arguments)
        except Exception as error:
            self._stop_with_error(error)

    def _run_flush(self) -> None:
        if not self._is_stopped:
            try:
                self._flush()
            except Exception as error:
                self._stop_with_error(error)

    def _stop_with_error(self, error: Exception) -> None:
        if not self._is_stopped:
            self._is_stopped = True
            self._error = error
            self._has_failed.set()
            self._record_damage(error)
        elif error is not self._error:
            logger.error("a further error occurred while the replica was stopping: %r", error)

    def _record_damage(self, error: BaseException) -> None:
        if isinstance(error, DivergedState):
            self._disk.database.mark_damaged()
        elif isinstance(error, DamagedState):
            assert isinstance(self._disk.database, RecordDatabase)
            self._disk.database.request_verification()

    def _report_error(self, error: Exception) -> None:
        self._loop.call_soon_threadsafe(self._stop_with_error, error)

    def _report_result(self, job: DiskJob, result: object) -> None:
        self._loop.call_soon_threadsafe(self.deliver_input, job.complete, result)

    def _prefetch_records(self, first_key: bytes, record_count: int, max_bytes: int) -> None:
        self._database.request_prefetch(first_key, record_count, max_bytes)
        self._disk_thread.wake()

    def _finish_log_write(self) -> None:
        """Until a write succeeds, Raft treats it as slow: nothing in it is acknowledged."""
        segments, reserve = self._segments, self._reserve
        try:
            segments.finish_write()
        except OSError as error:
            if error.errno not in NO_SPACE_ERRORS:
                raise
            if reserve.release_for_write(segments.get_write_size_bytes()):
                return segments.repeat_write()
            reserve.is_write_waiting = True
            self._loop.call_later(
                NO_SPACE_RETRY_INTERVAL_S, self._deliver_event, segments.repeat_write
            )
        else:
            reserve.is_write_waiting = False
            self._replica.complete_log_write()

    def _flush(self) -> None:
        # A callback that calls `wake` during the flush gets another flush, but no nested tick.
        self._has_unflushed_input = False
        replica = self._replica
        raft = replica.raft
        output = replica.flush(self._segments.start_write)
        if self.comparison.is_diverged and not self._is_divergence_saved:
            self._is_divergence_saved = True
            write_private_file(self._divergence_path, b"")
        if output.replica_messages or output.peer_messages:
            self._transport.send_messages(output.replica_messages, output.peer_messages)
        self._dispute_marker.save_dispute()
        if output.log_write:
            self._segments.start_write(*output.log_write)
        if output.job:
            self._disk_thread.submit_job(output.job)
        if raft.leader_name is not None:
            self._leader_loss_time_s = inf
        elif self._leader_loss_time_s == inf:
            self._leader_loss_time_s = time.monotonic()
        self._is_flush_scheduled = False
        self._set_timer(replica.get_deadline_ms())
        keepalive_ms = replica.selection.deadline_ms if raft.leader else inf
        self._watchdog.set_deadline(keepalive_ms / 1000)

    def _set_timer(self, deadline_ms: float) -> None:
        """Move an early timer only if it is about to fire: a wake-up costs more than a move."""
        now_ms = get_monotonic_ms()
        delay_ms = deadline_ms - now_ms
        if delay_ms <= 0 or self._has_unflushed_input:
            self._loop.call_soon(self.wake)
        elif deadline_ms < self._timer_deadline_ms or (
            self._timer_deadline_ms < min(deadline_ms, now_ms + TIMER_HORIZON_MS)
        ):
            if self._timer:
                self._timer.cancel()
            self._timer_deadline_ms = deadline_ms
            delay_s = (delay_ms + TIMER_RESOLUTION_MS) / 1000
            self._timer = self._loop.call_later(delay_s, self._fire_timer, context=self._context)

    def _fire_timer(self) -> None:
        self._timer = None
        self._timer_deadline_ms = inf
        self.wake()

    async def _release_idle_memory(self) -> None:
        """Free the retained log and SQLite's caches once per idle period: 18 MB after a load."""
        checkpoints = self._replica.checkpoints
        previous_index = released_index = checkpoints.index
        while True:
            await asyncio.sleep(IDLE_CHECK_INTERVAL_S)
            last_index = self._replica.raft.log.last_index
            if previous_index == last_index != released_index and checkpoints.is_idle():
                released_index = last_index
                self.deliver_input(checkpoints.release_log)
                self.deliver_input(self._database.release_caches)
            previous_index = last_index

    async def _recheck_set_aside_files(self) -> None:
        """Restart once the set-aside files are intact, unless a leader replaces them."""
        raft, (delay_s, max_delay_s) = self._replica.raft, RECHECK_DELAY_RANGE_S
        while raft.required_index and not raft.log.last_index:
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, max_delay_s)
            if raft.leader_name is None and await asyncio.to_thread(
                can_reinstate_files, self._data_directory
            ):
                raise RestartRequired("the files that were set aside are intact")

    async def _delete_old_copies(self) -> None:
        """Files are set aside only at boot. Without peers, they may hold an entry's only copy."""
        while not self._replica.is_trusted:
            await asyncio.sleep(RECHECK_DELAY_RANGE_S[0])
        if self._replica.peer_names and is_present(self._data_directory / DAMAGED_DIRECTORY_NAME):
            await asyncio.to_thread(delete_old_copies, self._data_directory)

    async def _hand_over_leadership(self, successor: str | None = None) -> bool:
        """Return whether another replica leads, or this one did not, within the timeout."""
        raft = self._replica.raft
        if raft.leader is None:
            return True
        self.deliver_input(self._replica.transfer_leadership, successor)
        if raft.leader.successor is None:
            return False
        deadline_s = self._loop.time() + HANDOVER_TIMEOUT_S
        while raft.leader_name in (None, raft.name):
            if self._is_stopped or self._loop.time() >= deadline_s:
                return False
            await asyncio.sleep(HANDOVER_POLL_S)
        return True

    async def _handle_busy(self, payload: bytes) -> bytes:
        if (name := payload.decode()) in self._replica.peer_names:
            self.deliver_input(self._replica.selection.probes.record_contact, name)
        return b""

    async def _handle_status(self, _: bytes) -> bytes:
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_transfer_leadership(self, payload: bytes) -> bytes:
        """`payload` is the successor's name, or empty for any."""
        is_disputed_leader = self.comparison.is_disputed and self._replica.raft.leader is not None
        if self.get_state() != "leader" and not is_disputed_leader:
            raise NotLeader(f"state is {self.get_state()}")
        if not await self._hand_over_leadership(payload.decode() or None):
            raise RpcError(f"no trusted follower took over within {HANDOVER_TIMEOUT_S} s")
        return await self._handle_status(payload)
