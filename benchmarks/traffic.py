"""Seeded analyst traffic over the synthetic dataset, in which no cohort occurs twice."""

import hashlib
import json
import random
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from itertools import accumulate
from typing import Any

from stickystats.demo.codes import CONDITIONS, get_vocabulary
from stickystats.demo.synthetic import LAST_VISIT_MAXIMUM

DATASET = "patients"
# Exact numbers per 100 consecutive requests, so that runs do not differ in their heavy share.
SHAPE_PERCENTAGES = {
    "count": 45,
    "breakdown": 30,
    "histogram": 10,
    "means": 10,
    "attrition": 1,
    "baseline_table": 2,
    "code_list": 1,
    "large_histogram": 1,
}
HEAVY_SHAPES = ("attrition", "baseline_table", "code_list", "large_histogram")
# A count's noise stays below 57 in the worst case, so that the oracle detects small errors.
_COSTS = [{"rho": rho} for rho in ("0.02", "0.05", "0.1", "0.25")] + [
    {"epsilon": epsilon} for epsilon in ("0.5", "1")
]
_CRITERION_PROBABILITIES = {
    "diagnoses": 0.85,
    "medications": 0.3,
    "exclusion": 0.12,
    "age": 0.6,
    "last_visit": 0.35,
    "sex": 0.15,
    "bmi": 0.08,
    "hba1c": 0.06,
    "systolic_bp": 0.06,
    "smoker": 0.08,
    "insurance": 0.06,
    "admissions": 0.06,
}
_CODE_STEM = re.compile(r"'([A-Z]\d\d)")

Json = dict[str, Any]


def _create_axis(column: str, edges: Iterable[float]) -> Json:
    return {"column": column, "edges": list(edges)}


_DEMOGRAPHIC_AXES = [
    _create_axis("age", [0, 18, 35, 50, 65, 80, 121]),
    *({"column": name} for name in ("sex", "race", "ethnicity", "insurance")),
]
_CLINICAL_AXES = [
    {"column": "smoker"},
    _create_axis("bmi", [10, 18.5, 25, 30, 35, 40, 80]),
    _create_axis("hba1c", [3, 5.7, 6.5, 8, 9, 20]),
    _create_axis("systolic_bp", [60, 120, 130, 140, 180, 260]),
    _create_axis("admissions", [0, 1, 2, 3, 5, 10, 101]),
    _create_axis("last_visit", (f"{year}-01-01" for year in range(2015, 2028))),
]
# Each has 20,000 cells, null cells included.
_LARGE_AXIS_LISTS = [
    [_create_axis("zip3", range(1000)), _create_axis("age", range(0, 101, 5))],
    [
        _create_axis("age", range(101)),
        _create_axis("bmi", (units / 10 for units in range(120, 520, 2))),
    ],
    [
        _create_axis("age", range(0, 101, 2)),
        {"column": "race"},
        _create_axis("systolic_bp", range(90, 190, 2)),
    ],
]
_MEASURES = [
    {"column": "age", "lower": 0, "upper": 100},
    {"column": "bmi", "lower": 15, "upper": 60},
    {"column": "hba1c", "lower": 4, "upper": 14},
    {"column": "systolic_bp", "lower": 80, "upper": 200},
    {"column": "admissions", "lower": 0, "upper": 20},
]


@dataclass(frozen=True)
class Request:
    shape: str
    analyst_index: int
    body: bytes


def get_zipf_cumulative_weights(count: int) -> list[float]:
    return list(accumulate(1 / rank for rank in range(1, count + 1)))


def sample_arrival_times(source: random.Random, rate_per_s: float, count: int) -> list[float]:
    """Return the offsets in seconds of a Poisson process with `count` arrivals at `rate_per_s`."""
    return sorted(source.uniform(0, count / rate_per_s) for _ in range(count))


def _format_has_code(column: str, patterns: Iterable[str]) -> str:
    """Return a has_code call. `patterns` are all exact codes, or all prefixes of one length."""
    return f"has_code({column}, {', '.join(map(repr, sorted(set(patterns))))})"


def _has_common_stem(first: str, second: str) -> bool:
    """Return whether two SQL texts contain codes with the same first three characters.

    If so, one criterion could imply or contradict the other, and the canonical form drops it.
    """
    return not set(_CODE_STEM.findall(first)).isdisjoint(_CODE_STEM.findall(second))


class Traffic:
    """Generates first-time requests. `used_cohorts` holds the digests of cohorts to avoid.

    Criteria have one spelling and are logically independent, so different cohorts have different
    canonical forms. The ledger check confirms it: each statistic must be charged at each site.
    """

    def __init__(self, seed: int, analyst_count: int, used_cohorts: Iterable[str] = ()) -> None:
        self.random = random.Random(seed)
        self.used_cohorts = set(used_cohorts)
        self._analyst_weights = get_zipf_cumulative_weights(analyst_count)
        self._condition_weights = get_zipf_cumulative_weights(len(CONDITIONS))
        vocabularies = {column: get_vocabulary(column) for column in ("diagnoses", "medications")}
        self._codes = {column: entry.codes for column, entry in vocabularies.items()}
        self._sorted_codes = {column: sorted(codes) for column, codes in self._codes.items()}
        self._code_weights = {
            column: entry.weights.cumsum().tolist() for column, entry in vocabularies.items()
        }

    def sample_shapes(self, count: int, shapes: Sequence[str]) -> list[str]:
        block = [shape for shape in shapes for _ in range(SHAPE_PERCENTAGES[shape])]
        sampled: list[str] = []
        while len(sampled) < count:
            sampled += self.random.sample(block, len(block))
        return sampled[:count]

    def sample_analyst_index(self) -> int:
        indexes = range(len(self._analyst_weights))
        return self.random.choices(indexes, cum_weights=self._analyst_weights)[0]

    def generate_requests(
        self, count: int, shapes: Sequence[str] = tuple(SHAPE_PERCENTAGES)
    ) -> list[Request]:
        requests = []
        for shape in self.sample_shapes(count, shapes):
            cost = self.random.choice(_COSTS)
            statistics = [entry | cost for entry in getattr(self, f"_generate_{shape}")()]
            body = {"dataset": DATASET, "purpose": f"benchmark {shape}", "statistics": statistics}
            requests.append(Request(shape, self.sample_analyst_index(), json.dumps(body).encode()))
        return requests

    def _generate_count(self) -> list[Json]:
        return [{"kind": "count", "where": self._sample_cohort()}]

    def _generate_breakdown(self) -> list[Json]:
        where = self._sample_cohort()
        axes = self.random.sample(_DEMOGRAPHIC_AXES, self.random.randint(1, 4))
        histograms = [{"kind": "histogram", "where": where, "by": [axis]} for axis in axes]
        return [{"kind": "count", "where": where}, *histograms]

    def _generate_histogram(self) -> list[Json]:
        axes = self.random.sample(_DEMOGRAPHIC_AXES + _CLINICAL_AXES, self.random.randint(1, 3))
        return [{"kind": "histogram", "where": self._sample_cohort(), "by": axes}]

    def _generate_means(self) -> list[Json]:
        where = self._sample_cohort()
        axes = self.random.sample(_DEMOGRAPHIC_AXES, self.random.randint(0, 1))
        grouping = {"by": axes} if axes else {}
        measures = self.random.sample(_MEASURES, self.random.randint(1, 3))
        means = [{"kind": "mean", "where": where, **measure, **grouping} for measure in measures]
        return [{"kind": "count", "where": where}, *means]

    def _generate_attrition(self) -> list[Json]:
        kinds = ["age", "diagnoses", "medications", "exclusion", "exclusion"]
        optional_kinds = ["bmi", "hba1c", "systolic_bp", "smoker", "insurance", "admissions"]
        kinds += self.random.sample(optional_kinds, self.random.randint(1, 6))
        cases = [f"NOT ({self._sample_criterion(kind)})" for kind in kinds]
        where = self._claim_cohort({"last_visit": self._sample_criterion("last_visit")})
        return [{"kind": "histogram", "where": where, "by": [{"cases": cases}]}]

    def _generate_baseline_table(self) -> list[Json]:
        where = self._sample_cohort()
        statistics = [{"kind": "count", "where": where}]
        for axis in _DEMOGRAPHIC_AXES + _CLINICAL_AXES:
            statistics.append({"kind": "histogram", "where": where, "by": [axis]})
        statistics += [{"kind": "mean", "where": where, **measure} for measure in _MEASURES]
        statistic_count = self.random.randint(25, 50)
        while len(statistics) < statistic_count:
            criterion = self._sample_criterion(self.random.choice(["diagnoses", "medications"]))
            row_where = f"{where} AND {criterion}"
            if not _has_common_stem(where, criterion) and self._claim_where(row_where):
                statistics.append({"kind": "count", "where": row_where})
        return statistics

    def _generate_code_list(self) -> list[Json]:
        column = self.random.choice(list(self._codes))
        criteria = {
            column: _format_has_code(column, self.random.sample(self._codes[column], 2000)),
            "age": self._sample_criterion("age"),
        }
        return [{"kind": "count", "where": self._claim_cohort(criteria)}]

    def _generate_large_histogram(self) -> list[Json]:
        kind = self.random.choice(["last_visit", "diagnoses"])
        where = self._claim_cohort({kind: self._sample_criterion(kind)})
        return [{"kind": "histogram", "where": where, "by": self.random.choice(_LARGE_AXIS_LISTS)}]

    def _sample_cohort(self) -> str:
        while True:
            criteria = {
                kind: self._sample_criterion(kind)
                for kind, probability in _CRITERION_PROBABILITIES.items()
                if self.random.random() < probability
            }
            is_related = _has_common_stem(
                criteria.get("diagnoses", ""), criteria.get("exclusion", "")
            )
            if len(criteria) >= 2 and not is_related:
                return self._claim_cohort(criteria)

    def _claim_cohort(self, criteria: dict[str, str]) -> str:
        """Return the conjunction of `criteria`, with another visit window if it was used before.

        Sampling all criteria again would make popular codes rarer as a run gets longer.
        """
        while not self._claim_where(where := " AND ".join(criteria.values())):
            criteria = criteria | {"last_visit": self._sample_criterion("last_visit")}
        return where

    def _claim_where(self, where: str) -> bool:
        """Add `where` to `used_cohorts`, and return whether it was absent."""
        terms = "\n".join(sorted(where.split(" AND ")))
        digest = hashlib.blake2b(terms.encode(), digest_size=8).hexdigest()
        is_new = digest not in self.used_cohorts
        self.used_cohorts.add(digest)
        return is_new

    def _sample_criterion(self, kind: str) -> str:
        choose, randint = self.random.choice, self.random.randint
        match kind:
            case "diagnoses" | "medications":
                return _format_has_code(kind, self._sample_patterns(kind))
            case "exclusion":
                return f"NOT {self._sample_criterion('diagnoses')}"
            case "age":
                low = choose([18, 18, 40, 50, 65, randint(1, 75)])
                return choose([f"age >= {low}", f"age BETWEEN {low} AND {low + randint(10, 40)}"])
            case "last_visit":
                start = LAST_VISIT_MAXIMUM - timedelta(randint(365, 3650))
                end = LAST_VISIT_MAXIMUM - timedelta(randint(0, 180))
                return choose(
                    [f"last_visit >= DATE '{start}'", f"last_visit BETWEEN '{start}' AND '{end}'"]
                )
            case "sex":
                return f"sex = '{choose(['female', 'male'])}'"
            case "bmi":
                return f"bmi >= {choose([25, 27.5, 30, 35])}"
            case "hba1c":
                return f"hba1c >= {choose([5.7, 6.5, 7, 8])}"
            case "systolic_bp":
                return f"systolic_bp >= {choose([120, 130, 140])}"
            case "smoker":
                return choose(["smoker", "NOT smoker"])
            case "insurance":
                payers = choose(["'medicaid', 'uninsured'", "'medicare', 'private'"])
                return f"insurance IN ({payers})"
            case "admissions":
                return f"admissions >= {randint(1, 2)}"
        raise ValueError(f"unknown criterion kind {kind!r}")

    def _sample_patterns(self, column: str) -> list[str]:
        """Return a code list. A code is queried about as often as patients have it."""
        draw = self.random.random()
        if draw < 0.15:
            sorted_codes = self._sorted_codes[column]
            start = sorted_codes.index(self._sample_codes(column, 1)[0])
            return sorted_codes[start : start + self.random.randint(10, 80)]
        if draw < 0.6:
            condition = self.random.choices(CONDITIONS, cum_weights=self._condition_weights)[0]
            codes = getattr(condition, column).split()[: self.random.randint(1, 4)]
        else:
            codes = self._sample_codes(column, self.random.randint(1, 5))
        if self.random.random() < 0.3:
            return codes
        prefix_length = 3 if column == "diagnoses" else self.random.randint(3, 5)
        return [code[:prefix_length] + "*" for code in codes]

    def _sample_codes(self, column: str, count: int) -> list[str]:
        weights = self._code_weights[column]
        return self.random.choices(self._codes[column], cum_weights=weights, k=count)
