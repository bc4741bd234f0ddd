"""The API's listening socket: TLS, connection settings, and errors below the handlers."""

import asyncio
import logging
import os
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web

from stickystats.coordinator.api.listener import Listener
from stickystats.coordinator.api.responses import PROBLEM_CONTENT_TYPE, convert_error_response
from stickystats.runtime.config import ConfigError, NodeConfig, is_loopback

logger = logging.getLogger(__name__)

KEEPALIVE_TIMEOUT_S = 120.0
SHUTDOWN_TIMEOUT_S = 0.1  # Accepted requests are durable, so long-polls need not drain.


class _ConnectionHandler(web.RequestHandler):
    """Makes a problem document of every error, including those that no middleware sees."""

    __slots__ = ()

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if (
            resp.status >= 400
            and isinstance(resp, web.Response)
            and resp.content_type != PROBLEM_CONTENT_TYPE
        ):
            resp = convert_error_response(request, resp)
        return await super().finish_response(request, resp, start_time)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        # A parser error quotes the offending header, which can be a token, so it is not logged.
        return super().handle_error(request, status, exc if status >= 500 else None, message)


def create_api_tls_context(config: NodeConfig, host: str) -> ssl.SSLContext | None:
    if config.api_certificate_file is not None:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(config.api_certificate_file, config.api_key_file)
        return context
    if not is_loopback(host):
        raise ConfigError(
            f"the API would listen on {host}, which is not loopback, without TLS; "
            "set api_certificate_file and api_key_file"
        )
    return None


@asynccontextmanager
async def serve_application(
    application: web.Application, config: NodeConfig
) -> AsyncIterator[None]:
    if config.api_address is None:
        raise ConfigError(f"coordinator {config.name} has no api_address")
    host, port = config.get_bind_address(config.api_address)
    tls_context = create_api_tls_context(config, host)
    runner = web.AppRunner(
        application, handler_cancellation=True, shutdown_timeout=SHUTDOWN_TIMEOUT_S
    )
    await runner.setup()
    loop, manager = asyncio.get_running_loop(), runner.server
    assert manager is not None

    def create_handler() -> _ConnectionHandler:
        return _ConnectionHandler(
            manager,
            loop=loop,
            logger=logger,
            access_log=None,  # type: ignore[arg-type]  # None is documented, and disables it.
            keepalive_timeout=KEEPALIVE_TIMEOUT_S,
            auto_decompress=False,
        )

    listener = Listener(create_handler, tls_context)
    try:
        listener.listen(host, port)
    except OSError as error:
        listener.close()
        reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error
        raise ConfigError(f"cannot listen on {config.api_address}: {reason}") from error
    try:
        yield
    finally:
        listener.close()
        await runner.cleanup()
