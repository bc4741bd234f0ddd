"""The secret that a replica proposes for a `SigningKey`."""

import secrets

from stickystats.coordinator.state.signing_key import SIGNING_SECRET_BYTES
from stickystats.query.identity import hash_fields
from stickystats.runtime.config import AUTHORITY_KEY_NAME, NodeConfig


def create_signing_secret(config: NodeConfig) -> bytes:
    """Prefer a hash of the authority's key, so that a restored older backup adopts the same key."""
    try:
        material = config.authority_file.with_name(AUTHORITY_KEY_NAME).read_bytes()
    except OSError:  # That file belongs only where commands are run.
        material = b""
    return hash_fields("signing secret", material or secrets.token_bytes(SIGNING_SECRET_BYTES))
