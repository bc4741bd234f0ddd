"""The limit on the memory of a replica's stores."""

import os
import random
from contextlib import suppress
from pathlib import Path

STORE_MEMORY_FRACTION = 0.8
MAX_LIMIT_REDUCTION = 0.02
_CGROUP_ROOT = Path("/sys/fs/cgroup")


def sample_memory_limit_bytes(configured_mib: int | None) -> int:
    """The limit is secret and random. At a known one, an eviction could show a single patient."""
    limit_bytes = configured_mib << 20 if configured_mib else _get_default_limit_bytes()
    return int(limit_bytes * (1 - random.SystemRandom().uniform(0, MAX_LIMIT_REDUCTION)))


def _get_default_limit_bytes() -> int:
    """Return a fraction of the machine's memory, or of a lower limit of a version 2 cgroup."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    with suppress(OSError):
        group = Path(Path("/proc/self/cgroup").read_text().partition("0::/")[2].strip())
        for directory in (group, *group.parents):
            with suppress(OSError, ValueError):  # Without a limit, the content is "max".
                limits.append(int((_CGROUP_ROOT / directory / "memory.max").read_text()))
    return int(STORE_MEMORY_FRACTION * min(limits))
