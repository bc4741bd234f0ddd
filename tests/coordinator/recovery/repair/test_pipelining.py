"""A repair overlaps its round trips, and logs in the same order as a sequential one."""

import pytest

from stickystats.coordinator.recovery import documents as collector
from stickystats.coordinator.recovery.repair import commits
from stickystats.coordinator.recovery.repair.run import RepairRun
from stickystats.coordinator.recovery.repair.tasks import run_pipeline
from stickystats.protocol import repair_messages as recovery
from stickystats.site.commit.repair_queries import HistoryReader
from tests.simulation.fixtures import PROBE_QUERIES
from tests.support.repair import assert_recovered, publish_documents
from tests.support.rollbacks import RestorableCoordinator


def test_pipeline_bounds_its_concurrency_and_finishes_in_order():
    prepared, finished, active_counts = [], [], []

    def prepare_item(item):
        active_counts.append(len(active_counts) + 1 - len(finished))
        for _ in range(10 - item):
            yield
        prepared.append(item)

    def finish_item(item):
        assert item in prepared
        yield
        finished.append(item)

    step_count = len(list(run_pipeline(range(6), prepare_item, finish_item, 3)))
    assert finished == list(range(6)) != prepared
    assert max(active_counts) == 3
    assert step_count < sum(10 - item for item in range(6)) / 2


def test_batches_are_sealed_concurrently_and_keep_their_order(monkeypatch):
    monkeypatch.setattr(collector, "WINDOW_RELEASE_COUNT", 3)
    monkeypatch.setattr(collector, "MAX_BATCH_BYTES", 1)
    open_types, observed_types, query_sites = [], [], RepairRun.query_sites

    def record_query(run, queries, answer_type):
        open_types.append(answer_type)
        observed_types.append(open_types.copy())
        answers = yield from query_sites(run, queries, answer_type)
        open_types.remove(answer_type)
        return answers

    monkeypatch.setattr(RepairRun, "query_sites", record_query)
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, PROBE_QUERIES[:5])
    assert_recovered(coordinator, documents)
    assert max(types.count(recovery.SealedReleases) for types in observed_types) == 3
    numbers = [coordinator.machine.get_release(item).number for item in documents]
    assert numbers == sorted(numbers)


@pytest.mark.parametrize(
    "query_type", [recovery.ListCommits, recovery.ReadCommits, recovery.SealReleases]
)
def test_each_overlapping_query_is_resent(monkeypatch, query_type):
    monkeypatch.setattr(recovery, "MAX_PAGE_EVENTS", 6)
    monkeypatch.setattr(commits, "WINDOW_RELEASE_COUNT", 2)
    monkeypatch.setattr(collector, "MAX_BATCH_BYTES", 1)
    queries, dropped_ids = [], set()
    answer_query, add_answer = HistoryReader.answer_query, RepairRun.add_answer

    def record_query(reader, query):
        queries.append(query)
        return answer_query(reader, query)

    def drop_first_answer(run, site, answer):
        is_selected = site == "site-b" and any(isinstance(it, query_type) for it in queries[-3:])
        if is_selected and answer.query_id not in dropped_ids:
            dropped_ids.add(answer.query_id)
        else:
            add_answer(run, site, answer)

    monkeypatch.setattr(HistoryReader, "answer_query", record_query)
    monkeypatch.setattr(RepairRun, "add_answer", drop_first_answer)
    coordinator = RestorableCoordinator()
    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, PROBE_QUERIES[:5])
    assert_recovered(coordinator, documents)
    assert len(dropped_ids) >= 3
