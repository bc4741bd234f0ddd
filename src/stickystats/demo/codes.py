"""Code vocabularies of the synthetic dataset: ICD-10-style diagnoses and ATC-style medications.

The codes in CONDITIONS are real. The rest are generated with the prefix structure of the real
systems and Zipf-distributed frequencies. The vocabularies are the same for every site and seed.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import Literal

import numpy as np
from numpy.typing import NDArray

CodeColumn = Literal["diagnoses", "medications"]

VOCABULARY_SIZE = 10_000
_VOCABULARY_SEED = 20_270_101


@dataclass(frozen=True)
class Condition:
    """A common chronic condition. Codes are listed in descending order of frequency."""

    name: str
    prevalence_at_20: float
    prevalence_at_75: float
    diagnoses: str
    medications: str


CONDITIONS = (
    Condition("hypertension", 0.025, 0.52, "I10 I11.9 I12.9", "C09AA03 C08CA01 C09CA01 C03AA03"),
    Condition("diabetes", 0.01, 0.22, "E11.9 E11.65 E11.22 E13.9", "A10BA02 A10AE04 A10BK03"),
    Condition("dyslipidemia", 0.015, 0.40, "E78.5 E78.2 E78.00", "C10AA05 C10AA07 C10AA01"),
    Condition("coronary_disease", 0.001, 0.13, "I25.10 I25.2 I21.4", "B01AC06 C07AB02 B01AC04"),
    Condition("heart_failure", 0.0005, 0.06, "I50.9 I50.22 I50.32", "C03CA01 C07AG02 C03DA01"),
    Condition("kidney_disease", 0.001, 0.11, "N18.3 N18.9 N18.4 N18.6", "C03CA01 B03XA02"),
    Condition("copd", 0.001, 0.08, "J44.9 J44.1 J43.9", "R03BB04 R03AK06 R03AC02"),
    Condition("asthma", 0.09, 0.06, "J45.909 J45.20 J45.40", "R03AC02 R03DC03 R03BA05"),
    Condition("depression", 0.09, 0.12, "F32.9 F33.1 F41.1", "N06AB06 N06AB10 N06AX12"),
    Condition("reflux", 0.03, 0.20, "K21.9 K21.00", "A02BC01 A02BC02 A02BA03"),
)

# Prefix letter: (second-level code count, relative frequency, age of highest frequency).
_ICD_CHAPTERS = {
    "A": (90, 0.4, 20), "B": (90, 0.6, 15), "C": (96, 0.6, 72), "D": (89, 0.8, 58),
    "E": (89, 1.5, 60), "F": (90, 1.3, 32), "G": (90, 1.0, 58), "H": (95, 1.0, 40),
    "I": (99, 1.5, 78), "J": (99, 1.6, 10), "K": (95, 1.2, 52), "L": (99, 0.9, 28),
    "M": (99, 2.0, 62), "N": (99, 1.1, 56), "O": (99, 0.3, 29), "P": (96, 0.1, 0),
    "Q": (99, 0.15, 3), "R": (99, 2.4, 45), "S": (99, 0.9, 22), "T": (88, 0.4, 38),
    "Z": (99, 2.2, 40),
}  # fmt: skip
_ATC_GROUPS = {
    "A": (16, 1.6, 58), "B": (6, 0.7, 74), "C": (10, 1.6, 74), "D": (11, 0.8, 24),
    "G": (4, 0.7, 38), "H": (5, 0.7, 52), "J": (7, 1.7, 14), "L": (4, 0.3, 66),
    "M": (9, 1.1, 56), "N": (7, 2.0, 48), "P": (3, 0.1, 20), "R": (7, 1.2, 16),
    "S": (3, 0.5, 50), "V": (10, 0.2, 55),
}  # fmt: skip


@dataclass(frozen=True)
class Vocabulary:
    """Parallel arrays over the codes of one column, in descending order of `weights`."""

    codes: tuple[str, ...]
    weights: NDArray[np.float64]
    peak_ages: NDArray[np.float64]


def _generate_icd_families(random: np.random.Generator) -> Iterator[list[str]]:
    """Yield the codes of each three-character category."""
    for letter, (category_count, _, _) in _ICD_CHAPTERS.items():
        for number in range(category_count):
            category = f"{letter}{number:02d}"
            codes = []
            for digit in random.permutation(10)[: random.integers(0, 8)]:
                child_count = random.integers(2, 6) if random.random() < 0.25 else 0
                children = [f"{category}.{digit}{child}" for child in range(child_count)]
                codes += children or [f"{category}.{digit}"]
            yield codes or [category]


def _generate_atc_families(random: np.random.Generator) -> Iterator[list[str]]:
    """Yield the codes of each five-character chemical subgroup."""
    for letter, (subgroup_count, _, _) in _ATC_GROUPS.items():
        for number in range(1, subgroup_count + 1):
            for third in "ABCDEFX"[: random.integers(2, 8)]:
                for fourth in "ABCDEFX"[: random.integers(1, 8)]:
                    prefix = f"{letter}{number:02d}{third}{fourth}"
                    yield [f"{prefix}{index:02d}" for index in range(1, random.integers(3, 13))]


@cache
def get_vocabulary(column: CodeColumn) -> Vocabulary:
    """Return the VOCABULARY_SIZE codes of `column`, with weights that sum to 1."""
    random = np.random.default_rng(_VOCABULARY_SEED)
    is_diagnosis = column == "diagnoses"
    chapters = _ICD_CHAPTERS if is_diagnosis else _ATC_GROUPS
    families = list((_generate_icd_families if is_diagnosis else _generate_atc_families)(random))
    condition_codes = [code for entry in CONDITIONS for code in getattr(entry, column).split()]
    entries: dict[str, tuple[float, float]] = {}
    for family_rank, family in zip(random.permutation(len(families)), families, strict=True):
        _, chapter_weight, chapter_age = chapters[family[0][0]]
        peak_age = chapter_age + random.normal(0, 10)
        for code_rank, code in enumerate(family):
            weight = chapter_weight * (family_rank + 12.0) ** -1.25 * (code_rank + 1.0) ** -1.5
            entries[code] = (weight, peak_age)
    # Most occurrences of a condition's codes come from its prevalence, not from these weights.
    condition_weight = sorted(weight for weight, _ in entries.values())[-100]
    entries |= dict.fromkeys(condition_codes, (condition_weight, 65.0))
    codes = sorted(entries, key=lambda code: -entries[code][0])[:VOCABULARY_SIZE]
    weights, peak_ages = np.array([entries[code] for code in codes]).T
    return Vocabulary(tuple(codes), weights / weights.sum(), peak_ages)
