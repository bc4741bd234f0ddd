"""The order of the files in `damaged/` does not depend on the clock."""

from unittest.mock import patch

import pytest

from stickystats.runtime.records.database import DATABASE_NAME
from stickystats.runtime.reinstatement import _list_candidates, delete_old_copies
from stickystats.runtime.segment_files import set_aside_file

SEGMENT_NAME = "000000000001.log"


@pytest.fixture(params=[[500, 600, 700, 400], [700, 800, 900, 1000]], ids=["step", "digit_count"])
def data_directory(tmp_path, request):
    """Has four generations in `damaged/`. Each file holds the index of its generation."""
    for index, time_ns in enumerate(request.param):
        for offset_ns, name in enumerate([SEGMENT_NAME, DATABASE_NAME]):
            (tmp_path / name).write_text(str(index))
            with patch("time.time_ns", return_value=time_ns + offset_ns):
                set_aside_file(tmp_path / name, tmp_path / "damaged")
    return tmp_path


def test_oldest_generation_is_deleted(data_directory):
    delete_old_copies(data_directory)
    assert sorted(path.read_text() for path in data_directory.glob("damaged/*")) == list("112233")


def test_newest_generation_is_the_candidate_for_reinstatement(data_directory):
    (data_directory / "log").mkdir()
    (emptied_path := data_directory / "log" / SEGMENT_NAME).touch()
    with patch("stickystats.runtime.reinstatement._is_emptied", lambda it, _: it == emptied_path):
        candidates = _list_candidates(data_directory)
    assert [path.read_text() for path in candidates.values()] == ["3", "3"]
