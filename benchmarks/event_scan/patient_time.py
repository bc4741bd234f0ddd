"""Compares the time that the costliest patients add to a request with the bound of work.py."""

import statistics
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.event_scan import facts
from benchmarks.event_scan.measurement import bind_expression, evaluate_release, measure_cpu_ms
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.store.events.plan import plan_release

_OTHER_PATIENT_COUNT, _OTHER_EVENT_COUNT = 500, 40
_FIRST_CODE, _DAY_COUNT = 100_000, 65_000
# A patient's events, distinct codes and periods. Every second code is in the sets.
_PATIENTS = [(65_534, 1, 1), (65_534, 100, 1), (65_534, 65_534, 1), (32_767, 100, 32_000)]
CODE_SETS = {
    name: {"codes": [str(_FIRST_CODE + 2 * index) for index in range(count)]}
    for name, count in (("few", 100), ("many", 65_534))
}
# These limits are in no order, so that searches miss the caches.
_RANGE = "facts[few] b WHERE b.start BETWEEN a.start - a.value AND a.start + a.value"
_RECTANGLE = (
    "(facts[few] c UNTIL c.start + c.value) b WHERE b.start BETWEEN a.start - a.value AND "
    "a.start + a.value AND b.end BETWEEN a.start + 9000 AND a.start + 9000 + a.value"
)
_YEAR = "facts[few] b WHERE b.start BETWEEN a.start - 365 AND a.start"
PROBES = [
    "exists(facts[few])",
    "count(facts[few]) > 9",
    "exists(facts)",
    "exists(facts[many] a WHERE a.value > 9)",
    "last(facts[few]).value > 9",
    "exists(facts[few] b WHERE b.start > first(facts[few]).start + 9)",
    "exists(facts[few] a WHERE a.value / birth_year > 9)",
    "exists(facts[few] a WHERE has_code(a.code, many) AND year(a.start) > a.value)",
    "sum(facts[few].value) * 100000 > birth_year",
    "count_distinct(facts[few].value) > 9",
    "exists(facts[few] a WHERE a.start BETWEEN a.period_start AND a.period_end)",
    "count(eras(facts[few] a UNTIL a.period_end, 1)) > 9",
    # Semi-joins, whose selections are most of the work.
    "exists(facts[few] a WHERE exists(facts b WHERE b.start < a.start))",
    "exists(facts a WHERE a.value > 9 AND exists(facts[few] b WHERE b.start < a.start))",
    f"exists(facts[few] a WHERE exists({_YEAR}))",
    f"exists(facts[few] a WHERE exists({_YEAR} AND b.value = a.value))",
    f"exists(facts[few] a WHERE first({_YEAR}).value > 9)",
    f"exists(facts[few] a WHERE sum(({_YEAR}).value) * 100000 > a.value)",
    *(
        f"exists(facts[few] a WHERE {aggregate.format(window)} > 9)"
        for window in (_RANGE, _RECTANGLE)
        for aggregate in ("count({})", "max(({}).value)", "count_distinct(({}).value)")
    ),
]


def build_store(directory, event_count, code_count, period_count, other_count=_OTHER_PATIENT_COUNT):
    """Patient 0 has the given counts, and the others are the same in every store.

    Those beyond the first _OTHER_PATIENT_COUNT have no code of CODE_SETS.
    """
    generator, ids = np.random.default_rng(0), np.arange(other_count + 1)
    keys = np.r_[ids[1:].repeat(_OTHER_EVENT_COUNT), np.zeros(event_count, np.int64)]
    others = generator.integers(200, size=len(keys) - event_count)
    others[_OTHER_PATIENT_COUNT * _OTHER_EVENT_COUNT :] |= 1
    period_days = 2 * np.r_[0 * ids[1:], np.arange(period_count)]
    tables = {
        "patients": {"id": ids, "birth_year": 1930 + ids % 90},
        "facts": {
            "id": keys,
            "start": facts.convert_days(generator.integers(_DAY_COUNT, size=len(keys))),
            "code": _FIRST_CODE + np.r_[others, 2 * (np.arange(event_count) % code_count)],
            "value": generator.integers(_DAY_COUNT, size=len(keys)),
        },
        "periods": {
            "id": np.r_[ids[1:], np.zeros(period_count, np.int64)],
            "start": facts.convert_days(period_days),
            "end": facts.convert_days(period_days + 1),
        },
    }
    facts.write_tables(directory, tables)
    return facts.load_store(directory)


def measure_added_ms(stores, release, round_count):
    """Return each later store's median CPU time minus that of the first, measured alternately."""
    rounds = [
        [measure_cpu_ms(evaluate_release, store, release, run_count=1) for store in stores]
        for _ in range(round_count)
    ]
    return [
        statistics.median(row[index] - row[0] for row in rounds) for index in range(1, len(stores))
    ]


def check_patient_time(arguments):
    compiler, ratios = Compiler(Graph(facts.SCHEMA), CODE_SETS, {}), []
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        stores = [
            build_store(Path(name) / str(index), *counts)
            for index, counts in enumerate([(1, 1, 1), *_PATIENTS])
        ]
        print("Added ms, per patient             Bound ms  Ratio  Request")
        for text in PROBES:
            release = bind_expression(compiler, text)
            bound_ms = 1000 * plan_release(release, facts.SCHEMA).patient_time_s
            added_ms = measure_added_ms(stores, release, 7 if bound_ms > 30 else 41)
            ratios.append(max(added_ms) / bound_ms)
            columns = "".join(f"{value:8.2f}" for value in added_ms)
            print(f"{columns} {bound_ms:9.2f} {ratios[-1]:6.2f}  {text}", flush=True)
    if max(ratios) > 1:
        raise SystemExit(f"a patient added {max(ratios):.2f} times the bound")
