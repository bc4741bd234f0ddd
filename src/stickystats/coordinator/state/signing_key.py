"""The logged signing key of a network whose genesis has no secret; see `commit.signatures`."""

import msgspec

from stickystats.protocol.messages import SHORT_DIGEST_BYTES

SIGNING_SECRET_BYTES = 32
# With a `SigningKey`, its MAC fills this many bytes of a signature or of a position's chain hash.
TAG_BYTES = 8
KEYED_HASH_BYTES = SHORT_DIGEST_BYTES - TAG_BYTES  # The chain hash that precedes that MAC.


class SigningKey(msgspec.Struct, forbid_unknown_fields=True):
    secret: bytes
    last_attempt: int  # When it was adopted.
    # Those that had yet to report or be repaired then, until they have. They can hold signatures
    # of a lost history that lacked this key.
    unrecovered_sites: list[str]
