"""The coordinator as a client of an OpenID Connect provider.

An ID token is accepted only from the provider's token endpoint, never from a caller. The signing
keys are fetched for each token, so a rotation or a withdrawal applies at once. Importing this
module loads Authlib, so a replica does that at its first sign-in.
"""

import asyncio
import ssl
from base64 import b64encode
from functools import lru_cache
from hashlib import sha256
from typing import Annotated, Any, NamedTuple, TypeVar
from urllib.parse import quote, urlsplit

import aiohttp
import msgspec
from authlib.oauth2.rfc6749.parameters import prepare_grant_uri
from authlib.oauth2.rfc7636 import create_s256_code_challenge
from authlib.oidc.core import CodeIDToken
from joserfc import jwt
from joserfc.errors import JoseError
from joserfc.jwk import KeySet
from joserfc.jws import JWSRegistry

from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.sign_on_settings import SignOnSettings
from stickystats.query.errors import quote_input
from stickystats.runtime.config import is_loopback

T = TypeVar("T")

PROVIDER_TIMEOUT_S = 5.0
MAX_RESPONSE_BYTES = 1 << 20
CLOCK_SKEW_S = 60
DEVICE_GRANT_TYPE = "urn:ietf:params:oauth:grant-type:device_code"
PENDING_ERROR_CODES = ("authorization_pending", "slow_down")
SIGNATURE_ALGORITHMS = [
    *(f"{family}{bit_count}" for family in ("RS", "PS", "ES") for bit_count in (256, 384, 512)),
    *("Ed25519", "EdDSA"),
]


class Metadata(msgspec.Struct):
    issuer: str
    authorization_endpoint: str
    token_endpoint: str
    jwks_uri: str
    device_authorization_endpoint: str | None = None
    userinfo_endpoint: str | None = None
    token_endpoint_auth_methods_supported: tuple[str, ...] = ("client_secret_basic",)


class DeviceAuthorization(msgspec.Struct):
    device_code: str
    user_code: str
    verification_uri: str
    expires_in: int
    verification_uri_complete: str | None = None
    interval: int = 5


class _Tokens(msgspec.Struct):
    id_token: str
    access_token: Annotated[str, msgspec.Meta(pattern=r"\A[ -~]+\Z")]


class _RequiredClaims(msgspec.Struct):
    sub: Annotated[str, msgspec.Meta(min_length=1)]
    iat: Annotated[float, msgspec.Meta(ge=0)]


class _ErrorResponse(msgspec.Struct):
    error: str


class Claims(NamedTuple):
    subject: str
    issued_ms: int
    name: str | None  # `None` if the claim is missing, or is an unverified email address.
    groups: list[str]


class GrantError(Problem):
    """An OAuth error response. Its description is dropped, since it can quote a code."""

    def __init__(self, error_code: str) -> None:
        detail = f"the identity provider refused the sign-in with {quote_input(error_code)}"
        super().__init__("unauthenticated", detail)
        self.error_code = error_code


def check_provider_url(url: str, issuer: str) -> None:
    """Raise ValueError unless `url` has TLS, or it and `issuer` are on loopback."""
    parts, hosts = urlsplit(url), [urlsplit(item).hostname or "" for item in (url, issuer)]
    allows_plaintext = parts.scheme == "http" and all(map(is_loopback, hosts))
    if not parts.hostname or not (parts.scheme == "https" or allows_plaintext):
        raise ValueError(f"{quote_input(url)} must be an https URL")


def _derive_nonce(code_verifier: str) -> str:
    """Binds the ID token to the holder of `code_verifier`, with no state at the coordinator."""
    return sha256(f"nonce {code_verifier}".encode()).hexdigest()


def _create_challenge(code_verifier: str) -> dict[str, Any]:
    challenge = create_s256_code_challenge(code_verifier)
    return {"code_challenge": challenge, "code_challenge_method": "S256"}


def _reject_id_token(reason: str) -> Problem:
    return Problem("unauthenticated", f"the identity provider's ID token is invalid: {reason}")


def _report_failure(reason: str) -> Problem:
    return Problem("unavailable", f"the identity provider failed: {reason}")


@lru_cache(maxsize=1)
def _create_tls_context(authority: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=authority)


class IdentityProvider:
    """Serves one API call. Methods raise `Problem`."""

    def __init__(self, settings: SignOnSettings, metadata: Metadata) -> None:
        self._settings = settings
        self.metadata = metadata

    def build_authorization_url(
        self, redirect_uri: str, state: str, code_verifier: str, requires_login: bool
    ) -> str:
        return prepare_grant_uri(
            self.metadata.authorization_endpoint,
            self._settings.client_id,
            "code",
            redirect_uri,
            self._settings.scope,
            state,
            nonce=_derive_nonce(code_verifier),
            prompt="login" if requires_login else None,
            **_create_challenge(code_verifier),
        )

    async def authorize_device(self, code_verifier: str) -> DeviceAuthorization:
        if (url := self.metadata.device_authorization_endpoint) is None:
            raise Problem("not_found", "the identity provider does not offer the device flow")
        form = {"scope": self._settings.scope, **_create_challenge(code_verifier)}
        return await self._post_form(url, form, DeviceAuthorization)

    async def redeem_code(self, code: str, redirect_uri: str, code_verifier: str) -> Claims:
        form = {"grant_type": "authorization_code", "code": code, "redirect_uri": redirect_uri}
        return await self._redeem_grant(form, code_verifier, _derive_nonce(code_verifier))

    async def redeem_device_code(self, device_code: str, code_verifier: str) -> Claims | str:
        """Return one of `PENDING_ERROR_CODES` until the user has confirmed the code."""
        form = {"grant_type": DEVICE_GRANT_TYPE, "device_code": device_code}
        try:
            return await self._redeem_grant(form, code_verifier, None)
        except GrantError as error:
            if error.error_code in PENDING_ERROR_CODES:
                return error.error_code
            raise

    async def _redeem_grant(
        self, form: dict[str, str], code_verifier: str, nonce: str | None
    ) -> Claims:
        settings, metadata = self._settings, self.metadata
        form = form | {"code_verifier": code_verifier}
        tokens = await self._post_form(metadata.token_endpoint, form, _Tokens)
        keys = await _fetch_json(settings, metadata.jwks_uri, dict[str, Any])
        claims = self._validate_id_token(tokens, keys, nonce)
        needed_claims = {settings.name_claim, settings.groups_claim}
        if settings.name_claim == "email":
            needed_claims.add("email_verified")
        if not needed_claims <= claims.keys() and metadata.userinfo_endpoint is not None:
            headers = {"Authorization": f"Bearer {tokens.access_token}"}
            profile = await _fetch_json(
                settings, metadata.userinfo_endpoint, dict[str, Any], headers=headers
            )
            if profile.get("sub") != claims["sub"]:
                raise _reject_id_token("its `sub` differs from that of the userinfo response")
            claims = profile | claims
        return self._read_claims(claims)

    def _validate_id_token(self, tokens: _Tokens, keys: Any, nonce: str | None) -> dict[str, Any]:
        settings = self._settings
        registry = JWSRegistry(algorithms=SIGNATURE_ALGORITHMS, strict_check_header=False)
        try:
            token = jwt.decode(tokens.id_token, KeySet.import_key_set(keys), registry=registry)
            claims = CodeIDToken(
                token.claims,
                token.header,
                {"iss": {"essential": True, "value": settings.issuer}},
                {
                    "client_id": settings.client_id,
                    "nonce": nonce,
                    "access_token": tokens.access_token,
                },
            )
            claims.validate(leeway=CLOCK_SKEW_S)
            # Unlike the parser of `jwt.decode`, the encoder rejects a lone surrogate.
            msgspec.json.encode((claims["sub"], claims.get(settings.name_claim)))
            msgspec.convert(dict(claims), _RequiredClaims)
        except (JoseError, ValueError, KeyError, TypeError) as error:
            raise _reject_id_token(str(error)[:200].rstrip(": ")) from None
        return dict(claims)

    def _read_claims(self, claims: dict[str, Any]) -> Claims:
        name_claim, groups = self._settings.name_claim, claims.get(self._settings.groups_claim)
        is_unverified = name_claim == "email" and claims.get("email_verified") in (False, "false")
        name = claims.get(name_claim)
        name = name.strip().lower() if isinstance(name, str) and not is_unverified else None
        groups = groups if isinstance(groups, list) else [groups]
        groups = [group for group in groups if isinstance(group, str)]
        return Claims(claims["sub"], int(claims["iat"]) * 1000, name, groups)

    async def _post_form(self, url: str, form: dict[str, str], response_type: type[T]) -> T:
        client_id, secret = self._settings.client_id, self._settings.client_secret
        form, headers = form | {"client_id": client_id}, {}
        if secret and "client_secret_basic" in self.metadata.token_endpoint_auth_methods_supported:
            credentials = f"{quote(client_id, safe='')}:{quote(secret, safe='')}"
            headers["Authorization"] = f"Basic {b64encode(credentials.encode()).decode()}"
        elif secret:
            form["client_secret"] = secret
        return await _fetch_json(self._settings, url, response_type, form, headers)


async def discover_provider(settings: SignOnSettings) -> IdentityProvider:
    url = f"{settings.issuer.rstrip('/')}/.well-known/openid-configuration"
    metadata = await _fetch_json(settings, url, Metadata)
    if metadata.issuer != settings.issuer:
        raise _report_failure(f"its issuer is {metadata.issuer[:300]!r}, not {settings.issuer!r}")
    try:  # The browser opens this one. `_fetch_json` checks the others.
        check_provider_url(metadata.authorization_endpoint, settings.issuer)
    except ValueError as error:
        raise _report_failure(str(error)) from None
    return IdentityProvider(settings, metadata)


async def _fetch_json(
    settings: SignOnSettings,
    url: str,
    response_type: type[T],
    form: dict[str, str] | None = None,
    headers: dict[str, str] | None = None,
) -> T:
    try:
        check_provider_url(url, settings.issuer)
        async with aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(PROVIDER_TIMEOUT_S),
            trust_env=not is_loopback(urlsplit(url).hostname or ""),  # For HTTPS_PROXY.
        ) as session:
            response = await session.request(
                "GET" if form is None else "POST",
                url,
                data=form,
                headers={"Accept": "application/json", **(headers or {})},
                allow_redirects=False,
                ssl=await asyncio.to_thread(_create_tls_context, settings.authority),
            )
            body = await _read_body(response)
        if form is not None and response.status in (400, 401, 403):
            raise GrantError(msgspec.json.decode(body, type=_ErrorResponse).error)
        if response.status != 200:
            raise ValueError(f"HTTP status {response.status}")
        return msgspec.json.decode(body, type=response_type)
    except TimeoutError:
        raise _report_failure(f"{url}: no response in {PROVIDER_TIMEOUT_S:g} s") from None
    except (aiohttp.ClientError, OSError, ValueError, RecursionError) as error:
        raise _report_failure(f"{url}: {str(error)[:300]}") from None


async def _read_body(response: aiohttp.ClientResponse) -> bytes:
    try:
        await response.content.readexactly(MAX_RESPONSE_BYTES + 1)
    except asyncio.IncompleteReadError as error:
        return error.partial
    raise ValueError(f"the response exceeds {MAX_RESPONSE_BYTES:,} bytes")
