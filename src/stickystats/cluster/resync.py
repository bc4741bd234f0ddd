"""Replaces a diverged replica's state with its leader's. The replica keeps its old files."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop

from stickystats.cluster.processes import select_nodes
from stickystats.cluster.restart import wait_for_boot
from stickystats.cluster.status import Node, NodeStatus, StatusClient, list_members
from stickystats.runtime.commitments import (
    ALLOW_TRANSFER_METHOD,
    CHECK_METHOD,
    DISCARD_METHOD,
    LIST_METHOD,
    CommitmentPage,
)
from stickystats.runtime.net.rpc import RpcUnavailable


def resync_replica(directory: Path, name: str, confirm_loss: Callable[[list[str]], None]) -> None:
    """`confirm_loss` gets the commitments that the leader lacks, if there are any. It may raise."""
    nodes = list_members(directory)
    (node,) = select_nodes(nodes, name, None)
    members = [member for member in nodes if member.name in node.config.peers]
    leader, missing = uvloop.run(_plan_resync(node, members))
    if missing:
        confirm_loss(missing)
    uvloop.run(_discard_state(node, leader))


def _is_state_source(status: NodeStatus) -> bool:
    """A disputed replica can lead the log, although it does no work for the application."""
    if status.details.get("is_disputed") and not status.details["is_diverged"]:
        return bool(status.details["leader"] == status.name)
    return status.state == "leader"


async def _plan_resync(node: Node, members: list[Node]) -> tuple[Node, list[str]]:
    """Return the leader whose state `node` would copy, and the commitments that it lacks."""
    async with StatusClient() as client:
        (status,) = await client.get_statuses([node])
        if status.details.get("is_disputed") and _is_state_source(status):
            await client.call(node, "transfer_leadership")
        statuses = {status.name: status for status in await client.get_statuses(members)}
        details = statuses[node.name].details
        leader = next((it for it in members if _is_state_source(statuses[it.name])), None)
        if "error" in details:
            raise ValueError(f"cannot call {node.name}: {details['error']}")
        if leader is None or leader == node:
            raise ValueError(f"{node.config.group} has no other leader whose state it could copy")
        # A leader that restarts during a resync is still disputed, with no other state left.
        is_only_state = statuses[leader.name].details["is_disputed"] and not any(
            it.details.get("differing_replicas")
            for it in statuses.values()
            if it.name != leader.name
        )
        is_differing = details["is_diverged"] or leader.name in details["differing_replicas"]
        if not (is_differing or is_only_state):
            raise ValueError(f"{node.name} is not known to differ from the leader, {leader.name}")
        down_names = [name for name, status in statuses.items() if status.state == "down"]
        if down_names and 2 * (len(down_names) + 1) >= len(members):
            raise ValueError(
                f"{node.config.group} would lose its quorum; start or replace {down_names[0]} first"
            )
        missing: list[str] = []
        next_key: bytes | None = b""
        while next_key is not None:
            page = msgspec.convert(await client.call(node, LIST_METHOD, next_key), CommitmentPage)
            missing += await client.call(leader, CHECK_METHOD, msgspec.msgpack.encode(page))
            next_key = page.next_key
        return leader, missing


async def _discard_state(node: Node, leader: Node) -> None:
    async with StatusClient() as client:
        await client.call(leader, ALLOW_TRANSFER_METHOD)
        (previous,) = await client.get_statuses([node])
        with suppress(RpcUnavailable):  # The connection may close first; the boot id decides.
            await client.call(node, DISCARD_METHOD)
        await wait_for_boot(client, node, previous, lambda it: not it.details["is_diverged"])
