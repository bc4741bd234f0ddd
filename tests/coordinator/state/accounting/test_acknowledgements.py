"""An idle coordinator omits the acknowledgements that would tell a site nothing."""

from stickystats.coordinator.commit.links import ACKNOWLEDGEMENT_INTERVAL_MS, SILENCE_TIMEOUT_MS
from stickystats.protocol import messages
from tests.simulation.direct import HonestCoordinator
from tests.simulation.fixtures import DATASET, PROBE_QUERIES


def count_acknowledgements(coordinator, status, status_count):
    count, link = 0, coordinator.application.get_link("site-a")
    coordinator.flush(link.get_status_delay_ms(coordinator.now_ms) % 1000)
    for _ in range(status_count):
        coordinator.flush(1000)
        coordinator.receive("site-a", status)
        count += len(coordinator.flush())
    return count


def create_status(coordinator, is_routine):
    offer_version = coordinator.application.machine.state.offer_version
    return messages.Status(1, True, offer_version, None, is_routine=is_routine)


def test_only_routine_statuses_share_an_acknowledgement():
    coordinator = HonestCoordinator()
    assert count_acknowledgements(coordinator, create_status(coordinator, False), 20) == 20
    expected_count = 20_000 // ACKNOWLEDGEMENT_INTERVAL_MS
    assert (
        count_acknowledgements(coordinator, create_status(coordinator, True), 20) == expected_count
    )


def test_site_learns_a_new_floor_with_its_next_status():
    coordinator = HonestCoordinator()
    reporter = coordinator.sites["site-a"].application.reporter
    for query in PROBE_QUERIES[:3]:
        coordinator.admit_request(query)
        for _ in range(3):
            coordinator.exchange_messages(600)
        state = coordinator.application.machine.state
        assert not state.requests
        assert reporter.acknowledgement.floors[DATASET] == state.last_attempt + 1


def test_waiter_for_an_acknowledged_event_is_answered_at_once():
    coordinator, calls = HonestCoordinator(), []
    coordinator.exchange_messages(1100)
    coordinator.sites["site-a"].application.reporter.wait_for_event(0, lambda: calls.append(True))
    coordinator.exchange_messages()
    assert calls


def test_site_is_up_until_it_is_silent_or_its_last_connection_closes():
    coordinator = HonestCoordinator()
    application, leader = coordinator.application, coordinator.sites["site-a"].peer
    follower = leader._replace(replica="site-a-r2")
    coordinator.flush(SILENCE_TIMEOUT_MS)
    assert not application.is_site_up("site-a")
    coordinator.receive("site-a", create_status(coordinator, True))
    application.set_connected(follower, True)
    application.set_connected(leader, False)
    assert application.is_site_up("site-a")
    application.set_connected(follower, False)
    assert not application.is_site_up("site-a")
