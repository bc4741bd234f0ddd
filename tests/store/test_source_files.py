import cProfile
import mmap
import os
import shutil
import tempfile
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from stickystats.protocol.source_file import SourceState
from stickystats.store.source_files import SourceMonitor, describe_sources
from stickystats.store.source_listing import list_matching_files
from stickystats.store.timestamps import has_reliable_timestamps
from tests.support.loading import write_csv
from tests.support.network import wait_until


def test_change_with_equal_size_and_mtime_is_drift_until_restored(tmp_path):
    path = write_csv(tmp_path, "a,b\n")
    status = path.stat()
    monitor = SourceMonitor(describe_sources([path]))
    for text, expected in [("a,b\n", False), ("a,c\n", True), ("a,b\n", False), ("a\n", True)]:
        path.write_text(text)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        assert monitor.check() is expected


def test_deleted_file_is_undetermined_and_does_not_hide_a_change(tmp_path):
    paths = [write_csv(tmp_path, "a\n", name) for name in ("1.csv", "2.csv")]
    monitor = SourceMonitor(describe_sources(paths))
    paths[0].unlink()
    assert monitor.check() is None
    paths[1].write_text("b\n")
    assert monitor.check() is True


def test_new_data_file_in_a_source_directory_is_drift(tmp_path):
    write_csv(tmp_path, "a\n")
    monitor = SourceMonitor(describe_sources([tmp_path]))
    for name in ("notes.txt", ".hidden.csv", "_temporary.csv"):
        write_csv(tmp_path, "a\n", name)
    assert monitor.check() is False
    write_csv(tmp_path, "a\n", "more.csv")
    assert monitor.check() is True


def write_twice_through_mapping(directory):
    """Return a monitor that verified the file between two writes to one page."""
    path = write_csv(directory, "a,b\n")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = ord("x")
        monitor = SourceMonitor(describe_sources([path]))
        (file_monitor,) = monitor._monitors.values()
        wait_until(lambda: monitor.check() is False and file_monitor.get_verified_signature())
        mapping[2] = ord("y")
    return monitor


def test_second_write_to_a_mapped_page_is_drift_at_once(tmp_path):
    assert write_twice_through_mapping(tmp_path).check() is True


def test_write_that_changes_no_timestamp_is_drift_at_once():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        monitor = write_twice_through_mapping(Path(directory))
        assert monitor.check() is True
        assert list(monitor.read_report(is_strict=False).states) == [SourceState.CHANGED]


def test_write_that_changes_no_timestamp_is_found_by_the_audit():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        monitor = write_twice_through_mapping(Path(directory))
        wait_until(lambda: monitor.audit_files() == {})
        assert list(monitor.read_report(is_strict=False).states) == [SourceState.CHANGED]


def test_saved_signature_spares_the_hash_only_of_the_same_file_and_digest(tmp_path):
    path, on_hash = write_csv(tmp_path, "a,b\n"), Mock()
    sources = describe_sources([path])
    monitor = SourceMonitor(sources)
    verified_files = wait_until(lambda: monitor.check() is False and monitor.audit_files())
    with path.open("rb") as file:
        is_strict = has_reliable_timestamps(file.fileno())  # Otherwise a strict check must hash.
    assert SourceMonitor(sources, verified_files, on_hash).read_report(is_strict).has_all_sources()
    on_hash.assert_not_called()
    assert SourceMonitor([replace(sources[0], digest=bytes(32))], verified_files).check() is True
    path.write_text("a,c\n")
    assert SourceMonitor(sources, verified_files).check() is True


def test_deleted_directory_has_no_new_file(tmp_path):
    path = write_csv(tmp_path, "a\n")
    monitor = SourceMonitor(describe_sources([tmp_path]))
    path.unlink()
    tmp_path.rmdir()
    assert list(monitor.read_report().states) == [SourceState.ABSENT, SourceState.NO_NEW_FILE]


@pytest.mark.parametrize("name", ["new.csv", "empty/new.csv", "unfinished"])
def test_cached_listing_hides_no_new_data_file(tmp_path, monkeypatch, name):
    monkeypatch.setattr(os, "major", lambda device: 8)
    write_csv(tmp_path, "a\n")
    (tmp_path / "empty").mkdir()
    (tmp_path / "unfinished").touch()
    monitor = SourceMonitor(describe_sources([tmp_path]))
    (directory,) = monitor._directories.values()
    wait_until(lambda: monitor.check() is False and directory._signatures)
    (tmp_path / name).write_bytes(b"PAR1")
    assert monitor.check() is True


def deny_access(monkeypatch, denied_path):
    """File modes do not stop root."""

    def patch_function(owner, name):
        function = getattr(owner, name)

        def call_function(path, *arguments, **options):
            if str(path) == str(denied_path):
                raise PermissionError(13, "Permission denied", str(path))
            return function(path, *arguments, **options)

        monkeypatch.setattr(owner, name, call_function)

    for owner, name in ((os, "listdir"), (Path, "iterdir"), (Path, "open")):
        patch_function(owner, name)


@pytest.mark.parametrize("pattern", [None, "*/*.csv", "**/*.csv"])
def test_unreadable_directory_is_a_failed_check_and_hides_no_new_file(
    tmp_path, monkeypatch, pattern
):
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
    path = write_csv(tmp_path / "b", "a\n")
    arguments = ([path], [f"{tmp_path}/{pattern}"]) if pattern else ([tmp_path],)
    monitor = SourceMonitor(describe_sources(*arguments))
    deny_access(monkeypatch, tmp_path / "a")
    report = monitor.read_report()
    assert list(report.states) == [SourceState.UNCHANGED, SourceState.UNREADABLE]
    assert report.error == f"cannot read {tmp_path / 'a'}: Permission denied"
    write_csv(tmp_path / "b", "a\n", "part-2.csv")
    assert monitor.check() is True


def test_unreadable_file_differs_from_a_deleted_one(tmp_path, monkeypatch):
    paths = [write_csv(tmp_path, "a\n", name) for name in ("1.csv", "2.csv")]
    monitor = SourceMonitor(describe_sources(paths))
    paths[0].unlink()
    deny_access(monkeypatch, paths[1])
    assert list(monitor.read_report().states) == [SourceState.ABSENT, SourceState.UNREADABLE]


@pytest.mark.parametrize("name", ["node.lock", "records.sqlite", "records.sqlite-shm"])
def test_check_opens_no_file_that_a_replica_locks(tmp_path, monkeypatch, name):
    write_csv(tmp_path, "a\n")
    sources = [replace(source, listing="content") for source in describe_sources([tmp_path])]
    deny_access(monkeypatch, write_csv(tmp_path, "locked", name))
    assert SourceMonitor(sources).check() is False


def test_hash_for_unreliable_timestamps_reports_progress():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        sources = describe_sources([write_csv(Path(directory), "a\n")])
        monitor = SourceMonitor(sources, on_hash=(on_hash := Mock()))
        wait_until(lambda: monitor.check() is False and monitor.audit_files())
        on_hash.reset_mock()
        assert monitor.check() is False
        on_hash.assert_called()


@pytest.mark.parametrize(
    ("source", "patterns"),
    [("../export", []), ("../export/1.csv", ["../export/*.csv"])],
)
def test_source_does_not_depend_on_the_working_directory(tmp_path, source, patterns):
    (working_directory := tmp_path / "job").mkdir()
    (export_directory := tmp_path / "export").mkdir()
    write_csv(export_directory, "a\n", "1.csv")
    patterns = [f"{working_directory}/{pattern}" for pattern in patterns]
    monitor = SourceMonitor(describe_sources([working_directory / source], patterns))
    working_directory.rmdir()
    assert monitor.check() is False
    for name in ("1.csv", "2.csv"):
        write_csv(export_directory, "b\n", name)
    assert list(monitor.read_report().states) == 2 * [SourceState.CHANGED]


@pytest.mark.parametrize("pattern", ["link/../*.csv", "export/j*/../*.csv"])
def test_parent_reference_after_a_link_or_a_wildcard_is_no_drift(tmp_path, pattern):
    (tmp_path / "export/job").mkdir(parents=True)
    (tmp_path / "link").symlink_to("export/job")
    write_csv(tmp_path / "export", "a\n")
    pattern = f"{tmp_path}/{pattern}"
    (path,) = list_matching_files(pattern)
    assert SourceMonitor(describe_sources([path], [pattern])).check() is False


@pytest.mark.parametrize("target", ["parts", "export/parts"])
def test_deleted_target_of_a_linked_subdirectory_is_no_change(tmp_path, target):
    (tmp_path / "export").mkdir()
    (tmp_path / target).mkdir()
    path = write_csv(tmp_path / target, "a\n")
    (tmp_path / "export/latest").symlink_to(path.parent)
    monitor = SourceMonitor(describe_sources([tmp_path / "export"]))
    path.unlink()
    path.parent.rmdir()
    assert list(monitor.read_report().states) == [SourceState.ABSENT, SourceState.NO_NEW_FILE]
    (tmp_path / "export/new").symlink_to(tmp_path / "unmounted")
    assert list(monitor.read_report().states) == [SourceState.ABSENT, SourceState.UNREADABLE]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_work_of_a_check_is_linear_in_the_directory_count(tmp_path, is_deleted):
    def count_calls(directory_count):
        root = tmp_path / str(directory_count)
        for name in map(str, range(directory_count)):
            for parent in ("export", "parts"):
                (root / parent / name).mkdir(parents=True)
            (root / "parts" / name / "rows.csv").write_text("a\n")
            (root / "export" / name / "link").symlink_to(root / "parts" / name)
        monitor = SourceMonitor(describe_sources((root / "export").iterdir()))
        if is_deleted:
            shutil.rmtree(root / "parts")
        with cProfile.Profile() as profile:
            assert not monitor.read_report().error
        return sum(entry.callcount for entry in profile.getstats())

    assert count_calls(100) < 15 * count_calls(10)
