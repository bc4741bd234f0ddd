"""Gives a replica a new address and identity, in every configuration file under a directory."""

import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
import tomli_w
import uvloop
from msgspec.structs import replace

from stickystats.cluster.backup.takeover import check_original_is_unreachable
from stickystats.cluster.certificates.credentials import renew_certificates, revoke_superseded
from stickystats.cluster.monitoring.status import (
    Node,
    NodeStatus,
    StatusClient,
    get_cluster_status,
    get_member_pid,
    list_members,
    list_nodes,
    replace_host,
)
from stickystats.cluster.network import CLIENT_CONFIG_NAME
from stickystats.cluster.provisioning.groups import create_missing_replica, create_witness_path
from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import (
    GROUP_CONFIG_NAME,
    ConfigError,
    NodeConfig,
    load_group_config,
    load_node_config,
    parse_address,
    write_config,
)
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.operations import MOVE_PEER_METHOD, READ_PEERS_METHOD


class Addresses(NamedTuple):
    """`None` keeps the port, on the host of `group`. `site` and `api` are a coordinator's."""

    group: str | None
    site: str | None = None
    api: str | None = None


class Replacement(NamedTuple):
    node: Node | None  # `None` if the directory holds only sites that connect to the replica.
    changed_files: list[Path]
    revocation_failures: dict[str, str]
    config_failures: dict[str, str]  # By remote replica whose configuration has the old address.


def replace_replica(directory: Path, name: str, addresses: Addresses) -> Replacement:
    """The replica keeps its name, so the group's membership and quorum do not change."""
    nodes = list_nodes(directory)
    for address in filter(None, addresses):
        parse_address(address)
    node = next((node for node in list_members(directory) if node.name == name), None)
    if node is None:
        if addresses.site is None or all(name not in site.config.coordinators for site in nodes):
            raise ValueError(
                f"{directory} has no replica {name!r}; for a coordinator replica of another "
                "organisation, pass its name and --site-address"
            )
        failures = _update_remote_sites(nodes, name, addresses.site)
        return Replacement(None, _update_sites(nodes, name, addresses.site), {}, failures)
    group_directory = node.config_path.parents[1]
    check_original_is_unreachable(group_directory)
    updated = _move_config(node.config, addresses)
    if not (is_present(node.config_path) or (addresses.site and addresses.api)):
        _check_inferred_ports(node.config)
    statuses = {status.name: status for status in get_cluster_status(group_directory)}
    if (status := statuses[name]).state != "down" or status.pid:
        raise ValueError(f"{name} is still running at {status.address}; stop it first")
    uvloop.run(_check_saved_peers(group_directory, name))
    changed_files = []
    if updated.api_address is not None:  # First, since a repeat reads the old URL from node.toml.
        changed_files += _update_client_config(Path(directory), node.config, updated)
    if not is_present(node.config_path):
        create_missing_replica(node.config_path.parent, updated)
        updated = load_node_config(node.config_path)
    changed_files.append(write_config(node.config_path, updated))
    local_peers = _update_peer_files(group_directory, updated, statuses)
    changed_files += [peer.config_path for peer in local_peers]
    local_names = {peer.name for peer in local_peers}
    group_config = replace(load_group_config(group_directory), peers=updated.peers)
    changed_files.append(write_config(group_directory / GROUP_CONFIG_NAME, group_config))
    if updated.site_address is not None:
        changed_files += _update_sites(nodes, name, updated.site_address)
    # The old machine may come back, and two processes must never vote under one name.
    renew_certificates(group_directory, name)
    failures = revoke_superseded(group_directory, name)
    failures.pop(name, None)
    config_failures = uvloop.run(
        _update_remote_replicas(group_directory, name, updated.peers[name], local_names)
    )
    if updated.site_address is not None:
        config_failures |= _update_remote_sites(nodes, name, updated.site_address)
    return Replacement(Node(node.config_path, updated), changed_files, failures, config_failures)


def _update_peer_files(
    group_directory: Path, moved: NodeConfig, statuses: Mapping[str, NodeStatus]
) -> list[Node]:
    """Write the address of `moved`, and return the peers that must start from the file here.

    A file can be an unused copy, from before its replica's own move. It must not be handed out.
    """
    peers = []
    for peer in list_nodes(group_directory):
        if peer.name == moved.name:
            continue
        (path, config), status = peer, statuses[peer.name]
        is_outdated = config.peers[peer.name] != moved.peers[peer.name]
        if status.state != "down" and get_member_pid(peer) != status.pid:
            # It runs elsewhere, and saves the address itself.
            fields = {name: status.details[name] for name in ("site_address", "api_address")}
            if is_outdated and config.role == "coordinator":
                fields["has_moved"] = True
            write_config(path, replace(config, peers=moved.peers, **fields))
        elif not is_outdated:
            write_config(path, replace(config, peers=moved.peers))
            peers.append(peer)
    return peers


def _check_inferred_ports(config: NodeConfig) -> None:
    """They follow from another replica's, unless either has been given other ports since."""
    if config.site_address is None:
        return
    group_port = parse_address(config.peers[config.name])[1]
    has_equal_ports = {parse_address(item)[1] for item in config.peers.values()} == {group_port}
    if not has_equal_ports and parse_address(config.site_address)[1] != group_port + 1:
        raise ValueError(
            f"no file here has the ports of {config.name}; pass --site-address and --api-address"
        )


def _update_remote_sites(nodes: list[Node], name: str, address: str) -> dict[str, str]:
    failures: dict[str, str] = {}
    local_names = {node.name for node in nodes}
    for directory in sorted({path.parents[1] for path, it in nodes if name in it.coordinators}):
        failures |= uvloop.run(_update_remote_replicas(directory, name, address, local_names))
    return failures


async def _check_saved_peers(group_directory: Path, replaced_name: str) -> None:
    """Refuse an outdated `group.toml`, whose addresses would replace the current ones."""
    others = [node for node in list_members(group_directory) if node.name != replaced_name]
    async with StatusClient() as client:
        for node in others:
            try:
                saved_peers = await client.call(node, READ_PEERS_METHOD)
            except RpcError:
                continue
            for name, address in node.config.peers.items():
                if name != replaced_name and saved_peers.get(name) != address:
                    raise ValueError(
                        f"{name} is at {address} in {group_directory / GROUP_CONFIG_NAME}, but at "
                        f"{saved_peers.get(name)} in the node.toml that {node.name} runs from; "
                        "correct the outdated file first"
                    )


async def _update_remote_replicas(
    group_directory: Path, name: str, address: str, local_names: Collection[str]
) -> dict[str, str]:
    """Have each running replica save and dial the new `address` of `name`."""
    failures = {}
    async with StatusClient() as client:
        for node in list_members(group_directory):
            if node.name == name:
                continue
            try:
                await client.call(node, MOVE_PEER_METHOD, msgspec.msgpack.encode((name, address)))
            except (RpcError, ConfigError) as error:
                if node.name in local_names:
                    continue  # It is stopped, and its file is among the changed ones.
                table = "peers" if name in node.config.peers else "coordinators"
                remedy = f'set {name} = "{address}" under [{table}] in its node.toml'
                failures[node.name] = f"{error}; {remedy}"
    return failures


def _move_config(config: NodeConfig, addresses: Addresses) -> NodeConfig:
    if addresses.group is None:
        raise ValueError(f"pass --address, the new HOST:PORT of {config.name}")
    if config.role == "site" and (addresses.site or addresses.api):
        raise ValueError("--site-address and --api-address apply to a coordinator replica only")
    if addresses.group in (peer for name, peer in config.peers.items() if name != config.name):
        raise ValueError(f"another replica of {config.group} has the address {addresses.group}")
    host = parse_address(addresses.group)[0]
    return replace(
        config,
        peers=config.peers | {config.name: addresses.group},
        site_address=addresses.site or replace_host(config.site_address, host),
        api_address=addresses.api or replace_host(config.api_address, host),
        has_moved=True if config.role == "coordinator" else None,
        witness_path=create_witness_path(config.name, config.witness_path.parent),
    )


def _update_sites(nodes: list[Node], name: str, address: str) -> list[Path]:
    return [
        write_config(path, replace(config, coordinators=config.coordinators | {name: address}))
        for path, config in nodes
        if config.coordinators.get(name, address) != address
    ]


def _update_client_config(directory: Path, old: NodeConfig, new: NodeConfig) -> list[Path]:
    path = directory / CLIENT_CONFIG_NAME
    if not is_present(path):
        return []
    fields = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    scheme = "https" if old.api_certificate_file else "http"
    # After a failed replacement, only this table has the URL that it gave the replica.
    replaced_urls = fields.setdefault("replaced_urls", {})
    old_urls = (f"{scheme}://{old.api_address}", replaced_urls.get(new.name))
    new_url = replaced_urls[new.name] = f"{scheme}://{new.api_address}"
    fields["urls"] = [new_url if url in old_urls else url for url in fields["urls"]]
    return [write_private_file(path, tomli_w.dumps(fields).encode())]
