"""Verifies Ed25519 signatures with libsodium. See journal/signatures.md."""

from collections.abc import Sequence

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

SignedMessage = tuple[bytes, bytes, bytes]  # The signature, the message and the public key.


def verify_signatures(items: Sequence[SignedMessage]) -> list[bool]:
    return list(map(_verify_signature, items))


def _verify_signature(item: SignedMessage) -> bool:
    signature, message, key = item
    try:
        VerifyKey(key).verify(message, signature)
    except CryptoError:  # Also for a signature or key of the wrong size.
        return False
    return True
