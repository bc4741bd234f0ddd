"""A decided pooled attempt holds a drop until it is published, or the operator abandons it."""

from unittest.mock import Mock

import pytest

from stickystats.coordinator.commit.links import SILENCE_TIMEOUT_MS
from stickystats.coordinator.server.health import CoordinatorHealth
from stickystats.coordinator.state.commands import AbandonReleases, ProposeRoster, SettleAttempts
from stickystats.coordinator.state.model import Account
from stickystats.coordinator.state.registry.overview import list_holding_releases
from stickystats.privacy.amounts import parse_amount
from stickystats.protocol import messages
from tests.coordinator.state.drops.test_supersession import admit_decided_count
from tests.coordinator.state.test_bounded_work import TOLERANCE, count_lines
from tests.simulation.test_pooled import set_max_colluding
from tests.support.coordinator_log import (
    DATASET,
    POSITION,
    SITES,
    SPARE_SITE,
    CoordinatorLog,
    build_admit_command,
)
from tests.support.rollbacks import RestorableCoordinator

APPROVING_SITE, STAYING_SITE, DROPPED_SITE = SITES
STEP_MS = 250
DELAY_MS = 20_000


class DroppingCoordinator(RestorableCoordinator):
    """A pooled attempt lacks the commit reply of `late_site`, and a drop has its last approval."""

    def __init__(self, late_site, is_proposal_repeated=False):
        super().__init__("rho")
        for site in self.sites.values():
            set_max_colluding(site, 0)
        self.old_roster_id = self.dataset.roster_id
        self.apply_command(proposal := ProposeRoster(DATASET, SITES[:2]))
        self.approve_offers(STAYING_SITE)
        if is_proposal_repeated:
            [approval] = self.list_approvals(APPROVING_SITE)
            self.submit(ProposeRoster(DATASET, SITES))
            self.sites[APPROVING_SITE].submit(approval.create_command(None))
            self.settle_messages()
        self.late_site = late_site
        self.discard_commit_replies()
        self.release_id = self.admit_count("0.005")
        self.advance_time(2000)
        assert self.machine.get_release(self.release_id).votes.signatures
        self.expected_accounts = self.get_site_accounts()
        if is_proposal_repeated:
            self.submit(proposal)
        else:
            [approval] = self.list_approvals(APPROVING_SITE)
            self.sites[APPROVING_SITE].submit(approval.create_command(None))

    @property
    def is_dropped(self):
        return self.dataset.roster_id != self.old_roster_id

    def admit_count(self, rho, minimum_age=1):
        statistic = {"kind": "count", "where": f"age >= {minimum_age}", "rho": rho}
        body = {"dataset": DATASET, "output": "pooled", "statistics": [statistic]}
        return self.submit(build_admit_command(self, body)).release_id

    def discard_commit_replies(self):
        receive_answer = self.application.driver.receive_answer

        def filter_answer(link, call_id, answer):
            if link.name != self.late_site or not isinstance(answer, messages.Committed):
                receive_answer(link, call_id, answer)

        self.application.driver.receive_answer = filter_answer

    def abandon_release(self):
        roster_id = self.dataset.proposed_roster_id
        assert not self.submit(AbandonReleases(DATASET, roster_id, (self.release_id,))).refusal

    def advance_time(self, duration_ms, silent_site=None):
        for _ in range(int(duration_ms // STEP_MS)):
            self.exchange_messages(STEP_MS, silent_site)


@pytest.mark.parametrize("is_proposal_repeated", [False, True])
@pytest.mark.parametrize("is_down", [False, True])
def test_drop_waits_for_the_dropped_site_without_a_timeout(is_down, is_proposal_repeated):
    coordinator = DroppingCoordinator(DROPPED_SITE, is_proposal_repeated)
    coordinator.advance_time(20 * DELAY_MS, DROPPED_SITE if is_down else None)
    assert not coordinator.is_dropped
    health = CoordinatorHealth(Mock(application=coordinator.application), Mock())
    assert any("waits for decided releases" in problem for problem in health.list_problems())
    coordinator.late_site = None
    coordinator.advance_time(DELAY_MS)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id)
    assert coordinator.get_site_accounts() == coordinator.expected_accounts


@pytest.mark.parametrize("is_proposal_repeated", [False, True])
@pytest.mark.parametrize("fault", ["no reply", "down", "down at a new leader"])
def test_drain_waits_for_a_failed_site_that_stays(fault, is_proposal_repeated):
    coordinator = DroppingCoordinator(STAYING_SITE, is_proposal_repeated)
    if fault == "down at a new leader":
        coordinator.restart()
    coordinator.advance_time(DELAY_MS, None if fault == "no reply" else STAYING_SITE)
    assert not coordinator.is_dropped
    site_state = coordinator.sites[APPROVING_SITE].application.machine.state
    assert coordinator.machine.state.sites[APPROVING_SITE].event_number == site_state.event_number
    coordinator.late_site = None
    coordinator.advance_time(DELAY_MS)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id)
    assert coordinator.get_site_accounts() == coordinator.expected_accounts


@pytest.mark.parametrize("is_proposal_repeated", [False, True])
@pytest.mark.parametrize(
    ("silent_site", "delay_ms"),
    [
        (None, DELAY_MS),
        (DROPPED_SITE, DELAY_MS),
        (None, 20 * DELAY_MS),
    ],
)
def test_drain_waits_for_a_slow_assembly(silent_site, delay_ms, is_proposal_repeated):
    coordinator, jobs = DroppingCoordinator(STAYING_SITE, is_proposal_repeated), []
    assemblies = coordinator.application.driver.assemblies
    start_job, assemblies._start_job = assemblies._start_job, jobs.append
    coordinator.late_site = None
    coordinator.advance_time(2000)
    [job] = jobs
    coordinator.advance_time(delay_ms, silent_site)
    assert not coordinator.is_dropped
    start_job(job)
    coordinator.advance_time(2000, silent_site)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id)
    assert coordinator.get_site_accounts() == coordinator.expected_accounts


@pytest.mark.parametrize("invalid_answer", [messages.Committed(b"x"), messages.NotPrepared()])
def test_invalid_commit_replies_do_not_prevent_a_drop(invalid_answer):
    coordinator = DroppingCoordinator(DROPPED_SITE)
    coordinator.late_site, driver = None, coordinator.application.driver
    receive_answer = driver.receive_answer

    def corrupt_answer(link, call_id, answer):
        is_corrupted = link.name == DROPPED_SITE and isinstance(answer, messages.Committed)
        receive_answer(link, call_id, invalid_answer if is_corrupted else answer)

    driver.receive_answer = corrupt_answer
    coordinator.advance_time(DELAY_MS)
    coordinator.abandon_release()
    coordinator.advance_time(2000)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id) is None


def test_work_of_a_drain_does_not_depend_on_the_backlog():
    coordinator, line_counts = DroppingCoordinator(STAYING_SITE, is_proposal_repeated=True), []
    for pending_count in (60, 1000):
        for index in range(pending_count):
            coordinator.admit_count(f"0.{index + 1:07}")
        coordinator.restart()
        calls = [coordinator.flush], [coordinator.submit, ProposeRoster(DATASET, SITES[:2])]
        line_counts.append([count_lines(*call) for call in calls])
        assert coordinator.dataset.is_draining
    assert all(large <= TOLERANCE * small for small, large in zip(*line_counts, strict=True))


def test_abandoned_release_is_charged_once_and_both_ledgers_agree():
    coordinator = DroppingCoordinator(DROPPED_SITE)
    coordinator.advance_time(DELAY_MS, DROPPED_SITE)
    [release] = list_holding_releases(coordinator.machine, DATASET)
    assert (release.id, release.cost) == (coordinator.release_id.hex(), "0.005")
    coordinator.abandon_release()
    coordinator.advance_time(2000, DROPPED_SITE)
    refusal = coordinator.machine.get_release(coordinator.release_id).refusal
    assert refusal.code == "roster_changed" and "keep their charge" in refusal.detail
    assert coordinator.is_dropped and not coordinator.machine.state.requests
    coordinator.advance_time(DELAY_MS)
    assert coordinator.get_site_accounts() == coordinator.expected_accounts
    assert list(coordinator.dataset.accounts.values()) == [Account(parse_amount("0.005"))] * 3


def test_approved_drop_lets_no_further_pooled_attempt_be_decided():
    coordinator = DroppingCoordinator(STAYING_SITE)
    coordinator.advance_time(2000)
    release_id = coordinator.admit_count("0.005", minimum_age=3)
    coordinator.advance_time(DELAY_MS)
    assert coordinator.machine.get_release(release_id).refusal.code == "roster_changed"
    assert not coordinator.is_dropped
    assert coordinator.get_site_accounts() == coordinator.expected_accounts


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


def test_decided_per_site_attempt_holds_only_a_drop_of_all_its_sites():
    log = CoordinatorLog()
    release_id = admit_decided_count(log, {"rho": 1})
    log.change_roster([SPARE_SITE])
    assert log.dataset.is_draining
    log.publish_release(release_id)
    assert log.dataset.proposed_roster_id is None


def test_operator_abandons_only_the_releases_that_were_shown():
    log = CoordinatorLog()
    release_ids = tuple(admit_decided_count(log, {"rho": rho}, output="pooled") for rho in (1, 2))
    log.change_roster(SITES[:2])
    roster_id = log.dataset.proposed_roster_id
    for command in (
        AbandonReleases(DATASET, roster_id, release_ids[:1]),
        AbandonReleases(DATASET, b"another roster", release_ids),
    ):
        assert log.submit_command(command).refusal.code == "invalid_request"
    assert log.dataset.is_draining
    assert not log.submit_command(AbandonReleases(DATASET, roster_id, release_ids)).refusal
    assert log.dataset.roster_id == roster_id


def test_site_that_delays_a_held_drop_can_be_dropped_too():
    coordinator = DroppingCoordinator(STAYING_SITE)
    coordinator.advance_time(DELAY_MS)
    coordinator.apply_command(ProposeRoster(DATASET, (APPROVING_SITE,)))
    coordinator.approve_offers(APPROVING_SITE)
    coordinator.abandon_release()
    coordinator.advance_time(DELAY_MS, STAYING_SITE)
    assert coordinator.is_dropped and not coordinator.machine.state.requests


@pytest.mark.parametrize("has_earlier_drop", [False, True])
def test_abandoned_per_site_release_costs_no_quota(has_earlier_drop):
    log = CoordinatorLog()
    log.create_analyst("ada", "10")
    log.decide_release(log.admit_count({"rho": 1}, "ada").release_id)
    if has_earlier_drop:
        log.change_roster(SITES[:2])
        log.finish_sweeps()
    log.change_roster([SPARE_SITE])
    command = AbandonReleases(DATASET, log.dataset.proposed_roster_id, tuple(log.requests))
    assert log.submit_command(command).refusal is None
    log.finish_sweeps()
    for name in SITES:
        outcomes = dict.fromkeys(log.machine.state.sites[name].unsettled_attempts, True)
        log.apply_entry(SettleAttempts(name, POSITION, outcomes))
        assert log.dataset.get_charged_amount(name) == parse_amount("1")
    account = log.machine.admission.ledger.quotas.get_account("ada", DATASET)
    assert (account.charged, account.reserved) == (0, 0)
