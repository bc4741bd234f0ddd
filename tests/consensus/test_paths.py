"""The paths between a coordinator and a site, in virtual time."""

from dataclasses import replace
from itertools import product
from math import inf, nan
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from stickystats.consensus.interface import Peer
from stickystats.consensus.leadership import paths
from stickystats.consensus.leadership.paths import PATH_PREFIX, Ping, Pong
from stickystats.consensus.settings import Settings
from tests.support.raft_cluster import RaftCluster

CALL_INTERVAL_MS = 50


class TwoGroups:
    """The coordinator's leader calls the site's, which answers."""

    def __init__(self, delay_ms=10):
        settings = Settings(broadcasts_commit=False)
        self.site = RaftCluster(settings=settings)
        self.coordinator = RaftCluster(settings=replace(settings, watches_paths=True))
        self.groups = {"site": self.site, "coordinator": self.coordinator}
        self.delays_ms = dict.fromkeys(product("abc", "abc"), delay_ms)  # (coordinator, site)
        self.path_message_count = 0
        for cluster, remote_group in ((self.site, "coordinator"), (self.coordinator, "site")):
            cluster.send_to_peer = self._send_message
            for name, remote_name in self.delays_ms:
                cluster.nodes[name].replica.set_peer_connected(
                    Peer(remote_group, remote_name), True
                )
        self.run_for(5000)
        self.leaders = self.get_leaders()

    def get_leaders(self):
        return {name: cluster.get_leader() for name, cluster in self.groups.items()}

    def count_changes(self):
        return {name: len(cluster.election_reasons) - 1 for name, cluster in self.groups.items()}

    def set_leader_delays(self, groups, delay_ms):
        """Change the paths that end at the leaders of all of `groups`."""
        for ends in self.delays_ms:
            names = dict(zip(("coordinator", "site"), ends, strict=True))
            if all(names[group] == self.leaders[group] for group in groups):
                self.delays_ms[ends] = delay_ms

    def run_for(self, duration_ms):
        for time_ms in range(duration_ms):
            if time_ms % CALL_INTERVAL_MS == 0 and all((leaders := self.get_leaders()).values()):
                name = leaders["coordinator"]
                outbox = self.coordinator.nodes[name].replica.application.outbox
                outbox.append((Peer("site", leaders["site"]), b"call"))
                self.coordinator.call(name, lambda replica: None)
            for cluster in self.groups.values():
                cluster.run_for(1)

    def _send_message(self, sender, peer, payload):
        is_to_site, cluster = peer.group == "site", self.groups[peer.group]
        source = Peer("coordinator" if is_to_site else "site", sender)
        self.path_message_count += payload.startswith(PATH_PREFIX)

        def receive_message(replica):
            replica.receive_from_peer(source, payload)
            if payload == b"call":
                replica.application.outbox.append((source, b"reply"))

        delay_ms = self.delays_ms[(sender, peer.replica) if is_to_site else (peer.replica, sender)]
        cluster.schedule(delay_ms, lambda: cluster.call(peer.replica, receive_message))


@pytest.mark.parametrize(
    "groups", [["site"], ["coordinator"], ["site", "coordinator"]], ids="+".join
)
def test_leader_whose_path_is_cut_is_replaced(groups):
    network = TwoGroups()
    network.set_leader_delays(groups, inf)
    expected = {"site": 0, "coordinator": 0, groups[0]: 1}
    for duration_ms in (800, 12_000):
        network.run_for(duration_ms)
        assert network.count_changes() == expected


def test_site_leader_whose_path_becomes_slow_is_replaced():
    network = TwoGroups()
    network.set_leader_delays(["site"], 110)
    network.run_for(1200)
    assert network.count_changes() == {"site": 1, "coordinator": 0}


def test_uneven_delays_on_a_congested_coordinator_link_move_nothing():
    network = TwoGroups()
    leader = network.coordinator.nodes[network.leaders["coordinator"]].replica
    leader.receive_from_peer(Peer("other-site", "a"), bytes(30_000_000))
    for delay_ms in (150, 10):
        network.set_leader_delays(["site"], delay_ms)
        network.run_for(2000)
    assert network.count_changes() == {"site": 0, "coordinator": 0}


@pytest.mark.parametrize("delay_ms", [150, 400, inf])
def test_paths_that_are_equally_slow_move_nothing(delay_ms):
    network = TwoGroups()
    for current_delay_ms in (delay_ms, 10):
        network.set_leader_delays([], current_delay_ms)
        network.run_for(6000)
    assert network.path_message_count
    assert network.count_changes() == {"site": 0, "coordinator": 0}


def test_site_that_answers_is_not_pinged():
    network = TwoGroups(delay_ms=40)
    assert network.path_message_count == 0


def test_silent_follower_of_a_site_causes_few_pings():
    network = TwoGroups()
    leader = network.coordinator.nodes[network.leaders["coordinator"]].replica
    network.site.crash(name := min(set("abc") - {network.leaders["site"]}), False)
    for _ in range(100):
        leader.application.outbox.append((Peer("site", name), b"copy"))
        network.run_for(50)
    assert 0 < network.path_message_count < 150  # Continuous pings would be 750.


@pytest.mark.parametrize("value", [nan, inf, -inf, -1, "text"])
def test_invalid_path_messages_are_ignored(value):
    network = TwoGroups()
    network.set_leader_delays([], inf)
    messages = [Pong(value, True), Ping(value, dict.fromkeys("abcx", value))]
    for _ in range(20):
        network.run_for(50)
        for message, name in product(messages, "abc"):
            payload = PATH_PREFIX + msgspec.msgpack.encode(message)
            network.site.nodes[name].replica.receive_from_peer(Peer("coordinator", "a"), payload)
            network.coordinator.nodes[name].replica.receive_from_peer(Peer("site", "a"), payload)
    assert network.count_changes() == {"site": 0, "coordinator": 0}


def test_prompt_answer_of_the_leader_retracts_the_reported_delays():
    raft = SimpleNamespace(name="a", now_ms=0, leader=True, settings=Settings(watches_paths=True))
    probes = Mock(busy_ms=0, get_leader_link=lambda: None)
    watcher, leader, follower = paths.Paths(raft, probes), Peer("site", "x"), Peer("site", "y")

    def receive_pong(peer):
        pong = paths.Pong(raft.now_ms, is_leader=peer == leader)
        watcher.receive(peer, paths.PATH_PREFIX + msgspec.msgpack.encode(pong))

    def get_reported_delay_ms():
        payload = watcher.outbox[-1][1].removeprefix(paths.PATH_PREFIX)
        return msgspec.msgpack.decode(payload, type=paths.Ping).delays_ms["x"]

    for peer in (leader, follower):
        watcher.set_connected(peer, True)
    raft.now_ms = 2000
    watcher.watch_late_groups([])
    raft.now_ms = 2600
    receive_pong(follower)
    watcher.measure_delays()
    assert get_reported_delay_ms() == 600
    receive_pong(leader)
    assert get_reported_delay_ms() == 0


@pytest.mark.parametrize("is_connected", [False, True])
@pytest.mark.parametrize("group", ["site", "coordinator"])
def test_cut_path_is_found_while_many_other_sites_are_silent(group, is_connected):
    network = TwoGroups()
    silent_peers = [Peer(f"silent-{index}", "a") for index in range(3 * paths.MAX_WATCH_COUNT)]
    network.coordinator.send_to_peer = lambda sender, peer, payload: (
        peer in silent_peers or network._send_message(sender, peer, payload)
    )
    for node in network.coordinator.nodes.values():
        node.replica.selection.paths.set_groups([*(peer.group for peer in silent_peers), "site"])
        for peer in silent_peers * is_connected:
            node.replica.set_peer_connected(peer, True)
    for step in range(100):
        if step == 30:
            network.set_leader_delays([group], inf)
        leader = network.coordinator.nodes[network.leaders["coordinator"]].replica
        leader.application.outbox += [(peer, b"call") for peer in silent_peers * is_connected]
        network.run_for(100)
        assert len(leader.selection.paths._watches) <= paths.MAX_WATCH_COUNT
    assert network.count_changes() == {"site": 0, "coordinator": 0, group: 1}
