from stickystats.coordinator.state.archive import Saved
from stickystats.protocol import messages
from stickystats.site.state.networks import NETWORK_PREFIX
from tests.simulation.direct import COORDINATOR_PEER, HonestCoordinator
from tests.simulation.fixtures import PROBE_QUERIES


def publish_release(coordinator, query):
    """Return the network snapshot field of the release's first prepare."""
    release_id = coordinator.admit_request(query).release_id
    [call_round] = coordinator.application.driver.caller.rounds.values()
    for _ in range(3):
        coordinator.exchange_messages(500)
    assert isinstance(coordinator.application.machine.get_release(release_id), Saved)
    return call_round.body.requests[0].network_snapshot


def test_network_snapshot_is_sent_once_and_again_to_a_site_that_lacks_it():
    coordinator = HonestCoordinator()
    digest = messages.get_network_digest(publish_release(coordinator, PROBE_QUERIES[0]))
    assert publish_release(coordinator, PROBE_QUERIES[1]) == digest
    site = coordinator.sites["site-b"]
    del site.records[NETWORK_PREFIX + digest]
    site.restart()
    site.application.set_connected(COORDINATOR_PEER, True)
    assert publish_release(coordinator, PROBE_QUERIES[2]) == digest
    assert NETWORK_PREFIX + digest in site.records
