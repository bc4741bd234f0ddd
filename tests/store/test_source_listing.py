import os
import zipfile

import msgspec
import pytest

from stickystats.ingest.load import validate_sources
from stickystats.protocol.source_file import SourceFile
from stickystats.store.options import LoadError
from stickystats.store.source_files import describe_sources
from stickystats.store.source_listing import find_new_file, list_data_files, list_matching_files
from tests.support.loading import create_schema, write_csv, write_parquet

SCHEMA = create_schema('type = "boolean"')


def write_part(directory, name, key=0):
    (directory / name).parent.mkdir(parents=True, exist_ok=True)
    return write_parquet(directory, {"id": [key], "x": [True]}, name)


def test_parquet_files_are_recognised_by_content(tmp_path):
    names = ["a.parquet", "000001_0", "b.parquet.gzip", "_year=2024/c.parquet"]
    for key, name in enumerate([*names, "a.parquet.bak", "_metadata", "_temporary/d.parquet"]):
        write_part(tmp_path, name, key)
    write_csv(tmp_path, "Notes", "README")
    assert validate_sources(SCHEMA, [tmp_path]).row_count == len(names)


def test_file_without_a_suffix_is_new_unless_an_earlier_version_bound_the_directory(tmp_path):
    known_paths = {write_part(tmp_path, "a.parquet")}
    record = describe_sources([tmp_path])[-1]
    fields = {"path": str(tmp_path), "size_bytes": 0, "digest": b"", "is_directory": True}
    earlier_record = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=SourceFile)
    assert not find_new_file(record, known_paths)
    write_part(tmp_path, "000001_0")
    assert find_new_file(record, known_paths)
    assert not find_new_file(earlier_record, known_paths)
    write_part(tmp_path, "b.parquet")
    assert find_new_file(earlier_record, known_paths)


@pytest.mark.parametrize(
    ("marker", "table_format"),
    [
        ("_delta_log/00000000000000000000.json", "Delta"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/v1.metadata.json", "Iceberg"),
    ],
)
def test_table_format_with_deleted_rows_is_refused_through_any_path(tmp_path, marker, table_format):
    path = write_part(tmp_path, "table/data/a.parquet")
    (tmp_path / "table" / marker).parent.mkdir()
    (tmp_path / "table" / marker).touch()
    for source in (tmp_path, tmp_path / "table", path.parent, path):
        with pytest.raises(LoadError, match=f"{table_format} format.*deleted rows"):
            validate_sources(SCHEMA, [source])


def test_cycles_and_aliases_of_directories_add_no_file(tmp_path):
    write_part(tmp_path, "outside.parquet")
    path = write_part(tmp_path, "export/data/a.parquet")
    root = tmp_path / "export"
    record = describe_sources([root])[-1]
    for name, target in {"a": ".", "b": ".", "c": "..", "alias": "data"}.items():
        (root / name).symlink_to(target)
    assert list_data_files([root]) == list_matching_files(f"{root}/**/*.parquet") == [path]
    assert not find_new_file(record, {path})


@pytest.mark.parametrize(
    ("first_name", "name"),
    [
        *(("part-1", it) for it in ("part-2.txt", "part-2", "part-2.xlsx", "other.csv.bz2")),
        ("export.1", "export.2.csv.zip"),
        ("export_2026.11", "export_2026.12.txt"),
        ("north", "south.txt"),
        ("north", "south.csv.tmp"),
        ("export", "export.csv.1"),
    ],
)
def test_part_in_another_format_is_refused_and_is_drift(tmp_path, first_name, name):
    for suffix in (".csv", ".xlsx", ".csv.md5", ".csv.bak"):
        write_csv(tmp_path, "id,x\n1,true\n", first_name + suffix)
    known_paths = {tmp_path / f"{first_name}.csv"}
    write_csv(tmp_path, "Exported on 2026-01-31, by the registry.\n", "notes.txt")
    with zipfile.ZipFile(tmp_path / "download.zip", "w") as archive:
        archive.write(*known_paths, f"{first_name}.csv")
    report = validate_sources(SCHEMA, [tmp_path])
    record = report.source_files[-1]
    assert report.row_count == 1
    assert not find_new_file(record, known_paths)
    write_csv(tmp_path, "id,x\n2,true\n", name)
    with pytest.raises(LoadError, match=f"{name} may be a part of the export"):
        validate_sources(SCHEMA, [tmp_path])
    assert find_new_file(record, known_paths)
    # Version 0.5.0 may have skipped the file when it bound the directory.
    assert not find_new_file(msgspec.structs.replace(record, listing="content"), known_paths)


def test_unreadable_entry_hides_no_new_file(tmp_path):
    known_paths = {write_part(tmp_path, "b.parquet")}
    record = describe_sources([tmp_path])[-1]
    (tmp_path / "a").symlink_to("x" * 300)
    with pytest.raises(OSError, match="too long"):
        find_new_file(record, known_paths)
    write_part(tmp_path, "c.parquet")
    assert find_new_file(record, known_paths)


@pytest.mark.parametrize(
    ("marker", "content"),
    [("_started_1", ""), ("_committed_3", '{"added":[],"removed":["part-0-tid-1-c0.parquet"]}')],
)
def test_part_of_a_failed_or_overwritten_write_is_refused(tmp_path, marker, content):
    write_part(tmp_path, "part-0-tid-2-c0.parquet")
    markers = {"_started_2": "", "_committed_2": '{"added":[],"removed":[]}', marker: content}
    for name, text in markers.items():
        (tmp_path / name).write_text(text)
    assert validate_sources(SCHEMA, [tmp_path]).row_count == 1
    write_part(tmp_path, "part-0-tid-1-c0.parquet", 1)
    with pytest.raises(LoadError, match=r"tid-1-c0\.parquet is from an uncommitted"):
        validate_sources(SCHEMA, [tmp_path])


def test_file_name_that_is_not_utf8_is_named(tmp_path):
    write_csv(tmp_path, "id,x\n1,true\n", os.fsdecode(b"r\xe9sum\xe9.csv"))
    with pytest.raises(LoadError, match=r"r.xe9sum.xe9\.csv is not UTF-8; rename"):
        validate_sources(SCHEMA, [tmp_path])


def test_named_pipe_in_a_directory_is_never_opened(tmp_path):
    path = write_part(tmp_path, "a.parquet")
    os.mkfifo(tmp_path / "pipe")
    assert list_data_files([tmp_path]) == [path]
    os.mkfifo(tmp_path / "b.csv")
    with pytest.raises(LoadError, match="not a regular file"):
        list_data_files([tmp_path])


@pytest.mark.parametrize("listing", ["content", "complete"])
def test_files_of_a_site_are_never_opened(tmp_path, monkeypatch, listing):
    path = write_part(tmp_path, "a.parquet")
    names = ["group.toml", "site.keys", "r1/node.lock", "r1/data/log/1", "../disk/records.sqlite"]
    for name in names:
        (tmp_path / "site" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "site" / name).write_bytes(b"\0")
    monkeypatch.setattr(type(path), "open", lambda it, *_, **__: pytest.fail(f"opened {it}"))
    assert list_data_files([tmp_path]) == [path]
    assert not find_new_file(SourceFile(str(tmp_path), 0, b"", True, listing), {path})


@pytest.mark.parametrize(
    "name",
    [
        "~$export.xlsx",
        "export_manifest.json",
        "export.csv-metadata.json",
        "export.schema.json",
        "export_log.txt",
        "README_export.txt",
        "codebook.odt",
    ],
)
def test_lock_file_or_description_of_an_export_is_skipped_and_is_no_drift(tmp_path, name):
    path = write_csv(tmp_path, "id,x\n1,true\n", "export.csv")
    record = describe_sources([tmp_path])[-1]
    (tmp_path / name).write_bytes(b"\0")
    assert list_data_files([tmp_path]) == [path]
    assert not find_new_file(record, {path})
