"""Exports whose references lack a table, or cannot be resolved."""

import msgspec
import pytest

from stickystats.atlas.omop import build_omop_document, build_omop_schema
from stickystats.client.errors import SitePolicy
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import decode_schema
from stickystats.steward.operations import publish_snapshot
from stickystats.store.options import LoadError, LoadOptions
from tests.support.network import run_command, start_network

SCHEMA = build_omop_schema()
TEXTS = {
    "person": "person_id,year_of_birth,gender_concept_id,race_concept_id,ethnicity_concept_id\n"
    "1,1950,8507,0,0\n",
    "observation_period": "person_id,observation_period_start_date,observation_period_end_date,"
    "period_type_concept_id\n1,2000-01-01,2020-01-01,0\n",
    "procedure_occurrence": "person_id,procedure_date,procedure_concept_id,"
    "procedure_source_concept_id,procedure_type_concept_id,modifier_concept_id,quantity,"
    "provider_id,visit_occurrence_id\n1,2010-01-01,5,0,0,0,1,7,3\n",
}


def write_export(directory, texts):
    directory.mkdir()
    for name, text in texts.items():
        (directory / f"{name}.csv").write_text(text)
    missing_tables = tuple(table.name for table in SCHEMA.tables if table.name not in texts)
    return LoadOptions(omop_directory=directory, missing_tables=missing_tables)


def test_column_of_a_missing_table_is_refused_without_charge(tmp_path):
    (schema_path := tmp_path / "omop.toml").write_text(run_command("schema", "omop").stdout)
    provider = {"provider": "provider_id,specialty_concept_id\n7,38004446\n"}
    with start_network(tmp_path, 1, "rho=1000000", schema_path, replica_count=1) as network:

        def publish_export(snapshot, texts):
            options = write_export(tmp_path / snapshot, texts)
            publish_snapshot(network.directory / "site-01", "omop", snapshot, [], options=options)

        def count_patients(column):
            where = f"exists(procedure_occurrence p WHERE p.{column} IS NOT NULL)"
            with network.create_client() as client:
                return client.count("omop", where=where, rho="1000").pooled.estimate

        publish_export("first", TEXTS)
        for column in ("specialty", "visit_code"):
            with pytest.raises(SitePolicy, match=f"the column procedure_occurrence.{column}"):
                count_patients(column)
        assert not network.get_ledger("site-01")
        assert count_patients("quantity") == 1
        publish_export("second", TEXTS | provider)
        assert count_patients("specialty") == 1


def test_report_distinguishes_a_missing_table_from_an_empty_one(tmp_path):
    provider = {"provider": "provider_id,specialty_concept_id\n"}
    missing = validate_sources(SCHEMA, [], write_export(tmp_path / "missing", TEXTS))
    empty = validate_sources(SCHEMA, [], write_export(tmp_path / "empty", TEXTS | provider))
    assert set(missing.missing_inputs) - set(empty.missing_inputs) == {
        "procedure_occurrence.specialty"
    }
    assert missing.fingerprint == empty.fingerprint  # As in 0.7.0, so that its ids rebind.


@pytest.mark.parametrize(
    ("visit_ids", "column", "fields", "message"),
    [
        ((3, 3), "visit", {}, "'1' has a visit_occurrence_id in several rows .*: 3;"),
        ((-(2**62), 2**62), "visit", {"max": 1}, "procedure_occurrence.visit can rank 2;"),
        ((3,), "visit", {"min": 1}, "visit is a nullable integer with min = 0"),
        ((3,), "visit_code", {"nullable": False}, "visit_code is a nullable code"),
    ],
)
def test_unresolvable_visits_stop_the_load(tmp_path, visit_ids, column, fields, message):
    visits = (
        "person_id,visit_occurrence_id,visit_start_date,visit_end_date,visit_concept_id,"
        "visit_source_concept_id,visit_type_concept_id\n"
    ) + "".join(
        f"1,{it},2010-01-0{day},2010-01-02,9201,0,0\n" for day, it in enumerate(visit_ids, 1)
    )
    document = build_omop_document()
    document["events"]["procedure_occurrence"][column] |= fields
    options = write_export(tmp_path / "export", TEXTS | {"visit_occurrence": visits})
    with pytest.raises(LoadError, match=message):
        validate_sources(decode_schema(msgspec.json.encode(document)), [], options)
