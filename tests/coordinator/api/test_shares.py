"""One analyst's share of a replica's long-polls and uploads."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from stickystats.coordinator.api import backend
from stickystats.coordinator.api.authentication import Authenticator, Caller
from stickystats.coordinator.api.messages import ApiRequest, CheckAccess
from stickystats.coordinator.api.responses import Problem
from stickystats.query.limits import MAX_BODY_BYTES


def test_each_analyst_leaves_long_polls_for_the_next(monkeypatch):
    monkeypatch.setattr(backend, "MAX_LONG_POLLS", 16)

    async def count_long_polls():
        replica, counts = backend.Backend("r1", Mock()), []
        for analyst in ("ada", "bob", "eve", None):
            deadline_s = replica.loop.time() + 3600
            polls = [replica.wait_for_release_change(b"", deadline_s, analyst) for _ in range(16)]
            tasks = list(map(asyncio.create_task, polls))
            await asyncio.sleep(0)
            counts.append(sum(not task.done() for task in tasks))
        return counts

    assert asyncio.run(count_long_polls()) == [8, 4, 2, 2]


def test_upload_is_charged_once_before_it_is_read():
    authenticator = Authenticator(Mock(**{"loop.time.return_value": 0.0}))
    authenticator._identify_token = AsyncMock(return_value=Caller("ada", False))
    check = CheckAccess(b"hash", MAX_BODY_BYTES)

    async def finish_upload(size_bytes):
        request = ApiRequest("", b"hash", {}, {}, None, bytes(size_bytes))
        request.prepaid_bytes = check.body_size_bytes
        await authenticator.identify_caller(request)

    async def run_scenario():
        for _ in range(7):
            await authenticator.check_access(check)
        with pytest.raises(Problem, match="exceeded 100 requests"):
            await authenticator.check_access(check)
        for size_bytes in [*[MAX_BODY_BYTES] * 6, 10]:  # The last one was chunked.
            await finish_upload(size_bytes)
        await authenticator.check_access(check)

    asyncio.run(run_scenario())
