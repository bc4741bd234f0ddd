"""The leader's drift confirmation, in virtual time."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from stickystats.protocol.messages import Policy
from stickystats.protocol.source_file import SourceFile, SourceState
from stickystats.protocol.source_report import SourceReport
from stickystats.site.commit.sources.drift import DriftConfirmation
from stickystats.site.state.commands import RecordSourceSkip, UnwatchSources
from stickystats.site.state.drift import record_source_check, record_source_skip, unwatch_sources
from stickystats.site.state.model import INITIAL_POLICY, Dataset, SiteState

HOSTS = {"r1": "local", "r2": "holder", "r3": "other"}
SOURCE_REQUIRED = Policy(requires_source=True)
UNCHANGED, CHANGED, UNREADABLE, NO_NEW_FILE, ABSENT, _ = (bytes([state]) for state in SourceState)


class Leader:
    """Its proposals apply at once. The hosts in `copy_ids` read the two sources."""

    leader_term, is_store_intact = 1, True
    get_time_ms = int

    def __init__(self, policy=SOURCE_REQUIRED, **copy_ids):
        sources = (SourceFile("a", 1, b""),) * 2
        self.dataset = Dataset(b"", (), "rho", 1, policy=policy, sources=sources)
        self.audit_events = []
        self.machine = SimpleNamespace(state=SiteState(datasets={"people": self.dataset}))
        self.checks, self.votes, self.now_ms, self.copy_ids = {}, [], 0, copy_ids
        self.prompt_results = {}  # By host: how it answers each check at once.
        self.hosts = dict(HOSTS)
        self.confirmation = DriftConfirmation(self, "r1", self.hosts, self, self._start_check)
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

    def is_current_store_intact(self, dataset_name):
        return self.is_store_intact

    def propose(self, entry):
        record = record_source_skip if isinstance(entry, RecordSourceSkip) else record_source_check
        record(self.machine.state, self.audit_events, entry)

    def list_audit_kinds(self):
        return [event.kind for event in self.audit_events]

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
def default_leader():
    leader = Leader(INITIAL_POLICY, holder=b"a")
    leader.prompt_results = dict.fromkeys(["local", "other"], 2 * ABSENT)
    return leader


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


@pytest.mark.parametrize("copy_ids", [{}, {"local": b"a"}, {"local": b"b"}])
@pytest.mark.parametrize("answer", ["running", "stalled", "failed", UNCHANGED + UNREADABLE])
def test_host_that_answers_is_awaited_however_long_it_takes(copy_ids, answer):
    leader = Leader(INITIAL_POLICY, holder=b"a", **copy_ids)
    leader.prompt_results["local"] = 2 * (UNCHANGED if copy_ids else ABSENT)
    leader.run_jobs()
    for _ in range(500):
        leader.advance_time(20)
        if "holder" in leader.checks:
            leader.answer_check("holder", answer)
    assert leader.votes == []
    assert ("wait until host holder has checked" in leader.get_problems()) == (answer != "running")
    assert leader.confirmation.is_source_unavailable("people") == (answer != "running")
    while not leader.votes:
        leader.advance_time(20)
        if "holder" in leader.checks:
            leader.answer_check("holder", 2 * CHANGED)
    assert (leader.votes, leader.list_audit_kinds()) == (["no"], ["drift_detected"])


def test_silent_host_delays_one_batch_by_150_ms_if_another_export_is_intact(leader_with_copy):
    leader = leader_with_copy
    leader.run_jobs()
    leader.advance_time(149)
    assert leader.votes == []
    leader.advance_time(1)
    leader.run_jobs()
    assert (leader.votes, leader.dataset.skipped_hosts) == (["yes", "yes"], ("holder",))
    for _ in range(2):  # The checks for those two batches.
        leader.answer_check("holder", 2 * UNCHANGED)
    assert leader.get_vote(2 * CHANGED) == "no"


def test_skip_of_a_host_whose_copy_another_has_checked_is_not_logged():
    leader = Leader(holder=b"a", local=b"a")
    leader.prompt_results = {"local": 2 * UNCHANGED, "holder": "unreachable"}
    leader.run_jobs()
    assert (leader.votes, leader.audit_events) == (["yes"], [])


@pytest.mark.parametrize("failures", [{}, {"holder": "unreachable"}], ids=["paused", "killed"])
def test_only_holder_delays_one_batch_by_a_second_and_is_checked_at_its_return(
    default_leader, failures
):
    leader, results = default_leader, default_leader.prompt_results
    leader.prompt_results = results | failures
    leader.run_jobs()
    leader.advance_time(999)
    assert (leader.votes, leader.get_problems()) == ([], "")
    leader.advance_time(1)
    assert (leader.votes, leader.list_audit_kinds()) == (["yes"], ["source_skip_started"])
    for _ in range(3):
        leader.advance_time(2000)
        if not failures:
            leader.answer_check("holder", "unreachable")  # The call's timeout.
        leader.run_jobs()
    assert (leader.votes, leader.dataset.skipped_hosts) == (["yes"] * 4, ("holder",))
    assert not leader.confirmation.is_source_unavailable("people")

    leader.prompt_results = results
    if not failures:
        leader.answer_check("holder", "running")
    leader.run_jobs()
    leader.advance_time(100)
    leader.prompt_results = results | {"holder": 2 * CHANGED}
    leader.advance_time(3000)
    assert (leader.votes[4:], leader.dataset.skipped_hosts) == (["no"], ())
    assert leader.list_audit_kinds()[1:] == ["drift_detected", "source_skip_ended"]


def test_host_that_is_silent_intermittently_is_logged_once(leader_with_copy):
    leader = leader_with_copy
    for _ in range(50):
        leader.run_jobs()
        leader.advance_time(200)
        leader.answer_check("holder", 2 * UNCHANGED)
    assert (leader.votes, leader.list_audit_kinds()) == (["yes"] * 50, ["source_skip_started"])


def test_new_leader_continues_the_skip_without_another_event(default_leader):
    leader = default_leader
    leader.prompt_results["holder"] = "unreachable"
    for _ in range(2):
        leader.run_jobs()
        leader.advance_time(5000)
        leader.start_term()
    assert (leader.votes, leader.list_audit_kinds()) == (["yes"] * 2, ["source_skip_started"])


@pytest.mark.parametrize("change", ["policy", "store"])
def test_skip_needs_the_default_policy_and_an_intact_store(default_leader, change):
    leader = default_leader
    leader.prompt_results["holder"] = "unreachable"
    leader.run_jobs()
    leader.advance_time(1000)
    if change == "policy":
        leader.dataset.policy = SOURCE_REQUIRED
    leader.is_store_intact = change != "store"
    leader.run_jobs()
    leader.advance_time(5000)
    assert (leader.votes, leader.dataset.skipped_hosts) == (["yes"], ())
    assert "releases wait until host holder has checked" in leader.get_problems()
    leader.dataset.policy, leader.is_store_intact = INITIAL_POLICY, True
    leader.advance_time(200)
    assert leader.votes == ["yes", "yes"]


@pytest.mark.parametrize("failures", [{}, {"holder": "unreachable"}], ids=["paused", "killed"])
def test_drift_outlasts_the_host_that_saw_it_and_the_leader(default_leader, failures):
    leader = default_leader
    assert leader.get_vote(2 * CHANGED) == "no"
    leader.start_term()
    leader.prompt_results |= failures
    for _ in range(2):
        leader.run_jobs()
        leader.advance_time(1000)
    assert (leader.votes, leader.dataset.skipped_hosts) == (["no", "no"], ())


@pytest.mark.parametrize(("host", "expected"), [(None, ()), ("holder", ()), ("other", ("holder",))])
def test_unwatch_ends_the_skip_of_its_host(default_leader, host, expected):
    leader = default_leader
    leader.run_jobs()
    leader.advance_time(1000)
    unwatch_sources(leader.dataset, UnwatchSources("people", leader.dataset.current_snapshot, host))
    assert leader.dataset.skipped_hosts == expected


def test_pause_of_the_leader_itself_skips_no_host(leader_with_copy):
    leader = leader_with_copy
    leader.run_jobs()
    leader.confirmation.tick(5000)
    leader.flush_checks()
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
@pytest.mark.parametrize("failure", ["unreachable", "stalled", UNCHANGED + UNREADABLE])
@pytest.mark.parametrize(("result", "expected"), [(UNCHANGED, "yes"), (CHANGED, "no")])
def test_vote_waits_for_the_only_holder_if_the_policy_requires_it(host, failure, result, expected):
    leader = Leader(**{host: b"a"})
    leader.start_term()
    leader.prompt_results = {other: 2 * ABSENT for other in HOSTS.values() if other != host}
    leader.run_jobs()
    for _ in range(5):
        leader.answer_check(host, failure)
        leader.advance_time(2000)
    assert leader.votes == []
    assert f"releases wait until host {host} has checked" in leader.get_problems()
    leader.answer_check(host, 2 * result)
    assert leader.votes == [expected]


def test_leader_never_skips_its_own_host():
    leader = Leader(INITIAL_POLICY, holder=b"a", local=b"b")
    leader.prompt_results["holder"] = 2 * UNCHANGED
    leader.run_jobs()
    leader.advance_time(5000)
    assert leader.votes == []
    leader.answer_check("local", 2 * CHANGED)
    assert leader.votes == ["no"]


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
    leader.run_jobs()
    assert leader.votes == ["yes", "yes"]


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
    leader.dataset.policy = INITIAL_POLICY
    leader.advance_time(5000)
    assert (leader.votes, leader.dataset.skipped_hosts) == (["yes"], ("holder",))
