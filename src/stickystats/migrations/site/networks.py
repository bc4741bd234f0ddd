"""The network snapshots on which this site has prepared a release.

A release id hashes every site's snapshot id. A coordinator that was rolled back learns only the
current ones from the sites' views, so it needs these records to derive a lost release's id again.
"""

from stickystats.consensus.interface import Records
from stickystats.migrations.protocol.messages import (
    NETWORK_DIGEST_BYTES,
    get_network_digest,
)

NETWORK_PREFIX = b"n"


class UsedNetworks:
    """Each record is a `NetworkSnapshot`, as encoded in a prepare call that passed validation."""

    def __init__(self, records: Records) -> None:
        self._records = records
        self._last_found = b""  # Saves a record lookup per prepare.
        self._last_digest = b""

    def resolve_network(self, encoded_or_digest: bytes) -> bytes | None:
        """Return the encoded network snapshot, or `None` for an unknown digest."""
        if len(encoded_or_digest) != NETWORK_DIGEST_BYTES:
            return encoded_or_digest
        if encoded_or_digest != self._last_digest:
            if (encoded := self._records.get(NETWORK_PREFIX + encoded_or_digest)) is None:
                return None
            self._last_found, self._last_digest = encoded, encoded_or_digest
        return self._last_found

    def record_network(self, encoded: bytes) -> None:
        self._records.put(NETWORK_PREFIX + get_network_digest(encoded), encoded)
