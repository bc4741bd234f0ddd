"""Finds the replicas under a directory and asks them for their state."""

import asyncio
import os
from collections.abc import Sequence
from itertools import filterfalse, groupby
from pathlib import Path
from typing import Any, Literal, NamedTuple, Self

import msgspec
import uvloop

from stickystats.cluster.discovery import find_config_files
from stickystats.cluster.node import LOG_NAME, get_node_pid, raise_open_file_limit
from stickystats.consensus.errors import describe_history_conflict
from stickystats.filesystem.presence import is_present
from stickystats.runtime.config import (
    COORDINATOR_GROUP,
    GROUP_CONFIG_NAME,
    NODE_CONFIG_NAME,
    ConfigError,
    GroupConfig,
    NodeConfig,
    format_address,
    load_group_config,
    load_node_config,
    parse_address,
)
from stickystats.runtime.disk_reserve import lacks_boot_space
from stickystats.runtime.net.rpc import GroupClient, RpcError

STATUS_TIMEOUT_S = 5.0
# A TLS handshake takes this process about 2 ms, so 3,000 concurrent calls would all time out.
MAX_CONCURRENT_CALLS = 400
NO_SPACE_ERROR = "it is waiting for disk space, and starts by itself once there is some"
WILDCARD_HOSTS = ("0.0.0.0", "::")


class Node(NamedTuple):
    config_path: Path
    config: NodeConfig

    @property
    def name(self) -> str:
        return self.config.name

    @property
    def host(self) -> str:
        return parse_address(self.config.peers[self.name])[0]

    @property
    def log_path(self) -> Path:
        return self.config_path.with_name(LOG_NAME)


class NodeStatus(msgspec.Struct, frozen=True):
    """`state` is "down" with a `pid` if the process exists but does not respond.

    It is "recovering" until the replica's log is trusted, and it has its stores and vocabularies.
    So is a follower that cannot reach the leader that its group has.
    """

    name: str
    group: str
    pid: int | None
    state: Literal["leader", "follower", "recovering", "down"]
    data_directory: str
    address: str
    config_file: str
    details: dict[str, Any] = {}  # The replica's own report, or the "error" of the call.
    is_trusted: bool = False  # Whether it counts towards a majority.
    pending_stores: tuple[
        str, ...
    ] = ()  # Those that it has yet to verify or copy; also vocabularies.
    version: str | None = None  # Of the package that it runs; `None` while it is down.

    @property
    def is_suspended(self) -> bool:
        """Whether it neither answers nor leads, because its state differs from a peer's."""
        return bool(self.details.get("is_diverged") or self.details.get("is_disputed"))

    @property
    def conflicting_replicas(self) -> list[str]:
        """The peers whose committed history differs from its own, if it has no leader."""
        return list(self.details.get("conflicting_replicas", ()))

    @property
    def history_conflict(self) -> str | None:
        names = self.conflicting_replicas
        return describe_history_conflict(names) if names else None

    @property
    def is_disputed_leader(self) -> bool:
        """A disputed replica can lead the log, although it does no work for the application."""
        return bool(self.details.get("is_disputed")) and self.details["leader"] == self.name


def list_nodes(directory: Path) -> list[Node]:
    """Return the replicas of a cluster's or of one group's `directory`, coordinators first."""
    if nodes := list_local_nodes(directory):
        return nodes
    directory, remedy = Path(directory).resolve(), "create it with `cluster init`"
    if is_present(directory / GROUP_CONFIG_NAME):
        remedy = "run this command where a replica's directory is, or copy one here"
    raise ConfigError(f"{directory} contains no replica; {remedy}")


def list_local_nodes(directory: Path) -> list[Node]:
    """As `list_nodes`, but the result may be empty."""
    paths = find_config_files(Path(directory).resolve(), NODE_CONFIG_NAME, max_depth=2)
    nodes = [Node(path, load_node_config(path)) for path in paths]
    return sorted(
        nodes, key=lambda node: (node.config.role, len(node.config.group), node.config.name)
    )


def list_members(directory: Path) -> list[Node]:
    """As `list_nodes`, with every peer whose own directory is only on another machine.

    The addresses are those of `group.toml`: nothing updates an unused copy of a `node.toml`.
    """
    members, known_nodes = [], list_local_nodes(directory)
    if not known_nodes and is_present(Path(directory) / GROUP_CONFIG_NAME):
        known_nodes = [_infer_first_node(Path(directory).resolve())]
    for _, group_nodes in groupby(
        known_nodes or list_nodes(directory), lambda node: node.config.group
    ):
        nodes = {node.name: _apply_group_peers(node) for node in group_nodes}
        template = next(iter(nodes.values()))
        names = sorted(nodes.keys() | template.config.peers.keys())
        members += [nodes.get(name) or _infer_node(template, name) for name in names]
    return members


def list_members_with_running_addresses(group_directory: Path) -> list[Node]:
    """As `list_members`, with the site and API addresses that the running replicas report."""
    addresses = get_running_addresses(group_directory)
    return [
        Node(path, msgspec.structs.replace(config, **addresses.get(config.name, {})))
        for path, config in list_members(group_directory)
    ]


def get_running_addresses(group_directory: Path) -> dict[str, dict[str, Any]]:
    """Return the `site_address` and `api_address` of each replica that responds."""
    return {
        status.name: {name: status.details[name] for name in ("site_address", "api_address")}
        for status in get_cluster_status(group_directory)
        if status.state != "down"
    }


def replace_host(address: str | None, host: str) -> str | None:
    return address and format_address(host, parse_address(address)[1])


def _apply_group_peers(node: Node) -> Node:
    path, config = node
    if not is_present(path.parents[1] / GROUP_CONFIG_NAME):  # A replica's machine may lack it.
        return node
    peers = config.peers | load_group_config(path.parents[1]).peers
    addresses = {"site_address": config.site_address, "api_address": config.api_address}
    moved_addresses: dict[str, Any] = {
        name: replace_host(address, parse_address(peers[node.name])[0])
        for name, address in addresses.items()
        if address and parse_address(address)[0] == node.host
    }
    return Node(path, msgspec.structs.replace(config, peers=peers, **moved_addresses))


def _infer_first_node(group_directory: Path) -> Node:
    """The result serves only to call the replica: its files are placeholders."""
    group = load_group_config(group_directory)
    name, address = next(iter(group.peers.items()))
    (host, port), path = parse_address(address), group_directory / name / NODE_CONFIG_NAME
    fields = msgspec.structs.asdict(group)
    fields |= dict.fromkeys(("witness_path", "genesis_file"), path)
    if group.role == "site":
        fields |= dict.fromkeys(("keys_file", "coordinator_authority_file"), path)
    else:
        fields["site_address"] = format_address(host, min(port + 1, 65535))
        fields["api_address"] = format_address(host, max(port - len(group.peers), 1))
    return Node(path, NodeConfig(name=name, data_directory=path.with_name("data"), **fields))


def _infer_node(template: Node, name: str) -> Node:
    """Only the group port is certain. A coordinator's other ports are as `init` assigns them."""
    config, names = template.config, list(template.config.peers)
    host, port = parse_address(config.peers[name])
    index_offset = names.index(name) - names.index(config.name)
    # Not the difference of the group ports: a replacement can change those and keep the others.
    is_same_port = port == parse_address(config.peers[config.name])[1]

    def move_address(address: str | None, port_offset: int) -> str | None:
        if address is None:
            return None
        return format_address(host, min(max(parse_address(address)[1] + port_offset, 1), 65535))

    inferred = msgspec.structs.replace(
        config,
        name=name,
        listen_host=config.listen_host if config.listen_host in WILDCARD_HOSTS else None,
        site_address=move_address(config.site_address, 0 if is_same_port else 2 * index_offset),
        api_address=move_address(config.api_address, index_offset),
        data_directory=template.config_path.parents[1] / name / "data",
    )
    return Node(inferred.data_directory.with_name(NODE_CONFIG_NAME), inferred)


def get_member_pid(node: Node) -> int | None:
    """As `get_node_pid`, but a replica whose directory is unreadable counts as remote."""
    try:
        return get_node_pid(node.config_path)
    except OSError:
        if os.path.exists(node.config_path):
            raise
        return None


def is_paused(pid: int) -> bool:
    """Return whether the process `pid` is stopped by a signal."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"
    except (FileNotFoundError, ProcessLookupError):
        return False


def list_replica_credentials(nodes: Sequence[Node]) -> list[GroupConfig]:
    """Return, per group, a local replica's certificate, so that `admin.key` is not needed.

    A running replica's is preferred: an unused copy of a directory may have a revoked one.
    """
    local_nodes = [node for node in nodes if os.path.exists(node.config_path)]
    local_nodes.sort(key=lambda node: get_member_pid(node) is not None)
    return [
        GroupConfig(**{name: getattr(config, name) for name in GroupConfig.__struct_fields__})
        for config in {node.config.group: node.config for node in local_nodes}.values()
    ]


def list_fallback_credentials(nodes: Sequence[Node]) -> list[GroupConfig]:
    """As `list_replica_credentials`, for the groups whose `admin` credentials are not here."""

    def has_admin_credentials(directory: Path) -> bool:
        if not is_present(directory / GROUP_CONFIG_NAME):
            return False
        config = load_group_config(directory)
        return all(os.access(path, os.R_OK) for path in (config.certificate_file, config.key_file))

    directories = {node.config_path.parents[1] for node in nodes}
    directories = set(filterfalse(has_admin_credentials, directories))
    return list_replica_credentials(
        [node for node in nodes if node.config_path.parents[1] in directories]
    )


def get_cluster_status(directory: Path, requires_admin: bool = True) -> list[NodeStatus]:
    """With `requires_admin`, a command that lacks `admin.key` fails before it changes anything."""

    async def query_nodes() -> list[NodeStatus]:
        nodes = list_members(directory)
        async with StatusClient(
            () if requires_admin else list_fallback_credentials(nodes)
        ) as client:
            return await client.get_statuses(nodes)

    return uvloop.run(query_nodes())


def describe_recovery(status: NodeStatus) -> str | None:
    """Return why a running replica is not caught up, if it is not."""
    if status.history_conflict:
        return f"{status.name}: {status.history_conflict}"
    if status.details.get("is_diverged"):
        return f"{status.name} has diverged from its group; see `cluster resync`"
    if status.details.get("is_disputed"):
        return f"{status.name} differs from a peer; start every replica, or see `cluster resync`"
    if status.is_trusted and status.details.get("is_isolated"):
        return f"{status.name} reaches no leader of its group"
    if status.pending_stores:
        stores = ", ".join(status.pending_stores)
        return f"{status.name} is recovering: it has no verified store of {stores} yet"
    return f"{status.name} is recovering" if status.state == "recovering" else None


def _add_pending_stores(status: NodeStatus, leader: NodeStatus) -> NodeStatus:
    """A follower also needs the stores whose binding only its leader has applied so far."""
    if not status.is_trusted:
        return status
    states = leader.details.get("stores", {}) | status.details.get("stores", {})
    pending_stores = tuple(
        name
        for name, state in states.items()
        if state != "lost" and name not in status.details["intact_stores"]
    )
    digests = status.details.get("pending_vocabularies", ())  # Version 0.7.0 reports none.
    pending_stores += tuple(f"vocabulary {digest[:12]}" for digest in digests)
    is_behind = pending_stores or (status.details.get("is_isolated") and leader is not status)
    state = "recovering" if is_behind and status.state == "follower" else status.state
    details = status.details
    if pending_stores:
        problem = (
            f"no verified store of {', '.join(pending_stores)} yet; "
            "replace no other disk of this group until it has one"
        )
        details = details | {"problems": [*details["problems"], problem]}
    return msgspec.structs.replace(
        status, state=state, details=details, pending_stores=pending_stores
    )


class StatusClient:
    """Keeps its connections between polls. `configs` replace the `group.toml` of their groups."""

    def __init__(self, configs: Sequence[GroupConfig] = ()) -> None:
        self._configs = {config.group: config for config in configs}
        self._clients: dict[str, GroupClient] = {}
        self._call_slots = asyncio.Semaphore(MAX_CONCURRENT_CALLS)

    async def __aenter__(self) -> Self:
        raise_open_file_limit()
        return self

    async def __aexit__(self, *_: object) -> None:
        for client in self._clients.values():
            client.close()

    def prepare_clients(self, nodes: Sequence[Node]) -> None:
        """Call this before any timeout runs: a TLS context takes milliseconds to build."""
        for node in nodes:
            self._get_client(node)

    async def get_statuses(self, nodes: Sequence[Node]) -> list[NodeStatus]:
        self.prepare_clients(nodes)
        statuses = await asyncio.gather(*map(self._get_status, nodes))
        leaders = {status.group: status for status in statuses if status.state == "leader"}
        return [_add_pending_stores(item, leaders.get(item.group, item)) for item in statuses]

    async def find_unready_reasons(
        self, nodes: Sequence[Node], statuses: Sequence[NodeStatus]
    ) -> list[str]:
        """Return why the cluster cannot serve yet, or nothing."""
        leaders = {status.group: status.name for status in statuses if status.state == "leader"}
        groups = dict.fromkeys(status.group for status in statuses)
        reasons = [f"{group} has no leader" for group in groups if group not in leaders]
        reasons += filter(None, map(describe_recovery, statuses))
        coordinator_name = leaders.get(COORDINATOR_GROUP)
        coordinator = next((node for node in nodes if node.name == coordinator_name), None)
        if reasons or coordinator is None:
            return reasons
        try:
            connected = {replica for _, replica in await self.call(coordinator, "connections")}
        except RpcError as error:
            return [str(error)]
        return [
            f"{group} is not connected to the coordinator"
            for group, leader in leaders.items()
            if group != COORDINATOR_GROUP and leader not in connected
        ]

    def _get_client(self, node: Node) -> GroupClient:
        group = node.config.group
        if group not in self._clients:
            config = self._configs.get(group) or load_group_config(node.config_path.parents[1])
            self._clients[group] = GroupClient(config)
        return self._clients[group]

    async def call(
        self, node: Node, method: str, payload: bytes = b"", timeout_s: float | None = None
    ) -> Any:
        async with self._call_slots:
            response = await self._get_client(node).call(
                node.name, method, payload, timeout_s or STATUS_TIMEOUT_S
            )
        return msgspec.msgpack.decode(response)

    async def _get_status(self, node: Node) -> NodeStatus:
        pid = get_member_pid(node)
        details: dict[str, Any]
        if pid is not None and is_paused(pid):
            details = {"error": "the process is paused"}
        else:
            try:
                details = await self.call(node, "status")
            except RpcError as error:
                details, pid = {"error": str(error)}, get_member_pid(node)
                if pid is not None and lacks_boot_space(node.config):
                    details = {"error": NO_SPACE_ERROR}
        config, state = node.config, details.pop("state", "down")
        return NodeStatus(
            name=config.name,
            group=config.group,
            pid=details.pop("pid", pid),
            state=state,
            data_directory=str(config.data_directory),
            address=config.peers[config.name],
            config_file=str(node.config_path),
            version=details.pop("version", None),
            details=details,
            is_trusted=state in ("leader", "follower"),
        )
