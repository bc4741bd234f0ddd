"""The encoding of a site's log entries."""

import pytest

from stickystats.site import commands


@pytest.mark.parametrize("value_count", [1, 20_000])
def test_entry_round_trips_and_a_large_one_is_compressed(value_count):
    draw = commands.RequestedDraw(bytes(32), b"{}", "0.1", (), (7).to_bytes(8) * value_count)
    entry = commands.PrepareAttempt(1, "people", 2, 2, bytes(32), "ana", "", (), draws=(draw,))
    encoded = commands.encode_entry(entry)
    assert len(encoded) < 1000
    assert commands.decode_entry(encoded) == entry
