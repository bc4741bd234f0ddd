"""Verifies Ed25519 signatures with a table of multiples per public key, for a coordinator.

A library sees a key once, so most of its time goes to doubling that point. A coordinator sees the
same keys in every release. The tables only accept: libsodium decides every other signature. They
accept by the strictest rule, which every Ed25519 verifier shares: the key has prime order, S is
reduced, and R is the canonical encoding of S * B - k * A and not of small order.

Analysts verify with libsodium alone. See journal/signatures.md.
"""

from collections.abc import Iterable, Sequence
from functools import cache
from hashlib import sha512

from nacl.bindings import crypto_core_ed25519_is_valid_point

from stickystats.protocol._edwards import add_multiples, create_table
from stickystats.protocol.roster import MAX_MEMBERS, PUBLIC_KEY_SIZE_BYTES
from stickystats.protocol.signatures import SignedMessage, verify_signatures

# RFC 8032, section 5.1.
FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
_SQRT_MINUS_ONE = pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME)
_BASE_POINT = (4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(32, "little")
# Of order 1 and 2. Older versions of libsodium accept a key that has a component of order 2.
_SMALL_ORDER_POINTS = {y.to_bytes(32, "little") for y in (1, FIELD_PRIME - 1)}

MAX_TABLE_COUNT = MAX_MEMBERS + 200  # Of 96 KiB each, per process.
# A table takes as long as eight verifications by libsodium, so a call adds only a few.
ITEMS_PER_NEW_TABLE = 16

_key_tables: dict[bytes, bytes] = {}  # Of -A, by key, oldest first. Empty for an invalid key.


def verify_with_tables(items: Sequence[SignedMessage]) -> list[bool]:
    """Return the same as `verify_signatures`. Calls in one process must not overlap."""
    for key in list_new_keys(key for _, _, key in items)[: len(items) // ITEMS_PER_NEW_TABLE + 1]:
        add_table(key)
    results = match_commitments(items)
    for index in [index for index, is_match in enumerate(results) if not is_match]:
        [results[index]] = verify_signatures([items[index]])
    return results


def match_commitments(items: Sequence[SignedMessage]) -> list[bool]:
    """Return True for each signature that the existing table of its key shows to be valid."""
    indexes, tables, scalars = [], [], []
    for index, (signature, message, key) in enumerate(items):
        commitment, response = signature[:32], signature[32:]
        if (
            (table := _key_tables.get(key))
            and len(response) == 32
            and int.from_bytes(response, "little") < GROUP_ORDER
            and commitment not in _SMALL_ORDER_POINTS
        ):
            challenge = int.from_bytes(sha512(commitment + key + message).digest(), "little")
            indexes.append(index)
            tables.append(table)
            scalars.append(response + (challenge % GROUP_ORDER).to_bytes(32, "little"))
    points = add_multiples(_create_base_table(), tuple(tables), b"".join(scalars))
    results = [False] * len(items)
    for offset, index in zip(range(0, len(points), 32), indexes, strict=True):
        results[index] = points[offset : offset + 32] == items[index][0][:32]
    return results


def list_new_keys(keys: Iterable[bytes]) -> list[bytes]:
    """Return those that have no table."""
    return [key for key in keys if key not in _key_tables]


def add_table(key: bytes) -> None:
    is_valid = len(key) == PUBLIC_KEY_SIZE_BYTES and crypto_core_ed25519_is_valid_point(key)
    _key_tables[key] = create_table(_decode_point(key, sign=-1), False) if is_valid else b""
    if len(_key_tables) > MAX_TABLE_COUNT:
        del _key_tables[next(iter(_key_tables))]


@cache
def _create_base_table() -> bytes:
    return create_table(_decode_point(_BASE_POINT, sign=1), True)


def _decode_point(encoded: bytes, sign: int) -> bytes:
    """Return x and y of a valid point times `sign`, as in RFC 8032, section 5.1.3."""
    x_parity, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    x = pow(square, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    if x * x % FIELD_PRIME != square:
        x = x * _SQRT_MINUS_ONE % FIELD_PRIME
    x = (sign if x % 2 == x_parity else -sign) * x % FIELD_PRIME
    return x.to_bytes(32, "little") + y.to_bytes(32, "little")
