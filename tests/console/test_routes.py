import asyncio

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from stickystats.console.routes import get_console_routes


def fetch_path(path, headers=None):
    async def send_request():
        application = web.Application()
        application.add_routes(get_console_routes())
        async with TestClient(TestServer(application)) as client:
            return await client.get(path, headers=headers)

    return asyncio.run(send_request())


def test_page_has_a_strict_content_security_policy():
    response = fetch_path("/")
    assert (response.status, response.content_type) == (200, "text/html")
    policy = response.headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "trusted-types 'none'" in policy
    assert "unsafe" not in policy


def test_unchanged_asset_is_not_sent_again():
    response = fetch_path("/console/main.js")
    assert (response.status, response.content_type) == (200, "text/javascript")
    assert fetch_path("/console/main.js", {"If-None-Match": response.headers["ETag"]}).status == 304
    assert fetch_path("/console/dom.js", {"If-None-Match": response.headers["ETag"]}).status == 200


def test_only_static_files_are_served():
    for name in ("missing.js", "routes.py", "..%2Froutes.py"):
        assert fetch_path(f"/console/{name}").status == 404
