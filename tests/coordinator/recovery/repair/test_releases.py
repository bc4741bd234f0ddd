"""A coordinator that was rolled back recovers datasets and releases from the sites."""

import msgspec
import pytest

from stickystats.coordinator.recovery.repair import commits
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.saved_release_lookup import find_earlier_release
from stickystats.protocol import messages
from stickystats.protocol import repair_messages as recovery
from stickystats.query.identity import get_statistic_id
from stickystats.query.schema.model import encode_schema
from stickystats.site.state import commands as site_commands
from tests.simulation import fixtures
from tests.simulation.attempt_calls import Commit
from tests.simulation.direct import COORDINATOR_PEER, SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, SECOND_DATASET
from tests.support.repair import assert_recovered, finish_repair, publish_documents
from tests.support.rollbacks import RestorableCoordinator

SECOND_SCHEMA = encode_schema(fixtures.SCHEMAS[SECOND_DATASET][0])


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


def create_second_dataset(coordinator):
    lineage = fixtures.LINEAGES[SECOND_DATASET]
    coordinator.apply_command(commands.CreateDataset(lineage, SECOND_SCHEMA, "rho", SITE_NAMES))
    coordinator.approve_offers()
    for site in SITE_NAMES:
        coordinator.publish_snapshot(site, "s0", dataset=SECOND_DATASET)


@pytest.mark.parametrize("is_restore", [True, False])
def test_releases_on_retired_snapshots_are_recovered(coordinator, is_restore, monkeypatch):
    monkeypatch.setattr(recovery, "MAX_PAGE_EVENTS", 3)
    monkeypatch.setattr(commits, "WINDOW_RELEASE_COUNT", 2)
    with coordinator.roll_back_on_exit(is_restore):
        documents = publish_documents(coordinator, PROBE_QUERIES[:4])
        coordinator.publish_snapshot("site-b", "s1", retire_previous=True)
        documents |= publish_documents(coordinator, PROBE_QUERIES[:3])
        coordinator.publish_snapshot("site-a", "s1", retire_previous=True)
        coordinator.sites["site-c"].submit(site_commands.UpdatePolicy(DATASET, is_paused=True))
        quota = coordinator.machine.state.analysts[fixtures.ADMINISTRATOR].accounts[DATASET].charged
    assert_recovered(coordinator, documents)
    analyst = coordinator.machine.state.analysts[fixtures.ADMINISTRATOR]
    assert analyst.accounts[DATASET].charged == quota


def test_releases_of_every_roster_are_recovered(coordinator):
    documents = {}
    with coordinator.roll_back_on_exit():
        for sites in (["site-a", "site-b"], ["site-b"], ["site-b", "site-c"], ["site-a", "site-c"]):
            documents |= publish_documents(coordinator, PROBE_QUERIES[len(documents) :][:1])
            coordinator.change_roster(*sites)
    assert_recovered(coordinator, documents)
    coordinator.change_roster("site-a", "site-c")
    publish_documents(coordinator, PROBE_QUERIES[-1:])


def test_recovery_keeps_a_roster_that_the_operator_chose_after_the_rollback(coordinator):
    with coordinator.roll_back_on_exit():
        coordinator.change_roster("site-a", "site-b")
        coordinator.change_roster(*SITE_NAMES)
        documents = publish_documents(coordinator, PROBE_QUERIES[:1])
    coordinator.change_roster("site-a", "site-c")
    roster_id = coordinator.dataset.roster_id
    assert_recovered(coordinator, documents)
    assert coordinator.dataset.roster_id == roster_id
    with coordinator.roll_back_on_exit():
        pass
    assert coordinator.recover_history() == []
    assert coordinator.dataset.roster_id == roster_id


def test_lost_dataset_and_its_pooled_releases_are_recovered_after_t_changed(coordinator):
    documents = {}
    with coordinator.roll_back_on_exit():
        create_second_dataset(coordinator)
        network_id = coordinator.machine.state.datasets[SECOND_DATASET].network_snapshot_id
        for max_colluding in (0, 1, "none"):
            for site in coordinator.sites.values():
                site.submit(
                    site_commands.UpdatePolicy(SECOND_DATASET, pooled_max_colluding=max_colluding)
                )
            coordinator.settle_messages()
            if max_colluding != "none":
                mechanism = coordinator.machine.admission.mechanisms.get_current(network_id)
                query = fixtures.create_pooled_query(fixtures.WORKLOAD_QUERIES[0], mechanism)
                documents |= publish_documents(coordinator, [query], SECOND_DATASET)
    assert len(documents) == 2
    assert_recovered(coordinator, documents)
    assert coordinator.machine.archive.list_pooled_thresholds(network_id) == [0, 1]
    coordinator.apply_command(commands.ProposeRoster(SECOND_DATASET, SITE_NAMES))
    assert coordinator.machine.state.datasets[SECOND_DATASET].network_snapshot_id == network_id


@pytest.mark.parametrize("has_site_views", [True, False])
def test_dataset_that_the_operator_created_again_gets_the_sites_lineage(
    coordinator, has_site_views
):
    command = commands.CreateDataset(bytes(32), SECOND_SCHEMA, "rho", ())
    with coordinator.roll_back_on_exit():
        create_second_dataset(coordinator)
        documents = publish_documents(coordinator, PROBE_QUERIES[:1], SECOND_DATASET)
        sites = coordinator.sites
        coordinator.sites = sites if has_site_views else {}
    for _ in range(2):
        coordinator.apply_command(command)
    coordinator.sites = sites
    for site in sites.values():
        site.restart()
        site.application.set_connected(COORDINATOR_PEER, True)
    coordinator.apply_command(commands.ProposeRoster(SECOND_DATASET, SITE_NAMES))
    assert not any(map(coordinator.list_approvals, SITE_NAMES))
    assert_recovered(coordinator, documents)
    coordinator.apply_command(command)
    publish_documents(coordinator, PROBE_QUERIES[1:2], SECOND_DATASET)


def test_recovery_names_the_site_that_it_needs(coordinator):
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        documents = publish_documents(coordinator, PROBE_QUERIES[:2])
    [problem] = coordinator.recover_history(silent_site="site-c")
    assert "are not recovered" in problem and problem.endswith("site-c")
    coordinator.settle_messages()
    assert_recovered(coordinator, documents)


@pytest.mark.parametrize("was_refused", [True, False])
def test_request_that_was_open_at_the_backup_ends_as_it_did_before(coordinator, was_refused):
    site = coordinator.sites["site-b"]
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    with coordinator.roll_back_on_exit():
        for is_paused in (was_refused, False):
            site.submit(site_commands.UpdatePolicy(DATASET, is_paused=is_paused))
            coordinator.settle_messages()
        publish_documents(coordinator, PROBE_QUERIES[1:2])  # The sites forget the first attempt.
        document, accounts = coordinator.read_document(release_id), coordinator.get_site_accounts()
    assert (document is None) == was_refused and not coordinator.machine.state.requests
    assert coordinator.read_document(release_id) == document
    assert coordinator.get_site_accounts() == accounts


def test_release_that_one_site_has_not_committed_stays_unpublished(coordinator):
    prepare = create_prepare(1 << 50, PROBE_QUERIES[:1])
    for name, site in coordinator.sites.items():
        site.send_calls(prepare)
        if name != "site-c":
            site.send_calls(Commit(DATASET, prepare.attempt))
    assert coordinator.recover_history() == []
    assert coordinator.machine.get_release(prepare.release_id) is None


def test_site_resends_values_only_for_the_release_that_it_committed():
    site, small_roster = HonestSite("site-a"), fixtures.create_roster(["site-a"], version=2)
    site.submit(site_commands.PinRoster(DATASET, small_roster))
    committed = create_prepare(1, PROBE_QUERIES[:1])
    # The first has the same charged draw under another seal. The second is only reserved.
    others = [
        create_prepare(2, PROBE_QUERIES[:1], small_roster),
        create_prepare(3, PROBE_QUERIES[1:2]),
    ]
    site.send_calls(committed, *others)
    site.send_calls(Commit(DATASET, 1))

    def is_sealed(prepare, release_id):
        statistic_ids = tuple(map(get_statistic_id, prepare.definitions))
        release = recovery.CommittedRelease(release_id, prepare.network_snapshot, statistic_ids)
        site.receive(
            messages.RecoveryQuery(None, b"", messages.encode(recovery.SealReleases((release,))))
        )
        [(_, payload)] = site.flush()
        body = messages.decode_site_message(payload).body
        return bool(msgspec.msgpack.decode(body, type=recovery.SealedReleases).sealed)

    release_ids = [prepare.release_id for prepare in (committed, *others)]
    assert [is_sealed(committed, item) for item in release_ids] == [True, False, False]
    assert not any(is_sealed(other, item) for other in others for item in release_ids)


def test_lost_dataset_keeps_the_site_that_a_standing_approval_dropped(coordinator):
    command = commands.ProposeRoster(SECOND_DATASET, SITE_NAMES[:2])
    with coordinator.roll_back_on_exit():
        create_second_dataset(coordinator)
        for site in coordinator.sites.values():
            site.submit(site_commands.UpdatePolicy(SECOND_DATASET, max_dropped_sites=1))
        coordinator.apply_command(command)
        network_id = coordinator.machine.state.datasets[SECOND_DATASET].network_snapshot_id
        documents = publish_documents(coordinator, PROBE_QUERIES[:1], SECOND_DATASET)
    assert_recovered(coordinator, documents)
    assert coordinator.machine.registry.list_missing_sites(network_id) == ["site-c"]
    coordinator.apply_command(command)
    coordinator.publish_snapshot("site-a", "s1", dataset=SECOND_DATASET)
    new_id = coordinator.machine.state.datasets[SECOND_DATASET].network_snapshot_id
    for item in (network_id, new_id):
        assert coordinator.machine.registry.list_missing_sites(item) == ["site-c"]


def test_late_recovery_keeps_the_newest_earlier_release(coordinator):
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        documents = publish_documents(coordinator, PROBE_QUERIES[:1])
    dropped_site = coordinator.sites.pop("site-c")
    finish_repair(coordinator)
    coordinator.change_roster(*SITE_NAMES[:2])
    coordinator.application.driver.publisher.get_time_ms = lambda: 1  # Time 0 saves no origin.
    [expected_id] = publish_documents(coordinator, PROBE_QUERIES[:1])
    coordinator.sites[dropped_site.name] = dropped_site
    assert_recovered(coordinator, documents)
    machine = coordinator.machine
    command = fixtures.create_admit_command(fixtures.ADMINISTRATOR, PROBE_QUERIES[:1])
    request = machine.admission.create_request(command, coordinator.dataset.network_snapshot_id)
    assert find_earlier_release(machine.archive, request)[0] == expected_id
