"""The choice of leader under load, in virtual time."""

from collections import Counter, defaultdict
from itertools import count, cycle, islice
from random import Random

import pytest

from stickystats.consensus.interface import Peer
from stickystats.consensus.leadership.predecessor import HOLD_DOWN_MS
from stickystats.consensus.leadership.selection import FAILBACK_DELAY_MS
from stickystats.consensus.messages import Keepalive, Probe
from stickystats.consensus.replica import Replica
from stickystats.consensus.settings import Settings
from tests.support.memory_disk import MemoryDisk
from tests.support.raft_cluster import HashChain, Node, RaftCluster

# By name: an attribute of the simulated machine, its value, and the time allowed to move away.
SLOW_RESOURCES = {
    "200 ms delay": ("send_delay_ms", 200, 200),
    "100 ms delay": ("send_delay_ms", 100, 550),
    "cpu": ("cpu_load", 8, 400),
    "thin link": ("link_bytes_per_ms", 5, 1000),
    "loss": ("segment_loss_rate", 0.1, 400),
    "disk": ("sync_ms", (400, 500), 1500),
}


def start_loaded_group(replica_count=3, seed=0, entry_bytes=1000, delay_ms=(0.1, 0.3)):
    """Return a group that commits 20 entries a second, and its leader's name."""
    cluster = RaftCluster(replica_count, seed, Settings(broadcasts_commit=False))
    numbers = count()

    def propose_command():
        if leader := cluster.get_leader():
            cluster.propose(leader, (b"%d" % next(numbers)).ljust(entry_bytes))
        cluster.schedule(cluster.random.expovariate(1 / 50), propose_command)

    cluster.settle()
    cluster.delay_ms = delay_ms
    propose_command()
    cluster.run_for(2000 + 7 * seed)
    return cluster, cluster.get_leader()


def get_followers(cluster, leader):
    return [name for name in cluster.nodes if name != leader]


def assert_replaced_once(cluster, leader, timeout_ms):
    assert cluster.run_until(lambda: cluster.get_leader(get_followers(cluster, leader)), timeout_ms)
    cluster.run_for(2 * HOLD_DOWN_MS)
    assert len(cluster.election_reasons) == 2


def assert_not_replaced(cluster, duration_ms=20_000):
    cluster.run_for(duration_ms)
    assert len(cluster.election_reasons) == 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("resource", SLOW_RESOURCES)
def test_slow_leader_is_replaced_once(resource, replica_count, seed):
    cluster, leader = start_loaded_group(replica_count, seed)
    attribute, value, timeout_ms = SLOW_RESOURCES[resource]
    setattr(cluster.nodes[leader], attribute, value)
    assert_replaced_once(cluster, leader, timeout_ms)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("replica_count", [3, 5])
def test_silent_leader_is_replaced_within_200_ms(replica_count, seed):
    cluster, leader = start_loaded_group(replica_count, seed)
    cluster.crash(leader, closes_connections=False)
    assert_replaced_once(cluster, leader, 200)


@pytest.mark.parametrize("seed", range(5))
def test_leader_that_is_paused_for_140_ms_of_every_150_is_replaced(seed):
    cluster, leader = start_loaded_group(seed=seed)
    cluster.throttle(leader, 20_000)
    assert_replaced_once(cluster, leader, 600)


def test_followers_replace_a_slow_leader_that_does_not_cooperate():
    cluster, leader = start_loaded_group()
    cluster.nodes[leader].raft.leader.choose_successor = lambda name: None
    cluster.nodes[leader].cpu_load = 8
    assert_replaced_once(cluster, leader, 450)


@pytest.mark.parametrize("follower_index", range(2))
@pytest.mark.parametrize("resource", SLOW_RESOURCES)
def test_slow_follower_delays_no_commit(resource, follower_index):
    cluster, leader = start_loaded_group()
    name = get_followers(cluster, leader)[follower_index]
    setattr(cluster.nodes[name], *SLOW_RESOURCES[resource][:2])
    cluster.run_for(2000)
    for number in range(50):
        cluster.propose(leader, command := b"timed %d" % number)
        assert cluster.run_until(lambda command=command: cluster.has_applied(command), 10)
        cluster.run_for(130)
    assert_not_replaced(cluster)


@pytest.mark.parametrize("resource", ["200 ms delay", "100 ms delay", "cpu", "loss", "disk"])
def test_equally_slow_replicas_keep_their_leader(resource):
    cluster, _ = start_loaded_group()
    for node in cluster.nodes.values():
        setattr(node, *SLOW_RESOURCES[resource][:2])
    assert_not_replaced(cluster)


@pytest.mark.parametrize("seed", range(5))
def test_random_stalls_on_a_saturated_machine_move_nothing(seed):
    cluster, _ = start_loaded_group(seed=seed)
    for _ in range(400):
        for node in cluster.nodes.values():
            node.cpu_load = cluster.random.uniform(3, 8)
            if node.paused_until_ms < cluster.now_ms:
                node.paused_until_ms = cluster.now_ms + cluster.random.choice([5, 20, 40, 140])
        assert_not_replaced(cluster, 50)


def run_with_load_bursts(cluster, duration_ms, peak_load):
    """Give one running replica after another 300 ms of load, the leader last."""
    leader = cluster.get_leader()
    nodes = [cluster.nodes[name] for name in (*get_followers(cluster, leader), leader)]
    for node in islice(cycle([node for node in nodes if node.replica]), duration_ms // 500):
        node.cpu_load = peak_load
        cluster.run_for(300)
        node.cpu_load = 0.5
        cluster.run_for(200)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("has_dead_follower", [False, True])
def test_bursts_of_load_that_every_machine_has_move_nothing(has_dead_follower, seed):
    cluster, leader = start_loaded_group(seed=seed)
    if has_dead_follower:
        cluster.crash(get_followers(cluster, leader)[0], closes_connections=False)
        cluster.run_for(2000)
    run_with_load_bursts(cluster, 20_000, peak_load=12)
    assert len(cluster.election_reasons) == 1


@pytest.mark.parametrize(("peak_load", "slow_load"), [(2, 8), (12, 30)])
def test_leader_with_more_load_than_the_bursts_of_others_is_replaced(peak_load, slow_load):
    cluster, leader = start_loaded_group()
    run_with_load_bursts(cluster, 6000, peak_load)
    cluster.nodes[leader].cpu_load = slow_load
    assert_replaced_once(cluster, leader, SLOW_RESOURCES["cpu"][2])


def test_leader_that_its_own_work_saturates_is_not_replaced():
    cluster, leader = start_loaded_group()
    cluster.nodes[leader].cpu_share, cluster.nodes[leader].cpu_load = 1, 2
    cluster.throttle(leader, 20_000, paused_ms=89, period_ms=90)
    assert_not_replaced(cluster)


def test_long_stalls_of_an_overloaded_leader_move_nothing():
    cluster, leader = start_loaded_group()
    cluster.nodes[leader].cpu_share = 2
    cluster.run_for(1000)
    cluster.throttle(leader, 20_000, paused_ms=400, period_ms=700)
    assert_not_replaced(cluster)


def test_leader_that_starves_on_an_oversubscribed_machine_is_not_replaced():
    cluster, leader = start_loaded_group()
    for node in cluster.nodes.values():
        node.cpu_load = 15
    cluster.nodes[leader].cpu_share = 2
    cluster.run_for(2000)
    cluster.throttle(leader, 20_000, paused_ms=1400, period_ms=2000)
    assert_not_replaced(cluster)


def test_large_entries_on_links_of_100_mbit_s_move_nothing():
    cluster, _ = start_loaded_group(entry_bytes=200_000)
    for node in cluster.nodes.values():
        node.link_bytes_per_ms = 12_500
    assert_not_replaced(cluster, 10_000)


@pytest.mark.parametrize("interval_ms", [200, 1000])
@pytest.mark.parametrize("replica_count", [3, 5])
def test_calls_to_1000_sites_that_fill_the_leaders_link_move_nothing(replica_count, interval_ms):
    cluster, leader = start_loaded_group(replica_count)
    node = cluster.nodes[leader]
    node.link_bytes_per_ms = 16_000
    cluster.send_to_peer = lambda sender, peer, payload: node.queue_bytes(payload, cluster.now_ms)
    calls = [(Peer(f"site-{index}", name), bytes(1500)) for index in range(1000) for name in "ab"]
    for _ in range(30):
        cluster.call(leader, lambda replica: replica.application.outbox.extend(calls))
        node.segment_loss_rate = 0.1
        cluster.run_for(200)
        node.segment_loss_rate = 0
        assert_not_replaced(cluster, interval_ms - 200)


def run_with_slow_role(cluster, resource, duration_ms):
    """Make whichever replica leads slow, for 1.5 s of every 2 s."""
    attribute, value, _ = SLOW_RESOURCES[resource]
    healthy_value = getattr(Node("healthy", Random(0)), attribute)
    for time_ms in range(0, duration_ms, 10):
        for node in cluster.nodes.values():
            is_slow = node.raft.leader and time_ms % 2000 < 1500
            setattr(node, attribute, value if is_slow else healthy_value)
        cluster.run_for(10)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("resource", ["200 ms delay", "100 ms delay", "cpu", "loss", "disk"])
def test_slowness_that_follows_the_leadership_moves_it_only_once(resource, replica_count, seed):
    cluster, _ = start_loaded_group(replica_count, seed)
    run_with_slow_role(cluster, resource, 30_000)
    assert len(cluster.election_reasons) == 2


def test_tolerance_ends_after_the_load_that_caused_it():
    cluster, _ = start_loaded_group()
    run_with_slow_role(cluster, "100 ms delay", 10_000)
    cluster.run_for(HOLD_DOWN_MS)
    cluster.nodes[leader := cluster.get_leader()].send_delay_ms = 100
    assert cluster.run_until(lambda: cluster.get_leader(get_followers(cluster, leader)), 550)


def test_successor_that_is_clearly_worse_than_its_predecessor_is_replaced():
    cluster, _ = start_loaded_group()
    run_with_slow_role(cluster, "cpu", 10_000)
    cluster.nodes[leader := cluster.get_leader()].cpu_load = 40
    assert cluster.run_until(lambda: cluster.get_leader(get_followers(cluster, leader)), 550)


def test_occasional_stalls_and_slow_syncs_move_nothing():
    cluster, leader = start_loaded_group()
    node = cluster.nodes[leader]
    for _ in range(10):
        node.paused_until_ms = cluster.now_ms + 90
        cluster.run_for(1013)
        node.sync_ms = (200, 200)
        cluster.run_for(100)
        node.sync_ms = (0.2, 2)
        assert_not_replaced(cluster, 1000)


@pytest.mark.parametrize("seed", range(5))
def test_group_on_long_paths_is_stable_and_fails_over(seed):
    cluster, leader = start_loaded_group(seed=seed, delay_ms=(80, 90))
    assert_not_replaced(cluster)
    cluster.crash(leader, closes_connections=False)
    assert_replaced_once(cluster, leader, 1700)


@pytest.mark.parametrize("follower_index", range(2))
def test_replica_that_is_not_ready_does_not_take_over(follower_index):
    cluster, leader = start_loaded_group()
    followers = get_followers(cluster, leader)
    cluster.nodes[followers.pop(follower_index)].replica.selection.is_ready = lambda: False
    cluster.nodes[leader].cpu_load = 8
    assert_replaced_once(cluster, leader, 500)
    assert [cluster.get_leader()] == followers


def test_leadership_returns_only_after_the_machine_has_been_healthy_for_a_while():
    cluster, leader = start_loaded_group()
    cluster.nodes[leader].cpu_load = 8
    cluster.run_for(FAILBACK_DELAY_MS + 10_000)
    cluster.nodes[leader].remove_slowness()
    cluster.run_for(FAILBACK_DELAY_MS - 1000)
    assert len(cluster.election_reasons) == 2
    assert cluster.run_until(lambda: cluster.get_leader() == leader, 3000)


def test_leadership_does_not_return_to_a_machine_that_is_still_much_busier():
    cluster, leader = start_loaded_group()
    cluster.nodes[leader].cpu_load = 8
    cluster.run_for(1000)
    cluster.nodes[leader].cpu_load = 2.5
    cluster.run_for(FAILBACK_DELAY_MS + 20_000)
    assert len(cluster.election_reasons) == 2
    load_ratio = cluster.nodes[cluster.get_leader()].replica.selection.get_load_ratio(leader)
    assert load_ratio == pytest.approx(3.5, abs=0.01)


def test_preferred_replica_leads_after_a_restart_in_which_it_starts_last():
    cluster, leader = start_loaded_group()
    for name in cluster.nodes:
        cluster.crash(name)
    cluster.run_for(5)  # No message of a stopped process reaches a new one.
    for name in (*get_followers(cluster, leader), leader):
        cluster.start(name)
        cluster.run_for(1000)
    assert cluster.get_leader() == leader


def test_preferred_replica_that_cannot_receive_from_the_leader_delays_no_commit():
    cluster, preferred_name = start_loaded_group()
    for name in cluster.nodes:
        cluster.crash(name)
    for name in get_followers(cluster, preferred_name):
        cluster.start(name)
    cluster.run_for(1000)
    cluster.blocked_links = {(leader := cluster.get_leader(), preferred_name)}
    cluster.start(preferred_name)
    for number in range(20):
        cluster.propose(leader, command := b"timed %d" % number)
        assert cluster.run_until(lambda command=command: cluster.has_applied(command), 20)
        cluster.run_for(130)


def test_replicas_on_the_same_cores_share_their_load():
    cluster, leader = start_loaded_group()
    for node in cluster.nodes.values():
        node.cpu_set_id = 1
    cluster.nodes[leader].cpu_load = 12
    assert_not_replaced(cluster)


def test_only_one_follower_gets_keepalives_and_probes_travel_with_other_messages():
    cluster, leader = start_loaded_group()
    batches = defaultdict(set)

    def record_message(sender, recipient, message):
        batches[cluster.now_ms, sender, recipient].add(type(message))
        return True

    cluster.filter_message = record_message
    cluster.run_for(10_000)
    assert len({key[2] for key, types in batches.items() if Keepalive in types}) == 1
    assert {Probe} not in [types for key, types in batches.items() if key[1] == leader]


@pytest.mark.parametrize("replica_count", [3, 5])
def test_follower_that_alone_misses_the_keepalives_moves_nothing(replica_count):
    cluster, leader = start_loaded_group(replica_count)
    monitor = max(get_followers(cluster, leader), key=cluster.nodes[leader].raft.ranks.get)
    cluster.blocked_links = {(leader, monitor), (monitor, leader)}
    assert_not_replaced(cluster)


def test_machines_without_idle_cores_send_no_keepalives_and_still_fail_over():
    cluster, leader = start_loaded_group()
    for node in cluster.nodes.values():
        node.usual_cpu_load = 1.5
    cluster.run_for(200)
    sent_types = set()
    cluster.filter_message = lambda *arguments: not sent_types.add(type(arguments[-1]))
    assert_not_replaced(cluster, 5000)
    assert Probe in sent_types and Keepalive not in sent_types
    cluster.crash(leader, closes_connections=False)
    assert_replaced_once(cluster, leader, 400)


def test_preferred_leaders_spread_over_the_machines():
    indexes = Counter()
    for site_number in range(300):
        names = [f"site-{site_number:02}-r{index}" for index in (1, 2, 3)]
        disk, arguments = MemoryDisk(Random(0)), {"random": Random(0), "now_ms": 0}
        replica = Replica(names[0], names, disk.open(), HashChain, settings=Settings(), **arguments)
        indexes[names.index(max(names, key=replica.raft.ranks.get))] += 1
    assert all(80 <= indexes[index] <= 120 for index in range(3))


@pytest.mark.parametrize("seed", range(5))
def test_first_election_chooses_the_preferred_replica(seed):
    cluster, leader = start_loaded_group(seed=seed)
    assert leader == max(cluster.nodes, key=cluster.nodes[leader].raft.ranks.get)
