"""A front end's calls to its replica."""

import asyncio
import itertools
from typing import Any, cast

from stickystats.coordinator.api.messages import ApiCall, ApiResponse, Directive, Report
from stickystats.runtime.channel import Channel


class ReplicaClient:
    """A message is a call number and the call, or `None` to cancel it. A reply has that number."""

    def __init__(self) -> None:
        self.channel = Channel(self._receive_reply)
        self._numbers = itertools.count()
        self._replies: dict[int, asyncio.Future[Any]] = {}

    async def call_api(self, call: ApiCall) -> ApiResponse:
        return cast(ApiResponse, await self._send_call(call))

    async def send_report(self, report: Report) -> Directive:
        return cast(Directive, await self._send_call(report))

    async def _send_call(self, call: ApiCall | Report) -> object:
        number = next(self._numbers)
        reply = self._replies[number] = asyncio.get_running_loop().create_future()
        self.channel.send_message((number, call))
        try:
            return await reply
        finally:
            if self._replies.pop(number, None) is not None:
                self.channel.send_message((number, None))

    def _receive_reply(self, message: tuple[int, object]) -> None:
        reply = self._replies.pop(message[0], None)
        if reply is not None and not reply.done():
            reply.set_result(message[1])
