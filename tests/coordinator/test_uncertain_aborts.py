"""A coordinator that may have lost a publication must not record at a site that there was none."""

from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.drops.settlement import create_aborts
from tests.simulation.direct import COORDINATOR_PEER, MemoryRecords
from tests.simulation.fixtures import PROBE_QUERIES
from tests.site.test_site_restore import list_audit_records
from tests.support.coordinator_log import SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator


def test_no_abort_precedes_the_entry_that_records_an_override(monkeypatch):
    coordinator = RestorableCoordinator()
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    state, records = coordinator.application.serialize(), MemoryRecords(coordinator.records)
    coordinator.settle_messages()
    document = coordinator.read_document(release_id)
    coordinator.admit_request(PROBE_QUERIES[1])
    coordinator.settle_messages(silent_site="site-b")  # The others forget the first attempt.

    coordinator.flush()
    coordinator.records, coordinator.term, proposals = records, OVERRIDE_TERM_INCREMENT, []
    with monkeypatch.context() as context:
        context.setattr(coordinator, "propose", proposals.append)
        coordinator._start_application(state)
        for site in coordinator.sites.values():
            site.application.set_connected(COORDINATOR_PEER, True)
        coordinator.settle_messages()
    coordinator.log += proposals
    for _ in range(3):
        coordinator.settle_messages()
    assert not list_audit_records(coordinator.sites["site-b"], "unpublished")
    assert document and coordinator.read_document(release_id) == document


def test_attempt_that_was_open_at_a_reboot_stays_uncertain():
    """Old disks that lack no attempt number go undetected."""
    log = CoordinatorLog()
    log.admit_count({"rho": 1})
    log.apply_entry(commands.RecordColdStart(b"id"))
    for site in list(log.machine.state.sites):
        log.apply_entry(commands.CheckSite(b"id", site, 0, ()))
    log.admit_count({"rho": 2})
    log.change_roster(SITES[:2])
    [abort] = create_aborts(state := log.machine.state, log.machine.archive, state.sites[SITES[2]])
    assert [item <= abort.last_uncertain_attempt for item in abort.attempts] == [True, False]
