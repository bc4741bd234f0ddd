"""A drop closes a decided pooled release at once, and its document follows when it can."""

import pytest

from stickystats.coordinator.commit.links import SILENCE_TIMEOUT_MS
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.coordinator.state.model import Account
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol import messages
from tests.simulation.test_pooled import set_max_colluding
from tests.support.coordinator_log import (
    DATASET,
    SITES,
    build_admit_command,
)
from tests.support.rollbacks import RestorableCoordinator

APPROVING_SITE, STAYING_SITE, DROPPED_SITE = SITES
STEP_MS = 250
DELAY_MS = 20_000


class DroppingCoordinator(RestorableCoordinator):
    """A pooled attempt lacks the commit reply of `late_site`, and a drop lacks one approval."""

    def __init__(self, late_site):
        super().__init__("rho")
        for site in self.sites.values():
            set_max_colluding(site, 0)
        self.old_roster_id = self.dataset.roster_id
        self.apply_command(ProposeRoster(DATASET, SITES[:2]))
        self.approve_offers(STAYING_SITE)
        self.late_site, self.late_answer = late_site, None
        self.replace_commit_replies()
        self.release_id = self.admit_count("0.005")
        self.advance_time(2000)
        assert self.machine.get_release(self.release_id).is_decided

    def approve_drop(self, silent_site=None):
        [approval] = self.list_approvals(APPROVING_SITE)
        self.sites[APPROVING_SITE].submit(approval.create_command(None))
        self.advance_time(2000, silent_site)
        assert self.dataset.roster_id != self.old_roster_id and not self.machine.state.requests

    def admit_count(self, rho):
        statistic = {"kind": "count", "where": "age >= 1", "rho": rho}
        body = {"dataset": DATASET, "output": "pooled", "statistics": [statistic]}
        return self.submit(build_admit_command(self, body)).release_id

    def replace_commit_replies(self):
        receive_answer = self.application.driver.receive_answer

        def filter_answer(link, call_id, answer):
            if link.name != self.late_site or not isinstance(answer, messages.Committed):
                receive_answer(link, call_id, answer)
            elif self.late_answer is not None:
                receive_answer(link, call_id, self.late_answer)

        self.application.driver.receive_answer = filter_answer

    def advance_time(self, duration_ms, silent_site=None):
        for _ in range(int(duration_ms // STEP_MS)):
            self.exchange_messages(STEP_MS, silent_site)

    def assert_published_and_charged_once(self):
        self.advance_time(DELAY_MS)
        assert self.read_document(self.release_id)
        assert {site.get_account() for site in self.sites.values()} == {("0.005", "0")}
        assert list(self.dataset.accounts.values()) == [Account(parse_amount("0.005"))] * 3


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("late_site", [STAYING_SITE, DROPPED_SITE])
def test_document_follows_once_the_failed_site_is_back(late_site, has_new_leader):
    coordinator = DroppingCoordinator(late_site)
    coordinator.approve_drop(late_site)
    if has_new_leader:
        coordinator.restart()
    coordinator.advance_time(20 * DELAY_MS, late_site)
    assert coordinator.read_document(coordinator.release_id) is None
    coordinator.late_site = None
    coordinator.assert_published_and_charged_once()


def test_assembly_that_ends_after_the_drop_publishes_its_document():
    coordinator, jobs = DroppingCoordinator(STAYING_SITE), []
    assemblies = coordinator.application.driver.assemblies
    start_job, assemblies._start_job = assemblies._start_job, jobs.append
    coordinator.late_site = None
    coordinator.advance_time(2000)
    [job] = jobs
    coordinator.approve_drop(DROPPED_SITE)
    assemblies._start_job = start_job
    start_job(job)
    coordinator.assert_published_and_charged_once()


@pytest.mark.parametrize("invalid_answer", [messages.Committed(b"x"), messages.NotPrepared()])
def test_invalid_commit_replies_do_not_prevent_a_drop(invalid_answer):
    coordinator = DroppingCoordinator(DROPPED_SITE)
    coordinator.late_answer = invalid_answer
    coordinator.advance_time(DELAY_MS)
    coordinator.approve_drop()
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()


def test_pooled_attempt_is_not_decided_while_a_site_that_voted_yes_is_down():
    coordinator = RestorableCoordinator("rho")
    for site in coordinator.sites.values():
        set_max_colluding(site, 0)
    coordinator.settle_messages()
    release_id = DroppingCoordinator.admit_count(coordinator, "0.005")
    DroppingCoordinator.advance_time(coordinator, 2000, STAYING_SITE)
    assert coordinator.sites[DROPPED_SITE].get_account() == ("0", "0.005")
    coordinator.flush(SILENCE_TIMEOUT_MS)
    DroppingCoordinator.advance_time(coordinator, DELAY_MS, DROPPED_SITE)
    assert {site.get_account() for site in coordinator.sites.values()} == {("0", "0.005")}
    DroppingCoordinator.advance_time(coordinator, DELAY_MS)
    assert coordinator.read_document(release_id)
