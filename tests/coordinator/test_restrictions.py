"""After `arm` has gained a value, the sites on older snapshots keep their draws."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.protocol.document import expand_document
from stickystats.query.identity import get_statistic_id
from stickystats.site.commit import requests
from stickystats.site.state.commands import RestoreCharges, RestoredCharge, RestoreReleases
from stickystats.steward.reconciliation import compare_ledgers
from tests.coordinator.test_recovery import assert_recovered
from tests.coordinator.test_schemas import create_schema, extend_schema
from tests.coordinator.test_successive_restores import report_charges
from tests.simulation import fixtures
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import build_admit_command
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import DirectStewardClient, restore_site, roll_back_site, save_site

NOT_A = "arm <> 'a'"


@pytest.fixture
def coordinator(monkeypatch):
    """Every site has a snapshot with the values "a" and "b", and no rows."""
    monkeypatch.setattr(
        fixtures.Table,
        "evaluate",
        lambda self, statistics: [np.zeros(item.value_count, np.int64) for item in statistics],
    )
    coordinator = RestorableCoordinator()
    publish_values(coordinator, "ab", *coordinator.sites)
    return coordinator


def publish_values(coordinator, values, *sites):
    extend_schema(coordinator, create_schema(values))
    coordinator.approve_offers(*sites)
    for site in sites:
        coordinator.publish_snapshot(site, values)


def build_command(coordinator, *filters):
    statistics = [{"kind": "count", "epsilon": "0.001", "where": where} for where in filters]
    return build_admit_command(coordinator, {"dataset": DATASET, "statistics": statistics})


def request_counts(coordinator, *filters):
    """Return the sites' results for the first of `filters`."""
    release_id = coordinator.apply_command(build_command(coordinator, *filters)).release_id
    document = json.loads(expand_document(coordinator.read_document(release_id)))
    return list(document["statistics"][0]["sites"].values())


def assert_draw_counts(coordinator, *expected_counts):
    assert coordinator.get_coordinator_accounts() == coordinator.get_site_accounts()
    for site, expected_count in zip(coordinator.sites.values(), expected_counts, strict=True):
        assert site.get_account() == (f"{expected_count / 1000:g}", "0")
        with compare_ledgers(DirectStewardClient(coordinator, site, None)) as comparison:
            assert not comparison.sum_differences("coordinator", "open", "site")


@pytest.mark.parametrize("where", [NOT_A, "arm IN ('a', 'b') AND age < 50"])
def test_only_a_site_with_a_new_snapshot_draws_again(coordinator, where):
    first = request_counts(coordinator, where)
    publish_values(coordinator, "abc", "site-a")
    second = request_counts(coordinator, where)
    assert second[1:] == first[1:]
    assert_draw_counts(coordinator, 2, 1, 1)
    publish_values(coordinator, "abcd", "site-b")
    assert request_counts(coordinator, where)[::2] == second[::2]
    assert_draw_counts(coordinator, 2, 2, 1)


def test_pending_requests_reserve_a_shared_draw_once(coordinator):
    publish_values(coordinator, "abc", "site-a")
    for filters in ([NOT_A], ["arm = 'b'"], [NOT_A, "arm = 'b'"], [NOT_A, "smoker"]):
        assert coordinator.submit(build_command(coordinator, *filters)).refusal is None
    reserved = [account.reserved for account in coordinator.dataset.accounts.values()]
    assert 2 * reserved[0] == 3 * reserved[1] == 3 * reserved[2]
    coordinator.restart()
    for site in coordinator.sites.values():
        roll_back_site(site, save_site(site))
    coordinator.settle_messages()
    assert_draw_counts(coordinator, 3, 2, 2)


def test_estimate_knows_that_restricted_draws_are_charged(coordinator):
    publish_values(coordinator, "abc", "site-a")
    request_counts(coordinator, NOT_A)
    command, admission = build_command(coordinator, NOT_A, "smoker"), coordinator.machine.admission
    request = admission.create_request(command, coordinator.dataset.network_snapshot_id)
    assert admission.ledger.list_uncharged_ids(request) == list(request.costs)[1:]


def publish_unrestricted_count(coordinator):
    """As version 0.5.0 did."""
    coordinator.apply_command(replace(build_command(coordinator, NOT_A), restricted_ids={}))


def test_unrestricted_draw_keeps_its_identity(coordinator):
    publish_values(coordinator, "abc", "site-a")
    publish_unrestricted_count(coordinator)
    expected = request_counts(coordinator, NOT_A)
    assert request_counts(coordinator, NOT_A, "arm <> 'b'") == expected
    assert_draw_counts(coordinator, 2, 2, 2)


def test_site_refuses_to_replace_an_unrestricted_draw_that_the_coordinator_lost(coordinator):
    publish_values(coordinator, "abc", "site-a")
    with coordinator.roll_back_on_exit():
        publish_unrestricted_count(coordinator)
        expected = request_counts(coordinator, NOT_A)
    release_id = coordinator.apply_command(build_command(coordinator, NOT_A)).release_id
    assert "reconcile --repair" in coordinator.machine.get_release(release_id).refusal.detail
    assert coordinator.recover_history() == []
    assert request_counts(coordinator, NOT_A) == expected
    assert_draw_counts(coordinator, 1, 1, 1)


@pytest.mark.parametrize("is_site_restored", [False, True])
def test_lost_release_is_recovered_with_its_restrictions(coordinator, is_site_restored):
    publish_values(coordinator, "abc", "site-a")
    backup = save_site(site := coordinator.sites["site-b"])
    with coordinator.roll_back_on_exit():
        release_id = coordinator.apply_command(build_command(coordinator, NOT_A)).release_id
        documents = {release_id: coordinator.read_document(release_id)}
        if is_site_restored:
            roll_back_site(site, backup)
            restore_site(coordinator, site)
            assert_draw_counts(coordinator, 1, 1, 1)
    assert_recovered(coordinator, documents)
    request_counts(coordinator, "arm = 'b'")
    assert_draw_counts(coordinator, 2, 1, 1)


def test_sites_report_restricted_charges(coordinator):
    publish_values(coordinator, "abc", "site-a")
    with coordinator.roll_back_on_exit():
        request_counts(coordinator, NOT_A, "arm = 'b'")
        request_counts(coordinator, "smoker")
    for site in coordinator.sites.values():
        report_charges(coordinator, site)
    assert_draw_counts(coordinator, 3, 2, 2)


@pytest.mark.parametrize(
    ("sites", "expected"), [(("site-a", "site-b"), (2, 1, 1)), (("site-b", "site-c"), (1, 1, 1))]
)
def test_attempt_keeps_its_restrictions_through_a_drop(coordinator, sites, expected):
    request_counts(coordinator, NOT_A)
    publish_values(coordinator, "abc", "site-a")
    [dropped_site] = coordinator.sites.keys() - sites
    coordinator.apply_command(commands.ProposeRoster(DATASET, sites))
    coordinator.submit(build_command(coordinator, NOT_A))
    coordinator.settle_messages(dropped_site)
    for name in sites:
        for approval in coordinator.list_approvals(name):
            coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(dropped_site)
    assert coordinator.machine.state.catalogue_size == 2
    coordinator.settle_messages()
    assert_draw_counts(coordinator, *expected)


def test_site_refuses_the_id_of_another_statistic(coordinator):
    publish_values(coordinator, "abc", "site-a")
    other_ids = build_command(coordinator, "arm <> 'b'").restricted_ids
    command = replace(build_command(coordinator, NOT_A), restricted_ids=other_ids)
    release = coordinator.machine.get_release(coordinator.apply_command(command).release_id)
    assert "a restriction does not match" in release.refusal.detail
    assert_draw_counts(coordinator, 0, 0, 0)


def test_false_restricted_id_in_a_restore_makes_no_draw_cheaper(coordinator):
    command = build_command(coordinator, NOT_A)
    ids = (get_statistic_id(command.definitions[0]),)
    charges = RestoreCharges(DATASET, "ab", (RestoredCharge(b"", "0.000001"),), restricted_ids=ids)
    coordinator.sites["site-b"].submit(RestoreReleases((charges,)))
    release = coordinator.machine.get_release(coordinator.apply_command(command).release_id)
    assert "a restore recorded the cost" in release.refusal.detail


def test_site_spreads_costly_checks_over_several_calls(coordinator, monkeypatch):
    publish_values(coordinator, "abc", "site-a")
    monkeypatch.setattr(requests, "RESTRICTION_STEPS_PER_INTERVAL", 1)
    times_ms, create_entry = [], requests.RequestValidator.create_entry

    def create_later_entry(self, dataset, call, request, time_ms):
        times_ms.append(len(times_ms) * requests.RESTRICTION_INTERVAL_MS)
        return create_entry(self, dataset, call, request, times_ms[-1])

    monkeypatch.setattr(requests.RequestValidator, "create_entry", create_later_entry)
    coordinator.apply_command(build_command(coordinator, NOT_A, "arm <> 'b'"))
    coordinator.settle_messages()
    assert len(times_ms) == 1 + 2 + 2
    assert_draw_counts(coordinator, 2, 2, 2)
