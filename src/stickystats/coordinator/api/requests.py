"""Reads the untrusted parts of an HTTP request: its parameters and its body."""

import re
from decimal import Decimal
from typing import TypeVar

import msgspec

from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.commands import CALL_ID_BYTES, Call
from stickystats.protocol.totals import FULL_VIEW, VIEWS
from stickystats.query.errors import quote_input
from stickystats.query.identity import hash_fields

T = TypeVar("T")

DEFAULT_WAIT_S = 30.0
MAX_WAIT_S = 300.0
MAX_IDEMPOTENCY_KEY_LENGTH = 255

CALL_ID_PATTERN = re.compile(r"([0-9a-fA-F]{32})\.([0-9]{1,9})")
_WAIT_PATTERN = re.compile(r"[0-9]{1,9}(\.[0-9]{1,20})?")
_ID_PATTERN = re.compile(r"[0-9a-fA-F]{64}")


def parse_id(text: str) -> bytes | None:
    return bytes.fromhex(text) if _ID_PATTERN.fullmatch(text) else None


def get_wait_s(request: ApiRequest) -> float:
    text = request.query.get("wait")
    if text is None:
        return DEFAULT_WAIT_S
    if not _WAIT_PATTERN.fullmatch(text) or float(text) > MAX_WAIT_S:
        detail = f"`wait` must be from 0 to {MAX_WAIT_S:g} seconds, got {quote_input(text)}"
        raise Problem("invalid_request", detail)
    return float(text)


def get_view(request: ApiRequest) -> str:
    if (view := request.query.get("view", FULL_VIEW)) not in VIEWS:
        detail = f"`view` must be {' or '.join(VIEWS)}, got {quote_input(view)}"
        raise Problem("invalid_request", detail)
    return view


def get_integer_parameter(
    request: ApiRequest, name: str, default: int, minimum: int, maximum: int
) -> int:
    if not (text := request.query.get(name)):
        return default
    if not re.fullmatch("[0-9]{1,19}", text) or not minimum <= int(text) <= maximum:
        detail = f"`{name}` must be an integer from {minimum} to {maximum}, got {quote_input(text)}"
        raise Problem("invalid_request", detail)
    return int(text)


def get_text_parameter(request: ApiRequest, name: str, max_length: int) -> str:
    text = request.query.get(name, "")
    if len(text) > max_length or not text.replace("\t", " ").isprintable():
        detail = f"`{name}` must have at most {max_length} printable characters"
        raise Problem("invalid_request", detail)
    return text


def get_idempotency_key(request: ApiRequest) -> str | None:
    key = request.idempotency_key
    if key is None or (0 < len(key) <= MAX_IDEMPOTENCY_KEY_LENGTH and key.isprintable()):
        return key
    detail = f"Idempotency-Key must have 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} printable characters"
    raise Problem("invalid_request", detail)


def parse_call(header: str, request: ApiRequest) -> Call:
    """Copies of a call are equal, so an id that is used for another request names another call."""
    if (match := CALL_ID_PATTERN.fullmatch(header)) is None:
        detail = "Call-Id must be 32 hexadecimal digits, a point and the number of the copy"
        raise Problem("invalid_request", detail)
    target = msgspec.msgpack.encode(
        (match[1], request.token_hash, request.route, request.match_info)
    )
    call_id = hash_fields("call", target, request.body)[:CALL_ID_BYTES]
    return Call(call_id, int(match[2]), request.token_hash)


def read_json(request: ApiRequest, body_type: type[T]) -> T:
    try:
        return msgspec.json.Decoder(body_type, float_hook=Decimal).decode(request.body)
    except (msgspec.DecodeError, UnicodeError, RecursionError, ArithmeticError) as error:
        raise Problem("invalid_request", f"invalid JSON body: {str(error)[:300]}") from None
