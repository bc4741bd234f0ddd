"""Ids, ends and null tokens of an OMOP export, and its fingerprint in 0.7.0."""

import msgspec
import pytest

from stickystats.atlas.omop import build_omop_document
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import decode_schema
from stickystats.runtime.net.rpc import RpcError
from stickystats.steward.operations import publish_snapshot
from stickystats.store.options import LoadError, LoadOptions
from tests.support.network import run_command, start_network

TEXTS = {
    "person": "person_id,year_of_birth,gender_concept_id,race_concept_id,ethnicity_concept_id\n"
    "1,1910,8507,0,0\n2,1950,8532,0,0\n",
    "observation_period": "person_id,observation_period_start_date,observation_period_end_date,"
    "period_type_concept_id\n1,2000-01-01,2020-01-01,0\n",
    "visit_occurrence": "person_id,visit_occurrence_id,visit_start_date,visit_end_date,"
    "visit_concept_id,visit_source_concept_id,visit_type_concept_id,provider_id,care_site_id\n"
    "1,3,2010-01-01,2010-01-02,9202,0,0,7,\n2,4,2010-01-01,,9201,0,0,,\n",
    "drug_exposure": "person_id,drug_concept_id,drug_exposure_start_date,drug_exposure_end_date,"
    "days_supply,drug_source_concept_id,drug_type_concept_id,route_concept_id,quantity,refills,"
    "provider_id,visit_occurrence_id\n1,5,2010-01-01,,30,0,0,,1.5,,7,3\n2,,2011-01-01,,,0,0,,,,,\n",
    "procedure_occurrence": "person_id,procedure_date,procedure_end_date,procedure_concept_id,"
    "procedure_source_concept_id,procedure_type_concept_id,modifier_concept_id,quantity,"
    "provider_id,visit_occurrence_id\n1,2010-01-01,,5,0,0,0,1,7,3\n",
}
PROVIDER = {"provider": "provider_id,specialty_concept_id\n7,38004446\n"}
LONG_PROCEDURE = {
    "procedure_occurrence": TEXTS["procedure_occurrence"].replace(",,", ",2010-01-11,")
}
# The only visit of person 1 is dropped, and so is an event that has a lower id.
INVALID_VISITS = {
    "visit_occurrence": TEXTS["visit_occurrence"].replace("2010-01-02", "2009-01-02"),
    "drug_exposure": TEXTS["drug_exposure"] + "1,5,1910-01-01,,,0,0,,,,,2\n",
}
# One visit has no concept id, and one has concept 0.
UNCODED_VISIT = {
    "visit_occurrence": TEXTS["visit_occurrence"].replace("9202", "").replace("9201", "0"),
    "drug_exposure": TEXTS["drug_exposure"] + "2,5,2010-01-01,,,0,0,,,,,4\n",
}


def write_export(directory, texts=None, **options):
    directory.mkdir(exist_ok=True)
    for name, text in (TEXTS | (texts or {})).items():
        (directory / f"{name}.csv").write_text(text)
    missing_tables = tuple(build_omop_document()["events"].keys() - TEXTS.keys())
    return LoadOptions(omop_directory=directory, missing_tables=missing_tables, **options)


def validate_export(directory, texts=None, document=None, **options):
    schema = decode_schema(msgspec.json.encode(document or build_omop_document()))
    return validate_sources(schema, [], write_export(directory, texts, **options))


def format_exposure(end="", visit_id="3", start="2010-01-01"):
    header = TEXTS["drug_exposure"].splitlines()[0]
    return {"drug_exposure": f"{header}\n1,5,{start},{end},30,0,0,,1.5,,7,{visit_id}\n"}


@pytest.mark.parametrize(
    ("texts", "options", "expected"),
    [
        ({}, {}, "99931b856bc322af7c80984cab5a85cc"),
        (PROVIDER, {}, "f076a65fb5548b8d5f13e1a932633b6b"),
        (INVALID_VISITS, {"invalid_events": "drop"}, "5693261173d472e1da1d8633799aa37d"),
        (LONG_PROCEDURE, {"has_first_omop_ends": True}, "99931b856bc322af7c80984cab5a85cc"),
        (UNCODED_VISIT, {"has_first_omop_ends": True}, "fcf41e40bde953ccd810495599144962"),
    ],
)
def test_fingerprint_equals_that_of_070(tmp_path, texts, options, expected):
    document = build_omop_document()
    for name in ("start", "end"):  # The bounds that 0.7.0 printed.
        document["events"]["observation_period"][name] = document["events"]["death"][name]
    assert validate_export(tmp_path, texts, document, **options).fingerprint.hex()[:32] == expected


@pytest.mark.parametrize(
    ("fields", "token"),
    [
        ({"end": "NULL"}, "NULL"),
        ({"end": "9999-12-31"}, "9999-12-31"),
        ({"end": "2099-12-31"}, "drug_exposure_end_date=2099-12-31"),
        ({"end": "2099-12-31"}, "end=2099-12-31"),
        ({"visit_id": "NA"}, "NA"),
        ({"visit_id": "-1"}, "visit_occurrence_id=-1"),
        ({"visit_id": "-1.0"}, "visit=-1"),
    ],
)
def test_null_token_equals_an_empty_field(tmp_path, fields, token):
    expected = validate_export(tmp_path, format_exposure(**dict.fromkeys(fields, "")))
    report = validate_export(tmp_path, format_exposure(**fields), null_tokens=(token,))
    assert report.fingerprint == expected.fingerprint


@pytest.mark.parametrize("invalid_events", ["error", "drop"])
@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"end": "NA"}, r"\(line 2\), column 'drug_exposure_end_date': 'NA' .*--null 'NA'"),
        ({"end": "9999-12-31"}, "--null 'drug_exposure_end_date=9999-12-31'"),
        ({"visit_id": "NULL"}, "column 'visit_occurrence_id': 'NULL' .*--null 'NULL'"),
        ({"visit_id": "4.611686018427388e+18"}, "'visit_occurrence_id'.* may have lost digits"),
        ({"visit_id": "9007199254740994.0"}, "'visit_occurrence_id'.* may have lost digits"),
        ({"visit_id": str(2**63)}, "'visit_occurrence_id'.* outside the declared range"),
        ({"visit_id": "0x10"}, "'visit_occurrence_id': '0x10' is not a number"),
    ],
)
def test_error_names_the_field_and_keeps_the_event(tmp_path, fields, message, invalid_events):
    with pytest.raises(LoadError, match=message) as error:
        validate_export(tmp_path, format_exposure(**fields), invalid_events=invalid_events)
    assert "--invalid-events" not in str(error.value)


@pytest.mark.parametrize("visit_id", [2**63 - 1, 2**62 + 1, 1 - 2**63])
def test_64_bit_id_finds_its_visit(tmp_path, visit_id):
    texts = format_exposure(visit_id=visit_id)
    texts["visit_occurrence"] = TEXTS["visit_occurrence"].replace("1,3,", f"1,{visit_id},")
    profiles = validate_export(tmp_path, texts).event_profiles
    assert profiles["drug_exposure"]["visit_code"] == (0, "9202 (1)")


@pytest.mark.parametrize("start", ["soon", "2099-12-31"])
def test_invalid_start_is_one_problem(tmp_path, start):
    with pytest.raises(LoadError, match="column 'drug_exposure_start_date'") as error:
        validate_export(tmp_path, format_exposure(start=start))
    assert len(error.value.problems) == 1


def test_default_end_needs_no_days_supply_in_the_schema(tmp_path):
    del (document := build_omop_document())["events"]["drug_exposure"]["days_supply"]
    profiles = validate_export(tmp_path, format_exposure(), document).event_profiles
    assert profiles["drug_exposure"]["end"] == (0, "2010-01-31 to 2010-01-31")


@pytest.mark.parametrize("invalid_events", ["error", "drop"])
def test_unstored_days_supply_matters_only_without_an_end(tmp_path, invalid_events):
    del (document := build_omop_document())["events"]["drug_exposure"]["days_supply"]

    def validate_exposure(end, *edit):
        texts = {name: text.replace(*edit) for name, text in format_exposure(end).items()}
        return validate_export(tmp_path, texts, document, invalid_events=invalid_events)

    expected = validate_exposure("2010-01-05", "", "").fingerprint
    assert validate_exposure("2010-01-05", ",30,", ",2.5,").fingerprint == expected
    assert validate_exposure("2010-01-05", "days_supply", "other").fingerprint == expected
    with pytest.raises(LoadError, match=r"'days_supply': '2\.5'"):
        validate_exposure("", ",30,", ",2.5,")
    with pytest.raises(LoadError, match=r"end_date': .* no column 'days_supply'"):
        validate_exposure("", "days_supply", "other")


def test_observation_period_can_start_at_birth_but_needs_an_end(tmp_path):
    name, options = "observation_period", {"invalid_events": "drop", "null_tokens": ("9999-12-31",)}
    report = validate_export(tmp_path, {name: TEXTS[name].replace("2000", "1910")}, **options)
    assert report.events[name].event_count == 1
    for end in ("", "9999-12-31"):
        with pytest.raises(LoadError, match=f"(?s)'{name}_end_date'.*No option omits"):
            validate_export(tmp_path, {name: f"{TEXTS[name]}2,2000-01-01,{end},0\n"}, **options)


def test_period_can_end_in_9999_if_the_schema_declares_it(tmp_path):
    name, document = "observation_period", build_omop_document()
    periods = document["events"][name]
    periods["end"] = periods["end"] | {"max": "9999-12-31"}
    texts = {name: f"{TEXTS[name]}2,2000-01-01,9999-12-31,0\n"}
    assert validate_export(tmp_path, texts, document).events[name].event_count == 2


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the export lacks the period's real end")
def test_open_observation_period_loads(tmp_path):
    name = "observation_period"
    validate_export(tmp_path, {name: f"{TEXTS[name]}2,2000-01-01,,0\n"})


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the load refuses rows that Circe accepts")
@pytest.mark.parametrize(("start", "end"), [("2010-01-02", "2010-01-01"), ("1920-12-31", "")])
def test_reversed_or_early_event_loads(tmp_path, start, end):
    validate_export(tmp_path, format_exposure(end, start=start))


def test_tables_that_the_schema_does_not_read_are_skipped(tmp_path):
    expected = validate_export(tmp_path).fingerprint
    (tmp_path / "vocabulary").mkdir()
    texts = dict.fromkeys(["NOTE", "cost.2", "vocabulary/CONCEPT", "measurement"], "a,b\n1,2\n")
    assert validate_export(tmp_path, texts).fingerprint == expected


def test_site_validates_publishes_and_rebinds_procedure_ends(tmp_path):
    (schema_path := tmp_path / "omop.toml").write_text(run_command("schema", "omop").stdout)
    options = write_export(tmp_path / "export", LONG_PROCEDURE)
    flags = [f"--missing-table={name}" for name in options.missing_tables]
    where = "exists(procedure_occurrence p WHERE p.end - p.start = 10)"
    with (
        start_network(tmp_path, 1, "rho=1000000", schema_path, replica_count=1) as network,
        network.create_client() as client,
    ):
        site = network.directory / "site-01"
        flags += [site, "--dataset=omop", "--omop", options.omop_directory]
        assert "Valid: 2 rows" in run_command("site", "validate", *flags).stdout
        earlier_options = msgspec.structs.replace(options, has_first_omop_ends=True)
        publish_snapshot(site, "omop", "earlier", [], options=earlier_options)
        assert publish_snapshot(site, "omop", "earlier", [], options=options).is_rebinding
        assert client.count("omop", where=where, rho="1000").pooled.estimate == 0
        publish_snapshot(site, "omop", "later", [], options=options)
        assert client.count("omop", where=where, rho="1000").pooled.estimate == 1
        with pytest.raises(RpcError, match="bound to other rows"):
            options = write_export(tmp_path / "other", format_exposure())
            publish_snapshot(site, "omop", "earlier", [], options=options)
