"""Seeded generator of synthetic sites with the columns of patients.schema.toml.

Rows are independent samples, so their order is unrelated to any queryable column. Each site has
its own case mix. Age, smoking, body mass and a latent morbidity factor determine the chronic
conditions, which determine the measurements, the common diagnoses and their medications.
"""

from collections.abc import Iterator
from datetime import date
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from stickystats.demo.codes import CONDITIONS, VOCABULARY_SIZE, CodeColumn, get_vocabulary
from stickystats.query.schema.units import EPOCH

SCHEMA_PATH = Path(__file__).with_name("patients.schema.toml")
LAST_VISIT_MAXIMUM = date(2026, 12, 31)

_CODE_BITS = VOCABULARY_SIZE.bit_length()
# A row index within a batch and a code index share one uint32 sort key.
_BATCH_ROW_COUNT = 1 << (32 - _CODE_BITS)
_QUANTILE_BITS = 19
_AGE_BAND_WIDTH = 25
_AGE_BAND_COUNT = 4
_AGES = np.arange(121)

_SEXES = ("female", "male", "other")
_RACES = ("asian", "black", "multiple", "native", "other", "pacific", "white")
_ETHNICITIES = ("hispanic", "non_hispanic")
_INSURANCES = ("medicaid", "medicare", "other", "private", "uninsured")

Array = NDArray[Any]


def get_site_sizes(site_count: int, minimum: int, maximum: int, seed: int) -> list[int]:
    """Return shuffled row counts that span `minimum` to `maximum` and average their midpoint."""
    if site_count < 1 or not 0 <= minimum <= maximum:
        raise ValueError(
            "expected site_count >= 1 and 0 <= minimum <= maximum, "
            f"got site_count={site_count}, minimum={minimum}, maximum={maximum}"
        )
    if site_count == 1:
        return [(minimum + maximum) // 2]
    sizes = np.linspace(minimum, maximum, site_count).round().astype(np.int64)
    return [int(size) for size in np.random.default_rng(seed).permutation(sizes)]


def generate_batches(site_index: int, row_count: int, seed: int) -> Iterator[Any]:
    """Yield the rows of `write_site` as record batches; one is empty if `row_count` is 0."""
    generator = _SiteGenerator(site_index, seed)
    for start in range(0, max(row_count, 1), _BATCH_ROW_COUNT):
        yield generator.generate_batch(start, min(_BATCH_ROW_COUNT, row_count - start))


def write_site(path: Path, site_index: int, row_count: int, seed: int) -> None:
    """Write `row_count` patients as Parquet, on one thread. Equal arguments give equal rows."""
    batches = generate_batches(site_index, row_count, seed)
    first_batch = next(batches)
    schema = first_batch.schema
    with pq.ParquetWriter(
        path,
        schema,
        compression="zstd",
        compression_level=1,
        use_dictionary=[
            f"{field.name}.list.element" if pa.types.is_list(field.type) else field.name
            for field in schema
            if field.name != "patient_id"
        ],
        column_encoding={"patient_id": "DELTA_BINARY_PACKED"},
        write_statistics=False,
        write_batch_size=1 << 15,
        store_decimal_as_integer=True,
        # Without the Arrow schema, readers get plain strings instead of dictionary arrays.
        store_schema=False,
    ) as writer:
        for batch in filter(len, chain([first_batch], batches)):
            writer.write_batch(batch)


def _build_quantile_table(weights: Array, bit_count: int = 16) -> NDArray[np.uint16]:
    """Return the inverse CDF of `weights` at 2**bit_count points, for sampling by lookup."""
    bounds = np.rint(np.cumsum(weights) / np.sum(weights) * (1 << bit_count)).astype(np.int64)
    return np.repeat(np.arange(len(weights), dtype=np.uint16), np.diff(bounds, prepend=0))


def _build_category_array(indexes: Array, values: tuple[str, ...], is_null: Array | None) -> Any:
    return pa.DictionaryArray.from_arrays(pa.array(indexes.astype(np.int8), mask=is_null), values)


def _build_decimal_array(values: Array, minimum: float, maximum: float, is_null: Array) -> Any:
    units = np.rint(np.clip(values, minimum, maximum) * 10).astype(np.int32)
    return pa.array(units, mask=is_null).cast(pa.decimal128(10, 0)).view(pa.decimal128(3, 1))


class _CodeSampler:
    """Samples one site's codes for one column, and collects them into a list array."""

    def __init__(self, column: CodeColumn, random: np.random.Generator) -> None:
        vocabulary = get_vocabulary(column)
        self._random = random
        self._dictionary = pa.array(vocabulary.codes)
        chapter_indexes = np.array([ord(code[0]) - ord("A") for code in vocabulary.codes])
        weights = vocabulary.weights * random.lognormal(0, 0.3, 26)[chapter_indexes]
        weights *= random.lognormal(0, 0.25, len(weights))
        band_ages = (np.arange(_AGE_BAND_COUNT)[:, None] + 0.5) * _AGE_BAND_WIDTH
        age_factors = 0.08 + np.exp(-0.5 * ((band_ages - vocabulary.peak_ages) / 20) ** 2)
        self._quantiles = np.concatenate(
            [_build_quantile_table(weights * factors, _QUANTILE_BITS) for factors in age_factors]
        )
        self._condition_quantiles = []
        for condition in CONDITIONS:
            indexes = np.array(
                [vocabulary.codes.index(code) for code in getattr(condition, column).split()],
                dtype=np.uint16,
            )
            ranks = _build_quantile_table(0.45 ** np.arange(len(indexes)), 8)
            self._condition_quantiles.append(indexes[ranks])

    def sample_by_age(self, expected_counts: Array, ages: Array) -> tuple[Array, Array]:
        """Return parallel (row indexes, code indexes), with `expected_counts` codes per row."""
        uniforms = self._random.random(len(ages), dtype=np.float32)
        counts = (expected_counts + uniforms).astype(np.intp)
        rows = np.repeat(np.arange(len(ages), dtype=np.uint32), counts)
        bands = np.minimum(ages // _AGE_BAND_WIDTH, _AGE_BAND_COUNT - 1).astype(np.uint32)
        offsets = self._random.integers(0, 1 << _QUANTILE_BITS, len(rows), dtype=np.uint32)
        return rows, self._quantiles.take((bands << _QUANTILE_BITS).take(rows) | offsets)

    def sample_by_condition(self, condition_index: int, rows: Array) -> tuple[Array, Array]:
        """Return `rows` and one of the condition's codes for each."""
        offsets = self._random.integers(0, 256, len(rows), dtype=np.uint8)
        return rows, self._condition_quantiles[condition_index].take(offsets)

    def build_array(self, samples: list[tuple[Array, Array]], row_count: int) -> Any:
        """Group (row indexes, code indexes) pairs by row, without duplicates."""
        keys = np.concatenate([rows << _CODE_BITS | codes for rows, codes in samples])
        keys.sort()
        is_first = np.ones(len(keys), dtype=np.bool_)
        is_first[1:] = keys[1:] != keys[:-1]
        keys = keys[is_first]
        offsets = np.zeros(row_count + 1, dtype=np.int32)
        np.cumsum(np.bincount(keys >> _CODE_BITS, minlength=row_count), out=offsets[1:])
        indexes = (keys & ((1 << _CODE_BITS) - 1)).astype(np.int32)
        codes = pa.DictionaryArray.from_arrays(indexes, self._dictionary, safe=False)
        return pa.ListArray.from_arrays(offsets, codes)


class _SiteGenerator:
    """Holds one site's case mix and random stream."""

    def __init__(self, site_index: int, seed: int) -> None:
        random = self._random = np.random.default_rng([seed, site_index])
        adult_ages = np.exp(-0.5 * ((_AGES - random.uniform(40, 58)) / 20) ** 2) * (_AGES < 106)
        child_ages = random.uniform(0.1, 0.9) * (_AGES < 18)
        self._ages = _build_quantile_table(adult_ages + child_ages)
        self._sexes = _build_quantile_table(random.dirichlet([540, 457, 3]))
        self._races = _build_quantile_table(random.dirichlet([3, 7, 2, 1, 3, 1, 30]))
        self._ethnicities = _build_quantile_table(random.dirichlet([3, 14]))
        self._insurances = _build_quantile_table(random.dirichlet([11, 2, 3, 30, 4]))
        zip3_distances = np.abs(np.arange(1000) - random.integers(10, 990))
        self._zip3s = _build_quantile_table((zip3_distances + 2.0) ** -1.8)
        self._null_scale = random.uniform(0.6, 1.4)
        self._smoking_rate = random.uniform(0.10, 0.22)
        self._morbidity_scale = random.uniform(0.85, 1.15)
        self._diagnoses = _CodeSampler("diagnoses", random)
        self._medications = _CodeSampler("medications", random)
        # The typical medication of each diagnosis has a similar frequency rank, at every site.
        rank_jitter = np.random.default_rng(0).lognormal(0, 0.5, VOCABULARY_SIZE)
        self._treatments = np.argsort(np.arange(VOCABULARY_SIZE) * rank_jitter).astype(np.uint16)

    def generate_batch(self, first_row_index: int, row_count: int) -> Any:
        """Return the next `row_count` rows as a record batch."""
        ages = self._sample_table(self._ages, row_count).astype(np.int16)
        is_adult = ages >= 18
        is_smoker = is_adult & self._sample_flags(self._smoking_rate, row_count)
        morbidity = self._morbidity_scale * np.exp(0.75 * self._sample_normal(row_count) - 0.28)
        typical_bmi = np.interp(_AGES, [5, 18, 50, 100], [16, 24, 29, 25]).astype(np.float32)
        bmi = typical_bmi.take(ages) * np.exp(0.19 * self._sample_normal(row_count))
        conditions = self._sample_conditions(ages, morbidity, bmi, is_smoker)
        id_gaps = self._random.integers(0, 4, row_count)
        columns = {
            "patient_id": 4 * np.arange(first_row_index, first_row_index + row_count) + id_gaps,
            "age": ages,
            **self._sample_demographics(ages),
            "smoker": pa.array(is_smoker, mask=self._sample_nulls(0.2, row_count)),
            **self._sample_utilization(ages, morbidity),
            **self._sample_measurements(ages, bmi, conditions),
            **self._sample_codes(ages, morbidity, conditions),
        }
        return pa.record_batch(columns)

    def _sample_table(self, quantiles: Array, row_count: int) -> Array:
        return quantiles.take(self._random.integers(0, 1 << 16, row_count, dtype=np.uint16))

    def _sample_flags(self, probability: float | Array, row_count: int) -> Array:
        return self._random.random(row_count, dtype=np.float32) < probability

    def _sample_nulls(self, typical_rate: float | Array, row_count: int) -> Array:
        return self._sample_flags(typical_rate * self._null_scale, row_count)

    def _sample_normal(self, row_count: int) -> Array:
        return self._random.standard_normal(row_count, dtype=np.float32)

    def _sample_conditions(
        self, ages: Array, morbidity: Array, bmi: Array, is_smoker: Array
    ) -> dict[str, Array]:
        """Return a boolean array for each of CONDITIONS, by name."""
        metabolic_risk = morbidity * (bmi / 29) ** 2
        smoking_risk = morbidity * (0.7 + 2 * is_smoker.astype(np.float32))
        risks = dict.fromkeys(("hypertension", "diabetes", "dyslipidemia"), metabolic_risk)
        risks |= dict.fromkeys(("copd", "coronary_disease"), smoking_risk)
        conditions = {}
        for condition in CONDITIONS:
            growth = condition.prevalence_at_75 / condition.prevalence_at_20
            exponents = np.interp(_AGES, [0, 20, 50, 75, 90], [-0.8, 0, 0.75, 1, 1.05])
            prevalences = (condition.prevalence_at_20 * growth**exponents).astype(np.float32)
            probabilities = prevalences.take(ages) * risks.get(condition.name, morbidity)
            conditions[condition.name] = self._sample_flags(probabilities, len(ages))
        return conditions

    def _sample_demographics(self, ages: Array) -> dict[str, Any]:
        row_count = len(ages)
        insurances = self._sample_table(self._insurances, row_count)
        has_medicare = (ages >= 65) & self._sample_flags(0.85, row_count)
        insurances[has_medicare] = _INSURANCES.index("medicare")
        races = self._sample_table(self._races, row_count)
        ethnicities = self._sample_table(self._ethnicities, row_count)
        zip3s = self._sample_table(self._zip3s, row_count).astype(np.int16)
        return {
            "sex": _build_category_array(self._sample_table(self._sexes, row_count), _SEXES, None),
            "race": _build_category_array(races, _RACES, self._sample_nulls(0.08, row_count)),
            "ethnicity": _build_category_array(
                ethnicities, _ETHNICITIES, self._sample_nulls(0.12, row_count)
            ),
            "insurance": _build_category_array(
                insurances, _INSURANCES, self._sample_nulls(0.05, row_count)
            ),
            "zip3": pa.array(zip3s, mask=self._sample_nulls(0.03, row_count)),
        }

    def _sample_utilization(self, ages: Array, morbidity: Array) -> dict[str, Any]:
        waits, stays = self._random.standard_exponential((2, len(ages)), dtype=np.float32)
        elapsed_days = np.minimum(waits * 900 / np.sqrt(morbidity), 365.0 * ages + 180)
        last_day = (LAST_VISIT_MAXIMUM - EPOCH).days
        last_visits = last_day - elapsed_days.astype(np.int32) % 9000
        admissions = np.minimum(stays * morbidity * (0.3 + ages / np.float32(90)), 100)
        return {
            "last_visit": pa.array(last_visits, pa.date32()),
            "admissions": admissions.astype(np.int16),
        }

    def _sample_measurements(
        self, ages: Array, bmi: Array, conditions: dict[str, Array]
    ) -> dict[str, Any]:
        row_count = len(ages)
        systolic_bp = 92 + 0.35 * ages + 0.5 * bmi + 12 * conditions["hypertension"]
        systolic_bp += 13 * self._sample_normal(row_count)
        deviates = self._sample_normal(row_count)
        hba1c = np.where(
            conditions["diabetes"],
            5.2 + 2 * np.exp(0.6 * deviates),
            4.7 + 0.006 * ages + 0.015 * bmi + 0.35 * deviates,
        )
        is_hba1c_null = self._sample_nulls(np.where(conditions["diabetes"], 0.08, 0.66), row_count)
        return {
            "bmi": _build_decimal_array(bmi, 10, 80, self._sample_nulls(0.2, row_count)),
            "systolic_bp": pa.array(
                np.clip(systolic_bp, 60, 260).astype(np.int16),
                mask=self._sample_nulls(0.15, row_count),
            ),
            "hba1c": _build_decimal_array(hba1c, 3, 20, is_hba1c_null),
        }

    def _sample_codes(
        self, ages: Array, morbidity: Array, conditions: dict[str, Array]
    ) -> dict[str, Any]:
        row_count = len(ages)
        intensity = np.minimum(morbidity * (0.5 + ages / np.float32(90)), 30)
        rows, codes = self._diagnoses.sample_by_age(4.5 * intensity, ages)
        treated = np.flatnonzero(self._sample_flags(0.3, len(rows)))
        diagnoses = [(rows, codes)]
        medications = [
            (rows.take(treated), self._treatments.take(codes.take(treated))),
            self._medications.sample_by_age(1.5 * intensity, ages),
        ]
        for condition_index, has_condition in enumerate(conditions.values()):
            rows = np.flatnonzero(has_condition).astype(np.uint32)
            treated_rows = rows[self._sample_flags(0.75, len(rows))]
            diagnoses.append(self._diagnoses.sample_by_condition(condition_index, rows))
            medications.append(self._medications.sample_by_condition(condition_index, treated_rows))
        return {
            "diagnoses": self._diagnoses.build_array(diagnoses, row_count),
            "medications": self._medications.build_array(medications, row_count),
        }
