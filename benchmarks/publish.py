"""Generates and publishes one host's share of the synthetic sites of a running network.

    python -m benchmarks publish CLUSTER --host HOST --rows 2000000:20000000

Run it on every host at once, and then benchmarks.network with --client-config. Each replica's host
keeps the site's source in CLUSTER/sources; with --single-export, only the host that publishes it.
"""

import argparse
import sys
from itertools import repeat
from pathlib import Path

from benchmarks.build import NETWORK_DEFAULTS, get_site_sources, publish_site
from benchmarks.deployment import Deployment
from benchmarks.report import log
from benchmarks.sources import Source
from benchmarks.workers import CORE_COUNT, create_pool
from stickystats.cluster.monitoring.status import list_nodes


def assign_sites(site_hosts: dict[str, list[str]], row_counts: dict[str, int]) -> dict[str, str]:
    """Give each site, largest first, to the host of its replicas that has the fewest rows."""
    host_row_counts = {host: 0 for hosts in site_hosts.values() for host in hosts}
    assignments = {}
    for site in sorted(row_counts, key=row_counts.__getitem__, reverse=True):
        host = assignments[site] = min(site_hosts[site], key=host_row_counts.__getitem__)
        host_row_counts[host] += row_counts[site]
    return assignments


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=Path, help="a copy of the cluster directory")
    add("--host", required=True, help="this machine's name in `cluster init --hosts`")
    add("--rows", default=NETWORK_DEFAULTS["rows"], help="MINIMUM:MAXIMUM, equal on every host")
    add("--single-export", action="store_true", help="keep each source on one host, not on all")
    add("--jobs", type=int, default=CORE_COUNT, help="concurrent publishes")
    add("--executable", default=str(Path(sys.executable).with_name("stickystats")), help="command")
    options = parser.parse_args()

    deployment = Deployment(options.executable, options.directory / "client.toml", is_local=False)
    sources = get_site_sources(deployment, options.rows)
    nodes = list_nodes(options.directory)
    site_hosts = {
        name: [node.host for node in nodes if node.config.group == name] for name in sources
    }
    assignments = assign_sites(site_hosts, {name: it.row_count for name, it in sources.items()})
    directory = options.directory.resolve() / "sources"
    with create_pool(options.jobs) as pool:
        local_sources = [
            sources[name]
            for name, host in assignments.items()
            if options.host in ([host] if options.single_export else site_hosts[name])
        ]
        list(pool.map(Source.ensure_file, local_sources, repeat(directory)))
        futures = {
            name: pool.submit(publish_site, deployment, name, sources[name], directory, True)
            for name, host in assignments.items()
            if host == options.host
        }
        for name, future in futures.items():
            log(f"published {name}: {sources[name].row_count} rows in {future.result():.1f} s")
