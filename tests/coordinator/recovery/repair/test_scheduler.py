"""When a repair runs, and how much of the sites' history it reads."""

import pytest

from stickystats.coordinator.recovery.documents import ASSEMBLY_FAILURE, MAX_ASSEMBLY_COUNT
from stickystats.coordinator.recovery.repair import commits
from stickystats.coordinator.recovery.repair.scheduler import MAX_PENDING_REQUESTS
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import Commit
from stickystats.protocol.repair_messages import RepairReport
from stickystats.protocol.signed_values import InvalidReply
from stickystats.site.commit.repair_queries import HistoryReader
from tests.simulation import direct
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
    assert reports == [RepairReport((), ())] * count


def test_document_is_recovered_although_its_sites_first_connect_in_turn(coordinator):
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        documents = publish_documents(coordinator, PROBE_QUERIES[:1])
    for silent_site in ("site-c", "site-a"):
        finish_repair(coordinator, silent_site)
        coordinator.restart()
    assert coordinator.dataset.is_open and not any(map(coordinator.read_document, documents))
    assert_recovered(coordinator, documents)


def test_second_rollback_before_a_site_has_connected_loses_nothing(coordinator):
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        documents = publish_documents(coordinator, PROBE_QUERIES[:2])
    dropped_site = coordinator.sites.pop("site-c")
    finish_repair(coordinator)
    coordinator.change_roster("site-a", "site-b")
    with coordinator.roll_back_on_exit():
        documents |= publish_documents(coordinator, PROBE_QUERIES[2:4])
        coordinator.sites["site-c"] = dropped_site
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
        assert request_repair(coordinator) == RepairReport((), ())
        assert coordinator.machine.state.catalogue_size == 0
    finish_repair(coordinator)
    assert coordinator.read_document(release_id)


@pytest.mark.parametrize("is_restore", [False, True])
def test_restore_of_a_newer_backup_after_an_older_one_loses_no_release(coordinator, is_restore):
    older_disks = coordinator.copy_disks()
    for _ in range(10):  # Each election skips attempt numbers, which no site hears of.
        coordinator.term += 1
        coordinator.restart()
        coordinator.settle_messages()
    newer_disks = coordinator.copy_disks()
    coordinator.boot_from_disks(older_disks, is_restore)
    finish_repair(coordinator)
    documents = publish_documents(coordinator, PROBE_QUERIES[:1])
    coordinator.term += 1
    coordinator.restart()
    coordinator.settle_messages()
    documents |= publish_documents(coordinator, PROBE_QUERIES[1:2])
    coordinator.boot_from_disks(newer_disks, is_restore)
    assert_recovered(coordinator, documents)


def test_repair_waits_for_a_connected_site_whose_status_is_late(coordinator):
    for silent_site in ["site-b"] * 5:
        coordinator.exchange_messages(1000, silent_site)
    for silent_site in ["site-b"] * 15 + [None] * 5:
        report = coordinator.application.repairs.poll_request("", 1, coordinator.now_ms)
        coordinator.exchange_messages(1000, silent_site)
    assert report.problems == ()


def test_one_failed_assembly_loses_no_document(coordinator, monkeypatch):
    def fail_once(job):
        monkeypatch.undo()
        raise InvalidReply.__new__(InvalidReply)

    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, PROBE_QUERIES[:1])
        monkeypatch.setattr(direct, "open_batch", fail_once)
    assert_recovered(coordinator, documents)


def test_failed_assemblies_are_repeated_with_a_growing_delay(coordinator, monkeypatch):
    jobs = []

    def fail_assembly(job):
        jobs.append(job)
        raise InvalidReply.__new__(InvalidReply)

    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, PROBE_QUERIES[:1])
        monkeypatch.setattr(direct, "open_batch", fail_assembly)
    finish_repair(coordinator)  # With the boot, 53 s: runs after delays of 1, 2, 4, 8 and 16 s.
    assert len(jobs) == 6 * MAX_ASSEMBLY_COUNT
    assert coordinator.dataset.is_open
    assert ASSEMBLY_FAILURE in "".join(coordinator.application.repairs.list_problems())
    monkeypatch.undo()
    assert_recovered(coordinator, documents)
    assert not coordinator.application.repairs.list_problems()


def test_history_beyond_the_memory_limit_takes_several_runs(coordinator, monkeypatch):
    monkeypatch.setattr(commits, "MAX_LOST_EVENTS", 3)
    monkeypatch.setattr(recovery, "MAX_PAGE_EVENTS", 1)
    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, PROBE_QUERIES[:5])
    assert not coordinator.dataset.is_open
    assert_recovered(coordinator, documents)
