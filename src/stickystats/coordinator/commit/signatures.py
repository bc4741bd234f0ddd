"""Signs what the coordinator leaves with its sites, so that no site can forge a report of it.

Only the coordinator verifies these signatures, so they are MACs. They must stay verifiable after
any rollback, so their key derives from the genesis file, which every replica and backup has. One
from version 0.7.0 or earlier has no secret but the first administrator's token hash. See
journal/signing-key.md for why such a network cannot adopt another key.
"""

import hashlib
import hmac
from collections.abc import Sequence

from msgspec.structs import astuple, replace

from stickystats.coordinator.state.commands import CreateAnalyst, GenesisItem, GenesisSecret
from stickystats.protocol.messages import (
    SHORT_DIGEST_BYTES,
    Cancellation,
    DecisionRecord,
    LogPosition,
    StoredDecision,
    encode,
)
from stickystats.query.identity import hash_fields


class Signer:
    def __init__(self, genesis: Sequence[GenesisItem]) -> None:
        secrets = [item.secret for item in genesis if isinstance(item, GenesisSecret)]
        token_hashes = [item.token_hash for item in genesis if isinstance(item, CreateAnalyst)]
        self._key = hash_fields("coordinator signature key", *(secrets or token_hashes))

    def sign_position(self, position: LogPosition) -> LogPosition:
        return replace(position, signature=self._sign_fields("position", *astuple(position)[:-1]))

    def is_position_authentic(self, position: LogPosition) -> bool:
        return hmac.compare_digest(position.signature, self.sign_position(position).signature)

    def sign_decision(self, decision: DecisionRecord) -> DecisionRecord:
        signature = self._sign_fields("decision record", *astuple(decision)[:-1])
        return replace(decision, signature=signature)

    def is_decision_authentic(self, decision: DecisionRecord) -> bool:
        return hmac.compare_digest(decision.signature, self.sign_decision(decision).signature)

    def is_stored_decision_authentic(
        self, attempt: int, release_id: bytes, decision: StoredDecision
    ) -> bool:
        expected = self._sign_fields("decision", attempt, release_id, *astuple(decision)[:-1])
        return hmac.compare_digest(decision.signature, expected)

    def sign_cancellation(self, cancellation: Cancellation) -> Cancellation:
        signature = self._sign_fields("cancellation", *astuple(cancellation)[:-1])
        return replace(cancellation, signature=signature)

    def is_cancellation_authentic(self, cancellation: Cancellation) -> bool:
        expected = self.sign_cancellation(cancellation)
        return hmac.compare_digest(cancellation.signature, expected.signature)

    def _sign_fields(self, *fields: object) -> bytes:
        message = encode(fields)
        return hashlib.blake2s(message, key=self._key, digest_size=SHORT_DIGEST_BYTES).digest()
