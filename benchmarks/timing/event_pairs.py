"""Computes how many pairs of requests detect a patient at `max_events`, from the kernel's CPU time.

    python -m benchmarks timing.event_pairs [--library DIRECTORY]

It measures requests at the limits, and each definition of a checkout of OHDSI's PhenotypeLibrary.
The exit status is 1 if one needs fewer than 100,000 pairs.
"""

import argparse
import json
import math
import tempfile
from bisect import bisect_left
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.event_scan import facts, omop_export, patient_time
from benchmarks.event_scan.measurement import bind_expression, measure_cpu_ms
from benchmarks.timing import Z_SCORE
from stickystats.atlas.cohort import import_cohort
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.work import check_event_work
from stickystats.store.events.plan import plan_release
from stickystats.store.scan.delay import MAX_DELAY_RATIO
from tests.atlas.definitions import SCHEMA as OMOP_SCHEMA
from tests.support.events.fixtures import MemoryVocabulary
from tests.support.events.stores import PatientStore

MIN_PAIR_COUNT = 100_000
_MAX_REPEAT_COUNT = 2000
_WINDOW = "facts[few] b WHERE b.start BETWEEN a.start - a.value - {0} AND a.start + a.value"
_RECTANGLE = (
    "(facts[few] c UNTIL c.start + c.value) b WHERE b.start BETWEEN a.start - a.value - {0} AND "
    "a.start + a.value AND b.end BETWEEN a.start + 9000 AND a.start + 9000 + a.value"
)
# A request has as many variants of one of these as the limits allow.
_CRITERIA = {
    "filters": "count(facts[many] a WHERE a.value > a.start - DATE '1970-01-01' - {0}) > 9",
    "quotients": "exists(facts[few] a WHERE (a.value + {0}) / birth_year > 9)",
    "sorts": "count(eras(facts[few] a UNTIL a.start + a.value, {0})) > 9",
    "fixed windows": "exists(facts[few] a WHERE exists(facts[few] b WHERE b.value > {0} AND "
    "b.start BETWEEN a.start - {0} AND a.start))",
    "sources": "exists(facts) AND exists(facts a WHERE a.code IN ('100000', '{0}') "
    "AND a.value > 9 AND NOT exists(facts b WHERE b.value > 9 AND b.start < a.start))",
    "window extremes": f"exists(facts[few] a WHERE max(({_WINDOW}).value) > 9)",
    "rectangle counts": f"exists(facts[few] a WHERE count({_RECTANGLE}) > 9)",
    "rectangle extremes": f"exists(facts[few] a WHERE max(({_RECTANGLE}).value) > 9)",
}
_PATIENTS = [(1, 1, 1), (65_534, 1, 1), (65_534, 100, 1), (65_534, 65_534, 1)]
_PATIENT_CODES = [str(code) for code in range(100, 200)]
_SHARED_CODE = "99"  # It is in every set, since a window skips patients without an outer event.


def count_pairs(bound_ms: float, added_ms: float) -> float:
    """With that many, an efficient test at 99.99% confidence succeeds half the time."""
    fisher_information = (2 * math.pi / (MAX_DELAY_RATIO * bound_ms)) ** 2
    return 2 * Z_SCORE**2 / (fisher_information * max(added_ms, 1e-3) ** 2)


def measure_release(stores, release) -> tuple[float, float]:
    """Return the time that the delay hides and the largest difference from store 0, in ms."""
    plan = plan_release(release, stores[0].manifest.schema)
    bound_ms = 1000 * plan.patient_time_s
    durations_ms = np.empty((5 if bound_ms > 30 else 11, len(stores)))
    for row in durations_ms:
        for index in np.random.permutation(len(stores)):
            row[index] = measure_cpu_ms(stores[index].evaluate_plan, plan, False, run_count=1)
    return bound_ms, np.abs(np.median(durations_ms - durations_ms[:, :1], axis=0)).max()


def bind_repeats(criterion: str, count: int):
    """Return None if the request exceeds a limit."""
    definitions = {f"c{index}": criterion.format(index + 1) for index in range(count)}
    try:
        compiler = Compiler(Graph(facts.SCHEMA), patient_time.CODE_SETS, definitions)
        release = bind_expression(compiler, " OR ".join(definitions))
        check_event_work(release.nodes.values(), facts.SCHEMA)
    except InvalidRequest:
        return None
    return release


def measure_limits(directory: Path) -> list[float]:
    stores = [
        patient_time.build_store(directory / str(index), *counts)
        for index, counts in enumerate(_PATIENTS)
    ]
    print("Criteria  Bound ms  Added ms       Pairs")
    pair_counts = []
    for name, criterion in _CRITERIA.items():
        bind_count = partial(bind_repeats, criterion)
        counts = range(1, _MAX_REPEAT_COUNT + 1)
        count = bisect_left(counts, True, key=lambda it, bind=bind_count: bind(it) is None)
        bound_ms, added_ms = measure_release(stores, bind_count(count))
        pair_counts.append(count_pairs(bound_ms, added_ms))
        figures = f"{count:8} {bound_ms:9.1f} {added_ms:9.1f} {pair_counts[-1]:11,.0f}"
        print(f"{figures}  {name}", flush=True)
    return pair_counts


def build_omop_store(directory: Path, table: str | None):
    """The one patient has an event in each table, and all other events in `table`."""
    generator, count = np.random.default_rng(0), OMOP_SCHEMA.max_events - len(OMOP_SCHEMA.tables)
    first_day = OMOP_SCHEMA.tables[0].columns[0].minimum
    patient = {"birth_year": 1950, "gender_concept": [], "race_concept": []}
    patient |= {"ethnicity_concept": []} | {item.name: [] for item in OMOP_SCHEMA.tables}

    def create_event(name: str, **fields):
        columns = OMOP_SCHEMA.find_table(name).columns
        return {column.name: fields.get(column.name) for column in columns}

    for name in (item.name for item in OMOP_SCHEMA.tables):
        fields = {"code": _SHARED_CODE, "source_code": _SHARED_CODE}
        patient[name].append(create_event(name, start=first_day, end=first_day + 65_300, **fields))
    days = (first_day + generator.integers(65_000, size=count if table else 0)).tolist()
    for day, code in zip(days, generator.choice(_PATIENT_CODES, count).tolist(), strict=False):
        fields = {"start": day, "end": day + day * 7919 % 300, "code": code, "source_code": code}
        patient[table].append(create_event(table, **fields, visit=day * 7919 % 65_000))
    directory.mkdir()
    return PatientStore(OMOP_SCHEMA, [patient], directory).store


def measure_library(directory: Path, library: Path) -> list[float]:
    """The patient's codes are in each concept set in turn, as descendants of its concepts."""
    stores, rows = {None: build_omop_store(directory / "none", None)}, []
    for path in sorted((library / "inst/cohorts").glob("*.json")):
        definition, results = json.loads(path.read_bytes()), []
        fields = import_cohort(definition)
        table_sets = [item for item, _ in omop_export.list_table_sets([definition])]
        for table, concepts in table_sets:
            if table not in stores:
                stores[table] = build_omop_store(directory / table, table)
            descendants = {str(items[0]): [_SHARED_CODE] for _, items in table_sets}
            descendants[str(concepts[0])] += _PATIENT_CODES
            graph = Graph(OMOP_SCHEMA, MemoryVocabulary("omop", {}, descendants, {}))
            compiler = Compiler(graph, fields["code_sets"], fields["define"])
            release = bind_expression(compiler, "exists(cohort)")
            results.append(measure_release([stores[None], stores[table]], release))
        if results:
            bound_ms, added_ms = max(results, key=lambda item: item[1] / item[0])
            rows.append((bound_ms, added_ms, count_pairs(bound_ms, added_ms)))
            if added_ms > bound_ms:
                print(f"{path.name} added {added_ms:.2f} ms, and its bound is {bound_ms:.2f}")
    print(f"Percentile of {len(rows)} definitions, per column\n  Bound ms  Added ms       Pairs")
    for percent in (0, 50, 90, 99, 100):
        bound_ms, added_ms, pair_count = np.percentile(rows, percent, axis=0)
        print(f"{bound_ms:10.2f} {added_ms:9.2f} {pair_count:11,.0f}  p{percent}")
    return [row[2] for row in rows]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--library", type=Path, help="a checkout of OHDSI's PhenotypeLibrary")
    parser.add_argument("--skip-limits", action="store_true", help="measure the library alone")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="timing-") as name:
        pair_counts = [] if arguments.skip_limits else measure_limits(Path(name))
        if arguments.library:
            pair_counts += measure_library(Path(name), arguments.library)
    print(f"The fewest pairs: {min(pair_counts):,.0f}")
    return int(min(pair_counts) < MIN_PAIR_COUNT)
