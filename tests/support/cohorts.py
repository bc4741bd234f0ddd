"""Networks for cohort tests, each with its source rows in `network.database` (DuckDB)."""

import csv
from contextlib import contextmanager

import duckdb

from stickystats.atlas.omop import build_omop_document
from stickystats.demo.events import CONCEPTS_PATH, EVENT_SCHEMA_PATH, write_event_site
from stickystats.ingest.load import LoadOptions
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.steward.operations import publish_snapshot
from tests.support.network import start_network

NETWORK_OPTIONS = {"budget": "rho=1000000000", "replica_count": 1, "coordinator_count": 1}
SITE_ROW_COUNT = 10_000

# The new users of an NSAID, as in the tutorial, with their follow-up to a bleed.
NEW_USERS_SQL = """
CREATE VIEW new_users AS
WITH entries AS (
    SELECT patient_id, min(start) AS entry, arg_min(code, start) LIKE 'M01AH%' AS has_coxib
    FROM drugs WHERE code LIKE 'M01A%' GROUP BY patient_id),
followed AS (
    SELECT entries.*, sex, year(entry) - birth_year AS age, entry - periods.start AS prior_days,
        least(periods."end", entry + 730) AS last_day,
        (SELECT min(start) FROM conditions c
         WHERE c.patient_id = entries.patient_id AND code LIKE 'K92%' AND start > entry) AS bleed
    FROM entries JOIN periods USING (patient_id) JOIN patients USING (patient_id))
SELECT *, coalesce(bleed <= last_day, false) AS has_bled, least(bleed, last_day) - entry AS days
FROM followed
"""


def build_exists_sql(table, code_pattern, condition="true"):
    """Return a condition on a row of `new_users`. The event's alias is `x`."""
    return f"""EXISTS (SELECT 1 FROM {table} x
        WHERE x.patient_id = new_users.patient_id AND code LIKE '{code_pattern}' AND {condition})"""


def select_value(network, sql):
    return network.database.sql(sql).fetchall()[0][0]


def count_new_users(network, *conditions):
    where = " AND ".join(f"({condition})" for condition in ("true", *conditions))
    return select_value(network, f"SELECT count(*) FROM new_users WHERE {where}")


def publish_clinical(network, directory, row_count=SITE_ROW_COUNT):
    """Write each site's files under `directory`, and return the names of the event tables."""
    for index, site in enumerate(network.sites):
        source, events = write_event_site(directory / site, index, row_count, seed=1)
        options = LoadOptions(event_paths=tuple(events.items()))
        publish_snapshot(network.directory / site, "clinical", "s1", [source], options=options)
    return list(events)


@contextmanager
def start_clinical_network(directory, **options):
    """The demo's dataset `clinical`, on two sites."""
    build_vocabulary(CONCEPTS_PATH, vocabulary_path := directory / "vocabulary")
    options = NETWORK_OPTIONS | {"vocabulary_path": vocabulary_path} | options
    with start_network(directory, schema_path=EVENT_SCHEMA_PATH, **options) as network:
        event_tables = publish_clinical(network, directory)
        network.database = duckdb.connect()
        for table in ("patients", *event_tables):
            network.database.sql(f"""CREATE TABLE {table} AS
                SELECT * REPLACE (parse_dirpath(filename) || patient_id AS patient_id)
                FROM read_parquet('{directory}/site-*/{table}.parquet', filename = true)""")
        network.database.sql(NEW_USERS_SQL)
        network.url = next(iter(network.urls.values()))
        yield network


# Id, name, domain, vocabulary, standard flag, code.
_OMOP_CONCEPTS = (
    (10, "Diabetes mellitus", "Condition", "SNOMED", "S", "73211009"),
    (11, "Type 2 diabetes mellitus", "Condition", "SNOMED", "S", "44054006"),
    (12, "Type 1 diabetes mellitus", "Condition", "SNOMED", "S", "46635009"),
    (13, "Adult-onset diabetes", "Condition", "ICD10CM", "", "E11"),
    (14, "Diabetes of both types", "Condition", "ICD10CM", "", "E13"),
    (15, "Glucose disorders", "Condition", "MedDRA", "C", "10018424"),
    (20, "metformin", "Drug", "RxNorm", "S", "6809"),
    (8532, "FEMALE", "Gender", "Gender", "S", "F"),
    (8507, "MALE", "Gender", "Gender", "S", "M"),
)
_OMOP_TABLES_SQL = {
    "person": """i AS person_id, 1940 + i % 50 AS birth_year,
        if(i % 3 = 0, '8532', '8507') AS gender_concept FROM range(3000) t(i)""",
    "observation_period": """i AS person_id, DATE '2010-01-01' AS start,
        DATE '2020-01-01' AS "end" FROM range(3000) t(i)""",
    "condition_occurrence": """i AS person_id, DATE '2010-01-01' + (i % 900)::INT AS start,
        start AS "end", if(i % 5 = 0, '12', '11') AS code FROM range(2000) t(i)""",
    "drug_exposure": """i AS person_id, DATE '2011-06-01' AS start, start AS "end", '20' AS code
        FROM range(0, 3000, 2) t(i)""",
}


def _write_athena_files(directory):
    fields = ["id", "name", "domain_id", "vocabulary_id", "standard", "code", "class_id"]
    names = {"standard": "standard_concept", "domain_id": "domain_id"}
    names["vocabulary_id"] = "vocabulary_id"
    header = [*(names.get(field, f"concept_{field}") for field in fields), "invalid_reason"]
    tables = {
        "concept": [header, *[(*row, "Finding", "") for row in _OMOP_CONCEPTS]],
        "concept_ancestor": [
            ("ancestor_concept_id", "descendant_concept_id", "min_levels_of_separation"),
            *[(10, 11, 1), (10, 12, 1), (15, 11, 1), (15, 12, 1)],
        ],
        "concept_relationship": [
            ("concept_id_1", "concept_id_2", "relationship_id", "invalid_reason"),
            *[(*pair, "Maps to", "") for pair in [(13, 11), (14, 11), (14, 12), (15, 11)]],
        ],
    }
    directory.mkdir()
    for name, rows in tables.items():
        with (directory / f"{name}.csv").open("w", newline="") as file:
            csv.writer(file).writerows(rows)
    return directory


def _format_omop_schema(database):
    """Return the OMOP schema's TOML, with only the tables and columns that `database` has."""
    document = build_omop_document()
    lines = [f'{name} = "{document[name]}"' for name in ("dataset", "key", "observation_periods")]
    for table in _OMOP_TABLES_SQL:
        section = "columns" if table == "person" else f"events.{table}"
        declarations = document["columns"] if table == "person" else document["events"][table]
        for column in database.table(table).columns[1:]:
            lines.append(f"[{section}.{column}]")
            lines += [
                f'{name} = "{value}"' if isinstance(value, str) else f"{name} = {value}"
                for name, value in declarations[column].items()
            ]
    return "\n".join(lines)


@contextmanager
def start_omop_network(directory):
    """One site with a few tables of the OMOP schema, and an Athena vocabulary."""
    database, paths = duckdb.connect(), {}
    for table, sql in _OMOP_TABLES_SQL.items():
        database.sql(f"CREATE TABLE {table} AS SELECT {sql}")
        paths[table] = directory / f"{table}.csv"
        database.table(table).write_csv(str(paths[table]))
    (schema_path := directory / "schema.toml").write_text(_format_omop_schema(database))
    vocabulary_path = directory / "vocabulary"
    build_vocabulary(_write_athena_files(directory / "athena"), vocabulary_path)
    options = NETWORK_OPTIONS | {"schema_path": schema_path, "vocabulary_path": vocabulary_path}
    with start_network(directory, site_count=1, **options) as network:
        source = paths.pop("person")
        network.publish_all(source=source, options=LoadOptions(event_paths=tuple(paths.items())))
        network.database, network.url = database, next(iter(network.urls.values()))
        yield network
