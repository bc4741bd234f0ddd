"""Signs what the coordinator leaves with its sites, so that no site can forge a report of it.

Only the coordinator verifies these signatures, so they are MACs. Their key must survive any
rollback, also to a backup from before the key existed. So it is derived from the one secret that
every replica and backup has always had: the first administrator's token hash in the genesis.
"""

import hashlib
import hmac
from collections.abc import Iterable

from msgspec.structs import astuple, replace

from stickystats.coordinator.state.commands import Command, CreateAnalyst
from stickystats.protocol.messages import SHORT_DIGEST_BYTES, Decision, LogPosition, encode
from stickystats.query.identity import hash_fields


class Signer:
    def __init__(self, genesis: Iterable[Command]) -> None:
        token_hashes = [item.token_hash for item in genesis if isinstance(item, CreateAnalyst)]
        self._key = hash_fields("coordinator signature key", *token_hashes)

    def sign_position(self, position: LogPosition) -> LogPosition:
        return replace(position, signature=self._sign_fields("position", *astuple(position)[:-1]))

    def is_position_authentic(self, position: LogPosition) -> bool:
        return hmac.compare_digest(position.signature, self.sign_position(position).signature)

    def sign_decision(self, attempt: int, release_id: bytes, decision: Decision) -> Decision:
        signature = self._sign_fields("decision", attempt, release_id, *astuple(decision)[:-1])
        return replace(decision, signature=signature)

    def is_decision_authentic(self, attempt: int, release_id: bytes, decision: Decision) -> bool:
        expected = self.sign_decision(attempt, release_id, decision)
        return hmac.compare_digest(decision.signature, expected.signature)

    def _sign_fields(self, *fields: object) -> bytes:
        message = encode(fields)
        return hashlib.blake2s(message, key=self._key, digest_size=SHORT_DIGEST_BYTES).digest()
