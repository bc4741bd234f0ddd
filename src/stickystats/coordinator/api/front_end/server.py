"""The API's listening socket: TLS, connection settings, and errors below the handlers."""

import asyncio
import logging
import os
import socket
import ssl
from collections.abc import Sequence
from typing import Any

from aiohttp import web
from aiohttp.http import HttpProcessingError

from stickystats.coordinator.api.front_end.listener import IDLE_TIMEOUT_S, Listener, bind_sockets
from stickystats.coordinator.api.messages import ApiResponse
from stickystats.coordinator.api.responses import (
    PROBLEM_CONTENT_TYPE,
    Problem,
    create_problem_response,
)
from stickystats.runtime.config import ConfigError, NodeConfig, is_loopback
from stickystats.runtime.net.connection import load_certificate
from stickystats.runtime.net.unauthenticated import ConnectionGuard

logger = logging.getLogger(__name__)

# A catalogue search has up to 2,200 characters, of up to 12 bytes each when percent-encoded.
MAX_REQUEST_LINE_BYTES = 32 << 10
DRAIN_POLL_INTERVAL_S = 1.0


def convert_response(response: ApiResponse) -> web.Response:
    return web.Response(status=response.status, headers=response.headers, body=response.body)


def convert_error_response(request: web.BaseRequest, response: web.Response) -> web.Response:
    """Return the problem document for an error that aiohttp itself produced."""
    target = f"{request.method} {request.raw_path[:200]}"
    if response.status == 404:
        problem = Problem("not_found", f"no endpoint matches {target}")
    elif response.status == 405:
        detail = f"{target} is not allowed; use {response.headers['Allow']}"
        problem = Problem("invalid_request", detail)
    elif response.status >= 500:
        problem = Problem("internal_error", f"{target} failed; the coordinator's log has the cause")
    else:
        problem = Problem(
            "invalid_request", f"malformed HTTP request: {(response.text or '')[:200]}"
        )
    converted = convert_response(create_problem_response(problem, response.status))
    if "Allow" in response.headers:
        converted.headers["Allow"] = response.headers["Allow"]
    if response.keep_alive is False:
        converted.force_close()
    return converted


class _ConnectionHandler(web.RequestHandler):
    """Makes a problem document of every error, including those that no middleware sees."""

    __slots__ = ("guard",)
    guard: ConnectionGuard

    def connection_lost(self, exc: BaseException | None) -> None:
        self.guard.close()
        super().connection_lost(exc)

    async def start(self) -> None:
        try:
            await super().start()
        except UnicodeError:
            # The host of a target such as http://xn--a/ is invalid IDNA. aiohttp decodes it outside
            # its error handling, and its keep-alive timeout ignores a connection without a task.
            self.force_close()

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if (
            resp.status >= 400
            and isinstance(resp, web.Response)
            and resp.content_type != PROBLEM_CONTENT_TYPE
        ):
            resp = convert_error_response(request, resp)
        result = await super().finish_response(request, resp, start_time)
        self.guard.restart_timer()
        return result

    def log_exception(self, *args: Any, **kwargs: Any) -> None:
        # A parser error needs no token to cause, and quotes the offending header, which can be one.
        if not isinstance(kwargs.get("exc_info"), (HttpProcessingError, web.RequestPayloadError)):
            super().log_exception(*args, **kwargs)


def set_authenticated(request: web.BaseRequest, is_authenticated: bool) -> None:
    """Record whether the latest token on the connection of `request` was valid."""
    if isinstance(handler := request.protocol, _ConnectionHandler):
        if is_authenticated:
            handler.guard.disarm_timer()
        else:
            handler.guard.arm_timer()


def create_api_tls_context(config: NodeConfig, host: str) -> ssl.SSLContext | None:
    if config.api_certificate_file is not None:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        load_certificate(context, config.api_certificate_file, config.api_key_file)
        return context
    if not is_loopback(host):
        raise ConfigError(
            f"the API would listen on {host}, which is not loopback, without TLS; "
            "set api_certificate_file and api_key_file"
        )
    return None


def bind_api_sockets(config: NodeConfig) -> list[socket.socket]:
    """Raises `ConfigError` unless a front end can serve the API."""
    host, port = _get_bind_address(config)
    create_api_tls_context(config, host)
    try:
        return bind_sockets(host, port)
    except OSError as error:
        reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error
        raise ConfigError(f"cannot listen on {config.api_address}: {reason}") from error


async def serve_application(
    application: web.Application,
    config: NodeConfig,
    servers: Sequence[socket.socket],
    should_retire: asyncio.Event,
) -> None:
    """Accept connections until `should_retire` is set, and return once the last one is closed."""
    runner = web.AppRunner(application, handler_cancellation=True)
    await runner.setup()
    loop, manager = asyncio.get_running_loop(), runner.server
    assert manager is not None

    handle_request = manager.request_handler

    async def check_expect_header(request: web.BaseRequest) -> web.StreamResponse:
        # aiohttp's own refusal precedes every middleware, and fails to encode invalid UTF-8.
        if not request.headers.get("Expect", "").isascii():
            raise web.HTTPExpectationFailed(text="Expect must be 100-continue")
        return await handle_request(request)

    manager.request_handler = check_expect_header

    def create_handler(guard: ConnectionGuard) -> _ConnectionHandler:
        handler = _ConnectionHandler(
            manager,
            loop=loop,
            logger=logger,
            access_log=None,  # type: ignore[arg-type]  # None is documented, and disables it.
            keepalive_timeout=IDLE_TIMEOUT_S,
            auto_decompress=False,
            max_line_size=MAX_REQUEST_LINE_BYTES,
        )
        handler.guard = guard
        return handler

    listener = Listener(
        create_handler, create_api_tls_context(config, _get_bind_address(config)[0])
    )
    listener.listen(servers)
    await should_retire.wait()
    await listener.close()
    while manager.connections:
        await asyncio.sleep(DRAIN_POLL_INTERVAL_S)


def _get_bind_address(config: NodeConfig) -> tuple[str, int]:
    if config.api_address is None:
        raise ConfigError(f"coordinator {config.name} has no api_address")
    return config.get_bind_address(config.api_address)
