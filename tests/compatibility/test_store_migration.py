import contextlib
import itertools
import shutil
import tarfile
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from stickystats.filesystem.reserved_space import RESERVED_SPACE_BYTES
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server.storage.store_sync import StoreSync
from stickystats.site.server.storage.stores import StoreDirectory, UnverifiedStore
from stickystats.store.build import migration
from stickystats.store.build.migration import (
    ACCEPTED_ROWS_NAME,
    MIGRATED_ROWS_NAME,
    UNVERIFIED_ROWS_NAME,
    is_unverified_rewrite,
    migrate_store,
)
from stickystats.store.build.output import StoreOutput
from stickystats.store.build.unverified_stores import accept_store, compute_row_checksum
from stickystats.store.manifest import (
    MANIFEST_NAME,
    STORE_FORMAT,
    DamagedStore,
    MigrationPending,
    encode_manifest,
)
from stickystats.store.scan.snapshot import open_store
from tests.compatibility.stored_rows import (
    CODES,
    ENCODINGS,
    SCHEMA_TEXT,
    get_archive_path,
    write_rows,
)
from tests.store.test_scan import check_kernels, create_axis, declare_spelling, list_requests
from tests.support.ages import corrupt_store
from tests.support.io_faults import run_with_io_fault
from tests.support.loading import create_statistics
from tests.support.oracle import Oracle
from tests.support.stores import verify_store


@pytest.fixture
def stores_directory(tmp_path):
    for version_name in ENCODINGS:
        with tarfile.open(get_archive_path(version_name)) as archive:
            archive.extraction_filter = getattr(tarfile, "data_filter", None)
            archive.extractall(tmp_path)
    return tmp_path


def limit_disk(monkeypatch, directory, free_bytes):
    """Simulate a disk with `free_bytes` besides the reserved space."""

    def get_used_bytes():
        return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())

    capacity_bytes = get_used_bytes() + free_bytes + RESERVED_SPACE_BYTES
    monkeypatch.setattr(
        shutil,
        "disk_usage",
        lambda _: SimpleNamespace(total=1 << 40, free=capacity_bytes - get_used_bytes()),
    )


def list_file_names(directory):
    return sorted(path.name for path in directory.iterdir())


@pytest.mark.parametrize("encoding", [*ENCODINGS["0.3.0"], *ENCODINGS["0.4.0"]])
def test_migrated_store_has_the_same_rows(stores_directory, encoding):
    directory = stores_directory / encoding
    old_manifest = verify_store(directory)
    migrate_store(directory)
    store = open_store(directory)
    assert old_manifest.format == (2 if encoding in ENCODINGS["0.3.0"] else 3)
    assert verify_store(directory).format == STORE_FORMAT
    assert store.fingerprint == old_manifest.fingerprint
    assert list_file_names(directory) == [MANIFEST_NAME, MIGRATED_ROWS_NAME]
    assert len(compute_row_checksum(directory)) == 32
    histogram = {"kind": "histogram", "by": [create_axis("medium", 251)], "rho": "1"}
    by_code = [histogram | {"where": f"has_code(codes, '{code}')"} for code in CODES]
    write_rows(source := stores_directory / "rows.parquet")
    with contextlib.closing(Oracle(SCHEMA_TEXT, source)) as oracle:
        check_kernels(
            store, oracle, [*list_requests(), *by_code], declare_spelling(store.manifest.schema)
        )


@pytest.mark.parametrize(
    ("method_name", "file_name"),
    [("replace", MIGRATED_ROWS_NAME), ("replace", MANIFEST_NAME), ("unlink", "rows.bin")],
)
def test_interrupted_migration_leaves_an_intact_store(
    stores_directory, monkeypatch, method_name, file_name
):
    directory, method = stores_directory / "default", getattr(Path, method_name)

    def fail_for_file(path, *arguments, **options):
        if path.name == file_name:
            raise OSError(0, "interrupted")
        return method(path, *arguments, **options)

    with monkeypatch.context() as patch, pytest.raises(MigrationPending, match="interrupted"):
        patch.setattr(Path, method_name, fail_for_file)
        patch.setattr("shutil.rmtree", lambda _: None)  # A crash removes nothing.
        migrate_store(directory)
    row_count = verify_store(directory).row_count
    migrate_store(directory)
    assert verify_store(directory).row_count == row_count
    assert verify_store(directory).format == STORE_FORMAT
    assert list_file_names(directory) == [MANIFEST_NAME, MIGRATED_ROWS_NAME]


def mark_as_rewritten_by_0_4_0(directory):
    manifest = verify_store(directory)
    (directory / "rows.bin").rename(directory / "rows-3.bin")
    manifest = msgspec.structs.replace(manifest, files={"rows-3.bin": manifest.files["rows.bin"]})
    (directory / MANIFEST_NAME).write_bytes(encode_manifest(manifest))
    return manifest


def test_store_that_version_0_4_0_migrated_needs_an_acceptance(stores_directory):
    manifest = mark_as_rewritten_by_0_4_0(directory := stores_directory / "partitions")
    key, stores = StoreKey("test", "s1", manifest.fingerprint), StoreDirectory(stores_directory)
    directory = shutil.copytree(directory, stores_directory / "stores" / key.directory_name)
    for name in ("rows-3.bin", UNVERIFIED_ROWS_NAME):
        assert list_file_names(directory) == [MANIFEST_NAME, name]
        with pytest.raises(UnverifiedStore):
            stores.list_files(key)
        stores.compute_row_checksum(key)
    stores.accept_store(key)
    assert list_file_names(directory) == [MANIFEST_NAME, ACCEPTED_ROWS_NAME]
    statistics = create_statistics(manifest.schema, {"kind": "count"})
    with stores.acquire(key) as store:
        assert store.evaluate(statistics)[0].tolist() == [manifest.row_count]


def test_acceptance_can_be_repeated_after_a_kill(stores_directory):
    mark_as_rewritten_by_0_4_0(original := stores_directory / "partitions")
    migrate_store(original)
    expected_counts = count_codes(original)
    for call_index in itertools.count():
        directory = shutil.copytree(original, stores_directory / str(call_index))
        errors = (DamagedStore, MigrationPending, OSError)
        has_fault = run_with_io_fault(partial(accept_store, directory), call_index, True, errors)
        if is_unverified_rewrite(verify_store(directory)):
            accept_store(directory)
        migrate_store(directory)
        assert list_file_names(directory) == [MANIFEST_NAME, ACCEPTED_ROWS_NAME]
        assert count_codes(directory) == expected_counts
        if not has_fault:
            break
    assert call_index > 3


def test_damaged_store_is_not_migrated(stores_directory):
    corrupt_store(directory := stores_directory / "default")
    with pytest.raises(DamagedStore, match="checksum"):
        migrate_store(directory)
    assert list_file_names(directory) == [MANIFEST_NAME, "rows.bin"]


def test_full_disk_leaves_the_store_intact_and_unscanned(stores_directory, monkeypatch):
    limit_disk(monkeypatch, stores_directory, 0)
    directory = stores_directory / "default"
    with pytest.raises(MigrationPending, match=r"needs [0-9]+ MiB free .* No space"):
        migrate_store(directory)
    assert list_file_names(directory) == [MANIFEST_NAME, "rows.bin"]
    open_store(directory).verify()
    with pytest.raises(MigrationPending):
        open_store(directory).evaluate([])


def test_replica_keeps_an_old_store_until_there_is_space(stores_directory, monkeypatch):
    key = StoreKey("test", "s1", verify_store(stores_directory / "default").fingerprint)
    shutil.copytree(stores_directory / "default", stores_directory / "stores" / key.directory_name)
    stores = StoreDirectory(stores_directory)
    store_sync = StoreSync(None, stores, SimpleNamespace(), {}, None)
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=10**9, free=10**6))
        store_sync._check_store(key, is_full_read=False, is_current=True)
    assert "MiB free" in store_sync.migration_statuses[key]
    assert "rows.bin" in stores.list_files(key)
    store_sync._check_store(key, is_full_read=False, is_current=True)
    assert not store_sync.migration_statuses
    assert MIGRATED_ROWS_NAME in stores.list_files(key)
    monkeypatch.setattr(
        stores, "migrate", lambda key: pytest.fail("a finished migration ran again")
    )
    store_sync._check_store(key, is_full_read=False, is_current=True)


def count_codes(directory):
    store = open_store(directory)
    histogram = {"kind": "histogram", "by": [create_axis("medium", 251)]}
    fields = [histogram | {"where": f"has_code(codes, '{code}')"} for code in CODES[:8]]
    return [
        item.tolist()
        for item in store.evaluate(
            create_statistics(declare_spelling(store.manifest.schema), *fields)
        )
    ]


@pytest.mark.parametrize(("encoding", "is_killed"), [("default", False), ("bitmaps", True)])
def test_migration_can_be_repeated_after_any_failed_call(stores_directory, encoding, is_killed):
    results = []
    for call_index in itertools.count():
        directory = shutil.copytree(stores_directory / encoding, stores_directory / str(call_index))
        errors = (DamagedStore, MigrationPending)
        has_fault = run_with_io_fault(
            partial(migrate_store, directory), call_index, is_killed, errors
        )
        migrate_store(directory)
        assert list_file_names(directory) == [MANIFEST_NAME, MIGRATED_ROWS_NAME]
        results.append(count_codes(directory))
        if not has_fault:
            break
    assert call_index > 20 and results == [results[-1]] * len(results)


def test_migration_that_writes_any_array_wrongly_keeps_the_old_store(stores_directory, monkeypatch):
    directory, write_array = stores_directory / "bitmaps", StoreOutput.write_array
    # The zones, four columns and the codes of two blocks, the vocabulary, and the offsets.
    for array_index in range(1 + 5 * 2 + 3):

        def write_zeros(output, offset, array, indexes=iter(range(-array_index, 99))):  # noqa: B008
            write_array(output, offset, array if next(indexes) else np.zeros_like(array))

        monkeypatch.setattr(StoreOutput, "write_array", write_zeros)
        with pytest.raises(MigrationPending, match="failed verification"):
            migrate_store(directory)
        assert verify_store(directory).format == 3


def test_migration_writes_codes_in_passes_and_uses_no_temporary_file(stores_directory, monkeypatch):
    migrate_store(stores_directory / "default")
    monkeypatch.setattr(migration._AllocatedOutput, "max_code_ids_bytes", 1)
    monkeypatch.setattr(migration, "_OPTIONS", SimpleNamespace(threads=1, memory_limit_bytes=0))
    monkeypatch.delattr("tempfile.TemporaryFile")
    migrate_store(stores_directory / "bitmaps")
    assert count_codes(stores_directory / "bitmaps") == count_codes(stores_directory / "default")


def test_store_that_outgrows_the_estimate_reports_the_space_that_suffices(
    stores_directory, monkeypatch
):
    directory = stores_directory / "default"
    monkeypatch.setattr(migration, "_SIZE_RATIO", 0.1)
    limit_disk(monkeypatch, directory, (directory / "rows.bin").stat().st_size // 5)
    with pytest.raises(MigrationPending, match="No space") as error:
        migrate_store(directory)
    limit_disk(monkeypatch, directory, error.value.size_bytes)
    migrate_store(directory, error.value.size_bytes)
    assert verify_store(directory).format == STORE_FORMAT
