"""The signing key survives every rollback, and a new network's token does not determine it."""

import pytest
from msgspec.structs import replace

from stickystats.cluster.network import init_network
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state import commands
from stickystats.protocol.messages import DecisionRecord, LogPosition, StoredDecision
from stickystats.runtime.genesis import read_genesis
from tests.coordinator.recovery.test_epoch import LAST_SITE, create_status
from tests.simulation import fixtures
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.rollbacks import RestorableCoordinator

LOST_POSITION = LogPosition(5, b"f" * 16, 10**6, b"c" * 16)


def create_token_signer():
    """Return the signer of version 0.7.0 for the genesis of a `RestorableCoordinator`."""
    return Signer(fixtures.create_coordinator_genesis([], {}, "epsilon", {}))


def request_as_ada(coordinator, query):
    return coordinator.apply_command(create_admit_command("ada", [query])).release_id


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.CreateAnalyst("ada", b"ada"))
    return coordinator


def test_new_network_has_a_secret_that_the_token_does_not_determine(tmp_path):
    init_network(tmp_path / "network", replica_count=1)
    [path] = (tmp_path / "network").rglob("genesis")
    genesis = commands.decode_genesis(read_genesis(path))
    forger = Signer([item for item in genesis if isinstance(item, commands.CreateAnalyst)])
    signer = Signer(genesis)
    assert signer.is_position_authentic(Signer(genesis).sign_position(LOST_POSITION))
    assert not signer.is_position_authentic(forger.sign_position(LOST_POSITION))
    decision = DecisionRecord(0, 1, 1, bytes(32), bytes(32), (), "ada")
    assert signer.is_decision_authentic(Signer(genesis).sign_decision(decision))
    assert not signer.is_decision_authentic(forger.sign_decision(decision))


@pytest.mark.xfail(strict=True, reason="See journal/signing-key.md")
def test_token_starts_no_epoch_in_an_upgraded_network(coordinator):
    position = create_token_signer().sign_position(LOST_POSITION)
    status = replace(create_status(coordinator.sites[LAST_SITE]), log_position=position)
    coordinator.receive(LAST_SITE, status)
    coordinator.flush()
    assert coordinator.machine.state.epoch == 0


def test_upgraded_network_accepts_the_signatures_of_version_7(coordinator):
    signer, old_signer = coordinator.application.signer, create_token_signer()
    assert signer.is_position_authentic(old_signer.sign_position(LOST_POSITION))
    signature = old_signer._sign_fields("decision", 1, bytes(32), "ada", (), (), ())
    decision = StoredDecision("ada", signature=signature)
    assert signer.is_stored_decision_authentic(1, bytes(32), decision)
    assert not signer.is_stored_decision_authentic(2, bytes(32), decision)


def test_rollback_between_two_histories_of_an_upgraded_network_is_repaired(coordinator):
    old_disks = coordinator.copy_disks()
    release_ids = [request_as_ada(coordinator, PROBE_QUERIES[0])]
    first_history_disks = coordinator.copy_disks()
    coordinator.boot_from_disks(old_disks)
    release_ids.append(request_as_ada(coordinator, PROBE_QUERIES[1]))
    documents = list(map(coordinator.read_document, release_ids))
    charged = coordinator.machine.admission.ledger.quotas.get_account("ada", DATASET).charged
    coordinator.boot_from_disks(first_history_disks)
    assert list(map(coordinator.read_document, release_ids)) == documents
    quotas = coordinator.machine.admission.ledger.quotas
    assert quotas.get_account("ada", DATASET).charged == charged > 0
