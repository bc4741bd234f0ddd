import asyncio
import socket
from contextlib import ExitStack

import pytest
import uvloop

from stickystats.coordinator.api.listener import Listener


class ClosingProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        transport.close()


def test_waiting_connections_are_accepted_within_a_few_iterations():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = probe.getsockname()
    protocols = []

    def create_protocol():
        protocols.append(ClosingProtocol())
        return protocols[-1]

    async def accept_connections():
        listener = Listener(create_protocol, None)
        listener.listen(*address)
        with ExitStack() as clients:
            for _ in range(100):
                clients.enter_context(socket.create_connection(address))
            for _ in range(10):
                await asyncio.sleep(0)
        listener.close()

    uvloop.run(accept_connections())
    assert len(protocols) == 100
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(address)
