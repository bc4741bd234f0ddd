"""A site's secret keys, which its replicas share and which never leave the site."""

import secrets
from hashlib import sha256
from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from stickystats.protocol.roster import Member, Roster

KEYS_FORMAT = 1
KEY_SIZE_BYTES = 32

SecretKey = Annotated[bytes, msgspec.Meta(min_length=KEY_SIZE_BYTES, max_length=KEY_SIZE_BYTES)]


class SiteKeys(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The noise PRF key, the Ed25519 private key and the X25519 private key."""

    noise_key: SecretKey
    signing_key: SecretKey
    exchange_key: SecretKey
    # The signing and exchange keys that were replaced, oldest first. Earlier rosters list them.
    previous_keys: tuple[tuple[SecretKey, SecretKey], ...] = ()

    def __repr__(self) -> str:
        return "SiteKeys(<redacted>)"


class _KeysFile(msgspec.Struct, forbid_unknown_fields=True):
    format: int
    keys: msgspec.Raw
    checksum: str | None = None  # Absent in files of version 0.5.0 or earlier.


def generate_site_keys() -> SiteKeys:
    noise_key, signing_key, exchange_key = (secrets.token_bytes(KEY_SIZE_BYTES) for _ in range(3))
    return SiteKeys(noise_key, signing_key, exchange_key)


def replace_roster_keys(keys: SiteKeys) -> SiteKeys:
    """Return new signing and exchange keys. The noise key stays, so every draw stays the same."""
    previous_keys = (*keys.previous_keys, (keys.signing_key, keys.exchange_key))
    return replace(generate_site_keys(), noise_key=keys.noise_key, previous_keys=previous_keys)


def list_key_generations(keys: SiteKeys) -> list[SiteKeys]:
    """Return the keys that the site has had, oldest first."""
    return [*(SiteKeys(keys.noise_key, *pair) for pair in keys.previous_keys), keys]


def select_roster_keys(keys: SiteKeys, roster: Roster) -> SiteKeys:
    """Return the generation of `keys` that `roster` lists, or else the newest."""
    listed_keys = {member.signing_key for member in roster.members}
    for generation in list_key_generations(keys):
        if get_member("", generation).signing_key in listed_keys:
            return generation
    return keys


def get_member(name: str, keys: SiteKeys) -> Member:
    """Return the roster entry of the site `name`: the public halves of `keys`."""
    return Member(
        name,
        Ed25519PrivateKey.from_private_bytes(keys.signing_key).public_key().public_bytes_raw(),
        X25519PrivateKey.from_private_bytes(keys.exchange_key).public_key().public_bytes_raw(),
    )


def check_exchange_key(member: Member) -> None:
    """Raise ValueError for a low-order point, with which no other site could seal a reply."""
    try:
        X25519PrivateKey.from_private_bytes(bytes(KEY_SIZE_BYTES)).exchange(
            X25519PublicKey.from_public_bytes(member.exchange_key)
        )
    except ValueError:
        raise ValueError(f"the exchange_key of {member.name} is not a valid X25519 key") from None


def encode_site_keys(keys: SiteKeys) -> bytes:
    """Return the content of a site's `keys_file`."""
    return (
        msgspec.json.encode(
            {"format": KEYS_FORMAT, "keys": keys, "checksum": _compute_checksum(keys)}
        )
        + b"\n"
    )


def decode_site_keys(content: bytes) -> SiteKeys:
    """Parse a `keys_file`; raise ValueError if it is malformed or has another format."""
    keys_file = msgspec.json.decode(content, type=_KeysFile)
    if keys_file.format != KEYS_FORMAT:
        raise ValueError(
            f"keys file has format {keys_file.format}; this version reads format {KEYS_FORMAT}"
        )
    keys = msgspec.json.decode(keys_file.keys, type=SiteKeys)
    if keys_file.checksum not in (None, _compute_checksum(keys)):
        raise ValueError("the keys do not match their checksum")
    return keys


def _compute_checksum(keys: SiteKeys) -> str:
    return sha256(b"stickystats keys file 1" + msgspec.json.encode(keys)).hexdigest()[:16]
