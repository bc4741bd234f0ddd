"""A store of enough blocks for several threads, with each patient's expected values."""

import random
from collections import Counter
from functools import cache
from pathlib import Path
from typing import NamedTuple

from stickystats.query.request import ReleaseRequest, canonicalize_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.binding import bind_statistics
from stickystats.store.events.layout import BLOCK_PATIENTS
from stickystats.store.events.plan import plan_release
from tests.support.events.stores import PatientStore

SCHEMA = parse_schema("""
dataset = "clinical"
key = "patient_id"
max_events = 8

[columns]
age = { type = "integer", min = 0, max = 100 }
tags = { type = "codes", pattern = "[a-z]+" }

[events.labs]
start = { type = "date", min = 1970-01-01, max = 1970-12-31 }
code = { type = "code", pattern = "[0-9]+" }
value = { type = "integer", min = 0, max = 1000000000000 }

[events.visits]
start = { type = "date", min = 1970-01-01, max = 1970-12-31 }
""")
ROW_COUNT = 40 * BLOCK_PATIENTS + 1000
_CODES = [f"{index:03}" for index in range(0, 1000, 25)]
_CODE_SETS = {
    "low": {"codes": ["0*", "1*", "2*"]},
    "even": {"codes": [f"{index:03}" for index in range(0, 1000, 2)]},
    "absent": {"codes": ["001"]},
}
_CELL_COUNT = 8
EXPRESSIONS = {
    "count(labs)": lambda row: len(row["labs"]),
    "count(visits)": lambda row: len(row["visits"]),
    "count(labs[absent])": lambda row: 0,
    "count(labs[even] a WHERE a.value > 500000000000) + count(visits)": lambda row: (
        sum(int(lab["code"]) % 2 == 0 and lab["value"] > 5 * 10**11 for lab in row["labs"])
        + len(row["visits"])
    ),
    "count(labs[low] a WHERE age > 40 AND exists(visits b WHERE b.start < a.start))": lambda row: (
        sum(
            lab["code"] < "3" and any(visit["start"] < lab["start"] for visit in row["visits"])
            for lab in row["labs"] * (row["age"] > 40)
        )
    ),
    "if(has_code(tags, 'a'), count(labs), 0)": lambda row: len(row["labs"]) * ("a" in row["tags"]),
}


class LargeStore(NamedTuple):
    directory: Path
    histograms: dict[str, list[int]]

    def get_histogram(self, text):
        return [*self.histograms[text], 0]  # The last cell is for null.


def create_large_store(directory):
    generator = random.Random(0)
    patients = [
        {
            "age": generator.randrange(100),
            "tags": [generator.choice("ab")],
            "labs": [
                {
                    "start": generator.randrange(300),
                    "code": generator.choice(_CODES),
                    "value": generator.randrange(10**12),
                }
                for _ in range(generator.randrange(4))
            ],
            "visits": [{"start": generator.randrange(300)}] * generator.randrange(2),
        }
        for _ in range(ROW_COUNT)
    ]
    PatientStore(SCHEMA, patients, directory, BLOCK_PATIENTS)
    counts = {text: Counter(map(function, patients)) for text, function in EXPRESSIONS.items()}
    return LargeStore(
        directory, {text: [counts[text][cell] for cell in range(_CELL_COUNT)] for text in counts}
    )


@cache
def plan_expression(text):
    axis = {"column": "result", "edges": list(range(_CELL_COUNT + 1))}
    request = ReleaseRequest(
        dataset="clinical",
        statistics=[{"kind": "histogram", "by": [axis], "rho": "1"}],
        define={"result": text},
        code_sets=_CODE_SETS,
    )
    return plan_release(
        bind_statistics(canonicalize_request(request, SCHEMA), SCHEMA, None), SCHEMA
    )
