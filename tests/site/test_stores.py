import shutil
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickystats.consensus.errors import UnsupportedFormat
from stickystats.query.schema import parse_schema
from stickystats.site.commit.store_copies import StoreKey
from stickystats.site.server import stores as stores_module
from stickystats.site.server.stores import StoreDirectory, StoreUnavailable
from stickystats.store import source_files
from stickystats.store.disk_space import RESERVED_SPACE_BYTES
from tests.support.ages import SCHEMA_TEXT, corrupt_store, write_rows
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
