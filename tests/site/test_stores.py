import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickystats.consensus.errors import UnsupportedFormat
from stickystats.filesystem.reserved_space import RESERVED_SPACE_BYTES
from stickystats.query.schema.model import parse_schema
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server.storage import stores as stores_module
from stickystats.site.server.storage.stores import StoreDirectory, StoreUnavailable
from stickystats.store import source_files
from stickystats.store.options import LoadError
from tests.store.test_source_files import deny_access
from tests.support.ages import SCHEMA_TEXT, corrupt_store, write_rows
from tests.support.io_faults import run_with_io_fault
from tests.support.loading import create_statistics
from tests.support.network import wait_until
from tests.support.stores import build_store

UPLOAD_ID = bytes(16)


@pytest.fixture(scope="module")
def built_store(tmp_path_factory):
    directory = tmp_path_factory.mktemp("built")
    source = write_rows(directory / "rows.csv", 10)
    manifest = build_store(parse_schema(SCHEMA_TEXT), [source], directory / "store")
    return directory / "store", StoreKey("people", "s1", manifest.fingerprint)


def upload_files(stores, store_directory):
    for path in store_directory.iterdir():
        content = path.read_bytes()
        middle = len(content) // 2
        stores.write_chunk(UPLOAD_ID, path.name, middle, content[middle:])
        stores.write_chunk(UPLOAD_ID, path.name, 0, content[:middle])


@pytest.fixture
def installed(built_store, tmp_path):
    store_directory, key = built_store
    stores = StoreDirectory(tmp_path)
    upload_files(stores, store_directory)
    stores.install(UPLOAD_ID, key)
    return stores, key, tmp_path / "stores" / key.directory_name


def test_installed_store_is_private_and_intact(installed):
    stores, key, path = installed
    assert stores.verify(key).row_count == 10
    assert stores.list_files(key) == {file.name: file.stat().st_size for file in path.iterdir()}
    assert {entry.stat().st_mode & 0o077 for entry in (path, *path.iterdir())} == {0}


@pytest.mark.parametrize("fault", ["corrupt chunk", "other fingerprint"])
def test_invalid_upload_is_refused_and_erased(built_store, tmp_path, fault):
    store_directory, key = built_store
    stores = StoreDirectory(tmp_path)
    upload_files(stores, store_directory)
    if fault == "corrupt chunk":
        corrupt_store(tmp_path / "uploads" / UPLOAD_ID.hex())
    else:
        key = replace(key, fingerprint=bytes(32))
    with pytest.raises(StoreUnavailable, match="failed verification"):
        stores.install(UPLOAD_ID, key)
    assert not list(tmp_path.glob("*/*"))


def test_upload_leaves_space_for_the_log(tmp_path, monkeypatch):
    usage = SimpleNamespace(total=1 << 40, free=RESERVED_SPACE_BYTES + 4)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    stores = StoreDirectory(tmp_path)
    stores.write_chunk(UPLOAD_ID, "file", 0, bytes(4))
    with pytest.raises(OSError, match="256 MiB are reserved for the log"):
        stores.write_chunk(UPLOAD_ID, "file", 4, bytes(5))


def test_upload_replaces_a_damaged_store(installed, built_store):
    stores, key, path = installed
    stores.verify(key)
    corrupt_store(path)
    assert not stores.renew(key)
    upload_files(stores, built_store[0])
    stores.install(UPLOAD_ID, key)
    assert stores.renew(key)


def test_scrub_finds_corruption_that_stat_does_not_show(installed, monkeypatch):
    stores, key, path = installed
    monkeypatch.setattr(source_files, "get_stat_signature", lambda status: (0, 0, 0, 0, 0))
    monkeypatch.setattr(
        source_files.time, "time_ns", lambda: 0
    )  # No file is recent, so all are cached.
    stores.verify(key)
    corrupt_store(path)
    stores.verify(key)
    monkeypatch.setattr(stores_module, "SCRUB_INTERVAL_S", 0)
    with pytest.raises(StoreUnavailable):
        stores.verify(key)
    with pytest.raises(StoreUnavailable), stores.acquire(key) as store:
        store.verify()


def test_erasure_waits_for_readers(installed, monkeypatch):
    stores, key, path = installed
    is_waiting = threading.Event()
    condition = stores._get_entry(key.directory_name).condition
    wait = condition.wait
    monkeypatch.setattr(condition, "wait", lambda timeout: (is_waiting.set(), wait(timeout)))
    eraser = threading.Thread(target=stores.erase, args=(key.directory_name,))
    with stores.acquire(key) as store:
        eraser.start()
        assert is_waiting.wait(30)
        store.verify()
    eraser.join()
    assert not path.exists()
    with pytest.raises(StoreUnavailable):
        stores.verify(key)


def test_newer_store_is_refused_and_a_damaged_one_is_not(installed):
    stores, _, path = installed
    manifest_path = path / "manifest.json"
    content = manifest_path.read_bytes()
    manifest_path.write_bytes(content[:-10])
    stores.check_formats()
    for digit in b"0123456789":
        manifest_path.write_bytes(content.replace(b'"format":4', b'"format":%c' % digit, 1))
        stores.check_formats()
    manifest_path.write_bytes(content.replace(b'"format":4', b'"format":10', 1))
    with pytest.raises(UnsupportedFormat, match=r"has format 10.*upgrade stickystats"):
        stores.check_formats()


def test_unlistable_stores_directory_is_an_error(installed, monkeypatch):
    stores, _, path = installed
    deny_access(monkeypatch, path.parent)
    with pytest.raises(PermissionError):
        stores.get_store_ages()


def test_dangling_link_to_the_stores_is_not_an_empty_directory(tmp_path):
    (tmp_path / "stores").symlink_to(tmp_path / "unmounted")
    with pytest.raises(FileNotFoundError, match="stores"):
        StoreDirectory(tmp_path).list_row_directories()


def test_new_reader_does_not_overtake_a_waiting_erasure(installed):
    stores, key, _ = installed
    condition = stores._get_entry(key.directory_name).condition
    with ThreadPoolExecutor() as executor, stores.acquire(key):
        executor.submit(stores.erase, key.directory_name)
        wait_until(lambda: condition._waiters)
        reader = executor.submit(stores.verify, key)
        wait_until(lambda: reader.done() or len(condition._waiters) == 2)
    assert isinstance(reader.exception(), StoreUnavailable)


def test_only_current_and_recently_scanned_stores_stay_in_memory(installed):
    stores, current_key, path = installed
    stores.update_memory(current_key, is_current=True)
    keys = [replace(current_key, snapshot=f"old-{index}") for index in range(4)]
    for key in keys:
        shutil.copytree(path, path.with_name(key.directory_name))
        stores.record_scan(key)
        with stores.acquire(key) as store:
            store.load()
        stores.update_memory(key, is_current=False)
    entries = [stores._get_entry(key.directory_name) for key in (current_key, *keys)]
    assert [entry.is_loaded() for entry in entries] == [True, False, False, True, True]


def test_rotation_keeps_at_most_two_stores_beside_the_current_one(installed):
    stores, current_key, path = installed
    stores.update_memory(current_key, is_current=True)
    *old_keys, new_key = [replace(current_key, snapshot=it) for it in ("old-1", "old-2", "new")]
    for key in (*old_keys, new_key):
        shutil.copytree(path, path.with_name(key.directory_name))
    for key in old_keys:
        stores.record_scan(key)
        with stores.acquire(key) as store:
            store.load()
    stores.update_memory(new_key, is_current=True)
    entries = [stores._get_entry(key.directory_name) for key in (current_key, new_key, *old_keys)]
    assert sum(entry.is_loaded() for entry in entries) <= 3
    for key in old_keys:  # Before the check of the previous snapshot finds that it was replaced.
        stores.record_scan(key)
        with stores.acquire(key) as store:
            store.load()
    assert [entry.is_loaded() for entry in entries] == [False, True, True, True]


def test_store_is_matched_to_a_snapshot_whose_fingerprint_was_lost(installed):
    stores, _, path = installed
    assert stores.match_stores([path.name], [("people", "s1")], False) == {path.name}
    assert not stores.match_stores([path.name], [("people", "s2")], True)


@pytest.mark.parametrize("is_killed", [False, True])
def test_publication_can_be_repeated_after_any_failed_call(tmp_path, is_killed):
    schema, source = parse_schema(SCHEMA_TEXT), write_rows(tmp_path / "rows.csv", 10)
    statistics = create_statistics(schema, {"kind": "count", "where": "age > 2"})

    def publish_rows(stores, build_directory):
        key = StoreKey("people", "s1", build_store(schema, [source], build_directory).fingerprint)
        if not stores.renew(key):
            upload_files(stores, build_directory)
            stores.install(UPLOAD_ID, key)
        with stores.acquire(key) as store:
            assert store.evaluate(statistics)[0].tolist() == [7]

    for call_index in itertools.count():
        (directory := tmp_path / str(call_index)).mkdir()
        publish = partial(publish_rows, StoreDirectory(directory), directory / "first")
        if not run_with_io_fault(publish, call_index, is_killed, (OSError, LoadError)):
            break
        publish_rows(StoreDirectory(directory), directory / "second")
    assert call_index > 40


@pytest.mark.parametrize("digit", b"23")
def test_store_with_a_damaged_format_number_is_replaced(built_store, installed, digit):
    stores, key, path = installed
    content = (path / "manifest.json").read_bytes()
    (path / "manifest.json").write_bytes(content.replace(b'"format":4', b'"format":%c' % digit, 1))
    with pytest.raises(StoreUnavailable):
        stores.migrate(key)
    assert not stores.renew(key)
    upload_files(stores, built_store[0])
    stores.install(UPLOAD_ID, key)
    assert stores.renew(key) and stores.verify(key).format == 4
