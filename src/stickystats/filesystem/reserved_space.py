"""The free disk space that stores leave for a replica's log; see `runtime.disk_reserve`."""

import shutil
from pathlib import Path

RESERVED_SPACE_BYTES = 256 << 20  # Or 5% of a smaller disk.


def get_reserved_bytes(directory: Path) -> int:
    return min(RESERVED_SPACE_BYTES, shutil.disk_usage(directory).total // 20)
