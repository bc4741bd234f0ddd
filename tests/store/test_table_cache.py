"""Event tables that fit enter and leave memory whole, within a limit, and answers stay the same."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from stickystats.privacy.amounts import Cost
from stickystats.query.statistics.binding import BoundRelease
from stickystats.query.statistics.model import EdgesAxis, Statistic
from stickystats.store import manifest, table_cache
from stickystats.store.events.delay import get_patient_load_time_s
from stickystats.store.layout import ROWS_NAME
from stickystats.store.manifest import DamagedStore
from stickystats.store.scan import snapshot
from stickystats.store.scan.snapshot import open_store
from stickystats.store.table_cache import TableCache
from tests.store.events.test_evaluation import compile_texts
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore
from tests.support.network import wait_until

SCHEMA = generate_schema(0)
PATIENTS = generate_patients(SCHEMA, 0, 1500)
TABLES = ("points", "spans")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(manifest, "MAX_PART_BYTES", 8192)
        return PatientStore(SCHEMA, PATIENTS, tmp_path_factory.mktemp("store")).store.directory


def list_parts(directory, table):
    parts = manifest.read_manifest(directory).files[ROWS_NAME].parts
    return [part for part in parts if part.table == table]


def get_size_bytes(directory, table):
    return sum(part.stop - part.start for part in list_parts(directory, table))


def create_cache(directory, *tables):
    """Its limit has the base, and `tables` or else any one table."""
    sizes_bytes = [get_size_bytes(directory, table) for table in tables or TABLES]
    base_bytes = get_size_bytes(directory, "")
    return TableCache(base_bytes + (sum(sizes_bytes) if tables else max(sizes_bytes)))


def open_store_with_one_table(directory):
    """Only "points" is loaded, and "spans" must evict it."""
    store = open_store(directory, cache := create_cache(directory))
    check_event_counts(store, "points")
    return store, cache


def check_event_counts(store, *tables, is_delayed=False):
    (node,) = compile_texts(SCHEMA, [" + ".join(f"count({table})" for table in tables)])
    axis = EdgesAxis(node.column_name, "integer", 0, tuple(range(500)), False)
    schema = replace(SCHEMA, columns=(*SCHEMA.columns, replace(node.type, name=axis.column)))
    statistics = [Statistic("histogram", Cost("rho", 1), axes=(axis,))]
    (values,) = store.evaluate_events(
        BoundRelease(statistics, schema, {axis.column: node}), is_delayed
    )
    counts = [sum(len(patient[table]) for table in tables) for patient in PATIENTS]
    assert values.tolist() == list(map(counts.count, range(499)))


def test_two_stores_share_the_memory_of_one_table(directory):
    largest_bytes = max(get_size_bytes(directory, table) for table in TABLES)
    cache = TableCache(limit_bytes := 2 * get_size_bytes(directory, "") + largest_bytes)
    stores = [open_store(directory, cache) for _ in range(2)]
    for store in stores:
        store.evaluate([])
    for store, table in [(store, table) for table in TABLES * 2 for store in stores]:
        store.load()
        check_event_counts(store, table)
        assert cache.get_size_bytes() <= limit_bytes
    for store in stores:
        store.close()
    assert cache.get_size_bytes() == 0


def test_eviction_waits_for_readers_and_scans_without_events_do_not(directory):
    store, cache = open_store_with_one_table(directory)
    points = store._file.tables["points"]
    with ThreadPoolExecutor(1) as executor:
        with cache.pin_tables([points], is_delayed=False):
            content = store._file.mapping[points.parts[0].start : points.parts[-1].stop]
            future = executor.submit(check_event_counts, store, "spans")
            wait_until(lambda: not points.is_loaded)
            count = Statistic("count", Cost("rho", 1))
            assert open_store(directory, cache).evaluate([count])[0] == [len(PATIENTS)]
            assert not future.done()
            assert store._file.mapping[points.parts[0].start : points.parts[-1].stop] == content
        future.result()
    assert store._file.mapping[points.parts[0].start : points.parts[-1].stop] != content


def test_damage_that_stat_does_not_show_fails_the_load_of_a_table(directory, tmp_path, monkeypatch):
    store = open_store(shutil.copytree(directory, tmp_path / "store"), TableCache(limit_bytes=1))
    store.load()
    monkeypatch.setattr(store._monitor, "verify_files", lambda: store._file.version)
    with (store.directory / ROWS_NAME).open("r+b") as file:
        file.seek(list_parts(directory, "spans")[-1].stop - 4)
        file.write(b"\xde\xad\xbe\xef")
    check_event_counts(store, "points")
    with pytest.raises(DamagedStore, match="does not match its checksum"):
        check_event_counts(store, "spans")


def test_each_load_that_a_request_causes_ends_with_a_delay(directory, monkeypatch):
    times_s = []
    monkeypatch.setattr(table_cache, "sample_delay_s", lambda time_s: times_s.append(time_s) or 0)
    monkeypatch.setattr(snapshot, "sample_delay_s", lambda _: 0)
    store = open_store(directory, create_cache(directory))
    for table in ("points", "points", "spans", "points"):
        check_event_counts(store, table, is_delayed=True)
    names = ("", "points", "spans", "points")
    assert times_s == [get_patient_load_time_s(SCHEMA, name) for name in names]
    assert min(times_s) > 0


def test_first_scan_reads_only_its_tables_and_verification_keeps_them(directory, monkeypatch):
    store = open_store(directory)
    with monkeypatch.context() as patch:
        patch.setattr(store._monitor, "verify_files", lambda: pytest.fail("hashed the whole file"))
        check_event_counts(store, "points")
    file = store._file
    assert not file.tables["spans"].is_loaded
    store.load()
    assert store._file is file and file.tables["spans"].is_loaded


def test_damage_after_a_first_scan_fails_the_next_scan(directory, tmp_path):
    store = open_store(shutil.copytree(directory, tmp_path / "store"))
    check_event_counts(store, "points")
    path = store.directory / ROWS_NAME
    content = bytearray(path.read_bytes())
    content[list_parts(directory, "spans")[0].start] ^= 1
    path.unlink()
    path.write_bytes(content)
    with pytest.raises(DamagedStore, match="does not match its checksum"):
        check_event_counts(store, "points")


def open_store_with_full_cache(directory):
    cache = TableCache(limit_bytes := (directory / ROWS_NAME).stat().st_size)
    (store := open_store(directory, cache)).load()
    assert cache.get_size_bytes() == limit_bytes
    return store, cache, limit_bytes


def test_base_evicts_idle_tables_before_it_is_read(directory, monkeypatch):
    store, cache, limit_bytes = open_store_with_full_cache(directory)
    read_parts, sizes_bytes = table_cache.read_parts, []

    def record_size(*arguments):
        tables = store._file.tables.values()
        sizes_bytes.append(sum(table.size_bytes for table in tables if table.is_loaded))
        read_parts(*arguments)

    monkeypatch.setattr(table_cache, "read_parts", record_size)
    (other_store := open_store(directory, cache)).evaluate([])
    assert other_store.is_loaded and cache.get_size_bytes() <= limit_bytes
    assert sizes_bytes[0] + 2 * get_size_bytes(directory, "") <= limit_bytes
    check_event_counts(store, *TABLES)


def test_tables_that_a_base_could_not_evict_are_evicted_after_their_readers(directory):
    store, cache, limit_bytes = open_store_with_full_cache(directory)
    tables = list(store._file.tables.values())
    points = store._file.tables["points"]
    with cache.pin_tables([points], is_delayed=False), cache.pin_tables(tables, is_delayed=False):
        (other_store := open_store(directory, cache)).evaluate([])
        assert all(table.is_loaded for table in tables)
    assert other_store.is_loaded and cache.get_size_bytes() <= limit_bytes


def test_base_keeps_a_table_whose_request_is_loading_another(directory, monkeypatch):
    store, other_stores = open_store(directory, cache := create_cache(directory, *TABLES)), []
    check_event_counts(store, "points")
    read_parts = table_cache.read_parts

    def load_base_concurrently(path, content, parts):
        if parts[0].table:
            other_stores.append(open_store(directory, cache))
            other_stores[-1].evaluate([])
        read_parts(path, content, parts)

    monkeypatch.setattr(table_cache, "read_parts", load_base_concurrently)
    check_event_counts(store, *TABLES)
    assert len(other_stores) == 1


def test_load_that_waits_for_a_long_reader_stops_no_other_request(directory, monkeypatch):
    monkeypatch.setattr(table_cache, "MIN_EVICTION_TIMEOUT_S", 0.01)
    store, cache = open_store_with_one_table(directory)
    with ThreadPoolExecutor(2) as executor:
        with cache.pin_tables([store._file.tables["points"]], is_delayed=False):
            future = executor.submit(check_event_counts, store, "spans")
            wait_until(lambda: cache._condition._waiters or future.done())
            executor.submit(check_event_counts, store, "points").result(timeout=30)
            assert not future.done() and not store._file.tables["spans"].is_loaded
        future.result()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a load does not preempt a reader")
def test_load_does_not_wait_for_the_reader_of_an_evicted_table(directory):
    store, cache = open_store_with_one_table(directory)
    points = store._file.tables["points"]
    with ThreadPoolExecutor(1) as executor, cache.pin_tables([points], is_delayed=False):
        future = executor.submit(check_event_counts, store, "spans")
        future.result(timeout=table_cache.MIN_EVICTION_TIMEOUT_S + 1)
