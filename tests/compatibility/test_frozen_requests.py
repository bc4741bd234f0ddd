"""Requests that an earlier version admitted, before and after `Migrate`."""

import pytest

from stickystats.coordinator.state.admission.open_requests import SWEEP_STEP_REQUESTS
from stickystats.coordinator.state.archive import Unpublished, get_idempotency_id
from stickystats.coordinator.state.commands import SetToken
from stickystats.coordinator.state.model import Account
from stickystats.migrations.coordinator.commands import ConfirmSites, StartIncarnation
from stickystats.migrations.entry import encode_migrate
from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import Refusal, encode
from stickystats.versions import MAX_PROTOCOL_VERSION
from tests.support.coordinator_log import ADMINISTRATOR, DATASET, SITES
from tests.support.frozen_log import FrozenLog


def request_release(log, name, **fields):
    """Return the code of the refusal to "ada". Version 0.3.0 logged `columns=None`."""
    outcome = log.admit_names([name], "ada", **fields)
    if outcome.release_id in log.requests:
        log.publish_release(outcome.release_id)
    return outcome.refusal and outcome.refusal.code


def test_quota_of_version_0_3_0_counts_each_rotation():
    log = FrozenLog(rules_version=0, has_incarnation=False)
    log.create_analyst("ada", "2")
    codes = [request_release(log, "count", columns=None)]
    for site in SITES[:2]:
        log.rotate_snapshot(site, "s1")
        codes.append(request_release(log, "count", columns=None))
    assert codes == [None, None, "quota_exceeded"]
    log.start_incarnation()
    assert request_release(log, "other") == "quota_exceeded"


@pytest.mark.parametrize(("keeps_charges", "expected"), [(True, "quota_exceeded"), (False, None)])
def test_only_version_0_4_0_loses_an_earlier_charge_at_a_site_that_returns(keeps_charges, expected):
    log = FrozenLog(rules_version=0, has_incarnation=False)
    log.create_analyst("ada", "2")
    assert request_release(log, "first", columns=None) is None
    log.apply_entry(StartIncarnation(1, 0, 1, keeps_charges))
    for sites in (SITES[:2], SITES):
        log.change_roster(sites)
        assert request_release(log, "second") is None
    log.rotate_snapshot("site-c", "s1")
    assert request_release(log, "first") == expected


def test_refusal_of_version_0_3_0_is_stored_with_the_same_bytes_and_stays_readable():
    log, refusal = FrozenLog(0, has_incarnation=False), Refusal("data_drift", "detail", SITES[:1])
    log.publish_release(log.admit_names(["count"], columns=None).release_id)
    log.rotate_snapshot("site-a", "s1")
    log.refuse_release(release_id := log.admit_names(["count"], columns=None).release_id, refusal)
    assert log.records[b"i" + release_id] == encode([3, ["data_drift", "detail", ["site-a"]]])
    log.start_incarnation()
    assert log.machine.get_release(release_id).refusal == refusal


def test_open_request_of_version_0_3_0_costs_its_quota_per_site():
    log = FrozenLog(rules_version=0, has_incarnation=False)
    log.create_analyst("ada", "5")
    for name, site in zip("ab", SITES, strict=False):
        log.publish_release(log.admit_names(["a", "b"], columns=None).release_id)
        log.rotate_snapshot(site, "s1")
        log.publish_release(log.admit_names([name], columns=None).release_id)
    log.rotate_snapshot("site-c", "s1")
    log.publish_release(log.admit_names(["a"], columns=None).release_id)
    release_id = log.admit_names(["a", "b"], "ada", columns=None).release_id
    log.start_incarnation()
    log.publish_release(release_id)
    account = log.machine.state.analysts["ada"].accounts[DATASET]
    assert (account.charged, account.reserved) == (parse_amount("1"), 0)


def test_keys_of_version_0_5_0_join_the_key_group_of_their_request():
    log = FrozenLog(rules_version=0)
    release_id = log.admit_names(["count"], idempotency_key="key").release_id
    log.start_incarnation()
    record = log.machine.archive.get_idempotency(get_idempotency_id(ADMINISTRATOR, "key"))
    assert [record.key_group] == log.requests[release_id].delivery.key_groups


def test_revocation_sweep_of_version_0_7_0_continues():
    log = FrozenLog(rules_version=2)
    log.create_analyst("ada")
    for index in range(5 * SWEEP_STEP_REQUESTS):
        log.admit_names([str(index)], "ada")
    log.submit_command(SetToken("ada", None))
    log.start_incarnation()
    assert any(request.active_requesters for request in log.requests.values())
    log.finish_sweeps()
    assert not any(request.active_requesters for request in log.requests.values())


def test_large_catalogue_is_indexed_in_several_entries_from_any_checkpoint(monkeypatch):
    monkeypatch.setattr("stickystats.migrations.coordinator_conversion.INDEX_STEPS_PER_ENTRY", 1)
    logs = [FrozenLog(rules_version=2), FrozenLog(rules_version=2)]
    for log in logs:
        for age in range(200):
            log.publish_release(log.admit_count({"rho": age + 1}).release_id)
    logs[0].migrate()
    log.group.protocol_version, entry_count = MAX_PROTOCOL_VERSION, 0
    while (rules := log.migration.frozen_rules) is not None:
        log.apply_command(command := encode_migrate(rules.create_migrate_entry()))
        log.restart_replica()
        entry_count += 1
    log.apply_command(command)  # A duplicate changes nothing.
    assert entry_count > 1
    assert (log.migration.serialize(), log.records) == (
        logs[0].migration.serialize(),
        logs[0].records,
    )


def get_quota(log, analyst):
    account = log.machine.state.analysts[analyst].accounts[DATASET]
    return format_amount(account.charged), format_amount(account.reserved)


def test_decided_requests_are_charged_to_the_first_decided_payer_and_sort_first():
    log = FrozenLog(rules_version=3)
    for name in ("ada", "bob"):
        log.create_analyst(name, "10")
    ada_id = log.admit_names(["shared", "own"], "ada").release_id
    bob_id = log.admit_names(["shared"], "bob").release_id
    undecided_id = log.admit_names(["undecided"], "bob").release_id
    for release_id in (bob_id, ada_id):
        log.decide_release(release_id)
    log.start_incarnation()
    assert (get_quota(log, "ada"), get_quota(log, "bob")) == (("1", "0"), ("1", "1"))
    assert not log.requests[undecided_id].is_decided
    log.decide_release(undecided_id)
    requests = sorted(log.requests.values(), key=lambda request: request.decision.sort_key)
    assert [request.release_id for request in requests] == [ada_id, bob_id, undecided_id]
    for release_id in list(log.requests):
        log.publish_release(release_id)
    assert (get_quota(log, "ada"), get_quota(log, "bob")) == (("1", "0"), ("2", "0"))
    assert {format_amount(it.charged) for it in log.dataset.accounts.values()} == {"0", "3"}


def test_unfinished_drop_closes_the_remaining_decided_requests_as_unpublished():
    log, count = FrozenLog(rules_version=3), 3 * SWEEP_STEP_REQUESTS
    release_ids = [log.admit_names([str(index)]).release_id for index in range(count)]
    for release_id in release_ids:
        log.decide_release(release_id)
    log.change_roster(SITES[:2])
    log.start_incarnation()
    log.finish_sweeps()
    assert log.get_final_release(release_ids[0]).is_decided  # Its redirect stays readable.
    assert isinstance(log.machine.get_release(release_ids[-1]), Unpublished)
    for site in SITES:
        assert log.dataset.accounts[site] == Account(charged=count * parse_amount("1"))


def test_closed_gate_stays_closed_until_the_sites_have_reported():
    log = FrozenLog(rules_version=3)
    log.submit_command(ConfirmSites((), b"override"))
    log.migrate()
    log.finish_sweeps()
    assert not log.dataset.is_open
    log.start_incarnation()
    log.finish_sweeps()
    assert log.dataset.is_open and log.machine.state.epoch == 1
