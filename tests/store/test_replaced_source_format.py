"""Other rows in another format replace a deleted source."""

import pytest

from stickystats.protocol.source_file import SourceState
from stickystats.store.source_files import SourceMonitor, describe_sources
from tests.support.loading import write_csv


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the XML is classified as a note")
def test_xml_export_with_the_stem_of_a_deleted_file_is_drift(tmp_path):
    monitor = SourceMonitor(describe_sources([write_csv(tmp_path, "id,x\n1,true", "a.csv").parent]))
    (tmp_path / "a.csv").unlink()
    rows = "".join(f"<row>\n<id>{key}</id>\n<x>true</x>\n</row>\n" for key in range(1000))
    (tmp_path / "a.xml").write_text(f"<data>\n{rows}</data>\n")
    assert SourceState.CHANGED in monitor.read_report().states
