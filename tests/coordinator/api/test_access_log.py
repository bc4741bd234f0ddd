import asyncio
import logging
from unittest.mock import AsyncMock, Mock

import pytest

from stickystats.coordinator.api.access_log import FAILURE_BURST, FAILURES_PER_S, FailureLog
from stickystats.coordinator.api.authentication import Authenticator, Caller
from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.router import Router


@pytest.mark.parametrize(
    ("route", "body"),
    [("POST /v1/analysts", b'{"name": "ada"}'), ("DELETE /v1/releases/{id}", b"")],
)
def test_change_is_logged_although_its_caller_disconnects(caplog, monkeypatch, route, body):
    caplog.set_level(logging.INFO)
    caller = Caller("root", is_administrator=True)
    monkeypatch.setattr(Authenticator, "authenticate_caller", AsyncMock(return_value=caller))
    backend = Mock(apply_command=AsyncMock(side_effect=asyncio.CancelledError))
    router = Router(backend, Mock(), Mock(), Mock(), Mock())
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(router.handle_call(ApiRequest(route, b"", {"id": "0" * 64}, {}, None, body)))
    (record,) = caplog.records
    assert (record.administrator, record.route, record.status) == ("root", route, None)
    assert record.body == body.decode()


def test_omitted_failures_are_counted(caplog, monkeypatch):
    caplog.set_level(logging.INFO)
    failures = FailureLog()
    for time_s in [0] * (FAILURE_BURST + 7) + [1 / FAILURES_PER_S]:
        monkeypatch.setattr("time.monotonic", Mock(return_value=time_s))
        failures.log_failure("token_rejected")
    assert [record.omitted_count for record in caplog.records] == [0] * FAILURE_BURST + [7]
