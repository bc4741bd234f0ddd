"""Seeded generator of synthetic sites with the event tables of clinical.schema.toml.

Coxibs halve the hazard of bleeding. Older patients bleed more and get them more often, so age
confounds the crude comparison.
"""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

EVENT_SCHEMA_PATH = Path(__file__).with_name("clinical.schema.toml")
CONCEPTS_PATH = Path(__file__).with_name("concepts.csv")
COXIB_HAZARD_RATIO = 0.5
REFILL_DAYS = (0, 30, 60)
# A diagnosis, its prevalence in younger and older patients, and the drug that most of them get.
COMORBIDITIES = (
    ("I10", 0.2, 0.5, "C09AA05"),
    ("I48.0", 0.02, 0.1, "B01AA03"),
    ("I50.9", 0.02, 0.09, "C03CA01"),
    ("N18.3", 0.03, 0.12, "C09AA05"),
    ("K21.9", 0.1, 0.15, "A02BC01"),
)


def write_event_site(
    directory: Path, site_index: int, row_count: int, seed: int
) -> tuple[Path, dict[str, Path]]:
    """Write Parquet files. Return the patients' path, and each event table's path by its name."""
    random = np.random.default_rng([seed, site_index])
    ids = np.arange(1, row_count + 1)
    birth_years = random.integers(1930, 1990, row_count)
    is_older = birth_years < 1955
    starts = np.datetime64("2012-01-01") + random.integers(0, 2000, row_count)
    ends = starts + random.integers(400, 3300, row_count)

    def sample_dates() -> NDArray[Any]:
        dates: NDArray[Any] = starts + random.integers(0, (ends - starts).astype(int))
        return dates

    def build_events(dates: NDArray[Any], codes: NDArray[Any], mask: Any = True) -> pa.Table:
        table = pa.table({"patient_id": ids, "start": dates, "code": codes})
        return table.filter(mask & (dates <= ends))

    entries, diabetes_dates = sample_dates(), sample_dates()
    has_coxib = random.random(row_count) < np.where(is_older, 0.7, 0.25)
    has_diabetes = random.random(row_count) < 0.1
    drugs = np.where(has_coxib, random.choice(["M01AH01", "M01AH05"], row_count), "M01AB05")
    hazards = np.where(is_older, 4e-4, 1e-4) * np.where(has_coxib, COXIB_HAZARD_RATIO, 1)
    bleeding_codes = random.choice(["K92.0", "K92.1", "K92.2"], row_count)
    sexes = random.choice(["female", "male"], row_count)
    test_dates = sample_dates()
    hba1c_values = random.normal(np.where(has_diabetes, 7.8, 5.4), np.where(has_diabetes, 1.2, 0.4))
    hba1c_tests = build_events(test_dates, np.full(row_count, "4548-4"))
    tables = {
        "patients": [pa.table({"patient_id": ids, "birth_year": birth_years, "sex": sexes})],
        "periods": [pa.table({"patient_id": ids, "start": starts, "end": ends})],
        "drugs": [
            *(build_events(entries + days, drugs) for days in REFILL_DAYS),
            build_events(diabetes_dates + 14, np.full(row_count, "A10BA02"), has_diabetes),
        ],
        "conditions": [
            build_events(entries + random.geometric(hazards), bleeding_codes),
            build_events(diabetes_dates, np.full(row_count, "E11.9"), has_diabetes),
        ],
        "labs": [hba1c_tests.append_column("value", pa.array(hba1c_values.clip(3).round(1)))],
    }
    for diagnosis, younger_share, older_share, drug in COMORBIDITIES:
        dates, ranks = sample_dates(), random.random(row_count)
        shares = np.where(is_older, older_share, younger_share)
        tables["conditions"].append(
            build_events(dates, np.full(row_count, diagnosis), ranks < shares)
        )
        tables["drugs"].append(
            build_events(dates + 7, np.full(row_count, drug), ranks < 0.7 * shares)
        )
    directory.mkdir()
    paths = {name: directory / f"{name}.parquet" for name in tables}
    for name, parts in tables.items():
        pq.write_table(pa.concat_tables(parts), paths[name])
    return paths.pop("patients"), paths
