"""A repair ends only with each document, or with a logged cause, whatever interrupts it."""

import pytest

from stickystats.coordinator.recovery import documents as collector
from stickystats.site.state.commands import UpdatePolicy
from tests.coordinator.recovery.repair.test_restored_sites import lose_values_and_documents
from tests.simulation.fixtures import DATASET
from tests.support.repair import assert_recovered, finish_repair, request_repair
from tests.support.rollbacks import RestorableCoordinator


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


@pytest.mark.parametrize("interruption", ["election", "timeout", "postponed vote"])
def test_interrupted_repeat_loses_no_release(coordinator, interruption, monkeypatch):
    site, jobs = coordinator.sites["site-a"], []
    if interruption == "timeout":
        monkeypatch.setattr(collector, "REPEAT_TIMEOUT_MS", 1000.0)
    with lose_values_and_documents(coordinator, site) as documents:
        responder = site.application._responder
        start_job, responder._start_job = responder._start_job, jobs.append
    finish_repair(coordinator)
    assert len(jobs) == len(documents)
    assert coordinator.dataset.is_open
    if interruption == "timeout":
        [problem] = coordinator.application.repairs.list_problems()
        assert "site-a is still computing" in problem
    responder._start_job = start_job
    if interruption == "election":
        site.application.set_leadership(True)
    for job in jobs if interruption == "timeout" else ():
        start_job(job)
    for job in jobs if interruption == "postponed vote" else ():
        site.application.finish_job(job, "retry")
    assert_recovered(coordinator, documents)
    assert not coordinator.application.repairs.list_problems()


def test_unreadable_source_keeps_no_gate_closed(coordinator):
    site, jobs = coordinator.sites["site-a"], []
    with lose_values_and_documents(coordinator, site) as documents:
        responder = site.application._responder
        start_job, responder._start_job = responder._start_job, jobs.append
        site.application.find_blocked_datasets = lambda: {DATASET: "source_unavailable"}
    finish_repair(coordinator)
    coordinator.machine.admission.gate.check_all_datasets()
    assert coordinator.application.repairs.run is None
    [problem] = coordinator.application.repairs.list_problems()
    assert "source_unavailable" in problem
    site.application.find_blocked_datasets, responder._start_job = dict, start_job
    for job in jobs:
        start_job(job)
    assert request_repair(coordinator).problems == ()
    assert_recovered(coordinator, documents)


def test_status_shows_a_refused_repeat_until_a_repair_succeeds(coordinator):
    site = coordinator.sites["site-a"]
    with lose_values_and_documents(coordinator, site):
        site.submit(UpdatePolicy(DATASET, is_paused=True))
    finish_repair(coordinator)
    coordinator.restart()
    coordinator.settle_messages()
    [problem] = coordinator.application.repairs.list_problems()
    assert coordinator.dataset.is_open and "site-a has lost its values" in problem
    site.submit(UpdatePolicy(DATASET, is_paused=False))
    coordinator.settle_messages()
    assert request_repair(coordinator).problems == ()
    assert not coordinator.application.repairs.list_problems()
