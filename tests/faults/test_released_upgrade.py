"""This version beside the previous release, on real processes."""

import shutil
from contextlib import closing
from unittest.mock import patch

import pytest

from stickystats.cluster import processes
from tests.faults.released_upgrade import ReleasedUpgrade, run_released_upgrade
from tests.faults.rolling_upgrade import check_decoding
from tests.support import ages
from tests.support.network import Network, run_command, wait_until
from tests.support.released_build import create_released_environment, has_released_commit

pytestmark = pytest.mark.skipif(not has_released_commit(), reason="needs the git history")
SITE, DATASET = "site-01", "people"


@pytest.fixture(scope="module")
def old_interpreter(tmp_path_factory):
    return create_released_environment(tmp_path_factory.mktemp("released"))


@pytest.mark.parametrize("order", ["coordinator_first", "sites_first"])
def test_upgrade_under_load_and_faults_fails_no_request(tmp_path, old_interpreter, order):
    assert run_released_upgrade(tmp_path, old_interpreter, order)


@pytest.mark.parametrize("upgraded_group", [SITE, "coordinator"])
def test_both_sides_are_restored_while_only_one_has_upgraded(
    tmp_path, old_interpreter, upgraded_group
):
    upgrade, directory = ReleasedUpgrade(old_interpreter), tmp_path / "cluster"
    (passphrase_path := tmp_path / "passphrase").write_text("correct horse battery staple")
    passphrase_option = ("--passphrase-file", passphrase_path)
    source = ages.write_rows(tmp_path / "rows.csv", 500)

    def run_on_group(group, *arguments):
        (run_command if group == upgraded_group else upgrade.run_old_command)(*arguments)

    def publish_rows():
        options = ("--dataset", DATASET, "--snapshot", "s1", source)
        run_on_group(SITE, "site", "publish", directory / SITE, *options)

    def request_document(age):
        statistics = [{"kind": "count", "where": f"age > {age}", "rho": "0.01"}]
        responses = iter(lambda: network.request_release(statistics), None)
        response = wait_until(lambda: (item := next(responses)).status != 503 and item)
        assert response.status == 200, response.body
        return response.body

    def restore_backup(group):
        network.kill_node(*network.get_names(group))
        shutil.rmtree(directory / group)
        arguments = (tmp_path / f"{group}.backup", directory / group, *passphrase_option, "--yes")
        run_on_group(group, "backup", "restore", *arguments)
        network.start_node(*network.get_names(group))

    upgrade.run_old_command(
        *("cluster", "init", directory, "--sites", 1, "--replicas", 1, "--coordinators", 1),
        *("--schema", ages.write_schema(tmp_path), "--budget", "rho=1"),
    )
    with (
        patch.object(processes, "get_node_command", upgrade.get_node_command),
        closing(Network(directory, 1, DATASET)) as network,
    ):
        upgrade.upgraded_names.update(network.get_names(upgraded_group))
        network.start_all()
        publish_rows()
        documents = [request_document(0)]
        for group in (SITE, "coordinator"):
            backup_path = tmp_path / f"{group}.backup"
            run_on_group(
                group, "backup", "create", directory / group, backup_path, *passphrase_option
            )
            documents.append(request_document(len(documents)))
            restore_backup(group)
            if group == SITE:
                run_on_group(SITE, "site", "restore", directory / SITE, "--yes")
                publish_rows()
            else:
                run_on_group(group, "network", "repair", directory / group)
            assert list(map(request_document, range(len(documents)))) == documents
        assert network.get_budget(SITE)["charged"] == "0.03"
        assert network.get_coordinator_budgets()[SITE]["charged"] == "0.03"
        check_decoding(network)
        assert not network.get_logged_exceptions()
