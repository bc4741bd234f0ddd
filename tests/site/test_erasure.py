"""`site erasure` and the deletion of unbound stores, on real processes."""

import os
import secrets
import shutil
import socket
import time

import pytest

from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server import methods
from stickystats.steward import operations as steward
from stickystats.steward.builds import create_build_directory
from stickystats.steward.client import StewardClient
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.recovery import (
    roll_back_group,
    save_group,
    start_ages_network,
    wait_until_stopped,
)

SITE = "site-01"


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)


def run_erasure(network, *options):
    return run_command("site", "erasure", network.directory / SITE, *options, check=False)


def test_retirement_erases_a_partial_upload_and_an_unknown_store_is_named(network):
    chunk = methods.WriteChunk(secrets.token_bytes(16), "rows", 0, b"withdrawn rows")
    with StewardClient(network.directory / SITE) as client:
        name, key = client.replica_names[0], StoreKey("people", "s1", bytes(32))
        client.call_replica(name, methods.BeginUpload(chunk.upload_id, key, 0))
        client.call_replica(name, chunk)
    (store,) = ages.list_stores(network, name)
    unknown_store = shutil.copytree(store, store.with_name("unknown"))
    ages.publish_rows(network, SITE, "s2", 11)
    steward.retire_snapshot(network.directory / SITE, "people", "s1")
    assert not list((network.get_data_directory(name) / "uploads").iterdir())
    result = run_erasure(network)
    assert result.returncode == 1 and str(unknown_store) in result.stdout
    shutil.rmtree(unknown_store)
    assert run_erasure(network).returncode == 0


def test_erasure_names_a_retired_store_that_no_replica_uses(network, tmp_path):
    site_directory = network.directory / SITE
    with StewardClient(site_directory) as client:
        (store,) = ages.list_stores(network, client.replica_names[0])
    steward_directory = tmp_path / "steward"
    shutil.copytree(site_directory, steward_directory, ignore=shutil.ignore_patterns("data"))
    copies = [
        shutil.copytree(store, directory / "site-01-r4" / "data" / "stores" / store.name)
        for directory in (site_directory, steward_directory)
    ]
    ages.publish_rows(network, SITE, "s2", 11)
    steward.retire_snapshot(site_directory, "people", "s1")
    for copy in copies:
        result = run_command("site", "erasure", steward_directory, check=False)
        assert result.returncode == 1 and str(copy) in result.stdout
        shutil.rmtree(copy)
    run_command("site", "erasure", steward_directory)


def test_erasure_deletes_the_builds_of_this_machine_and_names_those_of_another(network, tmp_path):
    old_build, recorded_build = network.directory / SITE / ".publish-a", tmp_path / ".publish-b"
    for path in (old_build, recorded_build):
        path.mkdir()
        (path / "rows").write_text("withdrawn rows")
    with StewardClient(network.directory / SITE) as client:
        for build in [(socket.gethostname(), str(recorded_build)), ("laptop", "/site/.publish-c")]:
            client.call_leader(methods.RecordBuild(methods.Build(*build)))
    result = run_erasure(network)
    assert result.returncode == 1 and "laptop:/site/.publish-c" in result.stdout
    assert not old_build.exists() and not recorded_build.exists()
    assert run_erasure(network, "--erased-machine", "laptop").returncode == 0

    results = []

    def run_erasure_once(*_):
        if not results:
            results.append(run_erasure(network))

    ages.publish_rows(network, SITE, "s2", 11, on_load_progress=run_erasure_once)
    assert results[0].returncode == 1 and "still running" in results[0].stdout
    assert run_erasure(network).returncode == 0


def test_erasure_names_a_build_whose_site_directory_was_moved(network, tmp_path):
    (found_build := network.directory / SITE / ".publish-a").mkdir()
    with StewardClient(network.directory / SITE) as client:
        for name in (found_build.name, ".publish-b"):
            build = methods.Build(socket.gethostname(), str(tmp_path / "moved" / name))
            client.call_leader(methods.RecordBuild(build))
    for _ in range(2):
        result = run_erasure(network)
        assert result.returncode == 1 and "moved/.publish-b" in result.stdout
        assert found_build.name not in result.stdout and not found_build.exists()
    assert run_erasure(network, "--erased-machine", socket.gethostname()).returncode == 0


def test_record_of_a_build_outlasts_the_replacement_of_every_disk(network):
    with StewardClient(network.directory / SITE) as client:
        client.call_replicas(methods.RecordBuild(methods.Build("laptop", "/site/.publish-c")), 60)
    for name in network.get_names(SITE):
        network.kill_node(name)
        shutil.rmtree(directory := network.get_data_directory(name))
        directory.mkdir()
        network.start_all()
        wait_until(lambda directory=directory: list(directory.glob("build-records/*.v1")))
    assert "laptop:/site/.publish-c" in run_erasure(network).stdout


def test_rollback_that_loses_only_the_record_of_a_build_confirms_no_erasure(network, tmp_path):
    disks = save_group(network, SITE)
    (other_directory := tmp_path / "laptop").mkdir()
    with (
        StewardClient(network.directory / SITE) as client,
        create_build_directory(client, other_directory, "people") as build_directory,
    ):
        (build_directory / "rows").write_text("withdrawn rows")
        roll_back_group(network, disks)
        network.start_all()
        result = run_erasure(network)
        assert result.returncode == 1 and "site restore" in result.stdout
        run_command("site", "restore", network.directory / SITE, "--yes")
        assert "--erased-machine others" in run_erasure(network).stdout


def test_rolled_back_site_confirms_no_erasure_and_deletes_no_unbound_store(network):
    disks = save_group(network, SITE)
    ages.publish_rows(network, SITE, "s2", 11, retire_previous=True)
    network.kill_node(*network.get_names("coordinator"))
    roll_back_group(network, disks)
    (store,) = ages.list_stores(network, network.get_leader(SITE))
    lost_store = shutil.copytree(store, store.with_name("lost"))
    os.utime(lost_store, (time.time() - 86_400,) * 2)
    result = run_erasure(network)
    assert result.returncode == 1 and "coordinator has not confirmed" in result.stdout
    network.start_node(*network.get_names("coordinator"))
    wait_until_stopped(network, SITE)
    result = run_erasure(network)
    assert result.returncode == 1 and "site restore" in result.stdout
    assert lost_store.exists()

    shutil.rmtree(lost_store)
    run_command("site", "restore", network.directory / SITE, "--yes")
    assert "--erased-machine others" in run_erasure(network).stdout
    wait_until(lambda: run_erasure(network, "--erased-machine", "others").returncode == 0)
    assert run_erasure(network).returncode == 0
