"""Runs the commands of `PAGES` against one cluster, each after the fault that it mends."""

import base64
import json
import re
import shutil
import stat
import tomllib

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.protocol.keys import decode_site_keys
from tests.recovery.test_disk_from_before_restore import (
    list_stopped_names,
    wait_for_trusted_replicas,
)
from tests.support import ages
from tests.support.guides import Guide
from tests.support.network import run_command, wait_until
from tests.support.recovery import run_load, save_group, start_ages_network, wait_until_stopped

PAGES = ("runbook.md", "recovery.md", "certificates.md")
PASSPHRASE = "correct horse battery staple"
# test_key_replacement.py runs these.
KEY_HEADINGS = {"Replace a site's keys", "Replace an authority", "Announce an authority"}


class Runbook:
    def __init__(self, network):
        self.network = network
        self.guide = Guide(*PAGES)
        self.outputs = []
        self.secrets = {PASSPHRASE}
        self.record_secrets()
        (network.directory / "passphrase.txt").write_text(PASSPHRASE + "\n")

    def run(self, heading, **options):
        directory = self.network.directory
        variables = {"DIRECTORY": directory, "SITE": "site-01", "COORDINATOR": "coordinator"}
        self.outputs.append(self.guide.run_section(heading, directory, **(variables | options)))
        self.network.nodes = {node.name: node for node in list_nodes(directory)}
        self.record_secrets()
        return self.outputs[-1]

    def create_backup(self, group, backup):
        directory = self.network.directory
        arguments = (directory / backup, "--passphrase-file", directory / "passphrase.txt")
        for command in (("create", directory / group), ("verify",)):
            result = run_command("backup", *command, *arguments)
            self.outputs += [result.stdout, result.stderr]

    def restore_backup(self, group, backup):
        names = self.network.get_names(group)
        self.network.kill_node(*names)
        for name in names:
            self.outputs += self.network.read_log(name)
            self.network.nodes[name].config.witness_path.unlink()
        shutil.rmtree(self.network.directory / group)
        return self.run("Restore a backup", BACKUP=backup, NEW_DIRECTORY=group)

    def record_secrets(self):
        directory = self.network.directory
        self.secrets.add(tomllib.loads((directory / "client.toml").read_text())["token"])
        for path in directory.rglob("*.key"):
            self.secrets.add(path.read_text().splitlines()[2])
        for path in directory.rglob("site.keys"):
            keys = decode_site_keys(path.read_bytes())
            for key in (keys.noise_key, keys.signing_key, keys.exchange_key):
                self.secrets |= {key.hex(), base64.b64encode(key).decode(), repr(key)}


def get_boot_ids(network):
    status = json.loads(run_command("cluster", "status", network.directory, "--json").stdout)
    return {node["details"]["boot_id"] for node in status["nodes"]}


def check_restarts_under_load(runbook, network):
    boot_ids = get_boot_ids(network)
    serials = run_command("certificates", "list", network.directory / "site-01").stdout
    with run_load(network) as releases:
        assert runbook.run("Restart").count(": restarted") == len(network.nodes)
        assert not boot_ids & get_boot_ids(network)
        renewal = runbook.run("Renew certificates")
        runbook.run("Revoke a certificate", HOLDER="site-01-r2")
        runbook.run("Reconcile the ledgers", block=0)
        runbook.create_backup("site-01", "site.backup")
        runbook.create_backup("coordinator", "coordinator.backup")
    assert len(releases) > len(network.nodes)
    old_serials = re.findall(r"\b[0-9a-f]{30,}\b", serials)
    assert len(old_serials) == 4 and not any(serial in renewal for serial in old_serials)


def check_replacement(runbook, network):
    network.wipe_node("site-02-r3")
    network.nodes["site-02-r3"].config.witness_path.unlink()
    address = f"127.0.0.2:{allocate_ports(1)[0]}"
    with run_load(network):
        runbook.run("Replace a replica", REPLICA="site-02-r3", NEW_ADDRESS=address)
    network.start_all()
    assert re.search(rf"site-02-r3 +(follower|leader) +{address}", runbook.run("Check health"))


def check_override(runbook, network):
    network.kill_node("site-02-r1")
    network.reboot_node("site-02-r2")
    network.start_node("site-02-r2")
    wait_until(lambda: "leader" not in network.get_states("site-02").values())
    release_id = network.request_release([ages.create_new_count()], wait_s=0).json()["id"]
    assert "override-quorum" in runbook.run("Check health", check=False)
    assert "LOST" in runbook.run("Override the quorum", REBOOTED_REPLICA="site-02-r2")
    assert ages.get_counts(network.get_release(release_id))["site-02"] == ("s1", 20)
    network.start_all()


def check_coordinator_backup(runbook, network):
    statistic = ages.create_new_count()
    document = network.request_release([statistic]).body
    budgets = ages.get_settled_budgets(network)
    disks = save_group(network, "coordinator")
    assert "every token is suspended" in runbook.restore_backup("coordinator", "coordinator.backup")
    wait_until(lambda: "only" not in runbook.run("Reconcile the ledgers", block=0, check=False))
    runbook.run("Reconcile the ledgers", block=1)
    assert ages.get_settled_budgets(network) == budgets
    assert "lacks charges" not in runbook.run("Check health")
    assert network.request_release([statistic]).body == document
    assert ages.get_settled_budgets(network) == budgets

    name = network.get_followers("coordinator")[0]
    network.restore_disk(name, disks[name])
    network.start_node(name)
    wait_until(lambda: list_stopped_names(network) == [name])
    output = runbook.run("Resolve two histories", REPLICA=name, input_text="y\n")
    assert "have different histories" in output
    wait_for_trusted_replicas(network)


def check_site_backup(runbook, network):
    budgets = ages.get_settled_budgets(network)
    runbook.restore_backup("site-01", "site.backup")
    wait_until_stopped(network, "site-01")
    health = runbook.run("Check health")
    assert "ledger was rolled back" in health
    assert re.search(r'stickystats_is_rolled_back\{group="site-01".*\} 1.0', health)
    wait_until(lambda: "was rolled back" in "".join(network.read_log("site-01-r1")))
    # The coordinator was restored after this backup, and its repair left nothing unrecorded.
    assert "site account" in runbook.run("Restore a site's ledger")
    options = ("--dataset", "people", "--spent", "epsilon=0")
    run_command("site", "account", network.directory / "site-01", *options)
    wait_until(lambda: "no intact store of people s1" in runbook.run("Check health"))
    ages.publish_rows(network, "site-01", "s1", 10)
    wait_until(lambda: "no intact store" not in runbook.run("Check health"))
    assert ages.get_settled_budgets(network) == budgets
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10), "site-02": ("s1", 20)}
    runbook.run("Reconcile the ledgers", block=0)


def check_token_reset(runbook, network):
    runbook.run("Replace a token")
    assert network.call_api("GET", "/v1/me").status == 401
    network.token = tomllib.loads(network.client_config_path.read_text())["token"]
    assert network.call_api("GET", "/v1/me").status == 200


def test_runbook_commands_work_and_disclose_no_secret(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path)
    runbook = Runbook(network)
    check_restarts_under_load(runbook, network)
    check_replacement(runbook, network)
    check_override(runbook, network)
    check_coordinator_backup(runbook, network)
    check_site_backup(runbook, network)
    check_token_reset(runbook, network)
    assert {heading for heading, _ in runbook.guide.get_unexecuted_blocks()} == KEY_HEADINGS

    log_lines = [line for name in network.nodes for line in network.read_log(name)]
    assert all({"time", "level", "node", "message"} <= json.loads(it).keys() for it in log_lines)
    backups = [path.read_text("latin-1") for path in network.directory.glob("*.backup")]
    text = "\n".join([*log_lines, *runbook.outputs, *backups])
    assert [secret for secret in runbook.secrets if secret in text] == []
    paths = [path for path in network.directory.rglob("*") if path.name != "passphrase.txt"]
    assert [path for path in paths if stat.S_IMODE(path.stat().st_mode) & 0o077] == []
