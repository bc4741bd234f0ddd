"""Rows in another format appear beside a source, or replace it."""

import pytest

from stickystats.protocol.source_file import SourceState
from stickystats.store.options import LoadError
from stickystats.store.source_files import SourceMonitor, describe_sources
from tests.support.loading import write_csv

XML_ROWS = [
    "<row>\n<id>{}</id>\n<x>true</x>\n</row>\n",
    "<row><id>{}</id><x>true</x></row>",
    '<row id="{}" x="true"/>',
]


def create_xml(row_template, row_count):
    return f"<data>\n{''.join(map(row_template.format, range(row_count)))}</data>\n"


@pytest.fixture
def monitor(tmp_path):
    return SourceMonitor(describe_sources([write_csv(tmp_path, "id,x\n1,true", "a.csv").parent]))


@pytest.mark.parametrize("row_count", [1, 1000])
@pytest.mark.parametrize("row_template", XML_ROWS)
def test_xml_export_with_the_stem_of_a_deleted_file_is_drift(
    monitor, tmp_path, row_template, row_count
):
    (tmp_path / "a.csv").unlink()
    (tmp_path / "a.xml").write_text(create_xml(row_template, row_count))
    assert SourceState.CHANGED in monitor.read_report().states


@pytest.mark.parametrize("row_template", XML_ROWS)
def test_xml_export_with_another_stem_is_drift_and_stops_a_load(monitor, tmp_path, row_template):
    (tmp_path / "north.xml").write_text(create_xml(row_template, 20))
    assert monitor.check()
    with pytest.raises(LoadError, match=r"north\.xml"):
        describe_sources([tmp_path])


def test_xml_without_repeated_elements_is_no_drift(monitor, tmp_path):
    (tmp_path / "job.xml").write_text("<job>\n<owner>Ada</owner>\n<state>done</state>\n</job>\n")
    assert monitor.check() is False
