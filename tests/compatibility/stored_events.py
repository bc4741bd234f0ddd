"""Writes `events-0.7.0.tar.xz`: an event store of version 0.7.0, its patients, and a vocabulary.

Run it in a checkout of that version: `PYTHONPATH=. python THIS_FILE ARCHIVE_PATH`.
"""

import json
import random
import sys
import tarfile
import tempfile
from pathlib import Path

from msgspec.structs import replace

from stickystats.query.schema.model import Column
from tests.ingest.vocabulary.test_build import build_athena_file
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore

PATIENT_COUNT = 4500  # Two blocks.


def build_schema():
    schema = generate_schema(2)
    points, *tables = schema.tables
    (code,) = [column for column in points.columns if column.name == "code"]
    columns = (
        *points.columns,
        replace(code, name="source_code", nullable=True),
        Column("wide", "integer", minimum=-3, maximum=2**40, nullable=True),
    )
    columns = tuple(sorted(columns, key=lambda column: column.name))
    return replace(schema, tables=(replace(points, columns=columns), *tables))


def write_archive(archive_path):
    schema, generator = build_schema(), random.Random(0)
    patients = generate_patients(schema, 0, PATIENT_COUNT)
    for patient in patients:
        if generator.random() < 0.9:
            patient["points"] = patient["spans"] = []
    with tempfile.TemporaryDirectory() as name, tarfile.open(archive_path, "w:xz") as archive:
        directory = Path(name)
        (directory / "store").mkdir()
        PatientStore(schema, patients, directory / "store")
        (directory / "patients.json").write_text(json.dumps(patients))
        for item in ("store", "patients.json"):
            archive.add(directory / item, item)
        archive.add(build_athena_file(directory), "vocabulary")


if __name__ == "__main__":
    write_archive(sys.argv[1])
