"""The smallest reproductions of what runs under load and on separate machines have found."""

import os
import threading
from contextlib import ExitStack, suppress

import pytest

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning import ports
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.consensus.raft import compute_rank
from stickystats.privacy.amounts import parse_cost
from tests.faults.relay import route_through_relays
from tests.support import ages
from tests.support.network import wait_until
from tests.support.recovery import start_ages_network


def damage_saved_release(network, name):
    """Publish a release, and corrupt its catalogue entry in the database of stopped `name`."""
    statistic = ages.create_new_count()
    response = network.request_release([statistic])
    marker = f'"epsilon":"{statistic["epsilon"]}"'.encode()
    paths = list(network.get_data_directory(name).glob("records.sqlite*"))
    wait_until(lambda: any(marker in path.read_bytes() for path in paths))
    network.stop_node(name)
    for path in filter(lambda path: path.exists(), paths):
        path.write_bytes(path.read_bytes().replace(marker, marker.upper()))
    return response


def has_logged_damage(network, name):
    return any("is damaged" in line for line in network.read_log(name))


@pytest.mark.parametrize("is_read", [True, False])
def test_damaged_record_is_repaired_with_no_server_error(create_network, tmp_path, is_read):
    network = start_ages_network(create_network, tmp_path, site_count=1, replica_count=1)
    name = network.get_followers("coordinator")[0]
    response = damage_saved_release(network, name)
    network.start_node(name)
    if not is_read:
        wait_until(lambda: has_logged_damage(network, name))
    statuses = set()

    def is_catalogue_served():
        with suppress(ConnectionError):
            statuses.add(network.call_api("GET", "/v1/releases", node=name).status)
        return 200 in statuses

    wait_until(is_catalogue_served)
    assert statuses <= {200, 503} and has_logged_damage(network, name)
    assert network.get_release(response.json()["id"], node=name).body == response.body


def elect_preferred_replica(network, site):
    """Make the preferred replica lead, so that no failback can be mistaken for a hand-over.

    Waiting is insufficient: after any stall of that replica, an idle site keeps its successor.
    """
    preferred_name = max(network.get_names(site), key=compute_rank)

    def restart_other_leader():
        if (leader := network.get_leader(site)) != preferred_name:
            network.stop_node(leader)
            network.start_all()
        return leader == preferred_name

    wait_until(restart_other_leader, description=f"{preferred_name} leads")


@pytest.fixture
def relayed_network(create_network, tmp_path):
    """Yield a network of one site, and the relays between its replicas and the coordinator's."""
    network = start_ages_network(create_network, tmp_path, site_count=1)
    is_open = threading.Event()
    is_open.set()
    with ExitStack() as cleanup:
        relays = {
            (name, coordinator): relay
            for name in network.get_names("site-01")
            for coordinator, relay in route_through_relays(network, name, is_open, cleanup).items()
        }
        network.start_all()
        elect_preferred_replica(network, "site-01")
        yield network, relays


@pytest.mark.parametrize("isolated_group", ["site-01", "coordinator"])
def test_leader_that_cannot_reach_the_other_group_hands_over(relayed_network, isolated_group):
    network, relays = relayed_network
    leader = network.get_leader(isolated_group)
    for ends, relay in relays.items():
        if leader in ends:
            relay.close_relay()
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10)}
    # A site's follower forwards calls, so the release need not wait for the change of leader.
    wait_until(lambda: network.get_leader(isolated_group) != leader)


@pytest.mark.parametrize(
    "groups", [["site-01"], ["coordinator"], ["site-01", "coordinator"]], ids="+".join
)
def test_leader_hands_over_when_its_connections_are_open_but_silent(relayed_network, groups):
    network, relays = relayed_network
    ages.request_new_counts(network)
    leaders = {group: network.get_leader(group) for group in ("site-01", "coordinator")}
    for ends, relay in relays.items():
        if all(leaders[group] in ends for group in groups):
            relay.is_path_up.clear()
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10)}
    wait_until(lambda: network.get_leader(groups[0]) != leaders[groups[0]])
    assert [group for group in leaders if network.get_leader(group) != leaders[group]] == groups[:1]


def test_no_leader_hands_over_when_every_path_is_silent(relayed_network):
    network, relays = relayed_network
    ages.request_new_counts(network)
    offsets = {name: len(network.read_log(name)) for name in network.nodes}
    for relay in relays.values():
        relay.is_path_up.clear()
    assert network.request_release([ages.create_new_count()], wait_s=4).status == 202
    for relay in relays.values():
        relay.is_path_up.set()
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10)}
    lines = [line for name in network.nodes for line in network.read_log(name)[offsets[name] :]]
    assert not [line for line in lines if '"reason": "slow"' in line]


def test_ephemeral_ports_are_excluded_if_that_leaves_room(tmp_path, monkeypatch):
    path = tmp_path / "ip_local_port_range"
    monkeypatch.setattr(ports, "EPHEMERAL_RANGE_PATH", path)
    path.write_text("16384\t32767\n")
    assert ports.get_excluded_ports() == range(16384, 32768)
    path.write_text("1024\t65535\n")
    assert not ports.get_excluded_ports()


def test_nodes_are_listed_while_a_publication_deletes_its_directory(tmp_path, monkeypatch):
    init_cluster(tmp_path / "cluster", 1, ages.write_schema(tmp_path), parse_cost("rho=1"))
    site_directory, scan_directory = tmp_path / "cluster" / "site-01", os.scandir
    (build_directory := site_directory / ".publish-1").mkdir()

    def delete_and_scan_directory(path):
        if path == build_directory:
            build_directory.rmdir()
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", delete_and_scan_directory)
    assert len(list_nodes(site_directory)) == 3
