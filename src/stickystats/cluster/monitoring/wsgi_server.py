"""A threaded WSGI server with optional mutual TLS, for the metrics exporter.

prometheus_client's own server does each handshake in its accept loop and without a timeout, so one
connection that sends nothing blocks every later scrape.
"""

import socket
import ssl
import threading
import time
from contextlib import suppress
from pathlib import Path
from socketserver import BaseServer, ThreadingMixIn
from typing import Any, NamedTuple
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer
from wsgiref.types import WSGIApplication

CONNECTION_TIMEOUT_S = 30.0
MAX_CONNECTIONS = 128  # A further connection replaces the oldest.


class ServerCredentials(NamedTuple):
    """The server's own certificate and key, and the authority of permitted clients."""

    certificate_file: Path
    key_file: Path
    client_authority_file: Path


class _RequestHandler(WSGIRequestHandler):
    def log_message(self, format: str, *arguments: Any) -> None:
        """Write no access log."""


class _Server(ThreadingMixIn, WSGIServer):
    daemon_threads = True

    def __init__(self, host: str, port: int, context: ssl.SSLContext | None) -> None:
        self._context = context
        # By accepted socket, oldest first: its deadline, and a duplicate, since TLS detaches it.
        self._connections: dict[socket.socket, tuple[float, socket.socket]] = {}
        self.address_family = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][0]
        super().__init__((host, port), _RequestHandler)

    def process_request(self, request: Any, client_address: Any) -> None:
        if len(requests := list(self._connections)) >= MAX_CONNECTIONS:
            self._end_connection(requests[0])
        self._connections[request] = (time.monotonic() + CONNECTION_TIMEOUT_S, request.dup())
        super().process_request(request, client_address)

    def service_actions(self) -> None:
        """Runs after each accept, and twice a second."""
        for request, (deadline_s, _) in self._connections.copy().items():
            if time.monotonic() >= deadline_s:
                self._end_connection(request)

    def shutdown_request(self, request: Any) -> None:
        self._end_connection(request)
        super().shutdown_request(request)

    def _end_connection(self, request: socket.socket) -> None:
        if connection := self._connections.pop(request, None):
            with connection[1] as duplicate, suppress(OSError):
                duplicate.shutdown(socket.SHUT_RDWR)

    def finish_request(self, request: Any, client_address: Any) -> None:
        """Runs on the connection's own thread."""
        with suppress(OSError):  # A refused handshake, a timeout or a reset.
            if self._context is not None:
                request = self._context.wrap_socket(request, server_side=True)
            with request:
                super().finish_request(request, client_address)


def start_server(
    application: WSGIApplication, host: str, port: int, credentials: ServerCredentials | None
) -> BaseServer:
    """Serve `application` on a daemon thread."""
    server = _Server(host, port, None if credentials is None else _create_context(credentials))
    server.set_app(application)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def _create_context(credentials: ServerCredentials) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_cert_chain(credentials.certificate_file, credentials.key_file)
        context.load_verify_locations(credentials.client_authority_file)
    except OSError as error:
        raise ValueError(f"cannot load {', '.join(map(str, credentials))}: {error}") from None
    return context
