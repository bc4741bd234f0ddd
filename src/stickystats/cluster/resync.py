"""Replaces the state of a replica that has diverged, or has another history, with a peer's."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop

from stickystats.cluster.monitoring.status import Node, NodeStatus, StatusClient, list_members
from stickystats.cluster.processes import select_nodes
from stickystats.cluster.restart import wait_for_boot
from stickystats.runtime.commitments import (
    CHECK_METHOD,
    DISCARD_METHOD,
    LIST_METHOD,
    CommitmentPage,
)
from stickystats.runtime.net.rpc import RpcUnavailable


class ResyncPlan(NamedTuple):
    leader: Node
    source: Node
    missing_commitments: list[str]  # Those that `source` lacks.
    # Whether the replica's history is given up. Otherwise another replica has each commitment.
    discards_history: bool = False


class OnlyCopyError(ValueError):
    def __init__(self, name: str, commitments: list[str]) -> None:
        super().__init__(f"{name} has records that no other running replica has; nothing changed")
        self.commitments = commitments


def resync_replica(directory: Path, name: str, confirm: Callable[[ResyncPlan], None]) -> ResyncPlan:
    """`confirm` is called if the plan discards a history or a commitment. It may raise."""
    nodes = list_members(directory)
    (node,) = select_nodes(nodes, name, None)
    members = [member for member in nodes if member.name in node.config.peers]
    plan = uvloop.run(_plan_resync(node, members))
    if plan.missing_commitments or plan.discards_history:
        confirm(plan)
        # The replica with the other copy may have been emptied during the prompt.
        plan = uvloop.run(_plan_resync(node, members))
    uvloop.run(_discard_state(node, plan))
    return plan


async def _plan_resync(node: Node, members: list[Node]) -> ResyncPlan:
    async with StatusClient() as client:
        statuses = {status.name: status for status in await client.get_statuses(members)}
        nodes = {member.name: member for member in members if statuses[member.name].state != "down"}
        if statuses[node.name].conflicting_replicas:
            source = nodes[_select_history_source(statuses[node.name], statuses)]
            missing = await _list_missing_commitments(client, node, [source])
            return ResyncPlan(source, source, missing[source.name], discards_history=True)
        leader_name, source_names = _select_sources(statuses[node.name], statuses)
        peers = [member for member in nodes.values() if member != node]
        missing = await _list_missing_commitments(client, node, peers)
    if only_copies := set.intersection(*map(set, missing.values())):
        raise OnlyCopyError(node.name, sorted(only_copies))
    source_name = min(source_names, key=lambda name: (len(missing[name]), name != leader_name))
    return ResyncPlan(nodes[leader_name], nodes[source_name], missing[source_name])


def _select_history_source(target: NodeStatus, statuses: dict[str, NodeStatus]) -> str:
    """Return the most advanced replica of the other history. The group may have no leader."""
    candidates = [
        status
        for status in statuses.values()
        if status.state == "leader"
        or (status.name in target.conflicting_replicas and status.state != "down")
    ]
    if not candidates:
        raise ValueError(f"{target.conflicting_replicas[0]} has the other history; start it first")
    return max(candidates, key=lambda it: (it.state == "leader", it.details["commit_index"])).name


def _select_sources(target: NodeStatus, statuses: dict[str, NodeStatus]) -> tuple[str, list[str]]:
    """Return the name of the leader, and of each replica whose state `target` may copy."""
    if "error" in target.details:
        raise ValueError(f"cannot call {target.name}: {target.details['error']}")
    down_names = [name for name, status in statuses.items() if status.state == "down"]
    if down_names and 2 * (len(down_names) + 1) >= len(statuses):
        raise ValueError(
            f"{target.group} would lose its quorum; start or replace {down_names[0]} first"
        )
    candidates = [
        status
        for status in statuses.values()
        if status.state != "down" and not status.details["is_diverged"]
    ]
    leaders = (item for item in candidates if item.state == "leader" or item.is_disputed_leader)
    if (leader := next(leaders, None)) is None:
        raise ValueError(f"{target.group} has no leader whose state {target.name} could copy")
    if target.details["is_diverged"]:
        return leader.name, [leader.name]
    differing_names = target.details["differing_replicas"]
    if not leader.is_disputed_leader:
        if leader.name in differing_names:
            raise ValueError(f"{leader.name} is still comparing the states; run this again")
        raise ValueError(f"{target.name} is not known to differ from the leader, {leader.name}")
    if source_names := [status.name for status in candidates if status.name in differing_names]:
        return leader.name, source_names
    if target.details["needs_state_transfer"]:  # So it cannot compare its state.
        return leader.name, [leader.name]
    raise ValueError(f"{target.name} is not known to differ from a running replica")


async def _list_missing_commitments(
    client: StatusClient, holder: Node, peers: Sequence[Node]
) -> dict[str, list[str]]:
    """Return the commitments of `holder` that each of `peers` lacks, by its name."""
    missing: dict[str, list[str]] = {peer.name: [] for peer in peers}
    next_key: bytes | None = b""
    while next_key is not None:
        page = msgspec.convert(await client.call(holder, LIST_METHOD, next_key), CommitmentPage)
        payload = msgspec.msgpack.encode(page)
        for peer in peers:
            missing[peer.name] += await client.call(peer, CHECK_METHOD, payload)
        next_key = page.next_key
    return missing


async def _discard_state(node: Node, plan: ResyncPlan) -> None:
    async with StatusClient() as client:
        if plan.leader != plan.source:  # Only a leader transfers its state.
            successor = plan.source.name
            status = await client.call(plan.leader, "transfer_leadership", successor.encode())
            if status["leader"] != successor:
                raise ValueError(f"{successor} did not become the leader; run this again")
        (previous,) = await client.get_statuses([node])
        with suppress(RpcUnavailable):  # The connection may close first; the boot id decides.
            await client.call(node, DISCARD_METHOD)
        await wait_for_boot(client, node, previous, lambda item: not item.details["is_diverged"])
