"""The "download" channel of a coordinator's site port.

A site replica fetches files on a connection of their own, so that no call of the commit waits
behind them. It can call only the methods of this server, and none of the coordinator's group.
"""

from collections.abc import Callable
from functools import partial

from stickystats.consensus.interface import Peer
from stickystats.runtime.net.connection import Connection
from stickystats.runtime.net.rpc import Handler, RpcServer

MAX_RUNNING_DOWNLOADS = 12  # Per connection.


class DownloadServer:
    def __init__(self, on_error: Callable[[Exception], None]) -> None:
        self.handlers: dict[str, Handler] = {}
        self.connections: dict[Peer, Connection] = {}
        self._on_error = on_error

    def accept_connection(self, connection: Connection) -> None:
        peer = Peer(connection.identity.group, connection.identity.name)
        if previous := self.connections.get(peer):
            previous.close("replaced by a newer connection")
        server = RpcServer(self._on_error, MAX_RUNNING_DOWNLOADS)
        server.handlers = self.handlers

        def remove_connection() -> None:
            del self.connections[peer]
            server.close()

        self.connections[peer] = connection
        connection.on_frame = partial(server.receive_request, connection)
        connection.on_close = remove_connection
