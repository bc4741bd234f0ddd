"""Replies that a follower relays must not hide a site's rollback."""

import pytest

from stickystats.coordinator.commit.assembly.slices import SliceReplies
from stickystats.protocol.messages import Position, Reply, Status, Votes, encode
from tests.simulation.direct import HonestCoordinator
from tests.simulation.fixtures import PROBE_QUERIES

SITE = "site-c"
POSITION = Position(1000, bytes(32), bytes(32))
NEW_NONCE = b"restored"


@pytest.mark.parametrize("has_new_leader_reported", [False, True])
@pytest.mark.parametrize("is_from_new_leader", [False, True])
def test_relayed_reply_counts_only_if_one_site_leader_spans_the_round(
    is_from_new_leader, has_new_leader_reported
):
    coordinator = HonestCoordinator()
    application, link = coordinator.application, coordinator.application.get_link(SITE)
    coordinator.flush(1)
    release_id = coordinator.admit_request(PROBE_QUERIES[0]).release_id
    coordinator.exchange_messages(500, SITE)
    [call_id] = application.driver.caller.rounds
    nonce = NEW_NONCE if is_from_new_leader else link.leader_nonce
    if has_new_leader_reported:
        coordinator.receive(SITE, Status(link.term, True, 0, None, leader_nonce=NEW_NONCE))
    report = SliceReplies([(SITE, Reply(POSITION, call_id, Votes({}), nonce))])
    application.receive_from_replica("follower", encode(report))
    is_accepted = not is_from_new_leader and not has_new_leader_reported
    assert (link.position == POSITION) == is_accepted
    waiting_sites = application.get_waiting_sites(application.machine.get_release(release_id))
    assert (waiting_sites != [SITE]) == is_accepted
