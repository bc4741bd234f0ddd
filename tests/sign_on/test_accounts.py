"""Accounts, roles, quotas and sessions on a running network."""

import json
import subprocess
import sys
from decimal import Decimal

import pytest
import tomli_w

from stickystats.client.client import Client
from stickystats.client.configuration import Configuration
from stickystats.client.errors import ConfigurationError, Unauthenticated
from tests.support.api import build_count, check_problem, wait_until_ready
from tests.support.identity_provider import read_access_log, require_provider, start_provider
from tests.support.network import run_command, wait_until


def get_caller(network, token, **options):
    return network.call_api("GET", "/v1/me", token=token, **options)


def test_session_works_on_every_replica_and_through_a_failover(network, provider):
    leader, (first, second) = (
        network.get_leader("coordinator"),
        network.get_followers("coordinator"),
    )
    token = provider.open_session(provider.set_user("s-1", "Failover"))
    for node in network.urls:
        caller = get_caller(network, token, node=node).json()
        assert (caller["name"], caller["is_administrator"]) == ("failover", False)
        assert caller["identity"] == {"issuer": provider.issuer, "subject": "s-1"}
    grant = provider.create_grant("s-1", node=leader)
    network.kill_node(leader)
    wait_until_ready(network, first, second)
    assert network.request_release([build_count(1)], token=token, node=first).status == 200
    later_token = network.call_api("POST", "/v1/sessions", grant, "", node=second).json()["token"]
    assert network.call_api("DELETE", "/v1/sessions/current", token=token).status == 204
    network.start_node(leader)
    wait_until_ready(network, leader)
    for node in network.urls:
        check_problem(get_caller(network, token, node=node), 401, "unauthenticated")
        assert get_caller(network, later_token, node=node).status == 200


def test_new_session_name_or_role_gives_no_new_quota(network, provider):
    token = provider.open_session(provider.set_user("s-2", "spender"))
    assert network.request_release([build_count(2)], token=token).status == 200
    token = provider.open_session(provider.set_user("s-2", "renamed"))
    assert get_caller(network, token).json()["name"] == "spender"
    check_problem(network.request_release([build_count(3)], token=token), 409, "quota_exceeded")
    check_problem(network.call_api("GET", "/v1/analysts", token=token), 403, "forbidden")

    provider.open_session(provider.set_user("s-2", groups=["other", "administrators"]))
    assert network.request_release([build_count(3)], token=token).status == 200
    provider.open_session(provider.set_user("s-2"))
    quota = get_caller(network, token).json()["quota"]["patients"]
    assert (quota["total"], quota["charged"], quota["is_default"]) == ("0.01", "0.02", True)
    script_token = network.create_client().replace_token("spender").token
    response = network.request_release([build_count(4)], token=script_token)
    check_problem(response, 409, "quota_exceeded")


def test_user_without_a_mapped_group_loses_role_and_sessions(network, provider):
    token = provider.open_session(provider.set_user("leaver", groups=["administrators"]))
    for subject in ("leaver", "outsider"):
        provider.set_user(subject, groups=["other"])
        check_problem(provider.request_session(subject), 403, "forbidden")
    check_problem(get_caller(network, token), 401, "unauthenticated")
    assert not network.create_client().get_analyst("leaver").is_administrator
    assert network.call_api("GET", "/v1/analysts/outsider").status == 404


def test_sign_in_without_a_name_claim_still_sets_the_role(network, provider):
    token = provider.open_session(provider.set_user("unnamed", groups=["administrators"]))
    with provider.change_id_tokens(preferred_username=7, groups=["analysts"]):
        provider.open_session("unnamed")
    assert not get_caller(network, token).json()["is_administrator"]
    with provider.change_id_tokens(preferred_username=7, groups=[]):
        check_problem(provider.request_session("unnamed"), 403, "forbidden")
    assert read_access_log(network)[-1]["subject"] == "unnamed"
    check_problem(get_caller(network, token), 401, "unauthenticated")


@pytest.mark.parametrize("name", ["a/../admin", "%61dmin", "a/token", "a?b#c", "{x}"])
def test_name_with_url_syntax_can_be_revoked(network, provider, name):
    token = provider.open_session(provider.set_user(f"s-{name.encode().hex()}", name))
    network.create_client().revoke_token(name)
    check_problem(get_caller(network, token), 401, "unauthenticated")


def test_last_administrator_loses_its_sessions_but_not_its_role(create_network, tmp_path):
    require_provider()
    network = create_network(site_count=1, replica_count=1, coordinator_count=1)
    with start_provider(tmp_path, network) as provider:
        provider.enable_sign_on()
        network.create_client().link_identity("admin", "operator")
        for groups, expected_text in ((["analysts"], "only administrator"), ([], "none with")):
            token = provider.open_session(provider.set_user("operator", groups=["administrators"]))
            response = provider.request_session(provider.set_user("operator", groups=groups))
            assert expected_text in check_problem(response, 403, "forbidden")["detail"]
            check_problem(get_caller(network, token), 401, "unauthenticated")
            assert get_caller(network, network.token).json()["is_administrator"]
        provider.open_session(provider.set_user("successor", groups=["administrators"]))
        provider.open_session(provider.set_user("operator"))
        assert not get_caller(network, network.token).json()["is_administrator"]


def test_revocation_ends_sessions_and_sign_in_until_the_token_is_replaced(network, provider):
    token, client = provider.open_session(provider.set_user("revoked")), network.create_client()
    client.revoke_token("revoked")
    for node in network.urls:
        check_problem(get_caller(network, token, node=node), 401, "unauthenticated")
    provider.set_user("revoked", "new-name")
    check_problem(provider.request_session("revoked"), 403, "forbidden")
    client.replace_token("revoked")
    assert get_caller(network, provider.open_session("revoked")).json()["name"] == "revoked"
    check_problem(get_caller(network, token), 401, "unauthenticated")


def test_existing_name_needs_a_link_and_keeps_its_quota(network, provider):
    network.create_client().create_analyst("Zoë Li", {"patients": "0.5"})
    response = network.call_api("POST", "/v1/analysts", {"name": " ZOE  l\u0456"})
    assert "another spelling" in check_problem(response, 400, "invalid_request")["detail"]
    for name in ("admin", "zoe li"):
        response = provider.request_session(provider.set_user("s-3", name))
        assert "analyst link NAME s-3" in check_problem(response, 403, "forbidden")["detail"]
    run_command("analyst", "link", "Zoë Li", "s-3", "--config", network.client_config_path)
    caller = get_caller(network, provider.open_session("s-3")).json()
    assert (caller["name"], caller["quota"]["patients"]["total"]) == ("Zoë Li", "0.5")


def test_revocation_by_the_provider_spelling_names_the_account(network, provider):
    token = provider.open_session(provider.set_user("s-case", "Grace Hopper"))
    options = ("--config", network.client_config_path)
    result = run_command("analyst", "revoke", "Grace Hopper", *options, check=False)
    assert result.returncode == 1 and "did you mean 'grace hopper'?" in result.stderr
    assert get_caller(network, token).status == 200


def test_block_covers_other_spellings_and_a_rename(network, provider):
    site_directory = network.directory / "site-01"
    run_command("site", "policy", site_directory, "--dataset", "patients", "--block", "Mallory ")
    for name in ("m\u0430llory", "innocent"):
        token = provider.open_session(provider.set_user("s-4", name))
        check_problem(network.request_release([build_count(5)], token=token), 409, "site_policy")
    dataset = network.call_api("GET", "/v1/datasets/patients", token=token).json()
    assert dataset["sites"][0]["policy"]["blocked_analysts"] == ["Mallory "]


def test_session_expires_and_disable_ends_sessions(network, reconfigured_provider):
    provider = reconfigured_provider
    token = provider.open_session(provider.set_user("expiring"))
    run_command("sign-on", "disable", network.directory / "coordinator")
    check_problem(get_caller(network, token), 401, "unauthenticated")
    check_problem(network.call_api("POST", "/v1/sign-on/devices", token=""), 404, "not_found")
    provider.enable_sign_on("--session-hours", 1 / 3600, "--linked-only")
    check_problem(provider.request_session(provider.set_user("unlinked")), 403, "forbidden")
    token = provider.open_session("expiring")
    wait_until(lambda: get_caller(network, token).status == 401)
    assert "the session expired at" in get_caller(network, token).json()["detail"]


def test_log_has_sign_ins_failures_and_changes_but_no_secret(network, provider):
    start_index = len(read_access_log(network))
    grant = provider.create_grant(provider.set_user("auditor", groups=["administrators"]))
    token = network.call_api("POST", "/v1/sessions", grant, "").json()["token"]
    new_token = network.call_api("POST", "/v1/analysts", {"name": "a"}, token).json()["token"]
    network.call_api("PUT", "/v1/analysts/a/quota", {"patients": "0.3"}, token)
    network.call_api("POST", "/v1/analysts", {"token": new_token}, token)
    network.call_api("DELETE", "/v1/analysts/auditor/token", token=new_token)
    network.call_api("DELETE", "/v1/sessions/current", token=token)
    get_caller(network, token)
    expected_records = [
        {"event": "signed_in", "analyst": "auditor", "role": "administrator", "flow": "code"},
        {"event": "administrator_change", "administrator": "auditor", "body": '{"name": "a"}'},
        {"parameters": {"name": "a"}, "body": '{"patients": "0.3"}', "status": 200},
        {"event": "administrator_change", "body": "", "status": 400},
        {"event": "call_forbidden", "analyst": "a"},
        {"event": "signed_out", "analyst": "auditor"},
        {"event": "token_rejected"},
    ]
    records = read_access_log(network)
    for record, expected in zip(records[start_index:], expected_records, strict=True):
        assert record.items() >= expected.items()
    assert records[0]["settings"]["administrator_groups"] == ["administrators"]
    logs = "".join(line for name in network.nodes for line in network.read_log(name))
    secrets = (token, new_token, network.token, grant["code"], grant["code_verifier"])
    assert not any(secret in logs for secret in secrets)


@pytest.fixture
def config_path(network, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("STICKYSTATS_CONFIG", str(path := tmp_path / "client.toml"))
    path.write_text(tomli_w.dumps({"urls": list(network.urls.values())}))
    return path


def run_login(provider, before_confirmation=lambda: None, **login_fields):
    command = [sys.executable, "-m", "stickystats", "login"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, **options) as process:
        try:
            url = process.stdout.readline().split()[-1]
            before_confirmation()
            provider.submit_forms(url, **login_fields)
            output = process.stdout.read()
            return process.wait(), output
        finally:
            process.kill()


def test_login_serves_commands_and_python_until_logout(network, provider, config_path):
    with pytest.raises(ConfigurationError, match="run `stickystats login`"):
        Client.from_config()
    leader = network.get_leader("coordinator")
    subject = provider.set_user("device")
    status, output = run_login(provider, lambda: network.kill_node(leader), subject=subject)
    network.start_node(leader)
    assert status == 0 and "Signed in as device (analyst) until" in output
    config = Configuration(config_path)
    assert config.session_path.stat().st_mode & 0o777 == 0o600
    assert config.read_session().token not in output
    with Client.from_config() as client:
        client.count("patients", where="age > 90", rho="0.001")
        caller = json.loads(run_command("analyst", "show", "--json").stdout)
        assert Decimal(caller["quota"]["patients"]["charged"]) == Decimal("0.001")
        assert run_command("logout").stdout == "Signed out device.\n"
        with pytest.raises(Unauthenticated, match="run `stickystats login`"):
            client.get_analyst()
    assert not config.session_path.exists()


def test_denied_login_stores_no_session(provider, config_path):
    status, output = run_login(provider, deny="1")
    assert status == 1 and "access_denied" in output
    assert Configuration(config_path).read_session() is None


def test_session_overrides_the_token_even_after_it_expires(network, provider, config_path):
    config_path.write_text(network.client_config_path.read_text())
    assert run_login(provider, subject=provider.set_user("device"))[0] == 0
    assert Client.from_config().get_analyst().name == "device"
    assert Client.from_config(token=network.token).get_analyst().name == "admin"
    path = Configuration(config_path).session_path
    path.write_text(
        json.dumps(json.loads(path.read_text()) | {"expires_at": "2020-01-01T00:00:00Z"})
    )
    assert "has expired" in run_command("analyst", "show", check=False).stderr
    run_command("logout")
    assert Client.from_config().get_analyst().name == "admin"


def test_session_does_not_yield_to_the_token_when_urls_change(network, provider, config_path):
    urls = list(network.urls.values())
    config_path.write_text(tomli_w.dumps({"urls": urls[:2], "token": network.token}))
    assert run_login(provider, subject=provider.set_user("device"))[0] == 0
    config_path.write_text(tomli_w.dumps({"urls": urls[:1], "token": network.token}))
    assert Client.from_config().get_analyst().name == "device"
    config_path.write_text(tomli_w.dumps({"urls": urls, "token": network.token}))
    with pytest.raises(Unauthenticated, match="is for other `urls`"):
        Client.from_config()
    run_command("logout")
    assert Client.from_config().get_analyst().name == "admin"
