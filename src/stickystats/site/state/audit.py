"""The hash chain of everything that a site decided.

The head of the chain leaves the site, so an event holds no value and no unkeyed digest of data.
"""

import hashlib
import hmac
from collections.abc import Iterator

import msgspec
from msgspec.structs import astuple

from stickystats.consensus.interface import Records
from stickystats.protocol.messages import DecisionRecord, Position, StoredDecision, encode
from stickystats.site.state.model import SiteState

AUDIT_PREFIX = b"a"
HASH_SIZE_BYTES = 32
LOST_TIME_KIND = "time_unaccounted"


class AuditEvent(
    msgspec.Struct, array_like=True, frozen=True, gc=False, forbid_unknown_fields=True
):
    kind: str
    time_ms: int
    dataset: str = ""
    detail: str = ""
    attempt: int = 0
    release_id: bytes = b""
    cost: str = "0"  # What this event reserved, charged or refunded.
    analyst: str = ""  # Who acted: the analyst of a request, or the actor of a steward command.
    purpose: str = ""
    snapshot: str = ""
    definitions: tuple[bytes, ...] = ()
    restricted_ids: tuple[bytes, ...] = ()  # As `Restriction.statistic_ids`.
    stored_decision: StoredDecision | None = None
    decision: DecisionRecord | None = None  # Of a commit, or of a restored release.


decode_audit_event = msgspec.msgpack.Decoder(AuditEvent).decode


def get_chain_hash(previous_hash: bytes, sequence: int, encoded_event: bytes) -> bytes:
    return hashlib.sha256(previous_hash + sequence.to_bytes(8) + encoded_event).digest()


class AuditTrail:
    def __init__(self, state: SiteState, records: Records, noise_key: bytes) -> None:
        self._state = state
        self._records = records
        self.actor = ""  # Of the steward command that is being applied.
        self._position_key = hmac.digest(noise_key, b"stickystats ledger position 1", "sha256")

    def append(self, event: AuditEvent) -> None:
        state = self._state
        if event.decision is None and event.stored_decision is None:
            # Without its empty last fields, an event has the bytes that earlier versions hashed.
            encoded = encode(astuple(event)[: -1 if event.restricted_ids else -2])
        else:
            encoded = encode(event)
        state.sequence += 1
        state.chain_hash = get_chain_hash(state.chain_hash, state.sequence, encoded)
        self._records.put(AUDIT_PREFIX + state.sequence.to_bytes(8), state.chain_hash + encoded)

    def append_steward_event(
        self,
        kind: str,
        dataset: str,
        detail: str,
        snapshot: str = "",
        definitions: tuple[bytes, ...] = (),
        restricted_ids: tuple[bytes, ...] = (),
    ) -> None:
        """Append an event that changes the site's view, and so must reach the coordinator."""
        self.append(
            AuditEvent(
                kind,
                self._state.time_ms,
                dataset,
                detail,
                analyst=self.actor,
                snapshot=snapshot,
                definitions=definitions,
                restricted_ids=restricted_ids,
            )
        )
        self._state.event_number = self._state.sequence

    def scan(self, start_sequence: int = 0) -> Iterator[tuple[int, bytes, bytes]]:
        """Yield (sequence, chain hash, encoded event). Sequences skip only at a restore."""
        for key, value in self._records.scan(AUDIT_PREFIX, start_sequence.to_bytes(8)):
            yield int.from_bytes(key[1:]), value[:HASH_SIZE_BYTES], value[HASH_SIZE_BYTES:]

    def find_event(self, sequence: int) -> AuditEvent | None:
        record = self._records.get(AUDIT_PREFIX + sequence.to_bytes(8))
        return None if record is None else decode_audit_event(record[HASH_SIZE_BYTES:])

    def get_position(self) -> Position:
        sequence, chain_hash = self._state.sequence, self._state.chain_hash
        return Position(sequence, chain_hash, self._sign_position(sequence, chain_hash))

    def is_missing(self, position: Position) -> bool:
        """Return whether `position` was lost, and no restore has reached its sequence."""
        return position.sequence > self._state.restored_sequence and self.is_lost(position)

    def is_lost(self, position: Position) -> bool:
        """Return whether this site once signed `position`, and its chain now lacks it."""
        if position.chain_hash == self._state.chain_hash:
            return False
        return not self.has_event(position) and self.is_authentic(position)

    def has_event(self, position: Position) -> bool:
        record = self._records.get(AUDIT_PREFIX + position.sequence.to_bytes(8))
        return record is not None and record.startswith(position.chain_hash)

    def is_authentic(self, position: Position) -> bool:
        expected = self._sign_position(position.sequence, position.chain_hash)
        return hmac.compare_digest(position.signature, expected)

    def _sign_position(self, sequence: int, chain_hash: bytes) -> bytes:
        message = sequence.to_bytes(8) + chain_hash
        return hashlib.blake2s(message, key=self._position_key).digest()
