"""An event table that is a function of the patients' columns, so the SQL oracle can check it.

A patient has `age` % 4 contacts: the last on `last_visit`, and the others every 30 days before.
"""

import random
from pathlib import Path

from stickystats.demo.synthetic import SCHEMA_PATH
from tests.faults.record import Json
from tests.support.oracle import connect_database

TABLE = "contacts"
EVENT_SCHEMA_TEXT = f"""{SCHEMA_PATH.read_text()}
[events.{TABLE}]
start = {{ type = "date", min = 1990-01-01, max = 2035-12-31 }}
level = {{ type = "integer", min = 0, max = 2 }}
"""
_COUNT = "coalesce(if(last_visit IS NULL, 0, age % 4), 0)"
_SQL_BY_CONDITION = {
    "count(contacts) = 2": f"{_COUNT} = 2",
    "first(contacts).level >= 1": f"{_COUNT} >= 2",
    "exists(contacts a WHERE exists(contacts b WHERE b.start > a.start + 45))": f"{_COUNT} = 3",
    "last(eras(contacts, 30)).end > '2020-06-30'": f"{_COUNT} > 0 AND last_visit > '2020-06-30'",
}
COHORT_TEXTS = [f"{TABLE} c WHERE c.level >= {level}" for level in range(3)]


def write_schema(directory: Path) -> Path:
    directory.mkdir(parents=True, exist_ok=True)
    (path := directory / "schema.toml").write_text(EVENT_SCHEMA_TEXT)
    return path


def write_events(patients_path: Path) -> Path:
    path = patients_path.with_suffix(f".{TABLE}.parquet")
    with connect_database() as connection:
        connection.read_parquet(str(patients_path)).query(
            "patients",
            "SELECT patient_id, last_visit - 30 * level::INTEGER AS start, level "
            f"FROM patients, range(3) levels(level) WHERE level < {_COUNT}",
        ).write_parquet(str(path))
    return path


def add_event_condition(statistics: list[Json], source: random.Random) -> list[Json]:
    condition = source.choice(list(_SQL_BY_CONDITION))
    return [item | {"where": f"({item['where']}) AND {condition}"} for item in statistics]


def replace_event_conditions(where: str) -> str:
    for condition, sql in _SQL_BY_CONDITION.items():
        where = where.replace(condition, sql)
    for level, text in enumerate(COHORT_TEXTS):
        where = where.replace(f"exists({text})", f"{_COUNT} > {level}")
    return where
