"""The coordinator as a client of an OpenID Connect provider.

An ID token is accepted only from the provider's token endpoint, never from a caller. The signing
keys are fetched for each token, so a rotation or a withdrawal applies at once. Importing this
module loads Authlib, so a replica does that at its first sign-in.
"""

import asyncio
import ssl
from base64 import b64encode
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from hashlib import sha256
from typing import Annotated, Any, NamedTuple, TypeVar
from urllib.parse import quote, urlencode, urlsplit

import aiohttp
import msgspec
from authlib.oauth2.rfc6749.parameters import prepare_grant_uri
from authlib.oauth2.rfc7636 import create_s256_code_challenge
from joserfc.errors import InvalidKeyIdError

from stickystats.coordinator.api import id_tokens
from stickystats.coordinator.api.id_tokens import TOKEN_ERRORS, ClaimSet
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.sign_on_settings import SignOnSettings
from stickystats.query.errors import quote_input
from stickystats.runtime.config import get_environment_proxy, is_loopback

T = TypeVar("T")

PROVIDER_TIMEOUT_S = 5.0
MAX_RESPONSE_BYTES = 1 << 20
MAX_HEADER_BYTES = 1 << 17
DEVICE_GRANT_TYPE = "urn:ietf:params:oauth:grant-type:device_code"
PENDING_ERROR_CODES = ("authorization_pending", "slow_down")
# What providers answer if a client is registered for the other authentication method.
AUTHENTICATION_ERROR_CODES = ("invalid_client", "unauthorized_client", "invalid_request")


class Metadata(msgspec.Struct):
    issuer: str
    authorization_endpoint: str
    token_endpoint: str
    jwks_uri: str
    device_authorization_endpoint: str | None = None
    userinfo_endpoint: str | None = None
    token_endpoint_auth_methods_supported: tuple[str, ...] = ("client_secret_basic",)
    authorization_response_iss_parameter_supported: bool = False


class DeviceAuthorization(msgspec.Struct):
    device_code: str
    user_code: str
    verification_uri: str
    expires_in: int
    verification_uri_complete: str | None = None
    interval: int = 5


class Tokens(msgspec.Struct):
    id_token: str
    access_token: Annotated[str, msgspec.Meta(pattern=r"\A[ -~]+\Z")]
    nonce: Any = None  # Expected in `id_token`. `_redeem_grant` sets it.


class _KeySet(msgspec.Struct):
    keys: list[Any]


class _ErrorResponse(msgspec.Struct):
    error: str


class _Response(NamedTuple):
    url: str
    status: int
    content_type: str
    body: bytes


class Claims(NamedTuple):
    subject: str
    issued_ms: int
    name: str | None  # `None` if the claim is not needed, missing, or an unverified email address.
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
    context = ssl.create_default_context(cadata=authority)
    # The defaults differ by Python version. Any listed authority is trusted, root or intermediate.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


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

    async def redeem_code(self, code: str, redirect_uri: str, code_verifier: str) -> Tokens:
        form = {"grant_type": "authorization_code", "code": code, "redirect_uri": redirect_uri}
        return await self._redeem_grant(form, code_verifier, _derive_nonce(code_verifier))

    async def redeem_device_code(self, device_code: str, code_verifier: str) -> Tokens | str:
        """Return one of `PENDING_ERROR_CODES` until the user has confirmed the code."""
        form = {"grant_type": DEVICE_GRANT_TYPE, "device_code": device_code}
        try:
            return await self._redeem_grant(form, code_verifier, None)
        except GrantError as error:
            if error.error_code in PENDING_ERROR_CODES:
                return error.error_code
            raise

    async def fetch_claims(self, tokens: Tokens, has_account: Callable[[str], bool]) -> Claims:
        """Raise unless the provider states the groups. `has_account` takes a subject."""
        settings = self._settings
        try:
            claims = await self._decode_token(tokens.id_token)
            id_tokens.validate_claims(claims, settings, tokens.nonce)
        except TOKEN_ERRORS as error:
            raise _reject_id_token(str(error)[:200].rstrip(": ")) from None
        needed_claims = {settings.groups_claim}
        if needs_name := not has_account(claims["sub"]):
            needed_claims.add(settings.name_claim)
            if settings.name_claim == "email":
                needed_claims.add("email_verified")
        if not needed_claims <= claims.keys():
            claims = await self._fetch_userinfo(tokens.access_token, claims["sub"]) | claims
        name = id_tokens.read_name(claims, settings.name_claim) if needs_name else None
        groups = id_tokens.read_groups(claims, settings.groups_claim)
        return Claims(claims["sub"], int(claims["iat"]) * 1000, name, groups)

    async def _redeem_grant(
        self, form: dict[str, str], code_verifier: str, nonce: str | None
    ) -> Tokens:
        form = form | {"code_verifier": code_verifier}
        tokens = await self._post_form(self.metadata.token_endpoint, form, Tokens)
        return msgspec.structs.replace(tokens, nonce=nonce)

    async def _decode_token(self, token: str) -> ClaimSet:
        settings = self._settings
        keys = (await _fetch_json(settings, self.metadata.jwks_uri, _KeySet)).keys
        with suppress(InvalidKeyIdError):
            return id_tokens.decode_claims(token, keys)
        with suppress(Problem):  # Entra ID lists an application's own key only for this query.
            provider = await discover_provider(settings, {"appid": settings.client_id})
            keys = (await _fetch_json(settings, provider.metadata.jwks_uri, _KeySet)).keys
        return id_tokens.decode_claims(token, keys)

    async def _fetch_userinfo(self, access_token: str, subject: str) -> ClaimSet:
        """A provider that refuses the token which it has just issued has no more claims to give.

        AD FS does so at every sign-in. Any other failure raises, since claims may be missing.
        """
        if (url := self.metadata.userinfo_endpoint) is None:
            return {}
        headers = {"Authorization": f"Bearer {access_token}"}
        response = await _send_request(self._settings, url, None, headers)
        if response.status in (401, 403):
            return {}
        if (response.status, response.content_type) == (200, "application/jwt"):
            try:
                claims = await self._decode_token(response.body.decode().strip())
                msgspec.json.encode(claims.get(self._settings.name_claim))
            except TOKEN_ERRORS as error:
                raise _report_failure(f"{url}: {str(error)[:200]}") from None
        else:
            claims = _decode_response(response, ClaimSet)
        if claims.get("sub") != subject:
            raise _reject_id_token("its `sub` differs from that of the userinfo response")
        return claims

    async def _post_form(self, url: str, form: dict[str, str], response_type: type[T]) -> T:
        """Metadata lists the provider's authentication methods, but not the client's own."""
        client_id, secret = self._settings.client_id, self._settings.client_secret
        methods = self.metadata.token_endpoint_auth_methods_supported
        if secret and "client_secret_basic" in methods:
            credentials = f"{quote(client_id, safe='')}:{quote(secret, safe='')}"
            headers = {"Authorization": f"Basic {b64encode(credentials.encode()).decode()}"}
            try:
                return await _fetch_json(self._settings, url, response_type, form, headers)
            except GrantError as error:
                if error.error_code not in AUTHENTICATION_ERROR_CODES:
                    raise
        form = form | {"client_id": client_id} | ({"client_secret": secret} if secret else {})
        return await _fetch_json(self._settings, url, response_type, form)


async def discover_provider(
    settings: SignOnSettings, query: dict[str, str] | None = None
) -> IdentityProvider:
    url = f"{settings.issuer.rstrip('/')}/.well-known/openid-configuration"
    metadata = await _fetch_json(settings, f"{url}?{urlencode(query)}" if query else url, Metadata)
    if metadata.issuer != settings.issuer:
        raise _report_failure(f"its issuer is {metadata.issuer[:300]!r}, not {settings.issuer!r}")
    try:  # The browser opens this one. `_send_request` checks the others.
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
    response = await _send_request(settings, url, form, headers or {})
    if form is not None and 400 <= response.status < 500 and response.status != 429:
        with suppress(ValueError, RecursionError):
            raise GrantError(msgspec.json.decode(response.body, type=_ErrorResponse).error)
        if response.status == 401:
            raise GrantError("invalid_client")
    return _decode_response(response, response_type)


def _decode_response(response: _Response, response_type: type[T]) -> T:
    """A null member counts as absent, and a number or a boolean can be a string."""
    if response.status != 200:
        raise _report_failure(f"{response.url}: HTTP status {response.status}")
    try:
        fields = id_tokens.omit_nulls(msgspec.json.decode(response.body, type=dict[str, Any]))
        return msgspec.convert(fields, response_type, strict=False)
    except (ValueError, RecursionError) as error:
        raise _report_failure(f"{response.url}: {str(error)[:300]}") from None


async def _send_request(
    settings: SignOnSettings, url: str, form: dict[str, str] | None, headers: dict[str, str]
) -> _Response:
    try:
        check_provider_url(url, settings.issuer)
        parts = urlsplit(url)
        async with aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(PROVIDER_TIMEOUT_S), max_field_size=MAX_HEADER_BYTES
        ) as session:
            response = await session.request(
                "GET" if form is None else "POST",
                url,
                data=form,
                headers={"Accept": "application/json", **headers},
                allow_redirects=False,
                # `trust_env` would also send the logins in .netrc.
                proxy=None
                if is_loopback(parts.hostname or "")
                else get_environment_proxy(parts.netloc),
                ssl=await asyncio.to_thread(_create_tls_context, settings.authority),
            )
            return _Response(
                url, response.status, response.content_type, await _read_body(response)
            )
    except TimeoutError:
        raise _report_failure(f"{url}: no response in {PROVIDER_TIMEOUT_S:g} s") from None
    except (
        aiohttp.ClientHttpProxyError
    ) as error:  # Its text has the proxy's URL, with the password.
        raise _report_failure(f"{url}: the proxy answered with status {error.status}") from None
    except (aiohttp.ClientError, OSError, ValueError) as error:
        raise _report_failure(f"{url}: {str(error)[:300]}") from None


async def _read_body(response: aiohttp.ClientResponse) -> bytes:
    try:
        await response.content.readexactly(MAX_RESPONSE_BYTES + 1)
    except asyncio.IncompleteReadError as error:
        return error.partial
    raise ValueError(f"the response exceeds {MAX_RESPONSE_BYTES:,} bytes")
