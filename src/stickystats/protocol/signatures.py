"""Checks a release's Ed25519 signatures with libsodium, while the caller does other work."""

from collections.abc import Sequence

import nacl.bindings  # noqa: F401  # The import initializes libsodium.
from nacl._sodium import ffi, lib  # type: ignore[import-not-found]

from stickystats.protocol._signatures import finish_batch, start_batch
from stickystats.protocol.roster import PUBLIC_KEY_SIZE_BYTES
from stickystats.protocol.seal import SIGNATURE_SIZE_BYTES

MESSAGE_SIZE_BYTES = 32
MIN_SIGNATURES_PER_THREAD = 5  # Starting a thread takes about as long as one check.

_OPEN_ADDRESS = int(ffi.cast("uintptr_t", ffi.addressof(lib, "crypto_sign_open")))
_SIZES_BYTES = (SIGNATURE_SIZE_BYTES, MESSAGE_SIZE_BYTES, PUBLIC_KEY_SIZE_BYTES)


class SignatureBatch:
    """Starts checking (signature, message, public key) items; the caller is one of the threads."""

    def __init__(self, items: Sequence[tuple[bytes, bytes, bytes]], thread_count: int = 1) -> None:
        self._is_well_formed = [
            (len(signature), len(message), len(key)) == _SIZES_BYTES
            for signature, message, key in items
        ]
        encoded = b"".join(
            [
                b"".join(item) if is_well_formed else bytes(sum(_SIZES_BYTES))
                for item, is_well_formed in zip(items, self._is_well_formed, strict=True)
            ]
        )
        extra_thread_count = min(thread_count, len(items) // MIN_SIGNATURES_PER_THREAD) - 1
        self._batch = start_batch(_OPEN_ADDRESS, encoded, extra_thread_count)

    def wait_for_results(self) -> list[bool]:
        """Return whether each item is valid."""
        flags = zip(self._is_well_formed, finish_batch(self._batch), strict=True)
        return [is_well_formed and flag == 1 for is_well_formed, flag in flags]
