"""Which attempt numbers of a site show a rebooted coordinator that it has lost entries."""

import pytest

from stickystats.coordinator.state.cold_start import check_site
from stickystats.coordinator.state.commands import CheckSite, StartIncarnation
from stickystats.coordinator.state.model import ColdStart, CoordinatorState
from stickystats.coordinator.state.numbering import create_sparse_floor, start_incarnation


@pytest.mark.parametrize("lost_attempt_count", [0, 1])
def test_number_that_this_log_has_sent_is_no_sign_of_a_rollback(lost_attempt_count):
    state = CoordinatorState(cold_start=ColdStart(b"id", 0, ["site-a"]))
    start_incarnation(state, StartIncarnation(1, 0, 5))
    last_attempt = create_sparse_floor(state).number - 1 + lost_attempt_count
    start_incarnation(state, StartIncarnation(2, 0, 5))
    check_site(state, CheckSite(b"id", "site-a", last_attempt, ()))
    assert bool(state.rollback_id) == bool(lost_attempt_count)
