"""Starts and stops the replicas of a cluster on this machine."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

import uvloop

from stickystats.cluster.monitoring.status import (
    NO_SPACE_ERROR,
    Node,
    NodeStatus,
    StatusClient,
    describe_recovery,
    is_paused,
    list_fallback_credentials,
    list_members,
    list_nodes,
)
from stickystats.cluster.node import get_node_command, get_node_pid
from stickystats.cluster.provisioning.ports import can_bind

START_TIMEOUT_S = 120.0
START_TIMEOUT_PER_NODE_S = 1.0
STOP_TIMEOUT_S = 10.0
RECOVERY_WAIT_S = 1.0
POLL_INTERVAL_S = 0.05
MAX_REPORTED_REASONS = 8

# Replicas that this process started, kept so that a long-lived caller reaps them.
_children: list[subprocess.Popen[bytes]] = []


class ClusterError(RuntimeError):
    """A replica failed to start or to stop, or the cluster did not become ready."""


def start_cluster(
    directory: Path,
    node: str | None = None,
    host: str | None = None,
    timeout_s: float | None = None,
) -> list[str]:
    """Start, detached, the selected replicas that are not running; return their names.

    With `node` or `host`, return once those replicas respond. Otherwise start this machine's
    replicas, and return once every group has a leader and every site is connected.
    """
    nodes = list_nodes(directory)
    is_whole_cluster = node is None and host is None
    selected = select_nodes(nodes, node, host)
    if is_whole_cluster:
        local_hosts = set(filter(can_bind, {item.host for item in nodes}))
        selected = [item for item in nodes if item.host in local_hosts]
    if timeout_s is None:
        timeout_s = START_TIMEOUT_S + START_TIMEOUT_PER_NODE_S * len(selected)
    members = list_members(directory) if is_whole_cluster else None
    started_names = uvloop.run(_start_nodes(selected, members, timeout_s))
    for item in members or ():
        get_node_pid(item.config_path)  # Raises if `list_nodes` omitted an unreadable directory.
    return started_names


def wait_for_recovery(
    directory: Path, node: str | None, host: str | None
) -> tuple[list[NodeStatus], set[str]]:
    """Wait briefly for the selected replicas to catch up.

    Return their statuses, and the groups that have a leader.
    """
    nodes = list_nodes(directory)
    selected = {item.name: item.config.group for item in select_nodes(nodes, node, host)}
    groups = set(selected.values())
    members = [item for item in list_members(directory) if item.config.group in groups]

    async def poll_statuses() -> tuple[list[NodeStatus], set[str]]:
        deadline_s = time.monotonic() + RECOVERY_WAIT_S
        async with StatusClient(list_fallback_credentials(members)) as client:
            while True:
                statuses = await client.get_statuses(members)
                led_groups = {item.group for item in statuses if item.state == "leader"}
                statuses = [item for item in statuses if item.name in selected]
                is_pending = any(describe_recovery(it) for it in statuses if it.group in led_groups)
                if not is_pending or time.monotonic() > deadline_s:
                    return statuses, led_groups
                await asyncio.sleep(POLL_INTERVAL_S)

    return uvloop.run(poll_statuses())


def stop_cluster(directory: Path, node: str | None = None, host: str | None = None) -> list[str]:
    """Stop the selected replicas that run on this machine; return their names."""
    nodes = select_nodes(listed_nodes := list_nodes(directory), node, host)
    stopped_names = [item.name for item in nodes if get_node_pid(item.config_path)]
    for signals in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
        for item in nodes:
            for signal_number in signals:
                signal_node(item, signal_number)
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        while time.monotonic() < deadline_s:
            nodes = [item for item in nodes if get_node_pid(item.config_path)]
            if not nodes:
                _reap_children()
                if node is None and host is None:
                    _check_unlisted_peers(listed_nodes)
                return stopped_names
            time.sleep(POLL_INTERVAL_S)
    raise ClusterError(f"still running after SIGKILL: {', '.join(item.name for item in nodes)}")


def _check_unlisted_peers(nodes: list[Node]) -> None:
    """`list_nodes` omits an unreadable directory, so that one failed disk blocks no command."""
    paths = {path.parents[1] / name / path.name for path, config in nodes for name in config.peers}
    for path in paths.difference(node.config_path for node in nodes):
        with contextlib.suppress(PermissionError):
            if pid := get_node_pid(path):
                raise ClusterError(f"cannot read {path}, so process {pid} is still running")


def signal_node(node: Node, signal_number: int) -> None:
    """Signal the process that holds the lock of `node`, if there is one."""
    if pid := get_node_pid(node.config_path):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def remove_witnesses(directory: Path) -> None:
    """Delete the witnesses of a stopped cluster, as a reboot would."""
    for node in list_nodes(directory):
        node.config.witness_path.unlink(missing_ok=True)


def select_nodes(nodes: Sequence[Node], name: str | None, host: str | None) -> list[Node]:
    if name is not None and all(node.name != name for node in nodes):
        examples = ", ".join(node.name for node in nodes[:6])
        raise ValueError(f"there is no replica {name!r}; `cluster status` lists them: {examples}")
    selected = [node for node in nodes if name in (None, node.name) and host in (None, node.host)]
    if not selected:
        hosts = ", ".join(sorted({node.host for node in nodes if name in (None, node.name)}))
        raise ValueError(f"no selected replica is on host {host!r}; their hosts: {hosts}")
    return selected


async def _start_nodes(
    selected: Sequence[Node], all_nodes: Sequence[Node] | None, timeout_s: float
) -> list[str]:
    deadline_s = time.monotonic() + timeout_s
    started: dict[str, subprocess.Popen[bytes]] = {}
    config_paths = {node.name: node.config_path for node in selected}
    _reap_children()
    async with StatusClient(list_fallback_credentials(all_nodes or selected)) as client:
        while True:
            # Repeated on every poll: a replica that was just killed may still have held its lock.
            for node in selected:
                if get_node_pid(node.config_path) is None:
                    if node.name not in started:
                        started[node.name] = spawn_node(node)
                    elif (exit_status := started[node.name].poll()) is not None:
                        raise ClusterError(_describe_exit(node, exit_status))
            statuses = await client.get_statuses(all_nodes or selected)
            for status in statuses:
                if status.details.get("error") == NO_SPACE_ERROR and status.name in config_paths:
                    raise ClusterError(f"{status.name}: {NO_SPACE_ERROR}")
            reasons = [
                f"{status.name} does not respond"
                for status in statuses
                if status.name in config_paths
                if not _is_started(status, config_paths[status.name])
            ]
            if all_nodes and not reasons:
                reasons = await client.find_unready_reasons(all_nodes, statuses)
            if not reasons:
                return list(started)
            summary = "; ".join(reasons[:MAX_REPORTED_REASONS])
            diverged = [
                status
                for status in statuses
                if status.details.get("is_diverged") or status.conflicting_replicas
            ]
            if reasons == list(map(describe_recovery, diverged)):  # Only a resync ends these.
                raise ClusterError(f"the cluster is not ready: {summary}")
            if time.monotonic() > deadline_s:
                raise ClusterError(f"the cluster is not ready after {timeout_s:g} s: {summary}")
            await asyncio.sleep(POLL_INTERVAL_S * (1 + len(statuses) / 20))


def _is_started(status: NodeStatus, config_path: Path) -> bool:
    # In a copy of a running cluster's directory, the original's replicas answer at every address.
    if status.pid is None or status.pid != get_node_pid(config_path):
        return False
    return status.state != "down" or is_paused(status.pid)


def spawn_node(node: Node, overrides_quorum: bool = False) -> subprocess.Popen[bytes]:
    log_descriptor = os.open(node.log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
    with open(log_descriptor, "ab") as log_file:
        process = subprocess.Popen(
            get_node_command(node.config_path, overrides_quorum),
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    _children.append(process)
    return process


def _reap_children() -> None:
    _children[:] = [child for child in _children if child.poll() is None]


def _describe_exit(node: Node, exit_status: int) -> str:
    with open(node.log_path, "rb") as log_file:
        log_file.seek(max(0, node.log_path.stat().st_size - 65536))
        last_line = log_file.read().decode(errors="replace").rstrip().rpartition("\n")[2]
    with contextlib.suppress(ValueError, KeyError, TypeError):
        last_line = json.loads(last_line)["message"]
    return f"{node.name} exited with status {exit_status}: {last_line} (log: {node.log_path})"
