from hashlib import sha512
from random import Random

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl import bindings

from stickystats.protocol._curve import create_table, sum_multiples
from stickystats.protocol.signatures import (
    BASE_POINT,
    GROUP_ORDER,
    IDENTITY_POINT,
    verify_signatures,
    verify_with_tables,
)

FIELD_PRIME = 2**255 - 19
ORDER_TWO_POINT = (FIELD_PRIME - 1).to_bytes(32, "little")
for_each_verifier = pytest.mark.parametrize("verify", [verify_signatures, verify_with_tables])


def encode_scalar(value):
    return value.to_bytes(32, "little")


def multiply_point(scalar, point=BASE_POINT):
    if scalar % GROUP_ORDER == 0:
        return IDENTITY_POINT
    return bindings.crypto_scalarmult_ed25519_noclamp(encode_scalar(scalar % GROUP_ORDER), point)


def create_item(random):
    key, message = Ed25519PrivateKey.from_private_bytes(random.randbytes(32)), random.randbytes(32)
    return key.sign(message), message, key.public_key().public_bytes_raw()


def sign_with_points(secret, key, nonce, commitment, message=b"message"):
    challenge = int.from_bytes(sha512(commitment + key + message).digest(), "little")
    return commitment + encode_scalar((nonce + challenge * secret) % GROUP_ORDER), message, key


@for_each_verifier
@pytest.mark.parametrize("item_count", [0, 1, 500])
def test_each_result_belongs_to_its_item(verify, item_count):
    random, items, expected = Random(item_count), [], []
    for _ in range(item_count):
        item, altered_index = list(create_item(random)), random.randrange(6)
        if altered_index < len(item):
            item[altered_index] = bytes([item[altered_index][0] ^ 1]) + item[altered_index][1:]
        items.append(tuple(item))
        expected.append(altered_index >= len(item))
    assert verify(items) == expected


@for_each_verifier
def test_every_single_bit_change_is_invalid(verify):
    encoded = int.from_bytes(b"".join(create_item(Random(0))))
    altered = [(encoded ^ 1 << bit).to_bytes(128) for bit in range(128 * 8)]
    assert not any(verify([(item[:64], item[64:96], item[96:]) for item in altered]))


@for_each_verifier
def test_field_of_the_wrong_size_is_invalid_and_shifts_no_other_item(verify):
    signature, message, key = item = create_item(Random(0))
    items = [(signature + message[:1], message[1:], key), (signature, message, key[:-1]), item]
    assert verify(items) == [False, False, True]


@for_each_verifier
def test_unreduced_scalars_and_points_of_small_order_are_invalid(verify):
    key, commitment = multiply_point(5), multiply_point(7)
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
    assert verify([valid_item, *invalid_items]) == [True] + [False] * len(invalid_items)


def test_tables_reject_a_key_of_mixed_order():
    key = bindings.crypto_core_ed25519_add(multiply_point(5), ORDER_TWO_POINT)
    items = [sign_with_points(5, key, nonce, multiply_point(nonce)) for nonce in range(1, 30)]
    assert not any(verify_with_tables(items))


@pytest.mark.parametrize("window_bits", [4, 8])
def test_sums_equal_those_of_libsodium(window_bits):
    random = Random(window_bits)
    # Digits at the limits of their signed range, and carries through every window.
    repeated = [int.from_bytes(bytes([byte]) * 32) % 2**255 for byte in b"\x77\x7f\x80\x81\x88\x99"]
    scalars = [0, 1, GROUP_ORDER - 1, GROUP_ORDER, 2**255 - 1, *repeated]
    scalars += [random.getrandbits(255) for _ in range(10)]
    pairs = [(first, second) for first in scalars for second in scalars]
    for secret in (1, GROUP_ORDER - 1, *(random.getrandbits(252) for _ in range(4))):
        tables = tuple(create_table(multiply_point(item), window_bits) for item in (1, secret))
        encoded = b"".join(encode_scalar(scalar) for pair in pairs for scalar in pair)
        expected = b"".join(multiply_point(first + second * secret) for first, second in pairs)
        assert sum_multiples(tables * len(pairs), encoded) == expected


@pytest.mark.parametrize(
    ("point", "window_bits"), [(BASE_POINT, 5), (BASE_POINT[1:], 4), (encode_scalar(2), 4)]
)
def test_invalid_table_arguments_are_refused(point, window_bits):
    with pytest.raises(ValueError, match=r"window_bits is 5|not an encoded point"):
        create_table(point, window_bits)


def test_invalid_sum_arguments_are_refused():
    table = create_table(BASE_POINT, 4)
    for tables, scalars, message in [
        ((table,), bytes(32), "expected pairs"),
        ((table, table), bytes(63), "expected pairs"),
        ((table, table), bytes(32) + encode_scalar(2**255), "scalar 1 is not below"),
        ((table, b""), bytes(64), "invalid PyCapsule"),
    ]:
        with pytest.raises(ValueError, match=message):
            sum_multiples(tables, scalars)
