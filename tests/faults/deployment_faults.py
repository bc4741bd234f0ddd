"""Changes of a group's deployment under load. A run has them only with `--long-faults`."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.runtime.config import COORDINATOR_GROUP, write_config
from stickystats.runtime.files import write_private_file
from tests.faults.injector import ISOLATION_DURATIONS_S, Injector
from tests.support.network import wait_until
from tests.support.organisations import start_proxy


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


DEPLOYMENT_FAULTS: dict[str, Callable] = {"interrupt_proxy": interrupt_proxy}
