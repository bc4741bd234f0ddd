"""Pins the bytes of event stores and vocabulary files to the versions that they declare.

If a checksum changes, increase the version and add its row. Never edit an existing row.
"""

import hashlib
from unittest import mock

import pytest
from msgspec.structs import replace

from stickystats.query.schema.model import parse_schema
from stickystats.store.build import ordering
from stickystats.store.events import writer
from stickystats.store.events.layout import BLOCK_PATIENTS
from stickystats.store.layout import ROWS_NAME
from stickystats.store.manifest import (
    EVENT_LAYOUT_VERSION,
    MANIFEST_NAME,
    UnsupportedStore,
    encode_manifest,
    read_manifest,
)
from stickystats.store.scan.snapshot import open_store
from stickystats.store.vocabulary.layout import VOCABULARY_FORMAT
from tests.ingest.vocabulary.test_build import build_athena_file
from tests.support.events.stores import PatientStore

EVENT_STORE_CHECKSUMS = {
    1: "a40f321a5a17e3c3c6b0dedf10a224e9179779afb07e5bab4ee41e13a11545f9",
    2: "c9000db70b5ce78d6e79025478502482f0fd96c65c9c63d33390ec2166b04ecb",
}
VOCABULARY_CHECKSUMS = {1: "6140fb2d6faec489123634a95c9d04e31483de53633cdeb80ed4bbbf47eecb81"}

DATE = '{ type = "date", min = 1970-01-01, max = 1970-12-31 }'
SCHEMA = parse_schema(f"""
dataset = "layout"
key = "id"
observation_periods = "periods"
[columns]
age = {{ type = "integer", min = 0, max = 120 }}
[events.drugs]
start = {DATE}
end = {DATE}
code = {{ type = "code", system = "omop" }}
source_code = {{ type = "code", system = "omop", nullable = true }}
dose = {{ type = "integer", min = -5, max = 100, nullable = true }}
[events.periods]
start = {DATE}
end = {DATE}
""")


def build_patient(index):
    """Every 1,000th patient has several segments per code, some of them outside the period."""
    drugs = [
        {
            "start": day,
            "end": day + index % 7,
            "code": str(day % 2),
            "source_code": None if day % 50 == 0 else "9",
            "dose": None if day % 5 == 0 else day % 100 - 5,
        }
        for day in range(300 if index % 1000 == 0 else index % 2)
    ]
    return {"age": index % 121, "drugs": drugs, "periods": [{"start": 10, "end": 200}]}


def write_store(directory, patient_count):
    # Several threads write their blocks in any order.
    with (
        mock.patch.object(ordering, "shuffle_positions"),
        mock.patch.object(writer, "count_threads", return_value=1),
    ):
        PatientStore(SCHEMA, list(map(build_patient, range(patient_count))), directory)


def test_event_layout_matches_its_version(tmp_path):
    write_store(tmp_path, BLOCK_PATIENTS + 1)
    checksum = hashlib.sha256((tmp_path / ROWS_NAME).read_bytes()).hexdigest()
    assert checksum == EVENT_STORE_CHECKSUMS[EVENT_LAYOUT_VERSION]


def test_vocabulary_layout_matches_its_format(tmp_path):
    checksum = hashlib.sha256(build_athena_file(tmp_path).read_bytes()).hexdigest()
    assert checksum == VOCABULARY_CHECKSUMS[VOCABULARY_FORMAT]


def test_later_event_layout_version_is_refused(tmp_path):
    write_store(tmp_path, 2)
    version = EVENT_LAYOUT_VERSION + 1
    content = encode_manifest(replace(read_manifest(tmp_path), event_layout_version=version))
    (tmp_path / MANIFEST_NAME).write_bytes(content)
    with pytest.raises(UnsupportedStore, match=f"has event layout version {version},"):
        open_store(tmp_path)
