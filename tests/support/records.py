"""Builds small records databases."""

import sqlite3
from contextlib import closing

from stickystats.consensus.messages import Checkpoint, Row
from stickystats.consensus.storage.disk import get_first_revision
from stickystats.runtime.records.database import RecordDatabase


def create_database(directory, on_damage=lambda error: None):
    directory.mkdir(exist_ok=True)
    return closing(RecordDatabase(directory, directory / "damaged", on_damage))


def create_checkpoint(index):
    return Checkpoint(index, 1, b"state %d" % index, {"a": b"nonce"}, [(1, 1)])


def create_rows(index, records):
    first_revision = get_first_revision(index)
    return [Row(first_revision + n, *record) for n, record in enumerate(records.items())]


def write_records(database, index, records):
    database.write_checkpoint(create_checkpoint(index), create_rows(index, records))


def execute_statement(directory, statement):
    with closing(sqlite3.connect(directory / "records.sqlite")) as connection, connection:
        return connection.execute(statement).fetchall()


def create_ascending_records(start, count):
    return {b"a" + number.to_bytes(8): b"%d" % number for number in range(start, start + count)}
