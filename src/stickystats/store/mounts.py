"""The mount points on which paths depend. They tell an unmounted file from a deleted one."""

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path


def read_mount_table() -> tuple[str, ...]:
    """Return every mount point except autofs triggers, or nothing on a system without /proc."""
    try:
        content = Path("/proc/self/mounts").read_bytes()
    except (FileNotFoundError, PermissionError):
        return ()
    return tuple(
        _format_path(re.sub(rb"\\([0-7]{3})", lambda match: bytes([int(match[1], 8)]), fields[1]))
        for line in content.split(b"\n")
        if len(fields := line.split(b" ")) > 2 and fields[2] != b"autofs"
    )


def list_mount_points(paths: Iterable[Path], mount_table: Iterable[str]) -> tuple[str, ...]:
    """Return the mount points that the lookup of `paths` crosses, also through symbolic links."""
    real_paths = _list_traversed_paths(paths)
    # `ismount` misses a bind mount within one file system, so it is used only without a table.
    mount_points = set(mount_table) or set(map(_format_path, filter(os.path.ismount, real_paths)))
    return tuple(sorted(mount_points.intersection(map(_format_path, real_paths))))


def _list_traversed_paths(paths: Iterable[Path]) -> list[str]:
    resolve_directory = cache(os.path.realpath)
    real_paths: dict[str, str] = {}
    pending = list(map(str, paths))
    while pending:
        if (path := pending.pop()) not in real_paths:
            parent, name = os.path.split(path)
            real_paths[path] = os.path.join(real_parent := resolve_directory(parent), name)
            pending.append(parent)
            with suppress(OSError):  # `path` is not a symbolic link, or does not exist.
                pending.append(os.path.join(real_parent, os.readlink(path)))
    return list(real_paths.values())


def _format_path(path: str | bytes) -> str:
    return os.fsencode(path).decode(errors="backslashreplace")
