"""NHANES survey data, split over four sites and published from CSV under its own schema."""

import csv
from decimal import ROUND_HALF_EVEN, Decimal
from pathlib import Path
from statistics import fmean

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.network import run_command, start_network
from tests.support.oracle import Oracle, check_document

NHANES_PATH = Path(__file__).parents[3] / "shared" / "data" / "NHANES.csv"
pytestmark = pytest.mark.skipif(not NHANES_PATH.exists(), reason=f"{NHANES_PATH} is absent")

PERSON_COUNT = 6779
SCHEMA_TEXT = """
dataset = "nhanes"
key = "ID"

[columns]
Gender = { type = "category", values = ["female", "male"] }
Age = { type = "integer", min = 0, max = 80 }
Race1 = { type = "category", values = ["Black", "Hispanic", "Mexican", "White", "Other"] }
BMI = { type = "decimal", scale = 1, min = 10.0, max = 90.0, nullable = true }
TotChol = { type = "decimal", scale = 2, min = 1.0, max = 15.0, nullable = true }
BPSysAve = { type = "integer", min = 60, max = 240, nullable = true }
Diabetes = { type = "boolean", nullable = true }

[columns.AgeDecade]
type = "category"
values = ["0-9", "10-19", "20-29", "30-39", "40-49", "50-59", "60-69", "70+"]
nullable = true
"""
# The oracle's input is parsed here, independently of the product's CSV loader.
FIELD_PARSERS = {
    "Gender": str,
    "Age": int,
    "Race1": str,
    "BMI": lambda text: Decimal(text).quantize(Decimal("0.1"), ROUND_HALF_EVEN),
    "TotChol": Decimal,
    "BPSysAve": int,
    "Diabetes": {"Yes": True, "No": False}.__getitem__,
    "AgeDecade": str.strip,
}
BMI_AXIS = {"column": "BMI", "edges": [10, 18.5, 25, 30, 90]}
STATISTICS = [
    {"kind": "count"},
    {"kind": "count", "where": "Diabetes AND Age >= 45"},
    {"kind": "histogram", "by": [{"column": "Race1"}, {"column": "AgeDecade"}]},
    {"kind": "histogram", "where": "Age >= 20", "by": [{"column": "Diabetes"}, BMI_AXIS]},
    {"kind": "histogram", "by": [{"cases": ["Age < 18", "BMI IS NULL", "NOT Diabetes"]}]},
    {"kind": "mean", "column": "BMI", "lower": 15, "upper": 50, "by": [{"column": "Gender"}]},
    {"kind": "mean", "column": "TotChol", "where": "Age >= 20"},
    {"kind": "mean", "column": "BPSysAve", "by": [{"column": "AgeDecade"}]},
]


def parse_row(row):
    return {
        name: None if row[name] == "NA" else parse_field(row[name])
        for name, parse_field in FIELD_PARSERS.items()
    }


@pytest.fixture(scope="module")
def unique_rows():
    with NHANES_PATH.open(newline="") as file:
        rows = list({row["ID"]: row for row in csv.DictReader(file)}.values())
    assert len(rows) == PERSON_COUNT
    return rows


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("nhanes")
    schema_path = directory / "nhanes.schema.toml"
    schema_path.write_text(SCHEMA_TEXT)
    with start_network(directory, 4, "rho=100000", schema_path) as running_network:
        yield running_network


def publish_csv(network, site, snapshot, path, check=True):
    options = ["--dataset", "nhanes", "--snapshot", snapshot, "--null", "NA"]
    return run_command("site", "publish", network.directory / site, *options, path, check=check)


@pytest.fixture(scope="module")
def oracles(network, unique_rows):
    """Publish a quarter of the rows at each site, and return the sites' oracles."""
    site_oracles = {}
    for index, site in enumerate(network.sites):
        rows = unique_rows[index :: len(network.sites)]
        csv_path = network.directory.parent / f"{site}.csv"
        with csv_path.open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)
        publish_csv(network, site, "2012", csv_path)
        parquet_path = csv_path.with_suffix(".parquet")
        pq.write_table(pa.Table.from_pylist(list(map(parse_row, rows))), parquet_path)
        site_oracles[site] = Oracle(SCHEMA_TEXT, parquet_path)
    return site_oracles


def request_document(network, statistics):
    response = network.request_release(statistics)
    assert response.status == 200, response.body
    return response.json()


def test_the_file_is_refused_until_deduplicated(network):
    result = publish_csv(network, "site-01", "duplicates", NHANES_PATH, check=False)
    assert result.returncode == 1
    assert "column 'ID'" in result.stderr and "is repeated" in result.stderr


# At epsilon 30 a count's noise bound is below 1, so counts must be exact.
@pytest.mark.parametrize("cost", [{"epsilon": "0.5"}, {"rho": "0.1"}, {"epsilon": "30"}])
def test_site_values_match_the_true_ones_within_their_noise(network, oracles, cost):
    statistics = [statistic | cost for statistic in STATISTICS]
    check_document({"statistics": statistics}, request_document(network, statistics), oracles)


@pytest.mark.usefixtures("oracles")
def test_pooled_estimates_match_the_whole_file(network, unique_rows):
    statistics = [{"kind": "count", "rho": "1"}, {"kind": "mean", "column": "BMI", "rho": "1"}]
    true_mean = fmean(float(row["BMI"]) for row in unique_rows if row["BMI"] != "NA")
    results = request_document(network, statistics)["statistics"]
    for result, expected, max_width in zip(
        results, (PERSON_COUNT, true_mean), (8, 0.1), strict=True
    ):
        (cell,) = result["pooled"]
        width = cell["high"] - cell["low"]
        assert 0 < width <= max_width
        # Twice the width of a 95% interval is about 8 standard deviations.
        assert abs(cell["estimate"] - expected) <= 2 * width
