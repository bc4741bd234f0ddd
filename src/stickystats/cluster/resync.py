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


def resync_replica(
    directory: Path, name: str, confirm_loss: Callable[[dict[str, list[str]]], None]
) -> None:
    """`confirm_loss` gets any commitments that the leader lacks, by replica name. It may raise."""
    nodes = list_members(directory)
    (node,) = select_nodes(nodes, name, None)
    members = [member for member in nodes if member.name in node.config.peers]
    leader, missing = uvloop.run(_plan_resync(node, members))
    if missing:
        confirm_loss(missing)
    uvloop.run(_discard_state(node, leader))


def _is_state_source(status: NodeStatus) -> bool:
    is_leader = status.state == "leader" or status.is_disputed_leader
    return is_leader and not status.details["is_diverged"]


async def _plan_resync(node: Node, members: list[Node]) -> tuple[Node, dict[str, list[str]]]:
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
        is_disputed = statuses[leader.name].is_disputed_leader
        # After a restart, a disputed group may be unable to commit, and so to compare its states.
        is_comparison_missing = is_disputed and not any(
            it.details.get("differing_replicas")
            for it in statuses.values()
            if it.name != leader.name
        )
        is_differing = leader.name in details["differing_replicas"]
        if not (details["is_diverged"] or is_differing or is_comparison_missing):
            raise ValueError(f"{node.name} is not known to differ from the leader, {leader.name}")
        if not (details["is_diverged"] or is_disputed):
            raise ValueError(f"{leader.name} is still comparing the states; run this again")
        down_names = [name for name, status in statuses.items() if status.state == "down"]
        if down_names and 2 * (len(down_names) + 1) >= len(members):
            raise ValueError(
                f"{node.config.group} would lose its quorum; start or replace {down_names[0]} first"
            )
        if down_names and is_disputed:
            raise ValueError(
                f"the leader's state may overrule that of {down_names[0]}, which is down; "
                "start or replace it first"
            )
        # In a dispute, the copy can give the leader's state a majority over every other replica's.
        holders = [it for it in members if it != leader] if is_disputed else [node]
        missing = {it.name: await _list_missing_commitments(client, it, leader) for it in holders}
        return leader, {name: commitments for name, commitments in missing.items() if commitments}


async def _list_missing_commitments(client: StatusClient, holder: Node, leader: Node) -> list[str]:
    missing: list[str] = []
    next_key: bytes | None = b""
    while next_key is not None:
        page = msgspec.convert(await client.call(holder, LIST_METHOD, next_key), CommitmentPage)
        missing += await client.call(leader, CHECK_METHOD, msgspec.msgpack.encode(page))
        next_key = page.next_key
    return missing


async def _discard_state(node: Node, leader: Node) -> None:
    async with StatusClient() as client:
        await client.call(leader, ALLOW_TRANSFER_METHOD)
        (previous,) = await client.get_statuses([node])
        with suppress(RpcUnavailable):  # The connection may close first; the boot id decides.
            await client.call(node, DISCARD_METHOD)
        await wait_for_boot(client, node, previous, lambda it: not it.details["is_diverged"])
