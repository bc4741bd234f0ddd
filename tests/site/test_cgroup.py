"""A replica's defaults follow the limits of its cgroup."""

import pytest

from stickystats.site.server import cgroup
from stickystats.site.server.storage.memory_limit import sample_memory_limit_bytes


@pytest.mark.parametrize(
    ("text", "expected"), [("max 100000", 64), ("250000 100000", 2), ("50000 100000", 1)]
)
def test_cpu_quota_limits_the_cores(text, expected, tmp_path, monkeypatch):
    monkeypatch.setattr(cgroup, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(cgroup, "CORE_COUNT", 64)
    (tmp_path / "cpu.max").write_text(f"{text}\n")
    assert cgroup.count_usable_cores() == expected


def test_memory_limit_is_a_share_of_the_cgroups(tmp_path, monkeypatch):
    monkeypatch.setattr(cgroup, "_CGROUP_ROOT", tmp_path)
    (tmp_path / "memory.max").write_text("1000000\n")
    assert 784_000 <= sample_memory_limit_bytes(None) <= 800_000
