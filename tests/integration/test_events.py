"""Event requests from real clients to a running network, against the reference evaluator."""

import json
import pickle

import pytest
import tomli_w

from stickystats.atlas.omop import build_omop_document
from stickystats.client.errors import InvalidRequest, Refused
from stickystats.client.release import Release
from stickystats.steward import operations as steward
from tests.atlas import definitions as atlas
from tests.support.events.fixtures import CODE_SETS, DEFINITIONS, SCHEMA, SCHEMA_TEXT
from tests.support.events.requests import (
    evaluate_statistic,
    generate_clinical_patients,
    list_result_cells,
    write_patients,
)
from tests.support.guides import Guide
from tests.support.network import run_command, start_network

EXACT = {"rho": "1" + "0" * 14}  # No statistic of this file has noise at this cost.
PATIENTS = {f"site-0{seed}": generate_clinical_patients(seed, 400) for seed in (1, 2)}
STUDY = {
    "code_sets": CODE_SETS | {"metformin": {"codes": ["11", "12", "13"]}},
    "define": DEFINITIONS
    | {
        "drug": "entry.code",
        "age": "year(entry.start) - birth_year",
        "born": "birth_year",
        "flag": "last(labs).flag",
        "bleed": "first(conditions c WHERE has_code(c.code, 'K92.2') AND c.start > entry.start)",
        "bled": "exists(bleed)",
        "days": "least(bleed.start, entry.period_end, death_date) - entry.start",
        "index_date": "entry.start",
    },
}
EXPOSURE = {"cases": ["count(eras(drugs[metformin], 30)) > 1", "exists(entry) AND smoker"]}
OUTCOME = {"cases": ["bled"]}
STATISTICS = [
    {"kind": "mean", "column": "baseline", "lower": 4, "upper": 14, "where": "is_diagnosed"},
    {"kind": "count", "where": "sex = 'male'"},
    {
        "kind": "count",
        "where": "NOT smoker AND exists(drugs d WHERE exists("
        "labs m WHERE m.start BETWEEN d.start AND d.end AND m.value > 6.5))",
    },
    {"kind": "count", "where": "has_code(history, 'I10') OR baseline < 7"},
    {"kind": "variance", "column": "days", "lower": 0, "upper": 365, "by": [{"column": "bled"}]},
    {"kind": "histogram", "by": [{"column": "born", "edges": [1900, 1960, 1990]}]},
    {"kind": "histogram", "by": [{"column": "index_date", "edges": ["2018-06-01", "2019-01-01"]}]},
    {
        "kind": "histogram",
        "by": [
            EXPOSURE,
            {"column": "drug", "values": ["13", "11"]},
            OUTCOME,
            {"column": "age", "edges": [30, 60, 80]},
            {"column": "flag"},
        ],
    },
]
OMOP_PATIENTS = [
    {
        "birth_year": 1950,
        "observation_period": [{"start": 15_000, "end": 16_000}],
        "drug_exposure": [{"start": 15_000 + day, "end": 15_030 + day, "code": "11"}],
    }
    for day in range(0, 1000, 100)
]
# Its 365 days of prior observation exclude the first 4 of the 10 patients.
ATLAS_DEFINITION = atlas.build_definition({"DrugExposure": {"CodesetId": 0}}, prior_days=365) | {
    "ConceptSets": [{"id": 0, "name": "drug", "expression": {"items": [atlas.build_item(11)]}}]
}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("events")
    paths = [directory / "clinical.toml", directory / "omop.toml"]
    paths[0].write_text(SCHEMA_TEXT)
    paths[1].write_text(tomli_w.dumps(build_omop_document()))
    options = {"budget": "rho=1" + "0" * 18, "replica_count": 1, "coordinator_count": 1}
    with start_network(directory, schema_path=paths, **options) as network:
        for site in network.sites:
            for schema, patients in ((SCHEMA, PATIENTS[site]), (atlas.SCHEMA, OMOP_PATIENTS)):
                name = schema.dataset
                sources, options = write_patients(directory / f"{site}-{name}", schema, patients)
                steward.publish_snapshot(
                    network.directory / site, name, "s1", sources, None, options
                )
        yield network


@pytest.fixture
def client(network):
    with network.create_client(timeout_s=60) as client:
        yield client


def update_policy(network, site, *options):
    run_command("site", "policy", network.directory / site, "--dataset", "clinical", *options)


def run_analyst_command(network, *arguments, **options):
    return run_command(*arguments, "--config", network.client_config_path, **options)


def test_each_site_returns_the_values_of_the_reference_evaluator(client):
    release = client.release("clinical", [fields | EXACT for fields in STATISTICS], **STUDY)
    release.verify()
    for fields, result in zip(STATISTICS, release.statistics, strict=True):
        for site, values in result.sites.items():
            rows = values.sums or [[count] for count in values.values]
            cells = zip(list_result_cells(result, fields), rows, strict=True)
            expected = evaluate_statistic(fields, STUDY, SCHEMA, None, PATIENTS[site])
            assert {cell: row for cell, row in cells if any(row)} == expected != {}


def test_pooled_output_has_the_total_of_the_sites(network, client):
    for site in network.sites:
        update_policy(network, site, "--pooled-max-colluding", "1")
    fields = {"kind": "count", "where": "exists(entry)"}
    release = client.release("clinical", [fields | {"rho": "0.1"}], output="pooled", **STUDY)
    release.verify()
    patients = [patient for items in PATIENTS.values() for patient in items]
    (expected,) = evaluate_statistic(fields, STUDY, SCHEMA, None, patients)[()]
    assert release.pooled.estimate == pytest.approx(expected, abs=20) and expected > 400


def test_reworded_and_saved_requests_are_free_repeats(network, client):
    options = {"where": "is_diagnosed AND age < 70", "rho": "0.1"}
    release = client.histogram("clinical", [EXPOSURE, OUTCOME], **options, **STUDY)
    charge_count = len(network.get_ledger("site-01"))
    renamed = json.dumps([[OUTCOME, EXPOSURE], STUDY]).replace("entry", "origin")
    axes, study = json.loads(renamed)
    options["where"] = "age <= 69 AND is_diagnosed"
    repeat = client.histogram("clinical", axes, **options, **study)
    body = network.call_api("GET", f"/v1/releases/{release.id}/request").body
    assert (
        repeat.document == network.call_api("POST", "/v1/releases", body).body == release.document
    )
    assert len(network.get_ledger("site-01")) == charge_count
    totals = release.statistics[0].get_totals(by="case_2")
    assert totals["case_2"] == ["bled", "otherwise"]
    assert totals["estimate"] == repeat.statistics[0].get_totals(by="case")["estimate"]


def test_generated_name_has_one_meaning_and_is_defined_in_each_output(network, client):
    axes = (["bled"], ["is_diagnosed"], ["bled", "is_diagnosed"])
    statistics = [{"kind": "histogram", "by": by, "rho": "0.31"} for by in axes]
    release = Release(client.release("clinical", statistics, **STUDY).document)
    first, second, both = (set(result.axis_names) for result in release.statistics)
    assert first != second and both == first | second
    assert len(release.statistics[0].legend) < len(release.statistics[2].legend)
    name = release.statistics[0].axis_names[0]
    for arguments in (
        ("show", release.id, "--csv"),
        ("derive", "proportions", release.id, name, "--statistic", 0),
        ("derive", "proportions", release.id, name, "--statistic", 0, "--csv"),
    ):
        result = run_analyst_command(network, *arguments)
        assert f"{name} = " in result.stdout + result.stderr


def test_release_has_the_names_of_its_request_or_generated_ones(network, client, tmp_path):
    fields = STATISTICS[0] | {"by": [{"column": "bled"}], "rho": "0.3"}
    request_path = tmp_path / "request.json"
    request_path.write_text(json.dumps({"dataset": "clinical", "statistics": [fields], **STUDY}))
    refusal = run_analyst_command(network, "show", request_path, check=False)
    assert "the request has no saved release" in refusal.stderr
    release = pickle.loads(pickle.dumps(client.release("clinical", [fields], **STUDY)))
    (named,), (generated,) = release.statistics, Release(release.document).statistics
    assert (named.axis_names, named.where) == (["bled"], "is_diagnosed")
    assert named.get_means().title == "mean of baseline"
    assert {*generated.axis_names, generated.where} == {"condition1", "condition2"}
    assert "mean of baseline" in run_analyst_command(network, "show", request_path).stdout
    text = run_analyst_command(network, "show", release.id).stdout
    assert "mean of value1" in text and "\nvalue1 = " in text and "#" not in text
    assert release.id in [entry.id for entry in client.search("labs 17856-6")]
    audit = run_command("site", "audit", network.directory / "site-01", "--json").stdout
    assert "mean of value1 in [4, 14]" in audit


def test_refusals_cost_nothing(network, client):
    charge_count = len(network.get_ledger("site-02"))
    with pytest.raises(InvalidRequest, match=r"define\.x: .*did you mean 'drugs'"):
        client.count("clinical", where="x", define={"x": "exists(drug)"}, rho="0.1")
    for name in ("LABS.value", "labs"):
        update_policy(network, "site-01", "--forbid", name)
        with pytest.raises(Refused, match=f"forbids column {name.lower()}"):
            client.count("clinical", where="baseline > 9", rho="0.1", **STUDY)
        update_policy(network, "site-01", "--allow", name)
    assert len(network.get_ledger("site-02")) == charge_count


@pytest.mark.parametrize(
    "where",
    [
        "exists(drugs d WHERE exists(labs m WHERE m.flag = if(d.visit = 1, 'low', 'high')))",
        "first(labs m FROM '2000-01-01' UNTIL '2000-01-01').value > 9",
    ],
)
def test_forbidden_column_refuses_an_equality_and_an_order(network, client, where):
    update_policy(network, "site-01", "--forbid", "labs.flag")
    try:
        with pytest.raises(Refused, match=r"forbids column labs\.flag"):
            client.count("clinical", where=where, rho="0.1")
        estimate = client.estimate("clinical", [{"kind": "count", "where": where, "rho": "0.1"}])
        assert [item.detail for item in estimate.refusals] == [
            "the steward forbids column labs.flag"
        ]
        client.count("clinical", where="first(labs).code = '4548-4'", rho="0.1")
    finally:
        update_policy(network, "site-01", "--allow", "labs.flag")


def test_forbidden_column_refuses_thinned_events(tmp_path):
    (schema_path := tmp_path / "clinical.toml").write_text(f'excess_events = "thin"\n{SCHEMA_TEXT}')
    options = {"replica_count": 1, "coordinator_count": 1}
    with (
        start_network(tmp_path / "network", schema_path=schema_path, **options) as network,
        network.create_client(timeout_s=60) as client,
    ):
        for site in network.sites:
            sources, options = write_patients(tmp_path / site, SCHEMA, PATIENTS[site])
            directory = network.directory / site
            steward.publish_snapshot(directory, "clinical", "s1", sources, None, options)
        client.count("clinical", where="exists(drugs)", rho="0.01")
        update_policy(network, "site-01", "--forbid", "labs.code")
        with pytest.raises(Refused, match=r"forbids column labs\.code"):
            client.count("clinical", where="count(drugs) > 1", rho="0.01")
        client.count("clinical", where="exists(periods) AND smoker", rho="0.01")


def test_atlas_cohort_and_its_import_give_one_release(network, client, tmp_path):
    release = client.count("omop", cohort=ATLAS_DEFINITION, **EXACT)
    assert release.pooled.estimate == 2 * 6
    (path := tmp_path / "atlas.json").write_text(json.dumps(ATLAS_DEFINITION))
    path.write_text(run_command("cohort", "import", path).stdout)
    arguments = ("count", "omop", "--cohort", path, "--rho", EXACT["rho"], "--json")
    assert run_analyst_command(network, *arguments).stdout.encode() == release.document
    define = {"day": "first(cohort).start - first(cohort).period_start"}
    mean = client.mean(
        "omop", "day", 0, 999, where="day < 700", cohort=path, define=define, **EXACT
    )
    assert mean.pooled.estimate == pytest.approx(500)


def test_atlas_example_of_the_guide_runs(network, tmp_path, monkeypatch):
    monkeypatch.setenv("STICKYSTATS_CONFIG", str(network.client_config_path))
    (tmp_path / "atlas.json").write_text(json.dumps(ATLAS_DEFINITION))
    assert "Pooled over 2 sites" in Guide("events.md").run_section("ATLAS cohorts", tmp_path)
