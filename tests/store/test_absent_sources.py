"""A deleted source is no drift, and an unmounted source is an incomplete check."""

import pytest

from stickystats.protocol.source_file import SourceState
from stickystats.site.commit.source_holders import merge_report
from stickystats.store import source_files
from stickystats.store.source_files import SourceMonitor, describe_sources
from tests.support.loading import write_csv


@pytest.mark.parametrize("skipped_name", ["export.xlsx", "export_manifest.json"])
def test_deleting_a_source_beside_a_skipped_file_is_no_drift(tmp_path, skipped_name):
    source_path = write_csv(tmp_path, "id,x\n1,true\n", "export.csv")
    (tmp_path / skipped_name).write_text('{"file": "export.csv", "rows": 1}')
    monitor = SourceMonitor(describe_sources([tmp_path]))
    source_path.unlink()
    assert SourceState.CHANGED not in monitor.read_report().states


@pytest.mark.parametrize(
    "mount_count",
    [
        1,
        pytest.param(
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="mount points are compared as sets"
            ),
        ),
    ],
)
def test_unmounting_the_top_file_system_is_an_incomplete_check(tmp_path, monkeypatch, mount_count):
    mount_table = ["/", *[str(tmp_path.resolve())] * mount_count]
    monkeypatch.setattr(source_files, "read_mount_table", lambda: tuple(mount_table))
    source_path = write_csv(tmp_path, "id,x\n1,true\n")
    sources = describe_sources([source_path])
    monitor = SourceMonitor(sources)
    report, _ = merge_report(None, monitor.read_report(), sources)
    mount_table.pop()
    source_path.unlink()
    _, error = merge_report(report, monitor.read_report(), sources)
    assert "unmounted" in error
