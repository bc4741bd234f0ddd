import os

from stickystats.store.source_files import SourceMonitor, describe_sources
from tests.support.loading import write_csv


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
