"""Known issues of cancellations. A fixture sets up each case, so only the outcome may fail."""

import pytest

from stickystats.coordinator.state.commands import CancelRelease
from tests.simulation.fixtures import ADMINISTRATOR
from tests.support.coordinator_log import SITES
from tests.support.frozen_log import FrozenLog


def cancel_release(log, release_id):
    return log.submit_command(CancelRelease(ADMINISTRATOR, release_id)).refusal


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="version 0.5.0 did not log that it sent a commit"
)
def test_request_of_version_0_5_0_can_be_cancelled_after_the_upgrade():
    release_id = (log := FrozenLog(rules_version=0)).admit_names(["a"]).release_id
    log.start_incarnation()
    assert cancel_release(log, release_id) is None


@pytest.mark.parametrize("has_votes", [False, True])
@pytest.mark.parametrize("rules_versions", [[None], [2, None], [2, 3, None]])
def test_superseded_request_of_version_0_6_0_is_decided_only_by_votes(rules_versions, has_votes):
    release_id = (log := FrozenLog(rules_version=1)).admit_names(["a"]).release_id
    if has_votes:
        log.decide_release(release_id)
    log.change_roster(SITES[:2])
    log.finish_sweeps()
    for rules_version in rules_versions:
        log.start_incarnation(rules_version)
    [request] = log.requests.values()
    assert request.release_id != release_id and request.is_decided == has_votes
    assert [log.dataset.accounts[site].charged > 0 for site in SITES] == [has_votes] * len(SITES)
    refusal = cancel_release(log, request.release_id)
    assert (refusal and refusal.code) == ("already_decided" if has_votes else None)
