"""Released logs replay and migrate with equal results, wherever the checkpoint falls.

`python -m tests.faults.upgrade_replay OLD_CHECKOUT --first 106 --count 16 --output FILE` made each.
That of 0.6.0 has `--count 37`, which covers every preset, and that of 0.7.0
`--first 0 --count 50`. Its simulator cancels nothing, so version 0.7.0 applied the commands of
12 seeds of a later simulator's `cancellations` too. That of 0.8.0 has `--first 0 --count 60`.
"""

import lzma
from pathlib import Path

import msgspec
import pytest

from tests.faults.upgrade_replay import compare_log

VERSIONS = [*(f"0.{minor}.0" for minor in range(1, 9)), "0.7.0-cancellations"]


@pytest.mark.parametrize("version", VERSIONS)
def test_logs_replay_with_equal_results(version):
    encoded = Path(__file__).with_name(f"logs-{version}.msgpack.xz").read_bytes()
    logs = msgspec.msgpack.decode(lzma.decompress(encoded))
    assert sum(len(entries) for *_, entries in logs) > 1000
    for seed, name, entries in logs:
        assert list(compare_log(name, entries)) == [], (seed, name)
