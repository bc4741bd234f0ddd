import asyncio
import errno
import select
import socket
from contextlib import ExitStack
from unittest.mock import Mock

import pytest
import uvloop

from stickystats.coordinator.api.front_end.listener import Listener, bind_sockets


class ClosingProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        transport.close()


def test_waiting_connections_are_accepted_within_a_few_iterations():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = probe.getsockname()
    protocols = []

    def create_protocol(guard):
        protocols.append(ClosingProtocol())
        return protocols[-1]

    async def accept_connections():
        listener = Listener(create_protocol, None)
        listener.listen(bind_sockets(*address))
        with ExitStack() as clients:
            for _ in range(100):
                clients.enter_context(socket.create_connection(address))
            for _ in range(10):
                await asyncio.sleep(0)
        await listener.close()

    uvloop.run(accept_connections())
    assert len(protocols) == 100
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(address)


@pytest.mark.parametrize("iteration_count", range(5))
def test_close_leaves_no_protocol_with_an_unusable_transport(iteration_count):
    protocol, servers = Mock(asyncio.Protocol), bind_sockets("127.0.0.1", 0)
    poller = select.poll()
    poller.register(servers[0], select.POLLIN)

    async def close_while_accepting():
        listener = Listener(lambda guard: protocol, None)
        listener.listen(servers)
        while poller.poll(0):  # Until the connection is accepted.
            await asyncio.sleep(0)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        await listener.close()
        (call,) = protocol.connection_made.call_args_list
        call.args[0].write(b"response")
        call.args[0].close()

    with socket.create_connection(servers[0].getsockname(), timeout=60) as client:
        assert poller.poll(60_000)
        uvloop.run(close_while_accepting())
        assert client.recv(100) == b"response"


@pytest.mark.parametrize("error_number", [errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL])
def test_localhost_is_bound_without_ipv6(monkeypatch, error_number):
    create_server = socket.create_server
    addresses = [
        (socket.AF_INET6, socket.SOCK_STREAM, 6, "", ("::1", 0, 0, 0)),
        (socket.AF_INET, socket.SOCK_STREAM, 6, "", ("127.0.0.1", 0)),
    ]

    def create_ipv4_server(address, family, backlog):
        if family == socket.AF_INET6:
            raise OSError(error_number, "IPv6 is disabled")
        return create_server(address, backlog=backlog)

    monkeypatch.setattr(socket, "getaddrinfo", Mock(return_value=addresses))
    monkeypatch.setattr(socket, "create_server", create_ipv4_server)
    (server,) = bind_sockets("localhost", 0)
    with server:
        assert server.getsockname()[0] == "127.0.0.1"
    addresses.pop()
    with pytest.raises(OSError, match="IPv6 is disabled"):
        bind_sockets("::1", 0)
