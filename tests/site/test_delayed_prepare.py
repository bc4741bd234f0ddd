"""A prepare that is delayed past a restore or a drop cannot refuse a saved release."""

from stickystats.protocol import messages
from tests.simulation.direct import HonestCoordinator, create_prepare
from tests.site.test_site_restore import (
    FIRST,
    OTHER_SITE,
    SITE,
    get_outcome,
    vote_and_roll_back,
)
from tests.support import site_rollback


def test_prepare_without_vote_signatures_cannot_refuse_a_saved_release(monkeypatch):
    coordinator = HonestCoordinator()
    site, calls = coordinator.sites[SITE], []
    receive_message, apply_plan = site.application.receive, site_rollback.RestorePlan.apply

    def record_call(peer, payload):
        if isinstance(message := messages.decode_coordinator_message(payload), messages.Call):
            calls.append(message)
        receive_message(peer, payload)

    def apply_plan_and_deliver_first_call(plan, client):
        apply_plan(plan, client)
        site.receive(calls[0])
        site.flush()

    monkeypatch.setattr(site.application, "receive", record_call)
    monkeypatch.setattr(site_rollback.RestorePlan, "apply", apply_plan_and_deliver_first_call)
    release_id = vote_and_roll_back(coordinator, site)
    site_rollback.run_network(coordinator, silent_site=SITE)
    assert coordinator.sites[OTHER_SITE].get_account() == ("0.1", "0")
    site_rollback.restore_site(coordinator, site)
    assert get_outcome(coordinator, release_id) == "saved"


def test_no_vote_before_the_restore_does_not_cancel_a_lost_vote():
    coordinator = HonestCoordinator()
    site = coordinator.sites[SITE]
    release_id = vote_and_roll_back(coordinator, site)
    number = coordinator.application.machine.state.requests[release_id].attempt
    [vote] = site.send_calls(create_prepare(number, [FIRST]))
    assert "paused" in vote.refusal.detail
    site_rollback.run_network(coordinator, silent_site=SITE)
    site_rollback.restore_site(coordinator, site)
    assert get_outcome(coordinator, release_id) == "saved"
    assert site.get_account() == ("0.1", "0")
