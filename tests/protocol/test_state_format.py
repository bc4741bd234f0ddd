import pytest

from stickystats.protocol.state_format import STATE_FORMAT, decode_state, encode_state
from stickystats.site.state.model import SiteState


def test_newer_state_format_is_refused():
    encoded = encode_state(SiteState(sequence=7))
    assert decode_state(encoded, SiteState).sequence == 7
    with pytest.raises(ValueError, match=f"the stored state has format {STATE_FORMAT + 1}"):
        decode_state(bytes([STATE_FORMAT + 1]) + encoded[1:], SiteState)
