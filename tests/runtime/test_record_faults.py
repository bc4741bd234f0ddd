"""The records database under crashes, a full disk, concurrent reads and misplaced data."""

import itertools
import shutil
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from stickystats.consensus.errors import DamagedState
from stickystats.consensus.storage.disk import NoSpace, get_first_revision
from stickystats.runtime.records import key_filter, pending_keys
from tests.support.records import (
    create_ascending_records,
    create_checkpoint,
    create_database,
    create_rows,
    execute_statement,
    write_records,
)

PAGE_BYTES = 4096


@pytest.fixture(autouse=True)
def small_key_limits(monkeypatch):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 20)
    monkeypatch.setattr(pending_keys, "MAX_BUCKET_KEY_COUNT", 40)
    monkeypatch.setattr(key_filter, "MIN_EXTENSION_KEY_COUNT", 10)


def create_records(index):
    """Return new ascending keys, new random keys, and overwrites of both kinds."""
    keys = list(create_ascending_records(30 * index - 40 * (index % 5 == 0), 30))
    keys += [b"d" + Random(number).randbytes(32) for number in range(10 * index, 10 * index + 20)]
    return dict.fromkeys(keys, index.to_bytes(200))


def merge_records(last_index):
    indexes = range(1, last_index + 1)
    return {key: value for index in indexes for key, value in create_records(index).items()}


def check_database(directory):
    """Require exactly the records of the stored checkpoint, and return its index."""
    with create_database(directory) as database:
        index = database.open().index
        expected = merge_records(index)
        assert dict(database.scan(b"", b"")) == expected
        assert all(database.get(key) == expected.get(key) for key in merge_records(index + 1))
        assert {row.key: row.value for row in database.read_chunk(0, 1 << 30)[0]} == expected
        list(database.verify_records(sys.maxsize))
    return index


def install_records(database, index):
    database.stage_rows(get_first_revision(index), create_rows(index, create_records(index)))
    database.install_checkpoint(create_checkpoint(index))


def find_root_page(directory, table):
    statement = f"SELECT rootpage FROM sqlite_master WHERE name = '{table}'"
    [(number,)] = execute_statement(directory, statement)
    return slice((number - 1) * PAGE_BYTES, number * PAGE_BYTES)


def test_crash_before_any_statement_leaves_a_whole_checkpoint(tmp_path, monkeypatch):
    directory, copies, connect = tmp_path / "data", [], sqlite3.connect
    with create_database(directory) as database:
        database.open()
        install_records(database, 1)
    for statement in ("DROP TABLE key_batches", "DROP TABLE key_pages", "PRAGMA user_version = 2"):
        execute_statement(directory, statement)

    def connect_with_copies(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.set_trace_callback(
            lambda _: copies.append(shutil.copytree(directory, tmp_path / str(len(copies))))
        )
        return connection

    with monkeypatch.context() as patch, create_database(directory) as database:
        patch.setattr(sqlite3, "connect", connect_with_copies)
        database.open()
        for index in (2, 3, 4):
            write_records(database, index, create_records(index))
        install_records(database, 5)
        database.release_caches()
    indexes = [index for index, _ in itertools.groupby(map(check_database, copies))]
    assert indexes == [1, 2, 3, 4, 5]


def test_full_disk_is_not_damage_and_keeps_the_last_checkpoint(tmp_path):
    errors, failure_count = [], 0
    with create_database(tmp_path, errors.append) as database:
        database.open()
        write_records(database, 1, create_records(1))
    for page_count in range(1, 40):
        with create_database(tmp_path, errors.append) as database:
            index = database.open().index
            database._writer.execute(f"PRAGMA max_page_count = {page_count}")
            try:
                write_records(database, index + 1, create_records(index + 1))
                index += 1
            except NoSpace as error:
                assert "disk is full" in str(error)
                failure_count += 1
        assert check_database(tmp_path) == index
    assert not errors and failure_count > 5 and index > 5


def test_write_that_lacked_space_succeeds_when_it_is_repeated(tmp_path):
    failure_count = 0
    with create_database(tmp_path) as database:
        database.open()
        for index in range(1, 30):
            for free_page_count in itertools.count():
                (page_count,) = database._writer.execute("PRAGMA page_count").fetchone()
                database._writer.execute(f"PRAGMA max_page_count = {page_count + free_page_count}")
                try:
                    if index % 5:
                        write_records(database, index, create_records(index))
                    else:
                        install_records(database, index)
                    break
                except NoSpace:
                    failure_count += 1
    assert check_database(tmp_path) == 29 and failure_count > 29


def test_reads_and_scrubs_during_checkpoints_miss_no_key(tmp_path):
    with create_database(tmp_path) as database, ThreadPoolExecutor(2) as executor:
        database.open()
        committed = {}

        def write_checkpoints():
            nonlocal committed
            for index in range(1, 200):
                write_records(database, index, records := create_records(index))
                committed = records

        def scrub_records():
            while not writer.done():
                list(database.verify_records(sys.maxsize))

        writer = executor.submit(write_checkpoints)
        scrubber = executor.submit(scrub_records)
        while not writer.done():
            for key, value in committed.items():
                assert database.get(key) >= value
                assert dict(database.scan(key, b""))[key] >= value
        writer.result()
        scrubber.result()
    assert check_database(tmp_path) == 199


@pytest.mark.parametrize("is_transfer", [False, True])
def test_overwrite_of_a_key_with_a_corrupt_revision_deletes_no_other_record(
    tmp_path, monkeypatch, is_transfer
):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 0)
    with create_database(tmp_path) as database:
        database.open()
        write_records(database, 1, {b"key": b"old"} | create_ascending_records(0, 50))
        execute_statement(tmp_path, "UPDATE keys SET revision = revision + 1")
        database.stage_rows(get_first_revision(2), rows := create_rows(2, {b"key": b"new"}))
        with pytest.raises(DamagedState, match="another key"):
            if is_transfer:
                database.install_checkpoint(create_checkpoint(2))
            else:
                database.write_checkpoint(create_checkpoint(2), rows)


@pytest.mark.parametrize("difference", [-1, 2])
def test_scrub_finds_a_corrupt_divider_that_only_a_seek_uses(tmp_path, difference):
    keys = list(create_ascending_records(0, 50))
    with create_database(tmp_path) as database:
        database.open()
        write_records(database, 1, dict.fromkeys(keys, Random(0).randbytes(3000)))
    root, path = find_root_page(tmp_path, "contents"), tmp_path / "records.sqlite"
    data = bytearray(path.read_bytes())
    # A cell of an interior page is a 4-byte child number and a revision, here also of 4 bytes.
    data[root.stop - 5 * 8 - 1] += difference
    path.write_bytes(data)
    with create_database(tmp_path) as database:
        database.open()
        assert len(database.read_chunk(0, 1 << 30)[0]) == len(keys)
        with pytest.raises(DamagedState):
            list(map(database.get, keys))
        with pytest.raises(DamagedState):
            list(database.verify_records(sys.maxsize))


def test_page_of_another_table_with_a_valid_checksum_is_damage(tmp_path):
    with create_database(tmp_path) as database:
        database.open()
        write_records(database, 1, {b"key": b"value"})
    source, target = (find_root_page(tmp_path, table) for table in ("key_batches", "checkpoint"))
    path = tmp_path / "records.sqlite"
    data = bytearray(path.read_bytes())
    data[target] = data[source]
    path.write_bytes(data)
    with create_database(tmp_path) as database, pytest.raises(DamagedState):
        database.open()


@pytest.mark.parametrize("version", [3, 4])
def test_every_flipped_header_bit_is_harmless_or_damage(tmp_path, version):
    """Any other exception would stop the replica at every start, with no copy from a peer."""
    with create_database(tmp_path) as database:
        database.open()
        install_records(database, 1)
    if version == 3:
        execute_statement(tmp_path, "DROP TABLE key_pages")
        execute_statement(tmp_path, "PRAGMA user_version = 3")
    original, directory = (tmp_path / "records.sqlite").read_bytes(), tmp_path / "flipped"
    damaged_offsets = set()
    for offset, bit in itertools.product(range(100) if version == 4 else [63], range(8)):
        directory.mkdir()
        content = bytearray(original)
        content[offset] ^= 1 << bit
        (directory / "records.sqlite").write_bytes(content)
        with create_database(directory) as database:
            try:
                database.open()
                write_records(database, 2, create_records(2))
                database.close()
                assert check_database(directory) == 2, (offset, bit)
            except DamagedState:
                damaged_offsets.add(offset)
                database.set_aside()
                assert database.open() is None
        shutil.rmtree(directory)
    assert damaged_offsets >= ({18, 60, 61, 62, 63} if version == 4 else {63})
