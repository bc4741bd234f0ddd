"""Runs docs/analyst.md on a cluster of real processes, and checks its tables against DuckDB."""

import csv
import json
import shlex
from contextlib import chdir, closing
from decimal import Decimal

import matplotlib
import msgspec
import pytest

from stickystats import Count
from stickystats.client.statistics import encode_request
from stickystats.demo.synthetic import SCHEMA_PATH
from tests.support.api import check_charged
from tests.support.guides import Guide
from tests.support.network import run_command, start_network
from tests.support.oracle import Oracle, check_document
from tests.support.tutorial import read_code_blocks, run_code_blocks

# An error of three half-widths has a probability below 1e-8.
TOLERANCE_FACTOR = 3
STUDY_BLOCK_COUNT = 3


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tutorial")
    with start_network(directory, site_count=3, replica_count=1, coordinator_count=1) as network:
        network.publish_all(row_count=100_000)
        with chdir(directory), pytest.MonkeyPatch.context() as patch:
            patch.setenv("STICKYSTATS_CONFIG", str(network.client_config_path))
            yield network


@pytest.fixture(scope="module")
def study(network):
    matplotlib.use("agg")
    return run_code_blocks(read_code_blocks("python")[:STUDY_BLOCK_COUNT])


@pytest.fixture(scope="module")
def query_rows(network):
    """Return a function that runs SQL on the source rows of one site, or of all."""

    def run_query(select, where="TRUE", site=None):
        sources = [network.sources[site]] if site else list(network.sources.values())
        with closing(Oracle(SCHEMA_PATH.read_text(), sources)) as oracle:
            sql = f"SELECT {select} FROM source WHERE {oracle.translate_where(where)}"
            return float(oracle.connection.execute(sql).fetchone()[0])

    return run_query


def check_row(row, expected):
    half_width = max(row["high"] - row["estimate"], row["estimate"] - row["low"])
    assert abs(row["estimate"] - expected) <= TOLERANCE_FACTOR * half_width, (row, expected)


def test_site_values_match_the_oracle(network, study):
    request = msgspec.json.decode(encode_request("patients", study["statistics"], None, None))
    for fields, result in zip(request["statistics"], study["release"].statistics, strict=True):
        fields.pop("margin", None)
        fields["rho"] = result.definition["rho"]
    for site, source in network.sources.items():
        with closing(Oracle(SCHEMA_PATH.read_text(), source)) as oracle:
            check_document(request, json.loads(study["release"].document), {site: oracle})


def test_attrition_and_baseline_tables(study, query_rows):
    conditions = ["TRUE", *(f"({case}) IS NOT TRUE" for case in study["exclusions"].values())]
    for index, row in enumerate(study["attrition"].to_records()):
        check_row(row, query_rows("count(*)", " AND ".join(conditions[: index + 1])))
    assert 0 < study["attrition"]["high"][-1] - study["attrition"]["estimate"][-1] <= 100

    for index, sex in enumerate(["female", "male"]):
        where = f"{study['eligible']} AND sex = '{sex}'"
        check_row(study["cohort"].to_records()[index], query_rows("count(*)", where))
        tables = zip(study["clamps"].items(), study["means"], study["deviations"], strict=True)
        for (column, (lower, upper)), means, deviations in tables:
            clamped = f"least(greatest({column}, {lower}), {upper})"
            for table, function in ((means, "avg"), (deviations, "stddev_pop")):
                row = table.to_records()[index]
                check_row(
                    row, query_rows(f"{function}({clamped})", f"{where} AND {column} IS NOT NULL")
                )
                assert row["high"] - row["low"] < (upper - lower) / 5


def test_prevalence_tables(study, query_rows):
    def query_prevalence(where, site=None):
        numerator = query_rows("count(*)", f"{where} AND {study['diabetes']}", site)
        return numerator / query_rows("count(*)", where, site)

    for row in study["prevalence"].to_records():
        race = "race IS NULL" if row["race"] is None else f"race = '{row['race']}'"
        check_row(row, query_prevalence(f"age >= 18 AND {race}"))
    for row in study["by_site"].to_records():
        check_row(row, query_prevalence("age >= 18", row["site"]))


def test_the_study_costs_its_estimate_once(network, study):
    estimate = study["estimate"]
    assert (estimate.saved, estimate.refusals, estimate.id) == (False, [], study["release"].id)
    repeat = run_code_blocks(read_code_blocks("python")[:STUDY_BLOCK_COUNT])
    assert (repeat["estimate"].saved, repeat["estimate"].cost) == (True, 0)
    assert repeat["release"] == study["release"]
    check_charged(network, estimate.cost)
    assert estimate.cost < Decimal("0.01")


def test_the_reviewer_needs_no_network(study, monkeypatch):
    monkeypatch.delenv("STICKYSTATS_CONFIG")
    lines = read_code_blocks("sh")[2].splitlines()
    verification, attrition = (run_command(*shlex.split(line)[1:]).stdout for line in lines)
    assert f"all 3 sites match roster {study['release'].roster}" in verification
    rows = csv.DictReader(attrition.splitlines())
    assert [int(row["estimate"]) for row in rows] == study["attrition"]["estimate"]


def test_search_and_online_verification(study, tmp_path):
    client, release_id = study["client"], study["release"].id
    assert [entry.id for entry in client.search("A10A", dataset="patients")] == [release_id]
    assert client.search("Z99") == []
    assert release_id in run_command("search", "A10A").stdout
    run_command("verify", release_id, "--save-roster", tmp_path / "roster.json")
    assert study["release"].verify(tmp_path / "roster.json").roster_id == study["release"].roster


def test_estimates_charge_nothing_and_name_refusals(network, study):
    arguments = ["count", "patients", "--where", "age < 5", "--estimate"]
    fields = json.loads(run_command(*arguments, "--margin", "200", "--json").stdout)
    assert 170 < fields["statistics"][0]["margin"] <= 200
    refused = run_command(*arguments, "--rho", "5", check=False)
    assert refused.returncode == 3 and "budget_exceeded" in refused.stdout
    (refusal,) = study["client"].estimate("patients", [Count(rho=5)]).refusals
    assert list(refusal.sites) == network.sites
    mean = ["mean", "patients", "bmi", "--margin", "0.1", "--expected-count", "50000", "--estimate"]
    assert "mean of bmi" in run_command(*mean).stdout
    assert "of 7.77, 1e-06" in run_command("datasets").stdout
    check_charged(network, study["estimate"].cost)


def test_first_question_and_rare_disease_count(create_network, network, query_rows):
    """It has its own cluster, since the other tests expect only the study's charges."""
    other = create_network(site_count=3, replica_count=1, coordinator_count=1)
    for site, source in network.sources.items():
        other.publish(site, source=source)
    output = Guide("analyst.md").run_section(
        "Ask a first question", other.directory, STICKYSTATS_CONFIG=other.client_config_path
    )
    assert "Pooled over 3 sites" in output
    for line in read_code_blocks("sh")[3].splitlines():
        run_command(*shlex.split(line.replace("demo", str(other.directory)))[1:])
    with other.create_client() as client:
        names = run_code_blocks([read_code_blocks("python")[STUDY_BLOCK_COUNT]], client=client)
    expected = query_rows("count(*)", names["rare"]["where"])
    assert 150 < expected < 250
    for name, margin in (("rare_by_site", 42), ("rare_pooled", 30)):
        (row,) = names[name].to_table().to_records()
        check_row(row, expected)
        assert row["high"] - row["estimate"] == margin
