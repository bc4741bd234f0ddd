import json
from unittest.mock import Mock

import numpy as np
import pytest

from stickystats.coordinator.commit.scheduling import followers
from stickystats.protocol.document import assemble_document, expand_document
from stickystats.protocol.document_verification import verify_document
from tests.simulation import direct, fixtures
from tests.simulation.direct import ROSTER, HonestCoordinator
from tests.support.strategies import canonicalize_statistic

AXES = [{"column": "age", "edges": list(range(121))}, {"column": "smoker"}]
AXES.append({"cases": ["age < 10", "age < 20", "age < 30", "age < 40"]})
CELL_COUNT = 1200


@pytest.fixture
def reply_widths(monkeypatch):
    """The bits per value of each reply that reached assembly."""
    widths = []

    def record_width(job):
        widths.append(8 * (len(job.signed_values) // len(ROSTER.members) - 64) // CELL_COUNT)
        return assemble_document(job)

    monkeypatch.setattr(direct, "assemble_document", record_width)
    return widths


@pytest.fixture
def publish_histogram(monkeypatch):
    def publish(coordinator, rows_per_cell, minimum_age=1):
        true_values = [0] + [rows_per_cell] * (CELL_COUNT - 1)
        fields = {"kind": "histogram", "where": f"age >= {minimum_age}", "by": AXES, "epsilon": 1}
        statistic = canonicalize_statistic(fields, fixtures.SCHEMA)
        query = fixtures.create_query(minimum_age, "1")._replace(
            statistic=statistic,
            definition=fixtures.encode_statistic(statistic),
            evaluate=lambda rows: true_values,
        )
        monkeypatch.setitem(fixtures._QUERIES_BY_STATISTIC, statistic, query)
        command = fixtures.create_admit_command(fixtures.ADMINISTRATOR, [query])
        release_id = coordinator.submit(command).release_id
        for _ in range(8):
            coordinator.exchange_messages(1000)
        machine = coordinator.application.machine
        document = expand_document(machine.archive.get_document(machine.get_release(release_id)))
        verify_document(document, ROSTER)
        for site in json.loads(document)["statistics"][0]["sites"].values():
            assert np.abs(np.array(site["values"]) - true_values).max() < 40

    return publish


def test_sizes_of_replies_and_log_entries_do_not_depend_on_values(reply_widths, publish_histogram):
    entry_sizes = set()
    for rows_per_cell in (0, 25_000):
        publish_histogram(coordinator := HonestCoordinator(), rows_per_cell)
        entry_sizes |= {max(map(len, site.log)) for site in coordinator.sites.values()}
    assert reply_widths == [16, 16]
    assert len(entry_sizes) == 1 and max(entry_sizes) < 4 * CELL_COUNT


def test_large_cohort_is_sent_again_unpacked_and_later_ones_fit(reply_widths, publish_histogram):
    coordinator = HonestCoordinator()
    for minimum_age in (1, 2):
        publish_histogram(coordinator, 10**9 // CELL_COUNT, minimum_age)
    assert reply_widths == [16, 64, 21]


@pytest.mark.parametrize(
    ("max_values", "max_active_count", "is_delegated"),
    [(CELL_COUNT - 1, 1, False), (CELL_COUNT, 1, True), (CELL_COUNT - 1, 0, True)],
)
def test_leader_collects_large_replies_unless_it_is_busy(
    monkeypatch, publish_histogram, max_values, max_active_count, is_delegated
):
    monkeypatch.setattr(followers, "MAX_BATCH_VALUES", max_values)
    monkeypatch.setattr(followers, "MAX_UNDELEGATED_ACTIVE_COUNT", max_active_count)
    coordinator = HonestCoordinator()
    select_collectors = coordinator.application.driver._select_collectors = Mock(return_value=())
    publish_histogram(coordinator, 5)
    assert select_collectors.called == is_delegated
