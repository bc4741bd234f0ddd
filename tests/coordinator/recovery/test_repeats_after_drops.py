"""A request has one release per network snapshot, also after a drop."""

import json

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.open_requests import SWEEP_STEP_REQUESTS
from stickystats.coordinator.state.archive import Unpublished
from stickystats.migrations.coordinator import commands as frozen_commands
from stickystats.migrations.coordinator.recovery.suspension import record_rollback
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import (
    SITES,
    SPARE_SITE,
    CoordinatorLog,
    build_admit_command,
    create_schema,
)
from tests.support.frozen_log import FrozenLog

NOT_MALE = {"where": "sex <> 'male'", "rho": 1}
MARGIN = {"margin": 200.5}
NEW_SITES = (*SITES[:2], SPARE_SITE)


class UpgradedLog(FrozenLog):
    """Until `start_incarnation`, an admission has only the fields of version 0.5.0."""

    def __init__(self):
        super().__init__(rules_version=0)

    def submit_command(self, command):
        if isinstance(command, commands.Admit) and self.is_frozen:
            command = replace(command, source=b"", has_margin=False)
        return super().submit_command(command)


def get_explicit_statistic(request):
    return {"rho": json.loads(request.definitions[0])["rho"]}


def decide_count(log, statistic):
    request = log.requests[log.admit_count(statistic).release_id]
    log.decide_release(request.release_id)
    return request


def assert_free_repeat(log, outcome, earlier_request):
    assert log.requests[outcome.release_id].definitions == earlier_request.definitions
    assert not any(account.reserved for account in log.dataset.accounts.values())


def test_refused_release_does_not_answer_the_repeat_of_a_later_one():
    log = CoordinatorLog()
    old = log.requests[log.admit_count(MARGIN).release_id]
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    log.publish_release(saved_id := log.admit_count(MARGIN, key="key").release_id)
    assert log.admit_count(get_explicit_statistic(old)).release_id in log.requests
    assert [log.admit_count(MARGIN, key=key).release_id for key in (None, "key")] == [saved_id] * 2


def test_repeat_that_was_canonicalized_during_the_sweep_is_free_after_it():
    log = CoordinatorLog()
    for age in range(SWEEP_STEP_REQUESTS):
        log.admit_count({"where": f"age = {age}", "rho": 1})
    old = decide_count(log, MARGIN)
    log.change_roster(SITES[:2])
    body = {"dataset": DATASET, "statistics": [{"kind": "count"} | MARGIN]}
    command = build_admit_command(log, body, key="key")
    log.finish_roster_change()
    assert_free_repeat(log, outcome := log.submit_command(command), old)
    assert log.admit_count(MARGIN, key="key").release_id == outcome.release_id


def test_repeat_during_the_sweep_keeps_the_schema_of_the_dropped_site():
    log = CoordinatorLog()
    log.submit_command(commands.ExtendSchema(create_schema(("female", "male", "unknown"))))
    log.rotate_snapshot(SPARE_SITE, "s1", schema_version=2)
    log.change_roster(NEW_SITES)
    for age in range(SWEEP_STEP_REQUESTS):
        log.admit_count({"where": f"age = {age}", "rho": 1})
    old = decide_count(log, NOT_MALE)
    log.change_roster(SITES[:2])
    outcome = log.admit_count(NOT_MALE, key="key")
    log.finish_roster_change()
    assert_free_repeat(log, outcome, old)
    assert log.admit_count(NOT_MALE).release_id == outcome.release_id


def test_margin_from_before_the_upgrade_is_free_after_a_drop():
    log = UpgradedLog()
    old = log.requests[log.admit_count(MARGIN).release_id]
    log.start_incarnation()
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert_free_repeat(log, log.admit_count(MARGIN), old)


def test_pooled_attempt_from_before_the_upgrade_stays_charged_after_a_drop():
    """Version 0.5.0 logged no votes, so sites may have committed it."""
    log = UpgradedLog()
    release_id = log.admit_count(MARGIN, output="pooled").release_id
    log.start_incarnation()
    log.change_roster(SITES[:2])
    log.finish_roster_change()
    assert isinstance(log.machine.get_release(release_id), Unpublished)
    assert all(log.dataset.accounts[site].charged for site in SITES)
    assert log.dataset.proposed_roster_id is None


@pytest.mark.parametrize("state_in_backup", ["saved", "pending", "unknown"])
def test_recovered_release_answers_a_margin_only_if_that_has_no_earlier_release(state_in_backup):
    """The repair of version 0.6.0 stored every context that the release might have had."""
    log = FrozenLog(rules_version=1)
    body = {"dataset": DATASET, "statistics": [{"kind": "count"} | MARGIN]}
    definitions = build_admit_command(log, body).definitions
    log.change_roster(SITES[:2])
    own_statistic = get_explicit_statistic(build_admit_command(log, body))
    if state_in_backup != "unknown":
        expected_id = log.admit_count(MARGIN, key="key").release_id
    if state_in_backup == "saved":
        log.publish_release(expected_id)
    record_rollback(log.machine.state)
    log.start_incarnation(rules_version=1)
    fields = (log.dataset.network_snapshot_id, definitions, ("1",), "bob", b"x")
    release = frozen_commands.RecoveredRelease(*fields, inherited_contexts=((1, 2), (1, 3)))
    log.submit_command(frozen_commands.RecoverReleases({}, (release,)))
    log.start_incarnation()
    log.finish_sweeps()
    if state_in_backup == "unknown":
        expected_id = log.admit_count(get_explicit_statistic(release)).release_id
    assert log.admit_count(MARGIN, key="key").release_id == expected_id
    if state_in_backup != "saved":
        log.publish_release(log.admit_count(own_statistic).release_id)
    assert log.admit_count(MARGIN, key="key").release_id == expected_id
