"""What a site leaves with the coordinator for a rollback, in forms that only the site can check."""

import hashlib
import hmac
from collections.abc import Iterable

from msgspec.structs import astuple, replace

from stickystats.protocol.messages import (
    VOTE_SIGNATURE_BYTES,
    DatasetView,
    Policy,
    SnapshotView,
    encode,
)
from stickystats.query.identity import hash_fields
from stickystats.site.state.model import Dataset

MIN_SIGNED_POLICY_FIELDS = 9  # The policy of version 0.7.0.


def _list_signed_fields(policy: Policy) -> list[object]:
    """Omit trailing defaults, so that a stored signature stays valid if `Policy` gains a field."""
    fields, defaults = list(astuple(policy)), astuple(Policy())
    while len(fields) > MIN_SIGNED_POLICY_FIELDS and fields[-1] == defaults[len(fields) - 1]:
        fields.pop()
    return fields


class Proofs:
    def __init__(self, noise_key: bytes) -> None:
        def derive_key(purpose: bytes) -> bytes:
            return hmac.digest(noise_key, b"stickystats " + purpose + b" 1", "sha256")

        self._binding_key = derive_key(b"snapshot binding")
        self._fingerprint_key = derive_key(b"fingerprint encryption")
        self._total_key = derive_key(b"budget total")
        self._settings_key = derive_key(b"steward settings")
        self._vote_key = derive_key(b"yes vote")

    def get_binding(self, lineage: bytes, snapshot: str, fingerprint: bytes) -> bytes:
        message = hash_fields("snapshot binding", lineage, snapshot.encode(), fingerprint)
        return hmac.digest(self._binding_key, message, "sha256")

    def sign_vote(self, attempt: int, draw_ids: Iterable[bytes]) -> bytes:
        message = attempt.to_bytes(8) + b"".join(draw_ids)
        size_bytes = VOTE_SIGNATURE_BYTES
        return hashlib.blake2s(message, key=self._vote_key, digest_size=size_bytes).digest()

    def create_view(self, dataset: Dataset) -> DatasetView:
        """Return the view of `dataset`, with the fields that a restore reads."""
        view = dataset.get_view()
        for name, snapshot in dataset.snapshots.items():
            encrypted = self._apply_keystream(snapshot.binding, snapshot.fingerprint)
            view.snapshots[name] = replace(view.snapshots[name], encrypted_fingerprint=encrypted)
        return replace(
            view,
            erasure_count=dataset.erasure_count,
            publication_ids=tuple(dataset.publication_ids),
            withdrawal_id=dataset.withdrawal_id,
            published_ms=dataset.published_ms,
            total_signature=self._sign_total(view),
            settings_signature=self._sign_settings(view),
        )

    def decrypt_fingerprint(self, lineage: bytes, snapshot: str, view: SnapshotView) -> bytes:
        """Return an empty fingerprint unless it matches the binding."""
        fingerprint = self._apply_keystream(view.binding, view.encrypted_fingerprint)
        binding = self.get_binding(lineage, snapshot, fingerprint)
        return fingerprint if hmac.compare_digest(binding, view.binding) else b""

    def is_total_authentic(self, view: DatasetView) -> bool:
        return hmac.compare_digest(view.total_signature, self._sign_total(view))

    def are_settings_authentic(self, view: DatasetView) -> bool:
        return hmac.compare_digest(view.settings_signature, self._sign_settings(view))

    def _sign_settings(self, view: DatasetView) -> bytes:
        change_ids, policy = sorted(view.change_ids.items()), _list_signed_fields(view.policy)
        message = encode((view.lineage, view.total, view.lost_spending, policy, change_ids))
        return hmac.digest(self._settings_key, message, "sha256")

    def _sign_total(self, view: DatasetView) -> bytes:
        message = hash_fields("budget total", view.lineage, view.total.encode())
        return hmac.digest(self._total_key, message, "sha256")

    def _apply_keystream(self, binding: bytes, content: bytes) -> bytes:
        """`binding` is a keyed digest of the plaintext, and so a synthetic nonce, as in SIV."""
        keystream = hashlib.shake_256(self._fingerprint_key + binding).digest(len(content))
        return (int.from_bytes(content) ^ int.from_bytes(keystream)).to_bytes(len(content))
