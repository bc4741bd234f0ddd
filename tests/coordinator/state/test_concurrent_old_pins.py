"""Requests that use an old pin, after its roster has returned."""

from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.privacy.amounts import parse_amount
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import SITES, CoordinatorLog, build_admit_command


def test_both_requests_are_admitted_under_the_returning_roster():
    log = CoordinatorLog()
    log.create_analyst("ada")
    fields = {"dataset": DATASET, "snapshot": log.dataset.network_snapshot_id.hex()}
    log.change_roster(SITES[:-1])
    log.finish_roster_change()
    log.rotate_snapshot(SITES[0], "s1")
    log.change_roster(SITES)
    log.finish_roster_change()
    bodies = [fields | {"statistics": [{"kind": "count", "rho": rho}]} for rho in ("1", "2")]
    commands = [build_admit_command(log, body, "ada", None) for body in bodies]
    for body, command in zip(bodies, commands, strict=True):
        refusal = log.submit_command(command).refusal
        if refusal and refusal.code == STALE_SCHEMA:  # The API parses the body again.
            refusal = log.submit_command(build_admit_command(log, body, "ada", None)).refusal
        assert refusal is None


def test_retry_of_a_decided_release_has_the_sites_of_the_new_roster():
    log = CoordinatorLog()
    log.change_roster(SITES[:2])
    release_id = log.admit_decided_count({"rho": "1"})
    log.change_roster((SITES[0], SITES[2]))
    pin = log.create_retry_body(release_id)["snapshot"]
    log.publish_release(log.admit_count({"rho": "1"}, snapshot=pin).release_id)
    assert [log.dataset.get_charged_amount(site) for site in SITES] == [parse_amount("1")] * 3
