"""Boot: rebuild the log from the disk, repair damage, and decide whether the disk is trusted."""

import logging
from collections import deque

from stickystats.consensus.errors import DamagedState, UnrecoverableState
from stickystats.consensus.lineage import UNKNOWN_BOOT_ID
from stickystats.consensus.log import Log
from stickystats.consensus.messages import Boot, Checkpoint
from stickystats.consensus.settings import Settings
from stickystats.consensus.storage.disk import Disk
from stickystats.consensus.storage.segments import Batch, SegmentWriter, decode_batches
from stickystats.consensus.storage.witness import AnchoredRecord, decode_witness, encode_witness

logger = logging.getLogger(__name__)

# An overridden replica may have forgotten terms, and two leaders must never share one.
OVERRIDE_TERM_INCREMENT = 1_000_000
# The required index after an unreadable log, which may have held any entry.
UNKNOWN_INDEX = 1 << 62


def compute_unused_term(term: int, unix_time_us: int) -> int:
    """Return a term above every one that the group has used since a disk recorded `term`.

    The disk may predate an override, which only the clock then accounts for.
    """
    return max(term + OVERRIDE_TERM_INCREMENT, unix_time_us)


class Recovery:
    """Reads `disk` and leaves it synced, repaired and described by the witness.

    Every step can be repeated after a crash. The attributes are the replica's initial state.
    """

    def __init__(
        self,
        disk: Disk,
        settings: Settings,
        has_peers: bool,
        overrides_quorum: bool,
        unix_time_us: int = 0,
        is_diverged: bool = False,
    ) -> None:
        self._disk = disk
        self.log = Log()
        self.term = 0
        self.vote: Boot | None = None
        self.commit_index = 0
        self.required_index = self.required_term = 0
        self._commit_term = 0  # `commit_index` was committed in this term or an earlier one.
        self.checkpoint: Checkpoint | None = None
        self.damage: str | None = None
        self._is_database_damaged = False
        self._start_indexes: dict[int, int] = {}
        self._end_offset = 0
        self._has_torn_tail = False
        # The (term, vote, last position) of the last batches. A witness lags by at most one.
        self._last_states: deque[tuple[int, Boot | None, tuple[int, int]]] = deque(maxlen=2)

        try:
            self.checkpoint = disk.database.open()
        except DamagedState as error:
            self.damage = str(error)
            self._is_database_damaged = True
        numbers = disk.segments.list_numbers()
        is_log_readable = True
        for number in numbers:
            try:
                self._replay_segment(number, is_last=number == numbers[-1])
            except DamagedState as error:
                if overrides_quorum or not has_peers:
                    raise UnrecoverableState(f"{error}; repair the disk") from error
                self.damage, is_log_readable = str(error), False
        if not is_log_readable:
            # The database is set aside too, so that both can be reinstated together.
            self.required_index, self._is_database_damaged = UNKNOWN_INDEX, True
            self.checkpoint = None
        witness = decode_witness(disk.witness.read())
        self._align_with_checkpoint()
        if is_diverged and self._is_database_damaged:
            # A resync yields an empty disk: this term and these commits may be of another history.
            self.term, self.vote, self.required_index, self.required_term = 0, None, 0, 0
        self.is_trusted = not self.damage and self.is_disk_current(witness)
        if self.is_trusted and witness:
            self.commit_index = max(self.commit_index, witness.anchor.commit_index)
        if self._has_torn_tail and witness and witness.is_trusted and not self.is_trusted:
            self.damage = self.damage or "the last log record was acknowledged and is corrupt"
        if self.damage and not has_peers and not overrides_quorum:
            raise UnrecoverableState(
                f"{self.damage}; the group has no other replica to recover from. Restore a backup, "
                "or override the quorum to continue without the damaged data"
            )

        if overrides_quorum and not self.is_trusted:
            logger.warning("quorum override: trusting a disk that may lack committed entries")
            self.is_trusted = True
            self.term = compute_unused_term(self.term, unix_time_us)
            self.vote = None
        if self.is_trusted:
            self.required_index = 0
        self._write_initial_state(numbers, settings)

    def is_disk_current(self, witness: AnchoredRecord | None) -> bool:
        """Return whether the disk holds every vote and entry that this replica has acknowledged.

        Counterexample without this check: A and B commit x, and B restarts from an older disk.
        B and C then form a majority that lacks x.
        """
        if witness is None or not witness.is_trusted:
            return False
        has_vote = self.term > witness.term or (
            self.term == witness.term and witness.vote in (None, self.vote)
        )
        is_recent = has_vote and self.log.get_last_position() >= witness.last_position
        # A disk from another history can have later terms without those entries.
        index, boot_id = witness.anchor
        own_boot_id = self.log.lineage.get_boot_id(index)
        if UNKNOWN_BOOT_ID in (boot_id, own_boot_id):  # One of them predates protocol version 8.
            has_history = (witness.term, witness.vote, witness.last_position) in self._last_states
        else:
            has_history = boot_id == own_boot_id
        return is_recent and index <= self.log.last_index and has_history

    def _replay_segment(self, number: int, is_last: bool) -> None:
        data = self._disk.segments.read(number)
        self._end_offset = 0
        for start_offset, end_offset, batch in decode_batches(data, number):
            if start_offset != self._end_offset:
                self.damage = f"log segment {number} is corrupt at offset {self._end_offset}"
            self._end_offset = end_offset
            self._start_indexes.setdefault(number, batch.previous_index)
            self._replay_batch(batch)
        # A corrupt last record looks like a torn write. If it was acknowledged, the witness is
        # ahead of the disk or missing, so the replica is not trusted.
        self._has_torn_tail = data.count(0, self._end_offset) < len(data) - self._end_offset
        if self._has_torn_tail and not is_last:
            self.damage = f"log segment {number} is corrupt at offset {self._end_offset}"

    def _replay_batch(self, batch: Batch) -> None:
        self.term, self.vote = batch.term, batch.vote
        if (state := (batch.term, batch.vote, batch.get_last_position())) not in self._last_states:
            self._last_states.append(state)
        self.required_index, self.required_term = batch.required_index, batch.required_term
        if batch.commit_index > self.commit_index:
            self.commit_index, self._commit_term = batch.commit_index, batch.term
        log = self.log
        if log.contains(batch.previous_index, batch.previous_term):
            log.truncate(batch.previous_index)
        elif batch.previous_index <= (self.checkpoint.index if self.checkpoint else 0):
            log.reset(batch.previous_index, batch.previous_term)
        else:
            self.damage = self.damage or f"the log lacks entry {batch.previous_index}"
            return
        for entry in batch.entries:
            log.append(entry)

    def _align_with_checkpoint(self) -> None:
        if self.damage:
            # An earlier required index keeps its term, since an override may have discarded it.
            if self.commit_index >= self.required_index:
                self.required_index = self.commit_index
                self.required_term = max(self.required_term, self._commit_term)
            # The surviving entries may be ones that a lost batch replaced.
            self.commit_index = 0
        if self._is_database_damaged:
            # A database that diverged after a quorum override has a log that diverged too.
            self.log.reset(0, 0)
        if (checkpoint := self.checkpoint) is None:
            return
        if self.log.contains(checkpoint.index, checkpoint.term):
            self.log.compact(checkpoint.index, retained_bytes=0)
        else:
            self.log.reset(checkpoint.index, checkpoint.term)
        self.log.lineage.restore_checkpoint(checkpoint)
        self.commit_index = max(min(self.commit_index, self.log.last_index), checkpoint.index)
        if checkpoint.term > self.term:
            self.term, self.vote = checkpoint.term, None

    def _write_initial_state(self, numbers: list[int], settings: Settings) -> None:
        disk, log = self._disk, self.log
        number = numbers[-1] if numbers else 1
        after_index = log.last_index
        if not self.is_trusted:
            # Otherwise the next boot could trust a disk whose damage this boot has repaired.
            disk.witness.write(b"")
        if self._is_database_damaged:
            disk.database.mark_damaged()  # Otherwise a crash could leave it without its log.
        if self.damage:
            logger.error("%s; setting the damaged files aside and recovering", self.damage)
            number, self._end_offset, self._start_indexes = number + 1, 0, {}
            after_index = log.base_index
        elif numbers:
            # Only the witness can prove that a torn tail was never acknowledged.
            if self._has_torn_tail and not self.is_trusted:
                disk.segments.save_copy(number)
            disk.segments.truncate(number, self._end_offset)
        self.writer = SegmentWriter(
            settings.segment_bytes, self._start_indexes, number, self._end_offset
        )
        self.batch = Batch(
            self.term,
            self.vote,
            self.commit_index,
            self.required_index,
            *log.get_suffix(after_index),
            self.required_term,
        )
        disk.segments.write(*self.writer.plan_write(self.batch))
        for old_number in numbers if self.damage else ():
            disk.segments.set_aside(old_number)
        if self._is_database_damaged:
            disk.database.set_aside()
            disk.database.open()
        disk.witness.write(encode_witness(self.batch, self.is_trusted, log, self.commit_index))
