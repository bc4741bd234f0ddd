"""A prepare that is delayed past a restore or a drop cannot refuse a saved release."""

import pytest
from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.site.state import commands
from tests.simulation.direct import ROSTER, HonestCoordinator, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET
from tests.site.test_site_restore import (
    FIRST,
    OTHER_SITE,
    SITE,
    THIRD,
    get_outcome,
    restore_open_attempt,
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


@pytest.mark.parametrize("is_in_doubt", [True, False])
def test_prepare_on_a_dropped_roster_does_not_cancel_a_lost_vote(is_in_doubt):
    site = HonestSite(SITE)
    backup = site_rollback.save_site(site)
    site.send_calls(prepare := create_prepare(2, [FIRST]))
    signature = site.application.machine.proofs.sign_vote(2, site.dataset.attempts[2].draw_ids)
    site_rollback.roll_back_site(site, backup)
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    number, query = (2, FIRST) if is_in_doubt else (1, THIRD)
    restore_open_attempt(site, number, query)
    roster = replace(ROSTER, version=ROSTER.version + 1, members=ROSTER.members[:2])
    site.submit(commands.PinRoster(DATASET, roster))
    site.application._propose(commands.UnpinRosters(0, DATASET, roster.version))
    site.flush()
    [vote] = site.send_calls(replace(prepare, vote_signatures=signature))
    assert "roster" in vote.refusal.detail

    successor = create_prepare(3, [FIRST], roster, supersedes=(1, 2))
    [vote] = site.send_calls(replace(successor, vote_signatures=signature))
    assert (vote.refusal is None) == is_in_doubt
    assert site.get_account() == ("0", "0.1")


@pytest.mark.parametrize("superseded_numbers", [(2,), (2, 3)])
def test_no_vote_before_the_restore_does_not_cancel_a_superseded_lost_vote(superseded_numbers):
    site = HonestSite(SITE)
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    backup = site_rollback.save_site(site)
    site.submit(commands.UpdatePolicy(DATASET, is_paused=False))
    site.send_calls(prepare := create_prepare(2, [FIRST]))
    signature = site.application.machine.proofs.sign_vote(2, site.dataset.attempts[2].draw_ids)
    site_rollback.roll_back_site(site, backup)
    [vote] = site.send_calls(prepare)
    assert "paused" in vote.refusal.detail

    restore_open_attempt(site, 3, FIRST)
    successor = create_prepare(superseded_numbers[-1] + 1, [FIRST], supersedes=superseded_numbers)
    [vote] = site.send_calls(replace(successor, vote_signatures=signature))
    assert vote.refusal is None
