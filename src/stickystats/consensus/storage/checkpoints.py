"""Everything that writes or copies the database: checkpoints and both ends of state transfer.

A follower that is behind the leader's log pulls the records written since its own checkpoint, one
chunk at a time, in revision order. The leader keeps no session and goes on checkpointing: a record
that it overwrites moves to a later revision, so a later chunk has it. The last chunk carries the
leader's checkpoint. Chunks stay invisible until that is installed, so a crash or a new leader only
restarts the transfer.

A write that finds no space is repeated later, and meanwhile the log grows and other jobs run.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import Any

from msgspec.structs import replace

from stickystats.consensus.machine import Machine
from stickystats.consensus.messages import Checkpoint, Chunk, ChunkRequest, Dispute, Row
from stickystats.consensus.provenance import Provenance
from stickystats.consensus.raft import Raft
from stickystats.consensus.storage.disk import Disk, DiskJob, NoSpace, get_first_revision
from stickystats.consensus.storage.overlay import Overlay

# Every checkpoint stores the whole state, which grows with a backlog. So a checkpoint waits for
# this multiple of the state's size in new entries, up to the same multiple of `checkpoint_bytes`.
STATE_SIZE_FACTOR = 4
NO_SPACE_RETRY_MS = 1000


@dataclass(slots=True)
class Download:
    """A transfer from the leader of `term`. Another leader's checkpoint may be older."""

    term: int
    next_revision: int
    request_id: bytes = b""
    timeout_ms: float = 0
    deadline_ms: float = inf
    chunk: Chunk | None = None


class Checkpoints:
    def __init__(
        self, raft: Raft, machine: Machine, overlay: Overlay, disk: Disk, provenance: Provenance
    ) -> None:
        self._provenance = provenance
        self._raft = raft
        self._machine = machine
        self._overlay = overlay
        self._database = disk.database
        self._segments = disk.segments
        self.index = machine.applied_index
        self._measured_index = 0  # the applied index at the last check of the size bound
        self._is_installing = False
        self.install_count = 0
        self._is_job_running = False
        self._job_start_ms = 0.0
        self._checkpoint_deadline_ms = self._size_limit_bytes = inf
        self._state_bytes = 0  # in the last checkpoint
        self._download: Download | None = None
        self._postponed_write: tuple[Checkpoint, list[Row]] | None = None  # Its rows stay frozen.
        self._no_space_ms = inf  # since when every write has failed
        self._retry_ms = -inf
        self._request_count = 0
        self._requests: dict[str, ChunkRequest] = {}
        self.obsolete_segment_numbers: list[int] = []
        self.get_dispute: Callable[[], Dispute] = Dispute

    def get_deadline_ms(self) -> float:
        if self._is_job_running:
            return inf
        if self._raft.now_ms < self._retry_ms:
            return self._retry_ms
        return self._download.deadline_ms if self._download else self._checkpoint_deadline_ms

    def request_checkpoint(self) -> None:
        """Make a checkpoint due now, if any applied entry is not in one."""
        if self._machine.applied_index != self.index and not self._is_job_running:
            self._checkpoint_deadline_ms = self._raft.now_ms

    def is_idle(self) -> bool:
        """Return whether every entry is in the checkpoint, and no job uses the database."""
        return self.index == self._raft.log.last_index and not self._is_job_running

    def release_log(self) -> None:
        """Drop the retained entries. A follower that lacks some then needs a state transfer."""
        self._raft.log.compact(self.index, 0)

    def is_apply_paused(self) -> bool:
        is_overlay_full = self._overlay.size_bytes >= self._raft.settings.max_overlay_bytes
        is_writing = self._is_job_running or self._postponed_write is not None
        return self._is_installing or (is_writing and is_overlay_full)

    def get_blocking_job_age_ms(self) -> float:
        is_blocking = self.is_apply_paused() and not self._is_installing
        is_blocking |= self._download is not None and self._no_space_ms < inf
        return self._raft.now_ms - min(self._job_start_ms, self._no_space_ms) if is_blocking else 0

    def receive(self, sender: str, message: ChunkRequest | Chunk) -> None:
        if message.term != self._raft.term:
            return
        if isinstance(message, ChunkRequest):
            # Only the boot that leads this term answers. A later boot may have an older disk, and
            # would end the transfer with a checkpoint that predates the rows already sent.
            if self._raft.leader:
                self._requests[sender] = message
        elif self._download and self._download.request_id == message.request_id:
            self._download.chunk = message

    def take_job(self) -> DiskJob | None:
        if self._is_job_running:
            return None
        if self.obsolete_segment_numbers:
            numbers, self.obsolete_segment_numbers = self.obsolete_segment_numbers, []
            return self._create_job(partial(self._delete_segments, numbers), lambda _: None)
        raft = self._raft
        may_write = raft.now_ms >= self._retry_ms
        if raft.follower and raft.follower.needs_state_transfer:
            return self._continue_download(raft.follower.leader_name) if may_write else None
        self._download = None
        if may_write and self._postponed_write:
            return self._write_checkpoint(*self._postponed_write)
        if may_write and self._is_checkpoint_due():
            return self._start_checkpoint()
        if self._requests and self.index:
            requester = next(iter(self._requests))
            request = self._requests.pop(requester)
            return self._create_job(
                partial(
                    self._database.read_chunk, request.first_revision, raft.settings.chunk_bytes
                ),
                partial(self._send_chunk, requester, request),
            )
        return None

    def _create_job(self, run: Callable[[], Any], complete: Callable[[Any], None]) -> DiskJob:
        def complete_job(result: Any) -> None:
            self._is_job_running = False
            complete(result)

        self._is_job_running, self._job_start_ms = True, self._raft.now_ms
        return DiskJob(run, complete_job)

    def _create_write_job(
        self, write: Callable[[], None], complete: Callable[[], None], postpone: Callable[[], None]
    ) -> DiskJob:
        def try_write() -> bool:
            try:
                write()
            except NoSpace:
                return False
            return True

        def complete_write(is_written: bool) -> None:
            if is_written:
                self._no_space_ms = inf
                return complete()
            now_ms = self._raft.now_ms
            self._no_space_ms = min(self._no_space_ms, now_ms)
            self._retry_ms = now_ms + NO_SPACE_RETRY_MS
            postpone()

        return self._create_job(try_write, complete_write)

    def _delete_segments(self, numbers: list[int]) -> None:
        """Runs apart from the log's writes, because a deletion takes as long as several syncs."""
        for number in numbers:
            self._segments.delete(number)

    def _is_checkpoint_due(self) -> bool:
        raft, applied_index = self._raft, self._machine.applied_index
        if applied_index == self.index:
            return False
        if applied_index == self._measured_index:
            return raft.now_ms >= self._checkpoint_deadline_ms
        self._measured_index = applied_index
        if self._checkpoint_deadline_ms == inf:
            # Randomized, since one release reaches every replica of every site at once.
            factor, settings = raft.random.uniform(0.5, 1.5), raft.settings
            self._checkpoint_deadline_ms = raft.now_ms + factor * settings.checkpoint_interval_ms
            amortized_bytes = STATE_SIZE_FACTOR * min(self._state_bytes, settings.checkpoint_bytes)
            self._size_limit_bytes = factor * max(settings.checkpoint_bytes, amortized_bytes)
        size_bytes = max(
            self._overlay.size_bytes, raft.log.get_size_bytes(self.index, applied_index)
        )
        return size_bytes >= self._size_limit_bytes or raft.now_ms >= self._checkpoint_deadline_ms

    def _start_checkpoint(self) -> DiskJob:
        checkpoint = self._machine.create_checkpoint(self._provenance.origin_names)
        self._raft.log.lineage.store_in_checkpoint(checkpoint)
        rows = self._overlay.freeze_rows()
        self._checkpoint_deadline_ms, self._state_bytes = inf, len(checkpoint.state)
        return self._write_checkpoint(checkpoint, rows)

    def _write_checkpoint(self, checkpoint: Checkpoint, rows: list[Row]) -> DiskJob:
        def postpone_checkpoint() -> None:
            self._postponed_write = (checkpoint, rows)

        def complete_checkpoint() -> None:
            self._postponed_write = None
            self._overlay.release_frozen_rows()
            self.index = checkpoint.index
            self._raft.log.compact(checkpoint.index, self._raft.settings.retained_log_bytes)

        write = partial(self._database.write_checkpoint, checkpoint, rows)
        return self._create_write_job(write, complete_checkpoint, postpone_checkpoint)

    def _send_chunk(
        self, requester: str, request: ChunkRequest, result: tuple[list[Row], Checkpoint | None]
    ) -> None:
        chunk = Chunk(request.term, request.request_id, *result, self.get_dispute())
        self._raft.outbox.append((requester, chunk))

    def _continue_download(self, leader_name: str) -> DiskJob | None:
        raft, download = self._raft, self._download
        if download is None or download.term != raft.term:
            download = self._download = Download(raft.term, get_first_revision(self.index + 1))
            self._request_next_chunk(leader_name, download)
        if (chunk := download.chunk) is None:
            if raft.now_ms >= download.deadline_ms:
                self._send_request(leader_name, download)
            return None
        stage_rows = partial(self._database.stage_rows, download.next_revision, chunk.rows)
        repeated_download = Download(download.term, download.next_revision, chunk=chunk)

        def postpone_chunk() -> None:
            self._download = repeated_download

        if chunk.checkpoint is not None:
            self._download = None
            return self._start_install(stage_rows, postpone_chunk, chunk.checkpoint, leader_name)
        download.next_revision = chunk.rows[-1].revision + 1
        self._request_next_chunk(leader_name, download)
        return self._create_write_job(stage_rows, lambda: None, postpone_chunk)

    def _request_next_chunk(self, leader_name: str, download: Download) -> None:
        self._request_count += 1
        download.request_id = self._raft.boot.nonce + self._request_count.to_bytes(8)
        download.timeout_ms = self._raft.settings.retry_timeout_ms
        download.chunk = None
        self._send_request(leader_name, download)

    def _send_request(self, leader_name: str, download: Download) -> None:
        raft = self._raft
        has_state = self._machine.applied_index > 0
        # The transfer keeps the local records, so the leader must have the entries that wrote them.
        last_commit = raft.get_last_commit()
        request = ChunkRequest(
            download.term, last_commit, download.request_id, download.next_revision, has_state
        )
        raft.outbox.append((leader_name, request))
        download.timeout_ms = min(2 * download.timeout_ms, 4 * raft.settings.election_timeout_ms)
        download.deadline_ms = raft.now_ms + download.timeout_ms

    def _start_install(
        self,
        stage_rows: Callable[[], None],
        postpone_chunk: Callable[[], None],
        checkpoint: Checkpoint,
        leader_name: str,
    ) -> DiskJob | None:
        raft = self._raft
        if checkpoint.index <= raft.commit_index:
            assert raft.follower
            raft.follower.needs_state_transfer = False
            return None
        # One transaction stores the copy and its origins. Otherwise a crash could give it a vote.
        origin_names = self._provenance.merge_origins(checkpoint) | {leader_name}
        checkpoint = replace(checkpoint, origin_names=origin_names)
        self._is_installing = True
        self._database.set_pinned(True)

        def install_checkpoint() -> None:
            stage_rows()
            self._database.install_checkpoint(checkpoint)

        def end_install() -> None:
            self._database.set_pinned(False)
            self._is_installing = False

        def postpone_install() -> None:
            end_install()
            postpone_chunk()

        def complete_install() -> None:
            end_install()
            self._postponed_write = None
            self.install_count += 1
            self.index = checkpoint.index
            self._checkpoint_deadline_ms = inf
            raft.install_checkpoint(checkpoint)
            self._machine.restore_checkpoint(checkpoint)
            self._provenance.restore_checkpoint(checkpoint)

        return self._create_write_job(install_checkpoint, complete_install, postpone_install)
