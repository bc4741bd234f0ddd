"""Runs docs/operator.md and docs/steward.md: an operator and two hospitals in separate directories.

They exchange only the invitation files and what the guides tell them to compare.
"""

import json
import re
import shutil

import pytest

from stickystats.client.client import Client
from stickystats.client.errors import Refused
from stickystats.cluster import processes
from tests.support.guides import Guide
from tests.support.network import run_command
from tests.support.organisations import start_proxy, stop_groups

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
FINGERPRINT_PATTERN = r"((?:[0-9a-f]{8}-){4}[0-9a-f]{8})"
SCHEMA_TEXT = """
dataset = "patients"
key = "id"
[columns.zip3]
type = "integer"
min = 0
max = 999
[columns.sex]
type = "category"
values = ["female", "male"]
"""
EXTENDED_SCHEMA_TEXT = (
    SCHEMA_TEXT.replace('"male"]', '"male", "other"]') + '[columns.smoker]\ntype = "boolean"\n'
)


def find_value(pattern, text):
    match = re.search(pattern, text)
    assert match, text
    return match[1]


def write_export(path, row_count):
    rows = (f"{index},{index % 1000},female,{index % 2}\n" for index in range(row_count))
    path.write_text("id,zip3,sex,smoker\n" + "".join(rows))


class Organisations:
    def __init__(self, base_directory):
        self.operator_guide, self.steward_guide = Guide("operator.md"), Guide("steward.md")
        self.operator, self.north, self.south = (
            base_directory / name for name in ("operator", "north", "south")
        )
        for directory in (self.operator, self.north, self.south):
            directory.mkdir()
        self.machines = [base_directory / f"south-machine-{index}" for index in range(3)]

    def run_operator_section(self, heading, block=None, **variables):
        return self.operator_guide.run_section(heading, self.operator, block, **variables)

    def invite_hospital(self, hospital):
        output = self.run_operator_section("Invite a site", 0, SITE=hospital.name)
        shutil.move(self.operator / f"{hospital.name}.json", hospital / "invitation.json")
        return output

    def approve_offer(self, hospital, is_new_dataset=False):
        """Return the offer as it was shown."""
        output = self.steward_guide.run_section("Approve", hospital, 0)
        digest = find_value(r"site approve site ([0-9a-f]{64})", output)
        self.steward_guide.run_section("Approve", hospital, 2 - is_new_dataset, DIGEST=digest)
        return output


@pytest.fixture
def organisations(tmp_path):
    yield Organisations(tmp_path)
    stop_groups(tmp_path)


def test_guides_from_scratch(organisations):
    operator, north, south = organisations.operator, organisations.north, organisations.south
    run_operator, run_steward = (
        organisations.run_operator_section,
        organisations.steward_guide.run_section,
    )
    (operator / "patients.toml").write_text(SCHEMA_TEXT)
    run_operator("Create a network", HOSTS=",".join(HOSTS))
    run_operator("Create a dataset")

    invitation_output = organisations.invite_hospital(north)
    join_outputs = {north: run_steward("Join", north)}
    pattern = f"Coordinator fingerprint: {FINGERPRINT_PATTERN}"
    assert find_value(pattern, invitation_output) == find_value(pattern, join_outputs[north])

    organisations.invite_hospital(south)
    addresses = json.loads((south / "invitation.json").read_text())["coordinators"].values()
    with (
        start_proxy(addresses) as proxy,
        Client.from_config(operator / "coordinator/client.toml", on_progress=None) as client,
    ):
        heading = "Several machines and proxies"
        join_outputs[south] = run_steward(heading, south, 0, HOSTS=",".join(HOSTS), PROXY=proxy.url)
        assert proxy.tunnel_targets
        proxy.tunnel_targets.clear()
        for machine, host in zip(organisations.machines, HOSTS, strict=True):
            shutil.copytree(south / "site", machine / "site")
            assert "started: 1" in run_steward(heading, machine, 1, HOST=host)

        fingerprints = [
            find_value(f"Key fingerprint: +{FINGERPRINT_PATTERN}", output)
            for output in join_outputs.values()
        ]
        status = run_operator("Invite a site", 1)
        assert all(fingerprint in status for fingerprint in fingerprints)
        for hospital in (north, south):
            roster = run_operator("Invite a site", 2, SITE=hospital.name)
        assert roster.count("approve dataset, publish") == 2
        for hospital in (north, south):
            offer = organisations.approve_offer(hospital, is_new_dataset=True)
            assert all(fingerprint in offer for fingerprint in fingerprints)
            write_export(hospital / "export.csv", 1000)
            run_steward("Load", hospital)
        assert set(proxy.tunnel_targets) == set(addresses)

        count = {"kind": "count", "rho": "0.01"}
        first_release = client.release("patients", [count], purpose="feasibility")
        assert list(json.loads(first_release.document)["statistics"][0]["sites"]) == [
            "north",
            "south",
        ]

        check_analyst(organisations, first_release.id)
        check_limits(organisations, client)
        check_schema_extension(organisations, client)
        check_backups_and_monitoring(organisations)

        audit = run_steward("Audit", north, 0)
        assert "The chain is intact on north-r1, north-r2, north-r3" in audit
        assert "feasibility" in audit and "feasibility" in (north / "releases.csv").read_text()
        run_steward("Audit", north, 1, HEAD=find_value(r"Head: (\S+)", audit))

        processes.stop_cluster(organisations.machines[0] / "site")
        client.release("patients", [{"kind": "count", "rho": "0.02"}])

        run_steward("Keep the source unchanged", south, HOST=HOSTS[0])
        write_export(south / "new-export.csv", 5)
        client.release("patients", [{"kind": "count", "rho": "0.04"}])

        run_operator("Handle an outage", SITE="south")
        assert re.search(r"south +\S+ +dropped", organisations.approve_offer(north))
        run_operator("Remove a site", SITE="south")
        document = json.loads(client.release("patients", [count]).document)
        assert [site["name"] for site in document["sites"]] == ["north"]

    assert "stopped: 3" in run_steward("Stop", north)
    assert organisations.operator_guide.get_unexecuted_blocks() == []
    assert organisations.steward_guide.get_unexecuted_blocks() == []
    secret = json.loads((north / "site/site.keys").read_text())["keys"]["noise_key"].encode()
    assert not any(secret in path.read_bytes() for path in operator.rglob("*") if path.is_file())


def check_analyst(organisations, release_id):
    """The analyst gets a token and the authority from the operator, and a roster id from a site."""
    output = organisations.run_operator_section("Add an analyst", ANALYST="ana")
    assert "no quota" not in output
    coordinator, directory = (organisations.operator / name for name in ("coordinator", "../ana"))
    directory.mkdir()
    shutil.copy(coordinator / "authority.pem", directory)
    config_path = directory / "client.toml"
    config_text = (coordinator / "client.toml").read_text()
    config_path.write_text(re.sub("token = .*", f'token = "{output.split()[-1]}"', config_text))
    roster = organisations.steward_guide.run_section("Confirm a roster", organisations.north)
    roster_id = find_value(r"id ([0-9a-f]{64})", roster)
    run_command("verify", release_id, "--roster-id", roster_id, "--config", config_path)
    result = run_command("analyst", "create", "bob", "--config", coordinator / "client.toml")
    assert "bob has the default quota of patients: 0.01" in result.stderr


def check_backups_and_monitoring(organisations):
    for directory in (organisations.operator, organisations.north):
        (directory / "passphrase.txt").write_text("correct horse battery staple\n")
    organisations.run_operator_section("Back up")
    organisations.steward_guide.run_section("Back up", organisations.north)
    assert "stickystats_site_state" in organisations.run_operator_section("Monitor")


def check_limits(organisations, client):
    run_steward, north = organisations.steward_guide.run_section, organisations.north
    run_steward("Set limits", north, 0)
    with pytest.raises(Refused, match="forbids column zip3"):
        client.count("patients", where="zip3 < 5", rho="0.01")
    run_steward("Set limits", north, 1)
    with pytest.raises(Refused, match="paused"):
        client.count("patients", rho="0.03")
    run_steward("Set limits", north, 2)
    output = run_steward("Allow pooled output", north)
    assert output.index("at most 1 sites of roster") < output.index("refused")
    client.count("patients", rho="0.03")


def check_schema_extension(organisations, client):
    (organisations.operator / "patients.toml").write_text(EXTENDED_SCHEMA_TEXT)
    assert organisations.run_operator_section("Extend a schema").count("approve schema") == 2
    for hospital in (organisations.north, organisations.south):
        offer = organisations.approve_offer(hospital)
        assert "column sex gains ['other']" in offer and "new column smoker" in offer
        write_export(hospital / "new-export.csv", 999)
        output = organisations.steward_guide.run_section("Withdraw a consent", hospital)
        assert output.count("erased") == 3
    client.count("patients", where="smoker AND sex <> 'other'", rho="0.01")
    site_directory = organisations.north / "site"
    budget = run_command("site", "budget", site_directory, "--dataset", "patients", "--json")
    assert json.loads(budget.stdout) == {
        "unit": "rho",
        "total": "2",
        "charged": "0.05",
        "reserved": "0",
    }
