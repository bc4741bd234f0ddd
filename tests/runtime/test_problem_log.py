"""A problem that comes and goes, as a slow source check does under load, is logged once."""

import asyncio
import logging
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from stickystats.runtime import operations


def test_intermittent_problem_is_logged_once_until_it_stays_absent(monkeypatch, caplog):
    absent_count = int(operations.PROBLEM_END_DELAY_S)
    checks = [*[["slow"], []] * 1000, *[[]] * absent_count, ["slow"], asyncio.CancelledError]
    server = Mock(_list_problems=Mock(side_effect=checks))
    clock = SimpleNamespace(monotonic=lambda: server._list_problems.call_count)
    monkeypatch.setattr(operations, "time", clock)
    monkeypatch.setattr(operations, "PROBLEM_CHECK_INTERVAL_S", 0)
    monkeypatch.setattr(operations, "delete_abandoned_backup", AsyncMock())
    with caplog.at_level(logging.INFO), pytest.raises(asyncio.CancelledError):
        asyncio.run(operations.OperationsServer.log_problems(server))
    assert caplog.messages == ["problem detected", "problem ended", "problem detected"]
