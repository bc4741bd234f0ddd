"""Schemas, releases, dates and quotas after a site and the coordinator were both rolled back."""

from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from stickystats.coordinator.recovery.documents import DocumentCollector
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.archive import Archive
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import ReleaseOrigin
from stickystats.site.state import commands as site_commands
from stickystats.site.state.model import MILLISECONDS_PER_DAY
from stickystats.site.state.steward.policy_update import update_policy
from tests.coordinator.state.registry.test_schemas import (
    create_schema,
    extend_schema,
    get_current_schema,
)
from tests.simulation.direct import SITE_NAMES
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_admit_command
from tests.simulation.test_pooled import set_max_colluding
from tests.site.test_site_restore import list_audit_records, list_problems, lose_rows
from tests.support.repair import (
    admit_count,
    assert_recovered,
    create_pooled_coordinator,
    finish_repair,
    publish_documents,
    request_repair,
)
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import restore_site, roll_back_site, save_site

FIRST, SECOND = PROBE_QUERIES[:2]  # Each costs epsilon 0.1.
CREATE_ANALYST = commands.CreateAnalyst("ada", bytes(32), quota={DATASET: "0.1"})


@pytest.fixture
def coordinator():
    return RestorableCoordinator()


@pytest.fixture
def site(coordinator):
    return coordinator.sites["site-a"]


@pytest.mark.parametrize("is_dataset_lost", [False, True])
def test_site_restore_approves_a_reordered_schema(coordinator, site, is_dataset_lost):
    extend_schema(coordinator, create_schema("a"))
    with coordinator.roll_back_on_exit(silent_site=site.name):
        extend_schema(coordinator, create_schema("ab"))
        coordinator.approve_offers(site.name)
    extend_schema(coordinator, create_schema("acb"))
    assert coordinator.recover_history() == []
    backup = save_site(site)
    coordinator.approve_offers(site.name)
    expected = site.dataset.schemas
    roll_back_site(site, backup)
    if is_dataset_lost:
        site.application.machine.state.datasets.clear()
    restore_site(coordinator, site)
    assert site.dataset.schemas == expected and len(expected) == 4


@pytest.mark.parametrize("restore_count", [1, 2])
def test_restored_snapshot_is_bound_to_its_schema_by_digest(coordinator, site, restore_count):
    backup = save_site(site)
    with coordinator.roll_back_on_exit(silent_site="site-c"):  # The repair waits for that site.
        extend_schema(coordinator, create_schema("abc"))
        coordinator.approve_offers(site.name)
        coordinator.publish_snapshot(site.name, "s1")
    for _ in range(restore_count):
        roll_back_site(site, backup)
        restore_site(coordinator, site)
    extend_schema(coordinator, create_schema("ab"))
    coordinator.approve_offers(site.name)
    assert get_current_schema(coordinator) is None
    assert f"lost the schema of {DATASET} s1" in list_problems(site)
    extend_schema(coordinator, create_schema("abc"))
    coordinator.approve_offers(site.name)
    assert get_current_schema(coordinator) == create_schema("abc")
    assert "lost the schema" not in list_problems(site)


@contextmanager
def lose_values_and_documents(coordinator, *sites):
    """Yield the documents once `sites` are restored. Exit rolls the coordinator back."""
    backups = list(map(save_site, sites))
    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, [FIRST, SECOND])
        for site, backup in zip(sites, backups, strict=True):
            roll_back_site(site, backup)
            restore_site(coordinator, site)
        yield documents


@pytest.mark.parametrize("restored_count", [1, 3])
def test_restored_sites_compute_the_draws_of_lost_releases(coordinator, restored_count):
    sites = list(coordinator.sites.values())
    with lose_values_and_documents(coordinator, *sites[:restored_count]) as documents:
        for site in sites[restored_count:]:
            site.submit(site_commands.UpdatePolicy(DATASET, is_paused=True))
    assert_recovered(coordinator, documents)
    assert len(list_audit_records(sites[0], "repeat_release")) == len(documents)


def test_restored_site_computes_the_draws_of_a_lost_roster(coordinator, site):
    backup = save_site(site)
    with coordinator.roll_back_on_exit():
        coordinator.change_roster("site-a", "site-b")
        documents = publish_documents(coordinator, [FIRST])
        coordinator.change_roster(*SITE_NAMES)
        roll_back_site(site, backup)
        restore_site(coordinator, site)
    coordinator.recover_history("site-b")
    assert {item: coordinator.read_document(item) for item in documents} == documents


def test_restored_site_computes_the_draws_of_an_earlier_roster(coordinator, site):
    backup = save_site(site)
    with coordinator.roll_back_on_exit():
        documents = publish_documents(coordinator, [FIRST])
        roll_back_site(site, backup)
        restore_site(coordinator, site)
        coordinator.change_roster("site-a", "site-b")
    assert_recovered(coordinator, documents)


@pytest.mark.parametrize("cause", ["policy", "rows", "no vote"])
def test_values_of_a_restored_release_leave_only_after_a_yes_vote(coordinator, site, cause):
    with pytest.MonkeyPatch.context() as monkeypatch:
        with lose_values_and_documents(coordinator, site) as documents:
            publications = lose_rows(site) if cause == "rows" else []
            if cause == "no vote":
                coordinator.apply_command(create_admit_command(ADMINISTRATOR, [FIRST, SECOND]))
                monkeypatch.setattr(DocumentCollector, "_repeat_releases", lambda *_: ())
            site.submit(site_commands.UpdatePolicy(DATASET, is_paused=cause == "policy"))
        [problem] = coordinator.recover_history("site-b")
    assert problem.startswith("2 releases are not recovered: site-a has lost its values")
    assert coordinator.dataset.is_open
    publications.append("s0")
    site.submit(site_commands.UpdatePolicy(DATASET, is_paused=False))
    assert coordinator.recover_history() == []
    assert_recovered(coordinator, documents)


def test_recovery_takes_a_missing_analyst_from_another_site(coordinator, site, monkeypatch):
    coordinator.apply_command(CREATE_ANALYST)
    backup = save_site(site)
    with coordinator.roll_back_on_exit(), monkeypatch.context() as patch:
        release_id = coordinator.apply_command(create_admit_command("ada", [FIRST])).release_id
        # Versions up to 0.5.0 recorded no origin.
        patch.setattr(Archive, "get_origin", lambda *_: ReleaseOrigin(release_id))
        roll_back_site(site, backup)
        restore_site(coordinator, site)
    assert coordinator.recover_history(site.name) == []
    account = coordinator.machine.state.analysts["ada"].accounts.get(DATASET)
    assert account is not None and format_amount(account.charged) == "0.1"


def test_steward_can_allow_the_pooled_release_of_an_unpinned_roster():
    coordinator = create_pooled_coordinator()
    site, roster_id = coordinator.sites["site-a"], coordinator.dataset.roster_id
    backup = save_site(site)
    with coordinator.roll_back_on_exit():
        release_id = admit_count(coordinator, "pooled")
        coordinator.settle_messages()
        document = coordinator.read_document(release_id)
        assert document
        roll_back_site(site, backup)
        restore_site(coordinator, site)
        coordinator.change_roster("site-a", "site-b")
        set_max_colluding(site, 0)
    [problem] = coordinator.recover_history("site-b")
    assert "site-a has lost its values" in problem
    command = site_commands.UpdatePolicy(DATASET, pooled_max_colluding=0, allows_older_roster=True)
    with pytest.raises(ValueError, match="never approved"):
        unknown_command = replace(command, confirmed_roster_id=bytes(32))
        update_policy(site.dataset, unknown_command, site.application.machine.get_roster)
    site.submit(replace(command, confirmed_roster_id=roster_id))
    assert coordinator.recover_history("site-b") == []
    assert coordinator.read_document(release_id) == document


@pytest.mark.parametrize("source", ["clock behind", "document", "charges first"])
def test_restored_charge_has_the_date_of_the_sites_own_clock(coordinator, site, source):
    backup = save_site(site)
    # Every other clock reads day 0.
    site.application._responder._get_time_ms = lambda: 40 * MILLISECONDS_PER_DAY
    command = replace(create_admit_command(ADMINISTRATOR, [FIRST]), purpose="study 7")
    if source == "clock behind":
        coordinator.apply_command(command)
    else:
        silent_site = "site-c" if source == "charges first" else None
        with coordinator.roll_back_on_exit(silent_site=silent_site):
            coordinator.apply_command(command)
        finish_repair(coordinator, silent_site)
        finish_repair(coordinator)
    roll_back_site(site, backup)
    site.application._get_time_ms = lambda: 80 * MILLISECONDS_PER_DAY
    restore_site(coordinator, site)
    assert list(site.dataset.spending_by_day) == [40]
    [record] = list_audit_records(site, "release")
    assert (record["analyst"], record["purpose"]) == (ADMINISTRATOR, "study 7")


@pytest.mark.parametrize("is_site_restored_first", [False, True])
def test_release_whose_values_and_rows_are_gone_is_no_permanent_problem(
    coordinator, is_site_restored_first
):
    site = coordinator.sites["site-a"]
    if is_site_restored_first:
        with lose_values_and_documents(coordinator, site):
            coordinator.publish_snapshot("site-a", "next", retire_previous=True)
    else:
        backup = save_site(site)
        with coordinator.roll_back_on_exit():
            publish_documents(coordinator, PROBE_QUERIES[:1])
            roll_back_site(site, backup)
        coordinator.publish_snapshot("site-a", "next", retire_previous=True)
    finish_repair(coordinator)
    request_repair(coordinator)
    assert request_repair(coordinator).problems == ()
