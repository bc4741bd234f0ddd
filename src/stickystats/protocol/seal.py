"""The seal: no site's reply to a commit can be decrypted until every site has replied.

Each pair of sites derives a pair key by X25519, bound to the roster id. For one release, a PRF of
the pair key yields one share per direction. A site encrypts its signed values under a key derived
from the XOR of all shares addressed to it, and its reply discloses the shares that it addresses to
the others. Every encryption key therefore depends on a share from every other site.

Reply layout: format (1 byte), one share per roster member (zero at the sender's own index), then
AES-SIV (RFC 5297) of the signature and the values. Format 1 holds int64 values. Format 2, which a
site sends only on request, holds the low 32 bits of each, whether or not it fits, so the size
reveals nothing. The signature always covers the int64 values, so a truncated one is detected.
"""

from collections.abc import Sequence
from functools import reduce
from hashlib import blake2s, sha256
from operator import xor
from struct import Struct
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from numpy.typing import NDArray

from stickystats.protocol.keys import SiteKeys, get_member
from stickystats.protocol.parallel import map_in_threads
from stickystats.protocol.roster import Member, Roster, get_roster_id
from stickystats.query.identity import hash_fields

SEAL_FORMAT = 1
NARROW_SEAL_FORMAT = 2
SHARE_SIZE_BYTES = 16
SIGNATURE_SIZE_BYTES = 64
_TAG_SIZE_BYTES = 16
_HEADER = bytes([SEAL_FORMAT])
_NARROW_HEADER = bytes([NARROW_SEAL_FORMAT])
_VALUE_TYPES: dict[int, np.dtype[np.integer]] = {
    SEAL_FORMAT: np.dtype("<i8"),
    NARROW_SEAL_FORMAT: np.dtype("<i4"),
}

Buffer = bytes | memoryview


class InvalidReply(ValueError):
    """A set of replies that does not open. `sites` names the sites to ask again."""

    def __init__(self, message: str, sites: Sequence[str]) -> None:
        super().__init__(message)
        self.sites = list(sites)

    def __reduce__(self) -> tuple[type["InvalidReply"], tuple[str, list[str]]]:
        return InvalidReply, (str(self), self.sites)


class PreparedSeal(NamedTuple):
    """All of a reply but its encryption. Every field is secret until the site has committed."""

    outgoing_shares: bytes
    cipher: AESSIV
    signature: bytes

    def encrypt_values(self, values: bytes, is_narrow: bool) -> bytes:
        """Return the reply. `values` are those that were signed."""
        header = _HEADER
        if is_narrow:
            header, values = _NARROW_HEADER, np.frombuffer(values, "<i8").astype("<i4").tobytes()
        ciphertext = self.cipher.encrypt(self.signature + values, [header])
        return header + self.outgoing_shares + ciphertext


class Sealer:
    """Seals one site's values under one roster. Thread-safe."""

    def __init__(self, roster: Roster, site_name: str, keys: SiteKeys) -> None:
        """Derive the pair keys; raise ValueError unless `roster` lists the site with `keys`."""
        own_member = get_member(site_name, keys)
        if own_member not in roster.members:
            raise ValueError(
                f"roster version {roster.version} of dataset {roster.dataset!r} does not list "
                f"{site_name} with this site's public keys"
            )
        self._site_name = site_name
        self._site_index = roster.members.index(own_member)
        self._signing_key = Ed25519PrivateKey.from_private_bytes(keys.signing_key)
        exchange_key = X25519PrivateKey.from_private_bytes(keys.exchange_key)
        roster_id = get_roster_id(roster)
        self._pair_keys = [
            _derive_pair_key(roster_id, site_name, exchange_key, member)
            for member in roster.members
            if member is not roster.members[self._site_index]
        ]
        self._split_shares = Struct(f"{SHARE_SIZE_BYTES}s" * 2 * len(self._pair_keys)).unpack

    def seal(
        self,
        release_id: bytes,
        snapshot: str,
        as_of: str | None,
        values: bytes,
        is_narrow: bool = False,
    ) -> bytes:
        """Return the site's reply: deterministic, and of a size that depends on lengths only."""
        seal = self.prepare_seal(release_id, snapshot, as_of, values)
        return seal.encrypt_values(values, is_narrow)

    def prepare_seal(
        self, release_id: bytes, snapshot: str, as_of: str | None, values: bytes
    ) -> PreparedSeal:
        # The first half of a pair's PRF output goes from the lower roster index to the higher.
        prf_outputs = b"".join([blake2s(release_id, key=key).digest() for key in self._pair_keys])
        shares, offset = self._split_shares(prf_outputs), 2 * self._site_index
        lower, higher = shares[:offset], shares[offset:]
        combined = reduce(xor, map(int.from_bytes, lower[::2] + higher[1::2]), 0)
        outgoing_shares = b"".join((*lower[1::2], bytes(SHARE_SIZE_BYTES), *higher[::2]))
        cipher = _create_cipher(release_id, self._site_name, combined.to_bytes(SHARE_SIZE_BYTES))
        message = get_signed_message(release_id, self._site_name, snapshot, as_of, values)
        return PreparedSeal(outgoing_shares, cipher, self._signing_key.sign(message))


def get_signed_message(
    release_id: bytes, site_name: str, snapshot: str, as_of: str | None, values: Buffer
) -> bytes:
    """Return the message that a site signs for its `values` (little-endian int64) in a release."""
    return hash_fields(
        "site-values",
        release_id,
        site_name.encode(),
        snapshot.encode(),
        b"" if as_of is None else b"\x01" + as_of.encode(),
        sha256(values).digest(),
    )


def get_reply_size(site_count: int, value_count: int) -> int:
    """Return the size in bytes of a sealed reply that holds `value_count` int64 values."""
    overhead_bytes = len(_HEADER) + SIGNATURE_SIZE_BYTES + _TAG_SIZE_BYTES
    return overhead_bytes + site_count * SHARE_SIZE_BYTES + 8 * value_count


def open_replies(
    roster: Roster,
    release_id: bytes,
    replies: Sequence[Buffer],
    value_count: int,
    thread_count: int = 1,
) -> tuple[list[bytes], NDArray[np.integer]]:
    """Return the sites' signatures, which the caller verifies, and one row of values per site.

    `replies` are in roster order. The values are int32 if every reply is narrow.
    """
    site_names = roster.site_names
    site_count = len(site_names)
    _check_sizes(site_names, replies, value_count)
    ciphertext_offset = len(_HEADER) + site_count * SHARE_SIZE_BYTES
    share_bytes = b"".join([reply[len(_HEADER) : ciphertext_offset] for reply in replies])
    shares = np.frombuffer(share_bytes, np.uint64).reshape(site_count, -1)
    combined_shares = np.bitwise_xor.reduce(shares).tobytes()
    matrix_format = min([reply[0] for reply in replies])
    matrix = np.empty((site_count, value_count), _VALUE_TYPES[matrix_format])
    # An assignment to the array would release the GIL, which costs more than the copy.
    matrix_bytes, row_size_bytes = matrix.data.cast("B"), matrix[0].nbytes

    def open_reply(index: int) -> bytes:
        name, reply = site_names[index], memoryview(replies[index])
        share = combined_shares[index * SHARE_SIZE_BYTES : (index + 1) * SHARE_SIZE_BYTES]
        cipher = _create_cipher(release_id, name, share)
        try:
            plaintext = cipher.decrypt(reply[ciphertext_offset:], [reply[: len(_HEADER)]])
        except InvalidTag:
            # Any sender's share may be the wrong one, so no single site can be identified.
            raise InvalidReply(
                f"the reply of {name} does not decrypt: its ciphertext or a share addressed to it "
                "is invalid",
                site_names,
            ) from None
        values = memoryview(plaintext)[SIGNATURE_SIZE_BYTES:]
        if reply[0] == matrix_format:
            matrix_bytes[index * row_size_bytes : (index + 1) * row_size_bytes] = values
        else:
            matrix[index] = np.frombuffer(values, _VALUE_TYPES[reply[0]])
        return plaintext[:SIGNATURE_SIZE_BYTES]

    return map_in_threads(open_reply, range(site_count), thread_count), matrix


def _check_sizes(site_names: list[str], replies: Sequence[Buffer], value_count: int) -> None:
    if len(replies) != len(site_names):
        raise InvalidReply(f"got {len(replies)} replies for {len(site_names)} sites", site_names)
    sizes_bytes = {
        seal_format: get_reply_size(len(site_names), 0) + value_count * value_type.itemsize
        for seal_format, value_type in _VALUE_TYPES.items()
    }
    malformed_sites = [
        name
        for name, reply in zip(site_names, replies, strict=True)
        if not reply or len(reply) != sizes_bytes.get(reply[0])
    ]
    if malformed_sites:
        raise InvalidReply(
            f"{', '.join(malformed_sites)}: the number of values is not {value_count}, or the "
            f"reply is not in seal format {SEAL_FORMAT} or {NARROW_SEAL_FORMAT}",
            malformed_sites,
        )


def _derive_pair_key(
    roster_id: bytes, site_name: str, exchange_key: X25519PrivateKey, member: Member
) -> bytes:
    try:
        secret = exchange_key.exchange(X25519PublicKey.from_public_bytes(member.exchange_key))
    except ValueError:
        raise ValueError(f"the exchange_key of {member.name} is not a valid X25519 key") from None
    names = sorted((site_name, member.name))
    return hash_fields("seal-pair-key", secret, roster_id, *(name.encode() for name in names))


def _create_cipher(release_id: bytes, site_name: str, combined_share: bytes) -> AESSIV:
    return AESSIV(hash_fields("seal-key", combined_share, release_id, site_name.encode()))
