"""When a repair runs, and how much of the sites' history it reads."""

import pytest

from stickystats.coordinator.recovery.repair.scheduler import MAX_PENDING_REQUESTS
from stickystats.protocol.messages import Commit
from stickystats.site.commit.recovery import HistoryReader
from stickystats.site.state import audit
from tests.simulation.fixtures import PROBE_QUERIES
from tests.support.repair import assert_recovered, finish_repair, publish_documents, request_repair
from tests.support.rollbacks import RestorableCoordinator


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


@pytest.fixture
def listed_ids(monkeypatch):
    """The release id of every event that a site has listed."""
    release_ids, list_commits = [], HistoryReader._list_commits

    def record_page(reader, query):
        page = list_commits(reader, query)
        release_ids.extend(event.release_id for event in page.events)
        return page

    monkeypatch.setattr(HistoryReader, "_list_commits", record_page)
    return release_ids


@pytest.mark.parametrize("site", ["site-a", ""])
def test_every_concurrent_request_gets_its_report(coordinator, site):
    poll_request, count = coordinator.application.repairs.poll_request, MAX_PENDING_REQUESTS + 1
    for _ in range(10):
        reports = [poll_request(site, index, coordinator.now_ms) for index in range(count)]
        coordinator.exchange_messages(100)
    assert reports == [((), ())] * count


def test_document_is_recovered_although_its_sites_first_connect_in_turn(coordinator):
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        documents = publish_documents(coordinator, PROBE_QUERIES[:1])
    for silent_site in ("site-c", "site-a"):
        finish_repair(coordinator, silent_site)
        coordinator.restart()
    assert coordinator.dataset.is_open and not any(map(coordinator.read_document, documents))
    assert_recovered(coordinator, documents)


def test_second_rollback_before_a_site_has_connected_loses_nothing(coordinator, monkeypatch):
    monkeypatch.setattr(audit, "ATTEMPT_INDEX_STEP", 0)
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        documents = publish_documents(coordinator, PROBE_QUERIES[:2])
    dropped_site = coordinator.sites.pop("site-c")
    finish_repair(coordinator)
    coordinator.change_roster("site-a", "site-b")
    with coordinator.roll_back_on_exit():
        documents |= publish_documents(coordinator, PROBE_QUERIES[2:4])
        coordinator.sites["site-c"] = dropped_site
    assert_recovered(coordinator, documents)


def test_repair_of_an_epoch_skips_the_history_before_the_backup(
    coordinator, listed_ids, monkeypatch
):
    monkeypatch.setattr(audit, "ATTEMPT_INDEX_STEP", 0)
    publish_documents(coordinator, PROBE_QUERIES[:3])
    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, PROBE_QUERIES[3:5])
    assert set(listed_ids) == documents.keys()
    assert_recovered(coordinator, documents)


def test_absent_site_causes_no_further_run(coordinator, listed_ids):
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        publish_documents(coordinator, PROBE_QUERIES[:1])
    for _ in range(3):
        finish_repair(coordinator, "site-c")
    assert len(listed_ids) == 4  # A vote and a commit at each of two sites.


def test_repair_leaves_a_release_in_progress_to_the_commit(coordinator):
    with coordinator.withhold_calls(Commit, "site-c"):
        release_id = coordinator.request_release(PROBE_QUERIES[0])
        assert request_repair(coordinator) == ((), ())
        assert coordinator.machine.state.catalogue_size == 0
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)
