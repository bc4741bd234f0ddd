"""Analysts' bearer tokens. The coordinator stores only their hashes."""

import secrets
from hashlib import sha256

TOKEN_SIZE_BYTES = 32
RESTORED_TOKEN_NAME = "restored-token"  # A file with the hash of the token that a restore keeps.


def create_token() -> str:
    return secrets.token_hex(TOKEN_SIZE_BYTES)


def hash_token(token: str) -> bytes:
    """A token has 256 random bits, so it needs neither a salt nor a slow hash."""
    return sha256(token.encode(errors="surrogateescape")).digest()
