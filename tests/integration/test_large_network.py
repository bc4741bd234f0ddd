"""A network with enough sites for relays and for assembly on the coordinator's followers."""

import itertools
import re
from concurrent.futures import ThreadPoolExecutor

from stickystats.cluster.monitoring.metrics import format_metrics
from stickystats.coordinator.commit.scheduling.followers import MIN_DELEGATED_LOAD
from stickystats.runtime.net.site_port import SITES_PER_RELAY
from tests.support.network import start_network, wait_until

SITE_COUNT = SITES_PER_RELAY
CONCURRENT_COUNT = 2 * MIN_DELEGATED_LOAD // SITE_COUNT


def get_assembling_replicas(network):
    metrics = format_metrics(network.directory / "coordinator")
    return set(re.findall(r'assembled_documents_total\{.*replica="(.+?)"\} [1-9]', metrics))


def test_releases_continue_when_an_assembling_follower_or_the_leader_fails(tmp_path):
    numbers, documents = itertools.count(), {}

    def request_release(node, number):
        statistic = {"kind": "count", "rho": f"0.0001{number:04}"}
        response = network.request_release([statistic], node=node)
        assert response.status == 200, response.body
        documents[response.json()["id"]] = response.body

    def request_releases(node):
        with ThreadPoolExecutor(CONCURRENT_COUNT) as executor:
            list(executor.map(request_release, [node] * CONCURRENT_COUNT, numbers))

    def has_delegated():
        request_releases(leader)
        return get_assembling_replicas(network) >= set(followers)

    with start_network(tmp_path, SITE_COUNT, replica_count=1) as network:
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda site: network.publish(site, row_count=50), network.sites))
        leader, followers = network.get_leader("coordinator"), network.get_followers("coordinator")
        wait_until(has_delegated)

        network.pause_node(followers[0])
        request_releases(leader)
        network.resume_node(followers[0])
        network.kill_node(followers[1])
        request_releases(leader)
        network.start_node(followers[1])
        network.kill_node(leader)
        request_releases(followers[0])

        for release_id, document in documents.items():
            assert network.get_release(release_id, node=followers[1]).body == document
        for site in (network.sites[0], network.sites[-1]):
            assert [entry.state for entry in network.get_ledger(site)] == ["charged"] * len(
                documents
            )
