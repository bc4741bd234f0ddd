"""A statistic of the next protocol version, for which a count stands in."""

import pytest
from msgspec.structs import replace

from stickystats import versions
from stickystats.coordinator.state.archive import Saved
from tests.simulation.direct import HonestCoordinator
from tests.simulation.fixtures import ADMINISTRATOR, PROBE_QUERIES, create_admit_command

OLD_VERSION, NEW_VERSION = versions.MAX_PROTOCOL_VERSION, versions.MAX_PROTOCOL_VERSION + 1


@pytest.fixture
def coordinator(monkeypatch):
    monkeypatch.setitem(versions._VERSIONS_BY_KIND, "count", NEW_VERSION)
    return HonestCoordinator()


def set_versions(coordinator, groups, version=NEW_VERSION):
    for group in groups:
        group.protocol_version = version
    coordinator.exchange_messages(2000)


def admit_count(coordinator, index=0):
    command = create_admit_command(ADMINISTRATOR, [PROBE_QUERIES[index]])
    return coordinator.submit(replace(command, protocol_version=NEW_VERSION))


def finish_release(coordinator, release_id):
    for _ in range(5):
        coordinator.exchange_messages(1000)
    return coordinator.application.machine.get_release(release_id)


def get_accounts(coordinator):
    return {site.get_account() for site in coordinator.sites.values()}


def test_refusal_names_the_groups_that_must_upgrade(coordinator):
    set_versions(coordinator, [coordinator.sites["site-b"]])
    refusal = admit_count(coordinator).refusal
    assert (refusal.code, refusal.sites) == ("site_policy", ("site-a", "site-c"))
    set_versions(coordinator, coordinator.sites.values())
    refusal = admit_count(coordinator).refusal
    assert refusal.detail.endswith(": coordinator must upgrade") and refusal.sites == ()
    assert get_accounts(coordinator) == {("0", "0")}


def test_saved_release_outlives_a_decrease_of_a_site_version(coordinator):
    set_versions(coordinator, [coordinator, *coordinator.sites.values()])
    release_id = admit_count(coordinator).release_id
    assert isinstance(finish_release(coordinator, release_id), Saved)
    set_versions(coordinator, [coordinator.sites["site-c"]], OLD_VERSION)
    assert admit_count(coordinator).release_id == release_id
    assert admit_count(coordinator, 1).refusal.sites == ("site-c",)


def test_site_checks_its_own_version(coordinator):
    set_versions(coordinator, [coordinator, *coordinator.sites.values()])
    coordinator.sites["site-c"].protocol_version = OLD_VERSION
    refusal = finish_release(coordinator, admit_count(coordinator).release_id).refusal
    assert refusal.sites == ("site-c",) and "must upgrade every replica" in refusal.detail
    assert get_accounts(coordinator) == {("0", "0")}
