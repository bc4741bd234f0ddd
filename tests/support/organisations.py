"""A network whose operator and hospitals each have their own directory, and a CONNECT proxy."""

import base64
import select
import socket
import socketserver
import threading
from contextlib import contextmanager, suppress

from stickystats.cluster import processes
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.network import OperatorClient
from stickystats.cluster.provisioning import joining
from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.config import parse_address
from stickystats.steward import operations as steward
from stickystats.steward.client import StewardClient


def stop_groups(base_directory):
    """Stop every group below `base_directory`, and fail if a replica logged an exception."""
    for config_path in base_directory.rglob("group.toml"):
        processes.stop_cluster(config_path.parent)
        processes.remove_witnesses(config_path.parent)
    logs = [path.read_text() for path in base_directory.rglob("node.log")]
    assert not [line for log in logs for line in log.splitlines() if "Traceback" in line]


def get_operator(network):
    return OperatorClient(network.directory / "coordinator")


def add_site(network, name, replica_count=1):
    """Invite, create and start one more site of a running `Network`."""
    invitation = get_operator(network).invite_site(name, network.directory.parent / f"{name}.json")
    joining.init_site(network.directory / name, invitation, replica_count)
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    processes.start_cluster(network.directory / name)


def list_approvals(site_directory):
    with StewardClient(site_directory) as client:
        return client.list_approvals()


def approve_all(site_directory, budget=None, skips_optional=False):
    for approval in list_approvals(site_directory):
        if approval.is_optional and skips_optional:
            continue
        total = parse_cost(budget) if approval.kind == "dataset" else None
        steward.approve_offer(site_directory, approval.digest, total)


class _TunnelHandler(socketserver.StreamRequestHandler):
    def handle(self):
        proxy = self.server
        target = self.rfile.readline().split()[1].decode()
        headers = list(iter(lambda: self.rfile.readline().strip(), b""))
        if b"Proxy-Authorization: Basic " + base64.b64encode(b"user:secret") not in headers:
            proxy.refused_targets.append(target)
            self.wfile.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
        elif target not in proxy.allowed_targets:
            self.wfile.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
        else:
            with suppress(OSError), socket.create_connection(parse_address(target)) as upstream:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                proxy.tunnel_targets.append(target)
                self._relay_bytes({self.request: upstream, upstream: self.request})

    def _relay_bytes(self, destinations):
        while not self.server.is_closed:
            for source in select.select(list(destinations), [], [], 0.1)[0]:
                if not (chunk := source.recv(65536)):
                    return
                destinations[source].sendall(chunk)


@contextmanager
def start_proxy(allowed_targets):
    """Yield a proxy on loopback that tunnels to `allowed_targets` only, with `url`."""
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), _TunnelHandler) as proxy:
        proxy.allowed_targets, proxy.tunnel_targets = set(allowed_targets), []
        proxy.is_closed, proxy.refused_targets = False, []
        proxy.url = f"http://user:secret@127.0.0.1:{proxy.server_address[1]}"
        thread = threading.Thread(target=proxy.serve_forever, args=(0.05,))
        thread.start()
        try:
            yield proxy
        finally:
            proxy.is_closed = True
            proxy.shutdown()
            thread.join()
