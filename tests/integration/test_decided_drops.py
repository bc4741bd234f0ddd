"""The drop of a site for which a decided release waits, through HTTP, the client and commands."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import partial
from queue import SimpleQueue

import pytest

from stickystats.client.client import Client
from stickystats.client.errors import AlreadyDecided, RosterChanged
from stickystats.coordinator.state.admission.open_requests import MAX_OPEN_REQUESTS_PER_ANALYST
from tests.integration.test_pooled import (
    allow_pooled_output,
    change_roster,
    check_totals,
    fetch_dataset,
)
from tests.support.api import (
    build_count,
    check_answers,
    check_charged,
    check_pending,
    check_problem,
    create_analyst,
)
from tests.support.drops import stall_decided_release
from tests.support.network import run_command, wait_until
from tests.support.organisations import approve_all, get_operator

DROPPED_SITE, REMAINING_SITES = "site-03", ["site-01", "site-02"]
COST = Decimal("0.01")
STATISTICS = [build_count(44, str(COST))]


class DecidedRelease:
    """Every site but DROPPED_SITE, which is dead, has committed it."""

    def __init__(self, network, output):
        self.network, self.token = network, create_analyst(network)
        self.body = {"dataset": network.dataset, "output": output, "statistics": STATISTICS}
        response = stall_decided_release(network, DROPPED_SITE, partial(self.repeat_request, 0))
        self.id = response.json()["id"]
        network.kill_node(f"{DROPPED_SITE}-r1")

    def repeat_request(self, wait_s=60):
        path, headers = f"/v1/releases?wait={wait_s}", {"Idempotency-Key": "first"}
        return self.network.call_api("POST", path, self.body, self.token, headers)

    def get_quota(self):
        quota = self.network.call_api("GET", "/v1/me", token=self.token).json()["quota"]
        return tuple(Decimal(quota[self.network.dataset][key]) for key in ("charged", "reserved"))

    def drop_site(self):
        change_roster(self.network, REMAINING_SITES, dropped=[DROPPED_SITE])

    def wait_for_document(self):
        """Start the dropped site, which stays outside the roster."""
        self.network.start_node(f"{DROPPED_SITE}-r1")
        wait_until(lambda: self.network.get_release(self.id).status == 200)
        return self.network.get_release(self.id)


@pytest.fixture
def network(create_network):
    network = create_network(site_count=3, replica_count=1)
    network.publish_all()
    allow_pooled_output(network, 0)
    return network


def check_remaining_charges(network, expected_amount):
    sites, network.sites = network.sites, REMAINING_SITES
    check_charged(network, expected_amount)
    network.sites = sites


def get_site_values(document):
    return json.loads(document)["statistics"][0]["sites"]


@pytest.mark.parametrize("output", ["sites", "pooled"])
def test_every_call_gets_the_charged_refusal_until_the_site_connects(network, output):
    release = DecidedRelease(network, output)
    assert release.get_quota() == (COST, 0)
    with ThreadPoolExecutor() as executor:
        calls = [executor.submit(network.get_release, release.id, node=x) for x in network.urls]
        calls.append(executor.submit(release.repeat_request))
        check_pending(release.repeat_request(0.5))
        release.drop_site()
    responses = [call.result() for call in calls]
    responses += [release.repeat_request(), network.get_release(release.id)]
    assert len({response.body for response in responses}) == 1
    problem = check_problem(responses[0], 409, "roster_changed")
    assert (problem["is_charged"], problem["sites"]) == (True, [DROPPED_SITE])
    cancellation = network.call_api("DELETE", f"/v1/releases/{release.id}", token=release.token)
    check_problem(cancellation, 409, "already_decided")
    assert network.call_api("GET", "/v1/releases").json()["releases"] == []
    assert network.call_api("GET", "/v1/pending").json()["count"] == 0
    check_remaining_charges(network, COST)

    # After a rotation, only the offered request still has the charged draws.
    original_source = network.sources["site-01"]
    network.publish("site-01", "s2", seed=2)
    network.sources["site-01"] = original_source
    retry = network.call_api("POST", "/v1/releases?wait=60", problem["request"], release.token)
    assert retry.status == 200, retry.body
    snapshots = {site["name"]: site["snapshot"] for site in retry.json()["sites"]}
    assert snapshots == dict.fromkeys(REMAINING_SITES, "s1")
    total_cost = 2 * COST if output == "pooled" else COST
    check_remaining_charges(network, total_cost)
    check_problem(release.repeat_request(), 409, "roster_changed")

    document = release.wait_for_document()
    assert release.repeat_request().body == document.body
    assert network.get_release(retry.json()["id"]).body == retry.body
    if output == "pooled":
        for response in (retry, document):
            check_totals(network, STATISTICS, response)
    else:
        check_answers(network, (STATISTICS, document))
        assert get_site_values(retry.body).items() < get_site_values(document.body).items()
    assert [site["name"] for site in document.json()["sites"]] == network.sites
    assert release.get_quota() == (total_cost, 0)
    check_remaining_charges(network, total_cost)
    budget = network.get_budget(DROPPED_SITE)
    assert (Decimal(budget["charged"]), budget["reserved"]) == (COST, "0")
    run_command("cluster", "reconcile", network.directory)


@pytest.mark.parametrize("output", ["sites", "pooled"])
def test_client_raises_an_error_with_the_id_and_a_request_that_it_can_send(network, output):
    release, reports = DecidedRelease(network, output), SimpleQueue()
    options = {"token": release.token, "on_progress": reports.put, "timeout_s": 60}
    with (
        Client.from_config(network.client_config_path, **options) as client,
        ThreadPoolExecutor() as executor,
    ):
        repeat_request = partial(client.release, **release.body, idempotency_key="first")
        poll_release = partial(client.get_release, release.id)
        calls = [executor.submit(function) for function in (repeat_request, poll_release)]
        assert [reports.get(timeout=60).id for _ in calls] == [release.id, release.id]
        release.drop_site()
        errors = [call.exception() for call in calls]
        assert [error.release_id for error in errors] == [release.id, release.id]
        errors += [executor.submit(item).exception() for item in (repeat_request, poll_release)]
        for error in errors:
            assert isinstance(error, RosterChanged) and error.is_charged
            assert (error.sites, error.request) == ((DROPPED_SITE,), errors[0].request)
        with pytest.raises(AlreadyDecided):
            client.cancel_release(release.id)

        extra_cost = COST if output == "pooled" else 0
        assert Decimal(client.estimate(**errors[0].request).cost) == extra_cost
        retry = client.release(**errors[0].request)
        assert list(retry.verify().site_names) == REMAINING_SITES
        document = release.wait_for_document().body
        assert repeat_request().document == poll_release().document == document
        assert list(poll_release().verify().site_names) == network.sites
    if output == "sites":
        assert get_site_values(retry.document).items() < get_site_values(document).items()
    assert release.get_quota() == (COST + extra_cost, 0)


def test_commands_show_the_cost_of_the_drop_and_the_free_request(network, tmp_path):
    release, directory = DecidedRelease(network, "sites"), network.directory / "coordinator"
    command = [sys.executable, "-m", "stickystats", "network", "roster", directory]
    command += ["--dataset", network.dataset, "--drop", DROPPED_SITE]
    for answer, is_proposed in [("", False), ("n\n", False), ("y\n", True)]:
        result = subprocess.run(command, input=answer, capture_output=True, text=True)
        assert release.id in result.stderr and f"rho {COST} at each site" in result.stderr
        proposal = get_operator(network).get_dataset(network.dataset).proposed_roster
        assert (result.returncode == 0, proposal is not None) == (is_proposed, is_proposed)
    result = subprocess.run([*command, "--yes", "--json"], capture_output=True, check=True)
    assert json.loads(result.stdout)["proposed_roster"]
    wait_until(
        lambda: (
            any(approve_all(network.directory / site) for site in REMAINING_SITES)
            or len(fetch_dataset(network)["sites"]) == 2
        )
    )

    config = ("--config", network.client_config_path)
    result = run_command("show", release.id, *config, check=False)
    assert result.returncode == 3 and "it is charged" in result.stderr
    assert "stickystats release" in result.stderr
    (path := tmp_path / "request.json").write_text(result.stderr.splitlines()[-1])
    retry = run_command("release", path, "--json", *config).stdout
    check_remaining_charges(network, COST)
    assert (
        get_site_values(retry).items() < get_site_values(release.wait_for_document().body).items()
    )


def test_keyed_repeat_is_answered_at_the_pending_limit(network):
    release = DecidedRelease(network, "sites")
    release.drop_site()
    refusal = release.repeat_request()
    assert check_problem(refusal, 409, "roster_changed")["is_charged"]
    network.kill_node("site-02-r1")
    for index in range(MAX_OPEN_REQUESTS_PER_ANALYST + 1):
        statistics = [build_count(index % 100, f"0.0000{index // 100 + 1}")]
        response = network.request_release(statistics, wait_s=0, token=release.token)
    check_problem(response, 429, "rate_limited")
    assert release.repeat_request().body == refusal.body
