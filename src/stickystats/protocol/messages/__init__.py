"""Messages between the coordinator and the sites, and their encoding. Import every type from here.

Each side treats the other's messages as untrusted. No message has a size or a content that depends
on a site's records, except `Committed.sealed`, whose size is fixed by the requests of its batch.
"""

import logging

import msgspec
import zstandard

from stickystats.protocol.messages.calls import *  # noqa: F403
from stickystats.protocol.messages.calls import Call, CallBody, Reply
from stickystats.protocol.messages.cancellations import *  # noqa: F403
from stickystats.protocol.messages.decisions import *  # noqa: F403
from stickystats.protocol.messages.fields import *  # noqa: F403
from stickystats.protocol.messages.fields import MAX_BODY_BYTES, NetworkSnapshot
from stickystats.protocol.messages.history import *  # noqa: F403
from stickystats.protocol.messages.history import (
    HistoryPage,
    HistoryQuery,
    RecoveryAnswer,
    RecoveryQuery,
)
from stickystats.protocol.messages.status import *  # noqa: F403
from stickystats.protocol.messages.status import Acknowledgement, Status
from stickystats.protocol.roster import Roster
from stickystats.query.identity import hash_fields

logger = logging.getLogger(__name__)


CoordinatorMessage = Call | Acknowledgement | HistoryPage | RecoveryQuery
SiteMessage = Reply | Status | HistoryQuery | RecoveryAnswer

encode = msgspec.msgpack.Encoder().encode
_decode_body = msgspec.msgpack.Decoder(CallBody).decode
# Not thread-safe: calls are handled on the event loop only.
_compress = zstandard.ZstdCompressor(level=1).compress
_decompress = zstandard.ZstdDecompressor().decompress
decode_coordinator_message = msgspec.msgpack.Decoder(CoordinatorMessage).decode
decode_site_message = msgspec.msgpack.Decoder(SiteMessage).decode
decode_network_snapshot = msgspec.msgpack.Decoder(NetworkSnapshot).decode
decode_roster = msgspec.msgpack.Decoder(Roster).decode
# What the decoders raise on malformed input.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def log_decode_error(sender: str, payload: bytes, error: Exception) -> None:
    # The error can quote the payload, whose length the sender controls.
    extra = {"peer": sender, "size_bytes": len(payload), "reason": str(error)[:200]}
    logger.warning("dropping an undecodable message", extra=extra)


def get_network_digest(encoded_network: bytes) -> bytes:
    return hash_fields("used network", encoded_network)


def encode_body(body: CallBody) -> bytes:
    return _compress(encode(body))


def decode_body(encoded: bytes) -> CallBody:
    try:
        size_bytes = zstandard.frame_content_size(encoded)
        if not 0 <= size_bytes <= MAX_BODY_BYTES:
            raise msgspec.DecodeError(
                f"the body of a call states {size_bytes} bytes, expected 0 to {MAX_BODY_BYTES}"
            )
        body: CallBody = _decode_body(_decompress(encoded))
    except zstandard.ZstdError as error:
        raise msgspec.DecodeError(f"invalid compressed body of a call: {error}") from None
    return body
