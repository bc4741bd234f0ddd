import uvloop
import zstandard
from aiohttp import test_utils

from stickystats.coordinator.api.front_end import documents
from stickystats.coordinator.api.messages import ApiResponse
from stickystats.runtime.net.congestion import restart_bbr


def test_congestion_control_is_restarted_before_each_document(monkeypatch):
    ports = []

    def record_restart(stream):
        restart_bbr(stream)
        ports.append(stream.getsockname()[1])

    async def handle_request(request):
        response = ApiResponse(200, {}, zstandard.compress(b"{}"))
        return await documents.DocumentSender(None).send_document(request, response)

    async def read_documents():
        async with test_utils.TestClient(test_utils.RawTestServer(handle_request)) as client:
            for count in (1, 2):
                assert await (await client.get("/", headers={"Accept-Encoding": ""})).json() == {}
                assert ports == [client.port] * count

    monkeypatch.setattr(documents, "restart_bbr", record_restart)
    uvloop.run(read_documents())
