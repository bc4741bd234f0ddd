"""A store from before 0.6.0 detects a filter that would miss its ICD codes without a point."""

import pytest

from stickystats.store.options import LoadOptions
from stickystats.store.scan.snapshot import open_store
from tests.support.loading import create_schema, create_statistics, write_parquet
from tests.support.stores import build_store

SCHEMA = create_schema('type = "codes", pattern = ".+"')


def misses_codes(directory, fields, arguments, is_current=False):
    source = write_parquet(directory, {"id": range(len(fields)), "x": fields})
    build_store(SCHEMA, [source], directory / "store", LoadOptions(limits_row_codes=is_current))
    histogram = {"kind": "histogram", "by": [{"cases": [f"NOT has_code(x, {arguments})"]}]}
    return open_store(directory / "store").misses_undotted_codes(
        create_statistics(SCHEMA, histogram)
    )


@pytest.mark.parametrize(
    ("fields", "arguments", "expected"),
    [
        (["E119|I10"], "'E11.9'", True),
        (["E119|I10"], "'N18.4*'", True),
        (["E119", "N184", "E11.9"], "'E11.9'", True),
        (["25000"], "'250.00'", True),
        (["4701"], "'47.0*'", True),
        (["E119"], "'E11.9', 'E119', 'N18.*', 'N18*', 'I10'", False),
        (["E11.9", "N18.4", "E119|J449|K219"], "'E11.9'", False),
        (["E11.9|99213", "99214", "N02A", "N02B"], "'E11.9'", False),
        (["I10"], "'E11.9'", False),
    ],
)
def test_most_rows_of_the_filters_system_decide(tmp_path, fields, arguments, expected):
    assert misses_codes(tmp_path, fields, arguments) == expected


def test_one_patient_does_not_decide_in_a_column_without_icd_codes(tmp_path):
    codes = "|".join(f"E{number}" for number in range(100, 300))
    assert not misses_codes(tmp_path, [codes] + ["A10BA02"] * 10_000, "'E11.9'")


def test_store_of_a_later_version_is_not_checked(tmp_path):
    assert not misses_codes(tmp_path, ["E1165"], "'E11.65'", is_current=True)
