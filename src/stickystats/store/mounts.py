"""The mounts on which paths depend.

They tell an unmounted file from a deleted one, and shared storage from a copy. `stat` cannot: a
cloned disk has equal inode numbers and timestamps.
"""

import hashlib
import os
import re
import socket
from collections.abc import Collection, Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

MOUNT_TABLE_PATH = Path("/proc/self/mountinfo")
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

_NETWORK_TYPES = ("nfs", "nfs4", "cifs", "smb3")
_SERVER_ADDRESS = re.compile(r"(?:^|,)addr=([^,]+)")
_LOOPBACK_ADDRESS = re.compile(r"(::ffff:)?127\..*|[0:]+1")


class Mount(NamedTuple):
    """A line of the mount table; see proc_pid_mountinfo(5)."""

    mount_id: str
    parent_id: str
    device: str
    root: str  # The directory of the file system that is mounted.
    mount_point: str
    file_system_type: str
    source: str
    options: str


class MountTable:
    """This process's mounts when the object is created. Without /proc, there are none."""

    def __init__(self) -> None:
        mounts = list(map(_parse_mount, filter(None, _read_proc(MOUNT_TABLE_PATH).split(b"\n"))))
        self._children: dict[tuple[str | None, str], Mount] = {}
        self._mounts = {it.mount_id: it for it in mounts}
        for mount in mounts:
            is_root = mount.parent_id == mount.mount_id or mount.parent_id not in self._mounts
            self._children[None if is_root else mount.parent_id, mount.mount_point] = mount
        self._visible_mounts: dict[str, Mount | None] = {}
        self._entry_paths: dict[str, str] = {}
        self._resolve_directory = cache(os.path.realpath)
        # One entry per mount, so stacked mounts repeat a path.
        self.mount_points = tuple(it.mount_point for it in mounts if self._affects_lookups(it))

    def list_crossed_mount_points(self, paths: Iterable[Path]) -> tuple[str, ...]:
        """Return the `mount_points` that the lookup of `paths` crosses, also through links."""
        real_paths = self._list_traversed_paths(paths)
        if not self.mount_points:  # `ismount` misses a bind mount within one file system.
            return tuple(sorted(set(map(_format_path, filter(os.path.ismount, real_paths)))))
        crossed_paths = set(map(_format_path, real_paths))
        return tuple(sorted(it for it in self.mount_points if it in crossed_paths))

    def find_network_type(self, path: Path) -> str | None:
        """Return the type of the network file system that holds `path`, if one does."""
        mount = self._find_mount(_format_path(os.path.realpath(path)))
        return (
            mount.file_system_type if mount and mount.file_system_type in _NETWORK_TYPES else None
        )

    def read_volume_id(self, mount_point: str) -> str:
        """Identify what is visible at `mount_point`. Mounting it again gives an equal result."""
        if (mount := self._find_mount(mount_point)) is None:
            return ""
        source = mount.source
        if source.startswith("/dev/"):  # Another disk can get the same device name.
            with suppress(OSError):
                source = str(os.statvfs(mount_point).f_fsid)
        return f"{mount.file_system_type} {source} {mount.root}"

    def compute_copy_id(self, paths: Collection[Path], other_paths: Iterable[Path]) -> bytes:
        """Return an id that two hosts share only if `paths` name the same directory entries.

        It covers the mounts of `other_paths` too, and is empty if a file system is unidentified.
        """
        real_paths = list(map(self._resolve_path, paths))
        locations = set()
        for mount in set(
            map(self._find_mount, (*real_paths, *map(self._resolve_path, other_paths)))
        ):
            if mount is None or not (file_system_id := _read_file_system_id(mount)):
                return b""
            locations.add((mount.mount_point, file_system_id, mount.root))
        entry_paths = [_format_path(self._resolve_external_links(str(path))) for path in paths]
        return hashlib.sha256(repr((entry_paths, sorted(locations))).encode()).digest()[:16]

    def _affects_lookups(self, mount: Mount) -> bool:
        """Return False for an autofs trigger, a directory bound onto itself, and a hidden mount.

        systemd's sandbox binds directories onto themselves, which hides and copies their submounts.
        """
        if mount.file_system_type == "autofs":
            return False
        parent = self._mounts.get(mount.parent_id, mount)
        if parent != mount and parent.device == mount.device:
            relative_path = mount.mount_point.removeprefix(parent.mount_point).lstrip("/")
            if Path(parent.root, relative_path) == Path(mount.root):
                return False
        upper = self._find_mount(mount.mount_point)
        while upper and upper != mount and upper.parent_id != upper.mount_id:
            upper = self._mounts.get(upper.parent_id)
        return upper == mount

    def _find_mount(self, real_path: str) -> Mount | None:
        """Follow the tree of mounts, since a mount hides the earlier ones at and below its path."""
        if real_path not in self._visible_mounts:
            parent = os.path.dirname(real_path)
            mount = None if parent == real_path else self._find_mount(parent)
            while child := self._children.get((mount.mount_id if mount else None, real_path)):
                mount = child
            self._visible_mounts[real_path] = mount
        return self._visible_mounts[real_path]

    def _resolve_path(self, path: Path) -> str:
        if os.path.islink(path):
            return _format_path(os.path.realpath(path))
        parent, name = os.path.split(path)
        return _format_path(os.path.join(self._resolve_directory(parent), name))

    def _resolve_external_links(self, path: str) -> str:
        """Keep each link that stays within its mount: every host with that mount has the link."""
        if path not in self._entry_paths:
            parent, name = os.path.split(path)
            if parent == path or (os.path.islink(path) and self._is_external_link(path)):
                self._entry_paths[path] = os.path.realpath(path)
            else:
                self._entry_paths[path] = os.path.join(self._resolve_external_links(parent), name)
        return self._entry_paths[path]

    def _is_external_link(self, path: str) -> bool:
        parent, name = os.path.split(path)
        traversed_paths = self._list_traversed_paths([Path(self._resolve_directory(parent), name)])
        real_paths = (os.path.realpath(path), *filter(os.path.islink, traversed_paths))
        return len({self._find_mount(_format_path(it)) for it in real_paths}) > 1

    def _list_traversed_paths(self, paths: Iterable[Path]) -> list[str]:
        real_paths: dict[str, str] = {}
        pending = list(map(str, paths))
        while pending:
            if (path := pending.pop()) not in real_paths:
                parent, name = os.path.split(path)
                real_parent = self._resolve_directory(parent)
                real_paths[path] = os.path.join(real_parent, name)
                pending.append(parent)
                with suppress(OSError):  # `path` is not a symbolic link, or does not exist.
                    pending.append(os.path.join(real_parent, os.readlink(path)))
        return list(real_paths.values())


def _read_file_system_id(mount: Mount) -> str:
    """Return a name that is unique among machines, or an empty string."""
    match = _SERVER_ADDRESS.search(mount.options)
    is_remote = match and not _LOOPBACK_ADDRESS.fullmatch(match[1])
    if match and is_remote and mount.file_system_type in _NETWORK_TYPES:
        return f"{match[1]} {mount.source}"
    # A virtual machine that is cloned while it runs keeps its boot id.
    boot_id = _read_proc(BOOT_ID_PATH).decode()
    return boot_id and f"{boot_id} {socket.gethostname()} {mount.device}"


def _read_proc(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except (FileNotFoundError, PermissionError):
        return b""


def _parse_mount(line: bytes) -> Mount:
    fields = [
        _format_path(re.sub(rb"\\([0-3][0-7]{2})", lambda match: bytes([int(match[1], 8)]), field))
        for field in line.split(b" ")
    ]
    type_index = fields.index("-", 6) + 1
    return Mount(*fields[:5], *fields[type_index : type_index + 3])


def _format_path(path: str | bytes) -> str:
    return os.fsencode(path).decode(errors="backslashreplace")
