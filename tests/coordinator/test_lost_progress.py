"""A cold start detects old disks whose lost entries only advanced the attempts that were open."""

from itertools import count

import pytest

from stickystats.coordinator.state.cold_start import has_lost_progress, record_cold_start
from stickystats.coordinator.state.commands import RecordColdStart
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol.messages import Status
from stickystats.protocol.state_format import decode_state, encode_state
from tests.simulation.direct import COORDINATOR_PEER, MemoryRecords
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.rollbacks import RestorableCoordinator


def copy_disks(coordinator):
    coordinator.flush()
    return coordinator.application.serialize(), MemoryRecords(coordinator.records)


def reboot_coordinator(coordinator, disks):
    """Return the state after every site has reported."""
    coordinator.flush()
    encoded_state, coordinator.records = disks
    state = decode_state(encoded_state, CoordinatorState)
    record_cold_start(state, RecordColdStart(b"id"))
    coordinator._start_application(encode_state(state))
    for site in coordinator.sites.values():
        site.application.set_connected(COORDINATOR_PEER, True)
    coordinator.settle_messages()
    assert coordinator.machine.state.cold_start is None
    return coordinator.machine.state


def deliver_messages(coordinator, reply_count):
    """Exchange messages until the coordinator has received `reply_count` of them."""
    receive_message, counter = coordinator.application.receive, count()

    def drop_later_messages(peer, payload):
        if next(counter) < reply_count:
            receive_message(peer, payload)

    with pytest.MonkeyPatch.context() as context:
        context.setattr(coordinator.application, "receive", drop_later_messages)
        coordinator.settle_messages()


def test_reboot_at_any_step_of_a_release_is_no_rollback():
    committed_and_open_count = 0
    for reply_count in range(100):
        coordinator = RestorableCoordinator()
        release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
        deliver_messages(coordinator, reply_count)
        is_published = bool(coordinator.read_document(release_id))
        is_committed = coordinator.sites["site-a"].dataset.charged > 0
        committed_and_open_count += is_committed and not is_published
        assert not reboot_coordinator(coordinator, copy_disks(coordinator)).rollback_id
        assert coordinator.read_document(release_id)
        if is_published:
            break
    assert is_published and committed_and_open_count


def test_commit_without_logged_votes_shows_a_rollback():
    coordinator = RestorableCoordinator()
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    disks = copy_disks(coordinator)
    coordinator.settle_messages()
    document = coordinator.read_document(release_id)
    assert reboot_coordinator(coordinator, disks).rollback_id
    assert document and coordinator.read_document(release_id) == document
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


@pytest.mark.parametrize("floor_offset", [0, 1])
def test_floor_above_an_open_attempt_shows_a_rollback(floor_offset):
    coordinator = RestorableCoordinator()
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    state = coordinator.machine.state
    floors = {DATASET: state.requests[release_id].attempt + floor_offset, "other": 2**60}
    assert has_lost_progress(state, Status(1, True, 0, None, floors=floors)) == bool(floor_offset)


def test_attempt_that_predates_an_upgrade_or_a_recorded_rollback_shows_no_rollback():
    coordinator = RestorableCoordinator()
    coordinator.admit_request(PROBE_QUERIES[0])
    state, records = copy_disks(coordinator)
    coordinator.settle_messages()
    state = decode_state(state, CoordinatorState)
    state.last_unrecorded_attempt = state.last_attempt
    assert not reboot_coordinator(coordinator, (encode_state(state), records)).rollback_id
