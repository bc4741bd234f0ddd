"""What batches, losses and changes of leader cost, in virtual time and in messages."""

from collections import Counter
from dataclasses import replace
from random import Random

import pytest

from stickystats.coordinator.commit import driver, replica_replies
from stickystats.coordinator.commit.assembly import assignment as assembly
from stickystats.coordinator.commit.assembly import collection
from stickystats.coordinator.commit.driver import RETRY_DELAY_MS
from stickystats.coordinator.commit.scheduling import followers
from stickystats.coordinator.commit.scheduling.batching import BASE_INTERVAL_MS, BURST_MS
from stickystats.protocol import messages, seal
from stickystats.protocol.messages import Commit, Committed, Prepare, Votes
from stickystats.site.commit import replies
from stickystats.site.commit.forwarding import Forwarder
from tests.simulation import wan
from tests.simulation.direct import COORDINATOR_PEER, DirectGroup
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, SCALED_QUERIES
from tests.simulation.groups import CoordinatorGroup, SiteGroup
from tests.simulation.model.site import Change
from tests.simulation.wan import ROUND_TRIP_MS, WanSimulation

HEALTHY_WAIT_MS = 2 * ROUND_TRIP_MS + 25  # Four replicated writes, and the assembly.
ROUND_TYPES = [Prepare, Votes, Commit, Committed]


@pytest.fixture
def world():
    return WanSimulation()


def lose_first_message(world, lost_type):
    lost = []

    def is_lost(sender, recipient, content):
        if type(content) is lost_type and not lost:
            lost.append(content)
            return True
        return False

    world.is_lost = is_lost
    return lost


def delay_jobs(monkeypatch, delay_ms, min_statistic_count=1):
    run_draw_job = SiteGroup._run_draw_job

    def run_later(self, node, job):
        is_delayed = len(job.statistics) >= min_statistic_count
        node.call_later(is_delayed * delay_ms, run_draw_job, self, node, job)

    monkeypatch.setattr(SiteGroup, "_run_draw_job", run_later)


def test_release_takes_two_round_trips_and_three_copies_of_each_message(world):
    [wait_ms] = world.time_releases()
    world.run_for(20)
    assert 2 * ROUND_TRIP_MS < wait_ms < HEALTHY_WAIT_MS
    assert {world.counts[name, call] for name in world.sites for call in (Prepare, Commit)} == {3}
    assert world.counts["coordinator", Votes] == world.counts["coordinator", Committed] == 9


@pytest.mark.parametrize(("round_trip_ms", "copy_count"), [(2, 1), (20, 2)])
def test_closer_sites_get_fewer_copies(monkeypatch, round_trip_ms, copy_count):
    monkeypatch.setattr(wan, "ROUND_TRIP_MS", round_trip_ms)
    world = WanSimulation()
    world.time_releases()
    assert {world.counts[name, Prepare] for name in world.sites} == {copy_count}


def list_copy_counts(world, release_count):
    """Return the first site's copies of each call, for so many consecutive releases."""
    name, counts = next(iter(world.sites)), []
    for _ in range(release_count):
        assert world.time_releases()[0] < HEALTHY_WAIT_MS
        world.run_for(ROUND_TRIP_MS)
        counts += world.counts[name, Prepare], world.counts[name, Commit]
    return counts


@pytest.fixture
def prompt_world(world, monkeypatch):
    monkeypatch.setattr(replica_replies, "LATE_REPLY_CALL_COUNT", 6)
    assert list_copy_counts(world, 3) == [3, 3, 3, 3, 2, 2]
    return world


@pytest.mark.parametrize("lost_type", ROUND_TYPES)
def test_prompt_site_keeps_two_copies_after_one_has_failed(prompt_world, lost_type):
    lost = lose_first_message(prompt_world, lost_type)
    assert list_copy_counts(prompt_world, 4) == [2] * 8 and lost


def test_late_reply_restores_the_third_copy_for_some_calls(prompt_world):
    world, site = prompt_world, next(iter(prompt_world.sites.values()))

    def delay_first_vote(sender, recipient, payload):
        if sender.group is site and type(world._decode_content(sender, payload)) is Votes:
            world.network.send = send_message
            return world.scheduler.schedule(ROUND_TRIP_MS, send_message, sender, recipient, payload)
        return send_message(sender, recipient, payload)

    send_message = world.network.send
    world.network.send = lambda sender, recipient, payload: (
        send_message if sender.group is recipient.group else delay_first_vote
    )(sender, recipient, payload)
    counts = list_copy_counts(world, 5)
    assert counts[:2] == [2, 2] == counts[-2:] and counts.count(3) in (5, 6)


def test_silent_follower_restores_the_third_copy(prompt_world):
    site = next(iter(prompt_world.sites.values()))
    follower = next(node for node in site.nodes if node is not site.get_leader())
    prompt_world.is_lost = lambda sender, recipient, content: (
        sender is follower and type(content) in ROUND_TYPES
    )
    assert list_copy_counts(prompt_world, 7)[5:] == [3] * 9


@pytest.mark.parametrize("lost_type", ROUND_TYPES)
def test_loss_of_one_copy_costs_nothing(world, lost_type):
    lost = lose_first_message(world, lost_type)
    assert world.time_releases()[0] < HEALTHY_WAIT_MS
    assert lost


@pytest.mark.parametrize("lost_type", ROUND_TYPES)
def test_loss_at_a_site_of_one_replica_is_detected_once_the_others_have_answered(lost_type):
    world = WanSimulation("unreplicated_wan")
    lose_first_message(world, lost_type)
    assert HEALTHY_WAIT_MS < world.time_releases()[0] < HEALTHY_WAIT_MS + 2 * ROUND_TRIP_MS


def test_large_reply_is_sent_once_per_transmission(world, monkeypatch):
    monkeypatch.setattr(replies, "MAX_COPIED_BYTES", 200)
    lose_first_message(world, Committed)
    world.time_releases()
    assert world.counts["coordinator", Committed] == len(world.sites) + 1


def test_releases_share_calls_and_log_entries_under_load(world):
    name, site = next(iter(world.sites.items()))
    entry_count = len(site.history.entries)
    waits_ms = world.time_releases(*([query] for query in world.queries), interval_ms=2)
    batch_count = world.counts[name, Prepare] / 3
    assert batch_count <= 2 + (BURST_MS + 2 * len(waits_ms)) / BASE_INTERVAL_MS < len(waits_ms) / 3
    assert len(site.history.entries) - entry_count == 2 * batch_count
    assert max(waits_ms) < HEALTHY_WAIT_MS + 31


def test_heavy_release_delays_no_light_one(world, monkeypatch):
    delay_jobs(monkeypatch, 300, len(SCALED_QUERIES))
    heavy_ms, *light_ms = world.time_releases(SCALED_QUERIES, *([item] for item in PROBE_QUERIES))
    assert heavy_ms > 300 + 2 * ROUND_TRIP_MS
    assert max(light_ms) < HEALTHY_WAIT_MS + 31


def test_new_site_leader_resumes_from_the_call_that_a_replica_kept(world, monkeypatch):
    delay_jobs(monkeypatch, 20)
    leader = next(iter(world.sites.values())).get_leader()
    hand_over_ms = world.scheduler.now_ms + ROUND_TRIP_MS / 2 + 10
    world.scheduler.schedule(
        ROUND_TRIP_MS / 2 + 10, leader.call, leader.replica.transfer_leadership
    )
    world.is_lost = lambda sender, recipient, content: (
        type(content) is Prepare and world.scheduler.now_ms > hand_over_ms
    )
    assert world.time_releases()[0] < HEALTHY_WAIT_MS + 40
    assert leader.group.get_leader() is not leader


@pytest.fixture
def delegating_world(world, monkeypatch):
    monkeypatch.setattr(followers, "MIN_DELEGATED_LOAD", 0)
    replica = world.coordinator.get_leader().replica
    while any(map(replica.is_replica_slow, replica.peer_names)):  # Until their paths are measured.
        world.time_releases()
    return world


def record_sealed_recipients(world):
    recipients = []

    def is_lost(sender, recipient, content):
        if type(content) is Committed and content.sealed:
            recipients.append(recipient)
        return False

    world.is_lost = is_lost
    return recipients


def test_sealed_replies_avoid_the_leader_and_a_paused_follower(delegating_world):
    world = delegating_world
    leader, recipients = world.coordinator.get_leader(), record_sealed_recipients(world)
    paused, healthy = (node for node in world.coordinator.nodes if node is not leader)
    world.time_releases(PROBE_QUERIES[:1], PROBE_QUERIES[1:2], interval_ms=300)
    assert set(recipients) == {paused, healthy}
    paused.pause(10_000)
    world.api_nodes = [leader, healthy]
    waits_ms = world.time_releases(PROBE_QUERIES[2:3], PROBE_QUERIES[3:4], interval_ms=5)
    assert max(waits_ms) < HEALTHY_WAIT_MS + 3 * ROUND_TRIP_MS
    recipients.clear()
    world.time_releases(PROBE_QUERIES[4:5], PROBE_QUERIES[5:6], interval_ms=300)
    assert set(recipients) == {healthy}


def test_followers_collect_a_slice_of_the_sites_each(delegating_world, monkeypatch):
    def get_collector(collectors, site):
        return collectors[list(world.sites).index(site) % len(collectors)] if collectors else ""

    world = delegating_world
    monkeypatch.setattr(followers, "SITES_PER_SLICE", 1)
    for module in (messages, collection):  # A hash of three names may give one slice only.
        monkeypatch.setattr(module, "get_collector", get_collector)
    leader, recipients = world.coordinator.get_leader(), record_sealed_recipients(world)
    nodes = [node for node in world.coordinator.nodes if node is not leader]
    for _ in nodes:  # Each assembles once.
        recipients.clear()
        assert world.time_releases()[0] < HEALTHY_WAIT_MS
        assert set(recipients) == set(nodes)
    nodes[0].pause(10_000)
    world.api_nodes = [leader, nodes[1]]
    waits_ms = world.time_releases(PROBE_QUERIES[:1], PROBE_QUERIES[1:2], interval_ms=5)
    assert max(waits_ms) < HEALTHY_WAIT_MS + 3 * ROUND_TRIP_MS


def test_followers_assemble_some_releases_of_a_batch_each(delegating_world, monkeypatch):
    world, run_assembly, assemblers = delegating_world, CoordinatorGroup._run_assembly, {}

    def record_assembler(self, node, job):
        assemblers.setdefault(job.call_id, Counter())[node] += len(job.releases)
        run_assembly(self, node, job)

    monkeypatch.setattr(CoordinatorGroup, "_run_assembly", record_assembler)
    monkeypatch.setattr(followers, "SITES_PER_SLICE", 1)
    monkeypatch.setattr(driver, "MIN_SLICED_SHARE_FRACTION", 0)
    monkeypatch.setattr(seal, "SIGNATURES_PER_PART", 2 * len(world.sites))
    waits_ms = world.time_releases(*([query] for query in world.queries), interval_ms=2)
    assert sum(counts.total() for counts in assemblers.values()) == len(waits_ms)
    first_count, second_count = max(assemblers.values(), key=Counter.total).values()
    assert abs(first_count - second_count) <= 2 < first_count


def test_leader_exchanges_no_call_or_reply_with_sites_under_load(delegating_world):
    world, nodes = delegating_world, set()
    world.is_lost = lambda sender, recipient, content: (
        type(content) in ROUND_TYPES and nodes.update((sender, recipient))
    )
    assert world.time_releases()[0] < HEALTHY_WAIT_MS
    assert nodes and world.coordinator.get_leader() not in nodes
    assert {world.counts[name, call] for name in world.sites for call in (Prepare, Commit)} == {2}


@pytest.mark.parametrize("call_type", [Prepare, Commit])
def test_round_of_a_follower_that_pauses_moves_to_another_replica(delegating_world, call_type):
    world, paused = delegating_world, []

    def pause_first_sender(sender, recipient, content):
        if type(content) is call_type and not paused:
            paused.append(sender)
            world.scheduler.schedule(1, sender.pause, 10_000)

    world.is_lost, world.api_nodes = pause_first_sender, [world.coordinator.get_leader()]
    assert world.time_releases()[0] < HEALTHY_WAIT_MS + 2 * ROUND_TRIP_MS
    assert paused != world.api_nodes


def test_collector_keeps_its_replies_while_one_site_is_late(delegating_world):
    world, late_site = delegating_world, next(iter(delegating_world.sites.values()))
    end_ms = world.scheduler.now_ms + 6000
    world.is_lost = lambda _, recipient, content: (
        type(content) is Commit and recipient.group is late_site and world.scheduler.now_ms < end_ms
    )
    world.time_releases()
    assert min(world.counts[name, Commit] for name in world.sites) == 2


def test_order_that_lacks_a_sealed_reply_goes_to_another_replica(delegating_world):
    world = delegating_world
    leader = world.coordinator.get_leader()
    world.is_lost = lambda _, recipient, content: (
        type(content) is Committed and recipient is not leader
    )
    assert collection.REPLY_TIMEOUT_MS < world.time_releases()[0] < assembly.ORDER_TIMEOUT_MS


def test_repeats_of_a_refused_request_reach_only_the_site_that_refused(world):
    drifted, healthy, _ = world.sites.values()
    drifted.changed_sources.add("s0")
    world.models[DATASET].sites[drifted.name].is_drifted.changes.append(Change(True, 0))
    world.time_releases()
    state = healthy.get_leader().application.machine.state
    sequence = state.sequence
    world.time_releases(*([query] for query in PROBE_QUERIES), interval_ms=100)
    assert world.counters["refusal: data_drift"] == 1 + len(PROBE_QUERIES)
    assert (world.counts[healthy.name, Prepare], state.sequence) == (0, sequence)
    assert len(state.datasets[DATASET].attempts) <= 3  # The aborts raise the floor.
    drifted.changed_sources.clear()
    world.time_releases()
    assert world.counters["release published"] == 2
    assert world.time_releases()[0] < HEALTHY_WAIT_MS


def test_postponed_votes_are_asked_for_again_in_one_batch(world):
    name, usual_profile = next(iter(world.sites)), world.profile
    world.profile = replace(usual_profile, failure_rate=1)  # Of draw jobs, in running replicas.
    world.scheduler.schedule(2000, world.counts.clear)
    world.scheduler.schedule(3000, setattr, world, "profile", usual_profile)
    world.time_releases(*([query] for query in PROBE_QUERIES), interval_ms=100)
    assert 0 < world.counts[name, Prepare] / 3 <= 2 + 1000 / RETRY_DELAY_MS


def test_followers_keep_no_replies_of_abandoned_commit_rounds(delegating_world, monkeypatch):
    world, save_reply, collection_counts = delegating_world, replies.ReplySender.save_reply, []
    cheating_name = next(iter(world.sites.values())).get_leader().replica.leader_name

    def deny_commit(sender, call_id, position, answer, *arguments):
        is_cheating = sender._forwarder._group.leader_name == cheating_name
        if is_cheating and isinstance(answer, Committed) and not collection_counts:
            answer = messages.NotPrepared()
        save_reply(sender, call_id, position, answer, *arguments)

    def count_collections():
        for node in world.coordinator.nodes:
            collection_counts.append(len(node.application._collector._collections))

    monkeypatch.setattr(replies.ReplySender, "save_reply", deny_commit)
    world.scheduler.schedule(10_000, count_collections)
    world.time_releases()
    assert max(collection_counts) == 1


def test_statuses_of_idle_sites_arrive_together(world):
    world.run_for(3000)
    links = map(world.coordinator.get_leader().application.get_link, world.sites)
    times_ms = [link.last_status_ms for link in links]
    assert max(times_ms) - min(times_ms) <= 2


def test_each_copy_of_a_call_fails_at_the_fault_rate():
    outcomes, call = Counter(), messages.Call(None, b"id", 1, b"")

    def record_call(forwarder, forwarded):
        outcomes["answered" if forwarded.caller else "lost reply"] += 1

    forwarder = Forwarder(DirectGroup, record_call, 0.2, Random(1))
    for _ in range(20_000):
        forwarder.receive_call(COORDINATOR_PEER, call, 0)
    outcomes["error"] = len(forwarder.take_output(0))
    outcomes["lost request"] = 20_000 - outcomes.total()
    expected = {"answered": 16_000, "error": 2000, "lost request": 1000, "lost reply": 1000}
    assert outcomes == pytest.approx(expected, abs=150)
