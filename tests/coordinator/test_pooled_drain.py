"""A drop waits for committed pooled attempts, unless a site that it drops delays them."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from stickystats.coordinator.commit.pooled_drain import (
    DRAIN_TIMEOUT_MS,
    UNATTRIBUTED_TIMEOUT_MS,
    PooledDrain,
)
from stickystats.coordinator.server.health import CoordinatorHealth
from stickystats.coordinator.state.commands import ActivateRosters, ProposeRoster, RecordSiteEvent
from stickystats.protocol import messages
from tests.coordinator.test_bounded_work import TOLERANCE, count_lines
from tests.simulation.test_pooled import set_max_colluding
from tests.support.coordinator_log import (
    DATASET,
    POSITION,
    SITES,
    CoordinatorLog,
    build_admit_command,
)
from tests.support.rollbacks import RestorableCoordinator

APPROVING_SITE, STAYING_SITE, DROPPED_SITE = SITES
STEP_MS = 250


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
        assert self.machine.get_release(self.release_id).vote_signatures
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

    def advance_time(self, duration_ms, silent_site=None):
        for _ in range(int(duration_ms // STEP_MS)):
            self.exchange_messages(STEP_MS, silent_site)


@pytest.mark.parametrize("is_proposal_repeated", [False, True])
@pytest.mark.parametrize("is_down", [False, True])
def test_dropped_site_delays_its_drop_until_the_timeout(is_down, is_proposal_repeated):
    coordinator = DroppingCoordinator(DROPPED_SITE, is_proposal_repeated)
    silent_site = DROPPED_SITE if is_down else None
    coordinator.advance_time(DRAIN_TIMEOUT_MS - STEP_MS, silent_site)
    assert not coordinator.is_dropped
    coordinator.advance_time(1000, silent_site)
    assert coordinator.is_dropped


@pytest.mark.parametrize("is_proposal_repeated", [False, True])
@pytest.mark.parametrize("fault", ["no reply", "down", "down at a new leader"])
def test_drain_waits_for_a_failed_site_that_stays(fault, is_proposal_repeated):
    coordinator = DroppingCoordinator(STAYING_SITE, is_proposal_repeated)
    if fault == "down at a new leader":
        coordinator.restart()
    coordinator.advance_time(4 * DRAIN_TIMEOUT_MS, None if fault == "no reply" else STAYING_SITE)
    assert not coordinator.is_dropped
    site_state = coordinator.sites[APPROVING_SITE].application.machine.state
    assert coordinator.machine.state.sites[APPROVING_SITE].event_number == site_state.event_number
    coordinator.late_site = None
    coordinator.advance_time(4 * DRAIN_TIMEOUT_MS)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id)
    assert coordinator.get_site_accounts() == coordinator.expected_accounts


@pytest.mark.parametrize("is_proposal_repeated", [False, True])
@pytest.mark.parametrize(
    ("silent_site", "delay_ms"),
    [
        (None, 4 * DRAIN_TIMEOUT_MS),
        (DROPPED_SITE, 4 * DRAIN_TIMEOUT_MS),
        pytest.param(
            None,
            UNATTRIBUTED_TIMEOUT_MS + 2 * DRAIN_TIMEOUT_MS,
            marks=pytest.mark.xfail(strict=True, reason="UNATTRIBUTED_TIMEOUT_MS ends the drain"),
        ),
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
    coordinator.advance_time(DRAIN_TIMEOUT_MS + 1000)  # Until the last approval is logged.
    coordinator.advance_time(UNATTRIBUTED_TIMEOUT_MS + DRAIN_TIMEOUT_MS)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id) is None


def test_site_that_delays_a_drain_can_be_dropped_too():
    coordinator = DroppingCoordinator(STAYING_SITE)
    coordinator.advance_time(2 * DRAIN_TIMEOUT_MS)
    coordinator.apply_command(ProposeRoster(DATASET, (APPROVING_SITE,)))
    coordinator.approve_offers(APPROVING_SITE)
    coordinator.advance_time(DRAIN_TIMEOUT_MS)
    assert coordinator.is_dropped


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


def test_entry_activates_only_the_rosters_that_the_leader_has_drained():
    log = CoordinatorLog()
    log.admit_count({"rho": 1}, output="pooled")
    log.submit_command(ProposeRoster(DATASET, (APPROVING_SITE,)))
    roster_ids = (log.dataset.roster_id, log.dataset.proposed_roster_id)
    view = replace(log.views[APPROVING_SITE], roster_ids=roster_ids)
    event = messages.SiteEvent(9, POSITION, {DATASET: view})
    log.apply_entry(RecordSiteEvent(APPROVING_SITE, event, ()))
    log.apply_entry(ActivateRosters((b"another roster",)))
    assert log.dataset.roster_id == roster_ids[0] and log.dataset.is_draining
    log.apply_entry(ActivateRosters(roster_ids[1:]))
    assert log.dataset.roster_id == roster_ids[1] and not log.dataset.is_draining


def restore_without_votes(coordinator):
    """Version 0.5.0 logged no votes, and a restore can lose them."""
    coordinator.machine.get_release(coordinator.release_id).vote_signatures.clear()
    with coordinator.roll_back_on_exit(silent_site=STAYING_SITE):
        pass


def test_drain_waits_for_an_attempt_whose_votes_are_not_logged():
    coordinator = DroppingCoordinator(STAYING_SITE)
    restore_without_votes(coordinator)
    coordinator.advance_time(2 * DRAIN_TIMEOUT_MS, STAYING_SITE)
    assert not coordinator.is_dropped
    coordinator.late_site = None
    coordinator.advance_time(DRAIN_TIMEOUT_MS)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id)
    assert coordinator.get_site_accounts() == coordinator.expected_accounts


def test_drain_commits_no_attempt_from_before_a_restore_that_no_site_has_committed():
    coordinator = DroppingCoordinator(STAYING_SITE)
    uncommitted_id = coordinator.admit_count("0.005", minimum_age=3)
    restore_without_votes(coordinator)
    coordinator.advance_time(2 * DRAIN_TIMEOUT_MS, STAYING_SITE)
    coordinator.late_site = None
    coordinator.advance_time(DRAIN_TIMEOUT_MS / 2)
    assert coordinator.is_dropped and coordinator.read_document(coordinator.release_id)
    assert coordinator.read_document(coordinator.machine.get_release(uncommitted_id).release_id)
    assert coordinator.sites[DROPPED_SITE].get_account() == ("0.005", "0")
    assert coordinator.sites[STAYING_SITE].get_account() == ("0.01", "0")


def create_postponing_coordinator():
    """Return a coordinator whose repeated prepare `STAYING_SITE` postpones, as after a restore."""
    coordinator = DroppingCoordinator(STAYING_SITE)
    coordinator.restart()
    coordinator.is_postponing, driver = True, coordinator.application.driver
    receive_answer = driver.receive_answer
    attempt = coordinator.machine.get_release(coordinator.release_id).attempt

    def postpone_vote(link, call_id, answer):
        is_vote = link.name == STAYING_SITE and isinstance(answer, messages.Votes)
        if is_vote and coordinator.is_postponing:
            answer = replace(answer, postponed=(attempt,))
        receive_answer(link, call_id, answer)

    driver.receive_answer = postpone_vote
    coordinator.advance_time(4 * DRAIN_TIMEOUT_MS)
    assert coordinator.dataset.is_draining
    return coordinator


@pytest.mark.parametrize("is_postponing", [False, True])
def test_earlier_postponement_does_not_prevent_the_drop_of_a_dead_site(is_postponing):
    coordinator = create_postponing_coordinator()
    coordinator.is_postponing = is_postponing
    coordinator.advance_time(2 * DRAIN_TIMEOUT_MS + 1000, DROPPED_SITE)
    assert coordinator.is_dropped


def test_drop_and_the_releases_that_it_delays_name_the_awaited_site():
    coordinator = create_postponing_coordinator()
    request = coordinator.machine.get_release(coordinator.admit_count("0.005", minimum_age=3))
    coordinator.advance_time(2000)
    assert coordinator.application.get_waiting_sites(request) == [STAYING_SITE]
    health = CoordinatorHealth(Mock(application=coordinator.application), Mock())
    [problem] = health.list_problems()
    assert "pooled releases" in problem and f"waiting for {STAYING_SITE}" in problem


def test_round_trips_to_the_dropped_site_do_not_count_while_a_staying_site_is_late():
    log = CoordinatorLog()
    request = log.requests[log.admit_count({"rho": 1}, output="pooled").release_id]
    log.submit_command(ProposeRoster(DATASET, SITES[:2]))
    log.dataset.is_draining = True
    links = [Mock(is_up=lambda now_ms: True) for _ in SITES]
    for link, name in zip(links, SITES, strict=True):
        link.name = name
    drain = PooledDrain(log.machine, lambda _: links, lambda _: [STAYING_SITE, DROPPED_SITE])
    drain.add_request(request)
    times_ms = range(0, int(2 * DRAIN_TIMEOUT_MS), STEP_MS)
    assert not any(map(drain.take_drained_roster_ids, times_ms))
