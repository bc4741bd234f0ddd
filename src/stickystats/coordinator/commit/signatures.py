"""Signs what the coordinator leaves with its sites, so that no site can forge a report of it.

Only the coordinator verifies these signatures, so they are MACs. They must stay verifiable after
any rollback, so their key derives from the genesis file, which every replica and backup has. One
from version 0.7.0 or earlier has no secret but the first administrator's token hash. See
journal/signing-key.md for why such a network cannot adopt another key.
"""

import hashlib
import hmac
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import astuple, replace

from stickystats.coordinator.state.commands import CreateAnalyst, GenesisItem, GenesisSecret
from stickystats.coordinator.state.model import Dataset
from stickystats.protocol.messages import (
    SHORT_DIGEST_BYTES,
    Cancellation,
    ChargedStatistics,
    Decision,
    LogPosition,
    SignedPayer,
    SignedPayers,
    encode,
)
from stickystats.protocol.repair_messages import CommitRecord
from stickystats.query.identity import get_draw_id, hash_fields, list_drawn_ids
from stickystats.query.statistics.codec import decode_without_filter


class _PricedDraw(NamedTuple):
    site: str
    statistic_id: bytes  # As drawn; see `Restriction`.
    draw_id: bytes
    cost: str  # A restricted `statistic_id` does not determine it.


def _iterate_draws(
    site: str, dataset: Dataset, entry: ChargedStatistics | CommitRecord
) -> Iterator[_PricedDraw]:
    drawn_ids = list_drawn_ids(entry.definitions, entry.restricted_ids)
    for definition, drawn_id in zip(entry.definitions, drawn_ids, strict=True):
        draw_id = get_draw_id(dataset.lineage, entry.snapshot, drawn_id)
        cost = decode_without_filter(definition).cost.convert(dataset.unit)
        yield _PricedDraw(site, drawn_id, draw_id, str(cost))


class Signer:
    def __init__(self, genesis: Sequence[GenesisItem]) -> None:
        secrets = [item.secret for item in genesis if isinstance(item, GenesisSecret)]
        token_hashes = [item.token_hash for item in genesis if isinstance(item, CreateAnalyst)]
        self._key = hash_fields("coordinator signature key", *(secrets or token_hashes))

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

    def sign_cancellation(self, cancellation: Cancellation) -> Cancellation:
        signature = self._sign_fields("cancellation", *astuple(cancellation)[:-1])
        return replace(cancellation, signature=signature)

    def is_cancellation_authentic(self, cancellation: Cancellation) -> bool:
        expected = self.sign_cancellation(cancellation)
        return hmac.compare_digest(cancellation.signature, expected.signature)

    def sign_payers(
        self, site: str, dataset: Dataset, entry: ChargedStatistics, decision: Decision
    ) -> SignedPayers:
        """An empty `analyst` marks a draw as free, unless `decision` lacks its own payer too."""
        return {
            draw.draw_id: SignedPayer(analyst, self._sign_fields("payer", *draw, analyst))
            for draw in _iterate_draws(site, dataset, entry)
            if (analyst := decision.get_payer(site, draw.statistic_id)) or decision.payer
        }

    def verify_payers(self, site: str, dataset: Dataset, record: CommitRecord) -> dict[bytes, str]:
        """Return the authentic payers by drawn statistic id. `record.definitions` must be valid."""
        return {
            draw.statistic_id: payer.analyst
            for draw in (_iterate_draws(site, dataset, record) if record.payers else ())
            if (payer := record.payers.get(draw.draw_id))
            and hmac.compare_digest(
                payer.signature, self._sign_fields("payer", *draw, payer.analyst)
            )
        }

    def _sign_fields(self, *fields: object) -> bytes:
        message = encode(fields)
        return hashlib.blake2s(message, key=self._key, digest_size=SHORT_DIGEST_BYTES).digest()
