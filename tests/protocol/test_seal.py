import hashlib
import pickle
from functools import reduce

import msgspec
import pytest
from cryptography.exceptions import InvalidTag

from stickystats.protocol.keys import SiteKeys, get_member
from stickystats.protocol.roster import Roster
from stickystats.protocol.seal import (
    SHARE_SIZE_BYTES,
    InvalidReply,
    Sealer,
    _create_cipher,
    get_reply_size,
    get_signed_message,
    open_replies,
)
from stickystats.protocol.signatures import verify_signatures

RELEASE_ID = bytes(range(32))


def create_keys(site_index):
    labels = (f"{purpose}-{site_index}" for purpose in ("noise", "signing", "exchange"))
    return SiteKeys(*(hashlib.sha256(label.encode()).digest() for label in labels))


def create_roster(site_count, version=1):
    members = (get_member(f"site-{index:02}", create_keys(index)) for index in range(site_count))
    return Roster("patients", bytes(32), version, tuple(members))


def get_values(site_index):
    return b"".join(value.to_bytes(8, "little", signed=True) for value in (1000 + site_index, -4))


def seal_reply(roster, site_index, release_id=RELEASE_ID):
    sealer = Sealer(roster, roster.members[site_index].name, create_keys(site_index))
    return sealer.seal(release_id, "2027-01", "2026-12-31", get_values(site_index))


def seal_replies(roster, release_id=RELEASE_ID):
    return [seal_reply(roster, index, release_id) for index in range(len(roster.members))]


def get_share(reply, recipient_index):
    return reply[1 + recipient_index * SHARE_SIZE_BYTES :][:SHARE_SIZE_BYTES]


def can_decrypt(roster, reply, site_index, shares):
    combined = reduce(int.__xor__, map(int.from_bytes, shares), 0).to_bytes(SHARE_SIZE_BYTES)
    cipher = _create_cipher(RELEASE_ID, roster.members[site_index].name, combined)
    try:
        cipher.decrypt(reply[1 + len(roster.members) * SHARE_SIZE_BYTES :], [reply[:1]])
    except InvalidTag:
        return False
    return True


@pytest.mark.parametrize("site_count", [1, 2, 3, 40])
def test_all_replies_open_to_signed_values(site_count):
    roster = create_roster(site_count)
    replies = seal_replies(roster)
    assert {len(reply) for reply in replies} == {get_reply_size(site_count, 2)}
    signatures, matrix = open_replies(roster, RELEASE_ID, replies, 2)
    opened = list(zip(signatures, map(bytes, matrix), strict=True))
    assert [values for _, values in opened] == [get_values(index) for index in range(site_count)]
    for member, (signature, values) in zip(roster.members, opened, strict=True):
        message = get_signed_message(RELEASE_ID, member.name, "2027-01", "2026-12-31", values)
        assert verify_signatures([(signature, message, member.signing_key)])[0]


@pytest.mark.parametrize("site_count", [2, 3, 6])
def test_no_reply_opens_while_one_is_missing(site_count):
    roster = create_roster(site_count)
    replies = seal_replies(roster)
    other_release_replies = seal_replies(roster, bytes(32))
    other_roster_replies = seal_replies(create_roster(site_count, version=2))
    for missing_index in range(site_count):
        for index in set(range(site_count)) - {missing_index}:
            known_shares = [
                get_share(reply, index) for reply in replies if reply is not replies[missing_index]
            ]
            substitutes = [
                bytes(SHARE_SIZE_BYTES),
                get_share(replies[index], missing_index),  # The opposite direction of the pair.
                get_share(other_release_replies[missing_index], index),
                get_share(other_roster_replies[missing_index], index),
            ]
            for substitute in substitutes:
                assert not can_decrypt(roster, replies[index], index, [*known_shares, substitute])
            missing_share = get_share(replies[missing_index], index)
            assert can_decrypt(roster, replies[index], index, [*known_shares, missing_share])


def test_keys_of_one_site_do_not_replace_another_sites_reply():
    roster = create_roster(4)
    replies = seal_replies(roster)
    colluding_index, missing_index, target_index = 0, 1, 2
    pair_keys = Sealer(roster, "site-00", create_keys(colluding_index))._pair_keys
    outputs = [hashlib.blake2s(RELEASE_ID, key=key).digest() for key in pair_keys]
    derivable_shares = {half for output in outputs for half in (output[:16], output[16:])}
    assert get_share(replies[missing_index], colluding_index) in derivable_shares
    known_shares = [get_share(replies[index], target_index) for index in (0, 2, 3)]
    for share in derivable_shares:
        assert not can_decrypt(roster, replies[target_index], target_index, [*known_shares, share])
    with pytest.raises(ValueError, match="does not list site-01 with this site's public keys"):
        Sealer(roster, "site-01", create_keys(colluding_index))


def test_every_modified_byte_is_detected():
    roster = create_roster(3)
    replies = seal_replies(roster)
    for offset in range(len(replies[1])):
        modified = bytearray(replies[1])
        modified[offset] ^= 1
        with pytest.raises(InvalidReply) as error:
            open_replies(roster, RELEASE_ID, [replies[0], bytes(modified), replies[2]], 2)
        assert "site-01" in error.value.sites


def test_missing_reordered_and_foreign_replies_are_refused():
    roster = create_roster(3)
    replies = seal_replies(roster)
    for invalid_replies in (replies[:2], replies[::-1], seal_replies(roster, bytes(32))):
        with pytest.raises(InvalidReply):
            open_replies(roster, RELEASE_ID, invalid_replies, 2)


def test_truncated_reply_names_only_its_site():
    roster = create_roster(3)
    with pytest.raises(InvalidReply) as error:
        open_replies(roster, RELEASE_ID, [*seal_replies(roster)[:2], b""], 2)
    assert pickle.loads(pickle.dumps(error.value)).sites == ["site-02"]


def test_reply_of_an_unknown_format_names_only_its_site():
    roster = create_roster(3)
    *replies, last_reply = seal_replies(roster)
    with pytest.raises(InvalidReply, match="not in seal format 1 or 2") as error:
        open_replies(roster, RELEASE_ID, [*replies, b"\3" + last_reply[1:]], 2)
    assert error.value.sites == ["site-02"]


def test_signed_message_covers_every_field():
    fields = [RELEASE_ID, "site-00", "2027-01", "", get_values(0)]
    replacements = [bytes(32), "site-01", "2027-02", None, get_values(1)]
    messages = {get_signed_message(*fields)}
    for index, replacement in enumerate(replacements):
        messages.add(get_signed_message(*fields[:index], replacement, *fields[index + 1 :]))
    assert len(messages) == 1 + len(fields)


def test_low_order_exchange_key_is_refused():
    roster = create_roster(2)
    members = (
        roster.members[0],
        msgspec.structs.replace(roster.members[1], exchange_key=bytes(32)),
    )
    with pytest.raises(ValueError, match="exchange_key of site-01"):
        Sealer(msgspec.structs.replace(roster, members=members), "site-00", create_keys(0))


def test_golden_vector():
    digest = hashlib.sha256(b"".join(seal_replies(create_roster(3)))).hexdigest()
    assert digest == "8d43b3942af344c35498bacbf88bea51d2e96a9ab7d625c8f9a3a1c8c0752d08"
