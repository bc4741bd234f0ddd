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
    Sealer,
    SiteValues,
    _create_cipher,
    get_batch_id,
    get_reply_size,
    open_replies,
)
from stickystats.protocol.signatures import verify_signatures
from stickystats.protocol.signed_values import InvalidReply, get_signed_message, split_signed_values

RELEASE_ID = bytes(range(32))
BATCH_ID = get_batch_id([RELEASE_ID])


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
    return sealer.seal_batch(
        [SiteValues(release_id, "2027-01", "2026-12-31", get_values(site_index))]
    )


def seal_replies(roster, release_id=RELEASE_ID):
    return [seal_reply(roster, index, release_id) for index in range(len(roster.members))]


def get_share(reply, recipient_index):
    return reply[recipient_index * SHARE_SIZE_BYTES :][:SHARE_SIZE_BYTES]


def can_decrypt(roster, reply, site_index, shares):
    combined = reduce(int.__xor__, map(int.from_bytes, shares), 0).to_bytes(SHARE_SIZE_BYTES)
    cipher = _create_cipher(BATCH_ID, roster.members[site_index].name, combined)
    try:
        cipher.decrypt(reply[len(roster.members) * SHARE_SIZE_BYTES :], None)
    except InvalidTag:
        return False
    return True


@pytest.mark.parametrize("site_count", [1, 2, 3, 40])
def test_all_replies_open_to_signed_values(site_count):
    roster = create_roster(site_count)
    replies = seal_replies(roster)
    assert {len(reply) for reply in replies} == {get_reply_size(site_count, 2)}
    [signed_values] = open_replies(roster, [RELEASE_ID], replies)
    signatures, matrix = split_signed_values(roster, signed_values, 2)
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
    outputs = [hashlib.blake2s(BATCH_ID, key=key).digest() for key in pair_keys]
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
            open_replies(roster, [RELEASE_ID], [replies[0], bytes(modified), replies[2]])
        assert "site-01" in error.value.sites


def test_missing_reordered_and_foreign_replies_are_refused():
    roster = create_roster(3)
    replies = seal_replies(roster)
    for invalid_replies in (replies[:2], replies[::-1], seal_replies(roster, bytes(32))):
        with pytest.raises(InvalidReply):
            open_replies(roster, [RELEASE_ID], invalid_replies)


def test_truncated_reply_names_only_its_site():
    roster = create_roster(3)
    with pytest.raises(InvalidReply) as error:
        open_replies(roster, [RELEASE_ID], [*seal_replies(roster)[:2], b""])
    assert pickle.loads(pickle.dumps(error.value)).sites == ["site-02"]


def test_batch_opens_to_the_values_of_each_release_in_its_own_width():
    roster, release_ids = create_roster(3), [bytes([index]) * 32 for index in range(3)]
    replies = [
        Sealer(roster, name, create_keys(site_index)).seal_batch(
            [
                SiteValues(
                    release_id, "s0", None, get_values(site_index) * count, 24 * (count == 2)
                )
                for count, release_id in enumerate(release_ids, 1)
            ]
        )
        for site_index, name in enumerate(roster.site_names)
    ]
    for count, signed_values in enumerate(open_replies(roster, release_ids, replies), 1):
        _, matrix = split_signed_values(roster, signed_values, 2 * count)
        assert matrix.tolist() == [[1000 + index, -4] * count for index in range(3)]
        assert len(signed_values) == 3 * (64 + (24 if count == 2 else 16 * count))
    with pytest.raises(InvalidReply, match="does not decrypt"):
        open_replies(roster, release_ids[::-1], replies)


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
    assert digest == "d6c3f524a338232a81278e34fb0427c07fbb2e0d516287e579937616af80edf1"


def test_batch_of_several_parts_opens_whole_and_rejects_a_wrong_part_size(monkeypatch):
    monkeypatch.setattr("stickystats.protocol.seal.SIGNATURES_PER_PART", 6)
    roster, release_ids = create_roster(3), [bytes([index]) * 32 for index in range(5)]
    releases = [SiteValues(item, "s0", None, get_values(item[0])) for item in release_ids]
    replies = [
        Sealer(roster, name, create_keys(site_index)).seal_batch(releases)
        for site_index, name in enumerate(roster.site_names)
    ]
    assert len(replies[0]) == get_reply_size(3, 10, 5)
    for index, signed_values in enumerate(open_replies(roster, release_ids, replies)):
        assert split_signed_values(roster, signed_values, 2)[1].tolist() == [[1000 + index, -4]] * 3
    replies[0] = replies[0][:48] + b"\xff" * 4 + replies[0][52:]
    with pytest.raises(InvalidReply, match="does not decrypt"):
        open_replies(roster, release_ids, replies)
