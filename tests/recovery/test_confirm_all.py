"""`analyst confirm --all` after a restore of the coordinator."""

from tests.support.network import run_command
from tests.support.recovery import restore_coordinator_on_exit, start_ages_network


def test_confirm_all_reactivates_the_suspended_tokens_only(create_network, tmp_path):
    network = start_ages_network(
        create_network, tmp_path, site_count=1, replica_count=1, coordinator_count=1
    )
    options = ("--config", network.client_config_path)
    tokens = [
        network.call_api("POST", "/v1/analysts", {"name": name}).json()["token"]
        for name in ("ann", "bob", "eve")
    ]
    with restore_coordinator_on_exit(network, tmp_path):
        pass
    run_command("analyst", "revoke", "eve", *options)
    assert run_command("analyst", "confirm", *options, check=False).returncode == 2
    assert network.call_api("GET", "/v1/me", token=tokens[0]).status == 401
    run_command("analyst", "confirm", "--all", *options)
    assert [network.call_api("GET", "/v1/me", token=token).status for token in tokens] == [
        200,
        200,
        401,
    ]
