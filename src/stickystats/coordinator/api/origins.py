"""Lets the console that one replica served call the other replicas (CORS), and no other page."""

from collections.abc import Callable, Sequence

from aiohttp import web
from aiohttp.typedefs import Handler

# Returns the API origin of every known coordinator replica, such as "https://host:8400".
REPLICA_ORIGINS: web.AppKey[Callable[[], Sequence[str]]] = web.AppKey("replica_origins")

_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Headers": "Authorization, Call-Id, Content-Type",
    "Access-Control-Allow-Methods": "GET, POST, PUT, PATCH, DELETE",
    "Access-Control-Max-Age": "600",
}


def allow_replica_origins(
    application: web.Application, get_origins: Callable[[], Sequence[str]]
) -> None:
    @web.middleware
    async def answer_preflight(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.method == "OPTIONS" and request.headers.get("Origin") in get_origins():
            return web.Response(status=204, headers=_PREFLIGHT_HEADERS)
        return await handler(request)

    # A middleware would be too late for a streamed document, whose headers its handler sends.
    async def add_origin_header(request: web.Request, response: web.StreamResponse) -> None:
        if (origin := request.headers.get("Origin")) and origin in get_origins():
            response.headers["Access-Control-Allow-Origin"] = origin
            response.headers["Vary"] = "Origin"

    application[REPLICA_ORIGINS] = get_origins
    application.middlewares.append(answer_preflight)
    application.on_response_prepare.append(add_origin_header)
