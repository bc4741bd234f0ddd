"""`--omop` gives the events that the comparison with Circe derives in SQL."""

from collections import Counter

import numpy as np
import pytest

pytest.importorskip("duckcdm")

from stickystats.atlas.omop import CDM_TABLES, build_omop_schema
from stickystats.ingest.events.load import load_events
from stickystats.ingest.load import validate_sources
from stickystats.ingest.readers import open_inputs
from stickystats.ingest.table import KEY_COLUMN, build_table
from stickystats.store.options import LoadError, LoadOptions, ignore_progress
from tests.atlas.cdm import generate_database, read_cdm_fields, read_patients
from tests.atlas.definitions import build_definition

SCHEMA = build_omop_schema()


def decode_events(table, person_ids):
    partition = table.read_partition(0)
    columns = [person_ids[partition.positions].tolist()]
    for column in table.declaration.columns:
        null, codes = table.get_null_ordinal(column), table.vocabularies.get(column.name)
        values = range(column.minimum, column.maximum + 1) if codes is None else codes
        ordinals = partition.columns[column.name].tolist()
        columns.append([None if ordinal == null else values[ordinal] for ordinal in ordinals])
    return zip(*columns, strict=True)


def load_export(directory, options):
    """Return the count of each (table, person, values of the columns)."""
    directory.mkdir()
    arguments = directory, options, ignore_progress
    with open_inputs([], SCHEMA, options, directory) as inputs:
        rows = build_table(SCHEMA, inputs.sources, *arguments)
        positions = np.arange(rows.row_count, dtype=np.uint32)
        loaded = load_events(rows, bytes(32), positions, inputs.event_sources, *arguments)
    person_ids = np.array([key for run in rows.runs for key in run.batch[KEY_COLUMN].tolist()])
    return Counter(
        (name, *event)
        for name, table in loaded.tables.items()
        for event in decode_events(table, person_ids)
    )


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_export_gives_the_reference_events(tmp_path, tmp_path_factory, suffix):
    definition = build_definition({"DrugEra": {}})
    definition["PrimaryCriteria"]["CriteriaList"] = [
        {name.title().replace("_", ""): {"CodesetId": 1}} for name in CDM_TABLES
    ]
    with generate_database(definition, 40, 0) as connection:
        for name in read_cdm_fields():
            connection.execute(f"COPY {name} TO '{tmp_path}/{name.upper()}.{suffix}'")
        patients = read_patients(connection, SCHEMA)
    expected = Counter()
    for person_id, patient in patients.items():
        events = [(name, event) for name in CDM_TABLES for event in patient[name]]
        visit_ids = sorted({event["visit"] for _, event in events} - {None})
        events = [(name, event) for name, event in events if event["end"] >= event["start"]]
        for name, event in events:
            if event["visit"] is not None:
                event["visit"] = visit_ids.index(event["visit"])
            expected[name, str(person_id), *event.values()] += 1
    options = LoadOptions(omop_directory=tmp_path, invalid_events="drop")
    assert load_export(tmp_path_factory.mktemp("load") / "work", options) == expected

    (tmp_path / f"DEATH.{suffix}").unlink()
    with pytest.raises(LoadError, match="--missing-table death"):
        validate_sources(SCHEMA, [], options)
