"""An unmounted source is an incomplete check, and a deleted one is no change."""

import shutil

import pytest

from stickystats.protocol.source_file import SourceState
from stickystats.site.commit.sources.source_holders import merge_report
from stickystats.store.source_files import SourceMonitor, describe_sources
from tests.support.loading import write_csv
from tests.support.mounts import format_mount, replace_mount_table


@pytest.fixture
def volume(tmp_path, monkeypatch):
    """A directory that the mount table lists while it exists. Like a bind mount, on one device."""
    directory = tmp_path.resolve() / "export volume"
    (directory / "parts").mkdir(parents=True)
    write_csv(directory / "parts", "a\n", "1.csv")
    replace_mount_table(monkeypatch, lambda: [format_mount(2, 1, directory)] * directory.exists())
    return directory


def generate_merged_reports(path):
    sources, report = describe_sources([path]), None
    monitor = SourceMonitor(sources)
    while True:
        report, error = merge_report(report, monitor.read_report(), sources)
        yield SourceState.CHANGED in report.states, error


@pytest.mark.parametrize("target", ["parts", "parts/1.csv"])
@pytest.mark.parametrize("link_count", [0, 1, 2])
def test_unmount_is_an_incomplete_check(tmp_path, volume, target, link_count):
    path = volume / target
    for index in range(link_count):
        (link := tmp_path / f"link-{index}.csv").symlink_to(path)
        path = link
    reports = generate_merged_reports(path)
    assert next(reports) == (False, "")
    shutil.rmtree(volume)
    for _ in range(2):
        assert next(reports) == (False, f"the file system at {volume} was mounted or unmounted")


def test_unmount_is_detected_after_a_link_was_retargeted(tmp_path, volume):
    (link := tmp_path / "link.csv").symlink_to(write_csv(tmp_path, "a\n"))
    reports = generate_merged_reports(link)
    assert next(reports) == (False, "")
    link.unlink()
    link.symlink_to(volume / "parts/1.csv")
    assert next(reports) == (False, "")
    shutil.rmtree(volume)
    assert "unmounted" in next(reports)[1]


def test_unmount_after_a_deletion_is_an_incomplete_check(volume):
    reports = generate_merged_reports(volume)
    assert next(reports) == (False, "")
    (volume / "parts/1.csv").unlink()
    assert next(reports) == (False, "")
    shutil.rmtree(volume)
    assert "unmounted" in next(reports)[1]


def test_deleted_link_to_a_mounted_volume_is_no_change(tmp_path, volume):
    (link := tmp_path / "link").symlink_to(volume)
    reports = generate_merged_reports(link)
    assert next(reports) == (False, "")
    link.unlink()
    assert next(reports) == (False, "")


def test_unmount_does_not_end_the_drift_of_a_new_file(volume):
    reports = generate_merged_reports(volume)
    assert next(reports) == (False, "")
    (volume / "parts/1.csv").rename(volume / "parts/2.csv")
    assert next(reports) == (True, "")
    shutil.rmtree(volume)
    assert [next(reports)[0] for _ in range(2)] == [True, True]
    volume.mkdir()
    assert next(reports) == (False, "")


@pytest.mark.parametrize("is_recursive", [False, True])
def test_binding_a_parent_onto_itself_matters_only_if_it_hides_the_volume(
    volume, monkeypatch, is_recursive
):
    reports = generate_merged_reports(volume)
    assert next(reports) == (False, "")
    (volume / "parts/1.csv").unlink()
    assert next(reports) == (False, "")
    lines = [format_mount(2, 1, volume), format_mount(3, 1, volume.parent, root=volume.parent)]
    replace_mount_table(monkeypatch, lambda: lines + [format_mount(4, 3, volume)] * is_recursive)
    assert (next(reports) == (False, "")) == is_recursive
