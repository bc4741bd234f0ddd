"""Pooled output on a cluster of real processes, through HTTP, the client and the commands."""

import json
from contextlib import closing
from decimal import Decimal

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats import Cases, Count
from stickystats.client.errors import QuotaExceeded
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.protocol.keys import generate_site_keys, get_member
from stickystats.steward.client import StewardClient
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.support.api import (
    build_count,
    check_charged,
    check_pending,
    check_problem,
    create_analyst,
)
from tests.support.network import run_command, start_network, wait_until
from tests.support.oracle import Oracle
from tests.support.organisations import add_site, approve_all, get_operator, list_approvals
from tests.support.pooled import check_pooled_result, get_total_variance, set_max_colluding
from tests.support.recovery import roll_back_group, save_group

OPTIONS = {"site_count": 4, "replica_count": 1, "coordinator_count": 1}


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory):
    with start_network(tmp_path_factory.mktemp("pooled"), **OPTIONS) as network:
        network.publish_all()
        yield network


@pytest.fixture
def network(shared_network):
    allow_pooled_output(shared_network, 1)
    return shared_network


def allow_pooled_output(network, max_colluding, sites=None):
    for site in sites or network.sites:
        set_max_colluding(network.directory / site, network.dataset, max_colluding)


def post_request(network, statistics, path="/v1/releases", headers=None, **fields):
    body = {"dataset": network.dataset, "output": "pooled", "statistics": statistics, **fields}
    return network.call_api("POST", path, body, headers=headers)


def get_charged(network, site="site-01"):
    return Decimal(network.get_budget(site)["charged"])


def fetch_dataset(network):
    return network.call_api("GET", "/v1/datasets/patients").json()


def check_totals(network, statistics, response):
    """Return each statistic's noise, in standard deviations."""
    assert response.status == 200, response.body
    document = response.json()
    sources = [network.sources[site["name"]] for site in document["sites"]]
    with closing(Oracle(SCHEMA_PATH.read_text(), sources)) as oracle:
        return [
            check_pooled_result(oracle.columns, item, result, oracle.evaluate_statistic(item), "")
            / get_total_variance(oracle.columns, item, result) ** 0.5
            for item, result in zip(statistics, document["statistics"], strict=True)
        ]


def change_roster(network, approving_sites, added=(), dropped=()):
    get_operator(network).change_roster(network.dataset, added, dropped)
    for site in approving_sites:
        wait_until(lambda site=site: list_approvals(network.directory / site))
        approve_all(network.directory / site, "rho=1")


def test_every_kind_matches_the_oracle_and_is_charged_once(network):
    moment = {"column": "bmi", "lower": 15, "upper": 60, "by": [{"column": "sex"}], "rho": "0.01"}
    statistics = [
        build_count(40),
        {"kind": "histogram", "by": [{"column": "race"}], "rho": "0.01"},
        {"kind": "mean", **moment},
        {"kind": "variance", **moment},
    ]
    charged = get_charged(network)
    estimate = post_request(network, statistics, "/v1/estimates").json()
    response = post_request(network, statistics)
    check_totals(network, statistics, response)
    document = response.json()
    assert (document["format"], document["id"], estimate["cost"]) == (2, estimate["id"], "0.04")
    (cell,), forecast = document["statistics"][0]["pooled"], estimate["statistics"][0]
    assert (forecast["margin"], forecast["site_margin"]) == (cell["high"] - cell["estimate"], None)
    request = network.call_api("GET", f"/v1/releases/{document['id']}/request").json()
    assert network.call_api("POST", "/v1/releases", request).body == response.body
    assert post_request(network, statistics[1:]).json()["statistics"] == document["statistics"][1:]
    check_charged(network, charged + Decimal("0.04"))


def test_largest_reply(network):
    by = [
        {"column": "zip3", "edges": list(range(1000))},
        {"column": "age", "edges": list(range(21))},
    ]
    statistics = [{"kind": "variance", "column": "bmi", "by": by, "rho": "0.001"}]
    (noise,) = check_totals(network, statistics, post_request(network, statistics))
    assert noise.shape == (20_000, 3) and 0.98 < noise.std() < 1.02


def test_one_rotation_redraws_and_charges_at_every_site(network):
    by = [{"column": "zip3", "edges": list(range(1001))}, {"column": "race"}]
    statistics, charged = [{"kind": "histogram", "by": by, "rho": "0.001"}], get_charged(network)
    first = post_request(network, statistics)
    (old_noise,) = check_totals(network, statistics, first)
    network.publish("site-02", "s2", seed=2)
    (new_noise,) = check_totals(network, statistics, post_request(network, statistics))
    assert old_noise.size >= 5000 and 0.94 < old_noise.std() < 1.06
    # If three of the four sites had kept their noise, this would be 0.75.
    assert abs(np.corrcoef(old_noise.ravel(), new_noise.ravel())[0, 1]) < 0.08
    assert post_request(network, statistics, snapshot=first.json()["snapshot"]).body == first.body
    check_charged(network, charged + Decimal("0.002"))


def test_noise_is_independent_across_outputs_and_extreme_thresholds(network):
    by = [{"column": "zip3", "edges": list(range(1001))}, {"column": "race"}]
    empty = {"kind": "histogram", "where": "age > 5 AND age < 5", "by": by, "rho": "0.001"}
    noises = []
    for output, max_colluding, variance in (
        ("sites", 0, 2000),
        ("pooled", 0, 500),
        ("pooled", 3, 2000),
    ):
        allow_pooled_output(network, max_colluding)
        response = post_request(network, [empty, build_count(max_colluding)], output=output)
        noises.append([cell["estimate"] for cell in response.json()["statistics"][0]["pooled"]])
        assert 0.88 < np.var(noises[-1]) / variance < 1.12
    assert np.abs(np.corrcoef(noises) - np.eye(3)).max() < 0.08


@pytest.mark.parametrize("output", ["sites", "pooled"])
def test_estimates_and_refusals_name_the_earlier_answer(network, output):
    statistics = [Count(where="age = 33", margin=100)]
    token = create_analyst(network, quota={"patients": "0"})
    with network.create_client() as client, network.create_client(token=token) as limited:
        assert client.estimate("patients", statistics, output=output).earlier is None
        first = client.release("patients", statistics, output=output)
        assert client.estimate("patients", statistics, output=output).earlier is None
        source = network.publish("site-03", output, seed=3)
        earlier = client.estimate("patients", statistics, output=output).earlier
        assert (earlier.id, earlier.snapshot) == (first.id, first.snapshot)
        with pytest.raises(QuotaExceeded, match=first.id) as refusal:
            limited.release("patients", statistics, output=output)
        assert refusal.value.earlier == earlier
        pinned = limited.pin_snapshot("patients", earlier.snapshot)
        assert pinned.release("patients", statistics, output=output) == first
    content = source.read_bytes()
    source.write_bytes(content + b"drift")
    response = post_request(
        network, [{"kind": "count", "where": "age = 33", "margin": 100}], output=output
    )
    network.publish("site-03", f"{output}-2", seed=3)
    assert check_problem(response, 409, "data_drift")["earlier"]["id"] == first.id


def test_refused_until_every_steward_allows_it(network):
    allow_pooled_output(network, "none", ["site-02", "site-04"])
    statistics, charged = [build_count(41)], get_charged(network)
    problem = check_problem(post_request(network, statistics), 409, "site_policy")
    (refusal,) = post_request(network, statistics, "/v1/estimates").json()["refusals"]
    assert problem["sites"] == refusal["sites"] == ["site-02", "site-04"]
    dataset = fetch_dataset(network)
    assert dataset["pooled_max_colluding"] is None
    assert [site["pooled_max_colluding"] for site in dataset["sites"]] == [1, None, 1, None]
    check_problem(post_request(network, [{"kind": "count", "epsilon": 1}]), 400, "invalid_request")
    check_charged(network, charged)
    allow_pooled_output(network, 0, ["site-02", "site-04"])
    assert fetch_dataset(network)["pooled_max_colluding"] == 1
    check_totals(network, statistics, post_request(network, statistics))


def test_changed_threshold_keeps_saved_releases_and_charges_new_ones(network):
    statistics, key = [{"kind": "count", "margin": 50}, build_count(42)], {"Idempotency-Key": "k"}
    first = post_request(network, statistics, headers=key)
    charged = get_charged(network)
    for max_colluding in ("none", 2):
        allow_pooled_output(network, max_colluding, ["site-03"])
        assert post_request(network, statistics).body == first.body
        assert post_request(network, statistics, headers=key).body == first.body
        assert post_request(network, statistics, "/v1/estimates").json()["saved"]
    (result,) = post_request(network, statistics[1:]).json()["statistics"]
    assert result["definition"]["pooled"]["max_colluding"] == 2
    check_charged(network, charged + Decimal("0.01"))


def test_commands(network, monkeypatch, tmp_path):
    monkeypatch.setenv("STICKYSTATS_CONFIG", str(network.client_config_path))
    policy = ["site", "policy", network.directory / "site-01", "--dataset", "patients"]
    policy.append("--pooled-max-colluding")
    assert "must be 0 to 3" in run_command(*policy, "4", check=False).stderr
    assert json.loads(run_command(*policy, "none", "--json").stdout)["pooled_max_colluding"] is None
    count = ["count", "patients", "--where", "age = 43", "--margin", "40", "--output", "pooled"]
    refused = run_command(*count, check=False)
    assert refused.returncode == 3 and "site-01" in refused.stderr
    assert "at most 1 sites of roster" in run_command(*policy, "1").stdout
    (path := tmp_path / "count.json").write_text(run_command(*count, "--json").stdout)
    assert "all 4 sites match" in run_command("verify", path).stdout
    assert run_command("show", path, "--csv").stdout.startswith(
        "statistic,kind,estimate,low,high\n"
    )
    assert "pooled output" in run_command("show", path, "--plot", tmp_path / "count.png").stdout
    failure = run_command("show", path, "--sites", check=False).stderr
    assert "no site's own values" in failure and "Traceback" not in failure


def test_server_and_client_derive_the_same_attrition(network):
    with network.create_client() as client:
        cases = Cases(["age < 18", "smoker"])
        release = client.histogram("patients", cases, rho="0.001", output="pooled")
    (result,), path = release.statistics, f"/v1/releases/{release.id}/intervals"
    body = {"statistic": 0, "sums": [[cell.estimate] for cell in result.pooled]}
    remaining = network.call_api("POST", path, body | {"table": "attrition"}).json()["remaining"]
    assert [row["low"] for row in remaining] == result.get_attrition()["low"]
    assert remaining[-1]["low"] == result.pooled[-1].low
    check_problem(network.call_api("POST", path, body | {"table": "sites"}), 400, "invalid_request")


def test_added_site_counts_as_colluding_until_every_steward_sets_the_number_again(create_network):
    network = create_network(**OPTIONS | {"site_count": 2})
    network.publish_all()
    allow_pooled_output(network, 0)
    add_site(network, "site-03")
    network.sites.append("site-03")
    change_roster(network, network.sites, added=["site-03"])
    network.publish("site-03")
    wait_until(lambda: len(fetch_dataset(network)["sites"]) == 3)
    check_problem(post_request(network, [build_count(0)]), 409, "site_policy")
    for age, (site, expected) in enumerate([("site-03", 1), ("site-02", 1), ("site-01", 0)]):
        allow_pooled_output(network, 0, [site])
        (result,) = post_request(network, [build_count(age)]).json()["statistics"]
        assert result["definition"]["pooled"]["max_colluding"] == expected


def test_drop_refuses_an_undecided_pooled_release_at_no_cost(create_network):
    network, statistics = create_network(**OPTIONS), [build_count(44)]
    remaining, key = network.sites[:3], {"Idempotency-Key": "k"}
    network.publish_all()
    allow_pooled_output(network, 1)
    network.pause_node("site-04-r1")
    old_id = check_pending(post_request(network, statistics, "/v1/releases?wait=0", key))["id"]
    wait_until(lambda: network.get_budget("site-01")["reserved"] == "0.01")
    network.kill_node("site-04-r1")
    command = ("network", "roster", network.directory / "coordinator", "--dataset", "patients")
    assert old_id not in run_command(*command, "--drop", "site-04").stderr
    change_roster(network, remaining)
    problem = check_problem(network.get_release(old_id), 409, "roster_changed")
    assert problem.keys().isdisjoint({"is_charged", "request"})
    network.sites = remaining
    check_charged(network, "0")
    response = post_request(network, statistics, headers=key)
    check_totals(network, statistics, response)
    assert response.json()["id"] != old_id
    check_charged(network, "0.01")


def run_policy_command(network, *options):
    arguments = ("site", "policy", network.directory / "site-01", "--dataset", "patients")
    return run_command(*arguments, "--pooled-max-colluding", *options, check=False)


def test_roster_that_a_restore_substituted_is_never_trusted(create_network):
    """With the other site's key, a coordinator could remove every mask of this one."""
    network = create_network(**OPTIONS | {"site_count": 2})
    network.publish_all()
    roster_id, disks = fetch_dataset(network)["roster"], save_group(network, "site-01")
    allow_pooled_output(network, 0)
    roll_back_group(network, disks)
    with StewardClient(network.directory / "site-01") as client, compare_ledgers(client) as result:
        offer = result.remote.offers["patients"]
        (roster,) = offer.rosters
        members = (roster.members[0], get_member("site-02", generate_site_keys()))
        rosters = (roster, replace(roster, version=2, members=members))
        result.remote.offers["patients"] = replace(offer, rosters=rosters)
        RestorePlan(result).apply(client)
    assert "--confirm-roster" in run_policy_command(network, "0").stderr
    assert (
        "is not the newest"
        in run_policy_command(network, "0", "--confirm-roster", roster_id).stderr
    )
    assert run_policy_command(network, "none").returncode == 0


def test_restored_roster_is_confirmed_once_by_its_id(create_network):
    network = create_network(**OPTIONS | {"site_count": 3})
    network.publish_all()
    # The first roster is in a generated site's configuration, so only a later one is restored.
    change_roster(network, network.sites[:2], dropped=["site-03"])
    wait_until(lambda: len(fetch_dataset(network)["sites"]) == 2)
    allow_pooled_output(network, 0, network.sites[:2])
    network.wipe_node("site-01-r1")
    network.start_all()
    run_command("site", "restore", network.directory / "site-01", "--yes")
    assert "--confirm-roster" in run_policy_command(network, "0").stderr
    assert "64 hexadecimal" in run_policy_command(network, "0", "--confirm-roster", "5c").stderr
    arguments = ("site", "roster", network.directory / "site-02", "--dataset", "patients", "--json")
    (roster,) = json.loads(run_command(*arguments).stdout)["rosters"]
    assert (
        "needs a number"
        in run_policy_command(network, "none", "--confirm-roster", roster["id"]).stderr
    )
    assert "at most 1" in run_policy_command(network, "1", "--confirm-roster", roster["id"]).stdout
    assert "at most 0" in run_policy_command(network, "0").stdout
    network.publish("site-01", "s2")
    check_totals(network, [build_count(45)], post_request(network, [build_count(45)]))
