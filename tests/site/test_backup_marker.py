"""A backup marker that cannot be read."""

import pytest

from stickystats.site.server.backup_marker import MARKER_NAME, read_backup_marker
from stickystats.site.state import commands
from tests.simulation.direct import HonestSite


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_unreadable_marker_counts_as_a_restore_after_a_cold_start(tmp_path, is_cold_start):
    (tmp_path / MARKER_NAME).mkdir()
    site = HonestSite("site-a")
    site.application.backup_chain_hash = read_backup_marker(tmp_path)
    if is_cold_start:
        site.application._propose(commands.RecordColdStart(0))
    site.flush()
    site.application.set_leadership(True)
    site.flush()
    assert site.application.machine.state.is_restore_unchecked == is_cold_start
