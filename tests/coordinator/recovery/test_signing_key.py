"""The first administrator's first token forges no signature, and no rollback loses the key."""

import pytest
from msgspec.structs import replace

from stickystats.cluster.network import init_network
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.protocol.messages import ChargedStatistics, Commit, Decision, LogPosition
from stickystats.protocol.repair_messages import CommitRecord
from stickystats.runtime.genesis import read_genesis
from tests.coordinator.recovery.test_epoch import LAST_SITE, create_status, drop_last_site
from tests.simulation import fixtures
from tests.simulation.direct import SITE_NAMES, MemoryRecords
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_admit_command
from tests.support.rollbacks import RestorableCoordinator

LOST_POSITION = LogPosition(5, b"f" * 16, 10**6, b"c" * 16)
QUERY = PROBE_QUERIES[0]


def create_signer(genesis):
    """Return the signer of a log without a `SigningKey`, which is that of version 0.7.0."""
    return Signer(genesis, CoordinatorMachine(MemoryRecords(), None, None))


def create_token_signer():
    return create_signer(fixtures.create_coordinator_genesis([], {}, "epsilon", {}))


def adopt_key(coordinator, secret=b"secret"):
    coordinator.signing_secret = secret
    coordinator.boot_from_disks(coordinator.copy_disks(), is_cold_start=False)
    assert coordinator.machine.state.signing_key.secret == secret


def request_as_ada(coordinator, query=QUERY):
    return coordinator.apply_command(create_admit_command("ada", [query])).release_id


def report_position(coordinator, site, position):
    status = create_status(coordinator.sites[site])
    coordinator.receive(site, replace(status, log_position=position))
    coordinator.flush()


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.CreateAnalyst("ada", b"ada"))
    return coordinator


def test_new_network_has_a_secret_that_the_token_does_not_determine(tmp_path):
    init_network(tmp_path / "network", replica_count=1)
    [path] = (tmp_path / "network").rglob("genesis")
    genesis = commands.decode_genesis(read_genesis(path))
    forger = create_signer([item for item in genesis if isinstance(item, commands.CreateAnalyst)])
    signer = create_signer(genesis)
    assert not signer.needs_signing_key
    assert signer.is_position_authentic("a", create_signer(genesis).sign_position(LOST_POSITION))
    assert not signer.is_position_authentic("a", forger.sign_position(LOST_POSITION))
    decision = forger.sign_decision(1, bytes(32), Decision("ada"))
    assert not signer.is_decision_authentic("a", 1, bytes(32), decision)


@pytest.mark.parametrize("has_key", [False, True])
def test_token_forges_only_until_the_key_is_adopted(coordinator, has_key):
    if has_key:
        adopt_key(coordinator)
    forger, signer = create_token_signer(), coordinator.application.signer
    decision = forger.sign_decision(1, bytes(32), Decision("ada"))
    assert signer.is_decision_authentic(LAST_SITE, 1, bytes(32), decision) != has_key
    entry = ChargedStatistics(DATASET, "s0", (QUERY.definition,))
    payers = forger.sign_payers(LAST_SITE, coordinator.dataset, entry, decision)
    record = CommitRecord(1, 1, 0, True, None, DATASET, "s0", entry.definitions, (), "", "", payers)
    assert bool(signer.verify_payers(LAST_SITE, coordinator.dataset, record)) != has_key
    position = replace(create_status(coordinator.sites[LAST_SITE]).log_position, sequence=10**6)
    for forged_position in (position, LOST_POSITION):
        report_position(coordinator, LAST_SITE, forger.sign_position(forged_position))
    assert (coordinator.machine.state.epoch == 0) == has_key


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("has_disks_with_key", [False, True])
def test_rollback_recovers_releases_of_both_keys(coordinator, has_disks_with_key, is_restore):
    if has_disks_with_key:
        adopt_key(coordinator)
    disks = coordinator.copy_disks()
    release_ids = [request_as_ada(coordinator)]
    adopt_key(coordinator)
    release_ids.append(request_as_ada(coordinator, PROBE_QUERIES[1]))
    documents = list(map(coordinator.read_document, release_ids))
    charged = coordinator.machine.admission.ledger.quotas.get_account("ada", DATASET).charged
    coordinator.signing_secret = b"another secret"
    coordinator.boot_from_disks(disks, is_restore)
    state, quotas = coordinator.machine.state, coordinator.machine.admission.ledger.quotas
    assert state.epoch == 1 and list(map(coordinator.read_document, release_ids)) == documents
    assert quotas.get_account("ada", DATASET).charged == charged > 0
    report_position(coordinator, LAST_SITE, create_token_signer().sign_position(LOST_POSITION))
    assert state.epoch == 1


def test_site_that_is_down_at_the_adoption_still_reveals_a_rollback(coordinator):
    disks = coordinator.copy_disks()
    other_sites = {name: coordinator.sites.pop(name) for name in SITE_NAMES if name != LAST_SITE}
    coordinator.apply_command(commands.SetQuota("ada", {DATASET: "1"}))
    coordinator.sites |= other_sites
    coordinator.signing_secret = b"secret"
    coordinator.boot_from_disks(disks, silent_site=LAST_SITE)
    state = coordinator.machine.state
    assert (state.epoch, state.signing_key.unrecovered_sites) == (0, [LAST_SITE])
    report_position(coordinator, SITE_NAMES[0], create_token_signer().sign_position(LOST_POSITION))
    assert state.epoch == 0
    coordinator.settle_messages()
    assert (state.epoch, state.signing_key.unrecovered_sites) == (1, [])


def test_version_7_verifies_a_position_that_is_signed_after_the_adoption(coordinator):
    adopt_key(coordinator)
    position = create_status(coordinator.sites[LAST_SITE]).log_position
    assert coordinator.application.signer.sign_position(position) == position
    assert create_token_signer().sign_position(position) == position


def test_version_7_group_adopts_no_key(coordinator):
    coordinator.machine.state.rules_version = 2
    coordinator.protocol_version, coordinator.signing_secret = 7, b"secret"
    coordinator.boot_from_disks(coordinator.copy_disks(), is_cold_start=False)
    assert coordinator.machine.state.signing_key is None


def test_earlier_decision_counts_only_for_its_own_unsettled_attempt(coordinator):
    with coordinator.withhold_calls(Commit, LAST_SITE):
        release_id = request_as_ada(coordinator)
        attempt = coordinator.machine.state.requests[release_id].attempt
        drop_last_site(coordinator)
    del coordinator.sites[LAST_SITE]
    adopt_key(coordinator)
    forger, signer = create_token_signer(), coordinator.application.signer
    for signed_id in (release_id, bytes(32)):
        decision = forger.sign_decision(attempt, signed_id, Decision("ada"))
        is_authentic = signer.is_decision_authentic(LAST_SITE, attempt, signed_id, decision)
        assert is_authentic == (signed_id == release_id)
