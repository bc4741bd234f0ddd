"""Malformed and well-typed hostile messages crash nothing, and put no poison entry in a log."""

import logging
from contextlib import suppress

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.msgpack import Decoder
from msgspec.structs import replace

from stickystats.consensus import messages as consensus_messages
from stickystats.consensus.errors import UnsupportedFormat
from stickystats.coordinator.state import commands as coordinator_commands
from stickystats.coordinator.state.archive import Saved
from stickystats.coordinator.state.numbering import COUNTER_BITS
from stickystats.protocol import messages
from stickystats.protocol.roster import Roster
from stickystats.site.state import commands as site_commands
from tests.simulation.attempt_calls import join_calls
from tests.simulation.direct import COORDINATOR_PEER, HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, LINEAGE, PROBE_QUERIES, WORKLOAD_QUERIES
from tests.simulation.message_strategies import corrupt_payloads, create_message_strategy
from tests.support.raft_cluster import start_group

fuzz = settings(max_examples=100, deadline=None, suppress_health_check=list(HealthCheck))

DEFINITIONS = st.sampled_from([query.definition for query in WORKLOAD_QUERIES[:5]])
DEFINITION_LISTS = st.lists(DEFINITIONS | corrupt_payloads(DEFINITIONS), max_size=3)
VALID_PREPARE = create_prepare(1, PROBE_QUERIES[:1])
# The release id is correct, so that validation reaches the definitions and the ledger.
PREPARES = st.builds(
    create_prepare,
    st.integers(0, 12),
    DEFINITION_LISTS | st.lists(DEFINITIONS, min_size=1, max_size=2),
    snapshots=st.none() | st.lists(st.just("s0") | st.text(max_size=300), max_size=4),
    floor=st.integers(0, 12),
)
COMMON_VALUES = {
    "dataset": st.just(DATASET),
    "definitions": DEFINITION_LISTS,
    "lineage": st.just(LINEAGE),
    "network_snapshot": corrupt_payloads(st.just(VALID_PREPARE.network_snapshot)),
    "snapshot": st.just("s0"),
}
BATCHES = st.lists(PREPARES, min_size=1, max_size=5).map(lambda calls: join_calls(*calls))
BODIES = (BATCHES | create_message_strategy(messages.CallBody, COMMON_VALUES)).map(
    messages.encode_body
)
CALLS = st.builds(messages.Call, st.none(), st.binary(max_size=1), st.integers(0, 2), BODIES)
COORDINATOR_MESSAGES = CALLS | (create_message_strategy(messages.CoordinatorMessage, COMMON_VALUES))
VIEWS = create_message_strategy(messages.DatasetView, COMMON_VALUES).map(
    lambda view: replace(view, current_snapshot=next(iter(view.snapshots), view.current_snapshot))
)
# Those of the first calls of `HonestCoordinator`.
CALL_IDS = st.integers(0, 4).map(lambda number: bytes(16) + (1).to_bytes(8) + number.to_bytes(6))
ATTEMPT_NUMBERS = st.integers(1, 2).map((1 << COUNTER_BITS).__add__)
ANSWER_VALUES = dict.fromkeys(
    ("postponed", "void_predecessors", "refunded", "charged", "in_doubt", "committed"),
    st.lists(ATTEMPT_NUMBERS),
) | {"refusals": st.dictionaries(ATTEMPT_NUMBERS, create_message_strategy(messages.Refusal))}
SITE_MESSAGES = create_message_strategy(
    messages.SiteMessage,
    COMMON_VALUES
    | ANSWER_VALUES
    | {"call_id": CALL_IDS, "datasets": st.fixed_dictionaries({DATASET: VIEWS})},
)
CONSENSUS_MESSAGES = create_message_strategy(consensus_messages.Message)


def create_payloads(message_strategy, encode=messages.encode):
    payloads = message_strategy.map(encode)
    return st.lists(payloads | corrupt_payloads(payloads), min_size=1, max_size=5)


@pytest.mark.parametrize(
    ("decode", "message_type"),
    [
        (messages.decode_coordinator_message, messages.CoordinatorMessage),
        (messages.decode_site_message, messages.SiteMessage),
        (messages.decode_network_snapshot, messages.NetworkSnapshot),
        (messages.decode_roster, Roster),
        (Decoder(site_commands.StewardCommand).decode, site_commands.StewardCommand),
        (coordinator_commands.decode_entry, coordinator_commands.AnyEntry),
    ],
    ids=["coordinator", "site", "snapshot", "roster", "steward", "entry"],
)
def test_decoder_raises_only_its_declared_errors(decode, message_type):
    @fuzz
    @given(corrupt_payloads(create_message_strategy(message_type).map(messages.encode)))
    def decode_payload(payload):
        with suppress(*messages.DECODE_ERRORS):
            encoded = messages.encode(decode(payload))
            assert messages.encode(decode(encoded)) == encoded

    decode_payload()


@fuzz
@given(create_payloads(COORDINATOR_MESSAGES))
def test_site_survives_any_coordinator_message(payloads):
    site = HonestSite("site-a")
    site.application.set_connected(COORDINATOR_PEER, True)
    site.send_calls(VALID_PREPARE)
    for payload in payloads:
        site.application.receive(COORDINATOR_PEER, payload)
        site.take_replies()  # Applies every proposed entry, and decodes every reply.
    site.restart()
    assert site.application.machine.is_serving
    assert site.dataset.charged + site.dataset.reserved <= site.dataset.total
    [vote] = site.send_calls(create_prepare(2**62, PROBE_QUERIES[1:2] * 51, floor=2**62))
    assert vote.refusal is not None


@fuzz
@given(create_payloads(SITE_MESSAGES))
def test_coordinator_survives_any_site_message(payloads):
    coordinator = HonestCoordinator()
    saved_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    coordinator.exchange_messages(500)
    coordinator.admit_request(PROBE_QUERIES[1])
    for payload in payloads:
        coordinator.application.receive(coordinator.sites["site-c"].peer, payload)
        coordinator.exchange_messages(500, "site-c")
    coordinator.admit_request(PROBE_QUERIES[2])
    coordinator.restart()
    coordinator.exchange_messages(1000)
    machine = coordinator.application.machine
    assert isinstance(machine.get_release(saved_id), Saved)
    for name in ("site-a", "site-b"):
        account = machine.state.datasets[DATASET].accounts[name]
        charged = coordinator.sites[name].dataset.charged
        assert account.charged <= charged <= account.charged + account.reserved


def test_undecodable_messages_are_logged_with_their_sender(caplog):
    coordinator = HonestCoordinator()
    site = coordinator.sites["site-c"]
    coordinator.application.receive(site.peer, b"\xc1")
    site.application.receive(COORDINATOR_PEER, b"\xc1\xc1")
    assert [(record.peer, record.size_bytes) for record in caplog.records] == [
        (site.peer.replica, 1),
        (COORDINATOR_PEER.replica, 2),
    ]


def is_malformed(payload):
    try:
        consensus_messages.decode_message(payload)
    except (*messages.DECODE_ERRORS, UnsupportedFormat):
        return True
    return False


def deliver_to_group(sender, payloads):
    """Deliver `payloads` to a leader and a follower, whose log must then go on unchanged."""
    cluster = start_group()
    cluster.commit(b"before")
    for payload in payloads:
        for recipient in "ab":
            cluster.deliver(sender, recipient, payload)
    cluster.commit(b"after")
    cluster.settle()
    for node in cluster.nodes.values():
        assert node.replica.application.get_commands() == [b"before", b"after"]


@pytest.fixture
def silent_consensus(caplog):
    caplog.set_level(logging.ERROR, "stickystats.consensus")


@fuzz
@given(create_payloads(CONSENSUS_MESSAGES, consensus_messages.encode_message))
def test_replica_ignores_malformed_messages(silent_consensus, payloads):
    deliver_to_group("c", list(filter(is_malformed, payloads)))


@fuzz
@given(create_payloads(CONSENSUS_MESSAGES, consensus_messages.encode_message))
def test_replica_ignores_any_message_from_outside_its_group(silent_consensus, payloads):
    deliver_to_group("stranger", payloads)


@fuzz
@given(st.lists(CONSENSUS_MESSAGES, max_size=8), st.integers(-1, 1))
def test_replica_ignores_any_content_of_an_earlier_term(silent_consensus, drawn_messages, term):
    """A group trusts its members, so a message of the current term is not checked for lies."""
    stale_messages = [
        replace(message, term=term)
        for message in drawn_messages
        if hasattr(message, "term")
        and not isinstance(message, consensus_messages.Proposal)  # Commands are valid in any term.
    ]
    deliver_to_group("c", list(map(consensus_messages.encode_message, stale_messages)))
