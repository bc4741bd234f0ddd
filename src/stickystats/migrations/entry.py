"""The log entry that ends the frozen rules."""

import msgspec

MIGRATE_PREFIX = b"\xc1"  # No MessagePack value starts with it, and so no other entry.


class Migrate(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    """One step of the conversion. The leader repeats it until the state is converted."""

    term: int
    nonce: bytes = b""  # At the coordinator: random per process.
    time_ms: int = 0  # At a site.
    is_restored: bool = False  # At a site: the ledger is that of the leader's backup marker.


def encode_migrate(entry: Migrate) -> bytes:
    return MIGRATE_PREFIX + msgspec.msgpack.encode(entry)


def decode_migrate(command: bytes) -> Migrate:
    return msgspec.msgpack.decode(command.removeprefix(MIGRATE_PREFIX), type=Migrate)
