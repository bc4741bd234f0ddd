"""A TCP relay that can hold back what a server sends, to stop a protocol at an exact step."""

import socket
import socketserver
import threading
from contextlib import suppress

from stickystats.runtime.config import format_address, parse_address
from stickystats.runtime.files import write_private_file


class Relay(socketserver.ThreadingTCPServer):
    """Forwards to `target_address`. Its responses pass only while `is_open` is set."""

    daemon_threads = True

    def __init__(self, target_address: str, is_open: threading.Event, host: str = "127.0.0.1"):
        super().__init__((host, 0), socketserver.BaseRequestHandler)
        self.address = format_address(*self.server_address)
        self._target = parse_address(target_address)
        self._is_open = is_open
        self._streams = []
        self.is_path_up = threading.Event()  # While clear, nothing passes and nothing is closed.
        self.is_path_up.set()
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def close_relay(self):
        """Refuse new connections, and close the open ones."""
        self.is_path_up.set()
        self.shutdown()
        self.server_close()
        _shut_down_streams(self._streams)

    def finish_request(self, request, client_address):
        with suppress(OSError), socket.create_connection(self._target) as target:
            self._streams.append(target)
            arguments = (request, target, [self.is_path_up])
            threading.Thread(target=_forward_bytes, args=arguments, daemon=True).start()
            _forward_bytes(target, request, [self.is_path_up, self._is_open])


def route_through_relays(network, name, is_open, cleanup):
    """Stop site replica `name` and configure it to dial relays; return them by coordinator."""
    node, relays = network.nodes[name], {}
    text = node.config_path.read_text()
    for coordinator, address in node.config.coordinators.items():
        relay = relays[coordinator] = Relay(address, is_open)
        cleanup.callback(relay.close_relay)
        text = text.replace(f'"{address}"', f'"{relay.address}"')
    cleanup.callback(is_open.set)
    network.stop_node(name)
    write_private_file(node.config_path, text.encode())  # Other threads read every node.toml.
    return relays


def _forward_bytes(source, destination, required_events):
    with suppress(OSError):
        while chunk := source.recv(1 << 16):
            for event in required_events:
                event.wait()
            destination.sendall(chunk)
    _shut_down_streams([source, destination])


def _shut_down_streams(streams):
    for stream in streams:
        with suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)
