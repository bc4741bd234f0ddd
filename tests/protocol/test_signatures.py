from random import Random

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from stickystats.protocol.signatures import SignatureBatch


def create_item(random):
    key, message = Ed25519PrivateKey.from_private_bytes(random.randbytes(32)), random.randbytes(32)
    return key.sign(message), message, key.public_key().public_bytes_raw()


@pytest.mark.parametrize("thread_count", [1, 2, 8])
@pytest.mark.parametrize("item_count", [0, 1, 100])
def test_each_result_belongs_to_its_item(item_count, thread_count):
    random, items, expected = Random(item_count), [], []
    for _ in range(item_count):
        item, altered_index = list(create_item(random)), random.randrange(6)
        if altered_index < len(item):
            item[altered_index] = bytes([item[altered_index][0] ^ 1]) + item[altered_index][1:]
        items.append(tuple(item))
        expected.append(altered_index >= len(item))
    assert SignatureBatch(items, thread_count).wait_for_results() == expected


def test_field_of_the_wrong_size_is_invalid_and_shifts_no_other_item():
    signature, message, key = item = create_item(Random(0))
    items = [(signature + message[:1], message[1:], key), (signature, message, key[:-1]), item]
    assert SignatureBatch(items).wait_for_results() == [False, False, True]


def test_abandoned_batches_do_not_disturb_a_later_one():
    items = [create_item(Random(0))] * 48
    for _ in range(20):
        SignatureBatch(items, 8)
    assert SignatureBatch(items, 8).wait_for_results() == [True] * len(items)
