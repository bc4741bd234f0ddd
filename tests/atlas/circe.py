"""Compares imported definitions, on a store and on the reference evaluator, with Circe's SQL.

    python -m tests.atlas.circe DEFINITION_DIRECTORY [--sql-directory DIRECTORY]

Without --sql-directory, which holds the NAME.sql that Circe generated for each NAME.json, the SQL
comes from duckcdm's port of Circe. The exit status is 1 if a difference is not due to ties.
"""

import argparse
import json
import random
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from duckcdm.circe import build_cohort_query
from duckcdm.sqlrender import render, translate

from stickystats.query.errors import InvalidRequest
from stickystats.query.events import operations as ops
from stickystats.query.events.graph import Graph
from stickystats.query.schema.units import parse_date
from tests.atlas.cdm import generate_database, read_patients, read_vocabulary
from tests.atlas.definitions import SCHEMA, compile_cohort
from tests.support.events.evaluator import Evaluator
from tests.support.events.stores import PatientStore

_TIE_ORDER_COUNT = 300


class Comparison(NamedTuple):
    person_count: int  # In Circe's cohort.
    tied_ids: list  # Persons who have Circe's eras only under another order of same-day events.
    differing_ids: list


class _RandomTieEvaluator(Evaluator):
    """Circe orders same-day events by row id, or not at all."""

    def __init__(self, patient, seed):
        super().__init__(SCHEMA, patient)
        self.random = random.Random(seed)

    def compute_events(self, node, event):
        events = super().compute_events(node, event)
        if not (events and isinstance(node.operation, ops.First | ops.Last)):
            return events
        candidates = self.evaluate_node(node.operands[0], event)
        return [
            self.random.choice([row for row in candidates if row["start"] == events[0]["start"]])
        ]


def translate_sql(sql):
    """Translate Circe's template dialect to DuckDB's."""
    schemas = {
        f"{name}_database_schema": "main" for name in ("cdm", "vocabulary", "target", "results")
    }
    sql = sql.replace("{1 != 0 & ", "{0 != 0 & ")  # Omits the statistics of inclusion rules.
    sql = render(sql, target_cohort_table="cohort", target_cohort_id=1, generateStats=0, **schemas)
    return translate(sql, "duckdb")


def run_circe(connection, sql):
    """Return each person's sorted (start, end) pairs. `sql` is in Circe's template dialect."""
    connection.execute(translate_sql(sql))
    eras = defaultdict(list)
    for _, person_id, start, end in connection.execute("FROM cohort ORDER BY ALL").fetchall():
        eras[person_id].append((parse_date(start), parse_date(end)))
    return eras


def _evaluate_store(cohort, patients):
    """Return each patient's eras from a store, by selecting the first of those that remain."""
    add_node, eras, remaining = Graph(SCHEMA).add_node, [[] for _ in patients], cohort
    field = add_node(ops.Field("start"), cohort.origin)
    with tempfile.TemporaryDirectory() as directory:
        store = PatientStore(SCHEMA, patients, Path(directory))
        while True:
            first = add_node(ops.First(), remaining)
            dates = [add_node(ops.Aggregate("only", name), first) for name in ("start", "end")]
            rows = store.evaluate_nodes(dates)
            if all(start is None for start, _ in rows):
                return eras
            for patient_eras, (start, end) in zip(eras, rows, strict=True):
                patient_eras += [(start, end)] * (start is not None)
            dates[0].depth = 0  # The chain of eras can exceed a request's limit on depth.
            difference = add_node(ops.Linear((1, -1)), field, dates[0])
            is_later = add_node(ops.InRanges(((1, None),)), difference)
            remaining = add_node(ops.Filter(), cohort, is_later)


def compare_eras(definition, connection, expected_eras):
    cohort = compile_cohort(definition, read_vocabulary(connection))
    comparison = Comparison(len(expected_eras), [], [])

    def list_eras(evaluator):
        return [(era["start"], era["end"]) for era in evaluator.evaluate_node(cohort, None)]

    patients = read_patients(connection, SCHEMA)
    stored_eras = _evaluate_store(cohort, list(patients.values()))
    for (person_id, patient), eras in zip(patients.items(), stored_eras, strict=True):
        expected = expected_eras.get(person_id, [])
        if list_eras(Evaluator(SCHEMA, patient)) != eras:
            comparison.differing_ids.append(person_id)
        elif eras != expected:
            evaluators = map(partial(_RandomTieEvaluator, patient), range(_TIE_ORDER_COUNT))
            is_tie = expected in map(list_eras, evaluators)
            (comparison.tied_ids if is_tie else comparison.differing_ids).append(person_id)
    return comparison


def compare_definition(definition, person_count, seed, sql=None):
    with generate_database(definition, person_count, seed) as connection:
        expected_eras = run_circe(connection, sql or build_cohort_query(definition))
        return compare_eras(definition, connection, expected_eras)


def read_sql(arguments, path):
    directory = arguments.sql_directory
    return directory and (directory / f"{path.stem}.sql").read_text("utf-8")


def _compare_file(arguments, path):
    sql = read_sql(arguments, path)
    try:
        return compare_definition(json.loads(path.read_bytes()), arguments.persons, path.stem, sql)
    except InvalidRequest as error:
        return error


def parse_arguments():
    """Return the arguments, and the paths of the definitions."""
    parser = argparse.ArgumentParser(description="Compare imported definitions with Circe's SQL.")
    parser.add_argument("definition_directory", type=Path)
    parser.add_argument("--sql-directory", type=Path)
    parser.add_argument("--persons", type=int, default=300)
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    if not (paths := sorted(arguments.definition_directory.glob("*.json"))):
        parser.error(f"{arguments.definition_directory} has no .json file")
    return arguments, paths


def main():
    arguments, paths = parse_arguments()
    totals = Counter()
    with ProcessPoolExecutor(arguments.processes) as executor:
        results = executor.map(partial(_compare_file, arguments), paths)
        for path, result in zip(paths, results, strict=True):
            print(f"{path.name}: {result}", flush=True)
            totals.update(definitions=1, refused=int(isinstance(result, InvalidRequest)))
            if isinstance(result, Comparison):
                totals.update(
                    non_empty=int(result.person_count > 0),
                    persons=result.person_count,
                    tied_persons=len(result.tied_ids),
                    differing_persons=len(result.differing_ids),
                )
    print(json.dumps(totals))
    return int(totals["differing_persons"] > 0)


if __name__ == "__main__":
    sys.exit(main())
