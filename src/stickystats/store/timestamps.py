"""Which file systems show every write in a file's timestamps."""

import ctypes
import sys
from functools import cache

# ext2 to ext4, XFS, Btrfs and F2FS. On tmpfs, ZFS and network file systems, a write through a
# mapping changes the timestamps late or never, and an overlay can be on top of any file system.
_RELIABLE_TYPES = (0xEF53, 0x58465342, 0x9123683E, 0xF2F52010)


def has_reliable_timestamps(descriptor: int) -> bool:
    """Return whether each write to the open file, once its pages are clean, changes its ctime."""
    if sys.platform != "linux":
        return False
    fields = (ctypes.c_ulong * 32)()  # Larger than a struct statfs, which starts with f_type.
    return _load_c_library().fstatfs(descriptor, fields) == 0 and fields[0] in _RELIABLE_TYPES


@cache
def _load_c_library() -> ctypes.CDLL:
    return ctypes.CDLL(None)
