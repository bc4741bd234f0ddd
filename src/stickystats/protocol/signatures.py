"""Verifies Ed25519 signatures. An item is a signature, a message and a public key.

An analyst's verification trusts libsodium alone. A coordinator verifies with the same keys in every
release, which a table per key makes several times faster. See journal/signatures.md.
"""

from collections.abc import Sequence
from functools import cache, lru_cache
from hashlib import sha512
from typing import TYPE_CHECKING

from nacl.bindings import crypto_core_ed25519_is_valid_point, crypto_sign_open
from nacl.exceptions import BadSignatureError

from stickystats.protocol._curve import create_table, sum_multiples
from stickystats.protocol.roster import MAX_MEMBERS, PUBLIC_KEY_SIZE_BYTES
from stickystats.protocol.seal import SIGNATURE_SIZE_BYTES

if TYPE_CHECKING:
    from stickystats.protocol._curve import Table

Item = tuple[bytes, bytes, bytes]

# RFC 8032, section 5.1.
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
BASE_POINT = b"\x58" + b"\x66" * 31
IDENTITY_POINT = b"\x01" + bytes(31)
_POINT_SIZE_BYTES = _SCALAR_SIZE_BYTES = 32
_BASE_WINDOW_BITS, _KEY_WINDOW_BITS = 8, 4


def verify_signatures(items: Sequence[Item]) -> list[bool]:
    """Return whether each item is valid."""
    return [_verify_signature(*item) for item in items]


def verify_with_tables(items: Sequence[Item]) -> list[bool]:
    """As `verify_signatures`, except that a key outside the prime-order subgroup is invalid."""
    base_table = _get_base_table()
    indexes: list[int] = []
    scalars: list[bytes] = []
    tables: list[Table] = []
    for index, (signature, message, key) in enumerate(items):
        commitment, response = signature[:_POINT_SIZE_BYTES], signature[_POINT_SIZE_BYTES:]
        if (
            len(signature) == SIGNATURE_SIZE_BYTES
            and int.from_bytes(response, "little") < GROUP_ORDER
            # libsodium rejects an R of small order. No other one is a sum of multiples of B and A.
            and commitment != IDENTITY_POINT
            and (key_table := get_key_table(key)) is not None
        ):
            challenge = int.from_bytes(sha512(commitment + key + message).digest(), "little")
            indexes.append(index)
            tables += (base_table, key_table)
            scalars += (response, (-challenge % GROUP_ORDER).to_bytes(_SCALAR_SIZE_BYTES, "little"))
    # RFC 8032, section 5.1.7: R = S * B - k * A.
    points = sum_multiples(tuple(tables), b"".join(scalars))
    results = [False] * len(items)
    for index, offset in zip(indexes, range(0, len(points), _POINT_SIZE_BYTES), strict=True):
        results[index] = items[index][0].startswith(points[offset : offset + _POINT_SIZE_BYTES])
    return results


@lru_cache(maxsize=MAX_MEMBERS)
def get_key_table(key: bytes) -> "Table | None":
    """Return None unless `key` is the canonical encoding of a point of order `GROUP_ORDER`."""
    is_valid = len(key) == PUBLIC_KEY_SIZE_BYTES and crypto_core_ed25519_is_valid_point(key)
    return create_table(key, _KEY_WINDOW_BITS) if is_valid else None


@cache
def _get_base_table() -> "Table":
    return create_table(BASE_POINT, _BASE_WINDOW_BITS)


def _verify_signature(signature: bytes, message: bytes, key: bytes) -> bool:
    if (len(signature), len(key)) != (SIGNATURE_SIZE_BYTES, PUBLIC_KEY_SIZE_BYTES):
        return False
    try:
        crypto_sign_open(signature + message, key)
    except BadSignatureError:
        return False
    return True
