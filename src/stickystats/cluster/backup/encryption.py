"""A stream encrypted with a passphrase: libsodium's Argon2id and secretstream.

    magic | salt | secretstream header | chunks of CHUNK_BYTES | a shorter chunk, tagged final

Every chunk is authenticated before it is returned, and a truncated stream is an error.
"""

import io
import os
from typing import TYPE_CHECKING, BinaryIO

from nacl import bindings, pwhash
from nacl.exceptions import CryptoError

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

MAGIC_PREFIX = b"stickystats backup "
MAGIC = MAGIC_PREFIX + b"1\n"
MIN_PASSPHRASE_LENGTH = 12
CHUNK_BYTES = 1 << 20
# Part of format 1, so they do not follow the library's defaults.
ARGON2_PASS_COUNT = 3
ARGON2_MEMORY_BYTES = 256 << 20

_TAG_MESSAGE = bindings.crypto_secretstream_xchacha20poly1305_TAG_MESSAGE
_TAG_FINAL = bindings.crypto_secretstream_xchacha20poly1305_TAG_FINAL
_HEADER_BYTES = bindings.crypto_secretstream_xchacha20poly1305_HEADERBYTES
_ENCRYPTED_CHUNK_BYTES = CHUNK_BYTES + bindings.crypto_secretstream_xchacha20poly1305_ABYTES


class EncryptingWriter(io.RawIOBase):
    """Call `finish` after the last write. Without it, the stream reads as truncated."""

    def __init__(self, output: BinaryIO, passphrase: str) -> None:
        if len(passphrase) < MIN_PASSPHRASE_LENGTH:
            raise ValueError(f"the passphrase needs at least {MIN_PASSPHRASE_LENGTH} characters")
        self._output = output
        self._buffer = bytearray()
        self._state = bindings.crypto_secretstream_xchacha20poly1305_state()
        salt = os.urandom(pwhash.argon2id.SALTBYTES)
        key = _derive_key(passphrase, salt)
        header = bindings.crypto_secretstream_xchacha20poly1305_init_push(self._state, key)
        output.write(MAGIC + salt + header)

    def writable(self) -> bool:
        return True

    def write(self, content: "ReadableBuffer") -> int:
        view = memoryview(content)
        self._buffer += view
        while len(self._buffer) >= CHUNK_BYTES:
            self._write_chunk(_TAG_MESSAGE)
        return view.nbytes

    def finish(self) -> None:
        self._write_chunk(_TAG_FINAL)

    def _write_chunk(self, tag: int) -> None:
        chunk = bytes(self._buffer[:CHUNK_BYTES])
        del self._buffer[:CHUNK_BYTES]
        self._output.write(
            bindings.crypto_secretstream_xchacha20poly1305_push(self._state, chunk, None, tag)
        )


class DecryptingReader(io.RawIOBase):
    def __init__(self, source: BinaryIO, passphrase: str) -> None:
        magic = source.read(len(MAGIC))
        if not magic.startswith(MAGIC_PREFIX):
            raise ValueError("this is not a backup")
        if not MAGIC.startswith(magic):
            raise ValueError("the backup has a newer format than 1; upgrade stickystats")
        salt, header = source.read(pwhash.argon2id.SALTBYTES), source.read(_HEADER_BYTES)
        if len(header) < _HEADER_BYTES:
            raise ValueError("the backup is truncated")
        self._source = source
        self._chunk = io.BytesIO()
        self._is_finished = False
        self._state = bindings.crypto_secretstream_xchacha20poly1305_state()
        key = _derive_key(passphrase, salt)
        bindings.crypto_secretstream_xchacha20poly1305_init_pull(self._state, header, key)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: "WriteableBuffer") -> int:
        while not (size_bytes := self._chunk.readinto(buffer)) and not self._is_finished:
            try:
                chunk, tag = bindings.crypto_secretstream_xchacha20poly1305_pull(
                    self._state, self._source.read(_ENCRYPTED_CHUNK_BYTES)
                )
            except CryptoError:
                raise ValueError(
                    "the passphrase is wrong, or the backup is damaged or truncated"
                ) from None
            self._chunk, self._is_finished = io.BytesIO(chunk), tag == _TAG_FINAL
        return size_bytes


def _derive_key(passphrase: str, salt: bytes) -> bytes:
    size_bytes = bindings.crypto_secretstream_xchacha20poly1305_KEYBYTES
    return pwhash.argon2id.kdf(
        size_bytes, passphrase.encode(), salt, ARGON2_PASS_COUNT, ARGON2_MEMORY_BYTES
    )
