import os
import struct
from contextlib import suppress
from hashlib import sha512
from random import Random

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl import bindings
from nacl.exceptions import CryptoError

from stickystats.protocol import signature_tables, signatures
from stickystats.protocol._edwards import add_multiples, multiply_limbs
from stickystats.protocol.signature_tables import match_commitments, verify_with_tables

FUZZ_ROUND_COUNT = int(os.environ.get("SIGNATURE_FUZZ_ROUNDS", "40"))
# RFC 8032, section 5.1.
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY_POINT = b"\x01" + bytes(31)
FIELD_PRIME = 2**255 - 19
ORDER_TWO_POINT = (FIELD_PRIME - 1).to_bytes(32, "little")


@pytest.fixture(params=["libsodium", "tables", "tables_without_fallback"])
def verify_signatures(request, monkeypatch):
    monkeypatch.setattr(signature_tables, "_key_tables", {})
    if request.param == "tables_without_fallback":
        monkeypatch.setattr(signature_tables, "ITEMS_PER_NEW_TABLE", 1)
        monkeypatch.setattr(signature_tables, "verify_signatures", lambda items: [False])
    return signatures.verify_signatures if request.param == "libsodium" else verify_with_tables


def encode_scalar(value):
    return value.to_bytes(32, "little")


def multiply_base_point(scalar):
    return bindings.crypto_scalarmult_ed25519_base_noclamp(encode_scalar(scalar))


def create_item(random):
    key, message = Ed25519PrivateKey.from_private_bytes(random.randbytes(32)), random.randbytes(32)
    return key.sign(message), message, key.public_key().public_bytes_raw()


def sign_with_points(secret, key, nonce, commitment, message=b"message"):
    challenge = int.from_bytes(sha512(commitment + key + message).digest(), "little")
    return commitment + encode_scalar((nonce + challenge * secret) % GROUP_ORDER), message, key


@pytest.mark.parametrize("item_count", [0, 1, 500])
def test_each_result_belongs_to_its_item(item_count, verify_signatures):
    random, items, expected = Random(item_count), [], []
    for _ in range(item_count):
        item, altered_index = list(create_item(random)), random.randrange(6)
        if altered_index < len(item):
            item[altered_index] = bytes([item[altered_index][0] ^ 1]) + item[altered_index][1:]
        items.append(tuple(item))
        expected.append(altered_index >= len(item))
    assert verify_signatures(items) == expected


def test_every_single_bit_change_is_invalid(verify_signatures):
    encoded = int.from_bytes(b"".join(create_item(Random(0))))
    altered = [(encoded ^ 1 << bit).to_bytes(128) for bit in range(128 * 8)]
    assert not any(verify_signatures([(item[:64], item[64:96], item[96:]) for item in altered]))


def test_field_of_the_wrong_size_is_invalid_and_shifts_no_other_item(verify_signatures):
    signature, message, key = item = create_item(Random(0))
    items = [(signature + message[:1], message[1:], key), (signature, message, key[:-1]), item]
    assert verify_signatures(items) == [False, False, True]


def test_unreduced_scalars_and_points_of_small_order_are_invalid(verify_signatures):
    key, commitment = multiply_base_point(5), multiply_base_point(7)
    signature, message, _ = valid_item = sign_with_points(5, key, 7, commitment)
    unreduced = encode_scalar(int.from_bytes(signature[32:], "little") + GROUP_ORDER)
    mixed_commitment = bindings.crypto_core_ed25519_add(commitment, ORDER_TWO_POINT)
    invalid_items = [
        (commitment + unreduced, message, key),
        sign_with_points(5, key, 0, IDENTITY_POINT),
        sign_with_points(5, key, 0, encode_scalar(FIELD_PRIME + 1)),
        sign_with_points(5, key, 7, mixed_commitment),
        sign_with_points(0, IDENTITY_POINT, 7, commitment),
        sign_with_points(0, ORDER_TWO_POINT, 7, commitment),
    ]
    assert verify_signatures([valid_item, *invalid_items]) == [True] + [False] * len(invalid_items)


def test_key_of_mixed_order_is_left_to_libsodium():
    key = bindings.crypto_core_ed25519_add(multiply_base_point(5), ORDER_TWO_POINT)
    items = [
        sign_with_points(5, key, nonce, commitment, bytes([index]))
        for nonce, commitment in ((7, multiply_base_point(7)), (0, ORDER_TWO_POINT))
        for index in range(20)
    ]
    expected = signatures.verify_signatures(items)
    assert set(expected) == {False, True}
    assert verify_with_tables(items) == expected


def test_tables_are_bounded_and_added_over_several_calls(monkeypatch):
    monkeypatch.setattr(signature_tables, "_key_tables", {})
    monkeypatch.setattr(signature_tables, "ITEMS_PER_NEW_TABLE", 6)
    monkeypatch.setattr(signature_tables, "MAX_TABLE_COUNT", 5)
    items = [create_item(Random(seed)) for seed in range(6)]
    for table_count in (2, 4, 5, 5):
        assert all(verify_with_tables(items))
        assert sum(match_commitments(items)) == table_count


def test_every_table_entry_matches_libsodium():
    """Each scalar repeats one digit in every window of 5 or 8 bits."""
    scalars = [
        sum(digit << bit for bit in range(0, 253, width)) % 2**253
        for width in (5, 8)
        for digit in range(1, 2**width)
    ]
    key = multiply_base_point(5)
    verify_with_tables([(b"", b"", key)])
    tables = (signature_tables._create_base_table(), (signature_tables._key_tables[key],))
    for scalar in (*scalars, 1, GROUP_ORDER - 1):
        for base_scalar, key_scalar in ((scalar, 0), (0, scalar), (scalar, scalar)):
            actual = add_multiples(*tables, encode_scalar(base_scalar) + encode_scalar(key_scalar))
            assert actual == multiply_base_point((base_scalar - 5 * key_scalar) % GROUP_ORDER)


def test_multiplication_is_exact_at_the_limb_bounds():
    def join_limbs(limbs):
        return sum(limb << 51 * index for index, limb in enumerate(limbs))

    random = Random(0)
    extremes = [0, 1, 2**51 - 20, 2**51 - 19, 2**51 - 1, 2**51, 2**53, 2**54 - 1]
    cases = [random.choices(extremes, k=10) for _ in range(20_000)] + [[2**54 - 1] * 10]
    # Products from p - 2 to p + 20, whose encoding needs the final subtraction.
    cases += [[2**51 + offset, *[2**51 - 1] * 4, 1, 0, 0, 0, 0] for offset in range(-21, 2)]
    for limbs in cases:
        product, encoded = multiply_limbs(struct.pack("10Q", *limbs))
        expected = join_limbs(limbs[:5]) * join_limbs(limbs[5:]) % FIELD_PRIME
        assert max(struct.unpack("5Q", product)) < 2**51 + 2**14
        assert int.from_bytes(encoded, "little") == expected


def test_malformed_arguments_of_the_native_module_are_refused():
    base_table = signature_tables._create_base_table()
    for arguments in (
        (base_table[:-1], (), b""),
        (base_table, (base_table,), bytes(64)),
        (base_table, (), bytes(64)),
        (base_table, (b"",), b"\xff" * 64),
    ):
        with pytest.raises(ValueError, match=r"bytes|bits"):
            add_multiples(*arguments)


def test_first_vector_of_rfc_8032(verify_signatures):
    key = bytes.fromhex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a")
    signature = bytes.fromhex(
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
        "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b"
    )
    assert verify_signatures([(signature, b"", key), (signature, b"x", key)]) == [True, False]


def list_small_order_points():
    """Return all eight, as the multiples of the torsion component of some curve point."""
    add_points, random, points = bindings.crypto_core_ed25519_add, Random(0), set()
    while len(points) < 8:
        with suppress(CryptoError):
            point, multiple = random.randbytes(32), IDENTITY_POINT
            for bit in f"{GROUP_ORDER:b}":
                multiple = add_points(multiple, multiple)
                multiple = add_points(multiple, point) if bit == "1" else multiple
            points.add(multiple)
    return sorted(points)


def test_tables_agree_with_libsodium_on_torsion_and_non_canonical_encodings(monkeypatch):
    """The signer knows the secret key, so each equation holds up to a point of small order."""
    monkeypatch.setattr(signature_tables, "_key_tables", {})
    monkeypatch.setattr(signature_tables, "ITEMS_PER_NEW_TABLE", 1)
    torsion, random = list_small_order_points(), Random(1)
    # Each has y >= p, or x = 0 with the sign bit.
    values = [*range(FIELD_PRIME, 2**255), 1, FIELD_PRIME - 1]
    special = [*torsion, *(encode_scalar(y + sign) for y in values for sign in (0, 2**255))]

    def sample_point(scalar):
        point = multiply_base_point(scalar)
        mixed = bindings.crypto_core_ed25519_add(point, random.choice(torsion))
        return random.choice([(scalar, point), (scalar, mixed), (0, random.choice(special))])

    keys = [sample_point(random.randrange(1, GROUP_ORDER)) for _ in range(60)]
    items = [
        sign_with_points(*key, *sample_point(random.randrange(1, GROUP_ORDER)), random.randbytes(8))
        for key in keys * FUZZ_ROUND_COUNT
    ]
    expected = signatures.verify_signatures(items)
    assert verify_with_tables(items) == expected
    matches = match_commitments(items)
    assert all(is_valid for is_match, is_valid in zip(matches, expected, strict=True) if is_match)
    assert len(items) // 20 < sum(matches) < sum(expected) < len(items) // 2
