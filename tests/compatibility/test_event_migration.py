"""The event stores and vocabulary files of version 0.7.0."""

import errno
import json
import re
import shutil
import tarfile
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server.storage.stores import StoreDirectory
from stickystats.store.build import event_layout_1, migration
from stickystats.store.build.migration import MIGRATED_ROWS_NAME, migrate_store
from stickystats.store.build.output import StoreOutput
from stickystats.store.events.run_file import RunFile
from stickystats.store.layout import ROWS_NAME, Layout, read_layout
from stickystats.store.manifest import MANIFEST_NAME, MigrationPending, encode_manifest
from stickystats.store.scan.snapshot import open_store
from tests.ingest.vocabulary.test_build import build_athena_file
from tests.store.events.test_evaluation import compile_texts
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.stores import PatientStore
from tests.support.stores import verify_store

TEXTS = [
    *("n", "x", "day", "flag", "count(points)", "count(spans[some])", "min(periods.end)"),
    *("sum(points.n)", "sum(spans.x)", "max(points.wide)", "min(points.wide)", "max(spans.end)"),
    *("count_distinct(points.source_code)", "count(points a WHERE a.source_code = '11')"),
    *("last(points).tag", "first(spans).day", "count(points a WHERE a.flag AND a.code = '20')"),
    "count(spans a WHERE a.start BETWEEN a.period_start AND a.period_end)",
    "count(points a WHERE exists(spans b WHERE b.code = a.code AND b.start <= a.start))",
]


@pytest.fixture
def directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("events-0.7.0.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    return tmp_path


def check_patients(directory, store_directory):
    patients = json.loads((directory / "patients.json").read_text())
    store = PatientStore.open(store_directory)
    nodes = [node for text in TEXTS for node in compile_texts(store.schema, [text])]
    expected = Counter(tuple(evaluate_outputs(nodes, store.schema, row)) for row in patients)
    assert Counter(map(tuple, store.evaluate_nodes(nodes))) == expected


@pytest.mark.parametrize("size_ratio", [migration._SIZE_RATIO, 0.01])
def test_migrated_store_has_the_same_patients(directory, monkeypatch, size_ratio):
    monkeypatch.setattr(migration, "_SIZE_RATIO", size_ratio)
    store_directory = directory / "store"
    old_manifest = replace(verify_store(store_directory), limits_row_codes=True)
    (store_directory / MANIFEST_NAME).write_bytes(encode_manifest(old_manifest))
    with pytest.raises(MigrationPending):
        open_store(store_directory).load()
    migrate_store(store_directory)
    manifest = verify_store(store_directory)
    assert replace(manifest, files={}, event_layout_version=1) == replace(old_manifest, files={})
    assert {path.name for path in store_directory.iterdir()} == {MANIFEST_NAME, MIGRATED_ROWS_NAME}
    assert not read_layout((store_directory / MIGRATED_ROWS_NAME).read_bytes(), Layout).key_masks
    check_patients(directory, store_directory)


def test_damaged_temporary_file_keeps_the_old_store(directory, monkeypatch):
    reorder_events = event_layout_1._reorder_events

    def damage_records(*arguments):
        table = reorder_events(*arguments)
        table.records.view(np.uint8)[0] ^= 1
        return table

    with monkeypatch.context() as patch, pytest.raises(MigrationPending, match="temporary file"):
        patch.setattr(event_layout_1, "_reorder_events", damage_records)
        migrate_store(directory / "store")
    assert list(verify_store(directory / "store").files) == [ROWS_NAME]


def test_stated_free_space_suffices(directory, monkeypatch):
    store_directory, sizes_bytes = directory / "store", []
    create_array, append_block = StoreOutput.create_mapped_array, RunFile.append_block

    def record_array(output, length, dtype):
        sizes_bytes.append(length * np.dtype(dtype).itemsize)
        return create_array(output, length, dtype)

    def record_runs(run_file, runs):
        run_sizes_bytes[run_file] += runs.nbytes
        append_block(run_file, runs)

    def raise_no_space(*_):
        raise OSError(errno.ENOSPC, "full")

    def get_stated_mib(reserved_bytes):
        with monkeypatch.context() as patch, pytest.raises(MigrationPending) as error:
            patch.setattr(migration, "extend_file", raise_no_space)
            patch.setattr(migration, "get_reserved_bytes", lambda _: reserved_bytes)
            migrate_store(copy_directory)
        return int(re.search(r"needs (\d+) MiB", str(error.value))[1])

    copy_directory, run_sizes_bytes = (
        shutil.copytree(store_directory, directory / "copy"),
        Counter(),
    )
    file_bytes = int(migration._SIZE_RATIO * (store_directory / ROWS_NAME).stat().st_size)
    monkeypatch.setattr(StoreOutput, "create_mapped_array", record_array)
    monkeypatch.setattr(RunFile, "append_block", record_runs)
    migrate_store(store_directory)
    used_bytes = file_bytes + sum(sizes_bytes) + max(run_sizes_bytes.values())
    # With this reserve the need is exactly 1 GiB, so rounding up hides no omission.
    assert get_stated_mib((1 << 30) - used_bytes) == 1025


def test_replica_installs_a_store_from_an_earlier_version(directory):
    stores, upload_id = StoreDirectory(directory / "data"), b"\x01"
    key = StoreKey("test", "first", verify_store(directory / "store").fingerprint)
    shutil.copytree(directory / "store", directory / "data" / "uploads" / upload_id.hex())
    stores.install(upload_id, key)
    stores.migrate(key)
    check_patients(directory, stores.get_path(key))


def test_vocabulary_of_the_same_rows_keeps_its_bytes(directory):
    assert build_athena_file(directory).read_bytes() == (directory / "vocabulary").read_bytes()
