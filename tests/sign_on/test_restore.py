"""Single sign-on after the restore of a coordinator's backup."""

import pytest

from tests.support.api import build_count, check_problem
from tests.support.identity_provider import require_provider, start_provider
from tests.support.network import run_command, wait_until
from tests.support.recovery import restore_coordinator_on_exit


@pytest.fixture
def network(create_network):
    require_provider()
    network = create_network(site_count=1, replica_count=1, coordinator_count=1)
    network.publish_all()
    return network


def test_restore_ends_sessions_and_keeps_revocations_and_charges(network, tmp_path):
    client = network.create_client()
    with start_provider(tmp_path, network) as provider:
        provider.enable_sign_on()
        tokens = [provider.open_session(provider.set_user(name)) for name in ("kept", "revoked")]
        with restore_coordinator_on_exit(network, tmp_path):
            client.revoke_token("revoked")
            tokens.append(provider.open_session(provider.set_user("late")))
            assert network.request_release([build_count(1)], token=tokens[-1]).status == 200

        for token in tokens:
            check_problem(network.call_api("GET", "/v1/me", token=token), 401, "unauthenticated")
        assert not network.call_api("GET", "/v1/sign-on", token="").json()["is_enabled"]
        wait_until(lambda: client.get_dataset("patients").snapshot)
        provider.enable_sign_on()
        assert "suspended" in provider.request_session("kept").json()["detail"]
        run_command("analyst", "confirm", "--all", "--config", network.client_config_path)
        provider.open_session("kept")
        assert "revoked the access" in provider.request_session("revoked").json()["detail"]
        response = network.request_release([build_count(2)], token=provider.open_session("late"))
        check_problem(response, 409, "quota_exceeded")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sites record only account names")
def test_renamed_user_stays_revoked_if_a_restore_loses_the_account(network, tmp_path):
    client = network.create_client()
    with start_provider(tmp_path, network) as provider:
        provider.enable_sign_on()
        with restore_coordinator_on_exit(network, tmp_path):
            provider.open_session(provider.set_user("subject", "first"))
            client.revoke_token("first")
        wait_until(lambda: client.get_dataset("patients").snapshot)
        provider.enable_sign_on()
        assert provider.request_session(provider.set_user("subject", "second")).status != 200
