import threading

import numpy as np
import pytest

from stickystats.store.scan import _scan, splitting
from stickystats.store.scan.snapshot import open_store
from stickystats.store.scan.splitting import (
    BUSY_RELEASES_PER_S,
    ROW_WORK_PER_THREAD,
    STRIPE_ROWS,
    ReleaseRate,
    choose_thread_count,
    sum_outputs,
)
from tests.support.loading import create_schema, create_statistics, write_parquet
from tests.support.stores import build_store


@pytest.fixture(autouse=True)
def use_two_threads(monkeypatch):
    monkeypatch.setattr(splitting, "MAX_THREADS", 2)


def test_only_a_long_scan_is_split():
    assert [choose_thread_count(work, ROW_WORK_PER_THREAD) for work in (0, 1, 2, 9)] == [1, 1, 2, 2]
    assert choose_thread_count(10**9, STRIPE_ROWS) == 1


def test_a_busy_store_splits_only_longer_scans():
    rate_per_s = 3 * BUSY_RELEASES_PER_S
    counts = [choose_thread_count(work, ROW_WORK_PER_THREAD, rate_per_s) for work in (2, 10, 20)]
    assert counts == [1, 1, 2]


def test_the_release_rate_follows_the_load_and_decays():
    rate = ReleaseRate(iter([*np.arange(0, 10, 0.05), 20.0]).__next__)
    rates_per_s = [rate.add_releases(10) for _ in range(200)]
    assert rates_per_s[0] == 10 and rates_per_s[-1] == pytest.approx(200, rel=0.05)
    assert rate.add_releases(1) == pytest.approx(1, rel=0.05)


def test_no_row_count_is_a_threshold_for_splitting():
    counts = [choose_thread_count(1, ROW_WORK_PER_THREAD * 5 // 4) for _ in range(4000)]
    assert 800 < counts.count(2) < 1200


def test_outputs_of_concurrent_calls_are_summed():
    barrier = threading.Barrier(2, timeout=30)

    def scan_rows():
        barrier.wait()
        return np.ones(1, np.int64)

    assert sum_outputs(scan_rows, 2).tolist() == [2]


def test_error_on_another_thread_is_raised():
    barrier, caller = threading.Barrier(2, timeout=30), threading.current_thread()

    def scan_rows():
        barrier.wait()
        if threading.current_thread() is not caller:
            raise OSError("unreadable")
        return np.ones(1, np.int64)

    with pytest.raises(OSError, match="unreadable"):
        sum_outputs(scan_rows, 2)


def test_threads_count_every_row_once(tmp_path, monkeypatch):
    values = np.random.default_rng(1).integers(0, 1000, 33 * _scan.BLOCK_ROWS + 5)
    source = write_parquet(tmp_path, {"id": np.arange(len(values)), "x": values})
    schema = create_schema('type = "integer", min = 0, max = 999')
    build_store(schema, [source], tmp_path / "store")
    monkeypatch.setattr(splitting, "ROW_WORK_PER_THREAD", 1)
    store = open_store(tmp_path / "store")
    by = [{"column": "x", "edges": list(range(1001))}]
    statistics = create_statistics(schema, {"kind": "histogram", "by": by})
    for _ in range(10):
        assert store.evaluate(statistics)[0].tolist() == np.bincount(values).tolist()
