"""The encoding of a site's log entries."""

from random import Random

import zstandard

from stickystats.migrations.protocol.messages import encode
from stickystats.migrations.site import commands
from tests.simulation import direct
from tests.simulation.fixtures import PROBE_QUERIES


def test_compressed_entry_of_version_0_3_0_decodes():
    draw = commands.RequestedDraw(bytes(32), b"{}", "0.1", (), (7).to_bytes(8) * 20_000)
    entry = commands.PrepareAttempt(1, "people", 2, 2, bytes(32), "ana", "", (), draws=(draw,))
    assert commands.decode_entry(zstandard.compress(encode(entry), 1)) == entry


def test_size_of_an_entry_does_not_depend_on_its_values(monkeypatch):
    sizes = []
    for values in (bytes(160_000), Random(1).randbytes(160_000)):
        monkeypatch.setattr(direct, "compute_noisy_values", lambda *_, values=values: [values])
        site = direct.HonestSite("site-a")
        site.send_calls(direct.create_prepare(1, PROBE_QUERIES[:1]))
        sizes.append(len(site.log[-1]))
    assert sizes[0] == sizes[1] > 160_000
