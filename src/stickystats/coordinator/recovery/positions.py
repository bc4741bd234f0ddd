"""The coordinator's hash-chained log position, which is the one test of a rollback.

The log is a chain of *segments*. Each leader and each cold start begins one with a random nonce, so
two histories that diverge at a rollback share no later segment. Within a segment, one leader has
ordered all entries, so their count identifies them. That takes one record per segment, and no hash
per entry.
"""

from stickystats.consensus.interface import Records
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol.messages import SHORT_DIGEST_BYTES, LogPosition
from stickystats.query.identity import hash_fields

SEGMENT_PREFIX = b"Z"  # By chain hash: the last sequence of a segment that has ended.


class LogPositions:
    def __init__(self, state: CoordinatorState, records: Records) -> None:
        self._state = state
        self._records = records

    def get_position(self) -> LogPosition:
        """Return the position of the last applied entry, without a signature."""
        state = self._state
        return LogPosition(state.epoch, state.fence_id, state.log_sequence, state.log_chain_hash)

    def start_segment(self, nonce: bytes) -> None:
        """Make the entry that is being applied the first of a segment."""
        state, last_sequence = self._state, self._state.log_sequence.to_bytes(8)
        self._records.put(SEGMENT_PREFIX + state.log_chain_hash, last_sequence)
        chain_hash = hash_fields("log segment", state.log_chain_hash, last_sequence, nonce)
        state.log_chain_hash = chain_hash[:SHORT_DIGEST_BYTES]
        state.min_vote_sequence = state.log_sequence + 1
        state.fence_id = state.fence_id or state.log_chain_hash

    def start_fence(self, nonce: bytes = b"") -> None:
        """As `start_segment`. A site that has logged a later position ignores earlier calls."""
        self.start_segment(nonce)
        self._state.fence_id = self._state.log_chain_hash

    def reveals_rollback(self, position: LogPosition) -> bool:
        """Return whether this log lacks the authentic `position`, and no epoch has followed it."""
        state = self._state
        last_sequence = state.log_sequence
        if position.chain_hash != state.log_chain_hash:
            record = self._records.get(SEGMENT_PREFIX + position.chain_hash)
            last_sequence = -1 if record is None else int.from_bytes(record)
        return position.sequence > last_sequence and position.epoch >= state.epoch
