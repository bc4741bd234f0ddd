"""A load's peak memory stays within its limit, whatever the number of events, runs or visits."""

import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tomli_w

from stickystats.atlas.omop import build_omop_document
from stickystats.ingest.load import load_snapshot
from stickystats.query.schema.model import parse_schema
from stickystats.store.events.layout import BLOCK_PATIENTS
from stickystats.store.options import LoadError, LoadOptions

LIMIT_MIB = 256
BYTES_PER_PATIENT = 80  # Beyond the limit, as documented.
LOAD_SCRIPT = f"""
import re, sys
from pathlib import Path
from stickystats.ingest.load import load_snapshot
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadOptions

directory = Path(sys.argv[1])
schema = parse_schema((directory / "schema.toml").read_text())
limit_bytes = {LIMIT_MIB} << 20
options = LoadOptions(omop_directory=directory / "cdm", memory_limit_bytes=limit_bytes, threads=4)
_, report = load_snapshot(schema, [], directory / "store", options)
print(report.events["visit_occurrence"].event_count)
print(*re.findall(r"(?:VmHWM|RssFile):\\s+(\\d+)", Path("/proc/self/status").read_text()))
"""


def write_visits(directory, patient_count, visit_count, code_count):
    """Write a CDM export with `visit_count` visits of random patients, and return its schema."""
    document = build_omop_document()
    del document["observation_periods"]
    document["columns"] = {"birth_year": document["columns"]["birth_year"]}
    columns = document["events"]["visit_occurrence"]
    document["events"] = {
        "visit_occurrence": {it: columns[it] for it in ("start", "code", "visit")}
    }
    (directory / "schema.toml").write_text(text := tomli_w.dumps(document))
    (directory / "cdm").mkdir()
    persons = {"person_id": np.arange(patient_count), "year_of_birth": np.full(patient_count, 1970)}
    pq.write_table(pa.table(persons), directory / "cdm/person.parquet")
    generator = np.random.default_rng(0)
    visits = {
        "visit_occurrence_id": np.arange(visit_count),
        "person_id": np.sort(generator.integers(patient_count, size=visit_count, dtype=np.int32)),
        "visit_start_date": pa.repeat(pa.scalar(15_000, pa.date32()), visit_count),
        "visit_concept_id": generator.integers(code_count, size=visit_count, dtype=np.int32),
    }
    pq.write_table(pa.table(visits), directory / "cdm/visit_occurrence.parquet")
    return parse_schema(text)


@pytest.mark.skipif(sys.platform != "linux", reason="It reads /proc.")
def test_visits_and_runs_stay_within_the_memory_limit(tmp_path):
    """The visits' ids take 92 MiB, and the 3.8 million runs take 73 MiB."""
    write_visits(tmp_path, patient_count := 100 * BLOCK_PATIENTS, 12_000_000, 40_000)
    output = subprocess.check_output([sys.executable, "-c", LOAD_SCRIPT, tmp_path])
    event_count, peak_kib, library_kib = map(int, output.split())
    assert event_count == 12_000_000
    assert peak_kib - library_kib < (LIMIT_MIB << 10) + patient_count * BYTES_PER_PATIENT // 1024


def test_block_beyond_the_memory_limit_is_refused(tmp_path):
    """Each partition's sort fits, but a block has eight partitions."""
    schema = write_visits(tmp_path, BLOCK_PATIENTS, 2_000_000, 10)
    options = LoadOptions(omop_directory=tmp_path / "cdm", memory_limit_bytes=LIMIT_MIB << 20)
    with pytest.raises(LoadError, match=r"needs --memory-limit \d+ or more"):
        load_snapshot(schema, [], tmp_path / "store", options)
    assert not (tmp_path / "store").exists()
