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
from hashlib import blake2s, sha256

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

from stickystats.protocol.keys import SiteKeys, get_member
from stickystats.protocol.parallel import map_in_threads
from stickystats.protocol.roster import PUBLIC_KEY_SIZE_BYTES, Member, Roster, get_roster_id
from stickystats.query.identity import hash_fields

SEAL_FORMAT = 1
NARROW_SEAL_FORMAT = 2
SHARE_SIZE_BYTES = 16
SIGNATURE_SIZE_BYTES = 64
_TAG_SIZE_BYTES = 16
_HEADER = bytes([SEAL_FORMAT])
_NARROW_HEADER = bytes([NARROW_SEAL_FORMAT])
_VALUE_SIZES_BYTES = {SEAL_FORMAT: 8, NARROW_SEAL_FORMAT: 4}

Buffer = bytes | memoryview


class InvalidReply(ValueError):
    """A set of replies that does not open. `sites` names the sites to ask again."""

    def __init__(self, message: str, sites: Sequence[str]) -> None:
        super().__init__(message)
        self.sites = list(sites)

    def __reduce__(self) -> tuple[type["InvalidReply"], tuple[str, list[str]]]:
        return InvalidReply, (str(self), self.sites)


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

    def seal(
        self,
        release_id: bytes,
        snapshot: str,
        as_of: str | None,
        values: bytes,
        is_narrow: bool = False,
    ) -> bytes:
        """Return the site's reply: deterministic, and of a size that depends on lengths only."""
        # The first half of a pair's PRF output goes from the lower roster index to the higher.
        prf_outputs = b"".join([blake2s(release_id, key=key).digest() for key in self._pair_keys])
        shares = np.frombuffer(prf_outputs, np.uint64).reshape(-1, 2, 2)
        lower, higher = shares[: self._site_index], shares[self._site_index :]
        combined_share = np.bitwise_xor.reduce(np.concatenate((lower[:, 0], higher[:, 1])))
        message = get_signed_message(release_id, self._site_name, snapshot, as_of, values)
        cipher = _create_cipher(release_id, self._site_name, combined_share.tobytes())
        header = _HEADER
        if is_narrow:
            header, values = _NARROW_HEADER, np.frombuffer(values, "<i8").astype("<i4").tobytes()
        ciphertext = cipher.encrypt(self._signing_key.sign(message) + values, [header])
        outgoing_shares = (lower[:, 1].tobytes(), bytes(SHARE_SIZE_BYTES), higher[:, 0].tobytes())
        return b"".join((header, *outgoing_shares, ciphertext))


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


def is_signature_valid(member: Member, signature: bytes, message: bytes) -> bool:
    """Return whether `member` signed `message`, a result of `get_signed_message`."""
    # libsodium takes the two concatenated, and reads the key without checking its length.
    if len(signature) != SIGNATURE_SIZE_BYTES or len(member.signing_key) != PUBLIC_KEY_SIZE_BYTES:
        return False
    try:
        crypto_sign_open(signature + message, member.signing_key)
    except BadSignatureError:
        return False
    return True


def get_reply_size(site_count: int, value_count: int) -> int:
    """Return the size in bytes of a sealed reply that holds `value_count` int64 values."""
    overhead_bytes = len(_HEADER) + SIGNATURE_SIZE_BYTES + _TAG_SIZE_BYTES
    return overhead_bytes + site_count * SHARE_SIZE_BYTES + 8 * value_count


def open_replies(
    roster: Roster, release_id: bytes, replies: Sequence[Buffer], thread_count: int = 1
) -> list[tuple[bytes, memoryview]]:
    """Return each site's (signature, values), given one reply per member in roster order.

    The caller verifies the signatures and the length of the values.
    """
    site_names = roster.site_names
    site_count = len(site_names)
    if len(replies) != site_count:
        raise InvalidReply(f"got {len(replies)} replies for {site_count} sites", site_names)
    minimum_size_bytes = get_reply_size(site_count, 0)
    malformed_sites = [
        name
        for name, reply in zip(site_names, replies, strict=True)
        if len(reply) < minimum_size_bytes or reply[0] not in _VALUE_SIZES_BYTES
    ]
    if malformed_sites:
        raise InvalidReply(
            f"the reply of {', '.join(malformed_sites)} is shorter than {minimum_size_bytes} "
            f"bytes or is not in seal format {SEAL_FORMAT} or {NARROW_SEAL_FORMAT}",
            malformed_sites,
        )
    ciphertext_offset = len(_HEADER) + site_count * SHARE_SIZE_BYTES
    share_bytes = b"".join([reply[len(_HEADER) : ciphertext_offset] for reply in replies])
    shares = np.frombuffer(share_bytes, np.uint64).reshape(site_count, site_count, 2)
    combined_shares = np.bitwise_xor.reduce(shares)

    def open_reply(index: int) -> tuple[bytes, memoryview]:
        name, reply = site_names[index], replies[index]
        cipher = _create_cipher(release_id, name, combined_shares[index].tobytes())
        try:
            plaintext = cipher.decrypt(memoryview(reply)[ciphertext_offset:], [bytes(reply[:1])])
        except InvalidTag:
            # Any sender's share may be the wrong one, so no single site can be identified.
            raise InvalidReply(
                f"the reply of {name} does not decrypt: its ciphertext or a share addressed to it "
                "is invalid",
                site_names,
            ) from None
        values = memoryview(plaintext)[SIGNATURE_SIZE_BYTES:]
        if reply[0] == NARROW_SEAL_FORMAT:
            values = np.frombuffer(values, "<i4", len(values) // 4).astype("<i8").data.cast("B")
        return plaintext[:SIGNATURE_SIZE_BYTES], values

    return map_in_threads(open_reply, range(site_count), thread_count)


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
