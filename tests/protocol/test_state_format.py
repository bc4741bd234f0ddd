import pytest

from stickystats.protocol.state_format import decode_state, encode_state
from stickystats.site.state.model import SiteState


def test_newer_state_format_is_refused():
    encoded = encode_state(SiteState(sequence=7))
    assert decode_state(encoded, SiteState).sequence == 7
    with pytest.raises(ValueError, match="the stored state has format 3"):
        decode_state(b"\x03" + encoded[1:], SiteState)
