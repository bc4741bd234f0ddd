"""Statistics and spellings that the benchmark's traffic lacks."""

import math
import random
import re
from datetime import timedelta
from decimal import Decimal

from stickystats.demo.synthetic import LAST_VISIT_MAXIMUM
from tests.faults.record import Json

EXACT_RHO = "100"  # The oracle's noise bound for a count is then below 1.
PADDING_LENGTH = 24 << 10  # Three padded conditions exceed the 64 KiB from which they are screened.

_Z_95 = 1.959964
_ADJACENT_GRID_COSTS = (("0.00008", "0.0001"), ("0.000032", "0.00004"))
_WHERE_REWORDINGS = ("NOT (NOT ({}))", "({}) AND 1 = 1", "FALSE OR ({})", "({0}) AND ({0})")
_RESPELLINGS = (
    str,
    str.swapcase,
    lambda text: text.replace(" ", "\n\t").replace("(", " ( "),
    lambda text: re.sub(r"\b(age|last_visit|diagnoses)\b", r'"\1"', text),
    lambda text: re.sub(r" ?([<>=,]+) ", r"\1", text),
)
_SYNTAX_ERRORS = ("age >= ", "(age > 1", "age > 1 AND OR smoker", "has_code(diagnoses 'I10')")
# `last_visit` is the sort column, and `sex`, `race` and `age` can be cluster columns.
_VISIT_CONDITIONS = (
    "last_visit > '{}'",
    "last_visit <= '{1}'",
    "last_visit <> '{}'",
    "last_visit BETWEEN '{}' AND '{}'",
    "last_visit NOT BETWEEN '{}' AND '{}'",
    "last_visit NOT IN ('{}', '{}')",
)
_COHORTS = (
    "{}",
    "{} AND sex = 'female'",
    "{} AND age >= 40 AND race IS NOT NULL",
    "{} OR hba1c > 6.4",
    "{} AND NOT has_code(diagnoses, 'I10', 'E11*')",
    "({} OR race = 'asian') AND smoker IS NOT TRUE",
)


def reword_statistic(statistic: Json, source: random.Random) -> Json:
    reworded = dict(statistic)
    parts = source.choice(_WHERE_REWORDINGS).format(statistic["where"]).split("'")
    parts[::2] = map(source.choice(_RESPELLINGS), parts[::2])  # The others are string literals.
    reworded["where"] = "'".join(parts)
    if "by" in statistic:
        reworded["by"] = statistic["by"][::-1]
    unit = "rho" if "rho" in statistic else "epsilon"
    reworded[unit] = f"{Decimal(statistic[unit]):.6f}"
    return reworded


def create_exact_statistics(source: random.Random) -> list[Json]:
    """Return a count, a histogram and a variance, in which an error of one row is visible."""
    day_counts = (source.randint(730, 3650), source.randint(0, 365))
    dates = [str(LAST_VISIT_MAXIMUM - timedelta(day_count)) for day_count in day_counts]
    where = source.choice(_COHORTS).format(source.choice(_VISIT_CONDITIONS).format(*dates))
    axis = {"column": source.choice(["sex", "race", "insurance", "smoker"])}
    statistics = [
        {"kind": "count"},
        {
            "kind": "histogram",
            "by": [{"column": "last_visit", "edges": ["2000-01-01", *dates, "2031-01-01"]}, axis],
        },
        {"kind": "variance", "column": "bmi", "lower": 15, "upper": 60, "by": [axis]},
    ]
    return [statistic | {"where": where, "rho": EXACT_RHO} for statistic in statistics]


def select_margin(site_count: int, source: random.Random) -> tuple[int, str]:
    """Return a count's margin and its rho at `site_count` sites. With fewer, it costs less."""
    cheaper_rho, rho = source.choice(_ADJACENT_GRID_COSTS)
    return round(_Z_95 * math.sqrt((site_count - 0.5) / (2 * float(cheaper_rho)))), rho


def pad_condition(statistic: Json) -> Json:
    return statistic | {"where": statistic["where"] + " " * PADDING_LENGTH}


def create_invalid_count(source: random.Random) -> Json:
    return {"kind": "count", "where": source.choice(_SYNTAX_ERRORS), "rho": "0.05"}
