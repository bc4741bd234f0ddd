"""Seeds that show an open bug. The README lists each."""

import pytest

from tests.simulation.test_simulation import run_passing_seeds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no site holds a later log position")
def test_release_whose_publication_alone_was_lost_survives_a_drop():
    run_passing_seeds([1140, 1161, 1277], "coordinator_twice_drops")
