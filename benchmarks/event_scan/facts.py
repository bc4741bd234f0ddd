"""Seeded, heavy-tailed events in one table, with named concepts of mixed frequency."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from stickystats.ingest.load import load_snapshot
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadOptions
from stickystats.store.scan.snapshot import open_store

SCHEMA = parse_schema("""
dataset = "events"
key = "id"
observation_periods = "periods"
[columns]
birth_year = { type = "integer", min = 1900, max = 2030 }
[events.facts]
start = { type = "date", min = 1970-01-01, max = 2149-01-01 }
code = { type = "code", pattern = "[0-9]+" }
value = { type = "integer", min = 0, max = 65534, nullable = true }
[events.periods]
start = { type = "date", min = 1970-01-01, max = 2149-01-01 }
end = { type = "date", min = 1970-01-01, max = 2149-01-01 }
""")
SHARD_PATIENT_COUNT = 16_384
FIRST_DAY, DAY_COUNT = 12_000, 7_300
_MEDIAN_EVENT_COUNT, _LOG_DEVIATION, _MAX_BACKGROUND_COUNT = 98, 1.8, 50_000


class Concept(NamedTuple):
    """Its codes are consecutive, which lets DuckDB skip the most row groups."""

    first_code: int
    code_count: int
    prevalence: float = 0
    visit_probability: float = 0.35  # After the onset.

    @property
    def codes(self):
        return range(self.first_code, self.first_code + self.code_count)


def _declare_concepts(first_code, *fields):
    return [Concept(first_code + 1000 * index, *item) for index, item in enumerate(fields)]


CONCEPT_GROUPS = {
    "common": _declare_concepts(100_000, (120, 0.09), (20, 0.2), (12, 0.16), (200, 0.11)),
    "moderate": _declare_concepts(110_000, (15, 0.04), (150, 0.06), (30, 0.025), (250, 0.03)),
    "rare": _declare_concepts(120_000, (400, 0.007), (3, 0.001), (50, 0.005), (40, 0.002)),
    "outcome": _declare_concepts(130_000, (130, 1, 0.002), (25, 1, 0.0015), (90, 1, 0.001)),
    "visit": _declare_concepts(140_000, (1, 1, 0.07), (1, 1, 0.05), (3, 1, 0.12)),
    "lab": [Concept(500_000 + rank, count) for rank, count in ((0, 1), (2, 1), (8, 3), (70, 2))],
    "class": [Concept(200_100 + 2000 * index, 2000) for index in range(3)],
}
# The first code, the number of codes, the share of events, and a Zipf-Mandelbrot exponent.
_BACKGROUND = [
    (200_000, 30_000, 0.12, 1.45),
    (300_000, 25_000, 0.22, 1.5),
    (500_000, 5000, 0.66, 2),
]
_FIRST_LAB_CODE = 500_000


def sample_ranks(generator, patients, code_count, offset, exponent, repeat_exponent=None):
    """Return a code's rank per event. With `repeat_exponent`, a patient's codes repeat."""
    uniforms = generator.random(len(patients))
    if repeat_exponent:
        slots = generator.zipf(repeat_exponent, len(patients)) + 7919 * patients
        uniforms = generator.random(1 << 20)[slots % (1 << 20)]
    cumulative = np.cumsum((np.arange(code_count) + float(offset)) ** -exponent)
    return np.searchsorted(cumulative / cumulative[-1], uniforms)


class Visits:
    """The visits of a shard's patients, whose number and time span grow with their events."""

    def __init__(self, generator, patient_count):
        self._generator = generator
        counts = _MEDIAN_EVENT_COUNT * generator.lognormal(0, _LOG_DEVIATION, patient_count)
        self.event_counts = np.minimum(counts, _MAX_BACKGROUND_COUNT)
        self.counts = np.ceil(0.6 * self.event_counts**0.72).astype(np.int64)
        spans = 420 * self.counts**0.55 * generator.lognormal(0, 0.5, patient_count)
        self.spans = np.clip(spans, 30, DAY_COUNT).astype(np.int64)
        self.first_days = FIRST_DAY + generator.integers(DAY_COUNT + 1 - self.spans)
        self.patients = np.arange(patient_count).repeat(self.counts)
        self.days = self.first_days[self.patients] + generator.integers(self.spans[self.patients])
        self.risks = generator.gamma(1.5, 0.9, patient_count) * (self.counts / 40) ** 0.4

    def sample_concept(self, concept):
        """Return the visit and the code's rank of each event."""
        generator, patient_count = self._generator, len(self.counts)
        onsets = self.first_days + self.spans * generator.uniform(-0.3, 0.8, patient_count)
        if concept.prevalence < 1:
            onsets[generator.random(patient_count) >= concept.prevalence * self.risks] = np.inf
        is_active = (self.days >= onsets[self.patients]) | (concept.prevalence == 1)
        visits = np.flatnonzero(is_active)
        visits = visits[generator.random(len(visits)) < concept.visit_probability]
        ranks = sample_ranks(generator, self.patients[visits], concept.code_count, 1, 1.4, 2.5)
        return visits, ranks

    def sample_any(self, share):
        """Return a random visit for `share` of each patient's events."""
        counts = self._generator.poisson(self.event_counts * share)
        patients = np.arange(len(counts)).repeat(counts)
        first_visits = np.cumsum(self.counts) - self.counts
        return first_visits[patients] + self._generator.integers(self.counts[patients])


def convert_days(days):
    return pa.array(days.astype(np.int32), pa.date32())


def _write_shard(directory, patient_count, first_id):
    generator = np.random.default_rng(first_id)
    ids = np.arange(first_id, min(first_id + SHARD_PATIENT_COUNT, patient_count))
    visits, parts = Visits(generator, len(ids)), []
    for concept in (item for group in CONCEPT_GROUPS.values() for item in group if item.prevalence):
        indexes, ranks = visits.sample_concept(concept)
        parts.append((indexes, concept.first_code + ranks))
    for first_code, code_count, share, exponent in _BACKGROUND:
        indexes, repeat_exponent = visits.sample_any(share), 1.25 * (first_code < _FIRST_LAB_CODE)
        patients = visits.patients[indexes]
        ranks = sample_ranks(generator, patients, code_count, 30, exponent, repeat_exponent)
        parts.append((indexes, first_code + ranks))
    indexes, codes = map(np.concatenate, zip(*parts, strict=True))
    values = np.minimum(generator.lognormal(5, 0.5, len(codes)), 65_534).astype(np.int32)
    tables = {
        "patients": {"id": ids, "birth_year": generator.integers(1930, 2020, len(ids))},
        "facts": {
            "id": ids[visits.patients[indexes]],
            "start": convert_days(visits.days[indexes]),
            "code": codes,
            "value": pa.array(values, mask=codes < _FIRST_LAB_CODE),
        },
        "periods": {
            "id": ids,
            "start": convert_days(visits.first_days),
            "end": convert_days(visits.first_days + visits.spans * 9 // 10),
        },
    }
    write_tables(directory, tables, first_id)


def write_tables(directory, tables, shard_number=0):
    for name, columns in tables.items():
        (directory / name).mkdir(parents=True, exist_ok=True)
        path = directory / name / f"part-{shard_number}.parquet"
        pq.write_table(pa.table(columns), path, compression="zstd")


def write_shards(write_shard, directory, patient_count):
    with ProcessPoolExecutor(4) as executor:
        first_ids = range(0, patient_count, SHARD_PATIENT_COUNT)
        list(executor.map(partial(write_shard, directory, patient_count), first_ids))


def load_store(directory, schema=SCHEMA):
    """Load the tables that `write_tables` wrote, unless `directory` has a store."""
    if not (directory / "store").exists():
        paths = tuple((table.name, directory / table.name) for table in schema.tables)
        options = LoadOptions(event_paths=paths)
        load_snapshot(schema, [directory / "patients"], directory / "store", options)
    return open_store(directory / "store")


def build_store(directory, patient_count):
    """An export and a store that exist in `directory` are reused."""
    if not directory.exists():
        write_shards(_write_shard, directory, patient_count)
    return load_store(directory)
