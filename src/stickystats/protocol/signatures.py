"""Verifies Ed25519 signatures with libsodium. See journal/signatures.md."""

from collections.abc import Sequence

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from stickystats.protocol.parallel import MAX_SITE_THREAD_COUNT, map_in_threads

_Item = tuple[bytes, bytes, bytes]


def verify_signatures(items: Sequence[_Item], thread_count: int = 1) -> list[bool]:
    """Return whether each (signature, message, public key) is valid."""
    return map_in_threads(_verify_signature, items, min(thread_count, MAX_SITE_THREAD_COUNT))


def _verify_signature(item: _Item) -> bool:
    signature, message, key = item
    try:
        VerifyKey(key).verify(message, signature)
    except CryptoError:  # Also for a signature or key of the wrong size.
        return False
    return True
