"""After `arm` has gained a value, the sites on older snapshots keep their draws."""

import json
import random
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.coordinator.api.endpoints import releases
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission import command_checks
from stickystats.coordinator.state.admission import requests as admission
from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.protocol.document import expand_document
from stickystats.protocol.messages import Commit
from stickystats.protocol.schema_transfer import get_schema_digest
from stickystats.query.errors import TooLarge
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.site.commit.votes import requests, restrictions
from stickystats.site.commit.votes.checks import MAX_INLINE_CHECKS_PER_FLUSH
from stickystats.site.state.commands import RestoreCharges, RestoredCharge, RestoreReleases
from stickystats.steward.reconciliation import compare_ledgers
from tests.coordinator.state.registry.test_schemas import create_schema, extend_schema
from tests.simulation import direct, fixtures
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import build_admit_command
from tests.support.repair import assert_recovered, finish_repair
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_checks import defer_checks, finish_checks
from tests.support.site_rollback import DirectStewardClient, restore_site, roll_back_site, save_site

NOT_A = "arm <> 'a'"


@pytest.fixture
def lineage():
    return fixtures.FORM_VERSION_2_LINEAGES[DATASET]


@pytest.fixture
def coordinator(monkeypatch, lineage):
    """Every site has a snapshot with the values "a" and "b", and no rows."""
    monkeypatch.setitem(fixtures.LINEAGES, DATASET, lineage)
    monkeypatch.setattr(direct, "ROSTER", fixtures.create_roster(direct.SITE_NAMES))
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
        for omits_definitions in (False, True):
            client = DirectStewardClient(coordinator, site, None)
            with compare_ledgers(client, omits_definitions) as comparison:
                assert not comparison.sum_differences("coordinator", "open", "site")
                assert comparison.agreed_count == expected_count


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


@pytest.mark.parametrize("seed", range(8))
def test_refusals_refund_a_shared_draw_once(coordinator, seed):
    generator = random.Random(seed)
    publish_values(coordinator, "abc", "site-a")
    coordinator.approve_offers()
    for index in range(8):
        filters = generator.sample([NOT_A, "arm = 'b'", "arm <> 'b'", "smoker"], 2)
        assert coordinator.submit(build_command(coordinator, *filters)).refusal is None
        if generator.random() < 0.2:
            name, version = generator.choice([("site-a", 3), ("site-b", 2), ("site-b", 3)])
            command = fixtures.create_publish_command(name, f"n{index}", False, DATASET, version)
            coordinator.sites[name].submit(command)
        coordinator.settle_messages("site-c")
    coordinator.publish_snapshot("site-c", "next", retire_previous=True)
    assert not coordinator.machine.state.requests
    assert_draw_counts(coordinator, 0, 0, 0)


def test_rotation_to_another_older_schema_makes_a_command_stale(coordinator):
    extend_schema(coordinator, create_schema("abc"))
    coordinator.approve_offers()
    publish_values(coordinator, "abcd", "site-a")
    command = build_command(coordinator, NOT_A)
    coordinator.publish_snapshot("site-b", "abc")
    assert coordinator.submit(command).refusal.code == STALE_SCHEMA
    request_counts(coordinator, NOT_A, "arm IN ('b', 'c')")
    assert_draw_counts(coordinator, 2, 1, 1)


def test_rotation_makes_the_repeat_of_a_saved_release_stale(coordinator):
    publish_values(coordinator, "abc", "site-a")
    request_counts(coordinator, NOT_A)
    coordinator.apply_command(command := build_command(coordinator, NOT_A))
    coordinator.publish_snapshot("site-a", "next")
    assert coordinator.submit(command).refusal.code == STALE_SCHEMA
    request_counts(coordinator, NOT_A)
    assert_draw_counts(coordinator, 2, 1, 1)


def test_repeat_of_a_saved_release_hashes_no_definition(coordinator, monkeypatch):
    publish_values(coordinator, "abc", "site-a")
    release_id = coordinator.apply_command(build_command(coordinator, NOT_A)).release_id
    command, parsed = build_command(coordinator, NOT_A), Mock(get_release_id=lambda _: release_id)
    for module in (command_checks, admission):
        monkeypatch.setattr(module, "get_statistic_id", Mock(side_effect=AssertionError))
    find_saved_release = releases.ReleaseHandlers._find_saved_release
    assert find_saved_release(Mock(_backend=coordinator), command, parsed) == release_id


@pytest.mark.parametrize("lineage", [fixtures.LINEAGE], ids=["original"])
class TestOriginalLineage:
    def test_draw_has_the_identity_of_version_0_5_0(self, coordinator, lineage):
        publish_values(coordinator, "abc", "site-a")
        coordinator.apply_command(command := build_command(coordinator, NOT_A))
        draw_id = get_draw_id(lineage, "ab", get_statistic_id(command.definitions[0]))
        ledger = coordinator.sites["site-b"].application.machine.ledger
        assert list(dict(ledger.scan_draws())) == [draw_id]

    def test_site_refuses_a_restriction(self, coordinator):
        publish_values(coordinator, "abc", "site-a")
        ids = tuple(map(get_statistic_id, build_command(coordinator, "arm = 'b'").definitions))
        restricted_ids = {get_schema_digest(create_schema("ab")): ids}
        command = replace(build_command(coordinator, NOT_A), restricted_ids=restricted_ids)
        release = coordinator.machine.get_release(coordinator.apply_command(command).release_id)
        assert "accepts no restriction" in release.refusal.detail

    def test_extension_draws_a_negated_filter_exactly_once_more(self, coordinator):
        """A documented limit: a lineage from before 0.6.0 keeps its draw identities."""
        request_counts(coordinator, NOT_A)
        publish_values(coordinator, "abc", "site-a")
        for _ in range(2):
            request_counts(coordinator, NOT_A)
            assert_draw_counts(coordinator, 2, 2, 2)


def test_site_postpones_the_check_of_a_repeat_until_a_later_poll(coordinator, monkeypatch):
    publish_values(coordinator, "abc", "site-a")
    backup = save_site(site := coordinator.sites["site-b"])
    with coordinator.roll_back_on_exit():
        command = build_command(coordinator, NOT_A, "arm <> 'b'")
        release_id = coordinator.apply_command(command).release_id
        coordinator.settle_messages()
        document = coordinator.read_document(release_id)
        assert document is not None
        roll_back_site(site, backup)
        restore_site(coordinator, site)
        monkeypatch.setattr(restrictions, "MAX_INLINE_STEPS", 0)
        checks = site.application.checks
        checks.start_job = Mock(side_effect=lambda job: checks.finish_job(job, job.check(False)))
    assert_recovered(coordinator, {release_id: document})
    checks.start_job.assert_called_once()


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


def test_repair_copies_restricted_charges_without_a_document(coordinator):
    publish_values(coordinator, "abc", "site-a")
    with coordinator.roll_back_on_exit(silent_site="site-c"):
        request_counts(coordinator, NOT_A, "arm = 'b'")
        request_counts(coordinator, "smoker")
    for silent_site in ("site-c", "site-a"):
        finish_repair(coordinator, silent_site)
    assert_draw_counts(coordinator, 3, 2, 2)


@pytest.mark.parametrize("sites", [("site-a", "site-b"), ("site-b", "site-c")])
def test_attempt_keeps_its_restrictions_through_a_drop(coordinator, sites):
    request_counts(coordinator, NOT_A)
    publish_values(coordinator, "abc", "site-a")
    [dropped_site] = coordinator.sites.keys() - sites
    coordinator.apply_command(commands.ProposeRoster(DATASET, sites))
    with coordinator.withhold_calls(Commit, dropped_site):
        coordinator.apply_command(build_command(coordinator, NOT_A))
    for name in sites:
        for approval in coordinator.list_approvals(name):
            coordinator.sites[name].submit(approval.create_command(None))
    coordinator.settle_messages(dropped_site)
    assert coordinator.machine.state.catalogue_size == 2
    coordinator.settle_messages()
    assert_draw_counts(coordinator, 2, 1, 1)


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


def create_costly_filter(age):
    return " OR ".join(
        f"arm {operator} 'a' AND age > {age + offset} AND (age < {age + offset + 5} OR {flag})"
        for offset, operator, flag in [(0, "=", "smoker"), (2, "<>", "NOT smoker")]
    )


def test_count_does_not_wait_for_costly_checks(coordinator):
    publish_values(coordinator, "abc", "site-a")
    jobs = defer_checks(coordinator)
    costly_ids = [
        coordinator.apply_command(build_command(coordinator, create_costly_filter(age))).release_id
        for age in range(20)
    ]
    request_counts(coordinator, NOT_A)
    assert list(coordinator.machine.state.requests) == costly_ids
    assert len(jobs) == 2 * len(costly_ids)
    finish_checks(coordinator, jobs)
    assert_draw_counts(coordinator, 21, 21, 21)


def test_large_batch_leaves_its_further_checks_to_workers(coordinator):
    publish_values(coordinator, "abc", "site-a")
    jobs, release_count = defer_checks(coordinator), MAX_INLINE_CHECKS_PER_FLUSH + 20
    for age in range(release_count):
        coordinator.submit(build_command(coordinator, f"{NOT_A} AND age = {age}"))
    coordinator.settle_messages()
    assert 0 < len(jobs) <= 2 * 20
    request_counts(coordinator, NOT_A)
    finish_checks(coordinator, jobs)
    assert_draw_counts(coordinator, *[release_count + 1] * 3)


def test_request_is_not_validated_again_while_its_check_runs(coordinator, monkeypatch):
    publish_values(coordinator, "abc", "site-a")
    jobs = defer_checks(coordinator)
    coordinator.apply_command(build_command(coordinator, create_costly_filter(0)))
    with monkeypatch.context() as patch:
        patch.setattr(requests.RequestValidator, "create_entry", Mock(side_effect=AssertionError))
        finish_checks(coordinator, [])
    runner, job = jobs.pop()
    runner.cancel_job(job)
    finish_checks(coordinator, jobs)
    assert len(jobs) == 1  # The cancelled job has started again.
    finish_checks(coordinator, jobs)
    assert_draw_counts(coordinator, 1, 1, 1)


def test_result_of_a_check_does_not_apply_to_other_restricted_ids(coordinator):
    publish_values(coordinator, "abc", "site-a")
    jobs, command = defer_checks(coordinator), build_command(coordinator, create_costly_filter(0))
    other_ids = build_command(coordinator, NOT_A).restricted_ids
    release_id = coordinator.apply_command(replace(command, restricted_ids=other_ids)).release_id
    finish_checks(coordinator, jobs)
    assert "does not match" in coordinator.machine.get_release(release_id).refusal.detail
    coordinator.apply_command(command)
    while jobs:
        finish_checks(coordinator, jobs)
    assert_draw_counts(coordinator, 1, 1, 1)


@pytest.mark.parametrize("is_costly", [False, True])
def test_bounded_jobs_of_a_margin_finish_unless_it_is_costly(coordinator, is_costly):
    publish_values(coordinator, "abc", "site-a")
    filters = map(create_costly_filter, range(50)) if is_costly else [NOT_A]
    statistics = [{"kind": "count", "margin": 200, "where": where} for where in filters]
    body, job_options = {"dataset": DATASET, "statistics": statistics}, []
    command = build_admit_command(coordinator, body, on_job=job_options.append)
    canonicalize_body, restrict_definitions = (item["bounded_job"] for item in job_options)
    if is_costly:
        for job in (canonicalize_body, restrict_definitions):
            with pytest.raises(TooLarge):
                job()
    else:
        assert canonicalize_body().definitions == command.definitions
        assert restrict_definitions() == command.restricted_ids
