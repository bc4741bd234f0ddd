"""The number of calls that a status query has open at once."""

import asyncio
from types import SimpleNamespace

import msgspec

from stickystats.cluster.monitoring.status import MAX_CONCURRENT_CALLS, StatusClient


def test_calls_beyond_the_limit_wait_before_their_timeout_starts(monkeypatch):
    open_counts = [0]

    async def answer_call(name, method, payload, timeout_s):
        open_counts.append(open_counts[-1] + 1)
        await asyncio.sleep(0)
        open_counts.append(open_counts[-1] - 1)
        return msgspec.msgpack.encode(name)

    async def call_replicas(names):
        client = StatusClient()
        calls = [client.call(SimpleNamespace(name=name), "status") for name in names]
        return await asyncio.gather(*calls)

    monkeypatch.setattr(StatusClient, "_get_client", lambda *_: SimpleNamespace(call=answer_call))
    names = [f"replica-{index}" for index in range(3000)]
    assert asyncio.run(call_replicas(names)) == names
    assert max(open_counts) == MAX_CONCURRENT_CALLS
