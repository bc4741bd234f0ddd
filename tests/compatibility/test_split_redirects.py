"""Version 0.6.0 could redirect the requests that shared a release to different successors."""

import pytest

from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.redirects import (
    MissingTarget,
    follow_analyst,
    follow_source,
)
from stickystats.migrations.coordinator import archive as frozen
from tests.simulation.direct import MemoryRecords


def test_each_source_and_analyst_follows_its_own_target():
    archive = Archive(MemoryRecords())
    by_analyst = {"ada": (b"second",), "split": (b"first", b"second"), "refused": (b"",)}
    redirect = frozen.Redirect(b"first", (b"a", b"b"), b"network", {b"b": b"second"}, by_analyst)
    frozen.Archive(archive.records).put_redirect(b"old", redirect)
    assert follow_source(archive, b"old", b"a") == b"first"
    assert (
        follow_source(archive, b"old", b"b") == follow_analyst(archive, b"old", "ada") == b"second"
    )
    with pytest.raises(MissingTarget):
        follow_source(archive, b"old", b"unstored")
    for analyst in ("split", "refused", "unknown"):
        with pytest.raises(MissingTarget):
            follow_analyst(archive, b"old", analyst)
