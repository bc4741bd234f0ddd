"""The network snapshots on which this site has prepared a release.

A release id hashes every site's snapshot id. A coordinator that was rolled back learns only the
current ones from the sites' views, so it needs these records to derive a lost release's id again.
"""

from stickystats.consensus.interface import Records
from stickystats.protocol.messages import (
    NETWORK_DIGEST_BYTES,
    UsedNetwork,
    decode_network_snapshot,
    get_network_digest,
)
from stickystats.site.state.rosters import read_roster

NETWORK_PREFIX = b"n"
MAX_NETWORK_BYTES = 256 << 10  # Fits the largest roster with the longest snapshot ids.
PAGE_NETWORK_COUNT = 256
PAGE_SIZE_BYTES = 64 << 10  # A page ends with the record that reaches this size.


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

    def should_record(self, encoded: bytes) -> bool:
        if encoded == self._last_found or len(encoded) > MAX_NETWORK_BYTES:
            return False
        return self.resolve_network(get_network_digest(encoded)) is None

    def record_network(self, encoded: bytes) -> None:
        self._records.put(NETWORK_PREFIX + get_network_digest(encoded), encoded)

    def read_page(self, start: bytes) -> tuple[list[UsedNetwork], bytes | None]:
        """Return the networks from cursor `start` on, and the next cursor, or `None` at the end."""
        page: list[UsedNetwork] = []
        size_bytes = 0
        for key, encoded in self._records.scan(NETWORK_PREFIX, start):
            if len(page) >= PAGE_NETWORK_COUNT or size_bytes >= PAGE_SIZE_BYTES:
                return page, key.removeprefix(NETWORK_PREFIX)
            network = decode_network_snapshot(encoded)
            roster = read_roster(self._records, network.roster_id)
            snapshots = dict(zip(roster.site_names, network.snapshots, strict=True))
            page.append(UsedNetwork(roster.dataset, roster.version, snapshots, network.roster_id))
            size_bytes += len(encoded)
        return page, None
