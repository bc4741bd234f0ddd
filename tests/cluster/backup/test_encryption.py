import io
import os

import pytest

from stickystats.cluster.backup import encryption
from stickystats.cluster.backup.encryption import (
    CHUNK_BYTES,
    MAGIC,
    DecryptingReader,
    EncryptingWriter,
)

PASSPHRASE = "a long enough passphrase"


@pytest.fixture(autouse=True)
def reduce_key_derivation_cost(monkeypatch):
    monkeypatch.setattr(encryption, "ARGON2_MEMORY_BYTES", 1 << 16)


def encrypt_bytes(content):
    output = io.BytesIO()
    writer = EncryptingWriter(output, PASSPHRASE)
    writer.write(content)
    writer.finish()
    return output.getvalue()


def decrypt_bytes(encrypted, passphrase=PASSPHRASE):
    return DecryptingReader(io.BytesIO(encrypted), passphrase).read()


@pytest.mark.parametrize("size_bytes", [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, 2 * CHUNK_BYTES + 1])
def test_round_trip(size_bytes):
    content = os.urandom(size_bytes)
    assert decrypt_bytes(encrypt_bytes(content)) == content


def test_wrong_passphrase_damage_and_truncation_are_errors():
    encrypted = encrypt_bytes(bytes(CHUNK_BYTES))
    with pytest.raises(ValueError, match="passphrase is wrong"):
        decrypt_bytes(encrypted, "another long passphrase")
    flipped = encrypted[:1000] + bytes([encrypted[1000] ^ 1]) + encrypted[1001:]
    # The final chunk is empty here, so the second case ends exactly at a chunk boundary.
    for damaged in (
        flipped,
        encrypted[:-17],
        encrypted[:-1],
        encrypted[:20],
        encrypted[:30],
        encrypted + b"x",
    ):
        with pytest.raises(ValueError, match="truncated"):
            decrypt_bytes(damaged)


def test_other_formats_and_a_short_passphrase_are_refused():
    with pytest.raises(ValueError, match="newer format than 1; upgrade"):
        decrypt_bytes(encrypt_bytes(b"").replace(MAGIC, MAGIC.replace(b"1", b"2")))
    with pytest.raises(ValueError, match="not a backup"):
        decrypt_bytes(b"id,age\n")
    with pytest.raises(ValueError, match="at least 12"):
        EncryptingWriter(io.BytesIO(), "short")
