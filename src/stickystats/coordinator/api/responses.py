"""JSON responses, and RFC 9457 problem documents."""

import math
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from typing import Any, cast

import msgspec

from stickystats.coordinator.api.bodies import outcomes
from stickystats.coordinator.api.messages import ApiResponse
from stickystats.protocol.messages import Refusal

PROBLEM_CONTENT_TYPE = "application/problem+json"

# Every other code is a refusal, with status 409.
_STATUS_BY_CODE = {
    "invalid_request": 400,
    "unauthenticated": 401,
    "forbidden": 403,
    "not_found": 404,
    "too_large": 413,
    "rate_limited": 429,
    "internal_error": 500,
    "unavailable": 503,
}


def get_http_status(code: str) -> int:
    return _STATUS_BY_CODE.get(code, 409)


class Problem(Exception):
    """An error response. `detail` names the cause; `sites` names the sites that refused."""

    def __init__(
        self,
        code: str,
        detail: str,
        *,
        sites: Sequence[str] = (),
        retry_after_s: float = 1.0,
        earlier: outcomes.EarlierRelease | None = None,
        is_charged: bool = False,
    ) -> None:
        super().__init__(detail)
        self.code = code
        self.detail = detail
        self.sites = sites
        self.earlier = earlier
        self.is_charged = is_charged
        self.release_id = b""  # Of an unpublished release.
        self.request_body = b""  # Of a request that reuses the draws of an unpublished release.
        self.retry_after_s = retry_after_s


def describe_earlier_release(ids: tuple[bytes, bytes] | None) -> outcomes.EarlierRelease | None:
    return None if ids is None else {"id": ids[0].hex(), "snapshot": ids[1].hex()}


def convert_refusal(refusal: Refusal) -> Problem:
    detail, earlier = refusal.detail, describe_earlier_release(refusal.earlier)
    if earlier is not None:
        detail += f"; the answer on an earlier snapshot is saved and free: release {earlier['id']}"
    sites, is_charged = refusal.sites, refusal.is_charged
    return Problem(refusal.code, detail, sites=sites, earlier=earlier, is_charged=is_charged)


def create_json_response(
    value: Any, status: int = 200, headers: Mapping[str, str] | None = None
) -> ApiResponse:
    return ApiResponse(
        body=msgspec.json.encode(value),
        status=status,
        headers={
            "Content-Type": "application/json",
            "Cache-Control": "no-store",
            **(headers or {}),
        },
    )


def create_problem_response(problem: Problem, status: int | None = None) -> ApiResponse:
    status = status or get_http_status(problem.code)
    fields: outcomes.Problem = {
        "type": "about:blank",
        "title": HTTPStatus(status).phrase,
        "status": status,
        "code": problem.code,
        # A detail can quote a header, in which undecodable bytes are lone surrogates.
        "detail": problem.detail.encode(errors="backslashreplace").decode(),
    }
    if problem.sites:
        fields["sites"] = problem.sites
    if problem.earlier:
        fields["earlier"] = problem.earlier
    if problem.is_charged:
        fields["is_charged"] = True
    if problem.release_id:
        fields["id"] = problem.release_id.hex()
    if problem.request_body:
        fields["request"] = cast(dict[str, Any], msgspec.Raw(problem.request_body))
    headers = {"Content-Type": PROBLEM_CONTENT_TYPE}
    if status in (429, 503):
        headers["Retry-After"] = str(max(1, math.ceil(problem.retry_after_s)))
    elif status == 401:
        headers["WWW-Authenticate"] = "Bearer"
    return create_json_response(fields, status, headers)
