"""A prepare that a follower drafts has the outcome that the leader alone would give it."""

import itertools
import re
from collections import Counter, defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import itemgetter
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from stickystats.cluster.monitoring.metrics import format_metrics
from stickystats.query.limits import MAX_STATISTICS
from stickystats.query.statistics.weight import MAX_LIGHT_STATISTICS
from stickystats.site.commit.votes import delegation
from stickystats.site.state.commands import SetBudget, UpdatePolicy
from tests.simulation.attempt_calls import Commit, Vote, join_calls
from tests.simulation.direct import HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_publish_command
from tests.simulation.runner import DELEGATE_ALL_CALLS
from tests.support.ages import create_new_count, get_settled_budgets
from tests.support.network import wait_until

SITE = "site-a"
PREPARES = [create_prepare(number, [query]) for number, query in enumerate(PROBE_QUERIES)]


class Replica(HonestSite):
    """Has a log of its own, so that a test can make the replicas' states differ."""

    peer_names = ("first", "second")

    def __init__(self):
        self.outbox, self.slow_names, self.job_sizes = [], set(), []
        super().__init__(SITE, "10")
        finish_job = self.application.finish_job

        def record_job(job, values):
            self.job_sizes.append(len(job.statistics))
            finish_job(job, values)

        self.application.finish_job = record_job

    def is_replica_slow(self, name):
        return name in self.slow_names

    def send_to_replica(self, name, payload):
        self.outbox.append((name, payload))


@pytest.fixture
def leader(monkeypatch):
    for name, value in DELEGATE_ALL_CALLS.items():
        monkeypatch.setattr(delegation, name, value)
    return Replica()


@pytest.fixture
def follower():
    return Replica()


def request_drafts(leader, follower, call):
    assert leader.send_calls(call) == []
    follower.application.receive_from_replica("leader", leader.outbox.pop()[1])
    follower.flush()
    return follower.outbox.pop()[1]


def deliver_drafts(leader, drafts):
    leader.application.receive_from_replica("first", drafts)
    return leader.send_calls()


def delegate_call(leader, follower, call):
    return deliver_drafts(leader, request_drafts(leader, follower, call))


def test_drafts_give_the_same_log_and_reply_after_one_drift_check(leader, follower):
    reference, call = HonestSite(SITE, "10"), join_calls(*PREPARES[:3])
    assert delegate_call(leader, follower, call) == reference.send_calls(call)
    assert leader.send_calls(Commit(DATASET, 1)) == reference.send_calls(Commit(DATASET, 1))
    assert leader.log == reference.log
    assert (leader.job_sizes, follower.job_sizes) == ([0], [1, 1, 1])


def test_drift_refuses_every_draft_even_if_the_ledger_has_none(leader, follower):
    finish_job = leader.application.finish_job
    leader.application.finish_job = lambda job, _: finish_job(job, "drifted")
    votes = delegate_call(leader, follower, join_calls(*PREPARES[:3]))
    assert [vote.refusal.code for vote in votes] == ["data_drift"] * 3
    assert leader.get_account() == ("0", "0")


@pytest.mark.parametrize(
    ("command", "code"),
    [
        (UpdatePolicy(DATASET, is_paused=True), "site_policy"),
        (SetBudget(DATASET, "epsilon", "0.01"), "budget_exceeded"),
    ],
)
def test_only_the_state_of_the_leader_decides_a_vote(leader, follower, command, code):
    follower.submit(command)
    assert delegate_call(leader, follower, PREPARES[0]) == [Vote(0, None)]
    [vote] = delegate_call(follower, leader, PREPARES[1])
    assert vote.refusal.code == code
    assert follower.get_account() == ("0", "0")


def test_leader_scans_a_draw_that_only_the_follower_has_saved(leader, follower):
    assert delegate_call(leader, Replica(), PREPARES[0]) == [Vote(0, None)]
    assert delegate_call(follower, Replica(), PREPARES[1]) == [Vote(1, None)]
    assert delegate_call(leader, follower, replace(PREPARES[1], attempt=2)) == [Vote(2, None)]
    assert leader.job_sizes == [0, 1]


@pytest.mark.parametrize("fingerprint", [None, b"other rows"])
def test_leader_scans_a_snapshot_that_the_follower_has_not_bound_alike(
    leader, follower, fingerprint
):
    leader.submit(command := create_publish_command(SITE, "s1"))
    if fingerprint:
        follower.submit(replace(command, fingerprint=fingerprint.ljust(32)))
    call = create_prepare(1, PROBE_QUERIES[:1], snapshots=("s1", "s0", "s0"))
    assert delegate_call(leader, follower, call) == [Vote(1, None)]
    assert leader.job_sizes == [1]


@pytest.mark.parametrize("is_slow", [False, True])
def test_leader_takes_a_call_back_and_ignores_its_late_drafts(leader, follower, is_slow):
    drafts = request_drafts(leader, follower, PREPARES[0])
    if is_slow:
        leader.slow_names.add("first")
    else:
        leader.now_ms += delegation.TIMEOUT_MS
    assert leader.send_calls() == [Vote(0, None)]
    entry_count = len(leader.log)
    assert deliver_drafts(leader, drafts) == []
    assert len(leader.log) == entry_count


def create_call(request_count, statistic_count=1, is_heavy=False):
    request = SimpleNamespace(definitions=[b"{}"] * statistic_count)
    return SimpleNamespace(dataset=DATASET, requests=[request] * request_count, is_heavy=is_heavy)


def count_calls(get_duration_ms, interval_ms, request_count=2, slow_names=(), burst_count=0):
    """Return how many of 400 calls each replica gets. Each replica runs one call at a time.

    The first `burst_count` calls arrive together with the next one.
    """
    group = Replica()
    group.slow_names = slow_names
    delegator = delegation.Delegator(group, b"nonce")
    call = create_call(request_count)
    counts, idle_times_ms, end_times_ms = Counter(), Counter(), {}
    for index in range(400):
        now_ms, call_id = max(index - burst_count, 0) * interval_ms, index.to_bytes(2)
        for other_id, end_ms in sorted(end_times_ms.items(), key=itemgetter(1)):
            if end_ms <= now_ms:
                delegator.finish_call(other_id, end_times_ms.pop(other_id))
        group.outbox.clear()
        delegator.delegate_call(call_id, call, b"", 0, now_ms, lambda _: None)
        name = group.outbox[0][0] if group.outbox else "leader"
        counts[name] += 1
        start_ms = max(idle_times_ms[name], now_ms)
        idle_times_ms[name] = end_times_ms[call_id] = start_ms + get_duration_ms(name, now_ms)
    return counts


def test_leader_keeps_calls_that_it_finishes_quickly():
    assert count_calls(lambda name, _: 25 if name == "leader" else 1, 40) == {"leader": 400}


def test_leader_keeps_single_requests_that_do_not_overlap():
    assert count_calls(lambda *_: 500, 600, request_count=1) == {"leader": 400}


@pytest.mark.parametrize("fast_name", Replica.peer_names)
def test_calls_go_to_the_fastest_replica_once_a_burst_has_measured_it(fast_name):
    counts = count_calls(lambda name, _: 20 if name == fast_name else 90, 100, burst_count=2)
    assert counts[fast_name] > 320


def test_unmeasured_follower_is_not_tried_without_a_backlog():
    assert count_calls(lambda *_: 200, 400) == {"leader": 400}


def test_slower_follower_is_not_tried_again_without_a_backlog():
    counts = count_calls(lambda name, _: 100 if name == "leader" else 390, 400, burst_count=2)
    assert counts == {"leader": 398, "first": 1, "second": 1}


def test_overload_is_divided_in_proportion_to_speed():
    durations_ms = {"leader": 80, "first": 40, "second": 20}
    counts = count_calls(lambda name, _: durations_ms[name], 11)
    busy_times_ms = [counts[name] * duration_ms for name, duration_ms in durations_ms.items()]
    assert max(busy_times_ms) < 1.2 * min(busy_times_ms)


def test_simultaneous_calls_are_divided_without_a_measurement():
    assert min(count_calls(lambda *_: 50, 0).values()) >= 133


@pytest.mark.parametrize("recovery_ms", [4000, 8000, 16_000])
def test_calls_return_to_a_leader_that_has_recovered(recovery_ms):
    """A follower's estimate is at least 30 ms. The leader's mean is then at most 30 + 0.4 * 60 ms.

    That decays to 30 ms within 20 s * ln(54 / 30) = 11.8 s of the last slow call's end.
    """
    follower_times_ms = []

    def get_duration_ms(name, now_ms):
        if name != "leader":
            follower_times_ms.append(now_ms)
        return 90 if name == "leader" and now_ms < recovery_ms else 10

    count_calls(get_duration_ms, 100, burst_count=2)
    assert len(follower_times_ms) > 10
    assert max(follower_times_ms) < recovery_ms + 90 + 11_800


def test_follower_that_consensus_finds_slow_gets_no_call():
    assert count_calls(lambda *_: 50, 10, slow_names={"first"}).keys() == {"leader", "second"}


def test_answered_calls_leave_no_queue_at_the_leader():
    leader = Replica()
    leader.outbox.clear()
    for index, prepare in enumerate(PREPARES[:5]):
        assert leader.send_calls(prepare) == [Vote(index, None)]
    assert leader.outbox == []


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_follower_skips_a_job_only_once_nobody_waits_for_it(leader, follower, has_new_leader):
    jobs = []
    drafter = delegation.Drafter(follower, jobs.append)
    leader.send_calls(PREPARES[0])
    message = msgpack.decode(leader.outbox.pop()[1], type=delegation.DelegatedPrepare)
    drafter.start_call(follower.application._planner, "leader", message)
    follower.flush(elapsed_ms=10 * delegation.TIMEOUT_MS)
    assert drafter.is_job_needed(jobs[0])
    if has_new_leader:
        follower.term += 1
    else:
        assert delegate_call(follower, Replica(), PREPARES[0]) == [Vote(0, None)]
    assert not drafter.is_job_needed(jobs[0])
    drafter.finish_job(jobs[0], "retry")
    assert deliver_drafts(leader, follower.outbox.pop()[1]) == [Vote(0, None)]


def test_late_call_is_repeated_only_once_the_leader_would_be_faster():
    delegator, local_ids = delegation.Delegator(Replica(), b"nonce"), []
    for call_id in (b"a", b"b", b"c", b"d"):
        callback = partial(lambda call_id, _: local_ids.append(call_id), call_id)
        delegator.delegate_call(call_id, create_call(2), b"", 0, 0, callback)
    delegator.cancel_late_delegations(now_ms := 2 * delegation.TIMEOUT_MS)
    assert local_ids == [b"a", b"d"]
    assert now_ms < delegator.get_deadline_ms() < now_ms + delegation.TIMEOUT_MS
    for call_id in local_ids:
        delegator.finish_call(call_id, now_ms)
    delegator.cancel_late_delegations(delegator.get_deadline_ms())
    assert local_ids[2:] == [b"b", b"c"]


def run_overload(lost_index=None):
    """Return when the leader repeats each call. Each replica has 60 open, and takes 0.5 s each."""
    group, repeat_times_ms, queues = Replica(), {}, defaultdict(deque)
    delegator, indexes, now_ms = delegation.Delegator(group, b"nonce"), itertools.count(), 0

    def record_repeat(index, drafts):
        if not drafts:
            repeat_times_ms[index] = now_ms

    def start_call(index):
        group.outbox.clear()
        call_id, callback = index.to_bytes(2), partial(record_repeat, index)
        delegator.delegate_call(call_id, create_call(2), b"", 0, now_ms, callback)
        if not group.outbox:
            del repeat_times_ms[index]
            queues["leader"].append((call_id, b""))
        elif index != lost_index:
            [(name, payload)] = group.outbox
            message = msgpack.decode(payload, type=delegation.DelegatedPrepare)
            queues[name].append((call_id, message.ticket))

    for now_ms in range(0, 120_000, 500):
        while sum(map(len, queues.values())) < 180:
            start_call(next(indexes))
        for call_id, ticket in [queue.popleft() for queue in queues.values() if queue]:
            delegator.receive_drafts(delegation.Drafts(ticket, {0: None}), now_ms)
            delegator.finish_call(call_id, now_ms)
        delegator.cancel_late_delegations(now_ms)
    return repeat_times_ms


def test_backlog_of_30_s_repeats_no_call_of_a_follower_that_returns_drafts():
    assert run_overload() == {}


def test_lost_call_is_repeated_although_its_follower_returns_later_drafts():
    [(index, repeat_ms)] = run_overload(lost_index=2).items()
    assert index == 2 and repeat_ms <= 30_000 + 2 * delegation.MAX_DELEGATION_AGE_MS + 1000


@pytest.mark.parametrize(
    "backlog_call", [create_call(2, MAX_LIGHT_STATISTICS + 1), create_call(2, is_heavy=True)]
)
@pytest.mark.parametrize(
    ("statistic_count", "timeout_ms"), [(1, 2000), (MAX_LIGHT_STATISTICS + 1, 10_000)]
)
def test_heavy_backlog_postpones_only_a_heavy_repeat_and_for_a_bounded_time(
    backlog_call, statistic_count, timeout_ms
):
    group, local_ids = Replica(), []
    delegator = delegation.Delegator(group, b"nonce")

    def delegate_test_call(call_id, call):
        delegator.delegate_call(call_id, call, b"", 0, 0, lambda _: local_ids.append(call_id))

    group.slow_names = set(group.peer_names)
    for index in range(60):
        delegate_test_call(index.to_bytes(), backlog_call)
    for call_id in (light_ids := (b"light 1", b"light 2")):
        delegate_test_call(call_id, create_call(2))  # So the next light call is delegated too.
    group.slow_names = set()
    delegate_test_call(b"blocked", create_call(2, statistic_count))
    for call_id in light_ids:
        delegator.finish_call(call_id, 100)
    delegator.cancel_late_delegations(timeout_ms - delegation.RECHECK_INTERVAL_MS)
    assert b"blocked" not in local_ids
    delegator.cancel_late_delegations(timeout_ms)
    assert b"blocked" in local_ids


@pytest.mark.parametrize(
    ("analysts", "is_heavy", "queue_names"),
    [("aa", False, ["a", "a"]), ("aba", False, ["", "", ""]), ("aba", True, ["a", "b", "a"])],
)
def test_only_light_jobs_of_a_call_share_a_queue(follower, analysts, is_heavy, queue_names):
    prepares = [replace(it, analyst=name) for it, name in zip(PREPARES, analysts, strict=False)]
    jobs = follower.application._planner.plan_call(join_calls(*prepares), 0, {})
    assert [job.get_queue_name(is_heavy) for job in jobs] == queue_names


def test_followers_of_a_running_site_compute_exact_draws_under_load(network):
    def create_request(count):
        return [count | {"where": f"age < {10 + index}"} for index in range(MAX_STATISTICS)]

    def request_counts(statistics):
        response = network.request_release(statistics)
        assert response.status == 200, response.body
        values = [item["sites"]["site-01"]["values"] for item in response.json()["statistics"]]
        assert values == [[10]] * MAX_STATISTICS

    def has_every_replica_drawn():
        requests = [create_request(create_new_count()) for _ in range(24)]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(request_counts, requests))
        metrics = format_metrics(network.directory / "site-01")
        return len(re.findall(r"computed_draws_total\{.*\} [1-9]", metrics)) == 3

    wait_until(has_every_replica_drawn)
    get_settled_budgets(network)
