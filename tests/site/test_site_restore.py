"""What `site restore` does to snapshots, policy, budget, audit trail and saved releases."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from stickystats.cli.steward.site import app as site_app
from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.coordinator.state.archive import Redirect, Saved, Unpublished
from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.coordinator.state.model import Request
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Policy, ReleaseOrigin, encode
from stickystats.protocol.state_format import encode_state
from stickystats.site.commit.sources.store_copies import list_store_keys
from stickystats.site.server.steward.audit_server import GetAuditHead
from stickystats.site.server.steward.restore_problems import list_restore_problems
from stickystats.site.state import commands
from stickystats.site.state.model import MILLISECONDS_PER_DAY, SiteState
from stickystats.site.state.spending import get_period_spending
from stickystats.site.state.steward.policy_update import merge_policies
from stickystats.steward.audit_check import verify_chain
from stickystats.steward.audit_report import describe_record, merge_events
from tests.simulation.attempt_calls import Abort, Commit
from tests.simulation.direct import SITE_NAMES, HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_publish_command
from tests.simulation.restore import run_handler
from tests.support.site_rollback import (
    DirectStewardClient,
    restore_site,
    roll_back_site,
    run_network,
    save_site,
    submit_refused_command,
)

FIRST, SECOND, THIRD = PROBE_QUERIES[:3]  # Each costs epsilon 0.1.
SITE, OTHER_SITE, LAST_SITE = SITE_NAMES


@pytest.fixture
def coordinator():
    return HonestCoordinator()


@pytest.fixture
def site(coordinator):
    return coordinator.sites[SITE]


def publish_snapshot(site, snapshot, retire_previous=False):
    site.submit(create_publish_command(SITE, snapshot, retire_previous))


def get_outcome(coordinator, release_id):
    while isinstance(release := coordinator.application.machine.get_release(release_id), Redirect):
        release_id = release.release_id
    if isinstance(release, Saved | Request):
        return "saved" if isinstance(release, Saved) else "pending"
    return release.refusal.code


def request_release(coordinator, *queries):
    run_network(coordinator)
    outcome = coordinator.admit_request(*queries)
    run_network(coordinator)
    return outcome.refusal.code if outcome.refusal else get_outcome(coordinator, outcome.release_id)


def list_audit_records(site, kind):
    audit = site.application.machine.audit
    verify_chain(audit.scan(), run_handler(site.application, GetAuditHead()), [])
    return [describe_record(item) for item in merge_events(audit.scan()) if item.kind == kind]


def list_problems(site):
    return "\n".join(list_restore_problems(site.application.machine.state))


def test_restore_binds_the_stores_of_lost_publications(coordinator, site):
    backup = save_site(site)
    publish_snapshot(site, "s1")
    publish_snapshot(site, "s2", retire_previous=True)
    run_network(coordinator)
    state = site.application.machine.state
    views = encode(coordinator.application.machine.state.sites[SITE].datasets)
    assert site.dataset.snapshots["s2"].fingerprint not in views

    roll_back_site(site, backup)
    restore_site(coordinator, site)
    for is_retired in (False, True):
        expected = list_store_keys(state, is_retired)
        assert list_store_keys(site.application.machine.state, is_retired) == expected
    assert site.dataset.erasure_count == 1


def test_restore_rejects_a_fingerprint_that_the_coordinator_changed(coordinator, site):
    backup = save_site(site)
    publish_snapshot(site, "s1")
    run_network(coordinator)
    snapshots = coordinator.application.machine.state.sites[SITE].datasets[DATASET].snapshots
    snapshots["s1"] = replace(snapshots["s1"], encrypted_fingerprint=bytes(32))
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.snapshots["s1"].fingerprint == b""
    assert f"no intact store of {DATASET} s1" in list_problems(site)


@pytest.mark.parametrize("lost_publication", ["s0", "s1", "s2"])
@pytest.mark.parametrize("is_export_deleted", [False, True])
def test_lost_sources_refuse_new_releases(coordinator, site, lost_publication, is_export_deleted):
    publish_snapshot(site, "s1")
    backup = save_site(site)
    publish_snapshot(site, lost_publication)
    run_network(coordinator)
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.current_snapshot == lost_publication
    assert request_release(coordinator, FIRST) == "data_drift"
    assert "publish its current snapshot again" in list_problems(site)
    if is_export_deleted:
        site.submit(commands.UnwatchSources(DATASET, lost_publication))
    else:
        publish_snapshot(site, lost_publication)
    assert request_release(coordinator, FIRST) == "saved"
    assert not list_problems(site)


@pytest.mark.parametrize("later_snapshot", ["s0", "s2"])
@pytest.mark.parametrize("retire_previous", [False, True])
def test_restore_keeps_a_later_publication(coordinator, site, later_snapshot, retire_previous):
    backup = save_site(site)
    publish_snapshot(site, "s1")
    assert request_release(coordinator, FIRST) == "saved"
    roll_back_site(site, backup)
    publish_snapshot(site, later_snapshot, retire_previous)
    sources = site.dataset.sources
    restore_site(coordinator, site)
    assert (site.dataset.current_snapshot, site.dataset.sources) == (later_snapshot, sources)
    assert site.dataset.snapshots["s1"].is_retired == retire_previous
    assert request_release(coordinator, SECOND) == "saved"


def test_change_that_the_coordinator_never_logged_survives_a_rollback(coordinator, site):
    backup = save_site(site)
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    event = site.application.machine.create_event()
    roll_back_site(site, backup)
    site.application.unconfirmed_events = [event]
    site.application.set_leadership(True)
    assert request_release(coordinator, FIRST) == "pending"
    restore_site(coordinator, site)
    assert request_release(coordinator, FIRST) == "site_policy"


def test_site_with_old_disks_asks_after_a_restore_of_the_coordinator(coordinator, site):
    backup = save_site(site)
    site.send_calls(create_prepare(2, [FIRST]))
    site.send_calls(Commit(DATASET, 2))
    roll_back_site(site, backup)
    site.propose(site.application.create_cold_start_command())
    site.flush()
    assert site.send_calls(create_prepare(3, [SECOND])) == []
    coordinator.application.machine.state.rollback_id = b"restored"
    assert request_release(coordinator, SECOND) == "site_policy"


def test_concealed_rollback_resets_the_budget():
    """A stated limit: the site has the state and the inputs of a run without the first release."""
    site = HonestSite(SITE, total="0.1")
    backup = save_site(site)
    site.send_calls(create_prepare(1, [FIRST]))
    site.send_calls(Commit(DATASET, 1))
    roll_back_site(site, backup)
    [vote] = site.send_calls(create_prepare(2, [SECOND]))
    assert vote.refusal is None


def test_restore_never_leaves_a_retired_snapshot_current(coordinator, site):
    backup = save_site(site)
    publish_snapshot(site, "s1")
    assert request_release(coordinator, FIRST) == "saved"
    roll_back_site(site, backup)
    site.submit(replace(create_publish_command(SITE, "s2"), snapshot="s1"))
    restore_site(coordinator, site)
    assert site.dataset.snapshots["s1"].is_retired
    assert site.dataset.current_snapshot is None
    assert "publish a new snapshot id" in list_problems(site)
    publish_snapshot(site, "s2")
    assert request_release(coordinator, SECOND) == "saved"


def test_restore_audits_the_merged_policy(coordinator, site):
    backup = save_site(site)
    site.submit(commands.UpdatePolicy(DATASET, blocked_analysts=("eve",), statistic_cap="2"))
    assert request_release(coordinator, FIRST) == "saved"
    roll_back_site(site, backup)
    site.submit(commands.UpdatePolicy(DATASET, forbidden_columns=("smoker",), statistic_cap="1"))
    restore_site(coordinator, site)
    expected = Policy(statistic_cap="1", forbidden_columns=("smoker",), blocked_analysts=("eve",))
    assert site.dataset.policy == replace(expected, requires_source=False)
    assert "smoker; blocked analysts: eve" in list_audit_records(site, "set_policy")[-1]["detail"]


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [(("9", 7), ("10", 30), ("9", 30)), (("0", 7), (None, 30), ("0", 7))],
)
def test_merged_period_cap_is_as_strict_as_both(first, second, expected):
    policies = [Policy(period_cap=cap, period_days=days) for cap, days in (first, second)]
    for merged in (merge_policies(*policies), merge_policies(*reversed(policies))):
        assert (merged.period_cap, merged.period_days) == expected


@pytest.mark.parametrize(("is_total_forged", "expected_total"), [(False, "5"), (True, "0.1")])
def test_total_rises_only_to_one_that_the_steward_set(
    coordinator, site, is_total_forged, expected_total
):
    site.submit(commands.SetBudget(DATASET, "epsilon", "0.1"))
    backup = save_site(site)
    site.submit(commands.SetBudget(DATASET, "epsilon", "5"))
    assert request_release(coordinator, FIRST, SECOND) == "saved"
    if is_total_forged:
        views = coordinator.application.machine.state.sites[SITE].datasets
        views[DATASET] = replace(views[DATASET], total="6")
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.get_budget()["total"] == expected_total
    assert request_release(coordinator, THIRD) == (
        "budget_exceeded" if is_total_forged else "saved"
    )


def test_restored_releases_keep_their_dates_and_audit_records(coordinator, site):
    backup, publisher = save_site(site), coordinator.application.driver.publisher
    for day, queries in ((1, [FIRST]), (40, [SECOND]), (41, [FIRST, SECOND])):
        publisher.get_time_ms = lambda day=day: day * MILLISECONDS_PER_DAY
        assert request_release(coordinator, *queries) == "saved"
    release_ids = [record["release"] for record in list_audit_records(site, "release")]
    roll_back_site(site, backup)
    site.application._get_time_ms = lambda: 50 * MILLISECONDS_PER_DAY
    assert "add 3 releases to the audit trail" in restore_site(coordinator, site)

    assert format_amount(get_period_spending(site.dataset, 50)) == "0.1"
    assert get_period_spending(site.dataset, 70) == 0
    records = list_audit_records(site, "release")
    assert [record["release"] for record in records] == release_ids
    assert [(record["time"][:10], record["analyst"], record["cost"]) for record in records] == [
        ("1970-01-02", ADMINISTRATOR, "0.1"),
        ("1970-02-10", ADMINISTRATOR, "0.1"),
        ("1970-02-11", ADMINISTRATOR, "0"),
    ]
    assert restore_site(coordinator, site) == []


def test_position_from_an_earlier_term_does_not_stop_a_restored_site(coordinator, site):
    backup = save_site(site)
    assert request_release(coordinator, FIRST) == "saved"
    coordinator.admit_request(SECOND)
    coordinator.exchange_messages(1000, silent_site=OTHER_SITE)
    unlogged_position = coordinator.application.get_link(SITE).position
    roll_back_site(site, backup)
    coordinator.restart()
    restore_site(coordinator, site)
    coordinator.application.set_leadership(False)
    coordinator.application.get_link(SITE).position = unlogged_position
    coordinator.application.set_leadership(True)
    assert coordinator.application.get_link(SITE).position != unlogged_position
    assert request_release(coordinator, THIRD) == "saved"


def lose_rows(site):
    """Return a list. While it is empty, every scan finds no store."""
    application, publications = site.application, []
    finish_job = application.finish_job
    application.finish_job = lambda job, values: finish_job(
        job, values if publications else "store_lost"
    )
    return publications


def vote_and_roll_back(coordinator, site):
    """Roll back `site` after its yes vote, to a policy and a total that refuse the release."""
    site.submit(commands.SetBudget(DATASET, "epsilon", "0"))
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    backup = save_site(site)
    site.submit(commands.SetBudget(DATASET, "epsilon", "5"))
    site.submit(commands.UpdatePolicy(DATASET, is_paused=False))
    run_network(coordinator)
    release_id = coordinator.admit_request(FIRST).release_id
    coordinator.exchange_messages(1000, silent_site=OTHER_SITE)
    assert site.get_account() == ("0", "0.1")
    roll_back_site(site, backup)
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))  # So that the restore keeps it.
    return release_id


@pytest.mark.parametrize("order", ["commit first", "failover"])
def test_saved_release_waits_for_the_rows_of_a_restored_site(coordinator, site, order):
    release_id = vote_and_roll_back(coordinator, site)
    publications = lose_rows(site)
    run_network(coordinator, silent_site=SITE)
    assert coordinator.sites[OTHER_SITE].get_account() == ("0.1", "0")
    if order == "failover":
        coordinator.restart()
    restore_site(coordinator, site, silent_site=OTHER_SITE)
    run_network(coordinator)
    assert get_outcome(coordinator, release_id) == "pending"

    publications.append("s0")
    run_network(coordinator)
    assert get_outcome(coordinator, release_id) == "saved"
    assert {item.get_account() for item in coordinator.sites.values()} == {("0.1", "0")}
    assert site.dataset.get_budget()["total"] == "5"


def test_restore_charges_nothing_for_an_undecided_attempt(coordinator, site):
    release_id = vote_and_roll_back(coordinator, site)
    restore_site(coordinator, site, silent_site=OTHER_SITE)
    assert site.get_account() == ("0", "0")
    run_network(coordinator)
    assert get_outcome(coordinator, release_id) == "site_policy"
    assert {item.get_account() for item in coordinator.sites.values()} == {("0", "0")}
    site.submit(commands.UpdatePolicy(DATASET, is_paused=False))
    assert request_release(coordinator, FIRST) == "saved"


def test_lost_yes_vote_overrides_a_no_that_a_delayed_prepare_got(coordinator, site):
    release_id = vote_and_roll_back(coordinator, site)
    number = coordinator.application.machine.get_release(release_id).attempt
    [vote] = site.send_calls(create_prepare(number, [FIRST]))
    assert vote.refusal is not None
    run_network(coordinator, silent_site=SITE)
    restore_site(coordinator, site)
    assert get_outcome(coordinator, release_id) == "saved"


def restore_open_attempt(site, number, query):
    charges = (commands.RestoredCharge(query.definition, "0.1"),)
    origin = ReleaseOrigin(create_prepare(number, [query]).release_id, number)
    site.submit(
        commands.RestoreReleases((commands.RestoreCharges(DATASET, "s0", charges, origin),))
    )
    site.submit(commands.Resume(site.application.machine.audit.get_position(), {}))


@pytest.mark.parametrize("has_values", [False, True])
def test_invented_open_attempt_does_not_exceed_the_total(has_values):
    site = HonestSite(SITE)
    if has_values:
        site.send_calls(create_prepare(1, [FIRST]))
        site.send_calls(Abort(DATASET, 1))
    site.submit(commands.SetBudget(DATASET, "epsilon", "0.05"))
    restore_open_attempt(site, 2, FIRST)
    assert "exceed its total" in list_problems(site)
    [vote] = site.send_calls(create_prepare(2, [FIRST]))
    assert vote.refusal.code == "budget_exceeded"


@pytest.mark.parametrize("steward_total", ["0", "0.05"])
def test_total_that_the_restore_raised_buys_nothing_more(coordinator, site, steward_total):
    """The steward lowers the total between the rollback and the restore of a decided attempt."""
    release_id = vote_and_roll_back(coordinator, site)
    run_network(coordinator, silent_site=SITE)
    site.submit(commands.SetBudget(DATASET, "epsilon", steward_total))
    restore_site(coordinator, site, silent_site=OTHER_SITE)
    number = coordinator.application.machine.state.requests[release_id].attempt
    site.send_calls(Abort(DATASET, number))
    assert (site.get_account(), site.dataset.get_budget()["total"]) == (("0.1", "0"), "0.1")
    site.submit(commands.UpdatePolicy(DATASET, is_paused=False))
    [vote] = site.send_calls(create_prepare(number + 1, [SECOND]))
    assert vote.refusal.code == "budget_exceeded"


def test_no_vote_stands_after_a_restore():
    site = HonestSite(SITE)
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    votes = site.send_calls(create_prepare(2, [FIRST]))
    site.submit(commands.UpdatePolicy(DATASET, is_paused=False))
    restore_open_attempt(site, 2, FIRST)
    assert site.send_calls(create_prepare(2, [FIRST])) == votes


def test_restore_gives_no_budget_to_a_request_that_only_queued(coordinator, site):
    backup = save_site(site)
    release_id = coordinator.admit_request(FIRST).release_id
    site.submit(commands.SetBudget(DATASET, "epsilon", "0"))
    coordinator.exchange_messages(1000, silent_site=OTHER_SITE)
    roll_back_site(site, backup)
    coordinator.restart()
    restore_site(coordinator, site)
    assert get_outcome(coordinator, release_id) == "budget_exceeded"
    assert (site.dataset.total, site.dataset.charged) == (0, 0)


def test_lost_vote_also_binds_after_a_drop(coordinator, site):
    release_id = vote_and_roll_back(coordinator, site)
    run_network(coordinator, silent_site=SITE)
    publications = lose_rows(site)
    restore_site(coordinator, site)
    coordinator.submit(ProposeRoster(DATASET, (SITE, OTHER_SITE)))
    run_network(coordinator)
    roster = site.application.reporter.offers[DATASET].rosters[1]
    for name in roster.site_names:
        coordinator.sites[name].submit(commands.PinRoster(DATASET, roster))
    run_network(coordinator, silent_site=LAST_SITE)
    assert isinstance(coordinator.application.machine.get_release(release_id), Unpublished)
    publications.append("s0")
    run_network(coordinator)
    assert get_outcome(coordinator, release_id) == "saved"


def retire_snapshot_of_lost_draws(coordinator, site):
    """Return the id of a release that the other sites committed, and whose draws `site` lost."""
    release_id = vote_and_roll_back(coordinator, site)
    run_network(coordinator, silent_site=SITE)
    lose_rows(site)
    restore_site(coordinator, site)
    publish_snapshot(site, "s1", retire_previous=True)
    run_network(coordinator)
    return release_id


@pytest.mark.parametrize("options", [["retire", "s0"], ["publish", "s2", "--retire-previous"]])
def test_steward_is_asked_before_a_retirement_refuses_a_saved_release(
    coordinator, site, options, monkeypatch
):
    vote_and_roll_back(coordinator, site)
    run_network(coordinator, silent_site=SITE)
    publications = lose_rows(site)
    run_network(coordinator)
    client = nullcontext(DirectStewardClient(coordinator, site, None))
    monkeypatch.setattr("stickystats.steward.client.StewardClient", lambda *_, **__: client)
    arguments = [options[0], "directory", "--dataset", DATASET, "--snapshot", *options[1:]]
    assert "Retire anyway?" in CliRunner().invoke(site_app, arguments, input="n\n").output
    restore_site(coordinator, site)
    result = CliRunner().invoke(site_app, arguments, input="n\n")
    assert "Retire anyway?" in result.output and "nothing was changed" in str(result.exception)
    publications.append("s0")
    run_network(coordinator)
    assert "Retire anyway?" not in CliRunner().invoke(site_app, arguments).output


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_rebooted_site_asks_before_a_retirement_until_its_ledger_is_checked(
    coordinator, site, monkeypatch, is_acknowledged
):
    roll_back_site(site, save_site(site))
    site.application._propose(commands.RecordColdStart(0))
    site.flush()
    if is_acknowledged:
        run_network(coordinator)
    client = nullcontext(DirectStewardClient(coordinator, site, None))
    monkeypatch.setattr("stickystats.steward.client.StewardClient", lambda *_, **__: client)
    arguments = ["retire", "directory", "--dataset", DATASET, "--snapshot", "s0"]
    output = CliRunner().invoke(site_app, arguments, input="n\n").output
    assert ("Retire anyway?" in output) != is_acknowledged


def test_steward_can_declare_the_rows_of_a_saved_release_gone(coordinator, site):
    release_id = retire_snapshot_of_lost_draws(coordinator, site)
    assert get_outcome(coordinator, release_id) == "snapshot_retired"
    # The site cannot know that it had not committed, so the values may have been opened.
    assert {item.get_account() for item in coordinator.sites.values()} == {("0.1", "0")}


@pytest.mark.parametrize(
    "attack", ["", "forged", "other draws", "aborted", "other attempt", "forgotten", "not restored"]
)
def test_signature_revives_only_a_lost_vote(attack):
    site, query = HonestSite(SITE), SECOND if attack == "other draws" else FIRST
    backup = save_site(site)
    site.send_calls(create_prepare(2, [FIRST]))
    signature = site.application.machine.proofs.sign_vote(2, site.dataset.attempts[2].draw_ids)
    if attack in ("aborted", "other attempt", "forgotten"):
        site.send_calls(Abort(DATASET, 2))
    else:
        roll_back_site(site, backup)
    if attack == "forgotten":
        site.send_calls(create_prepare(3, [THIRD], floor=3))
    if attack != "not restored":
        restore_open_attempt(site, 3 if attack == "other attempt" else 2, query)
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    signatures = bytes(len(signature)) if attack == "forged" else signature
    [vote] = site.send_calls(replace(create_prepare(4, [query]), vote_signatures=signatures))
    assert "paused" in vote.refusal.detail if attack else vote.refusal is None


def restore_backup(site, backup, is_override=False):
    roll_back_site(site, backup)
    if is_override:
        site.term += OVERRIDE_TERM_INCREMENT
    else:
        site.application.backup_chain_hash = site.application.machine.state.chain_hash
    site.application.set_leadership(True)
    site.flush()


@pytest.mark.parametrize("is_override", [False, True])
def test_site_makes_no_new_draw_after_both_sides_were_restored(coordinator, site, is_override):
    assert request_release(coordinator, FIRST, SECOND) == "saved"
    restore_backup(site, save_site(site), is_override)
    command = create_publish_command(SITE, "s1")
    assert "reached the coordinator" in submit_refused_command(site, command)
    coordinator.application.machine.state.rollback_id = b"restored"

    assert request_release(coordinator, THIRD) == "site_policy"
    assert request_release(coordinator, FIRST) == "saved"
    assert "site account" in list_problems(site)
    assert "site account" in submit_refused_command(site, command)
    for _ in range(2):  # A client repeats the command after a leader change.
        site.submit(commands.AccountForLostTime(DATASET, "epsilon", "4", ("s0", "s1")))
    assert site.dataset.get_budget()["total"] == "6"
    assert "is retired" in submit_refused_command(site, command)
    assert request_release(coordinator, THIRD) == "saved"
    assert not list_problems(site)


def test_dataset_that_the_backup_lacks_needs_an_account_too(coordinator, site):
    assert request_release(coordinator, FIRST) == "saved"
    machine = site.application.machine
    state = SiteState(machine.key_check_value)
    restore_backup(site, (encode_state(state), {}))
    coordinator.application.machine.state.rollback_id = b"restored"
    restore_site(coordinator, site)
    publish_snapshot(site, "s0")
    assert request_release(coordinator, SECOND) == "site_policy"


def test_coordinator_rollback_before_the_backup_needs_no_account(coordinator, site):
    coordinator.application.machine.state.rollback_id = b"restored"
    assert request_release(coordinator, FIRST) == "saved"
    restore_backup(site, save_site(site))
    assert request_release(coordinator, SECOND) == "saved"


def test_coordinator_rollback_before_site_restore_needs_an_account(coordinator, site):
    backup = save_site(site)
    assert request_release(coordinator, FIRST) == "saved"
    roll_back_site(site, backup)
    run_network(coordinator)
    coordinator.application.machine.state.rollback_id = b"restored"
    restore_site(coordinator, site)
    assert request_release(coordinator, SECOND) == "site_policy"


@pytest.mark.parametrize(("total", "expected_total"), [("8", "2"), ("5", "0.1")])
def test_later_total_keeps_the_account_of_the_lost_time(coordinator, site, total, expected_total):
    assert request_release(coordinator, FIRST) == "saved"
    restore_backup(site, backup := save_site(site))
    coordinator.application.machine.state.rollback_id = b"restored"
    run_network(coordinator)
    site.submit(commands.AccountForLostTime(DATASET, "epsilon", "6"))
    for _ in range(2):
        site.submit(commands.SetBudget(DATASET, "epsilon", total))
        assert site.dataset.get_budget()["total"] == expected_total
        run_network(coordinator)
        restore_backup(site, backup)
        restore_site(coordinator, site)


def test_refund_does_not_return_what_the_steward_has_accounted_for(coordinator, site):
    site.send_calls(create_prepare(2, [FIRST]))
    site.application.machine.state.has_lost_time = site.dataset.has_unaccounted_time = True
    site.submit(commands.AccountForLostTime(DATASET, "epsilon", "10"))
    assert site.dataset.get_budget()["total"] == "0.1"
    site.send_calls(Abort(DATASET, 2))
    assert request_release(coordinator, SECOND) == "budget_exceeded"
    assert coordinator.application.machine.state.datasets[DATASET].totals[SITE] == 0


def test_unconfirmed_withdrawal_between_two_rollbacks_retires_a_lost_snapshot(coordinator, site):
    backup = save_site(site)
    site.submit(create_publish_command(SITE, "s1"))
    run_network(coordinator)
    assert request_release(coordinator, FIRST) == "saved"
    roll_back_site(site, backup)
    site.submit(replace(create_publish_command(SITE, "s2"), retire_previous=True))
    event = site.application.machine.create_event()
    roll_back_site(site, backup)
    site.application.unconfirmed_events = [event]
    assert f"{DATASET}: bind snapshot 's1', retired" in restore_site(coordinator, site)
    assert site.dataset.current_snapshot == "s2"
    assert [name for name, item in site.dataset.snapshots.items() if not item.is_retired] == ["s2"]


@pytest.mark.parametrize("retire_previous", [False, True])
def test_unconfirmed_publication_does_not_replace_a_later_one(coordinator, site, retire_previous):
    backup = save_site(site)
    site.submit(replace(create_publish_command(SITE, "s1"), retire_previous=retire_previous))
    event = site.application.machine.create_event()
    roll_back_site(site, backup)
    run_network(coordinator)
    site.application._get_time_ms = lambda: 60_000
    site.submit(create_publish_command(SITE, "s2"))
    run_network(coordinator)
    roll_back_site(site, backup)
    site.application.unconfirmed_events = [event]
    changes = restore_site(coordinator, site)
    assert site.dataset.current_snapshot == "s2"
    assert f"{DATASET}: make snapshot 's2' current" in changes
    retired = [name for name, item in site.dataset.snapshots.items() if item.is_retired]
    assert retired == ["s0"] * retire_previous


def test_unconfirmed_publication_does_not_replace_a_confirmed_as_of(coordinator, site):
    backup, command = save_site(site), create_publish_command(SITE, "s1")
    site.submit(replace(command, as_of="2020-01-01"))
    event = site.application.machine.create_event()
    roll_back_site(site, backup)
    run_network(coordinator)
    site.application._get_time_ms = lambda: 60_000
    site.submit(replace(command, as_of="2021-02-02"))
    run_network(coordinator)
    roll_back_site(site, backup)
    site.application.unconfirmed_events = [event]
    restore_site(coordinator, site)
    assert site.dataset.snapshots["s1"].as_of == "2021-02-02"
