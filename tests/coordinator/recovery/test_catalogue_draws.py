"""A comparison of ledgers finds the same differences with and without definitions."""

from unittest.mock import Mock

import pytest

from stickystats.coordinator.commit import catalogue_draws
from stickystats.steward.reconciliation import compare_ledgers
from tests.simulation.fixtures import PROBE_QUERIES
from tests.support.repair import publish_documents
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import DirectStewardClient, roll_back_site, run_network, save_site


@pytest.fixture
def coordinator(monkeypatch):
    monkeypatch.setattr(catalogue_draws, "MAX_PAGE_ENTRIES", 2)
    return RestorableCoordinator()


def list_differences(coordinator, site, omits_definitions):
    client = DirectStewardClient(coordinator, coordinator.sites[site], None)
    with compare_ledgers(client, omits_definitions) as comparison:
        draws = comparison.iterate_differences("coordinator", "open", "site")
        return comparison.agreed_count, [draw._replace(definition=b"") for draw in draws]


def test_lost_draws_are_listed_across_pages_snapshots_and_rosters(coordinator):
    publish_documents(coordinator, PROBE_QUERIES[:2])
    coordinator.publish_snapshot("site-a", "s1")
    publish_documents(coordinator, PROBE_QUERIES[:1])
    coordinator.change_roster("site-a", "site-b")
    backup = save_site(coordinator.sites["site-a"])
    publish_documents(coordinator, PROBE_QUERIES[1:4])
    roll_back_site(coordinator.sites["site-a"], backup)
    run_network(coordinator)
    for site, expected_counts in {"site-a": (3, 3), "site-b": (4, 0), "site-c": (2, 0)}.items():
        agreed_count, draws = list_differences(coordinator, site, True)
        assert (agreed_count, len(draws)) == expected_counts
        # With definitions, it counts no agreement before the site's `catalogue_cursor`.
        assert draws == list_differences(coordinator, site, False)[1]


def test_sites_share_one_read_of_the_catalogue(coordinator, monkeypatch):
    publish_documents(coordinator, PROBE_QUERIES[:5])
    get_entry = Mock(wraps=coordinator.machine.archive.get_catalogue_entry)
    monkeypatch.setattr(coordinator.machine.archive, "get_catalogue_entry", get_entry)
    for site in coordinator.sites:
        assert list_differences(coordinator, site, True) == (5, [])
    assert get_entry.call_count == 5
