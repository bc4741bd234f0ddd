"""Which attempt numbers of a site show a rebooted coordinator that it has lost entries."""

from types import SimpleNamespace

import pytest

from stickystats.coordinator.state import numbering
from stickystats.coordinator.state.cold_start import check_site, record_cold_start
from stickystats.coordinator.state.commands import CheckSite, RecordColdStart, StartIncarnation
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.rollback import detect_rollback


def elect_leader(state, highest_attempt=0):
    entry = StartIncarnation(state.incarnation_term + 1, highest_attempt, 5, rules_version=1)
    detect_rollback(state, entry)
    numbering.start_incarnation(state, entry)


def reboot_coordinator(state):
    record_cold_start(state, RecordColdStart(b"id"))
    elect_leader(state)


def report_attempt(state, site, last_attempt):
    """Return whether the report changes `rollback_id`."""
    rollback_id = state.rollback_id
    if last_attempt > state.last_attempt:
        elect_leader(state, last_attempt)
    check_site(state, CheckSite(b"id", site, last_attempt, ()))
    return state.rollback_id != rollback_id


@pytest.fixture
def state():
    state = CoordinatorState(
        sites=dict.fromkeys("abcd", SimpleNamespace(event_number=0, unsettled_attempts={}))
    )
    reboot_coordinator(state)
    return state


@pytest.mark.parametrize("lost_attempt_count", [0, 1])
def test_number_that_this_log_has_sent_is_no_sign_of_a_rollback(state, lost_attempt_count):
    last_attempt = numbering.create_sparse_floor(state).number - 1 + lost_attempt_count
    elect_leader(state)
    assert report_attempt(state, "a", last_attempt) == bool(lost_attempt_count)


@pytest.mark.parametrize("start_incarnation", [elect_leader, reboot_coordinator])
def test_lost_number_is_detected_above_an_attempt_of_the_cold_start(state, start_incarnation):
    number = numbering.allocate_attempt_number(state)
    start_incarnation(state)
    assert not report_attempt(state, "a", number)
    assert report_attempt(state, "b", number + 1)


@pytest.mark.parametrize("late_number", [2, 100 << numbering.COUNTER_BITS])
def test_each_rollback_gets_one_id(state, late_number):
    assert report_attempt(state, "a", 1)
    assert not report_attempt(state, "b", late_number)
    lost_number = state.last_attempt + 1
    reboot_coordinator(state)
    assert not report_attempt(state, "a", 1)
    assert report_attempt(state, "b", lost_number)


@pytest.mark.parametrize("uncommitted_term", [2, 5])
def test_uncommitted_incarnation_on_old_disks_hides_no_lost_number(uncommitted_term):
    def start_term(state, term, random_step):
        origin = (random_step - 1).to_bytes(2)
        entry = numbering.create_incarnation_entry(term, state.incarnation_term, 0, origin)
        numbering.start_incarnation(state, entry)

    sites = {"a": SimpleNamespace(event_number=0, unsettled_attempts={})}
    lost_state, state = CoordinatorState(sites=sites), CoordinatorState(sites=sites)
    start_term(lost_state, 1, 1)
    start_term(lost_state, uncommitted_term + 1, 1)
    start_term(state, 1, 1)
    start_term(state, uncommitted_term, numbering.MAX_INCARNATION_STEP)
    reboot_coordinator(state)
    assert report_attempt(state, "a", numbering.allocate_attempt_number(lost_state))
