"""Signs what the coordinator leaves with its sites, so that no site can forge a report of it.

Only the coordinator verifies these signatures, so they are MACs. They must stay verifiable after
any rollback, so the *genesis key* derives from the genesis file, which every backup has too.

A genesis from version 0.7.0 or earlier has no secret but the first administrator's token hash.
Such a network logs a `SigningKey`, whose MAC is then required too. Each signature keeps a MAC by
the genesis key, for a log that is rolled back to before that entry. See journal/signing-key.md.
"""

import hashlib
import hmac
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import astuple, replace

from stickystats.coordinator.state.commands import CreateAnalyst, GenesisItem, GenesisSecret
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Dataset
from stickystats.coordinator.state.signing_key import KEYED_HASH_BYTES, TAG_BYTES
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
from stickystats.query.identity import (
    get_draw_id,
    get_release_id,
    get_statistic_id,
    hash_fields,
    list_drawn_ids,
)
from stickystats.query.statistics.codec import decode_without_filter

Fields = tuple[object, ...]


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


def _compute_mac(key: bytes, fields: Fields) -> bytes:
    return hashlib.blake2s(encode(fields), key=key, digest_size=SHORT_DIGEST_BYTES).digest()


def _list_decision_fields(attempt: int, release_id: bytes, decision: Decision) -> Fields:
    return ("decision", attempt, release_id, *astuple(decision)[:-1])


class Signer:
    def __init__(self, genesis: Sequence[GenesisItem], machine: CoordinatorMachine) -> None:
        secrets = [item.secret for item in genesis if isinstance(item, GenesisSecret)]
        token_hashes = [item.token_hash for item in genesis if isinstance(item, CreateAnalyst)]
        self._genesis_key = hash_fields("coordinator signature key", *(secrets or token_hashes))
        self._has_genesis_secret = bool(secrets)
        self._state, self._archive = machine.state, machine.archive

    @property
    def needs_signing_key(self) -> bool:
        return not self._has_genesis_secret and self._state.signing_key is None

    def sign_position(self, position: LogPosition) -> LogPosition:
        """The logged key's MAC extends `chain_hash`, so version 0.7.0 accepts the signature too."""
        if (key := self._state.signing_key) is not None:
            position = replace(position, chain_hash=position.chain_hash[:KEYED_HASH_BYTES])
            tag = _compute_mac(key.secret, ("position", *astuple(position)[:-1]))[:TAG_BYTES]
            position = replace(position, chain_hash=position.chain_hash + tag)
        return replace(position, signature=self._compute_position_mac(position))

    def is_position_authentic(self, site: str, position: LogPosition) -> bool:
        if self._accepts_genesis_key(site):
            return hmac.compare_digest(position.signature, self._compute_position_mac(position))
        return hmac.compare_digest(encode(position), encode(self.sign_position(position)))

    def sign_decision(self, attempt: int, release_id: bytes, decision: Decision) -> Decision:
        fields = _list_decision_fields(attempt, release_id, decision)
        return replace(decision, signature=self._sign_fields(fields))

    def is_decision_authentic(
        self, site: str, attempt: int, release_id: bytes, decision: Decision
    ) -> bool:
        fields = _list_decision_fields(attempt, release_id, decision)
        accepts_genesis_key = self._accepts_genesis_key(site)
        accepts_genesis_key |= self._is_unsettled_before_key(attempt, release_id)
        return self._verify_fields(fields, decision.signature, accepts_genesis_key)

    def sign_cancellation(self, cancellation: Cancellation) -> Cancellation:
        signature = self._sign_fields(("cancellation", *astuple(cancellation)[:-1]))
        return replace(cancellation, signature=signature)

    def is_cancellation_authentic(self, site: str, cancellation: Cancellation) -> bool:
        fields = ("cancellation", *astuple(cancellation)[:-1])
        return self._verify_fields(fields, cancellation.signature, self._accepts_genesis_key(site))

    def sign_payers(
        self, site: str, dataset: Dataset, entry: ChargedStatistics, decision: Decision
    ) -> SignedPayers:
        """An empty `analyst` marks a draw as free, unless `decision` lacks its own payer too."""
        return {
            draw.draw_id: SignedPayer(analyst, self._sign_fields(("payer", *draw, analyst)))
            for draw in _iterate_draws(site, dataset, entry)
            if (analyst := decision.get_payer(site, draw.statistic_id)) or decision.payer
        }

    def verify_payers(self, site: str, dataset: Dataset, record: CommitRecord) -> dict[bytes, str]:
        """Return the authentic payers by drawn statistic id. `record.definitions` must be valid."""
        return {
            draw.statistic_id: payer.analyst
            for draw in (_iterate_draws(site, dataset, record) if record.payers else ())
            if (payer := record.payers.get(draw.draw_id))
            and self._verify_fields(
                ("payer", *draw, payer.analyst), payer.signature, self._accepts_genesis_key(site)
            )
        }

    def _accepts_genesis_key(self, site: str) -> bool:
        """Return whether `site` can hold lost entries' signatures without the logged key's MAC."""
        key = self._state.signing_key
        return self.needs_signing_key or (key is not None and site in key.unrecovered_sites)

    def _is_unsettled_before_key(self, attempt: int, release_id: bytes) -> bool:
        """A dropped site can return such an attempt's decision long after the key's adoption."""
        key, archive = self._state.signing_key, self._archive
        if key is None or attempt > key.last_attempt or not archive.has_unsettled_attempt(attempt):
            return False
        record = archive.get_unsettled_attempt(attempt)
        statistic_ids = list(map(get_statistic_id, record.definitions))
        return release_id == get_release_id(record.network_snapshot_id, statistic_ids)

    def _compute_position_mac(self, position: LogPosition) -> bytes:
        return _compute_mac(self._genesis_key, ("position", *astuple(position)[:-1]))

    def _sign_fields(self, fields: Fields) -> bytes:
        signature = _compute_mac(self._genesis_key, fields)
        if (key := self._state.signing_key) is None:
            return signature
        return signature[:-TAG_BYTES] + _compute_mac(key.secret, fields)[:TAG_BYTES]

    def _verify_fields(self, fields: Fields, signature: bytes, accepts_genesis_key: bool) -> bool:
        compared = slice(-TAG_BYTES if accepts_genesis_key else None)
        return hmac.compare_digest(signature[compared], self._sign_fields(fields)[compared])
