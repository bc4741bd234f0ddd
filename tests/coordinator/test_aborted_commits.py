"""A repair recovers an attempt that every site committed, unless it is known to be unpublished."""

import pytest

from stickystats.coordinator.recovery.suspension import record_rollback
from stickystats.coordinator.state.drops.settlement import create_aborts
from stickystats.protocol import recovery
from stickystats.protocol.messages import Abort
from tests.simulation.attempt_calls import Commit
from tests.simulation.direct import create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.coordinator_log import SITES, CoordinatorLog
from tests.support.rollbacks import RestorableCoordinator


@pytest.mark.parametrize("is_uncertain", [False, True])
@pytest.mark.parametrize("page_size", [1, recovery.MAX_PAGE_EVENTS])
@pytest.mark.parametrize("aborting_site", ["site-a", "site-c"])
def test_aborted_commit_is_recovered_only_if_it_may_have_been_published(
    monkeypatch, is_uncertain, page_size, aborting_site
):
    monkeypatch.setattr(recovery, "MAX_PAGE_EVENTS", page_size)
    coordinator = RestorableCoordinator()
    prepare = create_prepare(
        attempt := coordinator.machine.state.last_attempt + 1, PROBE_QUERIES[:1]
    )
    abort = Abort(DATASET, (attempt,), last_uncertain_attempt=attempt if is_uncertain else 0)
    with coordinator.roll_back_on_exit():
        for site in coordinator.sites.values():
            for call in (prepare, Commit(DATASET, attempt)):
                site.send_calls(call)
        coordinator.sites[aborting_site].send_calls(abort)
    assert coordinator.recover_history() == []
    assert bool(coordinator.read_document(prepare.release_id)) == is_uncertain


def test_abort_is_uncertain_only_for_attempts_from_before_a_rollback():
    log = CoordinatorLog()
    log.admit_count({"rho": 1})
    record_rollback(state := log.machine.state)
    log.start_incarnation()
    log.admit_count({"rho": 2})
    log.change_roster(SITES[:2])
    [abort] = create_aborts(state, log.machine.archive, state.sites[SITES[2]])
    assert [item <= abort.last_uncertain_attempt for item in abort.attempts] == [True, False]
