"""Validates an ID token, and reads a user's name and groups from claims.

Only the header parameters, key members and claims that sign-on relies on are read, so no form of
any other can fail a sign-in.
"""

from contextlib import suppress
from typing import Annotated, Any

import msgspec
from joserfc import jws, jwt
from joserfc.errors import BadSignatureError, InvalidClaimError, InvalidKeyIdError, JoseError
from joserfc.jwk import import_key
from joserfc.registry import Header, check_crit_header

from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.sign_on_settings import SignOnSettings

MAX_TOKEN_BYTES = 1 << 20
CLOCK_SKEW_S = 60
SIGNATURE_ALGORITHMS = [
    *(f"{family}{bit_count}" for family in ("RS", "PS", "ES") for bit_count in (256, 384, 512)),
    *("Ed25519", "EdDSA"),
]
TOKEN_ERRORS = (JoseError, ValueError, KeyError, TypeError, RecursionError)

_PUBLIC_KEY_MEMBERS = ("kty", "n", "e", "crv", "x", "y")
_VALIDATED_CLAIMS = ("iss", "aud", "exp", "nbf", "iat")

ClaimSet = dict[str, Any]


class _RequiredClaims(msgspec.Struct):
    sub: Annotated[str, msgspec.Meta(min_length=1)]
    iat: Annotated[float, msgspec.Meta(ge=0)]


class _Registry(jws.JWSRegistry):
    max_header_length = max_payload_length = max_signature_length = MAX_TOKEN_BYTES

    def check_header(self, header: Header) -> None:
        check_crit_header(self.header_registry, header)


def omit_nulls(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def decode_claims(token: str, keys: list[Any]) -> ClaimSet:
    """Verify the signature with the JWKs `keys`, or raise one of `TOKEN_ERRORS`.

    `kid` is optional and need not be unique, and an unusable key is skipped (RFC 7517, section 5).
    """
    registry = _Registry(algorithms=SIGNATURE_ALGORITHMS)
    header = jws.extract_compact(token.encode(), registry=registry).headers()
    registry.check_header(header)
    registry.get_alg(header["alg"])
    candidates = [
        {name: key[name] for name in _PUBLIC_KEY_MEMBERS if name in key}
        for key in keys
        if isinstance(key, dict) and key.get("use") != "enc"
        if not (header.get("kid") and key.get("kid")) or key["kid"] == header["kid"]
    ]
    for members in candidates:
        with suppress(*TOKEN_ERRORS):
            return omit_nulls(jwt.decode(token, import_key(members), registry=registry).claims)
    if candidates:
        raise BadSignatureError
    raise InvalidKeyIdError(f"no signing key has the kid {header.get('kid')!r}")


def validate_claims(claims: ClaimSet, settings: SignOnSettings, nonce: str | None) -> None:
    """Raise one of `TOKEN_ERRORS` unless the ID token is current, and for this sign-in."""
    jwt.JWTClaimsRegistry(
        leeway=CLOCK_SKEW_S,
        iss={"essential": True, "value": settings.issuer},
        aud={"essential": True, "value": settings.client_id},
        exp={"essential": True},
    ).validate({name: claims[name] for name in _VALIDATED_CLAIMS if name in claims})
    if (claims.get("azp") or settings.client_id) != settings.client_id:
        raise InvalidClaimError("azp")
    if nonce is not None and claims.get("nonce") != nonce:
        raise InvalidClaimError("nonce")
    # Unlike the parser of `jwt.decode`, the encoder rejects a lone surrogate.
    msgspec.json.encode((claims["sub"], claims.get(settings.name_claim)))
    msgspec.convert(claims, _RequiredClaims)


def read_name(claims: ClaimSet, name_claim: str) -> str | None:
    is_unverified = name_claim == "email" and claims.get("email_verified") in (False, "false")
    name = claims.get(name_claim)
    return name.strip().lower() if isinstance(name, str) and not is_unverified else None


def read_groups(claims: ClaimSet, groups_claim: str) -> list[str]:
    """Raise `Problem` if the user has groups that `claims` does not list.

    Providers omit an empty claim, so an absent one means no group.
    """
    references = claims.get("_claim_names")
    is_distributed = isinstance(references, dict) and groups_claim in references
    is_omitted = groups_claim == "groups" and claims.get("hasgroups") in (True, "true")
    if groups_claim not in claims and (is_distributed or is_omitted):
        raise Problem(
            "forbidden",
            f"the identity provider sent a reference to `{groups_claim}` instead of its value (a "
            "distributed claim), as for a user with too many groups; the operator can make it send "
            "only the groups that are assigned to this client",
        )
    value = claims.get(groups_claim) or []
    items = value if isinstance(value, list) else [value]
    if items and not any(isinstance(item, str) for item in items):
        raise Problem("forbidden", f"the claim `{groups_claim}` is no string or list of strings")
    return [item for item in items if isinstance(item, str)]
