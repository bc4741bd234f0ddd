"""A repair reads the audit events since the restored state, and the others only if it must."""

from unittest.mock import Mock

import pytest

from stickystats.coordinator.recovery.repair.commits import CommitReader
from stickystats.protocol import repair_messages
from stickystats.site.commit.repair_queries import HistoryReader
from tests.coordinator.recovery.test_dropped_sites import DROPPED_SITE
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, WORKLOAD_QUERIES, create_admit_command
from tests.support.repair import (
    assert_recovered,
    finish_repair,
    request_repair,
)
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


@pytest.fixture
def listed_events(monkeypatch):
    events, answer_query = [], HistoryReader.answer_query

    def record_answer(self, query):
        answer = answer_query(self, query)
        events.extend(answer.events if isinstance(answer, repair_messages.CommitPage) else ())
        return answer

    monkeypatch.setattr(HistoryReader, "answer_query", record_answer)
    return events


def request_query(coordinator, index, silent_site=None):
    command = create_admit_command(ADMINISTRATOR, [WORKLOAD_QUERIES[index]])
    release_id = coordinator.submit(command).release_id
    coordinator.settle_messages(silent_site)
    return release_id


def publish_queries(coordinator, indexes, silent_site=None):
    release_ids = [request_query(coordinator, index, silent_site) for index in indexes]
    documents = {item: coordinator.read_document(item) for item in release_ids}
    assert all(documents.values())
    return documents


@pytest.mark.parametrize("saved_count", [3, 30])
def test_repair_reads_only_what_followed_the_backup(coordinator, listed_events, saved_count):
    documents = publish_queries(coordinator, range(1, saved_count + 1))
    with coordinator.roll_back_on_exit():
        documents |= publish_queries(coordinator, range(31, 34))
    finish_repair(coordinator)
    # A vote and a commit at each site, also for the release of the backup's pending sample.
    assert len(listed_events) == 2 * len(SITE_NAMES) * (3 + 1)
    listed_events.clear()
    assert request_repair(coordinator).problems == ()
    assert len(listed_events) == 2 * len(SITE_NAMES) * (3 + saved_count)
    assert_recovered(coordinator, documents)


def test_open_attempt_holds_the_positions(coordinator):
    publish_queries(coordinator, range(1, 4))
    with pytest.MonkeyPatch.context() as patch:
        publish = coordinator.application.finish_assembly
        held_calls = []
        patch.setattr(
            coordinator.application, "finish_assembly", lambda *call: held_calls.append(call)
        )
        release_id = request_query(coordinator, 10)
    archived_attempt = coordinator.machine.state.requests[release_id].attempt - 1
    publish_queries(coordinator, range(4, 8))
    assert coordinator.machine.state.last_archived_attempt == archived_attempt
    publish(*held_calls[0])
    publish_queries(coordinator, range(8, 10))
    assert coordinator.machine.state.last_archived_attempt > archived_attempt + 4


@pytest.mark.parametrize("has_second_rollback", [False, True])
def test_returning_site_completes_a_release_before_the_others_positions(
    coordinator, has_second_rollback
):
    publish_queries(coordinator, range(1, 4))
    with coordinator.roll_back_on_exit(silent_site=DROPPED_SITE):
        documents = publish_queries(coordinator, [10])
    finish_repair(coordinator, DROPPED_SITE)
    coordinator.drop_site(DROPPED_SITE)
    documents |= publish_queries(coordinator, range(4, 8), DROPPED_SITE)
    if has_second_rollback:
        coordinator.boot_from_disks(coordinator.copy_disks(), is_restore=True)
    assert_recovered(coordinator, documents)


def test_site_without_the_position_lists_its_whole_trail(coordinator, listed_events):
    site = coordinator.sites[SITE_NAMES[0]]
    documents = publish_queries(coordinator, [1])
    backup = save_site(site)
    documents |= publish_queries(coordinator, range(2, 6))
    with coordinator.roll_back_on_exit():
        roll_back_site(site, backup)
        restore_site(coordinator, site)
        documents |= publish_queries(coordinator, [10])
    finish_repair(coordinator)
    assert next(iter(documents)) in {event.release_id for event in listed_events}
    assert_recovered(coordinator, documents)


def test_positions_that_advance_during_a_run_skip_no_more_events(coordinator):
    publish_queries(coordinator, range(1, 4))
    run = Mock(machine=coordinator.machine)
    site = coordinator.machine.state.sites[name := SITE_NAMES[0]]
    reader, position = CommitReader(run, skips_archived_events=True), site.archived_position
    publish_queries(coordinator, range(4, 10))
    assert site.archived_position != position
    assert reader._skipped_positions[name] == position
