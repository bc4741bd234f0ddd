"""Restarts replicas in place, through their group port: on any machine, under any supervisor."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path

import msgspec
import uvloop

from stickystats.cluster.monitoring.status import (
    Node,
    NodeStatus,
    StatusClient,
    describe_recovery,
    get_member_pid,
    list_members,
)
from stickystats.cluster.node import get_node_pid
from stickystats.cluster.processes import POLL_INTERVAL_S, ClusterError, select_nodes, spawn_node
from stickystats.cluster.provisioning.ports import can_bind
from stickystats.consensus.errors import describe_unsupported_version
from stickystats.runtime.interpreter import IMPORT_TIMEOUT_S, request_own_interpreter
from stickystats.runtime.net.rpc import RpcUnavailable
from stickystats.versions import MAX_PROTOCOL_VERSION, PACKAGE_VERSION

REJOIN_TIMEOUT_S = 120.0
RESTART_TIMEOUT_S = IMPORT_TIMEOUT_S + 5


def restart_replicas(
    directory: Path,
    name: str | None = None,
    allows_downtime: bool = False,
    on_progress: Callable[[str], None] = lambda message: None,
) -> None:
    """Restart the running replicas one by one, each group's leader last.

    Each must have its log and its stores before the next stops. With `allows_downtime` a group
    may lose its quorum meanwhile, and a replica need only respond again.
    Replicas on this machine restart with the caller's interpreter, and the others with their own.
    """
    all_nodes = list_members(directory)
    selected = select_nodes(all_nodes, name, None)

    async def restart_groups() -> None:
        async with StatusClient() as client:
            for group in dict.fromkeys(node.config.group for node in selected):
                members = [node for node in all_nodes if node.config.group == group]
                statuses = await client.get_statuses(members)
                leaders = {status.name for status in statuses if status.state == "leader"}
                for node in sorted(members, key=lambda node: node.name in leaders):
                    if node in selected:
                        on_progress(await _restart_member(client, node, members, allows_downtime))

    uvloop.run(restart_groups())


def check_quorum_override(directory: Path, name: str) -> list[NodeStatus]:
    """Return the state of the group of `name`; raise `ValueError` if an override is no remedy."""
    nodes = list_members(directory)
    (node,) = select_nodes(nodes, name, None)

    async def get_group_statuses() -> list[NodeStatus]:
        async with StatusClient() as client:
            return await client.get_statuses(
                [peer for peer in nodes if peer.name in node.config.peers]
            )

    statuses = uvloop.run(get_group_statuses())
    for status in statuses:
        if status.history_conflict:
            raise ValueError(f"{status.name}: {status.history_conflict}")
    for status in statuses:
        if status.state == "leader":
            raise ValueError(f"{status.name} leads {status.group}, so no override is needed")
        if status.is_disputed_leader:
            raise ValueError(f"{status.group} has a quorum, but {describe_recovery(status)}")
        if status.name == name and status.is_trusted:
            raise ValueError(f"{name} is trusted already; override a replica that is recovering")
    return statuses


def override_quorum(directory: Path, name: str) -> None:
    """Boot replica `name` once with its disk declared trusted, and return when it responds."""
    (node,) = select_nodes(list_members(directory), name, None)

    async def boot_replica() -> None:
        async with StatusClient() as client:
            (status,) = await client.get_statuses([node])
            if status.state != "down":
                await _request_restart(client, node, overrides_quorum=True)
            elif (
                node.config_path.exists()
                and get_node_pid(node.config_path) is None
                and can_bind(node.host)
            ):
                spawn_node(node, overrides_quorum=True)
            else:
                raise ClusterError(f"{name} does not respond; stop it and run this on its machine")
            await wait_for_boot(client, node, status, lambda current: current.is_trusted)

    uvloop.run(boot_replica())


async def _restart_member(
    client: StatusClient, node: Node, members: Sequence[Node], allows_downtime: bool
) -> str:
    timeout_s = 0 if allows_downtime else REJOIN_TIMEOUT_S
    previous, peers = await _wait_for_peer_stores(client, node, members, timeout_s)
    if previous.state == "down":
        if previous.pid is not None or "CERTIFICATE" in previous.details["error"].upper():
            raise ClusterError(
                f"{node.name} runs, but cannot be called ({previous.details['error']}); stop it "
                "and start it on its machine, with `cluster down` and `cluster up` or systemctl"
            )
        return f"{node.name}: skipped, it is down"
    is_local = get_member_pid(node) == previous.pid
    if is_local and (version := previous.details["protocol_version"]) > MAX_PROTOCOL_VERSION:
        cause = describe_unsupported_version(version, MAX_PROTOCOL_VERSION)
        raise ClusterError(f"{node.name} was not restarted: {cause}")
    caught_up_count = _count_caught_up(peers)
    has_quorum = caught_up_count > len(node.config.peers) // 2
    if not (allows_downtime or has_quorum or _is_revoked(node, peers)):
        causes = "".join(f"{it}; " for it in map(describe_recovery, peers) if it)
        raise ClusterError(
            f"{causes}without {node.name}, {node.config.group} would have {caught_up_count} "
            f"caught-up replicas of {len(node.config.peers)} and no quorum; start the others and "
            "wait for them, or pass --allow-downtime"
        )
    commit_index = max(status.details.get("commit_index", 0) for status in (previous, *peers))

    def is_ready(status: NodeStatus) -> bool:
        details = status.details
        # Its peers' certificates are revoked, so it has no leader until they are restarted too.
        is_blocked = bool(details.get("revoked_replicas")) and details["leader"] is None
        return (
            allows_downtime
            or is_blocked
            or (
                describe_recovery(status) is None
                and details["leader"] is not None
                and details["applied_index"] >= commit_index
            )
        )

    with request_own_interpreter(node.config_path) if is_local else nullcontext():
        await _request_restart(client, node, overrides_quorum=False)
        status = await wait_for_boot(client, node, previous, is_ready)
    if status.version != PACKAGE_VERSION:
        return (
            f"{node.name}: restarted with version {status.version}; for {PACKAGE_VERSION}, "
            "run this command on its machine"
        )
    return f"{node.name}: restarted"


def _is_revoked(node: Node, peers: Sequence[NodeStatus]) -> bool:
    """Return whether `node` runs with a revoked certificate, which no quorum may depend on."""
    return any(node.name in peer.details.get("revoked_replicas", ()) for peer in peers)


def _count_caught_up(statuses: Sequence[NodeStatus]) -> int:
    return sum(
        status.is_trusted and not status.pending_stores and status.details["leader"] is not None
        for status in statuses
    )


async def _wait_for_peer_stores(
    client: StatusClient, node: Node, members: Sequence[Node], timeout_s: float
) -> tuple[NodeStatus, list[NodeStatus]]:
    """Return the status of `node` and of its peers, after at most `timeout_s`.

    Poll only while pending stores or an election alone keep the peers from a quorum. The former is
    normal after a publication, which returns as soon as a majority has the store.
    """
    deadline_s, minority_size = time.monotonic() + timeout_s, len(node.config.peers) // 2
    while True:
        peers = await client.get_statuses(members)
        status = peers.pop(members.index(node))
        trusted_count = sum(it.is_trusted and not it.details.get("is_isolated") for it in peers)
        awaits_stores = _count_caught_up(peers) <= minority_size < trusted_count
        is_unusable = status.state == "down" or _is_revoked(node, peers)
        if not awaits_stores or is_unusable or time.monotonic() >= deadline_s:
            return status, peers
        await asyncio.sleep(POLL_INTERVAL_S)


async def _request_restart(client: StatusClient, node: Node, overrides_quorum: bool) -> None:
    with suppress(RpcUnavailable):  # The connection may close first; the boot id decides.
        await client.call(
            node, "restart", msgspec.msgpack.encode(overrides_quorum), RESTART_TIMEOUT_S
        )


async def wait_for_boot(
    client: StatusClient, node: Node, previous: NodeStatus, is_ready: Callable[[NodeStatus], bool]
) -> NodeStatus:
    deadline_s = time.monotonic() + REJOIN_TIMEOUT_S
    while True:
        (status,) = await client.get_statuses([node])
        is_new_boot = status.details.get("boot_id") not in (None, previous.details.get("boot_id"))
        if is_new_boot and is_ready(status):
            return status
        if time.monotonic() > deadline_s:
            cause = status.details.get("error") or describe_recovery(status) or status.state
            cause = "; ".join([cause, *status.details.get("problems", ())])
            raise ClusterError(
                f"{node.name} has not rejoined {REJOIN_TIMEOUT_S:g} s after its restart "
                f"({cause}); no other replica was stopped"
            )
        await asyncio.sleep(POLL_INTERVAL_S)
