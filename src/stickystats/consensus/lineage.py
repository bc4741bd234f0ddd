"""Identifies the history of each log index, which a term cannot do after a rollback.

A leader logs its random boot nonce at the start of its term, and a rollback restarts every replica
that takes part in it. So the latest boot entry at or before an index differs between two histories
from their first terms on, even if those terms are equal.
"""

from bisect import bisect_right
from operator import itemgetter

import msgspec

from stickystats.consensus.messages import Boot, Checkpoint

LINEAGE_PROTOCOL_VERSION = 8
MAX_CHECKPOINT_BOOTS = 1024
UNKNOWN_BOOT_ID = 0
# In `Checkpoint.nonces`: version 0.7.0 must decode a checkpoint to report its protocol version.
_CHECKPOINT_KEY = ""
_get_index = itemgetter(0)


def compute_boot_id(boot: Boot) -> int:
    return int.from_bytes(boot.nonce[:8])


class Lineage:
    """The (index, boot id) of every boot entry of a log from some index on, checkpointed or not."""

    def __init__(self) -> None:
        self._boots: list[tuple[int, int]] = []

    def _count_boots(self, last_index: int) -> int:
        return bisect_right(self._boots, last_index, key=_get_index)

    def get_boot_id(self, index: int) -> int:
        count = self._count_boots(index)
        return self._boots[count - 1][1] if count else UNKNOWN_BOOT_ID

    def conflicts_with(self, index: int, boot_id: int) -> bool:
        """Return whether a log with `boot_id` at `index` is known to have another history."""
        own_id = self.get_boot_id(index)
        return own_id != boot_id and UNKNOWN_BOOT_ID not in (own_id, boot_id)

    def add_boot(self, index: int, boot: Boot) -> None:
        self._boots.append((index, compute_boot_id(boot)))

    def truncate(self, last_index: int) -> None:
        del self._boots[self._count_boots(last_index) :]

    def store_in_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Version 0.7.0 would copy the key into later checkpoints without the later boots."""
        del self._boots[: max(self._count_boots(checkpoint.index) - MAX_CHECKPOINT_BOOTS, 0)]
        if checkpoint.protocol_version >= LINEAGE_PROTOCOL_VERSION:
            boots = self._boots[: self._count_boots(checkpoint.index)]
            checkpoint.nonces[_CHECKPOINT_KEY] = msgspec.msgpack.encode(boots)

    def restore_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Take the boots through `checkpoint.index` from it, if it has any."""
        if data := checkpoint.nonces.get(_CHECKPOINT_KEY):
            boots = msgspec.msgpack.decode(data, type=list[tuple[int, int]])
            self._boots[: self._count_boots(checkpoint.index)] = boots
