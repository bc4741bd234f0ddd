"""Seeds that show an open bug. A change of timing can make one pass without a fix."""

import pytest

from tests.simulation.runner import run_seeds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a deferred charge withholds quota")
def test_commit_that_a_drop_ends_after_a_rollback_causes_no_refusal():
    assert run_seeds([1407337])[1] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the settings name different rosters")
def test_restore_keeps_a_pooled_setting_that_was_repeated_after_a_drop():
    assert run_seeds([1815584])[1] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no log has the lost commit")
def test_restored_site_is_charged_for_a_cheating_coordinators_unlogged_commit():
    assert run_seeds([1827118])[1] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the attempt is not recorded as void")
def test_restored_and_dropped_site_is_not_charged_for_an_uncommitted_attempt():
    assert run_seeds([1908297])[1] == []
