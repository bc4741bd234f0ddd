import pytest

from stickystats.protocol.keys import decode_site_keys, encode_site_keys, generate_site_keys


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
