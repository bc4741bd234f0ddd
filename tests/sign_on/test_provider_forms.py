"""Forms that a valid provider or host can have, and answers that must not change a role."""

import asyncio
import shlex
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qsl, urlsplit

import pytest
import typer
from cryptography.hazmat.primitives.asymmetric import rsa
from msgspec.structs import replace

from stickystats.cli.operator.sign_on import read_authorities
from stickystats.coordinator.api.identity_provider import discover_provider
from stickystats.coordinator.api.responses import Problem
from tests.sign_on.test_id_tokens import create_certificate
from tests.support.api import check_problem
from tests.support.mock_provider import CLIENT_ID, MockProvider, format_jwk
from tests.support.network import run_command, start_network
from tests.support.sign_on import SETTINGS

OTHER_KEY = rsa.generate_private_key(65537, 2048)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    with start_network(directory, 1, replica_count=1, coordinator_count=1) as network:
        network.publish_all()
        yield network


@pytest.fixture(scope="module")
def server(network, tmp_path_factory):
    secret_path = tmp_path_factory.mktemp("secret") / "secret"
    secret_path.write_text("secret\r\n", "utf-8-sig")
    with MockProvider() as server:
        run_command(
            *("sign-on", "enable", network.directory / "coordinator", "--issuer", server.issuer),
            *("--client-id", CLIENT_ID, "--client-secret-file", secret_path),
            *("--analyst-group", "analysts", "--administrator-group", "administrators"),
            *("--name-claim", "email"),
        )
        yield server
        server.shutdown()


@pytest.fixture
def provider(server):
    server.reset_behaviour()
    return server


def sign_in(network, provider, subject="ada", **claims):
    provider.claims = {"sub": subject, "email": subject, "groups": ["analysts"]} | claims
    body = {"redirect_uri": "https://console.example/"}
    flow = network.call_api("POST", "/v1/sign-on/authorizations", body, "").json()
    body |= {"flow": "code", "code": dict(parse_qsl(urlsplit(flow["url"]).query))["nonce"]}
    body |= {name: flow[name] for name in ("code_verifier", "issuer")}
    return network.call_api("POST", "/v1/sessions", body, "")


@pytest.mark.parametrize(
    ("claims", "userinfo_status", "expected_text", "keeps_role"),
    [
        ({}, 200, "none with a role", False),
        ({}, 401, "none with a role", False),
        ({}, 403, "none with a role", False),
        ({"groups": []}, 500, "none with a role", False),
        ({}, 429, "HTTP status 429", True),
        ({}, 500, "HTTP status 500", True),
        ({"_claim_names": {"groups": "source"}}, 200, "distributed claim", True),
        ({"_claim_names": {"groups": "source"}}, 401, "distributed claim", True),
        ({"hasgroups": True}, 200, "too many groups", True),
        ({"groups": {"administrators": {}}}, 200, "no string or list", True),
    ],
    ids=str,
)
def test_role_changes_only_if_the_groups_are_stated(
    network, provider, claims, userinfo_status, expected_text, keeps_role
):
    token = sign_in(network, provider, "root", groups=["administrators"]).json()["token"]
    provider.overrides["userinfo"] = lambda *_: (userinfo_status, {"sub": "root"})
    response = sign_in(network, provider, "root", **{"groups": None} | claims)
    assert response.status in (403, 503) and expected_text in response.json()["detail"]
    assert network.create_client().get_analyst("root").is_administrator == keeps_role
    assert network.call_api("GET", "/v1/me", token=token).status == (200 if keeps_role else 401)


def test_userinfo_failure_blocks_only_an_account_whose_name_it_could_refute(network, provider):
    provider.overrides["userinfo"] = lambda *_: (500, {})
    check_problem(sign_in(network, provider, "new"), 503, "unavailable")
    provider.overrides["userinfo"] = lambda *_: (401, {})
    assert sign_in(network, provider, "new").status == 200
    provider.overrides["userinfo"] = lambda *_: (500, {})
    assert sign_in(network, provider, "new", email=None).json()["name"] == "new"


@pytest.mark.parametrize("subject", ["-Zx3Qk9", "provider|o'brien 1"])
def test_advised_link_command_works_for_any_subject(network, provider, subject):
    network.create_client().create_analyst(name := f"linked-{len(subject)}")
    detail = sign_in(network, provider, subject, email=name).json()["detail"]
    _, *words = shlex.split(detail.split("`")[1].replace("NAME", name))
    run_command(*words[:2], "--config", network.client_config_path, *words[2:])
    assert sign_in(network, provider, subject).json()["name"] == name


def test_signed_userinfo_is_verified(network, provider):
    token = provider.sign_claims({"sub": "ada", "groups": "analysts"})
    provider.overrides["userinfo"] = lambda *_: (200, token)
    assert sign_in(network, provider, groups=None).json()["role"] == "analyst"
    provider.overrides["userinfo"] = lambda *_: (200, f"{token[:-8]}AAAAAAAA")
    check_problem(sign_in(network, provider, groups=None), 503, "unavailable")


def test_unused_claims_headers_and_keys_are_ignored(network, provider):
    provider.header |= {"jwk": format_jwk(provider.key), "jku": "urn:keys", "typ": None}
    provider.keys[0] |= {"x5c": "", "key_ops": ["verify", "encrypt"], "use": "sig"}
    provider.keys[:0] = [
        {"kty": "EC", "crv": "other"},
        {"kty": "RSA"},
        format_jwk(OTHER_KEY, kid="1"),
    ]
    provider.response_headers["Content-Security-Policy"] = "x" * 20_000
    claims = {"amr": "mfa", "auth_time": "1", "at_hash": "AAAA", "nbf": None, "jti": 7}
    assert (
        sign_in(network, provider, aud=[CLIENT_ID, "api"], picture="x" * 200_000, **claims).status
        == 200
    )
    provider.header = {}
    assert sign_in(network, provider).status == 200


def test_critical_header_embedded_key_and_encryption_key_are_refused(network, provider):
    provider.header |= {"crit": ["extension"], "extension": 1}
    check_problem(sign_in(network, provider), 401, "unauthenticated")
    provider.header = {"jwk": format_jwk(provider.key)}
    provider.keys = [format_jwk(OTHER_KEY), format_jwk(provider.key, use="enc")]
    assert "bad_signature" in sign_in(network, provider).json()["detail"]


def test_signing_key_of_the_application_is_found(network, provider):
    tenant_keys = (200, {"keys": [format_jwk(OTHER_KEY, kid="tenant")]})
    provider.overrides["keys"] = lambda form, _: form.get("appid") != CLIENT_ID and tenant_keys
    assert sign_in(network, provider).status == 200


@pytest.mark.parametrize("expected", [(True, None, None), (False, CLIENT_ID, "secret")], ids=str)
def test_client_uses_the_registered_authentication_method(network, provider, expected):
    def check_credentials(form, headers):
        actual = ("Authorization" in headers, form.get("client_id"), form.get("client_secret"))
        return actual != expected and (401, {"error": "invalid_client"})

    provider.overrides["token"] = check_credentials
    assert sign_in(network, provider).status == 200


def test_device_flow_accepts_strings_and_slows_down_during_an_outage(network, provider):
    fields = {"device_code": "d", "user_code": "u", "verification_uri": provider.issuer}
    fields |= {"expires_in": "600", "interval": None}
    provider.overrides["device_authorization"] = lambda *_: (200, fields)
    device = network.call_api("POST", "/v1/sign-on/devices", token="").json()
    assert (device["expires_in"], device["interval"]) == (600, 5)
    grant = {"flow": "device", "device_code": "d", "code_verifier": device["code_verifier"]}
    for status, expected in ((428, "authorization_pending"), (503, "slow_down")):
        provider.overrides["token"] = lambda *_, status=status: (
            status,
            {"error": "authorization_pending"},
        )
        response = network.call_api("POST", "/v1/sessions", grant, "")
        assert (response.status, response.json()["status"]) == (202, expected)


def test_file_of_authorities_can_have_any_encoding(tmp_path):
    tls, path = create_certificate(), tmp_path / "authorities"
    text, expected = f"# Universität\n{tls['key']}{tls['cert']}", tls["cert"].strip()
    contents = [text.encode(name) for name in ("utf-8", "utf-8-sig", "latin-1", "utf-16")]
    for content in (*contents, ssl.PEM_cert_to_DER_cert(tls["cert"])):
        path.write_bytes(content)
        assert read_authorities(path).strip() == expected
    for content in ("", tls["key"]):
        path.write_text(content)
        with pytest.raises(typer.BadParameter, match="must hold certificates"):
            read_authorities(path)


def test_proxy_gets_its_own_login_and_none_from_netrc(tmp_path, monkeypatch):
    def refuse_tunnel(listener):
        with listener.accept()[0] as connection:
            request = connection.recv(8192).decode()
            connection.sendall(b"HTTP/1.1 407 Refused\r\nContent-Length: 0\r\n\r\n")
        return request

    (tmp_path / "netrc").write_text("default login anonymous password none\n")
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
    monkeypatch.setenv("no_proxy", "other.example")
    settings, requests = replace(SETTINGS, issuer="https://id.localhost"), []
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(60)
        for login in ("", "user:password@"):
            monkeypatch.setenv("https_proxy", f"{login}127.0.0.1:{listener.getsockname()[1]}")
            future = executor.submit(refuse_tunnel, listener)
            with pytest.raises(Problem, match=r"the proxy answered with status 407$"):
                asyncio.run(discover_provider(settings))
            requests.append(future.result())
    assert "Authorization" not in requests[0]
    assert "Proxy-Authorization: Basic dXNlcjpwYXNzd29yZA==" in requests[1]
