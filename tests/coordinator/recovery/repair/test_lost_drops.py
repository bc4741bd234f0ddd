"""A release that a lost drop closed, and its retry, each keep one document and one charge."""

import pytest

from stickystats.coordinator.state.commands import CancelRelease
from stickystats.protocol.messages import Commit
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, PROBE_QUERIES, create_admit_command
from tests.support.repair import (
    assert_recovered,
    commit_without_document,
    finish_repair,
    get_quota_charges,
    publish_documents,
)
from tests.support.rollbacks import RestorableCoordinator

FIRST = PROBE_QUERIES[0]  # It costs epsilon 0.1.
LAST_SITE = SITE_NAMES[2]
REQUEST = create_admit_command(ADMINISTRATOR, [FIRST], idempotency_key="key")


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


@pytest.fixture(scope="module")
def first_documents():
    return publish_documents(RestorableCoordinator(), [FIRST])


def commit_request(coordinator, silent_site=None):
    """Return the id of a release that its sites have committed, and that has no document."""
    sites = coordinator.sites
    coordinator.sites = {name: site for name, site in sites.items() if name != silent_site}
    release_id = commit_without_document(coordinator, lambda: coordinator.request_release(FIRST))
    coordinator.sites = sites
    return release_id


def publish_retry(coordinator, silent_site):
    release_id = coordinator.admit_request(FIRST).release_id
    coordinator.settle_messages(silent_site)
    document = coordinator.read_document(release_id)
    assert document
    return {release_id: document}


def assert_charged_once(coordinator, documents):
    assert_recovered(coordinator, documents)
    coordinator.assert_charged_everywhere("0.1")
    assert get_quota_charges(coordinator, ADMINISTRATOR) == ["0.1"]
    assert coordinator.count_documents() == len(documents)


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("saved_step_count", range(3))
def test_repair_recovers_the_release_and_its_retry(
    coordinator, first_documents, saved_step_count, is_restore
):
    disks = [coordinator.copy_disks()]
    commit_request(coordinator)
    disks.append(coordinator.copy_disks())
    coordinator.drop_site(LAST_SITE)
    disks.append(coordinator.copy_disks())
    documents = first_documents | publish_retry(coordinator, LAST_SITE)
    for _ in range(2):
        coordinator.boot_from_disks(disks[saved_step_count], is_restore)
        assert_charged_once(coordinator, documents)
        coordinator.change_roster(*SITE_NAMES[:2])
        assert_charged_once(coordinator, documents)


def test_repair_recovers_the_releases_of_two_drops(coordinator, first_documents):
    with coordinator.roll_back_on_exit():
        commit_request(coordinator)
        coordinator.drop_site(LAST_SITE)
        second_id = commit_request(coordinator, LAST_SITE)
        coordinator.drop_site(SITE_NAMES[1])
        documents = first_documents | publish_retry(coordinator, SITE_NAMES[1])
        assert coordinator.get_unpublished_refusal(second_id) == "roster_changed"
    finish_repair(coordinator)
    documents[second_id] = coordinator.read_document(second_id)
    assert documents[second_id]
    assert_charged_once(coordinator, documents)


def test_pending_request_keeps_its_key_and_cannot_be_cancelled(coordinator, first_documents):
    release_id = commit_without_document(
        coordinator, lambda: coordinator.submit(REQUEST).release_id
    )
    with coordinator.roll_back_on_exit():
        coordinator.drop_site(LAST_SITE)
        documents = first_documents | publish_retry(coordinator, LAST_SITE)
    finish_repair(coordinator)
    coordinator.change_roster(*SITE_NAMES[:2])
    refusal = coordinator.submit(CancelRelease(ADMINISTRATOR, release_id)).refusal
    assert refusal.code == "already_decided"
    assert coordinator.apply_command(REQUEST).release_id == release_id
    assert_charged_once(coordinator, documents)


def test_retry_that_one_site_committed_is_recovered(coordinator, first_documents):
    with coordinator.roll_back_on_exit():
        commit_request(coordinator)
        coordinator.drop_site(LAST_SITE)
        with coordinator.withhold_calls(Commit, SITE_NAMES[1]):
            retry_id = coordinator.request_release(FIRST)
    finish_repair(coordinator)
    document = coordinator.read_document(retry_id)
    assert document
    assert_charged_once(coordinator, first_documents | {retry_id: document})


def test_second_rollback_keeps_a_document_from_before_the_drop(coordinator, first_documents):
    release_id = commit_request(coordinator)
    disks = coordinator.copy_disks()
    coordinator.restart()
    finish_repair(coordinator)
    assert coordinator.read_document(release_id) == first_documents[release_id]
    coordinator.boot_from_disks(disks, True, LAST_SITE, is_cold_start=False)
    finish_repair(coordinator, LAST_SITE)
    coordinator.drop_site(LAST_SITE)
    documents = first_documents | publish_retry(coordinator, LAST_SITE)
    coordinator.boot_from_disks(disks, is_restore=True)
    assert_charged_once(coordinator, documents)
