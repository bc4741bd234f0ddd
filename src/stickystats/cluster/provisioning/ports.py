"""Allocates free TCP ports for a new cluster."""

import fcntl
import os
import random
import socket
from pathlib import Path

PORT_RANGE = range(10_000, 32_768)  # The cursor is an index that other versions share.
BROWSER_BLOCKED_PORT = 10_080
MIN_SPARE_PORT_COUNT = 4000
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


def allocate_ports(count: int) -> list[int]:
    """Return `count` ports that are free now.

    A cluster binds its ports only when it starts, so one user's allocations advance a shared
    cursor: concurrent callers get disjoint ports until the range wraps.
    """
    excluded_ports = get_excluded_ports()
    cursor_path = Path(f"/dev/shm/stickystats-ports-{os.getuid()}")
    descriptor = os.open(cursor_path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    with open(descriptor, "r+b", buffering=0) as cursor_file:
        fcntl.flock(cursor_file, fcntl.LOCK_EX)
        cursor = int.from_bytes(cursor_file.read(4), "little") or random.randrange(len(PORT_RANGE))
        ports: list[int] = []
        for index in range(cursor, cursor + len(PORT_RANGE)):
            if len(ports) == count:
                os.pwrite(descriptor, (index % len(PORT_RANGE)).to_bytes(4, "little"), 0)
                return ports
            port = PORT_RANGE[index % len(PORT_RANGE)]
            if port != BROWSER_BLOCKED_PORT and port not in excluded_ports and can_bind("", port):
                ports.append(port)
    raise ValueError(
        f"fewer than {count} ports are free in {PORT_RANGE.start}..{PORT_RANGE.stop - 1}"
    )


def get_excluded_ports() -> range:
    """Return the ports that an outgoing connection could take while their replica is stopped.

    The result is empty if they leave fewer than MIN_SPARE_PORT_COUNT ports of PORT_RANGE.
    """
    low, high = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    has_enough_ports = max(low - PORT_RANGE.start, PORT_RANGE.stop - high) >= MIN_SPARE_PORT_COUNT
    return range(low, high + 1) if has_enough_ports else range(0)


def can_bind(host: str, port: int = 0) -> bool:
    """Return whether `host` is an address of this machine and `port` is free on it."""
    try:
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
            probe.bind((host, port))
    except OSError:
        return False
    return True
