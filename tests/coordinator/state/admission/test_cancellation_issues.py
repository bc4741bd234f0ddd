"""Known issues of cancellations. A fixture sets up each case, so only the outcome may fail."""

import pytest

from stickystats.coordinator.state.commands import CancelRelease
from stickystats.site.state.commands import UpdatePolicy
from tests.simulation.attempt_calls import join_calls
from tests.simulation.direct import SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES
from tests.support.coordinator_log import SITES, CoordinatorLog


def cancel_release(log, release_id):
    return log.submit_command(CancelRelease(ADMINISTRATOR, release_id)).refusal


@pytest.fixture
def second_vote():
    """The vote for a request that follows a cancelled one, or `None` if it awaits the abort."""
    log, site = CoordinatorLog(), HonestSite(SITE_NAMES[0], "10")
    log.update_policy(SITES[0], period_cap="1")  # Each cap equals the cost of one request.
    site.submit(UpdatePolicy(DATASET, period_cap="0.1", period_days=30))
    cancelled_id = log.admit_names(["a"]).release_id
    [vote] = site.send_calls(join_calls(create_prepare(1, PROBE_QUERIES[:1])))
    assert vote.refusal is None and cancel_release(log, cancelled_id) is None
    if not log.requests[log.admit_names(["b"]).release_id].attempt:
        return None
    return site.send_calls(join_calls(create_prepare(2, PROBE_QUERIES[1:2])))[0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a prepare can precede a cancelled attempt's abort"
)
def test_cancelled_request_does_not_use_a_period_cap(second_vote):
    assert second_vote is None or second_vote.refusal is None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="version 0.5.0 did not log that it sent a commit"
)
def test_request_of_version_0_5_0_can_be_cancelled_after_the_upgrade():
    release_id = (log := CoordinatorLog(rules_version=0)).admit_names(["a"]).release_id
    log.start_incarnation()
    assert cancel_release(log, release_id) is None


@pytest.mark.parametrize("has_votes", [False, True])
@pytest.mark.parametrize("rules_versions", [[3], [2, 3]])
def test_superseded_request_of_version_0_6_0_is_decided_only_by_votes(rules_versions, has_votes):
    release_id = (log := CoordinatorLog(rules_version=1)).admit_names(["a"]).release_id
    if has_votes:
        log.decide_release(release_id)
    log.change_roster(SITES[:2])
    log.finish_sweeps()
    for rules_version in rules_versions:
        log.start_incarnation(rules_version)
    [request] = log.requests.values()
    assert request.supersedes and bool(log.machine.admission.queue.decided) == has_votes
    refusal = cancel_release(log, request.release_id)
    assert (refusal and refusal.code) == ("already_decided" if has_votes else None)
