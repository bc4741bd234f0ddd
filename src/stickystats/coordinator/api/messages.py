"""What a front end and its replica send each other."""

import json
from collections.abc import Awaitable, Callable, Mapping
from typing import Literal, NamedTuple

import msgspec

from stickystats.coordinator.server.canonicalization import CanonicalRequest
from stickystats.coordinator.state.admission.idempotency import get_request_digest
from stickystats.coordinator.state.commands import Call
from stickystats.query.identity import get_release_id
from stickystats.query.request import Pooling
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.query.statistics.warnings import summarize_code_warnings
from stickystats.runtime.config import AXIS_INDEXES_HEADER, CODE_WARNINGS_HEADER

# A larger document is read with `ReadDocument`, once for all the clients that are receiving it.
MAX_INLINE_DOCUMENT_BYTES = 128 << 10
BASE_DEFINITION_BYTES = 32 << 10
DEFINITION_BYTES_PER_BODY_BYTE = 4


class ParsedBody(msgspec.Struct):
    """The body of a release request in canonical form, and what that form depends on."""

    dataset: str
    pinned_id: bytes | None
    schema_version: int
    schema: bytes  # Empty unless the replica sends it.
    pooling: Pooling
    canonical: CanonicalRequest
    latest_schema_version: int = 0  # Whose code declarations validated the body.
    margin_site_counts: tuple[int, ...] = ()  # As in `Admit`.
    # The request digests of the forms whose costs also answer the body's margins.
    sufficient_digests: tuple[bytes, ...] = ()
    _release: tuple[bytes, bytes] = (b"", b"")  # The last network snapshot id, and the id on it.
    _request_digest: bytes = b""

    @property
    def is_pooled(self) -> bool:
        return read_mechanism(self.canonical.definitions[0]) is not None

    def is_valid_for(
        self, schema_version: int, latest_schema_version: int, pooling: Pooling
    ) -> bool:
        return (
            self.schema_version == schema_version
            and self.latest_schema_version == latest_schema_version
            and self.pooling.site_count == pooling.site_count
            and self.pooling.form_version == pooling.form_version
            and (not self.is_pooled or self.pooling.mechanism == pooling.mechanism)
        )

    def is_expanded(self, body_size_bytes: int) -> bool:
        """Return whether the definitions are far larger than the body, which the rate limit counts.

        The replica then keeps one copy of them, and neither a call nor a repeat's entry has any.
        """
        max_bytes = BASE_DEFINITION_BYTES + DEFINITION_BYTES_PER_BODY_BYTE * body_size_bytes
        return sum(map(len, self.canonical.definitions)) > max_bytes

    def create_headers(self) -> dict[str, str]:
        """Return what a response says about the request, since equal requests share a document."""
        headers = {}
        if any(orders := self.canonical.axis_indexes):
            headers[AXIS_INDEXES_HEADER] = msgspec.json.encode(orders).decode()
        warnings = self.canonical.set_warnings, self.canonical.exact_code_warnings
        if any(map(any, warnings)):
            headers[CODE_WARNINGS_HEADER] = json.dumps(summarize_code_warnings(*warnings))
        return headers

    def replace_canonical(self, canonical: CanonicalRequest) -> "ParsedBody":
        return msgspec.structs.replace(
            self, canonical=canonical, _release=(b"", b""), _request_digest=b""
        )

    def get_request_digest(self) -> bytes:
        if not self._request_digest:
            self._request_digest = get_request_digest(self.dataset, self.canonical.definitions)
        return self._request_digest

    def get_release_id(self, network_snapshot_id: bytes) -> bytes:
        if self._release[0] != network_snapshot_id:
            release_id = get_release_id(network_snapshot_id, self.canonical.statistic_ids)
            self._release = (network_snapshot_id, release_id)
        return self._release[1]


class ApiRequest(msgspec.Struct):
    """Answered with an `ApiResponse`."""

    route: str  # The method and the path's pattern.
    token_hash: bytes | None
    match_info: Mapping[str, str]
    query: Mapping[str, str]
    idempotency_key: str | None
    body: bytes
    # The replica uses it if it is valid for the current state, and otherwise replaces it.
    parsed_body: ParsedBody | None = None
    is_body_cached: bool = False
    call: Call | None = None
    prepaid_bytes: int = 0  # The `body_size_bytes` of this request's `CheckAccess`.
    source_digest: bytes = b""  # Of a release request. The replica sets it, to follow redirects.
    # The form of `parsed_body` that the replica submitted, which can depend on earlier releases.
    selected_body: ParsedBody | None = None
    administrator: str = ""  # The replica sets it, to log an administrator's change.


class ApiResponse(msgspec.Struct):
    status: int
    headers: Mapping[str, str]
    body: bytes
    # If set, `body` is the stored form of that release's document, or empty if it is large.
    release_id: bytes = b""
    limited_analyst: str | None = None  # Whose share of the transfers a large document takes.
    parsed_body: ParsedBody | None = None  # If the replica replaced that of the request.


class CheckAccess(msgspec.Struct):
    """Asks whether a body is worth reading. Answered with an `ApiResponse`: 204, or an error."""

    token_hash: bytes | None
    body_size_bytes: int


class ReadDocument(msgspec.Struct):
    """Answered with an `ApiResponse`: an error, or a saved document's stored form."""

    release_id: bytes


class ResponseSample(NamedTuple):
    route: str
    status: int
    duration_s: float


class Report(msgspec.Struct):
    """Sent periodically, and answered with a `Directive`."""

    cpu_share: float  # Of one core, since the previous report.
    samples: list[ResponseSample]


# A front end that is "shedding" closes some connections, so that their clients reach another one.
# One that is "retiring" accepts no connection, closes each after its response, and then exits.
FrontEndMode = Literal["serving", "shedding", "retiring"]


class Directive(msgspec.Struct):
    mode: FrontEndMode
    origins: list[str]  # Of every coordinator replica's API.


ApiCall = ApiRequest | CheckAccess | ReadDocument
Routes = dict[str, Callable[[ApiRequest], Awaitable[ApiResponse]]]  # By `ApiRequest.route`.
