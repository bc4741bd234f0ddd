"""`site policy` on real processes."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from stickystats.protocol.messages import Policy
from stickystats.site.state.commands import PrepareAttempt
from stickystats.site.state.model import Dataset
from stickystats.site.state.policy import check_policy
from tests.support.ages import assert_refused, create_new_count, get_counts, get_settled_budgets
from tests.support.network import run_command


def run_policy(network, *options, check=True):
    directory = network.directory / "site-01"
    arguments = ("site", "policy", directory, "--dataset", "people", "--json", *options)
    result = run_command(*arguments, check=check)
    return json.loads(result.stdout) if check else result


def request_count(network, epsilon, where="TRUE"):
    return network.request_release([{"kind": "count", "where": where, "epsilon": epsilon}])


def assert_policy_refuses(response, detail):
    assert_refused(response, "site_policy", ["site-01"])
    assert detail in response.json()["detail"]


def test_concurrent_changes_all_apply_and_each_limit_is_enforced(network):
    saved = request_count(network, "100")
    changes = [
        ("--statistic-cap", "epsilon=150.0"),
        ("--period-cap", "epsilon=350"),
        ("--period-days", "7"),
        ("--forbid", "AGE"),
        ("--pause",),
    ]
    with ThreadPoolExecutor(len(changes)) as executor:
        list(executor.map(lambda options: run_policy(network, *options), changes))
    network.kill_node(network.get_leader("site-01"))
    assert run_policy(network) == {
        "unit": "epsilon",
        "is_paused": True,
        "statistic_cap": "150",
        "period_cap": "350",
        "period_days": 7,
        "forbidden_columns": ["age"],
        "blocked_analysts": [],
        "requires_purpose": False,
        "requires_source": False,
        "pooled_max_colluding": None,
        "pooled_roster_id": None,
        "max_dropped_sites": 0,
        "approved_roster_id": None,
        "period_spending": "100",
    }
    assert_policy_refuses(request_count(network, "101"), "paused")
    assert request_count(network, "100").body == saved.body

    run_policy(network, "--resume")
    assert_policy_refuses(request_count(network, "151"), "cap of 150 per statistic")
    assert_policy_refuses(request_count(network, "101", "age < 5"), "forbids column age")
    assert request_count(network, "150").status == 200
    assert_policy_refuses(request_count(network, "101"), "per 7 days has 100 left")
    assert {budget["charged"] for budget in get_settled_budgets(network).values()} == {"250"}

    policy = run_policy(network, "--period-cap", "none", "--allow", "age")
    assert (policy["statistic_cap"], policy["period_cap"]) == ("150", None)
    assert get_counts(request_count(network, "101", "age < 5"))["site-01"] == ("s1", 5)


def test_invalid_change_names_the_cause_and_applies_no_part(network):
    policy = run_policy(network)
    for options, message in [
        (("--forbid", "agee"), "unknown column 'agee'"),
        (("--forbid", "id"), "is the key"),
        (("--forbid", "age", "--allow", "Age"), "both forbidden and allowed"),
        (("--statistic-cap", "rho=1"), "must be epsilon=AMOUNT"),
        (("--period-cap", "epsilon=-1"), "not a non-negative decimal"),
        (("--period-days", "367"), "1 to 366 days, got 367"),
    ]:
        result = run_policy(network, "--pause", *options, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert run_policy(network) == policy


def test_site_blocks_an_analyst_and_requires_a_purpose(network):
    body = {"name": "ana", "quota": {"people": None}}
    token = network.call_api("POST", "/v1/analysts", body).json()["token"]

    def request_release(token=None, **fields):
        body = {"dataset": "people", "statistics": [create_new_count()], **fields}
        return network.call_api("POST", "/v1/releases", body, token)

    budgets = get_settled_budgets(network)
    assert run_policy(network, "--block", "ana", "--require-purpose")["blocked_analysts"] == ["ana"]
    assert_policy_refuses(request_release(token, purpose="study"), "blocked analyst ana")
    for fields in ({}, {"purpose": " "}):
        assert_policy_refuses(request_release(**fields), "requires a purpose")
    assert get_settled_budgets(network) == budgets
    assert request_release(purpose="study").status == 200

    result = run_policy(network, "--block", "ana", "--unblock", "ana", check=False)
    assert "both blocked and unblocked" in result.stderr
    run_policy(network, "--unblock", "ana", "--no-require-purpose")
    assert request_release(token).status == 200


def test_audit_names_who_changed_the_policy(network, monkeypatch):
    monkeypatch.setenv("STICKYSTATS_ACTOR", "Dr. Grace Okafor")
    run_policy(network, "--pause")
    arguments = ("site", "audit", network.directory / "site-01")
    record = json.loads(run_command(*arguments, "--last", "1", "--json").stdout)
    assert (record["kind"], record["analyst"]) == ("set_policy", "")
    assert re.fullmatch(r"Dr\. Grace Okafor \(.+@.+\)", record["actor"])
    assert "Dr. Grace Okafor" in run_command(*arguments).stdout
    run_command(*arguments, "--verify")


def test_site_checks_the_requester_itself_if_the_coordinator_does_not():
    policy = Policy(blocked_analysts=("ana",), requires_purpose=True)
    dataset = Dataset(b"", (), "rho", 1, policy=policy)

    def get_refusal(analyst, purpose):
        return check_policy(dataset, PrepareAttempt(0, "", 1, 0, b"", analyst, purpose, ()), 0, 0)

    assert "blocked analyst ana" in get_refusal("ana", "study").detail
    assert "requires a purpose" in get_refusal("bo", "").detail
    assert get_refusal("bo", "study") is None
