"""The default margin and the other aids that conserve a budget, on a running cluster."""

import json
from datetime import UTC, date, datetime

import pytest

from stickystats.client.resources import PreciseRelease
from stickystats.client.statistics import Count
from stickystats.demo.synthetic import SCHEMA_PATH
from tests.support.api import build_count, check_problem, create_analyst
from tests.support.network import run_command, start_network

MARGIN_PATH = "/v1/datasets/patients/default-margin"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_network(tmp_path_factory.mktemp("defaults"), replica_count=1) as network:
        network.publish_all(as_of="2026-12-31")
        yield network


@pytest.fixture(autouse=True)
def set_config_variable(network, monkeypatch):
    monkeypatch.setenv("STICKYSTATS_CONFIG", str(network.client_config_path))


def test_cluster_creation_prints_the_margin_and_what_the_budget_buys(tmp_path):
    options = ("--sites", 40, "--replicas", 1, "--schema", SCHEMA_PATH, "--budget", "rho=1")
    output = run_command("cluster", "init", tmp_path / "cluster", *options).stdout
    assert "Default margin: ±877 (automatic). A count costs rho 0.0001." in output
    assert "buys 10,000 such counts, and the default quota 100." in output


def test_default_quota_buys_100_counts_at_the_default_margin(network):
    token = create_analyst(network, quota={"patients": "default"})
    with network.create_client() as client:
        margin = client.get_dataset("patients").default_margin.margin
    counts = [{"kind": "count", "where": f"age = {age}", "margin": margin} for age in range(101)]
    for statistics in (counts[:50], counts[50:100]):
        assert network.request_release(statistics, token=token).status == 200
    check_problem(network.request_release(counts[100:], token=token), 409, "quota_exceeded")


def test_configured_margin_survives_a_restart(network):
    assert "±500. A count costs" in run_command("analyst", "default-margin", "patients", 500).stdout
    run_command("cluster", "down", network.directory)
    run_command("cluster", "up", network.directory)
    default = json.loads(run_command("analyst", "default-margin", "patients", "--json").stdout)
    assert (default["margin"], default["is_automatic"]) == (500, False)
    assert "(automatic)" in run_command("analyst", "default-margin", "patients", "default").stdout


def test_invalid_margin_and_analyst_are_refused(network):
    for margin in (0, -1, 1.5, "many", 10**7, True):
        response = network.call_api("PUT", MARGIN_PATH, {"margin": margin})
        check_problem(response, 400, "invalid_request")
    response = network.call_api("PUT", MARGIN_PATH, {"margin": 5}, token=create_analyst(network))
    check_problem(response, 403, "forbidden")


def test_datasets_command_lists_columns_policies_and_dates(network):
    options = ("--dataset", "patients", "--forbid", "bmi", "--statistic-cap", "rho=0.5")
    run_command("site", "policy", network.directory / "site-02", *options)
    lines = run_command("datasets").stdout.splitlines()
    assert ["age", "integer", "no", "0", "to", "120"] in [line.split() for line in lines]
    assert "Policy of site-02: at most rho 0.5 per statistic; forbids bmi" in lines
    assert max(map(len, lines)) <= 120
    (dataset,) = json.loads(run_command("datasets", "--json").stdout)["datasets"]
    assert dataset["sites"][0]["as_of"] == "2026-12-31"


def test_steward_sees_the_rate_of_spending_and_the_exhaustion_date(network):
    assert network.request_release([build_count(1, "0.02")]).status == 200
    arguments = ("site", "budget", network.directory / "site-01", "--dataset", "patients")
    budget = json.loads(run_command(*arguments, "--json", "--forecast").stdout)
    forecast, spent = budget["forecast"], float(budget["charged"]) + float(budget["reserved"])
    assert float(forecast["daily_spending"]) == pytest.approx(spent / forecast["day_count"], 0.01)
    day_count = (date.fromisoformat(forecast["exhaustion_date"]) - datetime.now(UTC).date()).days
    assert day_count == pytest.approx((1 - spent) / spent * forecast["day_count"], abs=2)
    assert f"the budget ends on {forecast['exhaustion_date'][:4]}" in run_command(*arguments).stdout


def test_catalogue_has_titles_cost_and_date(network):
    mean = {"kind": "mean", "column": "age", "by": [{"column": "sex"}], "where": "NOT smoker"}
    statistics = [mean | {"epsilon": "0.1"}, *[{"kind": "count", "rho": "0.002"}] * 2]
    first_day = datetime.now(UTC).date().isoformat()
    release_id = network.request_release(statistics).json()["id"]
    (entry,) = network.call_api("GET", f"/v1/releases?id={release_id}").json()["releases"]
    titles = [statistic["title"] for statistic in entry["statistics"]]
    assert titles == ["Mean of age by sex: NOT smoker", *["Count of all rows"] * 2]
    assert entry["cost"] == "0.007"
    assert first_day <= entry["date"] <= datetime.now(UTC).date().isoformat()


def test_estimate_names_the_most_precise_saved_answer(network):
    def estimate_count(margin, where="age > 64"):
        with network.create_client() as client:
            return client.estimate("patients", [Count(where=where, margin=margin)])

    releases = [
        network.request_release([{"kind": "count", "where": "age >= 65", **cost}]).json()
        for cost in ({"margin": 150}, {"rho": "0.000417"}, {"epsilon": "0.01"})
    ]
    expected = PreciseRelease(releases[1]["id"], [96])
    assert estimate_count(190).more_precise == estimate_count(150).more_precise == expected
    assert estimate_count(190).cost > 0
    assert estimate_count(90).more_precise is None
    assert estimate_count(190, "age > 65").more_precise is None
    arguments = ("count", "patients", "--where", "age > 64", "--estimate")
    output = run_command(*arguments, "--margin", 190).stdout
    assert f"(±96) is saved, and free:\nstickystats show {expected.id}" in output
    assert "more precise" not in run_command(*arguments, "--rho", "0.000417").stdout
    network.publish_all("s2")
    assert estimate_count(190).more_precise is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the index is by whole request")
def test_estimate_names_an_answer_among_several_statistics(network):
    with network.create_client() as client:
        statistics = [Count(where=f"age = {age}", margin=150) for age in (31, 32)]
        client.release("patients", statistics)
        assert client.estimate("patients", [Count(where="age = 31", margin=190)]).more_precise


def test_precise_answer_covers_every_statistic_and_the_output(network):
    for site in network.sites:
        options = ("--dataset", "patients", "--pooled-max-colluding", 0)
        run_command("site", "policy", network.directory / site, *options)

    def call_api(path, count_rho, mean_rho, output):
        statistics = [build_count(7, count_rho), {"kind": "mean", "column": "age", "rho": mean_rho}]
        body = {"dataset": "patients", "output": output, "statistics": statistics}
        return network.call_api("POST", path, body).json()

    def find_answer(*arguments):
        return (call_api("/v1/estimates", *arguments)["more_precise"] or {}).get("id")

    sites_id = call_api("/v1/releases", "0.004", "0.001", "sites")["id"]
    pooled_id = call_api("/v1/releases", "0.001", "0.004", "pooled")["id"]
    assert find_answer("0.003", "0.001", "sites") == sites_id
    assert find_answer("0.001", "0.002", "sites") is None
    assert find_answer("0.0015", "0.0004", "pooled") == sites_id
    assert find_answer("0.001", "0.003", "pooled") == pooled_id
    assert find_answer("0.0015", "0.003", "pooled") is None
