"""What a site leaves with the coordinator for a rollback, in forms that only the site can check."""

import hashlib
import hmac

from msgspec.structs import replace

from stickystats.migrations.protocol.added_fields import omit_added_fields
from stickystats.migrations.protocol.messages import (
    DatasetView,
    SnapshotView,
    encode,
)
from stickystats.migrations.site.model import Dataset
from stickystats.query.identity import hash_fields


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
        change_ids, policy = sorted(view.change_ids.items()), omit_added_fields(view.policy)
        message = encode((view.lineage, view.total, view.lost_spending, policy, change_ids))
        return hmac.digest(self._settings_key, message, "sha256")

    def _sign_total(self, view: DatasetView) -> bytes:
        message = hash_fields("budget total", view.lineage, view.total.encode())
        return hmac.digest(self._total_key, message, "sha256")

    def _apply_keystream(self, binding: bytes, content: bytes) -> bytes:
        """`binding` is a keyed digest of the plaintext, and so a synthetic nonce, as in SIV."""
        keystream = hashlib.shake_256(self._fingerprint_key + binding).digest(len(content))
        return (int.from_bytes(content) ^ int.from_bytes(keystream)).to_bytes(len(content))
