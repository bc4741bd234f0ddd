"""Estimates, margins, the catalogue and the status endpoints, on real processes."""

from contextlib import contextmanager
from decimal import Decimal
from urllib.parse import urlencode

import pytest

from stickystats.privacy.amounts import convert_rho, parse_amount
from stickystats.protocol.messages import Policy
from tests.support.api import (
    build_count,
    check_pending,
    check_problem,
    create_analyst,
    fetch_estimate,
    set_policy,
)
from tests.support.network import run_command, start_network, wait_until
from tests.support.organisations import approve_all


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("estimates")
    with start_network(directory, site_count=3, budget="rho=10", replica_count=1) as network:
        network.publish_all()
        yield network


@contextmanager
def apply_policy(network, site, policy):
    set_policy(network, site, policy)
    try:
        yield
    finally:
        set_policy(network, site, Policy())


def get_charged(network):
    return Decimal(network.get_coordinator_budgets()["site-01"]["charged"])


def fetch_catalogue(network, **parameters):
    response = network.call_api("GET", f"/v1/releases?{urlencode(parameters)}")
    assert response.status == 200, response.body
    return response.json()


def test_estimate_is_free_and_predicts_the_release(network):
    statistics = [
        build_count(1),
        {"kind": "histogram", "by": [{"column": "sex"}], "epsilon": "0.1"},
        build_count(1),
    ]
    charged, ledger = get_charged(network), network.get_ledger("site-01")
    estimate = fetch_estimate(network, statistics)
    assert (get_charged(network), network.get_ledger("site-01")) == (charged, ledger)
    check_problem(network.get_release(estimate["id"], wait_s=0), 404, "not_found")
    assert (estimate["saved"], estimate["unit"], estimate["refusals"]) == (False, "rho", [])
    assert [item["cost"] for item in estimate["statistics"]] == ["0.01", "0.005", "0"]
    assert estimate["statistics"][1]["epsilon"] == "0.1"

    document = network.request_release(statistics).json()
    assert (document["id"], document["snapshot"]) == (estimate["id"], estimate["snapshot"])
    assert get_charged(network) - charged == Decimal(estimate["cost"]) == Decimal("0.015")
    for expected, actual in zip(estimate["statistics"], document["statistics"], strict=True):
        assert expected["definition"] == actual["definition"]
        assert expected["margin"] == actual["pooled"][0]["high"] - actual["pooled"][0]["estimate"]
        assert expected["site_margin"] < expected["margin"]

    repeat = fetch_estimate(network, statistics)
    assert (repeat["saved"], repeat["cost"]) == (True, "0")
    extended = fetch_estimate(network, [build_count(1), build_count(2)])
    assert (extended["saved"], extended["cost"]) == (False, "0.01")
    assert [item["is_charged"] for item in extended["statistics"]] == [True, False]


def test_similar_margins_share_one_release(network):
    responses = [
        network.request_release([{"kind": "count", "margin": margin}]) for margin in (195, "200.5")
    ]
    assert responses[0].status == 200 and responses[0].body == responses[1].body
    result = responses[0].json()["statistics"][0]
    assert 170 < result["pooled"][0]["high"] - result["pooled"][0]["estimate"] <= 195
    by_cost = network.request_release([{"kind": "count", "rho": result["definition"]["rho"]}])
    assert by_cost.body == responses[0].body


@pytest.mark.parametrize("kind", ["mean", "variance"])
def test_margin_of_a_mean_bounds_its_interval(network, kind):
    statistics = [{"kind": kind, "column": "age", "margin": 1, "expected_count": 6000}]
    assert 0.85 < fetch_estimate(network, statistics)["statistics"][0]["margin"] <= 1
    cell = network.request_release(statistics).json()["statistics"][0]["pooled"][0]
    cell = cell.get("mean", cell)
    assert 0.4 < (cell["high"] - cell["low"]) / 2 <= 1


@pytest.mark.parametrize(
    ("policy", "expected_detail"),
    [
        (Policy(is_paused=True), "paused"),
        (Policy(forbidden_columns=("age",)), "forbids column age"),
        (Policy(statistic_cap="0.001"), "above the cap"),
        (Policy(period_cap="0.001"), "per 30 days"),
    ],
)
def test_estimate_foresees_site_policies(network, policy, expected_detail):
    with apply_policy(network, "site-02", policy):
        (refusal,) = fetch_estimate(network, [build_count(3)])["refusals"]
        problem = check_problem(network.request_release([build_count(3)]), 409, refusal["code"])
    assert refusal["sites"] == problem["sites"] == ["site-02"]
    assert expected_detail in refusal["detail"] and expected_detail in problem["detail"]
    assert fetch_estimate(network, [build_count(3)])["refusals"] == []


def test_estimate_lists_both_budget_and_quota(network):
    token = create_analyst(network, quota={"patients": "0.5"})
    refusals = fetch_estimate(network, [build_count(4, rho="11")], token=token)["refusals"]
    assert [(item["code"], item["sites"]) for item in refusals] == [
        ("budget_exceeded", network.sites),
        ("quota_exceeded", []),
    ]


def test_estimate_of_an_invalid_request_is_an_error(network):
    body = {"dataset": "patients", "statistics": [{"kind": "mean", "column": "age", "margin": 1}]}
    problem = check_problem(network.call_api("POST", "/v1/estimates", body), 400, "invalid_request")
    assert "expected_count" in problem["detail"]
    check_problem(network.call_api("POST", "/v1/estimates", body, token=""), 401, "unauthenticated")


def test_catalogue_pages_and_searches_newest_first(network):
    release_ids = [
        network.request_release([{"kind": "count", "where": f"hba1c > {bound}", "rho": 0.01}])
        .json()["id"]
        for bound in range(5, 10)
    ]  # fmt: skip
    assert fetch_catalogue(network, limit=1)["releases"][0]["id"] == release_ids[-1]
    found, parameters = [], {"dataset": "patients", "search": "HBA1C count", "limit": 2}
    while (page := fetch_catalogue(network, **parameters))["next"] is not None:
        found += page["releases"]
        parameters["before"] = page["next"]
    found += page["releases"]
    assert [item["id"] for item in found] == release_ids[::-1]
    assert found[0].keys() == {"number", "id", "dataset", "snapshot", "statistics", "cost", "date"}
    assert fetch_catalogue(network, id=release_ids[1]) == {"releases": [found[3]], "next": None}
    assert fetch_catalogue(network, id="0" * 64) == {"releases": [], "next": None}
    assert fetch_catalogue(network, search="no-such-text") == {"releases": [], "next": None}
    for query in ("limit=0", "limit=x", "before=-1", "search=%00", f"search={'a' * 201}"):
        check_problem(network.call_api("GET", f"/v1/releases?{query}"), 400, "invalid_request")
    check_problem(network.call_api("GET", "/v1/releases?dataset=other"), 404, "not_found")


def test_catalogue_finds_an_id_prefix_and_a_filter_in_any_spelling(network):
    filters = ["admissions = 3 AND NOT (age <= 64)", "admissions = 33 AND age > 64"]
    release_ids = [
        network.request_release([build_count(0) | {"where": where}]).json()["id"]
        for where in filters
    ]

    def find_ids(**parameters):
        return [item["id"] for item in fetch_catalogue(network, **parameters)["releases"]]

    assert find_ids(where="65 <= AGE and admissions IN (3)") == release_ids[:1]
    assert find_ids(where="age > 64")[:2] == release_ids[::-1]
    for length in (12, 13):
        assert find_ids(id=release_ids[1][:length].upper()) == release_ids[1:]
    assert find_ids(id=release_ids[1][:11]) == []
    check_problem(network.call_api("GET", "/v1/releases?where=agee"), 400, "invalid_request")


@pytest.mark.parametrize(
    ("fields", "expected_details"),
    [
        ({"where": "has_code(diagnoses, 'E11*')"}, []),
        ({"where": "has_code(diagnoses, 'A10.1', 'E11')"}, ["write 'E11*'"]),
        ({"where": "sex = 'female' AND sex = 'male'"}, ["the filter can match nobody"]),
        ({"kind": "histogram", "by": [{"cases": ["smoker", "age > 200"]}]}, ["case 2 can match"]),
    ],
)
def test_estimate_warns_of_likely_mistakes(network, fields, expected_details):
    (statistic,) = fetch_estimate(network, [build_count(0) | fields])["statistics"]
    for warning, detail in zip(statistic["warnings"], expected_details, strict=True):
        assert detail in warning["detail"]


def test_filter_above_the_size_limit_can_only_repeat_a_saved_release(network):
    where = " OR ".join(
        f"age={index % 120} AND bmi>{20 + index // 120} AND hba1c<{5 + index // 120}"
        for index in range(1200)
    )
    document = network.request_release([{"kind": "count", "where": where, "rho": "0.01"}]).json()
    request = network.call_api("GET", f"/v1/releases/{document['id']}/request").json()
    (statistic,) = request["statistics"]
    assert len(statistic["where"]) > 64 << 10
    assert network.call_api("POST", "/v1/releases", request).json() == document
    assert network.call_api("POST", "/v1/estimates", request).json()["saved"]
    for change in ({"snapshot": None}, {"statistics": [statistic | {"rho": "0.02"}]}):
        for path in ("/v1/releases", "/v1/estimates"):
            check_problem(network.call_api("POST", path, request | change), 413, "too_large")


def test_request_and_intervals_of_a_saved_release_agree_with_the_client(network):
    axes = [{"cases": ["age < 18", "smoker"]}, {"column": "bmi", "edges": [10, 25.5, 80]}]
    statistics = [
        {"kind": "histogram", "by": axes, "where": "NOT sex = 'male'", "epsilon": "0.1"},
        {"kind": "mean", "column": "hba1c", "lower": 4, "upper": "14.5", "rho": "0.01"},
        {"kind": "variance", "column": "age", "rho": "0.01"},
    ]
    document = network.request_release(statistics).json()
    path = f"/v1/releases/{document['id']}"
    request = network.call_api("GET", f"{path}/request").json()
    assert network.call_api("POST", "/v1/releases", request).json() == document

    def call_intervals(index, table, sums):
        body = {"statistic": index, "table": table, "sums": sums}
        return network.call_api("POST", f"{path}/intervals", body)

    def check_intervals(intervals, table):
        for column in table.values[:3]:
            assert [item[column.name] for item in intervals] == pytest.approx(column.values)

    with network.create_client() as client:
        histogram, mean, variance = client.get_release(document["id"]).statistics
    counts = [[sum(cell.estimate for cell in histogram.pooled[case::3])] for case in range(3)]
    remaining = call_intervals(0, "attrition", counts).json()["remaining"]
    check_intervals(remaining, histogram.get_attrition())
    for index, name, table in (
        (1, "mean", mean.to_site_table()),
        (2, "standard_deviation", variance.get_standard_deviations(per_site=True)),
    ):
        sums = [site["sums"][0] for site in document["statistics"][index]["sites"].values()]
        check_intervals(call_intervals(index, "sites", sums).json()[name], table)
    for arguments in (
        (3, "sites", [[1]]),
        (1, "sites", [[1]]),
        (1, "attrition", [[1, 1]]),
        (0, "attrition", [[1]]),
    ):
        check_problem(call_intervals(*arguments), 400, "invalid_request")


def test_budget_in_rho_has_an_approximate_form(network):
    site = network.call_api("GET", "/v1/datasets/patients?delta=1e-9").json()["sites"][0]
    assert site["approximate"] == {
        "delta": 1e-9,
        "total_epsilon": convert_rho(parse_amount("10"), 1e-9),
        "charged_epsilon": convert_rho(parse_amount(site["budget"]["charged"]), 1e-9),
    }
    for delta in ("0", "1", "nan", "x"):
        check_problem(
            network.call_api("GET", f"/v1/datasets?delta={delta}"), 400, "invalid_request"
        )


def test_pending_releases_are_shown_to_their_analyst_and_administrators(network):
    def get_down_sites(node):
        sites = network.call_api("GET", "/v1/sites", node=node).json()["sites"]
        return [site["name"] for site in sites if not site["is_up"]]

    token, other_token = create_analyst(network), create_analyst(network)
    network.kill_node("site-03-r1")
    wait_until(lambda: all(get_down_sites(node) == ["site-03"] for node in network.urls))
    release_id = check_pending(network.request_release([build_count(5)], 0, token=token))["id"]
    for caller_token, expected in ((token, [release_id]), (None, [release_id]), (other_token, [])):
        pending = network.call_api("GET", "/v1/pending", token=caller_token).json()
        assert [item["id"] for item in pending["releases"]] == expected
        assert all(item["down_sites"] == ["site-03"] for item in pending["releases"])
    assert fetch_estimate(network, [build_count(5)])["refusals"] == []
    network.start_node("site-03-r1")
    assert network.get_release(release_id).status == 200
    assert network.call_api("GET", "/v1/pending").json() == {"count": 0, "releases": []}


def test_rotation_makes_a_statistic_cost_again_and_retirement_is_foreseen(network):
    old_snapshot = network.request_release([build_count(6)]).json()["snapshot"]
    network.publish("site-01", "s2", seed=2, retire_previous=True)
    estimate = fetch_estimate(network, [build_count(6)])
    assert (estimate["saved"], estimate["cost"]) == (False, "0.01")
    assert fetch_estimate(network, [build_count(6)], old_snapshot)["refusals"] == []
    (refusal,) = fetch_estimate(network, [build_count(7)], old_snapshot)["refusals"]
    assert (refusal["code"], refusal["sites"]) == ("snapshot_retired", ["site-01"])


def test_new_margin_follows_the_roster_but_a_repeat_keeps_its_cost(create_network):
    network = create_network(budget="epsilon=10", replica_count=1, coordinator_count=1)
    network.publish_all()
    (refusal,) = fetch_estimate(network, [build_count(1)])["refusals"]
    assert "do not accept rho" in refusal["detail"]
    statistics, headers = [{"kind": "count", "margin": 100}], {"Idempotency-Key": "first"}
    first = network.request_release(statistics, headers=headers)
    old_epsilon = Decimal(first.json()["statistics"][0]["definition"]["epsilon"])

    options = ("--dataset", "patients", "--drop", "site-02")
    run_command("network", "roster", network.directory / "coordinator", *options)

    def is_roster_active():
        approve_all(network.directory / "site-01")
        return list(network.get_coordinator_budgets()) == ["site-01"]

    wait_until(is_roster_active)
    new_count = statistics[0] | {"where": "age > 17"}
    repeated, statistic = fetch_estimate(network, [*statistics, new_count])["statistics"]
    assert (Decimal(repeated["epsilon"]), repeated["cost"]) == (old_epsilon, "0")
    assert Decimal(statistic["epsilon"]) < old_epsilon and 75 < statistic["margin"] <= 100
    assert network.request_release(statistics).status == 200
    assert network.request_release(statistics, headers=headers).body == first.body
    assert network.request_release(statistics, snapshot=first.json()["snapshot"]).body == first.body
    assert get_charged(network) == old_epsilon
