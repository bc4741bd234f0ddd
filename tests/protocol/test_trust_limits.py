"""Known issues of the seal, the masks and the keys. Each has a file in journal/."""

from contextlib import suppress

import numpy as np
import pytest

from stickystats.protocol.keys import list_key_generations, replace_roster_keys
from stickystats.protocol.masks import Masker, sum_masked_values
from stickystats.protocol.seal import (
    InvalidReply,
    Sealer,
    SiteValues,
    get_signed_message,
    open_replies,
    split_signed_values,
)
from stickystats.protocol.signatures import verify_signatures
from tests.protocol.test_seal import (
    RELEASE_ID,
    create_keys,
    create_roster,
    seal_replies,
    seal_reply,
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


@mark_known_issue("a wrong mask cannot be distinguished from other rows")
def test_wrong_mask_does_not_change_a_verified_total():
    roster, replies = create_roster(3), []
    for index, name in enumerate(roster.site_names):
        masked = Masker(roster, create_keys(index)).mask_values(bytes(32), bytes(8), 1)
        values = (np.frombuffer(masked, "<u8") + 1000 * (index == 1)).tobytes()
        sealer = Sealer(roster, name, create_keys(index))
        replies.append(sealer.seal_batch([SiteValues(RELEASE_ID, "s1", None, values)]))
    with suppress(InvalidReply):
        [signed_values] = open_replies(roster, [RELEASE_ID], replies)
        signatures, matrix = split_signed_values(roster, signed_values, 1)
        items = []
        for signature, row, member in zip(signatures, matrix, roster.members, strict=True):
            message = get_signed_message(RELEASE_ID, member.name, "s1", None, bytes(row))
            items.append((signature, message, member.signing_key))
        assert not all(verify_signatures(items)) or sum_masked_values(matrix, 1) == [0]


@mark_known_issue("the last site can compute its reply without committing")
def test_last_site_cannot_open_a_release_without_committing():
    roster = create_roster(3)
    committed_replies = [seal_reply(roster, index) for index in range(2)]
    sealer = Sealer(roster, "site-02", create_keys(2))
    uncommitted_reply = sealer.seal_batch([SiteValues(RELEASE_ID, "", None, bytes(16))])
    with suppress(InvalidReply):
        assert not open_replies(roster, [RELEASE_ID], [*committed_replies, uncommitted_reply])


@mark_known_issue("another noise key would give a second draw after a rollback")
def test_key_replacement_replaces_the_noise_key():
    keys = create_keys(0)
    assert replace_roster_keys(keys).noise_key != keys.noise_key


@mark_known_issue("no command removes a replaced key from the keys file")
def test_repeated_key_replacement_removes_the_first_exchange_key():
    keys = first_keys = create_keys(0)
    for _ in range(10):
        keys = replace_roster_keys(keys)
    assert first_keys.exchange_key not in [item.exchange_key for item in list_key_generations(keys)]
