"""Snapshots that version 0.7.0 published, on real processes."""

import shutil
from contextlib import closing, contextmanager
from functools import partial

import pytest

from stickystats.steward.operations import publish_snapshot
from stickystats.store.options import LoadError
from tests.ingest.omop import test_missing_references as omop
from tests.support.network import Network
from tests.support.released_build import (
    create_released_environment,
    has_released_commit,
    run_released_command,
)

pytestmark = pytest.mark.skipif(not has_released_commit(), reason="needs the git history")
SITE = "site-01"


@pytest.fixture(scope="module")
def old_interpreter(tmp_path_factory):
    return create_released_environment(tmp_path_factory.mktemp("released"), "0.7.0")


@contextmanager
def start_upgraded_network(tmp_path, old_interpreter, options):
    """Version 0.7.0 has published the export of `options`."""
    run_old_command = partial(run_released_command, old_interpreter)
    directory, schema_path = tmp_path / "cluster", tmp_path / "omop.toml"
    schema_path.write_text(run_old_command("schema", "omop"))
    run_old_command(
        *("cluster", "init", directory, "--sites", 1, "--replicas", 1),
        *("--coordinators", 1, "--schema", schema_path, "--budget", "rho=10000"),
    )
    with closing(Network(directory, 1, "omop")) as network:
        run_old_command("cluster", "up", directory)
        run_old_command(
            *("site", "publish", directory / SITE, "--dataset", "omop", "--snapshot", "s1"),
            *("--omop", options.omop_directory, "--yes"),
            *(f"--missing-table={name}" for name in options.missing_tables),
        )
        run_old_command("cluster", "down", directory)
        network.start_all()
        yield network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.7.0 recorded no missing reference")
def test_old_snapshot_without_providers_refuses_a_specialty(tmp_path, old_interpreter):
    options = omop.write_export(tmp_path / "export", omop.TEXTS)
    with start_upgraded_network(tmp_path, old_interpreter, options) as network:
        where = "exists(procedure_occurrence p WHERE p.specialty IS NOT NULL)"
        assert (
            network.request_release([{"kind": "count", "where": where, "rho": "1"}]).status == 409
        )


@pytest.mark.xfail(strict=True, raises=LoadError, reason="this version refuses the copied table")
def test_export_of_an_old_snapshot_binds_its_id_again(tmp_path, old_interpreter):
    options = omop.write_export(tmp_path / "export", omop.TEXTS)
    (copy_directory := options.omop_directory / "old").mkdir()
    shutil.copy(options.omop_directory / "procedure_occurrence.csv", copy_directory)
    with start_upgraded_network(tmp_path, old_interpreter, options) as network:
        assert publish_snapshot(network.directory / SITE, "omop", "s1", [], options=options)
