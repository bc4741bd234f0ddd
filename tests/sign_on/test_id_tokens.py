"""What the coordinator accepts from the provider, and from a caller without a token."""

import ipaddress
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from urllib.parse import parse_qsl, urlsplit

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from stickystats.coordinator.api.endpoints.sign_on import SIGN_IN_CALL_BURST
from stickystats.coordinator.api.identity_provider import check_provider_url
from tests.integration.test_openapi import SIGN_IN_ROUTES, CheckedApi
from tests.support.api import check_problem, map_concurrently
from tests.support.identity_provider import CLIENT_SECRET, read_access_log, start_provider
from tests.support.network import wait_until

# With both in the ID token, the userinfo endpoint is not called.
PROFILE_CLAIMS = {"preferred_username": "refused", "groups": ["analysts"]}


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"iss": "http://127.0.0.1/other"}, "iss"),
        ({"iss": None}, "iss"),
        ({"aud": "confidential"}, "aud"),
        ({"aud": ["public", "confidential"], "azp": "confidential"}, "azp"),
        ({"nonce": "0" * 64}, "nonce"),
        ({"nonce": None}, "nonce"),
        ({"exp": 1_000_000_000}, "expired"),
        ({"exp": None}, "exp"),
        ({"iat": 9_000_000_000}, "future"),
        ({"sub": "another-subject"}, "userinfo"),
        ({"sub": 7}, "invalid"),
        ({"sub": "", **PROFILE_CLAIMS}, "sub"),
        ({"sub": "\ud800", **PROFILE_CLAIMS}, "surrogate"),
        ({"preferred_username": "\ud800"}, "surrogate"),
        ({"iat": -1e30}, "iat"),
        ({"iat": "1"}, "iat"),
        ({"iat": None}, "iat"),
        ({"nbf": 9_000_000_000}, "not yet valid"),
        ({"aud": []}, "aud"),
        ({"aud": "xpublicx"}, "aud"),
        ({"signature": "wrong_key"}, "bad_signature"),
        ({"signature": "unknown_key"}, "invalid_key_id"),
        ({"signature": "symmetric"}, "invalid"),
        ({"signature": "none"}, "invalid"),
    ],
    ids=str,
)
def test_invalid_id_token_is_refused_and_logged(network, provider, changes, expected_text):
    with provider.change_id_tokens(**changes):
        response = provider.request_session(provider.set_user("refused"))
    detail = check_problem(response, 401, "unauthenticated")["detail"]
    assert "ID token is invalid" in detail and expected_text in detail
    record = read_access_log(network)[-1]
    assert (record["event"], record["reason"]) == ("sign_in_failed", detail)
    assert network.call_api("GET", "/v1/analysts/refused").status == 404


@pytest.mark.parametrize("groups", [{"administrators": 1}, [["administrators"]], "xadministrators"])
def test_malformed_groups_give_no_role(provider, groups):
    with provider.change_id_tokens(groups=groups):
        check_problem(provider.request_session(provider.set_user("malformed")), 403, "forbidden")


def test_claims_of_the_id_token_override_userinfo(provider):
    with provider.change_id_tokens(preferred_username="In-Token", groups="administrators"):
        session = provider.request_session(provider.set_user("in-userinfo")).json()
    assert (session["name"], session["role"]) == ("in-token", "administrator")


def test_code_needs_its_verifier_and_issuer_and_works_once(network, provider):
    subject = provider.set_user("ada")
    for changes in ({"code_verifier": "x" * 43}, {"issuer": "http://127.0.0.1/other"}):
        check_problem(provider.request_session(subject, **changes), 401, "unauthenticated")
    grant = provider.create_grant(subject)
    assert network.call_api("POST", "/v1/sessions", grant, token="").status == 200
    response = network.call_api("POST", "/v1/sessions", grant, token="")
    assert "invalid_grant" in check_problem(response, 401, "unauthenticated")["detail"]


def test_session_outlives_an_outage_and_rotated_keys_apply_at_once(network, provider):
    token = provider.open_session(provider.set_user("ada"))
    provider.stop_server()
    response = network.call_api("POST", "/v1/sign-on/devices", token="")
    provider.start_server()
    assert "identity provider" in check_problem(response, 503, "unavailable")["detail"]
    for session_token in (token, provider.open_session("ada")):
        assert network.call_api("GET", "/v1/me", token=session_token).json()["name"] == "ada"


def test_confidential_client_and_its_secret(network, reconfigured_provider, tmp_path):
    provider, secret_path = reconfigured_provider, tmp_path / "secret"
    for secret, expected_status in (("a wrong secret", 401), (f"{CLIENT_SECRET}\n", 200)):
        secret_path.write_text(secret)
        provider.enable_sign_on("--client-secret-file", secret_path, client_id="confidential")
        assert provider.request_session(provider.set_user("ada")).status == expected_status
    assert network.call_api("POST", "/v1/sign-on/devices", token="").status == 200
    assert not any(
        CLIENT_SECRET in line for name in network.urls for line in network.read_log(name)
    )


def test_email_names_an_account_only_if_verified(reconfigured_provider):
    provider = reconfigured_provider
    provider.enable_sign_on("--name-claim", "email", "--scope", "openid profile email")
    check_problem(provider.request_session(provider.set_user("eve")), 403, "forbidden")
    provider.set_user("eve", email="eve@example.org", email_verified=False)
    check_problem(provider.request_session("eve"), 403, "forbidden")
    with provider.change_id_tokens(email="eve@example.org", groups=["analysts"]):
        check_problem(provider.request_session("eve"), 403, "forbidden")
    provider.set_user("eve", email="eve@example.org", email_verified=True)
    assert provider.request_session("eve").json()["name"] == "eve@example.org"


def create_certificate():
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name, day = x509.Name.from_rfc4514_string("CN=provider"), timedelta(days=1)
    address = x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    builder = builder.add_extension(x509.SubjectAlternativeName([address]), critical=False)
    pem, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    return {
        "key": key.private_bytes(pem, key_format, serialization.NoEncryption()).decode(),
        "cert": builder.sign(key, hashes.SHA256()).public_bytes(pem).decode(),
    }


def test_other_issuer_needs_its_authority_and_shares_no_account(
    network, reconfigured_provider, tmp_path
):
    reconfigured_provider.open_session(reconfigured_provider.set_user("ada"))
    tls = create_certificate()
    (tmp_path / "ca.pem").write_text(tls["cert"])
    with start_provider(tmp_path, network, tls) as provider:
        assert "CERTIFICATE_VERIFY_FAILED" in provider.enable_sign_on(check=False).stderr
        provider.enable_sign_on("--ca-file", tmp_path / "ca.pem")
        check_problem(provider.request_session(provider.set_user("ada")), 403, "forbidden")
        network.create_client().link_identity("ada", "ada")
        assert provider.request_session("ada").json()["name"] == "ada"
    reconfigured_provider.enable_sign_on()
    network.create_client().link_identity("ada", "ada")


def test_enable_refuses_a_misspelled_issuer(network, provider):
    result = provider.enable_sign_on(issuer=f"{provider.issuer}/", check=False)
    assert result.returncode == 1 and f"its issuer is {provider.issuer!r}" in result.stderr
    assert network.call_api("GET", "/v1/sign-on", token="").json()["issuer"] == provider.issuer


@pytest.mark.parametrize(
    ("url", "issuer"),
    [
        ("http://id.example", "http://id.example"),
        ("http://127.0.0.1", "https://id.example"),
        ("javascript://id.example/", "https://id.example"),
        ("https://", "https://id.example"),
    ],
)
def test_url_without_tls_is_refused(url, issuer):
    with pytest.raises(ValueError, match="must be an https URL"):
        check_provider_url(url, issuer)


def test_routes_are_as_described(network, provider):
    api, redirect_uri = CheckedApi(network), f"{next(iter(network.urls.values()))}/"
    body = {"redirect_uri": redirect_uri, "requires_login": True}
    flow = api.call_route("POST /v1/sign-on/authorizations", 200, body=body, token="")
    query = dict(parse_qsl(urlsplit(flow["url"]).query))
    assert (query["code_challenge_method"], query["prompt"]) == ("S256", "login")
    assert flow["code_verifier"] not in flow["url"]
    device = api.call_route("POST /v1/sign-on/devices", 200, token="")
    grant = {"flow": "device"} | {key: device[key] for key in ("device_code", "code_verifier")}
    api.call_route("POST /v1/sessions", 202, body=grant, token="")
    grant = provider.create_grant(provider.set_user("described"))
    token = api.call_route("POST /v1/sessions", 200, body=grant, token="")["token"]
    api.call_route("POST /v1/sessions", 401, body=grant, token="")
    api.call_route("PUT /v1/analysts/{name}/identity", 200, "described", {"subject": "described"})
    api.call_route("DELETE /v1/sessions/current", 400)
    api.call_route("DELETE /v1/sessions/current", 204, token=token)
    assert api.succeeded_routes == SIGN_IN_ROUTES
    for route in ("POST /v1/sessions", "POST /v1/sign-on/authorizations"):
        for body in (b"", b"{", b"[]", b'{"flow": "code"}', b'{"redirect_uri": "javascript:1"}'):
            api.call_route(route, 400, body=body, token="")
        api.call_route(route, 413, body=b" " * 20_000, token="")


def test_replica_does_not_import_the_libraries_at_start():
    program = (
        "import sys, stickystats.cluster.node, stickystats.coordinator.server.service;"
        "print(sorted({'authlib', 'joserfc'} & sys.modules.keys()))"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "[]\n"


def test_failures_without_a_token_are_rate_limited(network, provider):
    grant = provider.create_grant(provider.set_user("ada")) | {"issuer": "other"}

    def send_grants(_):
        return [network.call_api("POST", "/v1/sessions", grant, "").status for _ in range(20)]

    def is_limited():
        return any(429 in statuses for statuses in map_concurrently(send_grants, range(10)))

    record_count, start_s = len(read_access_log(network)), time.monotonic()
    wait_until(is_limited)
    max_record_count = SIGN_IN_CALL_BURST + time.monotonic() - start_s
    assert len(read_access_log(network)) - record_count <= max_record_count
    assert network.call_api("GET", "/v1/me").status == 200
    wait_until(lambda: network.call_api("POST", "/v1/sign-on/devices", token="").status == 200)
