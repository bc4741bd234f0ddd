"""The threads of an event scan share its tasks and one padding budget."""

import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from stickystats.store.events import _events, delay, evaluation, stopping
from stickystats.store.events.delay import WorkerPadding
from stickystats.store.events.layout import BLOCK_PATIENTS
from stickystats.store.events.stopping import ScanStopped, ScanStopper
from stickystats.store.events.threads import WORKER_BYTES, ThreadAllocator
from stickystats.store.scan import delay as scan_delay
from stickystats.store.scan import snapshot
from stickystats.store.scan.snapshot import open_store
from tests.support.events.large_store import (
    EXPRESSIONS,
    ROW_COUNT,
    SCHEMA,
    create_large_store,
    plan_expression,
)
from tests.support.network import wait_until

PLAN = plan_expression("count(labs)")


@pytest.fixture(scope="module")
def large_store(tmp_path_factory):
    return create_large_store(tmp_path_factory.mktemp("store"))


@pytest.fixture
def store(large_store, monkeypatch):
    monkeypatch.setattr(evaluation, "sample_max_thread_count", lambda *_: 8)
    (store := open_store(large_store.directory)).load()
    return store


def count_threads():
    return len(list(Path("/proc/self/task").iterdir()))


def measure_cpu_s(function, *arguments, **options):
    start_s = time.process_time()
    function(*arguments, **options)
    return time.process_time() - start_s


@pytest.mark.parametrize("thread_count", [2, 5])
@pytest.mark.parametrize("output_bytes", [1 << 30, 60_000, 0], ids=["kept", "ranges", "blocks"])
@pytest.mark.parametrize("run_count", [1 << 23, 200, 0], ids=["one group", "groups", "blocks"])
def test_values_are_equal(large_store, store, monkeypatch, thread_count, output_bytes, run_count):
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", (output_bytes, output_bytes))
    monkeypatch.setattr(evaluation, "BATCH_BYTES_RANGE", (run_count, run_count))
    monkeypatch.setattr(evaluation, "get_worker_padding", lambda *_: WorkerPadding(0.001))
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.003)
    for text in EXPRESSIONS:
        values = store.evaluate_plan(plan_expression(text), threads=ThreadAllocator(thread_count))
        assert values[0].tolist() == large_store.get_histogram(text)


def test_padding_of_one_thread_loses_no_output_of_another(large_store, store, monkeypatch):
    """A synthetic batch that began before the first block can still run beside it."""
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.002)
    for _ in range(100):
        values = store.evaluate_plan(PLAN, threads=ThreadAllocator(4))
        assert values[0].tolist() == large_store.get_histogram("count(labs)")


def test_threads_share_one_delay(store, monkeypatch):
    """Independent delays would take 4 times the CPU time."""
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 1)
    start_s = time.thread_time()
    assert 1 <= measure_cpu_s(store.evaluate_plan, PLAN, threads=ThreadAllocator(4)) < 3
    assert time.thread_time() - start_s < 1


@pytest.mark.parametrize(
    ("padding", "output_bytes", "expected_s"),
    [
        ((0.1, 0, 0), 1 << 30, 0.1 + 3 * 0.1),
        ((0, 0.1, 0), 1 << 30, 0.1 + 3 * 0.1),
        ((0, 0, 2), 1 << 30, 0.1 + 3 * 2 * 0.1),
        ((0, 0.1, 0, 0.5), 1 << 30, (1 + 3 * 0.5) * (0.1 + 3 * 0.1)),
        ((0, 0.1, 0), 60_000, 0.1 + 3 * 2 * 0.1),
    ],
    ids=["binding", "final time", "final ratio", "slowdown", "two ranges"],
)
def test_each_worker_adds_its_padding(store, monkeypatch, padding, output_bytes, expected_s):
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", (output_bytes, output_bytes))
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0.1)
    monkeypatch.setattr(evaluation, "get_worker_padding", lambda *_: WorkerPadding(*padding))
    assert measure_cpu_s(store.evaluate_plan, PLAN, threads=ThreadAllocator(4)) >= expected_s


def test_final_padding_outlasts_a_block_of_the_costliest_patients():
    """Every patient takes either no time or the most, which gives a block the widest spread."""
    generator, row_count = random.Random(0), 500 * BLOCK_PATIENTS
    padding = delay.get_worker_padding(1, row_count, 0)
    for costly_count in (1, 100, 500, 2000, 50_000):
        times_s = [0] * 500
        for _ in range(costly_count):
            times_s[generator.randrange(500)] += 1
        assert max(times_s) <= padding.final_time_s + padding.final_ratio * costly_count


def test_bitmaps_get_an_independent_delay_in_wall_time(store, monkeypatch):
    plan = plan_expression("if(has_code(tags, 'a'), count(labs), 0)")
    stopper, delays_s = ScanStopper(0), []
    monkeypatch.setattr(stopper, "wait_for_request", delays_s.append)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda time_s: 3 * time_s)
    monkeypatch.setattr(evaluation, "sample_delay_s", lambda time_s: 10 * time_s)
    for thread_count in (1, 2):
        store.evaluate_plan(plan, stopper=stopper, threads=ThreadAllocator(thread_count))
    assert delays_s == [pytest.approx(10 * delay.get_patient_bitmap_time_s(SCHEMA))]


def test_grant_precedes_the_bitmaps_and_their_delay(store, monkeypatch):
    """Otherwise the thread count of another scan would show when they end."""
    plan = plan_expression("if(has_code(tags, 'a'), count(labs), 0)")
    allocator, stopper, run_program = ThreadAllocator(2), ScanStopper(0), store._run_program
    grant_counts = []

    def record_grant_count(*_):
        grant_counts.append(len(allocator._grants))

    monkeypatch.setattr(store, "_run_program", lambda *it: record_grant_count() or run_program(*it))
    monkeypatch.setattr(stopper, "wait_for_request", record_grant_count)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0)
    store.evaluate_plan(plan, stopper=stopper, threads=allocator)
    assert grant_counts[:2] == [1, 1]


def test_late_worker_scales_only_the_remaining_delay(store, monkeypatch):
    """Scaling the spent part would take 4 s, and make the earliest end depend on the scan."""
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 1)
    monkeypatch.setattr(evaluation, "get_worker_padding", lambda *_: WorkerPadding(slowdown=3))
    allocator, start_s = ThreadAllocator(2), time.process_time()
    with ThreadPoolExecutor(1) as executor:
        clock_id = time.pthread_getcpuclockid(executor.submit(threading.get_ident).result())
        with allocator.reserve_workers("ana", 0, 1):
            future = executor.submit(store.evaluate_plan, PLAN, threads=allocator, analyst="ben")
            wait_until(lambda: time.clock_gettime(clock_id) >= 0.6)
        spent_s = time.clock_gettime(clock_id)
        future.result()
    assert spent_s + 4 * (1 - spent_s) <= time.process_time() - start_s < 3.5


def test_thread_count_grows_smoothly_with_the_rows(monkeypatch):
    monkeypatch.setattr(scan_delay, "_random", random.Random(0))

    def get_mean_count(row_count, range_count=1):
        counts = [delay.sample_max_thread_count(row_count, range_count) for _ in range(2000)]
        return statistics.mean(counts)

    assert get_mean_count(0) == get_mean_count(4 * BLOCK_PATIENTS) == 1
    assert get_mean_count(8 * BLOCK_PATIENTS - 1) == get_mean_count(8 * BLOCK_PATIENTS + 1) == 2
    assert get_mean_count(10 * BLOCK_PATIENTS) == pytest.approx(2.5, abs=0.05)
    assert get_mean_count(ROW_COUNT, range_count=5) == pytest.approx(2, abs=0.01)


@pytest.mark.parametrize("output_bytes", [1 << 30, 60_000], ids=["kept", "ranges"])
def test_running_scan_gains_workers_and_a_stop_ends_them(store, monkeypatch, output_bytes):
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", (output_bytes, output_bytes))
    monkeypatch.setattr(stopping, "MIN_STOP_DURATION_S", 0.05)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 1000)
    allocator, stopper = ThreadAllocator(4), ScanStopper(0)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(threading.get_ident).result()
        idle_count = count_threads()
        with allocator.reserve_workers("ana", 0, 1):
            future = executor.submit(store.evaluate_plan, PLAN, True, stopper, allocator, "ben")
            wait_until(lambda: count_threads() == idle_count + 1)
        wait_until(lambda: count_threads() == idle_count + 3)
        wait_until(lambda: stopper.request_stop() or future.done())
        with pytest.raises(ScanStopped):
            future.result()
        assert executor.submit(time.thread_time).result() >= (
            stopper.requested_at_ns[0] / 1e9 + stopper.duration_s
        )
        wait_until(lambda: count_threads() == idle_count)
    assert not allocator._grants


@pytest.mark.parametrize("output_bytes", [1 << 30, 60_000], ids=["kept", "ranges"])
def test_damage_ends_every_thread(store, monkeypatch, output_bytes):
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", (output_bytes, output_bytes))
    store._file.events.indexes["labs", 0][2][-10:] = 1 << 60  # The last blocks' offsets.
    idle_count = count_threads()
    with pytest.raises((ValueError, snapshot.DamagedStore), match=r"out of range|invalid offset"):
        store.evaluate_plan(PLAN, False, threads=ThreadAllocator(4))
    wait_until(lambda: count_threads() <= idle_count)


def list_worker_counts(allocator):
    return [grant.worker_count for grant in allocator._grants]


def test_one_analyst_leaves_half_of_the_workers_to_the_others():
    allocator = ThreadAllocator(31)
    with ExitStack() as stack:
        for analyst in ("ana", "ana", "ben", "cai"):
            stack.enter_context(allocator.reserve_workers(analyst, 255, 1))
        assert list_worker_counts(allocator) == [30, 0, 9, 6]


def test_large_scratch_memory_gets_fewer_workers():
    allocator = ThreadAllocator(31)
    with allocator.reserve_workers("ana", 255, 6 * WORKER_BYTES + 1):
        assert list_worker_counts(allocator) == [4]


@pytest.mark.parametrize("thread_count", [1, 2, 3, 31, 1000])
def test_scratch_memory_is_bounded_in_any_order_of_scans(thread_count):
    generator, allocator, stacks = random.Random(0), ThreadAllocator(thread_count), []
    for _ in range(500):
        if stacks and generator.random() < len(stacks) / 16:
            stacks.pop(generator.randrange(len(stacks))).close()
        else:
            size_bytes = generator.choice([1, 1, 3 * WORKER_BYTES])
            stacks.append(ExitStack())
            grant = allocator.reserve_workers(generator.choice("abcde"), 1000, size_bytes)
            stacks[-1].enter_context(grant)
        weight = sum(grant.worker_count * grant.weight for grant in allocator._grants)
        assert weight <= 2 * min(thread_count - 1, _events.MAX_WORKER_COUNT)
    for stack in stacks:
        stack.close()
