"""Adds replicas to a stopped group.

Any mix of old and new configuration files is safe. Replicas link only if they list the same peers,
and an empty replica counts only in a quorum of every replica. So the larger group elects its first
leader only with the votes of all old replicas, which go to no candidate that lacks their entries.
"""

import tomllib
from collections.abc import Sequence
from pathlib import Path

import tomli_w
from msgspec.structs import replace

from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.network import CLIENT_CONFIG_NAME
from stickystats.cluster.provisioning.groups import create_missing_replica, get_replica_names
from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import (
    GROUP_CONFIG_NAME,
    NODE_CONFIG_NAME,
    NodeConfig,
    is_loopback,
    load_group_config,
    load_node_config,
    parse_address,
    write_config,
)
from stickystats.runtime.files import write_private_file

ADDED_REPLICA_COUNT = 2
# From a larger count, a majority of the new group would not need every old replica.
GROWABLE_REPLICA_COUNTS = (1, 3)


def grow_group(
    directory: Path,
    addresses: Sequence[str],
    site_addresses: Sequence[str] = (),
    api_addresses: Sequence[str] = (),
) -> list[str]:
    """Return the new replicas' names. An interrupted or finished call can be repeated."""
    directory = directory.resolve()
    group, nodes = load_group_config(directory), list_nodes(directory)
    _check_addresses(nodes[0].config, addresses, site_addresses, api_addresses)
    if list(group.peers.values())[-ADDED_REPLICA_COUNT:] == list(addresses):
        return list(group.peers)[-ADDED_REPLICA_COUNT:]
    if (old_count := len(group.peers)) not in GROWABLE_REPLICA_COUNTS:
        raise ValueError(f"{group.group} has {old_count} replicas; only a group of 1 or 3 can grow")
    old_nodes = [node for node in nodes if node.name in group.peers]
    if absent_names := group.peers.keys() - {node.name for node in old_nodes}:
        raise ValueError(
            f"first copy NAME/node.toml of {', '.join(sorted(absent_names))} to {directory}"
        )
    used = [*group.peers.values(), *addresses, *site_addresses, *api_addresses]
    for _, config in old_nodes:
        used += filter(None, (config.site_address, config.api_address))
    if repeated := sorted({address for address in used if used.count(address) > 1}):
        raise ValueError(f"the address {repeated[0]} would be used twice")
    for status in get_cluster_status(directory):
        if status.state != "down" or status.pid:
            raise ValueError(f"{status.name} is still running; stop the whole group first")

    names = get_replica_names(group.group, old_count + ADDED_REPLICA_COUNT)[old_count:]
    peers = group.peers | dict(zip(names, addresses, strict=True))
    for index, name in enumerate(names):
        path = directory / name / NODE_CONFIG_NAME
        template = replace(old_nodes[0].config, listen_host=None, listen_addresses={})
        config = replace(
            load_node_config(path) if is_present(path) else template, name=name, peers=peers
        )
        if site_addresses:
            config = replace(
                config,
                site_address=site_addresses[index],
                api_address=api_addresses[index],
                has_moved=True,
            )
        if is_present(path):
            write_config(path, config)
        else:
            create_missing_replica(path.parent, config)
    for path, config in old_nodes:
        write_config(path, replace(config, peers=peers))
    if api_addresses:
        configs = [replace(old_nodes[0].config, api_address=item) for item in api_addresses]
        for path in (directory / CLIENT_CONFIG_NAME, directory.parent / CLIENT_CONFIG_NAME):
            _add_client_urls(path, old_nodes[0].config, configs)
    write_config(directory / GROUP_CONFIG_NAME, replace(group, peers=peers))
    return names


def _add_client_urls(path: Path, old: NodeConfig, added: Sequence[NodeConfig]) -> None:
    """Extend the file only if it lists `old`, and so belongs to this network."""

    def format_url(config: NodeConfig) -> str:
        return f"{'https' if config.api_certificate_file else 'http'}://{config.api_address}"

    fields = tomllib.loads(path.read_text(encoding="utf-8-sig")) if is_present(path) else {}
    if format_url(old) in fields.get("urls", ()):
        fields["urls"] = list(dict.fromkeys([*fields["urls"], *map(format_url, added)]))
        write_private_file(path, tomli_w.dumps(fields).encode())


def _check_addresses(
    config: NodeConfig,
    addresses: Sequence[str],
    site_addresses: Sequence[str],
    api_addresses: Sequence[str],
) -> None:
    public_count = ADDED_REPLICA_COUNT if config.role == "coordinator" else 0
    for option, values, expected_count in (
        ("--addresses", addresses, ADDED_REPLICA_COUNT),
        ("--site-addresses", site_addresses, public_count),
        ("--api-addresses", api_addresses, public_count),
    ):
        if len(list(map(parse_address, values))) != expected_count:
            raise ValueError(f"a {config.role} takes {expected_count} {option}, got {len(values)}")
    for address in api_addresses:
        if config.api_certificate_file is None and not is_loopback(parse_address(address)[0]):
            raise ValueError(f"this coordinator's API has no TLS, so {address} must be loopback")
