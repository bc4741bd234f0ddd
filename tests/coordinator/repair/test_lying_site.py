"""A site's false report changes only that site's own account."""

import pytest
from msgspec.structs import replace

from stickystats.protocol.messages import Decision
from stickystats.site.commit.recovery import HistoryReader
from stickystats.site.state.commands import PinRoster
from tests.simulation import fixtures
from tests.simulation.attempt_calls import Commit
from tests.simulation.direct import ROSTER, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES
from tests.support.repair import (
    create_analysts,
    finish_repair,
    get_quota_charges,
    request_as,
    request_repair,
)
from tests.support.rollbacks import RestorableCoordinator

FIRST, SECOND = PROBE_QUERIES[:2]
LYING_SITE = "site-a"


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    create_analysts(coordinator, "1", "ada", "ben")
    return coordinator


@pytest.mark.parametrize("is_alone", [False, True])
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_invented_commit_gets_no_document_and_costs_no_quota(coordinator, is_alone, is_rolled_back):
    site, disks = coordinator.sites[LYING_SITE], coordinator.copy_disks()
    roster = fixtures.create_roster([LYING_SITE], version=2) if is_alone else ROSTER
    site.submit(PinRoster(DATASET, roster))
    prepare = replace(create_prepare(1 << 50, [FIRST], roster), analyst="ada")
    site.send_calls(prepare)
    site.send_calls(Commit(DATASET, prepare.attempt))
    if is_rolled_back:
        coordinator.boot_from_disks(disks, is_restore=True)
    assert len(request_repair(coordinator).problems) == is_alone
    assert coordinator.machine.get_release(prepare.release_id) is None
    assert coordinator.machine.archive.get_roster(coordinator.dataset.roster_id) == ROSTER
    assert coordinator.dataset.accounts[LYING_SITE].charged == site.dataset.charged > 0
    assert get_quota_charges(coordinator, "ada") == ["0"]


@pytest.mark.parametrize(
    "changes",
    [
        {"decision": Decision("ben")},
        {"decision": None, "analyst": "ben"},
        {"analyst": "ben"},
        {"attempt": 1},
        {"definitions": (SECOND.definition,)},
        {"definitions": (b"invalid",)},
        {"definitions": ()},
        {"restricted_ids": (bytes(32),) * 2},
        {"snapshot": "other"},
        {"dataset": "other"},
        {"sequence": -1},
    ],
)
def test_changed_record_affects_no_other_account(coordinator, monkeypatch, changes):
    read_commits = HistoryReader._read_commits

    def read_changed_commits(reader, query):
        is_lying = reader._machine.name == LYING_SITE
        return [
            replace(item, **changes) if is_lying else item for item in read_commits(reader, query)
        ]

    monkeypatch.setattr(HistoryReader, "_read_commits", read_changed_commits)
    with coordinator.roll_back_on_exit():
        release_id = request_as(coordinator, "ada", FIRST)
        document, accounts = coordinator.read_document(release_id), coordinator.dataset.accounts
    finish_repair(coordinator)
    assert coordinator.read_document(release_id) in (None, document)
    assert get_quota_charges(coordinator, "ada", "ben") == ["0.1", "0"]
    for name in ("site-b", "site-c"):
        assert coordinator.dataset.accounts[name] == accounts[name]
        assert coordinator.machine.state.is_site_recovered(name)
