"""Limits and known issues of the seal, the masks and the keys. Each has a file in journal/."""

import numpy as np
import pytest

from stickystats.protocol.keys import list_key_generations, replace_roster_keys
from stickystats.protocol.masks import Masker, sum_masked_values
from stickystats.protocol.seal import Sealer, SiteValues, open_replies
from stickystats.protocol.signatures import verify_signatures
from stickystats.protocol.signed_values import InvalidReply, get_signed_message, split_signed_values
from tests.protocol.test_seal import (
    RELEASE_ID,
    create_keys,
    create_roster,
    seal_replies,
)


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("a wrong share cannot be distinguished from a wrong ciphertext")
def test_invalid_share_names_only_its_sender():
    roster = create_roster(3)
    replies = seal_replies(roster)
    replies[1] = bytes([replies[1][0] ^ 1]) + replies[1][1:]
    with pytest.raises(InvalidReply) as error:
        open_replies(roster, [RELEASE_ID], replies)
    assert error.value.sites == ["site-01"]


@mark_known_issue("no command removes a replaced key from the keys file")
def test_repeated_key_replacement_removes_the_first_exchange_key():
    keys = first_keys = create_keys(0)
    for _ in range(10):
        keys = replace_roster_keys(keys)
    assert first_keys.exchange_key not in [item.exchange_key for item in list_key_generations(keys)]


def test_limit_wrong_mask_shifts_a_verified_total():
    """A wrong mask cannot be distinguished from other rows."""
    roster, replies = create_roster(3), []
    for index, name in enumerate(roster.site_names):
        masked = Masker(roster, create_keys(index)).mask_values(bytes(32), bytes(8), 1)
        values = (np.frombuffer(masked, "<u8") + 1000 * (index == 1)).tobytes()
        sealer = Sealer(roster, name, create_keys(index))
        replies.append(sealer.seal_batch([SiteValues(RELEASE_ID, "s1", None, values)]))
    [signed_values] = open_replies(roster, [RELEASE_ID], replies)
    signatures, matrix = split_signed_values(roster, signed_values, 1)
    items = []
    for signature, row, member in zip(signatures, matrix, roster.members, strict=True):
        message = get_signed_message(RELEASE_ID, member.name, "s1", None, bytes(row))
        items.append((signature, message, member.signing_key))
    assert all(verify_signatures(items))
    assert sum_masked_values(matrix, 1) == [1000]


def test_limit_last_site_opens_a_release_without_committing():
    """It needs the other sites' replies, and so the coordinator's help."""
    roster = create_roster(3)
    replies = seal_replies(roster)
    sealer = Sealer(roster, "site-02", create_keys(2))
    uncommitted_reply = sealer.seal_batch([SiteValues(RELEASE_ID, "", None, bytes(16))])
    expected, actual = (
        split_signed_values(roster, open_replies(roster, [RELEASE_ID], items)[0], 2)[1]
        for items in (replies, [*replies[:2], uncommitted_reply])
    )
    assert actual[:2].tolist() == expected[:2].tolist()


def test_limit_key_replacement_keeps_the_noise_key():
    """Another noise key would give a second draw after a rollback."""
    keys = create_keys(0)
    replaced_keys = replace_roster_keys(keys)
    assert replaced_keys.exchange_key != keys.exchange_key
    assert replaced_keys.noise_key == keys.noise_key
