"""A pooled attempt that cannot finish does not prevent a drop."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickystats.coordinator.commit.attempts import Attempt
from stickystats.coordinator.commit.links import SILENCE_TIMEOUT_MS
from stickystats.coordinator.commit.pooled_drain import DRAIN_TIMEOUT_MS, PooledDrain
from stickystats.coordinator.state.commands import ActivateRosters, ProposeRoster, RecordVotes
from stickystats.protocol.messages import SiteEvent
from tests.support.coordinator_log import DATASET, POSITION, SITES, CoordinatorLog


@pytest.mark.parametrize("is_new_leader", [True, False])
def test_last_approval_waits_until_the_timeout(is_new_leader):
    log = CoordinatorLog()
    request = log.requests[log.admit_count({"rho": 1}, output="pooled").release_id]
    log.submit_command(ProposeRoster(DATASET, SITES[:2]))
    view = replace(log.views[SITES[0]], roster_ids=(log.dataset.proposed_roster_id,))
    event, attempts = (
        SiteEvent(9, POSITION, {DATASET: view}),
        [Attempt(request, False, "recording")],
    )
    if is_new_leader:  # It has not heard from every site, so it has started no attempt.
        log.apply_entry(RecordVotes(b"", 0, {}, ((request.release_id, request.attempt, b"x"),)))
        attempts = []
    links = [SimpleNamespace(name=name, is_up=lambda now_ms: not is_new_leader) for name in SITES]
    drain = PooledDrain(log.machine, lambda request: links)
    assert not drain.delay_event(event, {SITES[0]}, attempts, 0)
    times_ms = (0, DRAIN_TIMEOUT_MS / 2, DRAIN_TIMEOUT_MS)
    delays = [drain.delay_event(event, set(SITES[:2]), attempts, now_ms) for now_ms in times_ms]
    assert delays == [True, True, False]
    assert not drain.is_draining(request, DRAIN_TIMEOUT_MS + SILENCE_TIMEOUT_MS)


@pytest.mark.parametrize("is_published", [True, False])
def test_proposal_that_every_steward_has_approved_earlier_waits_too(is_published):
    log = CoordinatorLog()
    log.submit_command(ProposeRoster(DATASET, SITES[:2]))
    roster_ids = (log.dataset.roster_id, log.dataset.proposed_roster_id)
    log.submit_command(ProposeRoster(DATASET, SITES))
    for site in SITES[:2]:
        log.update_view(site, roster_ids=roster_ids)
    request = log.requests[log.admit_count({"rho": 1}, output="pooled").release_id]
    log.submit_command(ProposeRoster(DATASET, SITES[:2]))
    log.update_view(SITES[2])
    assert log.dataset.roster_id == roster_ids[0]
    links = [SimpleNamespace(name=name, is_up=lambda now_ms: True) for name in SITES]
    drain = PooledDrain(log.machine, lambda request: links)
    attempts = [Attempt(request, False, "recording")]
    assert not any(drain.may_activate_rosters(attempts, it) for it in (0, DRAIN_TIMEOUT_MS / 2))
    assert drain.is_draining(request, DRAIN_TIMEOUT_MS / 2)
    if is_published:
        log.publish_release(attempts.pop().request.release_id)
    assert drain.may_activate_rosters(attempts, DRAIN_TIMEOUT_MS - is_published)
    log.apply_entry(ActivateRosters())
    assert log.dataset.roster_id == roster_ids[1] and not log.dataset.is_draining


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any late site ends the drain")
def test_drain_waits_for_a_failed_site_that_stays():
    log = CoordinatorLog()
    request = log.requests[log.admit_count({"rho": 1}, output="pooled").release_id]
    log.submit_command(ProposeRoster(DATASET, SITES[:2]))
    log.dataset.is_draining = True
    links = [SimpleNamespace(name=name, is_up=lambda now_ms: True) for name in SITES]
    links[1].is_up = lambda now_ms: False
    drain = PooledDrain(log.machine, lambda request: links)
    attempts = [Attempt(request, False, "recording")]
    times_ms = (0, DRAIN_TIMEOUT_MS / 2, DRAIN_TIMEOUT_MS)
    assert not any(drain.may_activate_rosters(attempts, now_ms) for now_ms in times_ms)
