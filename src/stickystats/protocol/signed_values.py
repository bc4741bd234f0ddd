"""What a site signs for its values in a release, and how an opened reply holds them."""

from collections.abc import Sequence
from functools import lru_cache
from hashlib import sha256

import numpy as np
from numpy.typing import NDArray

from stickystats.protocol.packing import unpack_rows
from stickystats.protocol.parallel import map_in_threads, split_sites
from stickystats.protocol.roster import MAX_MEMBERS, Roster
from stickystats.query.identity import encode_fields, encode_prefix

SIGNATURE_SIZE_BYTES = 64
_DIGEST_SIZE_BYTES = 32

Buffer = bytes | memoryview


class InvalidReply(ValueError):
    """A set of replies that does not open. `sites` names the sites to ask again."""

    def __init__(self, message: str, sites: Sequence[str]) -> None:
        super().__init__(message)
        self.sites = list(sites)

    def __reduce__(self) -> tuple[type["InvalidReply"], tuple[str, list[str]]]:
        return InvalidReply, (str(self), self.sites)


def get_signed_message(
    release_id: bytes, site_name: str, snapshot: str, as_of: str | None, values: Buffer
) -> bytes:
    """Return the message that a site signs for its `values` (little-endian int64) in a release."""
    prefix = _encode_release_fields(release_id) + _encode_site_fields(site_name, snapshot, as_of)
    return sha256(prefix + sha256(values).digest()).digest()


# A coordinator needs one message per site and release, so it encodes their shared fields once.
@lru_cache(maxsize=4)
def _encode_release_fields(release_id: bytes) -> bytes:
    return encode_prefix("site-values", release_id)


@lru_cache(maxsize=4 * MAX_MEMBERS)
def _encode_site_fields(site_name: str, snapshot: str, as_of: str | None) -> bytes:
    """The result ends with the length of the last field, which is the digest of the values."""
    date = b"" if as_of is None else b"\x01" + as_of.encode()
    encoded = encode_fields(site_name.encode(), snapshot.encode(), date, bytes(_DIGEST_SIZE_BYTES))
    return encoded[:-_DIGEST_SIZE_BYTES]


def split_signed_values(
    roster: Roster, signed_values: Buffer, value_count: int, thread_count: int = 1
) -> tuple[list[bytes], NDArray[np.int64]]:
    """Return the sites' signatures, which the caller verifies, and one row of values per site."""
    rows = np.frombuffer(signed_values, np.uint8).reshape(len(roster.members), -1)
    signatures = [row.tobytes() for row in rows[:, :SIGNATURE_SIZE_BYTES]]
    encoded = rows[:, SIGNATURE_SIZE_BYTES:]
    if encoded.shape[1] == 8 * value_count:
        return signatures, encoded.copy().view("<i8")
    matrix = np.empty((len(rows), value_count), np.int64)

    def unpack_sites(sites: slice) -> None:
        row_count = unpack_rows(encoded[sites].copy(), matrix[sites], sites.stop - sites.start)
        if names := roster.site_names[sites][row_count:]:
            reason = f"{encoded.shape[1]} bytes do not hold value_count={value_count} values"
            raise InvalidReply(f"{names[0]}: {reason}", names[:1])

    map_in_threads(unpack_sites, split_sites(*matrix.shape), thread_count)
    return signatures, matrix
