"""A store from before 0.6.0 detects a filter that would miss its ICD codes without a point."""

import numpy as np
import pytest

from stickystats.query.request import ReleaseRequest, canonicalize_request
from stickystats.store.options import LoadOptions
from stickystats.store.scan.snapshot import open_store
from stickystats.store.scan.undotted_codes import sample_threshold
from tests.support.loading import create_schema, create_statistics, write_parquet
from tests.support.stores import build_store

SCHEMA = create_schema('type = "codes", pattern = ".+"')


def count_refusals(directory, fields, arguments, is_current=False, key_count=1):
    directory.mkdir(exist_ok=True)
    source = write_parquet(directory, {"id": range(len(fields)), "x": fields})
    build_store(SCHEMA, [source], directory / "store", LoadOptions(limits_row_codes=is_current))
    histogram = {"kind": "histogram", "by": [{"cases": [f"NOT has_code(x, {arguments})"]}]}
    store, statistics = open_store(directory / "store"), create_statistics(SCHEMA, histogram)
    return sum(
        store.misses_undotted_codes(statistics, index.to_bytes(32)) for index in range(key_count)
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
    assert count_refusals(tmp_path, fields * 300, arguments) == expected


@pytest.mark.parametrize(("row_count", "max_difference"), [(0, 0.01), (50, 0.12)])
def test_one_patient_barely_changes_the_refusal_probability(tmp_path, row_count, max_difference):
    fields = ["I10"] * 100 + ["E119"] * row_count
    patient_codes = "|".join(f"E{number}" for number in range(100, 300))
    absent_count, present_count = (
        count_refusals(tmp_path / str(len(rows)), rows, "'E11.9'", key_count=2000)
        for rows in (fields, [*fields, patient_codes])
    )
    assert abs(present_count - absent_count) / 2000 < max_difference


def test_threshold_is_repeatable_and_has_a_noise_scale_of_10_rows():
    thresholds, repeated_thresholds = (
        [sample_threshold(index.to_bytes(32), bytes(32), "x", "icd10") for index in range(2000)]
        for _ in range(2)
    )
    assert thresholds == repeated_thresholds
    assert np.abs(np.array(thresholds) - 50).mean() == pytest.approx(10, abs=1)


def test_store_of_a_later_version_is_not_checked(tmp_path):
    assert not count_refusals(tmp_path, ["E1165"] * 300, "'E11.65'", is_current=True)


@pytest.mark.parametrize(
    ("code_set", "expected"),
    [
        ({"codes": ["E11.9"]}, True),
        ({"codes": ["E11*"], "exclude": {"codes": ["E11.9"]}}, True),
        ({"codes": ["E11*"]}, False),
    ],
)
def test_codes_in_a_defined_value_are_checked(tmp_path, code_set, expected):
    count_refusals(tmp_path, ["E119"] * 300, "'I10'")
    request = ReleaseRequest(
        dataset=SCHEMA.dataset,
        code_sets={"listed": code_set},
        define={"flag": "has_code(x, listed)"},
        statistics=[{"kind": "histogram", "by": [{"column": "flag"}], "rho": "1"}],
    )
    statistics = canonicalize_request(request, SCHEMA)
    assert open_store(tmp_path / "store").misses_undotted_codes(statistics, bytes(32)) == expected
