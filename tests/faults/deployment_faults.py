"""Changes of a group's deployment under load. A run has them only with `--long-faults`."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.runtime.config import COORDINATOR_GROUP, write_config
from stickystats.runtime.files import write_private_file
from tests.faults.injector import ISOLATION_DURATIONS_S, Injector
from tests.support.network import run_command, wait_until
from tests.support.organisations import start_proxy

GROWN_REPLICA_COUNT = 5
# A site assumes that the replicas of one host see the same source files.
ADDED_HOSTS = ("127.0.0.4", "127.0.0.5")
COORDINATOR_OPTIONS = ("--site-addresses", "--api-addresses")


@contextmanager
def grow_group(injector: Injector, group: str) -> Iterator[list[str]]:
    """Grow a group to five replicas, unless it has them. Then kill two of the first three."""
    network, directory = injector.network, injector.network.directory / group
    old_nodes = network.get_names(group)
    if len(old_nodes) < GROWN_REPLICA_COUNT:
        arguments = []
        for option in ("--addresses", *COORDINATOR_OPTIONS * (group == COORDINATOR_GROUP)):
            pairs = zip(ADDED_HOSTS, allocate_ports(2), strict=True)
            arguments += [option, ",".join(f"{host}:{port}" for host, port in pairs)]
        run_command("cluster", "down", directory)
        run_command("cluster", "grow", directory, *arguments)
        network.nodes = network.nodes | {node.name: node for node in list_nodes(directory)}
        if group == COORDINATOR_GROUP:
            new_urls = [f"https://{address}" for address in arguments[-1].split(",")]
            network.urls |= zip(network.get_names(group)[-2:], new_urls, strict=True)
            injector.operator.reconnect_client()
        injector.start_group(group)
    network.kill_node(*injector.random.sample(old_nodes[:3], 2))
    yield network.get_names(group)


@contextmanager
def interrupt_proxy(injector: Injector, site: str) -> Iterator[list[str]]:
    """Connect a site through a proxy on loopback, which closes its tunnels twice."""
    network, nodes = injector.network, injector.network.get_names(site)
    targets = [x.config.site_address for x in list_nodes(network.directory / COORDINATOR_GROUP)]
    network.kill_node(*nodes)
    with start_proxy(targets) as proxy, ExitStack() as cleanup:
        for config_path, config in list_nodes(network.directory / site):
            cleanup.callback(write_private_file, config_path, config_path.read_bytes())
            write_config(config_path, replace(config, proxy=proxy.url))
        injector.start_group(site)
        for duration_s in injector.random.sample(ISOLATION_DURATIONS_S[1:], 2):
            wait_until(lambda: proxy.tunnel_targets, description=f"{site} uses the proxy")
            injector.wait_randomly()
            proxy.is_closed = True
            proxy.tunnel_targets.clear()
            time.sleep(duration_s)
            proxy.is_closed = False
        injector.wait_randomly()
        network.kill_node(*nodes)
    yield nodes


DEPLOYMENT_FAULTS: dict[str, Callable] = {"grow": grow_group, "interrupt_proxy": interrupt_proxy}
