"""Identifies the history of each log index, which a term cannot do after a rollback.

A leader logs its random boot nonce at the start of its term, and a rollback restarts every replica
that takes part in it. So each boot entry starts a history: its id is the nonce, its parent is the
previous boot entry, and its index is the fork. No replica has to notice the rollback.
"""

from bisect import bisect_right
from hashlib import sha256
from operator import itemgetter

import msgspec
from msgspec.structs import replace

from stickystats.consensus.messages import Boot, Checkpoint

MAX_CHECKPOINT_BOOTS = 1024
UNKNOWN_BOOT_ID = 0  # Checkpoints from before protocol version 8 list no boots.
# Starts every boot id since version 0.9.0. Such a boot is listed, so it matches no unknown one.
NONCE_PREFIX = b"\x00\x09\x00"
_BOOT_ID_BYTES = 8
_CHECKPOINT_KEY = ""  # In `Checkpoint.nonces`.
_get_index = itemgetter(0)


def compute_boot_id(boot: Boot) -> int:
    return int.from_bytes(boot.nonce[:_BOOT_ID_BYTES])


def _find_value(pairs: list[tuple[int, int]], index: int, default: int) -> int:
    """Return the value of the last (index, value) pair at or before `index`."""
    count = bisect_right(pairs, index, key=_get_index)
    return pairs[count - 1][1] if count else default


def fork_checkpoint(checkpoint: Checkpoint) -> Checkpoint:
    """Return a backup's `checkpoint` as the start of a new history, since a restore edits it.

    The id depends on the backup alone, because each machine can restore it separately.
    """
    lineage, index = Lineage(), checkpoint.index
    lineage.restore_checkpoint(checkpoint)
    digest = sha256(msgspec.msgpack.encode((index, sorted(checkpoint.nonces.items())))).digest()
    lineage.add_boot(index, Boot("", NONCE_PREFIX + digest))
    forked_checkpoint = replace(checkpoint, nonces=dict(checkpoint.nonces))
    lineage.store_in_checkpoint(forked_checkpoint)
    return forked_checkpoint


class Lineage:
    """The boot entries of a log from some index on, and the terms of its checkpointed entries."""

    def __init__(self) -> None:
        self._boots: list[tuple[int, int]] = []  # (index, boot id)
        self._term_starts: list[tuple[int, int]] = []  # As in `Checkpoint`.

    def _count_boots(self, last_index: int) -> int:
        return bisect_right(self._boots, last_index, key=_get_index)

    def get_boot_id(self, index: int) -> int:
        return _find_value(self._boots, index, UNKNOWN_BOOT_ID)

    def get_term(self, index: int) -> int:
        """Return the term of a checkpointed entry, or 0 if the checkpoint no longer lists it."""
        return _find_value(self._term_starts, index, 0)

    def conflicts_with(self, index: int, boot_id: int) -> bool:
        """Return whether a log with `boot_id` at `index` is known to have another history."""
        own_id = self.get_boot_id(index)
        if own_id == boot_id:
            return False
        if UNKNOWN_BOOT_ID not in (own_id, boot_id):
            return True
        return (own_id or boot_id).to_bytes(_BOOT_ID_BYTES).startswith(NONCE_PREFIX)

    def add_boot(self, index: int, boot: Boot) -> None:
        self._boots.append((index, compute_boot_id(boot)))

    def truncate(self, last_index: int) -> None:
        del self._boots[self._count_boots(last_index) :]

    def store_in_checkpoint(self, checkpoint: Checkpoint) -> None:
        del self._boots[: max(self._count_boots(checkpoint.index) - MAX_CHECKPOINT_BOOTS, 0)]
        boots = self._boots[: self._count_boots(checkpoint.index)]
        checkpoint.nonces[_CHECKPOINT_KEY] = msgspec.msgpack.encode(boots)
        self._term_starts = checkpoint.term_starts

    def restore_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Take the terms and the boots through `checkpoint.index` from it."""
        self._term_starts = checkpoint.term_starts
        if data := checkpoint.nonces.get(_CHECKPOINT_KEY):
            boots = msgspec.msgpack.decode(data, type=list[tuple[int, int]])
            self._boots[: self._count_boots(checkpoint.index)] = boots
