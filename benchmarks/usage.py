"""CPU time and memory of local replicas, from /proc."""

import os
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any


def _read_process_tree(pid: int) -> Iterator[list[str]]:
    """Yield the fields of /proc/PID/stat that follow the command name."""
    try:
        yield Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        children = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    except (FileNotFoundError, ProcessLookupError):
        return  # The process or one of its threads has exited.
    for child_pid in " ".join(children).split():
        yield from _read_process_tree(int(child_pid))


def read_cpu_seconds(nodes: list[dict[str, Any]]) -> Counter[str]:
    """Return the CPU time of the `nodes` of `cluster status`, for "coordinator" and "site".

    "leader_loop" is the part of "coordinator" that its leader's event loop thread used.
    """
    seconds: Counter[str] = Counter()
    for node in nodes:
        role = "coordinator" if node["group"] == "coordinator" else "site"
        for fields in _read_process_tree(node["pid"]) if node["pid"] else ():
            seconds[role] += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
        if role == "coordinator" and node["state"] == "leader":
            with suppress(FileNotFoundError, ProcessLookupError):
                text = Path(f"/proc/{node['pid']}/task/{node['pid']}/stat").read_text()
                fields = text.rpartition(")")[2].split()
                seconds["leader_loop"] += sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")
    return seconds


def read_memory_mb(pid: int) -> float:
    """Return the resident memory of one process, mapped files aside."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) * 1024 / 1e6
