import sqlite3
import sys
from contextlib import closing, suppress
from random import Random
from unittest.mock import Mock

import msgspec
import pytest
import zstandard

from stickystats.consensus.errors import DamagedState, UnsupportedFormat
from stickystats.consensus.storage.disk import get_first_revision
from stickystats.runtime.records import (
    key_filter,
    key_pages,
    pending_keys,
    record_blocks,
    record_reader,
)
from tests.support.records import (
    create_ascending_records,
    create_checkpoint,
    create_database,
    create_rows,
    execute_statement,
    write_records,
)


@pytest.fixture
def database(tmp_path):
    with create_database(tmp_path / "data") as database:
        assert database.open() is None
        yield database


@pytest.fixture(params=["indexed", "paged", "pending"])
def key_locations(request, monkeypatch):
    if request.param != "pending":
        limit_name = "MAX_KEY_COUNT" if request.param == "indexed" else "MAX_BUCKET_KEY_COUNT"
        monkeypatch.setattr(pending_keys, limit_name, 0)


def read_paged_keys(directory):
    bodies = execute_statement(directory, "SELECT body FROM key_pages")
    pages = [msgspec.msgpack.decode(body, type=key_pages.KeyPage) for (body,) in bodies]
    return {key for page in pages for key in page.keys}


def transfer_records(source, target, first_index, max_bytes=1 << 30):
    revision, checkpoint = get_first_revision(first_index), None
    while checkpoint is None:
        rows, checkpoint = source.read_chunk(revision, max_bytes)
        target.stage_rows(revision, rows)
        revision = rows[-1].revision + 1 if rows else None
    target.install_checkpoint(checkpoint)


@pytest.mark.parametrize(
    "limit",
    [
        ("MAX_KEY_COUNT", 40),
        ("MAX_BUCKET_KEY_COUNT", 5),
        ("MAX_BATCH_COUNT", 4),
        ("MAX_STORED_KEY_COUNT", 50),
    ],
    ids=str,
)
def test_keys_stay_readable_while_each_limit_indexes_them(database, tmp_path, monkeypatch, limit):
    monkeypatch.setattr(pending_keys, *limit)
    random, expected = Random(0), {}
    for index in range(1, 40):
        records = {
            bytes(random.choices(b"\0ab\xff", k=random.randrange(6))): b"%d" % index
            for _ in range(random.randrange(30))
        }
        write_records(database, index, records)
        expected |= records
        if index % 3 == 0:
            database.close()
            database.open()
        assert list(database.scan(b"", b"")) == sorted(expected.items())
        assert {key: database.get(key) for key in expected} == expected
        assert {row.key: row.value for row in database.read_chunk(0, 1 << 30)[0]} == expected
        batches = [
            msgspec.msgpack.decode(body, type=pending_keys.KeyBatch)
            for (body,) in execute_statement(tmp_path / "data", "SELECT body FROM key_batches")
        ]
        assert len(batches) <= pending_keys.MAX_BATCH_COUNT
        stored_count = sum(len(added) for batch in batches for added in batch.additions.values())
        assert stored_count <= pending_keys.MAX_STORED_KEY_COUNT
    indexed_keys = {key for (key,) in execute_statement(tmp_path / "data", "SELECT key FROM keys")}
    assert len(expected) / 2 < len(indexed_keys | read_paged_keys(tmp_path / "data"))
    database.install_checkpoint(create_checkpoint(40))
    assert len(database.read_chunk(0, 1 << 30)[0]) == len(expected)


@pytest.mark.parametrize("batch_number", [1, 2, 3])
def test_missing_batch_of_pending_keys_is_damage(database, tmp_path, batch_number):
    for number, key in enumerate([b"first", b"second", b"third"], start=1):
        write_records(database, number, {key: b""})
    database.close()
    execute_statement(tmp_path / "data", f"DELETE FROM key_batches WHERE id = {batch_number}")
    with pytest.raises(DamagedState, match="pending keys are missing"):
        database.open()


def test_missing_row_of_a_pending_key_is_damage(database, tmp_path):
    write_records(database, 1, {b"key": b"value"})
    execute_statement(tmp_path / "data", "DELETE FROM contents")
    with pytest.raises(DamagedState, match="is missing"):
        database.get(b"key")


@pytest.mark.parametrize("max_key_count", [0, 10], ids=["indexed", "pending"])
def test_key_overwritten_during_a_scan_is_not_damage(database, monkeypatch, max_key_count):
    write_records(database, 1, {b"key": b"old"})
    list_keys = pending_keys.PendingKeys.list_keys

    def list_keys_before_a_checkpoint(*arguments):
        monkeypatch.setattr(pending_keys.PendingKeys, "list_keys", list_keys)
        monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", max_key_count)
        write_records(database, 2, {b"key": b"new"})
        return list_keys(*arguments)

    monkeypatch.setattr(pending_keys.PendingKeys, "list_keys", list_keys_before_a_checkpoint)
    assert list(database.scan(b"", b"")) == [(b"key", b"new")]


@pytest.mark.parametrize("version", [2, 3])
def test_earlier_version_is_upgraded(database, tmp_path, version):
    # A transfer stores one row per record, as both versions did.
    database.stage_rows(0, create_rows(1, {b"kept": b"1", b"changed": b"1"}))
    database.install_checkpoint(create_checkpoint(1))
    database.close()
    for table in ["key_batches", "key_pages"][version - 2 :]:
        execute_statement(tmp_path / "data", f"DROP TABLE {table}")
    execute_statement(tmp_path / "data", f"PRAGMA user_version = {version}")
    assert database.open() == create_checkpoint(1)
    assert database.get(b"kept") == b"1"
    write_records(database, 2, {b"changed": b"2"})
    database.close()
    assert database.open() == create_checkpoint(2)
    assert dict(database.scan(b"", b"")) == {b"kept": b"1", b"changed": b"2"}


@pytest.mark.parametrize("seed", range(4))
def test_overwrites_and_transfers_match_a_dictionary(database, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 30)
    monkeypatch.setattr(pending_keys, "MAX_BUCKET_KEY_COUNT", 8)
    monkeypatch.setattr(key_pages, "PAGE_KEY_COUNT", 4)
    monkeypatch.setattr(key_filter, "MIN_EXTENSION_KEY_COUNT", 100)
    monkeypatch.setattr(record_blocks, "BLOCK_BYTES", 500)
    random, expected, follower_index = Random(seed), {}, 0
    with create_database(tmp_path / "follower") as follower:
        follower.open()
        for index in range(1, 50):
            keys = list(create_ascending_records(100 * index, random.randrange(20)))
            keys += [b"d" + random.randbytes(8) for _ in range(random.randrange(10))]
            if index % 4 == 0:
                keys += [*random.sample(list(expected), 5), b"a" + (50 * index - 1).to_bytes(8)]
            sizes = [0, 10, 10, 100, 600, 5000]
            records = {
                key: random.choice([bytes, random.randbytes])(random.choice(sizes)) for key in keys
            }
            expected |= records
            write_records(database, index, records)
            if index % 10 in (2, 3, 4):
                continue
            if follower_index == index - 1:
                write_records(follower, index, records)
            else:
                transfer_records(database, follower, follower_index + 1, max_bytes=3000)
            follower_index = index
            if index % 7 == 0:
                follower.close()
                follower.open()
            for target in (database, follower):
                list(target.verify_records(sys.maxsize))
                assert list(target.scan(b"", b"")) == sorted(expected.items())
                assert {key: target.get(key) for key in expected} == expected
                assert not any(target.get(key + b"\0") is not None for key in expected)
        for target in (database, follower):
            target.install_checkpoint(create_checkpoint(50))
            assert len(target.read_chunk(0, 1 << 30)[0]) == len(expected)
        assert follower.read_chunk(0, 1 << 30) == database.read_chunk(0, 1 << 30)
    assert all(len(read_paged_keys(tmp_path / name)) > 100 for name in ("data", "follower"))


@pytest.mark.parametrize("page_number", [1, 2, 3])
def test_missing_page_of_keys_is_damage(database, tmp_path, page_number):
    records = create_ascending_records(0, 3 * key_pages.PAGE_KEY_COUNT)
    write_records(database, 1, records | {b"v" + key[1:]: b"" for key in records})
    execute_statement(tmp_path / "data", f"DELETE FROM key_pages WHERE rowid = {page_number}")
    with pytest.raises(DamagedState, match="page of keys is missing"):
        database.get(list(records)[page_number * key_pages.PAGE_KEY_COUNT - 1])
    with pytest.raises(DamagedState, match="page of keys is missing"):
        list(database.scan(b"a", b""))


def test_absent_key_needs_no_query_once_the_filter_covers_it(database, monkeypatch):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 0)
    monkeypatch.setattr(key_filter, "MIN_EXTENSION_KEY_COUNT", 100)
    random = Random(0)
    keys = [b"d" + random.randbytes(32) for _ in range(500)]
    write_records(database, 1, dict.fromkeys(keys[:250], b"value"))
    database.close()
    database.open()
    find_revision = Mock(wraps=record_reader.find_revision)
    monkeypatch.setattr(record_reader, "find_revision", find_revision)
    query_counts = []
    for index in range(2, 5):
        assert list(map(database.get, keys)) == [b"value"] * 250 + [None] * 250
        query_counts.append(find_revision.call_count)
        find_revision.reset_mock()
        write_records(database, index, {})
    assert query_counts[0] > query_counts[1] > query_counts[2] == 250


def test_key_at_the_end_of_the_filter_range_is_found(database, monkeypatch):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 0)
    monkeypatch.setattr(key_filter, "MIN_EXTENSION_KEY_COUNT", 1)
    database.stage_rows(0, create_rows(1, {b"": b"value", b"next": b"value"}))
    database.install_checkpoint(create_checkpoint(1))
    for index in range(2, 6):
        assert database.get(b"") == database.get(b"next") == b"value"
        write_records(database, index, {})


@pytest.mark.parametrize("key_index", [0, 300, -1])
def test_indexed_key_is_overwritten_among_ascending_keys(database, monkeypatch, key_index):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 0)
    records = create_ascending_records(0, pending_keys.MAX_BUCKET_KEY_COUNT + 1)
    write_records(database, 1, {list(records)[key_index]: b"old"})
    write_records(database, 2, records)
    assert {key: database.get(key) for key in records} == records


@pytest.mark.parametrize("table", ["keys", "keys_copy"])
def test_filter_is_not_built_from_an_index_that_hides_a_key(database, tmp_path, monkeypatch, table):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 0)
    write_records(database, 1, {b"first": b"", b"second": b""})
    database.close()
    execute_statement(tmp_path / "data", f"DELETE FROM {table} WHERE key = CAST('first' AS BLOB)")
    with pytest.raises(DamagedState, match="indexes differ"):
        database.open()


@pytest.mark.usefixtures("key_locations")
def test_reads_match_a_dictionary_after_reopening(database):
    random, expected = Random(0), {}
    for index in range(1, 6):
        records = {
            bytes(random.choices(b"\0ab\xff", k=random.randrange(7))): random.randbytes(index - 1)
            for _ in range(700)
        }
        write_records(database, index, records)
        expected |= records
    database.close()
    assert database.open() == create_checkpoint(5)
    assert all(database.get(key) == value for key, value in expected.items())
    assert [database.get(key) for key in (b"c", b"\xff" * 9)] == [None, None]
    for prefix, start in [(b"", b""), (b"a", b""), (b"\xff", b"b"), (b"c", b"")]:
        assert list(database.scan(prefix, start)) == sorted(
            item
            for item in expected.items()
            if item[0].startswith(prefix) and item[0] >= prefix + start
        )
    rows, _ = database.read_chunk(0, 1 << 30)
    assert len(rows) == len(expected)


@pytest.mark.usefixtures("key_locations")
def test_transfer_follows_overwrites_and_is_invisible_until_installed(database, tmp_path):
    with create_database(tmp_path / "follower") as follower:
        follower.open()
        for target in (database, follower):
            write_records(target, 1, {b"kept": b"1", b"changed": b"1"})
        write_records(database, 2, {b"twice": b"2", b"changed": b"2", b"large": bytes(5 << 20)})
        revision, checkpoint, sent_keys = get_first_revision(2), None, []
        while checkpoint is None:
            rows, checkpoint = database.read_chunk(revision, max_bytes=1)
            follower.stage_rows(revision, rows)
            sent_keys += [row.key for row in rows]
            revision = rows[-1].revision + 1 if rows else None
            if sent_keys == [b"twice"]:
                write_records(database, 3, {b"twice": b"3"})
        assert sent_keys == [b"twice", b"changed", b"large", b"twice"]
        follower.set_pinned(True)
        follower.install_checkpoint(checkpoint)
        assert dict(follower.scan(b"", b"")) == {b"kept": b"1", b"changed": b"1"}
        follower.set_pinned(False)
        assert list(follower.scan(b"", b"")) == list(database.scan(b"", b""))
        assert follower.read_chunk(0, 1 << 30) == database.read_chunk(0, 1 << 30)


def test_checkpoint_discards_staged_rows(database):
    database.stage_rows(get_first_revision(1), create_rows(1, {b"staged": b""}))
    assert database.read_chunk(0, 1000) == ([], None)
    write_records(database, 2, {b"key": b"value"})
    assert dict(database.scan(b"", b"")) == {b"key": b"value"}


@pytest.mark.usefixtures("key_locations")
def test_corruption_is_never_served_as_a_value_or_as_absence(tmp_path):
    random = Random(0)
    records = {random.randbytes(33): random.randbytes(20) for _ in range(250)}
    with create_database(tmp_path) as database:
        database.open()
        write_records(database, 1, records)
    path = tmp_path / "records.sqlite"
    intact = path.read_bytes()
    readers = [
        lambda database: {key: database.get(key) for key in records},
        lambda database: dict(database.scan(b"", b"")),
        lambda database: {row.key: row.value for row in database.read_chunk(0, 1 << 30)[0]},
    ]
    detected_count = 0
    cell_count_offsets = range(4096 + 4, len(intact), 4096)  # lowering one hides rows
    for trial in range(200):
        data = bytearray(intact)
        offset = random.randrange(100, len(data))
        if trial < len(cell_count_offsets):
            data[cell_count_offsets[trial]] //= 2
        elif trial % 5:
            data[offset] ^= 1 << random.randrange(8)
        else:
            data[offset : offset + 512] = random.choice([bytes, random.randbytes])(512)
        path.write_bytes(data)
        detected_count += 1
        with create_database(tmp_path) as database, suppress(DamagedState):
            assert database.open() == create_checkpoint(1)
            for read_records in random.sample(readers, len(readers)):
                assert read_records(database) == records
            detected_count -= 1
            continue
        # A scrub finds whatever a read does.
        with create_database(tmp_path) as database, pytest.raises(DamagedState):
            database.open()
            list(database.verify_records(sys.maxsize))
    assert detected_count > 80


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE keys SET revision = revision + 1 WHERE key = (SELECT max(key) FROM keys)",
        "DELETE FROM keys WHERE key = (SELECT max(key) FROM keys)",
        "DELETE FROM keys_copy WHERE key = (SELECT max(key) FROM keys)",
        "DELETE FROM key_pages WHERE rowid = (SELECT max(rowid) FROM key_pages)",
        "UPDATE contents SET value = x'00' WHERE revision = (SELECT max(revision) FROM contents)",
    ],
)
def test_verification_finds_damage_past_its_first_step(database, tmp_path, monkeypatch, statement):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 0)
    random = Random(0)
    records = {b"d" + random.randbytes(32): random.randbytes(400) for _ in range(1000)}
    write_records(database, 1, records | create_ascending_records(0, 2000))
    list(database.verify_records(sys.maxsize))
    execute_statement(tmp_path / "data", statement)
    with pytest.raises(DamagedState):
        list(database.verify_records(sys.maxsize))


def test_damage_is_reported_and_set_aside(tmp_path):
    errors = []
    with create_database(tmp_path, errors.append) as database:
        database.open()
        write_records(database, 1, {b"key": b"value"})
        with closing(sqlite3.connect(tmp_path / "records.sqlite")) as connection, connection:
            connection.execute("UPDATE contents SET value = x'00'")
        with pytest.raises(DamagedState, match="fails its checksum"):
            database.get(b"key")
        assert len(errors) == 1
        database.set_aside()
        assert database.open() is None
    assert list((tmp_path / "damaged").glob("*records.sqlite"))


def test_large_values_are_stored_compressed(database, tmp_path):
    frame = zstandard.compress(Random(0).randbytes(2000))
    records = {b"zeros": bytes(1 << 20), b"random": Random(0).randbytes(2000), b"frame": frame}
    write_records(database, 1, records)
    assert dict(database.scan(b"", b"")) == records
    assert {row.key: row.value for row in database.read_chunk(0, 1 << 30)[0]} == records
    with closing(sqlite3.connect(tmp_path / "data" / "records.sqlite")) as connection, connection:
        assert connection.execute("SELECT sum(length(value)) FROM contents").fetchone()[0] < 5000
        connection.execute("UPDATE contents SET checksum = checksum & 0xFFFFFFFF")
    with pytest.raises(DamagedState, match="fails its checksum"):
        database.get(b"zeros")


def test_newer_format_is_refused(tmp_path):
    with closing(sqlite3.connect(tmp_path / "records.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 5")
    with create_database(tmp_path) as database, pytest.raises(UnsupportedFormat, match="version 5"):
        database.open()


def test_newer_format_is_unmodified_despite_a_damage_marker(tmp_path):
    path = tmp_path / "records.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 5")
    content = path.read_bytes()
    with create_database(tmp_path) as database:
        database.mark_damaged()
        with pytest.raises(UnsupportedFormat, match="version 5"):
            database.open()
    assert path.read_bytes() == content


def test_verification_reads_only_the_records_below_its_end_revision(database, tmp_path):
    for index in (1, 2):
        write_records(database, index, {b"key %d" % index: b"value"})
    statement = (
        f"UPDATE contents SET checksum = checksum + 1 WHERE revision = {get_first_revision(2)}"
    )
    execute_statement(tmp_path / "data", statement)
    list(database.verify_records(get_first_revision(2)))
    with pytest.raises(DamagedState):
        list(database.verify_records(get_first_revision(2) + 1))


def write_random_keys(database, key_count):
    random = Random(0)
    records = {b"d" + random.randbytes(32): random.randbytes(40) for _ in range(key_count)}
    write_records(database, 1, records)
    return records


def test_filter_grows_without_losing_a_key(database, monkeypatch):
    monkeypatch.setattr(pending_keys, "MAX_KEY_COUNT", 0)
    monkeypatch.setattr(key_filter, "INITIAL_FILTER_BYTES", 512)
    records = write_random_keys(database, 8000)
    database.close()
    database.open()
    while database.run_idle_step():
        assert all(map(database.get, records))
    find_revision = Mock(wraps=record_reader.find_revision)
    monkeypatch.setattr(record_reader, "find_revision", find_revision)
    assert not any(database.get(b"d" + key[:0:-1]) for key in records)
    assert find_revision.call_count < 0.15 * len(records)


def test_scan_reads_no_block_that_was_prefetched(database, monkeypatch, key_locations):
    records = write_random_keys(database, 300)
    keys = sorted(records)
    database.request_prefetch(keys[100], 200, 1 << 20)
    assert database.run_idle_step()
    assert not database.run_idle_step()
    records[keys[150]] = b"overwritten"
    write_records(database, 2, {keys[150]: b"overwritten"})
    read_block = Mock(wraps=record_reader.read_block)
    monkeypatch.setattr(record_reader, "read_block", read_block)
    assert list(database.scan(b"", keys[100])) == sorted(records.items())[100:]
    assert read_block.call_count == 1


def test_prefetch_ends_at_its_size_limit(database, monkeypatch):
    write_records(
        database, 1, {bytes([index]): Random(index).randbytes(5000) for index in range(9)}
    )
    read_block = Mock(wraps=record_reader.read_block)
    monkeypatch.setattr(record_reader, "read_block", read_block)
    database.request_prefetch(b"", 100, 12_000)
    assert database.run_idle_step()
    assert read_block.call_count == 3


def test_full_bucket_of_digests_is_not_paged(database, tmp_path, monkeypatch):
    random = Random(0)
    keys = [b"d\0" + random.randbytes(31) for _ in range(pending_keys.MAX_BUCKET_KEY_COUNT + 2)]
    write_records(database, 1, dict.fromkeys(keys[1:], b"value"))
    assert not read_paged_keys(tmp_path / "data")
    monkeypatch.setattr(record_reader, "find_revision", Mock(side_effect=AssertionError))
    assert database.get(keys[0]) is None


def test_consecutive_gets_share_their_block_and_page(database, monkeypatch):
    records = create_ascending_records(0, 4 * key_pages.PAGE_KEY_COUNT)
    write_records(database, 1, records)
    read_block, read_page = Mock(wraps=record_reader.read_block), Mock(wraps=key_pages.read_page)
    monkeypatch.setattr(record_reader, "read_block", read_block)
    monkeypatch.setattr(key_pages, "read_page", read_page)
    assert {key: database.get(key) for key in records} == records
    assert read_page.call_count == 4
    assert read_block.call_count < len(records) / 10
    write_records(database, 2, {max(records): b"overwritten"})
    assert database.get(max(records)) == b"overwritten"
