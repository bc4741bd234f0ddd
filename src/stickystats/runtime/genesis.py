"""The genesis file, which holds a group's first commands: a version byte, then MessagePack."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from stickystats.consensus.errors import check_format_version
from stickystats.runtime.config import ConfigError

GENESIS_VERSION = 1


def encode_genesis(commands: Sequence[msgspec.Struct]) -> bytes:
    return bytes([GENESIS_VERSION]) + msgspec.msgpack.encode(commands)


def read_genesis(path: Path) -> bytes:
    """Return the encoded commands, or raise `UnsupportedFormat`."""
    content = path.read_bytes()
    if not content:
        raise ConfigError(f"genesis_file {path} is empty")
    check_format_version(str(path), content[0], GENESIS_VERSION)
    return content[1:]
