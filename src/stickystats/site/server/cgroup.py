"""The limits of the process's version 2 cgroup."""

from contextlib import suppress
from pathlib import Path

from stickystats.store.scan.splitting import CORE_COUNT

_CGROUP_ROOT = Path("/sys/fs/cgroup")


def read_cgroup_limits(file_name: str) -> list[list[int]]:
    """Return the numbers in `file_name`, for the cgroup and each ancestor that sets that limit."""
    limits = []
    with suppress(OSError):
        group = Path(Path("/proc/self/cgroup").read_text().partition("0::/")[2].strip())
        for directory in (group, *group.parents):
            with suppress(OSError, ValueError):  # Without a limit, the first word is "max".
                text = (_CGROUP_ROOT / directory / file_name).read_text()
                limits.append(list(map(int, text.split())))
    return limits


def count_usable_cores() -> int:
    """More busy threads would exhaust a CPU quota, and the kernel would pause the event loop."""
    quotas = [quota_us // period_us for quota_us, period_us in read_cgroup_limits("cpu.max")]
    return max(1, min([CORE_COUNT, *quotas]))
