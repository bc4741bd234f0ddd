"""The limit on the memory of a replica's stores."""

import os
import random

from stickystats.site.server.cgroup import read_cgroup_limits

STORE_MEMORY_FRACTION = 0.8
MAX_LIMIT_REDUCTION = 0.02


def sample_memory_limit_bytes(configured_mib: int | None) -> int:
    """The limit is secret and random. At a known one, an eviction could show a single patient."""
    limit_bytes = configured_mib << 20 if configured_mib else _get_default_limit_bytes()
    return int(limit_bytes * (1 - random.SystemRandom().uniform(0, MAX_LIMIT_REDUCTION)))


def _get_default_limit_bytes() -> int:
    """Return a fraction of the machine's memory, or of a lower limit of a version 2 cgroup."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    limits += [limit_bytes for (limit_bytes,) in read_cgroup_limits("memory.max")]
    return int(STORE_MEMORY_FRACTION * min(limits))
