"""This version beside the previous release, on real processes."""

import shutil
from contextlib import closing, contextmanager
from unittest.mock import patch

import pytest

from stickystats.cluster import processes
from stickystats.steward.operations import publish_snapshot
from stickystats.store.options import LoadError
from tests.faults.released_upgrade import ReleasedUpgrade, run_released_upgrade
from tests.faults.rolling_upgrade import check_decoding
from tests.ingest.omop import test_missing_references as omop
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


@contextmanager
def start_old_omop_network(tmp_path, upgrade, replica_count, options):
    """Version 0.7.0 has published the export of `options`."""
    directory, schema_path = tmp_path / "cluster", tmp_path / "omop.toml"
    schema_path.write_text(upgrade.run_old_command("schema", "omop"))
    upgrade.run_old_command(
        *("cluster", "init", directory, "--sites", 1, "--replicas", replica_count),
        *("--coordinators", 1, "--schema", schema_path, "--budget", "rho=10000"),
    )
    with (
        patch.object(processes, "get_node_command", upgrade.get_node_command),
        closing(Network(directory, 1, "omop")) as network,
    ):
        network.start_all()
        upgrade.run_old_command(
            *("site", "publish", directory / SITE, "--dataset", "omop", "--snapshot", "s1"),
            *("--omop", options.omop_directory, "--yes"),
            *(f"--missing-table={name}" for name in options.missing_tables),
        )
        yield network


def upgrade_replicas(network, upgrade, names):
    for name in names:
        network.stop_node(name)
        upgrade.upgraded_names.add(name)
        network.start_all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.7.0 recorded no missing reference")
def test_old_snapshot_without_providers_refuses_a_specialty(tmp_path, old_interpreter):
    upgrade = ReleasedUpgrade(old_interpreter)
    options = omop.write_export(tmp_path / "export", omop.TEXTS)
    with start_old_omop_network(tmp_path, upgrade, 1, options) as network:
        upgrade_replicas(network, upgrade, network.get_states())
        where = "exists(procedure_occurrence p WHERE p.specialty IS NOT NULL)"
        assert (
            network.request_release([{"kind": "count", "where": where, "rho": "1"}]).status == 409
        )


@pytest.mark.xfail(strict=True, raises=LoadError, reason="this version refuses the copied table")
def test_export_of_an_old_snapshot_binds_its_id_again(tmp_path, old_interpreter):
    upgrade = ReleasedUpgrade(old_interpreter)
    options = omop.write_export(tmp_path / "export", omop.TEXTS)
    (copy_directory := options.omop_directory / "old").mkdir()
    shutil.copy(options.omop_directory / "procedure_occurrence.csv", copy_directory)
    with start_old_omop_network(tmp_path, upgrade, 1, options) as network:
        upgrade_replicas(network, upgrade, network.get_states())
        assert publish_snapshot(network.directory / SITE, "omop", "s1", [], options=options)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="0.7.0 reads no newer event store")
def test_last_old_replica_recovers_from_an_empty_disk(tmp_path, old_interpreter):
    upgrade = ReleasedUpgrade(old_interpreter)
    options = omop.write_export(tmp_path / "export", omop.TEXTS)
    with start_old_omop_network(tmp_path, upgrade, 3, options) as network:
        *names, old_name = network.get_names(SITE)
        upgrade_replicas(network, upgrade, names)
        network.wipe_node(old_name)
        network.start_node(old_name)
        wait_until(lambda: network.get_states(SITE)[old_name] == "follower", timeout_s=10)
