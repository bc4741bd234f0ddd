"""After a reboot, no call may change a site's attempt numbers before the site has reported them."""

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.cold_start import record_cold_start
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol import messages
from stickystats.protocol.state_format import decode_state, encode_state
from tests.simulation.direct import COORDINATOR_PEER, MemoryRecords
from tests.simulation.fixtures import PROBE_QUERIES
from tests.support.rollbacks import RestorableCoordinator


def test_reopened_request_does_not_hide_the_attempts_that_old_disks_lack(monkeypatch):
    coordinator = RestorableCoordinator()
    pending_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    state = decode_state(coordinator.application.serialize(), CoordinatorState)
    records = MemoryRecords(coordinator.records)
    coordinator.settle_messages()
    assert coordinator.read_document(coordinator.request_release(PROBE_QUERIES[1]))
    document = coordinator.read_document(pending_id)

    record_cold_start(state, commands.RecordColdStart(b"id"))
    coordinator.flush()
    coordinator.records = records
    coordinator._start_application(encode_state(state))
    for site in coordinator.sites.values():
        site.application.set_connected(COORDINATOR_PEER, True)
    receive_message = coordinator.application.receive

    def lose_reports(peer, payload):
        if not getattr(messages.decode_site_message(payload), "cold_start_id", b""):
            receive_message(peer, payload)

    with monkeypatch.context() as context:
        context.setattr(coordinator.application, "receive", lose_reports)
        coordinator.settle_messages()
    coordinator.settle_messages()
    assert coordinator.machine.state.cold_start is None
    assert coordinator.machine.state.rollback_id
    assert document and coordinator.read_document(pending_id) == document
