import pytest
from msgspec.structs import replace

from stickystats.protocol.keys import (
    check_exchange_key,
    decode_site_keys,
    encode_site_keys,
    generate_site_keys,
    get_member,
)

FIELD_PRIME = 2**255 - 19


def test_keys_file_round_trips():
    keys = generate_site_keys()
    assert len({keys.noise_key, keys.signing_key, keys.exchange_key}) == 3
    assert decode_site_keys(encode_site_keys(keys)) == keys


def test_repr_omits_the_keys():
    assert repr(generate_site_keys()) == "SiteKeys(<redacted>)"


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b'{"format": 2, "keys": null}', "format 2"),
        (b'{"format": 1, "keys": {"noise_key": "AA=="}}', "noise_key"),
        (b"{", "truncated"),
    ],
)
def test_invalid_keys_file_is_refused(content, message):
    with pytest.raises(ValueError, match=message):
        decode_site_keys(content)


@pytest.mark.parametrize("coordinate", [0, 1, FIELD_PRIME - 1, FIELD_PRIME, FIELD_PRIME + 1])
def test_low_order_exchange_key_is_refused(coordinate):
    member = get_member("north", generate_site_keys())
    check_exchange_key(member)
    with pytest.raises(ValueError, match="exchange_key of north"):
        check_exchange_key(replace(member, exchange_key=coordinate.to_bytes(32, "little")))
