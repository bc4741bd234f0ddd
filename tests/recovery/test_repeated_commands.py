"""A repeated `site init`, and an override whose confirmation fails."""

import pytest

from stickystats.cluster.override import resume_coordinator
from stickystats.cluster.replacement import Addresses, replace_replica
from stickystats.cluster.status import list_nodes
from tests.support.network import run_command


@pytest.fixture
def coordinator(create_network):
    network = create_network(site_count=1, replica_count=1, coordinator_count=1)
    return network.directory / "coordinator"


def test_repeated_join_keeps_a_newer_coordinator_address(coordinator, tmp_path):
    site, invitation = tmp_path / "site", tmp_path / "invitation"
    run_command("network", "invite", coordinator, "north", "--output", invitation)
    join_command = ("site", "init", site, "--invitation", invitation, "--replicas", "1")
    run_command(*join_command)
    replace_replica(site, "coordinator-r1", Addresses(None, "127.0.0.2:1"))
    run_command(*join_command)
    assert list_nodes(site)[0].config.coordinators == {"coordinator-r1": "127.0.0.2:1"}


def test_override_fails_if_it_cannot_confirm_the_sites(coordinator):
    with pytest.raises(ValueError, match="network confirm-sites"):
        list(resume_coordinator(coordinator, None, ["misspelled"]))
