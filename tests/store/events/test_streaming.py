"""Tables that exceed the memory limit are read during the scan, by counted bytes."""

import mmap
import random
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from weakref import WeakKeyDictionary

import pytest

from stickystats.store import manifest, table_cache, verified_file
from stickystats.store.events import evaluation, stopping, streaming
from stickystats.store.events.delay import get_patient_load_time_s
from stickystats.store.events.stopping import ScanStopped, ScanStopper
from stickystats.store.events.threads import ThreadAllocator
from stickystats.store.layout import ROWS_NAME
from stickystats.store.manifest import DamagedStore, read_manifest
from stickystats.store.scan import snapshot
from stickystats.store.scan.snapshot import open_store
from stickystats.store.table_cache import TableCache
from tests.support.events.large_store import (
    EXPRESSIONS,
    SCHEMA,
    create_large_store,
    plan_expression,
)
from tests.support.network import wait_until

PART_BYTES = 2 * mmap.PAGESIZE


@pytest.fixture(scope="module")
def large_store(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(manifest, "MAX_PART_BYTES", PART_BYTES)
        return create_large_store(tmp_path_factory.mktemp("store"))


class ByteCounter:
    """Counts the parts that were read and not discarded, in every mapping that still exists."""

    def __init__(self):
        self.peak_bytes, self.read_counts = 0, Counter()
        self._parts, self._lock = WeakKeyDictionary(), threading.Lock()

    def get_size_bytes(self):
        return sum(part.stop - part.start for parts in self._parts.values() for part in parts)

    def read_parts(self, path, content, parts, **options):
        with self._lock:
            self._parts.setdefault(content, set()).update(parts)
            self.read_counts.update(parts)
            self.peak_bytes = max(self.peak_bytes, self.get_size_bytes())
        verified_file.read_parts(path, content, parts, **options)

    def discard_range(self, content, start, stop):
        verified_file.discard_range(content, start, stop)
        with self._lock:
            parts = self._parts.get(content, set())
            parts -= {part for part in parts if start <= part.start and part.stop <= stop}


@pytest.fixture
def counter(monkeypatch):
    counter = ByteCounter()
    for module in (streaming, table_cache):
        monkeypatch.setattr(module, "read_parts", counter.read_parts)
        monkeypatch.setattr(module, "discard_range", counter.discard_range)
    return counter


def list_parts(directory, *tables):
    return [it for it in read_manifest(directory).files[ROWS_NAME].parts if it.table in tables]


def get_limit_bytes(directory, share):
    """Return the size of the base and of `share` of the tables."""
    base_bytes = sum(part.stop - part.start for part in list_parts(directory, ""))
    return base_bytes + int(share * ((directory / ROWS_NAME).stat().st_size - base_bytes))


def open_limited_store(directory, share):
    return open_store(directory, TableCache(get_limit_bytes(directory, share)))


@pytest.mark.parametrize("share", [1, 0.9, 0.5, 0.2])
@pytest.mark.parametrize("output_bytes", [1 << 30, 20_000])
def test_values_are_equal_within_the_limit(large_store, counter, monkeypatch, share, output_bytes):
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", (output_bytes, output_bytes))
    store = open_limited_store(large_store.directory, share)
    for text in EXPRESSIONS:
        values = store.evaluate_plan(plan_expression(text), False, threads=ThreadAllocator(3))
        assert values[0].tolist() == large_store.get_histogram(text)
    assert 0 < counter.peak_bytes <= get_limit_bytes(large_store.directory, share)


def test_limit_holds_across_concurrent_requests_and_stores(large_store, counter, monkeypatch):
    monkeypatch.setattr(table_cache, "MIN_EVICTION_TIMEOUT_S", 0.01)
    limit_bytes = get_limit_bytes(large_store.directory, 0.4)
    limit_bytes += get_limit_bytes(large_store.directory, 0)
    cache = TableCache(limit_bytes)
    stores = [open_store(large_store.directory, cache) for _ in range(2)]
    for store in stores:
        store.load()

    def check_request(seed):
        generator = random.Random(seed)
        store, text = generator.choice(stores), generator.choice(list(EXPRESSIONS))
        values = store.evaluate_plan(plan_expression(text), False)
        assert values[0].tolist() == large_store.get_histogram(text)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(check_request, range(36)))
    assert counter.peak_bytes <= limit_bytes
    assert max(counter.read_counts.values()) > 2


@pytest.mark.parametrize("share", [0.5, 0.2, 0])
@pytest.mark.parametrize("text", ["count(labs)", "count(labs[absent])"])
def test_scan_reads_each_part_once_and_then_frees_it(large_store, counter, share, text):
    """So the bytes depend on neither the blocks' bounds nor the codes. 0 is below any need."""
    store = open_limited_store(large_store.directory, share)
    store.evaluate_plan(plan_expression(text), False)
    assert counter.read_counts == Counter(list_parts(large_store.directory, "", "labs"))
    assert counter.peak_bytes <= get_limit_bytes(large_store.directory, max(share, 0.2))
    assert counter.get_size_bytes() == store._cache.get_size_bytes()
    assert counter.get_size_bytes() == get_limit_bytes(large_store.directory, 0)


def test_streamed_table_leaves_the_other_tables_in_memory(large_store, counter):
    store = open_limited_store(large_store.directory, 0.6)
    for text in ["count(visits)", "count(labs)", "count(labs) + count(visits)", "count(visits)"]:
        store.evaluate_plan(plan_expression(text), False)
    assert {counter.read_counts[it] for it in list_parts(large_store.directory, "visits")} == {1}


def test_reservation_is_constant_from_the_delay_to_the_last_read(large_store, monkeypatch):
    store, plan = open_limited_store(large_store.directory, 0.2), plan_expression("count(labs)")
    store.evaluate([])
    stopper, sizes_bytes, delays_s = ScanStopper(0), [], []

    def read_parts(*arguments, **options):
        sizes_bytes.append(store._cache.get_size_bytes())
        verified_file.read_parts(*arguments, **options)

    def record_delay(timeout_s):
        assert not sizes_bytes
        sizes_bytes.append(store._cache.get_size_bytes())
        delays_s.append(timeout_s)

    monkeypatch.setattr(streaming, "read_parts", read_parts)
    monkeypatch.setattr(stopper, "wait_for_request", record_delay)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0)
    monkeypatch.setattr(evaluation, "sample_delay_s", lambda time_s: 100 * time_s)
    store.evaluate_plan(plan, stopper=stopper)
    assert delays_s == [pytest.approx(100 * get_patient_load_time_s(SCHEMA, "labs"))]
    assert len(sizes_bytes) > 10 and len(set(sizes_bytes)) == 1
    assert sizes_bytes[0] > store._cache.get_size_bytes()


@pytest.mark.parametrize("output_bytes", [1 << 30, 0])
@pytest.mark.parametrize("part_index", [0, 40, -1], ids=["first block", "later block", "offsets"])
def test_damage_fails_the_scan(large_store, tmp_path, monkeypatch, part_index, output_bytes):
    monkeypatch.setattr(evaluation, "OUTPUT_BYTES_RANGE", (output_bytes, output_bytes))
    store = open_limited_store(shutil.copytree(large_store.directory, tmp_path / "store"), 0.2)
    store.load()
    monkeypatch.setattr(store._monitor, "verify_files", lambda: store._file.version)
    offset = list_parts(store.directory, "labs")[part_index].start
    if part_index == -1:
        offset = store._file.layout.events.tables["labs"].column_offsets_offset
    with (store.directory / ROWS_NAME).open("r+b") as file:
        file.seek(offset)
        file.write(b"\xde\xad\xbe\xef" * 2)
    with pytest.raises(DamagedStore, match="does not match its checksum"):
        store.evaluate_plan(plan_expression("count(labs)"), False)
    assert not any(item.readers for item in store._cache._segments)


def test_offsets_that_differ_from_the_verified_ones_fail_the_scan(large_store, monkeypatch):
    """Otherwise a block could be scanned before its bytes are read."""
    store, read_offsets = (
        open_limited_store(large_store.directory, 0.2),
        streaming._read_column_offsets,
    )
    store.load()
    monkeypatch.setattr(streaming, "_read_column_offsets", lambda *it: read_offsets(*it)[::-1])
    with pytest.raises(DamagedStore, match="changed while it was read"):
        store.evaluate_plan(plan_expression("count(labs)"), False)


def test_stop_ends_the_reads_at_a_fixed_time(large_store, counter, monkeypatch):
    monkeypatch.setattr(stopping, "MIN_STOP_DURATION_S", 0.05)
    store, stopper = open_limited_store(large_store.directory, 0.2), ScanStopper(0)

    def read_parts(*arguments, **options):
        counter.read_parts(*arguments, **options)
        wait_until(lambda: stopper.request_stop() or stopper.is_requested())

    monkeypatch.setattr(streaming, "read_parts", read_parts)
    with pytest.raises(ScanStopped):
        store.evaluate_plan(plan_expression("count(labs)"), False, stopper)
    assert time.monotonic() >= stopper._requested_at_s + 2 * stopper.duration_s
    assert sum(part.table == "labs" for part in counter.read_counts) <= streaming.MAX_EXTENT_LENGTH
    assert counter.get_size_bytes() == get_limit_bytes(large_store.directory, 0)


def test_mapping_can_exceed_the_memory_of_the_machine():
    assert len(verified_file.allocate_content(1 << 42)) == 1 << 42
