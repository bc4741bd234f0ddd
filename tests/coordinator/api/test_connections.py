"""Connections to a front end, whose replica is a stub."""

import asyncio
import socket
import ssl
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

import pytest
import uvloop

from stickystats.coordinator.api.front_end import listener, server
from stickystats.coordinator.api.front_end.application import RequestForwarder, create_application
from stickystats.coordinator.api.messages import ApiRequest, ApiResponse
from stickystats.coordinator.state.registry.tokens import hash_token
from stickystats.runtime.net import unauthenticated

TIMEOUT_S = 60
CONFIG = SimpleNamespace(
    api_address="", api_certificate_file=None, get_bind_address=lambda _: ("127.0.0.1", 0)
)


def encode_request(path=b"/v1/me", header=b"Authorization: Bearer valid"):
    return b"GET %b HTTP/1.1\r\nHost: localhost\r\n%b\r\n\r\n" % (path, header)


class FrontEnd:
    def __init__(self):
        self.sockets = listener.bind_sockets("127.0.0.1", 0)
        self.has_request, self.can_respond = asyncio.Event(), asyncio.Event()
        self.writers = []

    async def call_api(self, call):
        if call.token_hash != hash_token("valid"):
            return ApiResponse(401, {}, b"")
        if isinstance(call, ApiRequest):
            self.has_request.set()
            await self.can_respond.wait()
        return ApiResponse(200, {}, b"")

    async def open_connection(self, data=b""):
        reader, writer = await asyncio.open_connection(*self.sockets[0].getsockname())
        self.writers.append(writer)
        writer.write(data)
        return reader

    @asynccontextmanager
    async def serve_api(self):
        application = create_application(["GET /v1/me"], RequestForwarder(self), lambda _: None)
        should_retire = asyncio.Event()
        task = asyncio.create_task(
            server.serve_application(application, CONFIG, self.sockets, should_retire)
        )
        async with asyncio.timeout(TIMEOUT_S):
            yield
            for writer in self.writers:
                writer.transport.abort()
            should_retire.set()
            await task


async def wait_for_close(reader):
    with suppress(ConnectionError):
        await reader.read()


@pytest.mark.parametrize(
    "data", [b"", b"GET / HT", encode_request(header=b"Authorization: Bearer invalid")]
)
def test_connections_without_a_token_displace_only_each_other(monkeypatch, data):
    monkeypatch.setattr(unauthenticated, "MAX_CONNECTIONS", 4)

    async def run_scenario():
        async with (front_end := FrontEnd()).serve_api():
            long_poll = await front_end.open_connection(encode_request())
            await front_end.has_request.wait()
            readers = [await front_end.open_connection(data) for _ in range(20)]
            for reader in readers[:12]:
                await wait_for_close(reader)
            front_end.can_respond.set()
            for reader in (long_poll, await front_end.open_connection(encode_request())):
                assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"

    uvloop.run(run_scenario())


def test_incomplete_tls_handshakes_are_limited(monkeypatch):
    monkeypatch.setattr(unauthenticated, "MAX_CONNECTIONS", 1)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    monkeypatch.setattr(server, "create_api_tls_context", lambda *_: context)

    async def run_scenario():
        async with (front_end := FrontEnd()).serve_api():
            reader = await front_end.open_connection()
            for _ in range(3):
                previous_reader, reader = reader, await front_end.open_connection()
                await wait_for_close(previous_reader)
                assert not reader.at_eof()

    uvloop.run(run_scenario())


def test_unread_responses_time_out_and_a_long_poll_does_not(monkeypatch):
    async def run_scenario():
        async with (front_end := FrontEnd()).serve_api():
            option = front_end.sockets[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
            assert option == 1000 * listener.IDLE_TIMEOUT_S
            is_aborted, guard_type = asyncio.Event(), unauthenticated.ConnectionGuard
            abort_connection = guard_type.abort_connection

            def record_abort(guard):
                abort_connection(guard)
                is_aborted.set()

            monkeypatch.setattr(guard_type, "abort_connection", record_abort)
            monkeypatch.setattr(listener, "IDLE_TIMEOUT_S", 5)
            long_poll = await front_end.open_connection(encode_request())
            await front_end.has_request.wait()
            reader = await front_end.open_connection(encode_request(b"/v1/openapi.json") * 500)
            await is_aborted.wait()
            await wait_for_close(reader)
            front_end.can_respond.set()
            assert await long_poll.readline() == b"HTTP/1.1 200 OK\r\n"

    uvloop.run(run_scenario())


@pytest.mark.parametrize("path", [b"/v1/me", b"/unknown"])
def test_expect_header_that_is_not_utf8_is_a_client_error(path):
    async def run_scenario():
        async with (front_end := FrontEnd()).serve_api():
            reader = await front_end.open_connection(encode_request(path, b"Expect: \xff"))
            assert await reader.readline() == b"HTTP/1.1 417 Expectation Failed\r\n"

    uvloop.run(run_scenario())
