import asyncio

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from stickystats.console.routes import get_console_routes
from stickystats.coordinator.api.origins import allow_replica_origins

ORIGINS = ["https://one.example", "https://two.example:8400"]


def fetch_path(path, headers=None, method="GET"):
    async def send_request():
        application = web.Application()
        application.add_routes(get_console_routes())
        allow_replica_origins(application, lambda: ORIGINS)
        async with TestClient(TestServer(application)) as client:
            return await client.request(method, path, headers=headers)

    return asyncio.run(send_request())


def test_page_has_a_strict_content_security_policy():
    response = fetch_path("/")
    assert (response.status, response.content_type) == (200, "text/html")
    policy = response.headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "trusted-types worker-url;" in policy
    assert "unsafe" not in policy
    assert policy.endswith(f"connect-src 'self' {' '.join(ORIGINS)}")
    assert fetch_path("/console/api/worker.js").headers["Content-Security-Policy"] == policy


def test_only_replicas_may_call_across_origins():
    for method, expected_status in (("OPTIONS", 204), ("GET", 200)):
        response = fetch_path("/", {"Origin": ORIGINS[1]}, method)
        assert response.status == expected_status
        assert response.headers["Access-Control-Allow-Origin"] == ORIGINS[1]
        for origin in ("https://two.example", "null", "https://one.example.org"):
            headers = fetch_path("/", {"Origin": origin}, method).headers
            assert "Access-Control-Allow-Origin" not in headers


def test_unchanged_asset_is_not_sent_again():
    response = fetch_path("/console/main.js")
    assert (response.status, response.content_type) == (200, "text/javascript")
    assert fetch_path("/console/main.js", {"If-None-Match": response.headers["ETag"]}).status == 304
    assert (
        fetch_path("/console/ui/dom.js", {"If-None-Match": response.headers["ETag"]}).status == 200
    )


def test_only_static_files_are_served():
    for name in ("missing.js", "routes.py", "..%2Froutes.py"):
        assert fetch_path(f"/console/{name}").status == 404
