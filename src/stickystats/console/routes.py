"""The console's routes. The files are public; all data comes from the API, with a token."""

from functools import cache, partial
from hashlib import sha256
from html import escape
from pathlib import Path
from typing import NamedTuple

from aiohttp import web

from stickystats.coordinator.api.origins import REPLICA_ORIGINS

_STATIC_DIRECTORY = Path(__file__).parent / "static"
_CONTENT_TYPES = {
    ".css": "text/css; charset=utf-8",
    ".html": "text/html; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".svg": "image/svg+xml",
}
# Trusted Types are required, and the one policy creates only the worker's URL. So the browser
# parses no string as markup, and text from users cannot become HTML even through a bug in a script.
_CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types worker-url"
)
_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": _CONTENT_SECURITY_POLICY,
    "Cross-Origin-Opener-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


class _Asset(NamedTuple):
    body: bytes
    content_type: str
    etag: str


@cache
def _load_assets() -> dict[str, _Asset]:
    assets = {}
    for path in _STATIC_DIRECTORY.rglob("*"):
        if content_type := _CONTENT_TYPES.get(path.suffix):
            body, name = path.read_bytes(), path.relative_to(_STATIC_DIRECTORY).as_posix()
            assets[name] = _Asset(body, content_type, f'"{sha256(body).hexdigest()[:32]}"')
    return assets


async def _get_api_caller(name: str, request: web.Request) -> web.Response:
    """The page and its worker may call every replica. A `meta` element lists their origins."""
    origins = " ".join(request.app[REPLICA_ORIGINS]())
    asset = _load_assets()[name]
    policy = f"{_CONTENT_SECURITY_POLICY}; connect-src 'self' {origins}"
    return web.Response(
        body=asset.body.replace(b"REPLICA_ORIGINS", escape(origins).encode()),
        headers={
            **_HEADERS,
            "Content-Security-Policy": policy,
            "Content-Type": asset.content_type,
            "Replica-Origins": origins,
        },
    )


async def _get_asset(request: web.Request) -> web.Response:
    asset = _load_assets().get(request.match_info["name"])
    if asset is None:
        raise web.HTTPNotFound
    headers = {**_HEADERS, "ETag": asset.etag}
    if request.headers.get("If-None-Match") == asset.etag:
        return web.Response(status=304, headers=headers)
    return web.Response(body=asset.body, headers={**headers, "Content-Type": asset.content_type})


def get_console_routes() -> list[web.RouteDef]:
    return [
        web.get("/", partial(_get_api_caller, "index.html")),
        web.get("/console/api/worker.js", partial(_get_api_caller, "api/worker.js")),
        web.get("/console/{name:.+}", _get_asset),
    ]
