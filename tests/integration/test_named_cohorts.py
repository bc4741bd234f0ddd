"""Named cohorts and code sets on a running network with three coordinator replicas."""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from stickystats.cli.analyst.request_file import RequestFile, fetch_saved_release
from stickystats.client.errors import ClientError, InvalidRequest
from stickystats.consensus.settings import Settings
from stickystats.protocol.library import MAX_CONTENT_BYTES
from stickystats.store.vocabulary.directory import VocabularyDirectory
from tests.support.api import check_problem, create_analyst, wait_until_ready
from tests.support.cohorts import count_new_users, select_value, start_clinical_network
from tests.support.network import run_command, wait_until
from tests.support.recovery import restore_coordinator_on_exit

EXACT = {"rho": "1000"}
NSAIDS = {"table": "drugs", "code_set": {"descendants": ["M01A"]}}
USERS, NEW_USERS = {"entry": NSAIDS}, {"entry": NSAIDS | {"prior_days": 365}}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("library")
    with start_clinical_network(directory, coordinator_count=3) as network:
        yield network


@pytest.fixture
def client(network):
    with network.create_client() as client:
        yield client


def save_cohort(network, name, design=USERS, title="Users", **options):
    body = {"title": title, "dataset": "clinical", "design": design}
    return network.call_api("PUT", f"/v1/cohorts/{name}", body, **options)


def request_count(network, where=None, node=None, **fields):
    statistics = [{"kind": "count", "where": where, **EXACT}]
    body = {"dataset": "clinical", "statistics": statistics, **fields}
    return network.call_api("POST", "/v1/releases", body, node=node)


def read_count(response):
    assert response.status == 200, response.body
    return response.json()["statistics"][0]["pooled"][0]["estimate"]


def test_name_follows_its_latest_version_on_every_replica(network, client):
    budgets = network.get_coordinator_budgets()
    first = client.cohorts.save("users", USERS, dataset="clinical", title="NSAID users")
    assert (first.reference, first.author, first.title) == ("users@1", "admin", "NSAID users")
    assert client.cohorts.save("users", USERS, dataset="clinical", title="NSAID users") == first
    assert network.get_coordinator_budgets() == budgets
    for node in [*network.urls] * 2:  # A repeat would come from the caches of parsed bodies.
        count = read_count(request_count(network, saved_cohort="users", node=node))
        assert count == count_new_users(network)

    second = client.cohorts.save("users", NEW_USERS, dataset="clinical", title="New users")
    assert client.cohorts.list_versions("users") == [second, first]
    expected_count = count_new_users(network, "prior_days >= 365", "sex = 'male'")
    release = client.count("clinical", saved_cohort="users", where="sex = 'male'", **EXACT)
    assert release.pooled.estimate == expected_count
    for node in network.urls:
        response = request_count(network, "sex = 'male'", saved_cohort="users", node=node)
        assert response.body == release.document
        count = read_count(request_count(network, saved_cohort="users", node=node))
        assert count == count_new_users(network, "prior_days >= 365")
    assert read_count(request_count(network, saved_cohort="users@1")) == count_new_users(network)
    assert "365 days of observation" in client.cohorts.get("users").sentences[1]


def test_commands_save_and_use_names(network, tmp_path):
    def run(*arguments):
        return run_command(*arguments, "--config", network.client_config_path).stdout

    path = tmp_path / "cohort.json"
    definitions = {"code_sets": {"a": {"descendants": ["M01AH"]}}, "define": {"cohort": "drugs[a]"}}
    path.write_text(json.dumps(definitions))
    assert "coxibs@1" in run("cohort", "save", "coxibs", path, "--dataset=clinical", "--title=Cox")
    options = ("--dataset=clinical", "--column=conditions", "--title=Bleeding")
    run("code-set", "save", "bleeds", "--codes=K92.0,K92.1", "--descendants=K92.2", *options)
    assert "bleeds@1" in run("code-set", "list", "bleeding")
    assert json.loads(run("cohort", "show", "coxibs@1"))["define"] == definitions["define"]
    output = run(
        *("count", "clinical", "--saved-cohort=coxibs", "--saved-code-set=b=bleeds"),
        *("--where=exists(conditions[b])", "--rho=1000", "--json"),
    )
    expected_count = count_new_users(network, "has_coxib", "bleed IS NOT NULL")
    assert json.loads(output)["statistics"][0]["pooled"][0]["estimate"] == expected_count
    response = request_count(network, "exists(conditions[b])", code_sets={"b": "bleeds@1"})
    sql = "SELECT count(DISTINCT patient_id) FROM conditions WHERE code LIKE 'K92%'"
    assert read_count(response) == select_value(network, sql)
    run("cohort", "withdraw", "coxibs")
    assert "coxibs" not in run("cohort", "list") and "coxibs@1" in run(
        "cohort", "history", "coxibs"
    )


def test_null_saved_cohort_is_no_cohort(network):
    assert read_count(request_count(network, saved_cohort=None)) == read_count(
        request_count(network)
    )


def test_reading_a_request_file_charges_nothing_after_a_new_version(network, client, monkeypatch):
    save_cohort(network, "raced")
    request = RequestFile("clinical", [{"kind": "count", "rho": "0.37"}], saved_cohort="raced")
    saved = client.release("clinical", request.statistics, saved_cohort="raced")
    estimate_request = client.estimate

    def estimate_and_save(*arguments, **options):
        estimate = estimate_request(*arguments, **options)
        assert save_cohort(network, "raced", NEW_USERS).status == 200
        return estimate

    monkeypatch.setattr(client, "estimate", estimate_and_save)
    assert fetch_saved_release(client, request).id == saved.id


def test_only_the_owner_or_an_administrator_changes_a_name(network):
    owner, other = (create_analyst(network, quota={"clinical": "0"}) for _ in range(2))
    assert save_cohort(network, "owned", token=owner).status == 200
    assert network.call_api("GET", "/v1/cohorts/owned", token=other).json()["version"] == 1
    check_problem(save_cohort(network, "owned", NEW_USERS, token=other), 403, "forbidden")
    check_problem(network.call_api("DELETE", "/v1/cohorts/owned", token=other), 403, "forbidden")
    assert save_cohort(network, "owned", NEW_USERS).json()["version"] == 2
    assert network.call_api("DELETE", "/v1/cohorts/owned", token=owner).status == 204
    check_problem(request_count(network, saved_cohort="owned"), 404, "not_found")
    assert request_count(network, saved_cohort="owned@2").status == 200
    check_problem(save_cohort(network, "owned", token=other), 403, "forbidden")


def test_late_copies_of_calls_have_no_effect(network):
    headers = {"Call-Id": f"{'a' * 32}.0"}
    body = {"dataset": "clinical", "saved_cohort": "late"}
    body["statistics"] = [{"kind": "count", "rho": "0.123"}]
    assert network.call_api("POST", "/v1/releases", body, headers=headers).status == 404
    assert save_cohort(network, "late", headers=headers).json()["version"] == 1
    assert save_cohort(network, "late", NEW_USERS).json()["version"] == 2
    budgets = network.get_coordinator_budgets()
    assert save_cohort(network, "late", headers=headers).json()["version"] == 1
    assert network.call_api("GET", "/v1/cohorts/late").json()["version"] == 2
    assert network.call_api("POST", "/v1/releases", body, headers=headers).status == 404
    assert network.get_coordinator_budgets() == budgets


def test_pages_list_every_match_once(network):
    for index in range(5):
        save_cohort(network, f"page{'-a' * index}", title="Paged list")
    names, after = [], ""
    while after is not None:
        page = network.call_api(
            "GET", f"/v1/cohorts?search=LIST+paged&limit=2&after={after}"
        ).json()
        names, after = names + [item["name"] for item in page["items"]], page["next"]
    assert names == [f"page{'-a' * index}" for index in range(5)]


def test_invalid_input_is_refused(network, client):
    large = {"definitions": {"define": {"cohort": "drugs"}, "code_sets": {"a": {"codes": []}}}}
    large["definitions"]["code_sets"]["a"]["codes"] = ["M01AB05"] * (MAX_CONTENT_BYTES // 18)
    check_problem(save_cohort(network, "large", large), 413, "too_large")
    for response in (
        save_cohort(network, "Upper"),
        save_cohort(network, "a@1"),
        save_cohort(network, "a", title=" "),
        save_cohort(network, "a", title="a\nb"),
        save_cohort(network, "a", {"entry": {"table": "drugs"}}),
        request_count(network, saved_cohort=7),
        request_count(network, code_sets={"a": "E11*"}),
    ):
        check_problem(response, 400, "invalid_request")
    save_cohort(network, "valid")
    for fields in (
        {"statistics": 1},
        {"statistics": [1]},
        {"define": {"cohort": "labs"}},
        {"a": 1},
    ):
        check_problem(
            request_count(network, saved_cohort="valid", **fields), 400, "invalid_request"
        )
    check_problem(request_count(network, saved_cohort="valid@2"), 404, "not_found")
    with pytest.raises(InvalidRequest, match="is for dataset 'clinical'"):
        client.count("other", saved_cohort="valid", **EXACT)
    for column, code, message in (("sex", "I10", "not a column of codes"), ("drugs", "I10", "I10")):
        with pytest.raises(InvalidRequest, match=message):
            client.code_sets.save(
                "a", {"codes": [code]}, dataset="clinical", column=column, title="A"
            )
    with pytest.raises(ClientError, match="no saved cohort 'a'"):
        client.cohorts.get("a")


def test_confirmed_versions_survive_faults_and_a_state_transfer(network, client):
    # The versions exceed twice the retained log, so the wiped replica cannot replay them.
    padding = {"codes": ["M01AB05"] * (Settings().retained_log_bytes // 500)}
    cohort = {
        "code_sets": {"a": NSAIDS["code_set"], "b": padding},
        "define": {"cohort": "drugs[a]"},
    }

    def save_version(index):
        return client.cohorts.save("durable", cohort, dataset="clinical", title=f"Title {index}")

    def check_replicas(expected_versions):
        wait_until_ready(network, *network.urls)
        for node in network.urls:
            vocabularies = VocabularyDirectory(network.get_data_directory(node))
            wait_until(partial(vocabularies.is_verified, digest))
            items = network.call_api("GET", "/v1/cohorts/durable/versions", node=node).json()
            assert [
                (item["version"], item["title"]) for item in items["items"]
            ] == expected_versions
            count = read_count(request_count(network, saved_cohort="durable@1", node=node))
            assert count == count_new_users(network)

    digest = client.get_dataset("clinical").schema["vocabulary"]
    leader = network.get_leader("coordinator")
    with ThreadPoolExecutor(4) as executor:
        saves = [executor.submit(save_version, index) for index in range(60)]
        saves[10].result()
        network.wipe_node(leader)
    versions = sorted(
        ((item.result().version, item.result().title) for item in saves), reverse=True
    )
    assert [number for number, _ in versions] == list(range(60, 0, -1))
    network.start_node(leader)
    check_replicas(versions)
    network.kill_node(*network.urls)
    network.start_all()
    check_replicas(versions)


def test_backup_has_the_versions_that_precede_it(tmp_path):
    with start_clinical_network(tmp_path) as network:
        expected_version = save_cohort(network, "kept", NEW_USERS).json()
        with restore_coordinator_on_exit(network, tmp_path):
            save_cohort(network, "later")
        with network.create_client() as client:
            assert [item.digest for item in client.cohorts.search()] == [expected_version["digest"]]
            release = client.count("clinical", saved_cohort="kept", **EXACT)
        assert release.pooled.estimate == count_new_users(network, "prior_days >= 365")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no site records saved cohorts")
def test_version_number_has_one_meaning_across_a_restore(tmp_path):
    with start_clinical_network(tmp_path) as network:
        with restore_coordinator_on_exit(network, tmp_path):
            lost_version = save_cohort(network, "users").json()["version"]
        assert save_cohort(network, "users", NEW_USERS).json()["version"] != lost_version
