"""A flush after only application messages skips the consensus steps, unless one is due."""

from functools import partial

import pytest

from stickystats.consensus.interface import Peer
from stickystats.consensus.messages import Append, ApplicationMessage, encode_message
from stickystats.consensus.settings import Settings
from tests.support.raft_cluster import start_group

PEER = Peer("other", "other-r1")


def create_idle_group(**setting_changes):
    cluster = start_group(settings=Settings(), **setting_changes)
    cluster.run_for(5000)
    cluster.run_for(cluster.nodes["a"].raft.get_deadline_ms() - cluster.now_ms + 20)
    return cluster


def deliver_peer_message(cluster, name):
    cluster.call(name, lambda replica: replica.receive_from_peer(PEER, b"call"))


@pytest.mark.parametrize("name", ["a", "b"])
def test_messages_are_answered_without_a_consensus_step(name):
    cluster = create_idle_group()
    replica, steps, sent_messages = cluster.nodes[name].replica, [], []
    replica.raft.process_inputs = replica.raft.send_messages = lambda: steps.append(1)
    replica.application.receive = lambda peer, payload: replica.send_to_replica("c", payload)
    replica.application.receive_from_replica = lambda _, payload: replica.application.outbox.append(
        (PEER, payload)
    )
    cluster.filter_message = lambda *arguments: sent_messages.append(arguments[1:])
    cluster.send_to_peer = lambda *arguments: sent_messages.append(arguments[1:])
    deliver_peer_message(cluster, name)
    cluster.deliver("c", name, encode_message(ApplicationMessage(b"reply")))
    assert sent_messages == [("c", ApplicationMessage(b"call")), (PEER, b"reply")]
    assert not steps


@pytest.mark.parametrize("method", ["receive", "flush"])
def test_proposal_leaves_with_the_flush_of_its_message(method):
    cluster = create_idle_group()
    replica, sent_messages = cluster.nodes["a"].replica, []
    setattr(replica.application, method, lambda *_: replica.propose(b"x") or [])
    cluster.filter_message = lambda sender, recipient, message: sent_messages.append(message)
    deliver_peer_message(cluster, "a")
    appends = [message for message in sent_messages if isinstance(message, Append)]
    assert [[entry.payload for entry in it.entries] for it in appends] == [[b"x"], [b"x"]]


def test_read_starts_with_the_flush_of_its_message():
    cluster = create_idle_group()
    replica, results = cluster.nodes["b"].replica, []
    replica.application.receive = lambda *_: replica.request_read(lambda: results.append(1))
    deliver_peer_message(cluster, "b")
    assert cluster.run_until(lambda: results, timeout_ms=1)


def test_heartbeats_and_elections_are_on_time_if_every_batch_has_a_message():
    cluster = create_idle_group()
    cluster._fire_timer = lambda *_: None
    for delay_ms in range(0, 6000, 5):
        for name in cluster.nodes:
            cluster.schedule(delay_ms, partial(deliver_peer_message, cluster, name))
    term = cluster.nodes["a"].raft.term
    cluster.run_for(3000)
    assert {node.raft.term for node in cluster.nodes.values()} == {term}
    cluster.crash("a", closes_connections=False)
    assert cluster.run_until(cluster.get_leader, 1.25 * cluster.settings.election_timeout_ms + 20)
