"""The seal: no site's reply to a commit can be decrypted until every site has replied.

Each pair of sites derives a pair key by X25519, bound to the roster id. For one batch, a PRF of the
pair key yields one share per direction. A site encrypts its signed values under a key derived from
the XOR of all shares addressed to it, and its reply discloses the shares that it addresses to the
others. Every encryption key therefore depends on a share from every other site.

The PRF's input is the ordered list of the batch's release ids, which each site takes from its own
ledger. So the replies to two different batches never combine, even if they have releases in common,
and a coordinator gains nothing by grouping releases differently for different sites.

Reply layout: one share per roster member (zero at the sender's own index), then the ciphertext.
It has one part per range of `list_parts`, so that several machines can share the assembly. Every
part but the last starts with its uint32 size. A part is AES-SIV (RFC 5297) of: a uint32 size per
release, then each release's signature and values. The values are int64, or packed in the size that
the coordinator asks for. A signature always covers the int64 values.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from hashlib import blake2s
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from nacl.bindings import crypto_sign, crypto_sign_seed_keypair
from numpy.typing import NDArray

from stickystats.protocol.keys import SiteKeys, get_member, select_roster_keys
from stickystats.protocol.packing import encode_reply_values
from stickystats.protocol.roster import Member, Roster, get_roster_id
from stickystats.protocol.signed_values import (
    SIGNATURE_SIZE_BYTES,
    Buffer,
    InvalidReply,
    get_signed_message,
)
from stickystats.query.identity import hash_fields

SHARE_SIZE_BYTES = 16
SIGNATURES_PER_PART = 2048  # Of all sites: 2 releases at 1,000 sites, and 51 at 40.
_TAG_SIZE_BYTES = 16
_SIZE_TYPE = np.dtype("<u4")


class SiteValues(NamedTuple):
    """One site's part of one release."""

    release_id: bytes
    snapshot: str
    as_of: str | None
    values: bytes  # Little-endian int64.
    packed_size_bytes: int = 0


class Sealer:
    """Seals one site's values under one roster. Thread-safe."""

    def __init__(self, roster: Roster, site_name: str, keys: SiteKeys) -> None:
        """Derive the pair keys; raise ValueError unless `roster` lists the site with `keys`."""
        keys = select_roster_keys(keys, roster)
        own_member = get_member(site_name, keys)
        if own_member not in roster.members:
            raise ValueError(
                f"roster version {roster.version} of dataset {roster.dataset!r} does not list "
                f"{site_name} with this site's public keys"
            )
        self._site_name = site_name
        self._site_index = roster.members.index(own_member)
        _, self._signing_key = crypto_sign_seed_keypair(keys.signing_key)
        exchange_key = X25519PrivateKey.from_private_bytes(keys.exchange_key)
        roster_id = get_roster_id(roster)
        self._pair_keys = [
            _derive_pair_key(roster_id, site_name, exchange_key, member)
            for member in roster.members
            if member is not roster.members[self._site_index]
        ]

    def seal_batch(self, releases: Sequence[SiteValues]) -> bytes:
        """Return the site's reply: deterministic, and of a size that depends on lengths only."""
        batch_id = get_batch_id([release.release_id for release in releases])
        outputs = [blake2s(batch_id, key=key).digest() for key in self._pair_keys]
        outputs.insert(own_index := self._site_index, bytes(2 * SHARE_SIZE_BYTES))
        # The first half of a pair's PRF output goes from the lower roster index to the higher.
        halves = np.frombuffer(b"".join(outputs), np.uint64).reshape(len(outputs), 2, -1)
        shares = np.concatenate((halves[:own_index, ::-1], halves[own_index:]))
        outgoing, incoming = shares[:, 0], shares[:, 1]
        combined_share = np.bitwise_xor.reduce(incoming).tobytes()
        cipher, parts = _create_cipher(batch_id, self._site_name, combined_share), []
        for indexes in list_parts(len(outputs), len(releases)):
            rows = [self._sign_values(releases[index]) for index in indexes]
            header = np.array(list(map(len, rows)), _SIZE_TYPE).tobytes()
            parts.append(cipher.encrypt(b"".join([header, *rows]), None))
        return outgoing.tobytes() + join_parts(parts)

    def _sign_values(self, release: SiteValues) -> bytes:
        release_id, snapshot, as_of, values, packed_size_bytes = release
        message = get_signed_message(release_id, self._site_name, snapshot, as_of, values)
        signature = crypto_sign(message, self._signing_key)[:SIGNATURE_SIZE_BYTES]
        return signature + encode_reply_values(values, packed_size_bytes)


def get_batch_id(release_ids: Sequence[bytes]) -> bytes:
    return hash_fields("seal-batch", *release_ids)


def list_parts(site_count: int, release_count: int) -> list[range]:
    """Return the indexes of the releases in each part of a ciphertext."""
    indexes, step = range(release_count), max(SIGNATURES_PER_PART // site_count, 1)
    return [indexes[start : start + step] for start in indexes[::step]]


def join_parts(parts: Sequence[Buffer]) -> bytes:
    prefixed = [len(part).to_bytes(_SIZE_TYPE.itemsize, "little") + part for part in parts[:-1]]
    return b"".join([*prefixed, parts[-1]])


def split_parts(ciphertext: Buffer, part_count: int) -> list[Buffer]:
    """A malformed ciphertext gives parts that do not decrypt."""
    parts, end = [], 0
    for _ in range(part_count - 1):
        start = end + _SIZE_TYPE.itemsize
        end = start + int.from_bytes(ciphertext[end:start], "little")
        parts.append(ciphertext[start:end])
    return [*parts, ciphertext[end:]]


def get_reply_size(site_count: int, value_count: int, release_count: int = 1) -> int:
    """Return the size in bytes of a sealed reply that holds `value_count` int64 values in all."""
    release_bytes = release_count * (_SIZE_TYPE.itemsize + SIGNATURE_SIZE_BYTES)
    part_count = len(list_parts(max(site_count, 1), release_count))
    part_bytes = part_count * (_SIZE_TYPE.itemsize + _TAG_SIZE_BYTES) - _SIZE_TYPE.itemsize
    return site_count * SHARE_SIZE_BYTES + part_bytes + release_bytes + 8 * value_count


def open_replies(
    roster: Roster,
    release_ids: Sequence[bytes],
    replies: Sequence[Buffer],
    combined_shares: bytes = b"",
    release_count: int = 0,
) -> list[bytes]:
    """Return, per release, every site's signed values, for `split_signed_values`.

    `replies` are in roster order. With `combined_shares`, they hold only their ciphertexts.
    With `release_count`, they hold only the consecutive parts that have so many releases.
    """
    site_names, batch_id = roster.site_names, get_batch_id(release_ids)
    site_count = len(site_names)
    if len(replies) != site_count:
        raise InvalidReply(f"got {len(replies)} replies for {site_count} sites", site_names)
    _check_agreement(site_names, list(map(len, replies)))
    release_count = release_count or len(release_ids)
    share_count = 0 if combined_shares else site_count
    if len(replies[0]) < get_reply_size(share_count, 0, release_count):
        raise InvalidReply(f"the replies are too short for {release_count} releases", site_names)
    ciphertext_offset = share_count * SHARE_SIZE_BYTES
    combined_shares = combined_shares or combine_shares(replies, site_count).tobytes()
    shares, plaintexts = np.frombuffer(combined_shares, np.uint8).reshape(site_count, -1), []
    part_sizes = list(map(len, list_parts(site_count, release_count)))
    for name, reply, share in zip(site_names, replies, shares, strict=True):
        cipher = _create_cipher(batch_id, name, share.tobytes())
        parts = split_parts(memoryview(reply)[ciphertext_offset:], len(part_sizes))
        try:
            plaintexts.append([cipher.decrypt(part, None) for part in parts])
        except InvalidTag:
            # Any sender's share may be the wrong one, so no single site can be identified.
            raise InvalidReply(
                f"the reply of {name} does not decrypt: its ciphertext or a share addressed to it "
                "is invalid",
                site_names,
            ) from None
    return [
        signed_values
        for part_size, *part in zip(part_sizes, *plaintexts, strict=True)
        for signed_values in _split_releases(site_names, part, part_size)
    ]


def _split_releases(
    site_names: list[str], plaintexts: list[bytes], release_count: int
) -> list[bytes]:
    header_bytes = release_count * _SIZE_TYPE.itemsize
    _check_agreement(site_names, [plaintext[:header_bytes] for plaintext in plaintexts])
    sizes = np.frombuffer(plaintexts[0], _SIZE_TYPE, release_count).tolist()
    return [
        b"".join([plaintext[start:end] for plaintext in plaintexts])
        for start, end in pairwise(accumulate(sizes, initial=header_bytes))
    ]


def combine_shares(replies: Iterable[Buffer], site_count: int) -> NDArray[np.uint8]:
    """Return the XOR of the replies' shares. A truncated reply is skipped, and fails to open."""
    combined_shares = np.zeros(site_count * SHARE_SIZE_BYTES, np.uint8)
    for reply in replies:
        if len(reply) >= len(combined_shares):
            combined_shares ^= np.frombuffer(reply, np.uint8, len(combined_shares))
    return combined_shares


def _check_agreement(site_names: list[str], sizes: Sequence[int | bytes]) -> None:
    """Sizes follow from the requests, so those of honest sites are equal."""
    [(expected, _)] = Counter(sizes).most_common(1)
    if names := [name for name, size in zip(site_names, sizes, strict=True) if size != expected]:
        raise InvalidReply(
            f"{', '.join(names)}: the number of values differs from that of the other sites", names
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


def _create_cipher(batch_id: bytes, site_name: str, combined_share: bytes) -> AESSIV:
    return AESSIV(hash_fields("seal-key", combined_share, batch_id, site_name.encode()))
