"""Tokens after the restore of a coordinator's backup."""

import pytest

from stickystats.cluster.provisioning.joining import JoinError, init_site
from tests.support.api import check_problem
from tests.support.network import run_command, wait_until
from tests.support.organisations import get_operator
from tests.support.recovery import restore_coordinator_on_exit


def test_restore_suspends_tokens_until_they_are_confirmed_or_replaced(create_network, tmp_path):
    network = create_network(site_count=1, replica_count=1, coordinator_count=1)
    client = network.create_client()
    tokens = {name: client.create_analyst(name).token for name in ("revoked", "kept", "replaced")}
    tokens["deputy"] = client.create_analyst("deputy", is_administrator=True).token
    with restore_coordinator_on_exit(network, tmp_path):
        client.revoke_token("revoked")
        client.revoke_token("deputy")

    for name, token in tokens.items():
        problem = check_problem(
            network.call_api("GET", "/v1/me", token=token), 401, "unauthenticated"
        )
        # The site repeats the lost revocations once it has connected.
        assert "suspended" in problem["detail"] or name in ("revoked", "deputy")
    run_command("analyst", "confirm", "kept", "--config", network.client_config_path)
    tokens["replacement"] = client.replace_token("replaced").token
    active_names = [
        name
        for name, token in tokens.items()
        if network.call_api("GET", "/v1/me", token=token).status == 200
    ]
    assert active_names == ["kept", "replacement"]


def test_restore_admits_only_the_confirmed_sites(create_network, tmp_path):
    network = create_network(site_count=2, replica_count=1, coordinator_count=1)
    invitation = get_operator(network).invite_site("site-03", tmp_path / "invitation.json")
    with restore_coordinator_on_exit(network, tmp_path, "--removed-site", "site-02"):
        pass
    operator, expected = get_operator(network), {"site-01": "connected", "site-02": "removed"}
    expected["site-03"] = "disconnected"  # The lost entries can have joined it to a new dataset.
    wait_until(
        lambda: {site.name: site.state for site in operator.get_overview().sites} == expected
    )
    with pytest.raises(JoinError):
        init_site(tmp_path / "site-03", invitation, 1, timeout_s=1)
    operator.remove_site("site-03")
    assert [site.name for site in operator.get_overview().sites] == ["site-01", "site-02"]
