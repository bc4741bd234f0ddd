"""Repeats after a drop under standing approvals, with a rollback or an outdated lookup."""

import json

import pytest

from stickystats.coordinator.recovery.repair.networks import NetworkFinder
from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.protocol.document import expand_document
from stickystats.protocol.messages import Commit
from stickystats.site.state.commands import UpdatePolicy
from tests.coordinator.recovery.repair.test_margins import (
    BODY,
    patch_table_evaluation,  # noqa: F401
    repeat_pinned_request,
)
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import build_admit_command
from tests.support.repair import assert_recovered, finish_repair, request_repair
from tests.support.rollbacks import RestorableCoordinator


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator("rho")
    for site in coordinator.sites.values():
        site.submit(UpdatePolicy(DATASET, max_dropped_sites=1, pooled_max_colluding=0))
    coordinator.settle_messages()
    return coordinator


def activate_roster(coordinator, site_count):
    coordinator.apply_command(ProposeRoster(DATASET, tuple(SITE_NAMES[:site_count])))
    assert coordinator.dataset.proposed_roster_id is None


def request_release(coordinator, body=BODY):
    release_id = coordinator.apply_command(build_admit_command(coordinator, body)).release_id
    assert coordinator.read_document(release_id)
    return release_id


def test_margin_keeps_its_cost_if_the_drop_became_permanent(coordinator):
    with coordinator.roll_back_on_exit():
        activate_roster(coordinator, 2)
        expected_id = request_release(coordinator)
        network_id = coordinator.dataset.network_snapshot_id
        coordinator.approve_offers(*SITE_NAMES[:2])
        assert not coordinator.dataset.missing_sites
    expected_accounts = coordinator.get_site_accounts()
    activate_roster(coordinator, 2)
    assert repeat_pinned_request(coordinator, network_id) == expected_id
    assert coordinator.get_site_accounts() == expected_accounts


def test_pooled_release_of_a_lost_returning_roster_is_not_charged_again(coordinator):
    body = BODY | {"output": "pooled"}
    with coordinator.roll_back_on_exit():
        activate_roster(coordinator, 2)
        activate_roster(coordinator, 3)
        expected_id = request_release(coordinator, body)
    expected_accounts = coordinator.get_site_accounts()
    assert request_release(coordinator, body) == expected_id
    assert coordinator.get_site_accounts() == expected_accounts
    request_release(coordinator)


def test_lookup_before_a_rotation_does_not_answer_with_the_earlier_snapshot(coordinator):
    expected_id = request_release(coordinator)
    activate_roster(coordinator, 2)
    activate_roster(coordinator, 3)
    command = build_admit_command(coordinator, BODY)
    assert coordinator.apply_command(command).release_id == expected_id
    coordinator.publish_snapshot(SITE_NAMES[0], "s1")
    assert coordinator.submit(command).refusal.code == STALE_SCHEMA


def test_release_that_a_drop_closed_is_charged_once_after_a_lost_return(coordinator):
    """The returned site has forgotten the attempt when the coordinator is rolled back."""
    with coordinator.withhold_calls(Commit, "site-b"):
        release_id = coordinator.apply_command(build_admit_command(coordinator, BODY)).release_id
        coordinator.submit(ProposeRoster(DATASET, tuple(SITE_NAMES[:2])))
        coordinator.settle_messages("site-c")
    assert coordinator.get_unpublished_refusal(release_id) == "roster_changed"
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        activate_roster(coordinator, 3)
        request_release(coordinator, BODY | {"statistics": [{"kind": "count", "rho": "0.1"}]})
        document = coordinator.read_document(release_id)
        assert document
    finish_repair(coordinator, "site-c")
    assert_recovered(coordinator, {release_id: document})


def test_pin_from_before_a_rotation_and_a_drop_moves_to_the_returning_roster(coordinator):
    pinned_id = coordinator.dataset.network_snapshot_id
    coordinator.publish_snapshot(SITE_NAMES[0], "s1")
    activate_roster(coordinator, 2)
    activate_roster(coordinator, 3)
    body = BODY | {"snapshot": pinned_id.hex(), "output": "pooled"}
    assert coordinator.submit(build_admit_command(coordinator, body)).refusal.code == STALE_SCHEMA
    document = json.loads(
        expand_document(coordinator.read_document(request_release(coordinator, body)))
    )
    assert document["roster"] == coordinator.dataset.roster_id.hex()
    assert [site["snapshot"] for site in document["sites"]] == ["s0"] * 3


@pytest.fixture
def lost_pin(coordinator):
    """A network snapshot with a release, whose drop and return a rollback has lost."""
    with coordinator.roll_back_on_exit():
        activate_roster(coordinator, 2)
        activate_roster(coordinator, 3)
        request_release(coordinator)
        network_id = coordinator.dataset.network_snapshot_id
    return network_id.hex()


@pytest.fixture
def pooled_outcome(coordinator, lost_pin):
    body = BODY | {"snapshot": lost_pin, "output": "pooled"}
    return coordinator.submit(build_admit_command(coordinator, body))


def test_pooled_pin_does_not_move_to_an_older_roster(coordinator, lost_pin, pooled_outcome):
    """A site that was rolled back too can hide a release on the pin, which would be drawn again."""
    assert pooled_outcome.refusal.code == "snapshot_retired"
    statistics = [{"kind": "count", "rho": "0.01"}]
    request_release(coordinator, BODY | {"snapshot": lost_pin, "statistics": statistics})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repair activates no roster")
def test_pooled_pin_of_a_lost_roster_is_answered(pooled_outcome):
    assert pooled_outcome.refusal is None


def test_release_returns_if_only_the_archive_has_its_network_snapshot(coordinator, monkeypatch):
    """As restored sites and those of version 0.1.0, these list no network snapshot."""
    monkeypatch.setattr(NetworkFinder, "list_networks", lambda *_: iter(()))
    with coordinator.roll_back_on_exit():
        release_id = request_release(coordinator)
        expected_document = coordinator.read_document(release_id)
        coordinator.publish_snapshot(SITE_NAMES[0], "s1")
    assert coordinator.read_document(release_id) == expected_document


def test_proposal_in_the_backup_does_not_hide_a_lost_drop(coordinator):
    coordinator.submit(ProposeRoster(DATASET, ("site-a", "site-c")))
    with coordinator.roll_back_on_exit():
        activate_roster(coordinator, 2)
    finish_repair(coordinator)
    gate = coordinator.machine.admission.gate
    assert not gate.is_open(DATASET)
    assert any("--drop site-c" in notice for notice in request_repair(coordinator).notices)
    activate_roster(coordinator, 2)
    assert gate.is_open(DATASET)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sites pin the first roster again")
def test_pooled_draw_of_a_lost_returning_roster_is_shared(coordinator):
    body, other = BODY | {"output": "pooled"}, BODY["statistics"][0] | {"where": "age > 1"}
    with coordinator.roll_back_on_exit():
        activate_roster(coordinator, 2)
        activate_roster(coordinator, 3)
        request_release(coordinator, body | {"statistics": [*body["statistics"], other]})
    expected_accounts = coordinator.get_site_accounts()
    request_release(coordinator, body)
    assert coordinator.get_site_accounts() == expected_accounts


def test_only_proposal_in_the_backup_becomes_active(coordinator):
    coordinator.submit(ProposeRoster(DATASET, tuple(SITE_NAMES[:2])))
    with coordinator.roll_back_on_exit():
        coordinator.settle_messages()
        expected_id = coordinator.dataset.roster_id
    finish_repair(coordinator)
    assert coordinator.dataset.roster_id == expected_id
    assert coordinator.machine.admission.gate.is_open(DATASET)
