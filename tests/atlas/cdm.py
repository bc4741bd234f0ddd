"""An OMOP CDM database in DuckDB: random rows that suit one definition, and a reader for them.

The tables and fields come from duckcdm's copy of the CDM 5.4 specification.
"""

import csv
import random
import re
from collections import defaultdict
from datetime import date, timedelta
from functools import cache
from importlib.resources import files

import pyarrow as pa

from stickystats.atlas.omop import CDM_TABLES, PERSON_SOURCES
from tests.support.events.fixtures import MemoryVocabulary
from tests.support.oracle import connect_database

# Each concept has one descendant and one source concept, whose ids differ from its own in one bit.
CHILD_MASK, SOURCE_MASK = 2**29, 2**28
_OTHER_TABLES = "person provider care_site concept concept_ancestor concept_relationship"
_SQL_TYPES = {"integer": "BIGINT", "date": "DATE", "float": "DOUBLE"}
_DAYS = (1, 2, 7, 14, 30, 31, 90, 180, 365, 366, 700)
_DAY_OFFSETS = [0] * 8 + [sign * days for sign in (-1, 1) for days in _DAYS]
_LOOKUP_ROW_COUNT = 8  # Of providers, and of care sites.


@cache
def read_cdm_fields():
    """Return each table's fields, with their SQL types."""
    tables = {name: {} for name in [*CDM_TABLES, *_OTHER_TABLES.split()]}
    for row in csv.DictReader((files("duckcdm") / "omop/cdm_fields.csv").read_text().splitlines()):
        if row["version"] == "5.4" and row["table"] in tables:
            tables[row["table"]][row["field"]] = _SQL_TYPES.get(row["datatype"], "VARCHAR")
    return tables


def create_database():
    """Return a connection to empty tables of the CDM, and those that Circe writes."""
    connection = connect_database()
    connection.execute(
        "CREATE TABLE cohort (cohort_definition_id BIGINT, subject_id BIGINT, "
        "cohort_start_date DATE, cohort_end_date DATE);"
        "CREATE TABLE cohort_censor_stats (cohort_definition_id BIGINT, lost_count BIGINT)"
    )
    for table, fields in read_cdm_fields().items():
        connection.execute(f"CREATE TABLE {table} ({', '.join(map(' '.join, fields.items()))})")
    return connection


def generate_database(definition, person_count, seed):
    """The rows have same-day ties, nulls, gaps in observation, and ends before their starts."""
    connection = create_database()
    for table, rows in _RowGenerator(definition, seed).generate_tables(person_count).items():
        if rows:
            connection.register("new_rows", pa.Table.from_pylist(rows))
            connection.execute(f"INSERT INTO {table} BY NAME FROM new_rows")
    return connection


def read_vocabulary(connection):
    def read_relation(query):
        relation = defaultdict(list)
        for code, other in connection.execute(query).fetchall():
            relation[str(code)].append(str(other))
        return relation

    return MemoryVocabulary(
        "omop",
        dict.fromkeys(read_relation("SELECT concept_id, domain_id FROM concept"), ""),
        read_relation("SELECT ancestor_concept_id, descendant_concept_id FROM concept_ancestor"),
        read_relation("SELECT concept_id_2, concept_id_1 FROM concept_relationship"),
    )


def read_patients(connection, schema):
    """Return the reference evaluator's patients by person_id, under the rules of `atlas.omop`."""
    patients = {}
    query = f"SELECT person_id, {', '.join(PERSON_SOURCES.values())} FROM person"
    for person_id, birth_year, *concepts in connection.execute(query).fetchall():
        values = [birth_year, *([] if concept is None else [str(concept)] for concept in concepts)]
        patients[person_id] = dict(zip(PERSON_SOURCES, values, strict=True))
        patients[person_id] |= {name: [] for name in CDM_TABLES}
    existing_tables = {name for (name,) in connection.execute("SHOW TABLES").fetchall()}
    for table in (table for table in schema.tables if table.name in existing_tables):
        expressions = ", ".join(_build_column_sql(table.name, column) for column in table.columns)
        names = [column.name for column in table.columns]
        query = f"SELECT person_id, {expressions} FROM {table.name} e"
        for person_id, *values in connection.execute(query).fetchall():
            patients[person_id][table.name].append(dict(zip(names, values, strict=True)))
    return patients


def _build_column_sql(table, column):
    sources = CDM_TABLES[table].sources
    sql = sources.get(column.name, "NULL")
    if "." in sql:
        other = sql.partition(".")[0]
        keys = [f"{other}_id"] + ["person_id"] * (other == "visit_occurrence")
        join = " AND ".join(f"{other}.{key} = e.{key}" for key in keys)
        sql = f"(SELECT {sql} FROM {other} WHERE {join})"
    if column.name == "end":
        days = f"coalesce({sources.get('days_supply', 'NULL')}, 1)::INTEGER"
        sql = f"coalesce({sql}, {sources['start']} + {days})"
    if column.type == "code":
        return f"coalesce({sql}, 0)::VARCHAR" if column.name == "code" else f"{sql}::VARCHAR"
    if column.type == "date":
        return f"{sql} - DATE '1970-01-01'"
    return f"({sql} * {10**column.scale})::BIGINT"


def _find_values(node, pattern):
    """Yield the non-null values of the fields, at any depth, whose names match `pattern`."""
    if isinstance(node, list):
        for item in node:
            yield from _find_values(item, pattern)
    elif isinstance(node, dict):
        for name, value in node.items():
            if value is not None and re.fullmatch(pattern, name):
                yield value
            yield from _find_values(value, pattern)


class _RowGenerator:
    def __init__(self, definition, seed):
        self.random = random.Random(seed)
        self.definition = {
            name: value for name, value in definition.items() if name != "ConceptSets"
        }
        self.set_members = {
            concept_set["id"]: list(_find_values(concept_set, "CONCEPT_ID"))
            for concept_set in definition["ConceptSets"]
        }
        self.tables = defaultdict(list)

    def generate_tables(self, person_count):
        self.add_vocabulary()
        for table, pattern in (
            ("provider", "ProviderSpecialty.*"),
            ("care_site", "PlaceOfService.*"),
        ):
            choices = self.list_choices(table, list(_find_values(self.definition, pattern)))
            for _ in range(_LOOKUP_ROW_COUNT):
                self.add_row(table, choices)
        criteria = [("visit_occurrence", {})]
        for set_id in _find_values(self.definition, "DrugCodesetId"):
            criteria.append(("drug_exposure", {"CodesetId": set_id}))
        for table in sorted(CDM_TABLES.keys() - {"observation_period"}):
            domain = table.title().replace("_", "")
            criteria += [(table, fields) for fields in _find_values(self.definition, domain)]
        templates = []
        for table, fields in criteria:
            template = (table, self.list_choices(table, fields | {"CorrelatedCriteria": None}))
            templates += [template] * (template not in templates)
        demographics = list(_find_values(self.definition, "(Gender|Race|Ethnicity|PeriodType).*"))
        person_choices = self.list_choices("person", demographics)
        period_choices = self.list_choices("observation_period", demographics)
        for person_id in range(person_count):
            self.add_row("person", person_choices | {"year_of_birth": range(1935, 2016)})
            self.add_events(person_id, period_choices, templates)
        return self.tables

    def add_vocabulary(self):
        for concept in sorted({item for members in self.set_members.values() for item in members}):
            child, source = concept ^ CHILD_MASK, concept ^ SOURCE_MASK
            self.tables["concept"] += [{"concept_id": item} for item in (concept, child, source)]
            self.tables["concept_ancestor"] += [
                {"ancestor_concept_id": concept, "descendant_concept_id": item}
                for item in (concept, child)
            ]
            target = self.random.choice([concept, child])
            self.tables["concept_relationship"].append(
                {"concept_id_1": source, "concept_id_2": target, "relationship_id": "Maps to"}
            )

    def list_choices(self, table, criterion):
        """Return each field's possible values, from the concepts and thresholds of `criterion`."""

        def list_members(set_ids):
            return [concept for set_id in set_ids for concept in self.set_members[set_id]]

        set_concepts = list_members(_find_values(criterion, "CodesetId|(?!ValueAs|Route).*Concept"))
        listed_concepts = list(_find_values(criterion, "CONCEPT_ID")) or set_concepts
        masks = (0, 0, 0, 0, CHILD_MASK, SOURCE_MASK)
        bounds = [x for x in _find_values(criterion, "Value|Extent") if not isinstance(x, str)]
        numbers = [
            bound * factor for bound in bounds or [2] for factor in (-1, 0, 0.5, 1, 1, 1.5, 4)
        ]
        fields = read_cdm_fields()[table]
        choices = {}
        for field, sql_type in fields.items():
            if re.search("(unit|value_as|_type)_concept_id", field):
                choices[field] = [None, 1, *listed_concepts * 2]
            elif field.endswith("_concept_id"):
                choices[field] = [concept ^ mask for concept in set_concepts for mask in masks]
                is_required = table in CDM_TABLES and field == CDM_TABLES[table].sources.get("code")
                choices[field] += [1 if is_required else None, 1, *listed_concepts[:3] * 2]
            elif field in ("provider_id", "care_site_id"):
                choices[field] = [None, *range(_LOOKUP_ROW_COUNT + 1)]
            elif sql_type in ("BIGINT", "DOUBLE") and not field.endswith("_id"):
                places = 4 if sql_type == "DOUBLE" else 0
                choices[field] = [None, *(round(float(number), places) for number in numbers)]
        return choices

    def add_row(self, table, choices, **values):
        row = {field: self.random.choice(items) for field, items in choices.items()} | values
        row[f"{table}_id"] = len(self.tables[table])
        fields = read_cdm_fields()[table]
        date_fields = [field for field, sql_type in fields.items() if sql_type == "DATE"]
        row |= zip(date_fields, values.get("dates", ()), strict=False)
        self.tables[table].append({field: row[field] for field in fields if field in row})

    def add_events(self, person_id, period_choices, templates):
        choice = self.random.choice
        anchor = date(2018, 6, 1) + timedelta(self.random.randrange(1500))
        first_day = -choice([0, 180, 365, 800, 1500])
        for days in choice([[(first_day, 1200)]] * 2 + [[(first_day, 30), (180, 900)]]):
            dates = [anchor + timedelta(day) for day in days]
            self.add_row("observation_period", period_choices, person_id=person_id, dates=dates)
        visit_id, death_count = len(self.tables["visit_occurrence"]), len(self.tables["death"])
        common = {"person_id": [person_id], "visit_occurrence_id": [None, visit_id, visit_id + 1]}
        for table, choices in templates:
            has_nullable_end = table in ("condition_occurrence", "device_exposure", "drug_exposure")
            # Circe's drug eras depend on the order of rows if an exposure ends before its start.
            lengths = [0, 1, 5, 30, 90] * 3 + [-9] * (table != "drug_exposure")
            supplies = [days and abs(days) for days in choices.get("days_supply", [None])]
            for _ in range(choice([0, 0, 1, 2, 5])):
                if table == "death" and len(self.tables["death"]) > death_count:
                    break
                start = anchor + timedelta(choice(_DAY_OFFSETS))
                end = choice([start + timedelta(choice(lengths))] * 4 + [None] * has_nullable_end)
                self.add_row(
                    table, choices | common | {"days_supply": supplies}, dates=(start, end)
                )
