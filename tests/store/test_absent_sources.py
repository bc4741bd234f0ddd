"""A deleted source is no drift, and an unmounted source is an incomplete check."""

import shutil
import zipfile

import pytest

from stickystats.protocol.source_file import SourceState
from stickystats.site.commit.sources.source_holders import merge_report
from stickystats.store.source_files import SourceMonitor, describe_sources
from tests.support.loading import write_csv
from tests.support.mounts import format_mount, replace_mount_table


@pytest.mark.parametrize("skipped_name", ["export.xlsx", "export_manifest.json"])
def test_deleting_a_source_beside_a_skipped_file_is_no_drift(tmp_path, skipped_name):
    source_path = write_csv(tmp_path, "id,x\n1,true\n", "export.csv")
    (tmp_path / skipped_name).write_text('{"file": "export.csv", "rows": 1}')
    monitor = SourceMonitor(describe_sources([tmp_path]))
    source_path.unlink()
    assert SourceState.CHANGED not in monitor.read_report().states


@pytest.mark.parametrize(
    ("name", "content", "is_drift"),
    [
        ("table/_SUCCESS", "", False),
        ("table/README.md", "# Export", False),
        ("table/notes.txt", "Exported by the registry.", False),
        ("__MACOSX/table/._part-0.csv", "\0", False),
        ("table/part-1.csv", "id\n2\n", True),
        ("table/other.csv", "id\n2\n", True),
        ("table/other.dat", "2,true\n", True),
    ],
)
def test_archive_without_its_extracted_files(tmp_path, name, content, is_drift):
    with zipfile.ZipFile(path := tmp_path / "delivery.zip", "w") as archive:
        archive.writestr("table/part-0.csv", "id,x\n1,true\n")
        archive.extractall(tmp_path)
    monitor = SourceMonitor(describe_sources([tmp_path]))
    with zipfile.ZipFile(path, "a") as archive:
        archive.writestr(name, content)
    shutil.rmtree(tmp_path / "table")
    assert (SourceState.CHANGED in monitor.read_report().states) == is_drift


@pytest.mark.parametrize("row", ["1,true", "2,true", "10,true"])
def test_archive_with_other_rows_under_a_deleted_name_is_drift(tmp_path, row):
    monitor = SourceMonitor(describe_sources([write_csv(tmp_path, "id,x\n1,true", "a.csv").parent]))
    (tmp_path / "a.csv").unlink()
    (tmp_path / "README.txt").write_text("Edited since the extraction.")
    with zipfile.ZipFile(tmp_path / "delivery.zip", "w") as archive:
        archive.writestr("a.csv", f"id,x\n{row}")
        archive.writestr("README.txt", "Export")
    assert (SourceState.CHANGED in monitor.read_report().states) == (row != "1,true")


@pytest.mark.parametrize("has_older_archive", [False, True])
@pytest.mark.parametrize("row", ["1,true", "2,true", "10,true"])
def test_new_archive_with_the_stem_of_a_deleted_file_is_drift(tmp_path, row, has_older_archive):
    def write_archive(row):
        with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
            archive.writestr("a.csv", f"id,x\n{row}")

    if has_older_archive:
        write_archive("3,true")
    monitor = SourceMonitor(describe_sources([write_csv(tmp_path, "id,x\n1,true", "a.csv").parent]))
    (tmp_path / "a.csv").unlink()
    write_archive(row)
    assert (SourceState.CHANGED in monitor.read_report().states) == (row != "1,true")


@pytest.mark.parametrize(("text", "is_drift"), [("Deleted today.", False), ("id,x\n2,true", True)])
def test_text_with_the_stem_of_a_deleted_file_is_drift_unless_a_note(tmp_path, text, is_drift):
    monitor = SourceMonitor(describe_sources([write_csv(tmp_path, "id,x\n1,true", "a.csv").parent]))
    (tmp_path / "a.csv").unlink()
    (tmp_path / "a.txt").write_text(text)
    assert (SourceState.CHANGED in monitor.read_report().states) == is_drift


def test_file_in_place_of_a_published_directory_is_drift(tmp_path):
    (path := tmp_path / "export.csv").mkdir()
    monitor = SourceMonitor(describe_sources([write_csv(path, "id,x\n1,true", "a.csv").parent]))
    shutil.rmtree(path)
    assert set(monitor.read_report().states) == {SourceState.ABSENT, SourceState.NO_NEW_FILE}
    path.write_text("id,x\n2,true")
    assert monitor.check()


def test_deleting_a_source_beside_an_older_archive_is_no_drift(tmp_path):
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        archive.writestr("a.csv", "id,x\n10,true")
    monitor = SourceMonitor(describe_sources([write_csv(tmp_path, "id,x\n1,true", "a.csv").parent]))
    (tmp_path / "a.csv").unlink()
    assert SourceState.CHANGED not in monitor.read_report().states


@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("row", ["1,true", "10,true"])
def test_unreadable_member_is_compared_by_size(tmp_path, row, is_encrypted):
    monitor = SourceMonitor(describe_sources([write_csv(tmp_path, "id,x\n1,true", "a.csv").parent]))
    with zipfile.ZipFile(tmp_path / "delivery.zip", "w") as archive:
        archive.writestr("a.csv", f"id,x\n{row}")
        if is_encrypted:
            archive.getinfo("a.csv").flag_bits |= 1
        else:
            archive.getinfo("a.csv").compress_type = 9  # Deflate64.
    (tmp_path / "a.csv").unlink()
    assert (SourceState.CHANGED in monitor.read_report().states) == (row != "1,true")


@pytest.mark.parametrize(
    ("old_volumes", "volumes", "expected"),
    [
        ("a", "", "was mounted or unmounted"),
        ("aa", "a", "was mounted or unmounted"),
        ("a", "aa", "was mounted or unmounted"),
        ("a", "b", "another file system was mounted"),
        ("ab", "ab", ""),
    ],
)
def test_file_that_disappears_with_a_mount_is_an_incomplete_check(
    tmp_path, monkeypatch, old_volumes, volumes, expected
):
    def stack_volumes(names):
        lines = [
            format_mount(
                index + 2, index + 1, tmp_path.resolve(), f"0:{index}", details=f"tmpfs {name} rw"
            )
            for index, name in enumerate(names)
        ]
        replace_mount_table(monkeypatch, lambda: lines)

    stack_volumes(old_volumes)
    source_path = write_csv(tmp_path, "id,x\n1,true\n")
    sources = describe_sources([source_path])
    monitor = SourceMonitor(sources)
    report, _ = merge_report(None, monitor.read_report(), sources)
    stack_volumes(volumes)
    source_path.unlink()
    for _ in range(2):
        report, error = merge_report(report, monitor.read_report(), sources)
        assert expected in error and bool(error) == bool(expected)


@pytest.mark.parametrize("is_mounted", [False, True])
def test_mount_or_unmount_during_a_check_fails_it(tmp_path, monkeypatch, is_mounted):
    paths = [write_csv(tmp_path, "id,x\n1,true\n"), tmp_path / "unmounted"]
    monitor = SourceMonitor(describe_sources(paths[:1]))

    def toggle_mount():
        paths[0].rename(paths[1])
        paths.reverse()
        return []

    if not is_mounted:
        toggle_mount()
    replace_mount_table(monkeypatch, toggle_mount)
    assert list(monitor.read_report().states) == [SourceState.UNREADABLE]
