"""Seeds that show an open bug. journal/bugs/bug-open-simulator-seeds.md has the causes."""

import pytest

from tests.simulation.test_simulation import run_passing_seeds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored commit has no decision")
def test_commit_that_only_a_restored_site_reports_costs_quota():
    run_passing_seeds([3012421, 3066469, 3072383], "swarm")
