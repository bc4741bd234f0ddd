"""A backup at a random point of a network's life, random later changes, and the runbook's restore.

Set STICKYSTATS_RESTORE_SEEDS, such as "10 11 12", to run other seeds for every target.
"""

import json
import os
import shutil
from contextlib import closing
from decimal import Decimal
from random import Random

import pytest

from stickystats.cluster import processes
from stickystats.cluster.backup.archives import create_backup, restore_backup
from stickystats.cluster.certificates import site_keys
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.network import CLIENT_CONFIG_NAME, init_network
from stickystats.cluster.provisioning import joining
from stickystats.coordinator.state.commands import UpdateSite
from stickystats.query.schema.model import parse_schema
from tests.support import ages
from tests.support.network import Network, run_command, wait_until
from tests.support.organisations import approve_all, get_operator

DATASET = "people"
SITES = ("site-01", "site-02", "site-03")
RESTORED_SITE = SITES[0]
PASSPHRASE = "correct horse battery staple"
CHANGE_COUNT = 6
# Target, seed, and the number of steps before the backup, or `None` for a random one.
CASES = [("coordinator", 1, 0), ("coordinator", 2, None), ("site", 3, None), ("both", 4, None)]
if seeds := os.environ.get("STICKYSTATS_RESTORE_SEEDS"):
    targets = ("coordinator", "site", "both")
    CASES = [(target, int(seed), None) for target in targets for seed in seeds.split()]


def list_remaining_amounts(budgets):
    return [Decimal(budget["total"]) - Decimal(budget["charged"]) for budget in budgets.values()]


class Scenario:
    """Changes a network, and keeps what its users were told."""

    def __init__(self, network, seed):
        self.network, self.random, self.operator = network, Random(seed), get_operator(network)
        self.values = ["v0", "v1"]  # Of the category column, in the latest schema.
        self.members, self.roster_id = [], None
        self.snapshots = {site: {} for site in SITES}  # Source and true count, unless retired.
        self.releases = []  # Request and response.
        self.invitations = []
        self.tokens = {}  # Whether each is valid.
        self.limit_commands = []  # Those of the restored site's steward.
        self.revoked_directories = []  # Each has a revoked `admin` certificate of that site.
        self._name_count = 0

    def list_steps(self):
        changes = [self.rotate_snapshot, self.withdraw_consent, self.extend_schema]
        changes += [self.change_roster, self.replace_keys, self.change_max_colluding]
        changes += [self.replace_token, self.change_roster]
        setup = [self.join_sites, self.replace_token, self.create_dataset]
        return setup + self.random.sample(changes, CHANGE_COUNT)

    def join_sites(self):
        joined = [site.name for site in self.operator.get_overview().sites]
        for site in (site for site in SITES if site not in joined):
            path = self.network.directory.parent / self._create_name("invitation-")
            self.invitations.append(self.operator.invite_site(site, path))
            joining.init_site(self.network.directory / site, self.invitations[-1], 1)
        self._start_nodes()

    def create_dataset(self):
        self.operator.create_dataset(self._create_schema(), "rho")
        self._set_roster(SITES)

    def replace_token(self):
        with self.network.create_client() as client:
            token = (client.replace_token if self.tokens else client.create_analyst)("ada").token
        self.tokens = dict.fromkeys(self.tokens, False) | {token: True}

    def rotate_snapshot(self):
        self._publish_rows(self.random.choice(self.members))

    def withdraw_consent(self):
        self._publish_rows(self.random.choice(self.members), retire_previous=True)

    def extend_schema(self):
        for _ in range(self.random.randint(1, 2)):
            self.values.append(f"v{len(self.values)}")
            self.operator.extend_schema(self._create_schema())
        self._approve_offers()
        self.rotate_snapshot()

    def change_roster(self):
        self._set_roster(self.random.sample(SITES, self.random.randint(1, len(SITES))))

    def replace_keys(self):
        directory = self.network.directory / self.random.choice(self.members)
        site_keys.replace_site_keys(directory)
        processes.stop_cluster(directory)
        self._start_nodes()
        self._register_keys(directory)
        self._set_roster(self.members)

    def change_max_colluding(self):
        for site in self.members:
            # After a rollback, a site's newest roster need not be the active one.
            options = ("--dataset", DATASET, "--confirm-roster", self.roster_id)
            options += ("--pooled-max-colluding", str(self.random.randrange(len(self.members))))
            run_command("site", "policy", self.network.directory / site, *options)

    def tighten_limits(self):
        target = (self.network.directory / RESTORED_SITE, "--dataset", DATASET)
        self.limit_commands = [
            ("site", "policy", *target, "--block", "mallory"),
            ("site", "budget", *target, "--set", "rho=900000"),
        ]
        for command in self.limit_commands:
            run_command(*command)

    def revoke_certificate(self):
        directory, copy = self.network.directory / RESTORED_SITE, self._create_name("leaked-")
        ignore = shutil.ignore_patterns("*-r1")
        self.revoked_directories.append(
            shutil.copytree(directory, self.network.directory.parent / copy, ignore=ignore)
        )
        run_command("certificates", "revoke", directory, "admin")

    def request_releases(self):
        """Request a count whose noise is below one row, with each kind of output."""
        for output in ("sites", "pooled") if self.members else ():
            rho = str(1000 + len(self.releases))
            statistic = {"kind": "count", "where": "arm != 'v0'", "rho": rho}
            if output == "pooled":
                statistic["rho"] = f"0.00{rho}"
            body = {"dataset": DATASET, "statistics": [statistic], "output": output}
            response = self.network.call_api("POST", "/v1/releases?wait=60", body)
            if output == "pooled" and response.json().get("code") == "site_policy":
                continue
            assert response.status == 200, response.body
            self.releases.append((body, response))
            if output == "sites":
                latest = {site: list(self.snapshots[site].items())[-1] for site in self.members}
                expected = {site: (name, count) for site, (name, (_, count)) in latest.items()}
                assert ages.get_counts(response) == expected

    def create_backup(self, group):
        create_backup(self.network.directory / group, self._get_backup_path(group), PASSPHRASE)

    def restore_backup(self, group):
        directory, config_path = self.network.directory / group, self.network.client_config_path
        keys = {path: path.read_bytes() for path in directory.glob("site.keys")}
        processes.stop_cluster(directory)
        processes.remove_witnesses(directory)
        shutil.rmtree(directory)
        restore_backup(self._get_backup_path(group), directory, PASSPHRASE, print, config_path)
        for path, content in keys.items():
            path.write_bytes(content)

    def repair_coordinator(self, is_site_restored):
        processes.start_cluster(self.network.directory / "coordinator")
        with pytest.raises(joining.JoinError):
            directory = self.network.directory.parent / "other-site"
            joining.init_site(directory, self.invitations[0], 1, timeout_s=1)
        self.join_sites()
        directory = self.network.directory / "coordinator"
        run_command("network", "repair", directory, check=not is_site_restored)
        if not is_site_restored:
            for site in SITES:
                self._register_keys(self.network.directory / site)
            latest_members, self.members = self.members, list(SITES)
            self._set_roster(latest_members)
        assert all(self._call_with_token(token) == 401 for token in self.tokens)
        self.network.call_api("POST", "/v1/analysts/ada/token/confirm")
        self.tokens = {token: False for token, is_valid in self.tokens.items() if not is_valid}

    def repair_site(self):
        self._start_nodes()
        directory = self.network.directory / RESTORED_SITE
        run_command("site", "restore", directory, "--yes")
        for name, (source, _) in self.snapshots[RESTORED_SITE].items():
            self.network.publish(RESTORED_SITE, name, source)

    def account_for_lost_time(self, budgets, has_unrecoverable_releases):
        """Neither side has the site's latest entries, so its steward accounts for them."""
        directory = self.network.directory / RESTORED_SITE
        run_command("site", "restore", directory, "--yes")
        for site in SITES:
            self._register_keys(self.network.directory / site)
        self.members = list(SITES)
        self.operator.change_roster(DATASET, SITES)
        self._approve_offers()
        charged = Decimal(self.network.get_budget(RESTORED_SITE)["charged"])
        spent = Decimal(budgets[RESTORED_SITE]["charged"]) - charged
        run_command("site", "account", directory, "--dataset", DATASET, "--spent", f"rho={spent:f}")
        for command in self.limit_commands:
            run_command(*command)
        self._publish_rows(RESTORED_SITE, retire_previous=True)
        self._set_roster(SITES)
        arguments = ("cluster", "reconcile", self.network.directory)
        result = run_command(*arguments, "--repair", check=not has_unrecoverable_releases)
        assert result.returncode == ("releases are not recovered" in result.stdout)
        run_command(*arguments)

    def check_promises(self, budgets):
        for body, original in self.releases:
            assert self.network.get_release(original.json()["id"]).body == original.body
            pinned = body | {"snapshot": original.json()["snapshot"]}
            assert self.network.call_api("POST", "/v1/releases", pinned).body == original.body
        assert list_remaining_amounts(self.get_budgets()) == list_remaining_amounts(budgets)
        for token, is_valid in self.tokens.items():
            assert self._call_with_token(token) == (200 if is_valid else 401)
        options = ("--dataset", DATASET, "--json")
        policy = run_command("site", "policy", self.network.directory / RESTORED_SITE, *options)
        assert "mallory" in policy.stdout
        for directory in self.revoked_directories:
            result = run_command(
                "site", "policy", directory, *options, "--timeout", "2", check=False
            )
            assert result.returncode == 1
        self.request_releases()
        assert self.releases[-1][1].json()["roster"] == self.roster_id
        run_command("cluster", "reconcile", self.network.directory)
        assert not self.network.get_logged_exceptions()

    def get_budgets(self):
        return {site: self.network.get_budget(site) for site in SITES}

    def _call_with_token(self, token):
        return self.network.call_api("GET", "/v1/me", token=token).status

    def _get_backup_path(self, group):
        return self.network.directory.parent / f"{group}.backup"

    def _create_name(self, prefix):
        self._name_count += 1
        return f"{prefix}{self._name_count}"

    def _create_schema(self):
        column = f'columns.arm = {{ type = "category", values = {json.dumps(self.values)} }}'
        return parse_schema(f'dataset = "{DATASET}"\nkey = "id"\n{column}')

    def _start_nodes(self):
        self.network.nodes = {node.name: node for node in list_nodes(self.network.directory)}
        self.network.start_all()

    def _register_keys(self, directory):
        path = self.network.directory.parent / self._create_name("keys-")
        keys = site_keys.export_public_keys(directory, path)
        self.operator.submit_command(UpdateSite(keys.member, keys.authority.encode()))

    def _approve_offers(self):
        for site in self.members:
            approve_all(self.network.directory / site, "rho=1000000")

    def _set_roster(self, sites):
        dropped, self.members = sorted(set(self.members) - set(sites)), sorted(sites)
        self.operator.change_roster(DATASET, self.members, dropped)
        self._approve_offers()
        for site in (site for site in sites if not self.snapshots[site]):
            self._publish_rows(site)
        get_dataset = self.operator.get_dataset
        wait_until(lambda: self._approve_offers() or not get_dataset(DATASET).proposed_roster)
        self.roster_id = self.operator.get_dataset(DATASET).roster
        self.change_max_colluding()

    def _publish_rows(self, site, retire_previous=False):
        name, values = self._create_name("s"), self.random.choices(self.values, k=200)
        source = self.network.directory.parent / f"{name}.csv"
        source.write_text("id,arm\n" + "".join(f"{i},{value}\n" for i, value in enumerate(values)))
        self.network.publish(site, name, source, retire_previous=retire_previous)
        if retire_previous:
            self.snapshots[site].clear()
        self.snapshots[site][name] = (source, len(values) - values.count("v0"))


@pytest.mark.parametrize(("target", "seed", "backup_index"), CASES)
def test_restore_keeps_every_promise(tmp_path, target, seed, backup_index):
    directory = tmp_path / "cluster"
    init_network(directory / "coordinator", replica_count=1)
    shutil.copy(directory / "coordinator" / CLIENT_CONFIG_NAME, directory)
    with closing(Network(directory, len(SITES), DATASET)) as network:
        network.start_all()
        scenario = Scenario(network, seed)
        steps, backup_indexes = scenario.list_steps(), {}
        if target != "site":
            random_index = scenario.random.randrange(len(steps))
            backup_indexes["coordinator"] = random_index if backup_index is None else backup_index
        if target != "coordinator":
            backup_indexes[RESTORED_SITE] = scenario.random.randrange(1, len(steps))
        extra_steps = [scenario.tighten_limits, scenario.revoke_certificate]
        extra_indexes = Random(seed).sample(range(2, len(steps)), len(extra_steps))
        print("backups:", backup_indexes, "steps:", [step.__name__ for step in steps])
        for index, step in enumerate(steps):
            for group in (group for group in backup_indexes if backup_indexes[group] == index):
                scenario.create_backup(group)
                saved_count = len(scenario.releases)
            step()
            if index in extra_indexes:
                extra_steps[extra_indexes.index(index)]()
            scenario.request_releases()
        budgets = scenario.get_budgets()
        for group in backup_indexes:
            processes.stop_cluster(directory / group)
        for group in backup_indexes:
            scenario.restore_backup(group)
        if target == "site":
            scenario.repair_site()
        else:
            scenario.repair_coordinator(is_site_restored=target == "both")
        if target == "both":
            # The site's values in later releases exist nowhere.
            release_count = len(scenario.releases)
            scenario.releases[saved_count:] = [
                (body, response)
                for body, response in scenario.releases[saved_count:]
                if all(site["name"] != RESTORED_SITE for site in response.json()["sites"])
            ]
            scenario.account_for_lost_time(budgets, len(scenario.releases) < release_count)
        scenario.check_promises(budgets)
