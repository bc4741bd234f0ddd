"""Compares definitions on a running network, loaded by `--omop`, with Circe's SQL.

    python -m tests.atlas.network DEFINITION_DIRECTORY [--sql-directory DIRECTORY]

Each definition gets its own snapshot, and one release without noise. It has the cohort's persons,
eras, and sums of first starts and last ends. Persons whose eras depend on the order of same-day
events are deleted first, and so are events that end before they start, which a load refuses.
"""

import json
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import tomli_w
from duckcdm.circe import build_cohort_query

from stickystats import Mean
from stickystats.atlas.omop import CDM_TABLES, build_omop_document
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.steward.operations import publish_snapshot
from stickystats.store.options import LoadOptions
from tests.atlas.cdm import generate_database, read_cdm_fields
from tests.atlas.circe import compare_eras, parse_arguments, read_sql, run_circe
from tests.support.network import start_network

_MAX_EVENTS = 2000  # The delay of a release grows with it.
_MAX_VALUE = 50_000
_EXACT_RHO = "1" + "0" * 13
VOCABULARY_QUERIES = {
    "concept": "SELECT * REPLACE (concept_id::TEXT AS concept_name, '' AS domain_id) "
    "FROM (FROM concept UNION ALL BY NAME SELECT 0 AS concept_id)",
    "concept_ancestor": "FROM concept_ancestor",
    "concept_relationship": "FROM concept_relationship",
}
_DEFINITIONS = {
    "era_count": "count(cohort)",
    "first_start": "first(cohort).start - DATE '1970-01-01'",
    "last_end": "last(cohort).end - DATE '1970-01-01'",
}


def _prepare_database(connection, definition, sql):
    """Delete the rows that the module's docstring names. Return Circe's eras of each person."""
    for name, table in CDM_TABLES.items():
        if end := table.sources.get("end"):
            connection.execute(f"DELETE FROM {name} WHERE {end} < {table.sources['start']}")
    eras = run_circe(connection, sql)
    for person_id in compare_eras(definition, connection, eras).tied_ids:
        eras.pop(person_id, None)
        for name in ("person", *CDM_TABLES):
            connection.execute(f"DELETE FROM {name} WHERE person_id = {person_id}")
    return list(eras.values())


def compare_release(definition, person_count, seed, directory, sql=None):
    """Return the released totals and Circe's."""
    (export := directory / "export").mkdir()
    (athena := directory / "athena").mkdir()
    with generate_database(definition, person_count, seed) as connection:
        eras = _prepare_database(connection, definition, sql or build_cohort_query(definition))
        for name in read_cdm_fields():
            query = VOCABULARY_QUERIES.get(name)
            path = (athena if query else export) / f"{name}.parquet"
            connection.sql(query or f"FROM {name}").write_parquet(str(path))
    build_vocabulary(athena, vocabulary_path := directory / "vocabulary")
    schema_path = directory / "omop.toml"
    schema_path.write_text(tomli_w.dumps({"max_events": _MAX_EVENTS} | build_omop_document()))
    options = {"replica_count": 1, "coordinator_count": 1, "vocabulary_path": vocabulary_path}
    with (
        start_network(directory, 1, f"rho={_EXACT_RHO}0", schema_path, **options) as network,
        network.create_client() as client,
    ):
        load = LoadOptions(omop_directory=export, threads=1)
        publish_snapshot(network.directory / "site-01", "omop", "s1", [], options=load)
        statistics = [Mean(name, 0, _MAX_VALUE, rho=_EXACT_RHO) for name in _DEFINITIONS]
        release = client.release("omop", statistics, cohort=definition, define=_DEFINITIONS)
    sums = [result.sites["site-01"].sums[0] for result in release.statistics]
    actual = [sum(sums[0]) // _MAX_VALUE, *(lower_sum for lower_sum, _ in sums)]
    values = [(1, len(items), items[0][0], items[-1][1]) for items in eras]
    return actual, [sum(row[index] for row in values) for index in range(len(actual))]


def _compare_file(arguments, path):
    definition, sql = json.loads(path.read_bytes()), read_sql(arguments, path)
    with tempfile.TemporaryDirectory() as name:
        try:
            return compare_release(definition, arguments.persons, path.stem, Path(name), sql)
        except Exception as error:
            return repr(error), None


def main():
    arguments, paths = parse_arguments()
    failure_count = 0
    with ProcessPoolExecutor(arguments.processes) as executor:
        results = executor.map(partial(_compare_file, arguments), paths)
        for path, (actual, expected) in zip(paths, results, strict=True):
            failure_count += actual != expected
            outcome = "equal" if actual == expected else f"FAILED: expected {expected}"
            print(f"{path.name}: {actual} {outcome}", flush=True)
    print(f"{failure_count} of {len(paths)} definitions failed")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
