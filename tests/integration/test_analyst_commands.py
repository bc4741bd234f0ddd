"""The analyst's and the administrator's commands, against a cluster of real processes."""

import csv
import json
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest

from stickystats.client.errors import InvalidRequest, Unavailable
from tests.support.api import build_count, check_problem
from tests.support.network import run_command, start_network, wait_until


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("commands")
    with start_network(directory, replica_count=1, coordinator_count=1) as network:
        network.publish_all()
        yield network


@pytest.fixture(autouse=True)
def set_config_variable(network, monkeypatch):
    monkeypatch.setenv("STICKYSTATS_CONFIG", str(network.client_config_path))


def test_json_output_is_the_exact_document(network, tmp_path):
    statistic = {"kind": "count", "where": "age >= 65", "rho": 0.01}
    expected = network.request_release([statistic])
    path = tmp_path / "request.json"
    path.write_text(json.dumps({"dataset": "patients", "statistics": [statistic]}))
    path_with_bom = tmp_path / "bom.json"
    path_with_bom.write_text(path.read_text(), "utf-8-sig")
    for arguments in (
        ["count", "patients", "--where", "age > 64", "--rho", "0.01"],
        ["release", path],
        ["release", path_with_bom],
        ["show", expected.json()["id"]],
    ):
        assert run_command(*arguments, "--json").stdout.encode() == expected.body


def test_histogram_table_and_csv(network):
    arguments = ["histogram", "patients", "--by", "sex", "--by", "age=0,65,121", "--rho", "0.01"]
    result = json.loads(run_command(*arguments, "--json").stdout)["statistics"][0]
    rows = list(csv.DictReader(run_command(*arguments, "--csv").stdout.splitlines()))
    assert list(rows[1].items())[2:4] == [("sex", "female"), ("age", "[65, 121)")]
    rows.sort(key=lambda row: row["age"])  # The document has `age` first.
    assert [int(row["site-02"]) for row in rows] == result["sites"]["site-02"]["values"]
    line = run_command(*arguments).stdout.splitlines()[5]
    assert line.split()[:4] == ["male", "[0,", "65)", f"{result['pooled'][1]['estimate']:,}"]


@pytest.mark.parametrize("kind", ["mean", "variance"])
def test_moments(kind):
    arguments = [kind, "patients", "bmi", "--lower", "15", "--upper", "45.5", "--rho", "0.01"]
    lines = run_command(*arguments, "--case", "age < 18", "--sites").stdout.splitlines()
    assert lines[0] == f"{kind} of bmi, rho 0.01"
    assert lines[1].split() == ["case", "estimate", "low", "high", "site-01", "site-02"]


@pytest.mark.parametrize(
    ("options", "expected_status", "expected_text"),
    [
        (["--rho", "5"], 3, "budget_exceeded: needs rho 5"),
        (["--rho", "0.1", "--where", "agee > 1"], 1, "did you mean 'age'"),
        (["--rho", "0.1", "--config", "absent.toml"], 1, "absent.toml"),
        (["--rho", "0.1", "--json", "--csv"], 2, "exclude each other"),
    ],
)
def test_errors_have_an_exit_status_and_a_message(options, expected_status, expected_text):
    result = run_command("count", "patients", *options, check=False)
    assert (result.returncode, result.stdout) == (expected_status, "")
    assert expected_text in result.stderr and "Traceback" not in result.stderr


def test_administration(network):
    def run_json(*arguments):
        return json.loads(run_command("analyst", *arguments, "--json").stdout)

    token = run_json("create", "ada", "--quota", "patients=0.5")["token"]
    assert network.create_client(token=token).get_analyst().name == "ada"
    assert "0.5" in run_command("analyst", "list").stdout
    assert run_json("quota", "ada", "patients=none")["quota"]["patients"]["total"] is None
    assert run_json("token", "ada")["token"] != token
    assert run_json("revoke", "ada")["is_revoked"]
    assert "site-02" in run_command("datasets").stdout


def test_new_analyst_has_the_default_quota(network):
    result = run_command("analyst", "create", "grace", "--json")
    assert "grace has the default quota of patients: 0.01" in result.stderr
    token, statistics = json.loads(result.stdout)["token"], [build_count(7, rho="0.02")]
    check_problem(network.request_release(statistics, token=token), 409, "quota_exceeded")

    assert run_command("analyst", "default-quota", "patients", "0.02").stdout.endswith(": 0.02\n")
    assert network.request_release(statistics, token=token).status == 200
    assert "0.02 (default)" in run_command("analyst", "show", "grace").stdout
    run_command("analyst", "default-quota", "patients", "default")
    assert ": 0.01 (1% of" in run_command("analyst", "default-quota", "patients").stdout


def test_token_expires(network):
    result = run_command("analyst", "create", "alan", "--expires", "2001-01-01", check=False)
    assert "`expires_at` must be in the future" in result.stderr
    run_command("analyst", "create", "alan", "--expires", "2999-01-01")
    assert "active until 2999-01-01 00:00 UTC" in run_command("analyst", "show", "alan").stdout

    client = network.create_client()
    token = client.replace_token("alan", expires_at=datetime.now(UTC) + timedelta(days=1)).token
    assert network.call_api("GET", "/v1/me", token=token).status == 200

    def issue_expiring_token():
        with suppress(InvalidRequest):  # The time has passed before the call arrived.
            expires_at = datetime.now(UTC) + timedelta(seconds=2)
            return client.replace_token("alan", expires_at=expires_at).token

    token = wait_until(issue_expiring_token)
    wait_until(lambda: client.get_analyst("alan").token_state == "expired")
    response = network.request_release([build_count(8)], token=token)
    assert "expired at" in check_problem(response, 401, "unauthenticated")["detail"]


def test_error_names_the_sites_that_have_not_published(create_network):
    network = create_network(replica_count=1, coordinator_count=1)
    network.publish("site-01")
    with pytest.raises(Unavailable, match=r"^no snapshot of 'patients' .* by site-02$") as error:
        network.create_client(retry_timeout_s=0).count("patients", rho=0.01)
    assert error.value.sites == ("site-02",)
