import json

import pytest
from msgspec.structs import replace

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.consensus.interface import Peer
from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.net.addresses import MOVES_FRAME_PREFIX, AddressBook, get_learned_path
from tests.support import ages

MOVED_PEER = Peer("coordinator", "coordinator-r2")


@pytest.fixture
def configs(tmp_path):
    init_cluster(tmp_path / "cluster", 1, ages.write_schema(tmp_path), parse_cost(ages.BUDGET))
    return {node.name: node.config for node in list_nodes(tmp_path / "cluster")}


def create_frame(name, site_address):
    moves = {name: {"site_address": site_address, "api_origin": ""}}
    return MOVES_FRAME_PREFIX + json.dumps(moves).encode()


def test_site_keeps_its_configured_address_beside_the_learned_one(configs):
    config = configs["site-01-r1"]
    get_learned_path(config).write_bytes(b"\xffdamaged")
    AddressBook(config).receive_frame("coordinator-r1", create_frame(MOVED_PEER.replica, "new:1"))
    expected_addresses = ["new:1", config.coordinators[MOVED_PEER.replica]]
    assert AddressBook(config).list_candidates(MOVED_PEER) == expected_addresses


@pytest.mark.parametrize(
    "frame",
    [
        MOVES_FRAME_PREFIX + b"\xff",
        MOVES_FRAME_PREFIX + b'{"a":{"unknown":' + b"[" * 100_000,
        create_frame(MOVED_PEER.replica, "no port"),
        create_frame(MOVED_PEER.replica, "a:1 HTTP/1.1\r\nHeader: a:1"),
        create_frame(MOVED_PEER.replica, "a\0b:1"),
        create_frame("site-01-r2", "new:1"),
        create_frame("coordinator-r9", "new:1"),
    ],
    ids=["encoding", "depth", "port", "line_break", "null", "own_group", "unknown_replica"],
)
def test_site_ignores_an_invalid_move(configs, frame):
    addresses = AddressBook(config := configs["site-01-r1"])
    addresses.receive_frame("coordinator-r1", frame)
    assert set(addresses.list_candidates(MOVED_PEER)) == {config.coordinators[MOVED_PEER.replica]}
    assert addresses.peers == config.peers and not get_learned_path(config).exists()


def test_coordinator_accepts_a_move_only_from_the_moved_replica(configs):
    frame = AddressBook(replace(configs[MOVED_PEER.replica], has_moved=True)).create_frame(
        "coordinator"
    )
    addresses = AddressBook(configs["coordinator-r1"])
    assert not addresses.receive_frame("coordinator-r3", frame)
    assert addresses.receive_frame(MOVED_PEER.replica, frame)
    assert list(addresses.moves) == [MOVED_PEER.replica]


def test_site_replica_tries_the_addresses_that_a_peer_has_learned(configs):
    informed, new = (AddressBook(configs[f"site-01-r{number}"]) for number in (1, 2))
    assert informed.receive_frame("coordinator-r1", create_frame(MOVED_PEER.replica, "new:1"))
    assert informed.create_frame("coordinator") is None
    assert not new.receive_frame("site-01-r1", informed.create_frame("site-01"))
    configured_address = configs["site-01-r2"].coordinators[MOVED_PEER.replica]
    assert new.list_candidates(MOVED_PEER) == [configured_address, "new:1"]
    new.receive_frame("coordinator-r1", create_frame(MOVED_PEER.replica, "newer:1"))
    assert new.list_candidates(MOVED_PEER)[0] == "newer:1"
