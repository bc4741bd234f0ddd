"""The leader's drift confirmation, in virtual time."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from stickystats.protocol.source_file import SourceFile, SourceState
from stickystats.site.commit.drift import DriftConfirmation
from stickystats.site.state.drift import record_source_check
from stickystats.site.state.model import Dataset, SiteState

HOSTS = {"r1": "local", "r2": "holder", "r3": "other"}
UNCHANGED, CHANGED, UNREADABLE = (bytes([state]) for state in list(SourceState)[:3])


class Leader:
    """Its proposals apply at once. Only the host "holder" reads the two sources."""

    leader_term, slow_name, probe_count = 1, None, 0
    get_time_ms = int

    def __init__(self):
        self.dataset = Dataset(b"", (), "rho", 1, sources=(SourceFile("a", 1, b""),) * 2)
        self.machine = SimpleNamespace(state=SiteState(datasets={"people": self.dataset}))
        self.checks, self.votes, self.now_ms = {}, [], 0
        self.confirmation = DriftConfirmation(self, "r1", HOSTS, self._start_check)
        self.advance_time(0)
        for host in HOSTS.values():
            self.answer_check(host, 2 * (UNCHANGED if host == "holder" else UNREADABLE))

    def _start_check(self, host, dataset, sources, callback):
        assert self.checks.setdefault(host, callback) is callback

    def is_replica_slow(self, name):
        return name == self.slow_name

    def request_probes(self):
        self.probe_count += 1

    def propose(self, entry):
        record_source_check(self.machine.state, Mock(), entry)

    def finish_job(self, job, values):
        self.votes.append("no" if self.dataset.drifted_hosts else "yes")

    def run_jobs(self, job_count=1):
        jobs = [Mock(entry=Mock(dataset="people"), is_delegated=False) for _ in range(job_count)]
        for job in jobs:
            self.confirmation.begin_job(job)
        self.confirmation.flush()
        for job in jobs:
            self.confirmation.finish_job(job, [])

    def answer_check(self, host, result):
        self.checks.pop(host)(result)
        self.confirmation.flush()

    def advance_time(self, duration_ms):
        end_ms = self.now_ms + duration_ms
        while True:
            self.now_ms = max(self.now_ms, min(end_ms, self.confirmation.get_deadline_ms()))
            self.confirmation.tick(self.now_ms)
            self.confirmation.flush()
            if self.now_ms == end_ms:
                return

    def get_vote(self, result):
        self.run_jobs()
        self.answer_check("holder", result)
        return self.votes.pop()


@pytest.fixture
def leader():
    return Leader()


def test_batch_shares_one_check_on_the_host_that_reads_the_sources(leader):
    leader.run_jobs(3)
    assert (list(leader.checks), leader.votes) == (["holder"], [])
    leader.answer_check("holder", UNCHANGED + CHANGED)
    assert (leader.checks, leader.votes) == ({}, ["no"] * 3)


def test_check_that_began_before_a_prepare_does_not_confirm_it(leader):
    leader.run_jobs()
    leader.run_jobs()
    leader.answer_check("holder", 2 * UNCHANGED)
    assert leader.votes == ["yes"]
    leader.answer_check("holder", 2 * CHANGED)
    assert leader.votes == ["yes", "no"]


def test_silent_host_delays_one_batch_and_is_awaited_again_once_it_is_prompt(leader):
    leader.run_jobs()
    leader.advance_time(300)
    assert leader.votes == []
    leader.advance_time(100)
    leader.run_jobs()
    assert leader.votes == ["yes", "yes"]
    assert leader.confirmation.list_suspended_hosts("people") == ["holder"]
    for _ in range(5):
        leader.answer_check("holder", 2 * UNCHANGED)
        leader.advance_time(40)
    assert leader.get_vote(2 * CHANGED) == "no"


@pytest.mark.parametrize("round_trip_ms", [75, 100, 300])
def test_slow_host_sets_no_latency_after_two_seconds_and_still_reports(leader, round_trip_ms):
    while leader.now_ms < 5000:
        leader.votes.clear()
        leader.run_jobs()
        assert leader.votes == ["yes"] or leader.now_ms < 2000
        leader.advance_time(round_trip_ms)
        leader.answer_check("holder", 2 * UNCHANGED)
    leader.advance_time(round_trip_ms)
    leader.answer_check("holder", 2 * CHANGED)
    assert leader.dataset.drifted_hosts == ["holder"]


def test_host_that_the_group_finds_slow_is_suspended_from_its_first_late_check(leader):
    leader.slow_name = "r2"
    assert leader.get_vote(2 * CHANGED) == "no"
    assert leader.get_vote(2 * UNCHANGED) == "yes"
    leader.run_jobs()
    leader.advance_time(41)
    assert leader.votes == ["yes"]
    for _ in range(4):  # The group's verdict can outlast the fault, but the suspension must not.
        leader.answer_check("holder", 2 * UNCHANGED)
        leader.advance_time(40)
    assert leader.get_vote(2 * CHANGED) == "no"


def test_only_a_late_check_requests_probes(leader):
    leader.run_jobs()
    leader.advance_time(39)
    assert leader.probe_count == 0
    leader.advance_time(2)
    assert leader.probe_count > 0


def test_pause_of_the_leader_itself_suspends_no_host(leader):
    leader.run_jobs()
    leader.confirmation.tick(5000)
    leader.answer_check("holder", 2 * CHANGED)
    assert leader.votes == ["no"]


def test_host_that_is_hashing_is_awaited_however_long_it_takes(leader):
    leader.run_jobs()
    for _ in range(1000):
        leader.advance_time(10)
        leader.answer_check("holder", None)
    leader.answer_check("holder", 2 * CHANGED)
    assert leader.votes == ["no"]


def test_drift_ends_only_when_each_changed_file_is_restored(leader):
    assert leader.get_vote(CHANGED + UNREADABLE) == "no"
    assert leader.get_vote(UNREADABLE + UNCHANGED) == "no"
    assert leader.get_vote("unreachable") == "no"
    assert leader.get_vote(UNCHANGED + UNREADABLE) == "yes"
    assert leader.get_vote("unreachable") == "yes"


def test_drift_recorded_without_its_files_ends_when_all_are_restored(leader):
    leader.leader_term = 2
    leader.dataset.source_hosts, leader.dataset.drifted_hosts = {}, ["holder"]
    for result, expected in [(UNCHANGED + UNREADABLE, ["holder"]), (2 * UNCHANGED, [])]:
        leader.advance_time(1000)
        leader.answer_check("holder", result)
        assert leader.dataset.drifted_hosts == expected


def test_result_from_an_earlier_term_or_for_earlier_sources_is_ignored(leader):
    leader.run_jobs()
    leader.dataset.source_version += 1
    leader.answer_check("holder", 2 * CHANGED)
    assert (list(leader.checks), leader.votes) == (["holder"], [])
    leader.leader_term = 3
    leader.answer_check("holder", 2 * CHANGED)
    assert (leader.dataset.drifted_hosts, leader.votes) == ([], [])


def test_host_is_awaited_before_the_entry_that_names_it_is_applied(leader):
    leader.dataset.source_hosts.clear()
    leader.run_jobs()
    assert "holder" in leader.checks
