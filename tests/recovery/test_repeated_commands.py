"""A repeated `site init`, and an override whose confirmation fails."""

import ssl

import pytest

from stickystats.cluster.certificates.site_keys import read_member
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.network import OperatorClient, hash_certificate
from stickystats.cluster.override import resume_coordinator
from stickystats.cluster.provisioning import joining
from stickystats.cluster.provisioning.replacement import Addresses, replace_replica
from stickystats.coordinator.state.commands import RedeemInvitation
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


def test_site_that_joined_under_an_earlier_version_keeps_a_newer_address(coordinator, tmp_path):
    site, client = tmp_path / "site", OperatorClient(coordinator)
    invitation = client.invite_site("north", tmp_path / "invitation")
    addresses = {"coordinator-r1": "127.0.0.2:1"}
    authority = invitation.coordinator_authority.encode()
    joining.create_site_directory(site, "north", {"north-r1": "127.0.0.2:2"}, addresses, authority)
    certificate_hash = hash_certificate(ssl.PEM_cert_to_DER_cert(invitation.certificate))
    site_authority = (site / "authority.pem").read_bytes()
    client.submit_command(RedeemInvitation(certificate_hash, read_member(site), site_authority))
    joining.init_site(site, invitation)
    assert list_nodes(site)[0].config.coordinators == addresses


def test_override_fails_if_it_cannot_confirm_the_sites(coordinator):
    with pytest.raises(ValueError, match="network confirm-sites"):
        list(resume_coordinator(coordinator, None, ["misspelled"]))
