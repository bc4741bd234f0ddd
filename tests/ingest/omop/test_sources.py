"""`--omop` gives the events that the comparison with Circe derives in SQL."""

from collections import Counter
from datetime import date
from decimal import Decimal

import pytest

pytest.importorskip("duckcdm")

from stickystats.atlas.omop import CDM_TABLES, build_omop_schema
from stickystats.ingest.load import validate_sources
from stickystats.ingest.omop.sources import open_export
from stickystats.store.options import LoadError, LoadOptions
from tests.atlas.cdm import generate_database, read_cdm_fields, read_patients
from tests.atlas.definitions import build_definition

SCHEMA = build_omop_schema()


def convert_value(column, value):
    if value in (None, ""):
        return None
    if column.type == "date":
        return (date.fromisoformat(str(value)) - date(1970, 1, 1)).days
    return value if column.type == "code" else round(Decimal(str(value)) * 10**column.scale)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_export_gives_the_reference_events(tmp_path, suffix):
    definition = build_definition({"DrugEra": {}})
    definition["PrimaryCriteria"]["CriteriaList"] = [
        {name.title().replace("_", ""): {"CodesetId": 1}} for name in CDM_TABLES
    ]
    with generate_database(definition, 40, 0) as connection:
        for name in read_cdm_fields():
            connection.execute(f"COPY {name} TO '{tmp_path}/{name.upper()}.{suffix}'")
        patients = read_patients(connection, SCHEMA)
    expected, actual = Counter(), Counter()
    valid_counts = Counter()
    for person_id, patient in patients.items():
        events = [(name, event) for name in CDM_TABLES for event in patient[name]]
        visit_ids = sorted({event["visit"] for _, event in events} - {None})
        for name, event in events:
            if event["visit"] is not None:
                event["visit"] = visit_ids.index(event["visit"])
            expected[name, str(person_id), *event.values()] += 1
            valid_counts[name] += event["end"] >= event["start"]
    options = LoadOptions(omop_directory=tmp_path, invalid_events="drop")
    sources = open_export(tmp_path, SCHEMA, set(), options)
    for table in SCHEMA.tables:
        (source,) = sources[table.name]
        for batch in source.read_batches(source.column_names):
            for row in batch.table.to_pylist():
                values = [convert_value(column, row[column.name]) for column in table.columns]
                actual[table.name, row["person_id"], *values] += 1
    assert actual == expected
    report = validate_sources(SCHEMA, [], options)
    assert {name: table.event_count for name, table in report.events.items()} == valid_counts

    (tmp_path / f"DEATH.{suffix}").unlink()
    with pytest.raises(LoadError, match="--missing-table death"):
        validate_sources(SCHEMA, [], options)
