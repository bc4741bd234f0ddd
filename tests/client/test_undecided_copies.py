"""An error that the coordinator does not log says so if another copy can still take effect."""

import json

import pytest

from stickystats.client.connections import UNKNOWN_OUTCOME_DETAIL, ConnectionPool
from stickystats.client.endpoint import Endpoint, Response
from stickystats.client.errors import ApiError


@pytest.mark.parametrize("first_error", [TimeoutError, ConnectionRefusedError])
@pytest.mark.parametrize(("status", "code"), [(401, "unauthenticated"), (429, "rate_limited")])
def test_unlogged_error_reports_an_undecided_copy(monkeypatch, status, code, first_error):
    def send_request(endpoint, request, *_):
        if request.headers["Call-Id"].endswith(".0"):
            raise first_error()
        body = json.dumps({"code": code, "detail": "detail"}).encode()
        return Response(status=status, headers={}, body=body)

    monkeypatch.setattr(Endpoint, "send_request", send_request)
    pool = ConnectionPool(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token")
    with pytest.raises(ApiError) as error:
        pool.send_request("POST", "/v1/releases", b"{}", deadline_s=0)
    assert error.value.code == code
    assert (UNKNOWN_OUTCOME_DETAIL in str(error.value)) == (first_error is TimeoutError)
