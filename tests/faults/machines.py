"""Makes replicas on one machine behave as on several: private files, and partitions."""

import fcntl
import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event
from unittest.mock import patch

from stickystats.cluster import processes
from stickystats.runtime.config import parse_address
from stickystats.runtime.files import write_private_file
from tests.faults.relay import Relay
from tests.support.network import Network

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
MIN_PRIVATE_DESCRIPTOR = 900  # Above any that a site replica opens.


@contextmanager
def create_private_directory(directory: Path, node: str) -> Iterator[Path]:
    """Yield a path to `directory` that only this process and replica `node` can resolve."""
    directory.mkdir(parents=True)
    opened = os.open(directory, os.O_RDONLY)
    descriptor = fcntl.fcntl(opened, fcntl.F_DUPFD_CLOEXEC, MIN_PRIVATE_DESCRIPTOR)
    os.close(opened)
    get_plain_command = processes.get_node_command

    def get_node_command(config_path: Path, overrides_quorum: bool = False) -> list[str]:
        prefix = ["bash", "-c", f'exec "$@" {descriptor}<"$0"', str(directory)]
        is_holder = config_path.parent.name == node
        return [*prefix * is_holder, *get_plain_command(config_path, overrides_quorum)]

    try:
        with patch.object(processes, "get_node_command", get_node_command):
            yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)


@contextmanager
def relay_group(network: Network, group: str) -> Iterator[Callable[..., None]]:
    """Stop `group` and make its replicas dial each other through relays; undo that on exit.

    Yields a function that cuts one replica off from the others without closing any connection, or
    with `None` heals the partition. Given a `peer` too, it cuts only the link between those two.
    """
    nodes, is_open = [network.nodes[name] for name in network.get_names(group)], Event()
    relays = {}
    is_open.set()

    def isolate_node(name: str | None, peer: str | None = None) -> None:
        for pair, relay in relays.items():
            is_cut = name in pair and peer in (None, *pair)
            (relay.is_path_up.clear if is_cut else relay.is_path_up.set)()

    with ExitStack() as cleanup:
        network.kill_node(*network.get_names(group))
        for node in nodes:
            text = node.config_path.read_text()
            cleanup.callback(write_private_file, node.config_path, text.encode())
            for peer, address in node.config.peers.items():
                if peer != node.name:
                    relay = Relay(address, is_open, parse_address(address)[0])
                    relays[node.name, peer] = relay
                    cleanup.callback(relay.close_relay)
                    text = text.replace(f'"{address}"', f'"{relay.address}"')
            write_private_file(node.config_path, text.encode())
        yield isolate_node
        network.kill_node(*network.get_names(group))
