"""The leader's drift confirmation, in virtual time."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from stickystats.protocol.source_file import SourceFile, SourceState
from stickystats.protocol.source_report import SourceReport
from stickystats.site.commit.sources.drift import DriftConfirmation
from stickystats.site.state.drift import record_source_check
from stickystats.site.state.model import Dataset, SiteState

HOSTS = {"r1": "local", "r2": "holder", "r3": "other"}
UNCHANGED, CHANGED, UNREADABLE, NO_NEW_FILE, ABSENT, _ = (bytes([state]) for state in SourceState)


class Leader:
    """Its proposals apply at once. The hosts in `copy_ids` read the two sources."""

    leader_term, slow_name, probe_count = 1, None, 0
    get_time_ms = int

    def __init__(self, **copy_ids):
        self.dataset = Dataset(b"", (), "rho", 1, sources=(SourceFile("a", 1, b""),) * 2)
        self.machine = SimpleNamespace(state=SiteState(datasets={"people": self.dataset}))
        self.checks, self.votes, self.now_ms, self.copy_ids = {}, [], 0, copy_ids
        self.prompt_results = {}  # By host: how it answers each check at once.
        self.hosts = dict(HOSTS)
        self.confirmation = DriftConfirmation(self, "r1", self.hosts, self._start_check)
        self.advance_time(0)
        for host in HOSTS.values():
            self.answer_check(host, 2 * (UNCHANGED if host in copy_ids else ABSENT))

    def _start_check(self, check, callback):
        assert self.checks.setdefault(check.host, callback) is callback

    def start_term(self):
        self.leader_term += 1
        self.checks.clear()

    def get_problems(self):
        return " ".join(self.confirmation.list_problems("people"))

    def flush_checks(self):
        self.confirmation.flush()
        for host, result in self.prompt_results.items():
            if host in self.checks:
                self.answer_check(host, result)

    def is_replica_slow(self, name):
        return name == self.slow_name

    def request_probes(self):
        self.probe_count += 1

    def propose(self, entry):
        record_source_check(self.machine.state, Mock(), entry)

    def finish_job(self, job, values):
        self.votes.append("no" if self.dataset.drifted_hosts or values == "drifted" else "yes")

    def run_jobs(self, job_count=1):
        jobs = [Mock(entry=Mock(dataset="people"), is_delegated=False) for _ in range(job_count)]
        for job in jobs:
            self.confirmation.begin_job(job)
        self.flush_checks()
        for job in jobs:
            self.confirmation.finish_job(job, [])

    def answer_check(self, host, result, mount_points=("/", "/export")):
        if isinstance(result, bytes):
            result = SourceReport(host, result, self.copy_ids.get(host, b""), "", mount_points)
        self.checks.pop(host)(result)
        self.flush_checks()

    def advance_time(self, duration_ms):
        end_ms = self.now_ms + duration_ms
        while True:
            self.now_ms = max(self.now_ms, min(end_ms, self.confirmation.get_deadline_ms()))
            self.confirmation.tick(self.now_ms)
            self.flush_checks()
            if self.now_ms == end_ms:
                return

    def get_vote(self, result):
        self.run_jobs()
        self.answer_check("holder", result)
        return self.votes.pop()


@pytest.fixture
def leader():
    return Leader(holder=b"a")


@pytest.fixture
def leader_with_copy():
    leader = Leader(holder=b"a", local=b"b")
    leader.prompt_results["local"] = 2 * UNCHANGED
    return leader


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


@pytest.mark.parametrize(("progress", "expected_votes"), [("hashing", []), ("rehashing", ["yes"])])
def test_slow_hash_is_awaited_only_for_a_written_file(leader_with_copy, progress, expected_votes):
    leader = leader_with_copy
    leader.run_jobs()
    for _ in range(50):
        leader.answer_check("holder", progress)
        leader.advance_time(10)
    assert leader.votes == expected_votes
    assert ("too slowly" in leader.get_problems()) == bool(expected_votes)


def test_silent_host_delays_one_batch_and_is_awaited_again_once_it_is_prompt(leader_with_copy):
    leader = leader_with_copy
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
def test_slow_host_sets_no_latency_after_two_seconds_and_still_reports(
    leader_with_copy, round_trip_ms
):
    leader = leader_with_copy
    while leader.now_ms < 5000:
        leader.votes.clear()
        leader.run_jobs()
        assert leader.votes == ["yes"] or leader.now_ms < 2000
        leader.advance_time(round_trip_ms)
        leader.answer_check("holder", 2 * UNCHANGED)
    leader.advance_time(round_trip_ms)
    leader.answer_check("holder", 2 * CHANGED)
    assert leader.dataset.drifted_hosts == ["holder"]


def test_host_that_the_group_finds_slow_is_suspended_from_its_first_late_check(leader_with_copy):
    leader = leader_with_copy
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


def test_pause_of_the_leader_itself_suspends_no_host(leader_with_copy):
    leader = leader_with_copy
    leader.run_jobs()
    leader.confirmation.tick(5000)
    leader.answer_check("holder", 2 * CHANGED)
    assert leader.votes == ["no"]


def test_host_that_is_hashing_is_awaited_however_long_it_takes(leader_with_copy):
    leader = leader_with_copy
    leader.run_jobs()
    for _ in range(1000):
        leader.advance_time(10)
        leader.answer_check("holder", "hashing")
    leader.answer_check("holder", 2 * CHANGED)
    assert leader.votes == ["no"]


def test_drift_ends_only_when_each_changed_file_is_restored(leader):
    assert leader.get_vote(CHANGED + ABSENT) == "no"
    assert leader.get_vote(ABSENT + UNCHANGED) == "no"
    assert leader.get_vote(UNREADABLE + UNCHANGED) == "no"
    assert leader.get_vote("unreachable") == "no"
    assert leader.get_vote(UNCHANGED + ABSENT) == "yes"


def test_drift_recorded_without_its_files_ends_when_all_are_restored(leader):
    leader.start_term()
    leader.dataset.source_reports, leader.dataset.drifted_hosts = {}, ["holder"]
    for result, expected in [(UNCHANGED + ABSENT, ["holder"]), (2 * UNCHANGED, [])]:
        leader.advance_time(1000)
        leader.answer_check("holder", result)
        assert leader.dataset.drifted_hosts == expected


def test_result_from_an_earlier_term_or_for_earlier_sources_is_ignored(leader):
    leader.run_jobs()
    leader.dataset.source_version += 1
    leader.answer_check("holder", 2 * CHANGED)
    assert "holder" in leader.checks and leader.votes == []
    callback = leader.checks["holder"]
    leader.start_term()
    callback(SourceReport("holder", 2 * CHANGED))
    leader.flush_checks()
    assert (leader.dataset.drifted_hosts, leader.votes) == ([], [])


def test_host_is_awaited_before_the_entry_that_names_it_is_applied(leader):
    leader.dataset.source_reports.clear()
    leader.run_jobs()
    assert "holder" in leader.checks and leader.votes == []


@pytest.mark.parametrize("host", ["local", "holder"])
@pytest.mark.parametrize("failure", ["unreachable", "pending", UNCHANGED + UNREADABLE])
@pytest.mark.parametrize(("result", "expected"), [(UNCHANGED, "yes"), (CHANGED, "no")])
def test_vote_waits_for_the_only_holder(host, failure, result, expected):
    leader = Leader(**{host: b"a"})
    leader.start_term()
    leader.slow_name = "r2"
    leader.prompt_results = {other: 2 * ABSENT for other in HOSTS.values() if other != host}
    leader.run_jobs()
    for _ in range(5):
        leader.answer_check(host, failure)
        leader.advance_time(2000)
    assert leader.votes == []
    assert f"releases wait until host {host} has checked" in leader.get_problems()
    leader.answer_check(host, 2 * result)
    assert leader.votes == [expected]


def test_hung_check_on_the_leader_is_skipped_once_another_holder_has_checked():
    leader = Leader(holder=b"a", local=b"b")
    leader.run_jobs()
    leader.advance_time(5000)
    assert leader.votes == []
    leader.answer_check("holder", 2 * UNCHANGED)
    assert leader.votes == ["yes"]


@pytest.mark.parametrize("result", [2 * ABSENT, UNCHANGED + ABSENT])
def test_host_without_every_file_does_not_replace_a_holder(leader_with_copy, result):
    leader_with_copy.prompt_results = {"local": result, "holder": "unreachable"}
    leader_with_copy.run_jobs()
    leader_with_copy.advance_time(5000)
    assert leader_with_copy.votes == []


def test_unmounted_source_is_not_a_deleted_one(leader):
    leader.run_jobs()
    leader.answer_check("holder", 2 * ABSENT, mount_points=("/",))
    leader.advance_time(1000)
    assert leader.votes == [] and "/export was mounted or unmounted" in leader.get_problems()
    leader.answer_check("holder", 2 * UNCHANGED)
    assert leader.votes == ["yes"]


@pytest.mark.parametrize(("copy_id", "expected"), [(b"a", "yes"), (b"b", "no")])
@pytest.mark.parametrize("hosts", [("local", "holder"), ("holder", "local")])
def test_drift_of_a_dead_host_ends_only_if_its_own_copy_is_restored(copy_id, expected, hosts):
    leader = Leader(holder=b"a", local=copy_id)
    leader.prompt_results["local"] = 2 * UNCHANGED
    assert leader.get_vote(2 * CHANGED) == "no"
    results = {"local": 2 * UNCHANGED, "holder": "unreachable"}
    leader.prompt_results = {host: results[host] for host in hosts}
    leader.run_jobs()
    assert leader.votes == [expected]


def test_deletion_on_shared_storage_needs_no_dead_host():
    leader = Leader(holder=b"a", local=b"a")
    leader.prompt_results = {"local": 2 * ABSENT, "holder": "unreachable"}
    leader.run_jobs()
    assert leader.votes == ["yes"]


def test_old_snapshot_that_no_host_reads_is_served_once_every_host_has_reported(leader):
    leader.start_term()
    leader.dataset.source_reports = {}
    leader.prompt_results = {"local": 2 * ABSENT, "other": 2 * UNREADABLE}
    leader.run_jobs()
    leader.answer_check("holder", "unreachable")
    leader.advance_time(1000)
    assert leader.votes == []
    leader.answer_check("holder", 2 * ABSENT)
    assert leader.votes == ["yes"] and "no replica can read" in leader.get_problems()
    leader.start_term()
    assert leader.get_vote("unreachable") == "yes"


@pytest.mark.parametrize(("result", "expected"), [(ABSENT, "yes"), (CHANGED, "no")])
def test_vote_waits_for_a_host_on_which_a_deleted_source_can_be_recreated(leader, result, expected):
    assert leader.get_vote(2 * ABSENT) == "yes"
    leader.run_jobs()
    leader.answer_check("holder", "unreachable")
    leader.advance_time(1000)
    assert leader.votes == [] and "until host holder has checked" in leader.get_problems()
    leader.answer_check("holder", 2 * result)
    assert leader.votes == [expected]


@pytest.mark.parametrize(
    ("states", "local_states", "expected"),
    [
        (2 * ABSENT, 2 * ABSENT, ["yes"]),
        (UNCHANGED + ABSENT, UNCHANGED + ABSENT, ["yes"]),
        (UNCHANGED + ABSENT, 2 * UNCHANGED, ["yes"]),
        (UNCHANGED + ABSENT, ABSENT + UNCHANGED, []),
    ],
)
def test_host_is_replaced_only_by_a_holder_of_its_remaining_files(
    leader_with_copy, states, local_states, expected
):
    leader = leader_with_copy
    leader.prompt_results["local"] = local_states
    assert leader.get_vote(states) == "yes"
    leader.prompt_results["holder"] = "unreachable"
    leader.run_jobs()
    assert leader.votes == expected


def test_drift_of_a_host_that_left_shared_storage_outlasts_an_immediate_failover():
    leader = Leader(holder=b"a", local=b"a")
    leader.copy_ids["holder"] = b"b"
    leader.advance_time(1000)
    leader.answer_check("holder", 2 * CHANGED)
    leader.start_term()
    leader.prompt_results = {"local": 2 * UNCHANGED, "holder": "unreachable"}
    leader.run_jobs()
    assert leader.votes == ["no"]


def test_directory_below_an_unmounted_copy_is_not_shared_storage():
    leader = Leader(holder=b"a", local=b"b")
    leader.prompt_results["local"], leader.copy_ids["holder"] = 2 * ABSENT, b"b"
    leader.run_jobs()
    leader.answer_check("holder", 2 * ABSENT, mount_points=("/",))
    leader.prompt_results["holder"] = "unreachable"
    leader.advance_time(2000)
    assert leader.votes == []


def test_unidentified_file_systems_are_not_shared_storage():
    leader = Leader(holder=b"", local=b"")
    leader.prompt_results["local"] = 2 * ABSENT
    assert leader.get_vote(2 * UNCHANGED) == "yes"
    leader.prompt_results["holder"] = "unreachable"
    leader.run_jobs()
    assert leader.votes == []


def test_moved_replica_is_asked_on_its_new_host(leader):
    leader.hosts["r3"] = "new"
    leader.advance_time(1000)
    assert set(leader.checks) == {"local", "holder", "new"}
    leader.answer_check("new", UNCHANGED + CHANGED)
    assert list(leader.dataset.drifted_hosts) == ["new"]


def test_votes_wait_for_a_holder_whose_only_replica_has_moved(leader):
    leader.hosts["r2"] = "new"
    leader.prompt_results = dict.fromkeys(["local", "other", "new"], 2 * ABSENT)
    leader.run_jobs()
    leader.advance_time(2000)
    assert (leader.checks, leader.votes) == ({}, [])
    assert "host holder has checked the source files of people: it has no" in leader.get_problems()
