"""Repeats of a release that a drop has redirected to its successor (P2)."""

from functools import partial

from stickystats.coordinator.state.admission.open_requests import MAX_OPEN_REQUESTS_PER_ANALYST
from tests.integration.test_pooled import change_roster
from tests.support.api import build_count, check_problem, create_analyst
from tests.support.drops import stall_decided_release


def test_repeat_by_idempotency_key_is_answered_at_the_pending_limit(create_network):
    network = create_network(site_count=3, replica_count=1, coordinator_count=1)
    network.publish_all()
    request_release = partial(network.request_release, token=create_analyst(network))
    send_request = partial(request_release, [build_count(7)], headers={"Idempotency-Key": "first"})
    pending = stall_decided_release(network, "site-03", partial(send_request, wait_s=0))
    network.kill_node("site-03-r1")
    change_roster(network, network.sites[:2], dropped=["site-03"])
    saved = send_request()
    assert saved.status == 200
    assert saved.json()["id"] != pending.json()["id"]

    network.kill_node("site-02-r1")
    for index in range(MAX_OPEN_REQUESTS_PER_ANALYST + 1):
        response = request_release(
            [build_count(index % 100, f"0.0000{index // 100 + 1}")], wait_s=0
        )
    check_problem(response, 429, "rate_limited")
    assert send_request().body == saved.body
