"""A client closes its connection before a large document's headers are sent."""

import asyncio
from unittest.mock import AsyncMock

from aiohttp import ClientConnectionResetError
from aiohttp.test_utils import make_mocked_request

from stickystats.coordinator.api.front_end.documents import _stream_document


def test_connection_is_aborted_without_an_exception():
    async def stream_document():
        request = make_mocked_request("GET", "/v1/releases/id")
        request.writer.write_headers = AsyncMock(side_effect=ClientConnectionResetError)
        await _stream_document(request, b"document", {})
        return request

    asyncio.run(stream_document()).transport.abort.assert_called_once()
