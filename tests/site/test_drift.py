"""P5 on real processes: changed sources refuse new releases, and saved ones still read back."""

import os
from pathlib import Path

import pytest

from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.runtime.net.rpc import RpcError
from stickystats.steward import operations as steward
from tests.support.ages import (
    BUDGET,
    assert_refused,
    create_new_count,
    get_counts,
    get_settled_budgets,
    publish_rows,
    request_new_counts,
    write_rows,
    write_schema,
)
from tests.support.network import run_command, wait_until

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def assert_drift_refusal(network, statistics=None):
    response = network.request_release(statistics or [create_new_count()])
    assert_refused(response, "data_drift", ["site-01"])


def get_drifted_hosts(network):
    return steward.get_dataset_status(network.directory / "site-01", "people").drifted_hosts


def test_drift_refuses_new_releases_until_the_source_is_restored(network):
    statistics = [create_new_count(), create_new_count()]
    saved = network.request_release(statistics)
    budgets = get_settled_budgets(network)
    source = network.sources["site-01"]
    original, status = source.read_bytes(), source.stat()

    source.write_bytes(original.replace(b"9,9", b"9,8"))
    os.utime(source, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert_drift_refusal(network)
    assert_drift_refusal(network, statistics[:1])  # A new release of an existing draw.
    assert network.request_release(statistics).body == saved.body
    assert get_settled_budgets(network) == budgets

    source.write_bytes(original)
    assert request_new_counts(network)["site-01"] == ("s1", 10)


def test_drift_survives_failover_restart_and_deletion_of_the_source(network):
    source = write_rows(network.sources["site-01"], 11)
    wait_until(lambda: get_drifted_hosts(network))  # No request: the background check finds it.
    source.unlink()
    network.kill_node(network.get_leader("site-01"))
    assert_drift_refusal(network)
    network.kill_node(*network.get_names("site-01"))
    network.start_all()
    assert_drift_refusal(network)

    publish_rows(network, "site-01", "s2", 11)
    assert request_new_counts(network)["site-01"] == ("s2", 11)


def test_change_while_the_site_is_down_is_drift(network):
    network.kill_node(*network.get_names("site-01"))
    write_rows(network.sources["site-01"], 11)
    network.start_all()
    assert_drift_refusal(network)


def test_change_during_the_upload_stops_the_publication(network, tmp_path):
    source = write_rows(tmp_path / "rows.csv", 11)
    with pytest.raises(RpcError, match="source files changed after the load"):
        network.publish(
            "site-01", "s2", source, on_upload_progress=lambda *_: write_rows(source, 12)
        )
    assert request_new_counts(network)["site-01"] == ("s1", 10)


def test_touched_or_deleted_source_is_not_drift(network):
    write_rows(network.sources["site-01"], 10)
    assert request_new_counts(network)["site-01"] == ("s1", 10)
    network.sources["site-01"].unlink()
    assert request_new_counts(network)["site-01"] == ("s1", 10)


def test_only_the_sources_of_the_current_snapshot_are_checked(network):
    pinned_snapshot = network.request_release([create_new_count()]).json()["snapshot"]
    source = write_rows(network.sources["site-01"], 11)
    network.publish("site-01", "s2", source)
    assert request_new_counts(network, snapshot=pinned_snapshot)["site-01"] == ("s1", 10)
    write_rows(source, 12)  # Drift refuses pinned requests too, so they need the same check.
    response = network.request_release([create_new_count()], snapshot=pinned_snapshot)
    assert_refused(response, "data_drift", ["site-01"])


def test_drift_on_several_hosts_ends_with_the_restore_even_if_one_is_down(create_network, tmp_path):
    network = create_network(
        site_count=1, schema_path=write_schema(tmp_path), budget=BUDGET, hosts=HOSTS
    )
    publish_rows(network, "site-01", "s1", 10)
    source = network.sources["site-01"]

    def change_source():
        write_rows(source, 11)
        wait_until(lambda: sorted(get_drifted_hosts(network)) == HOSTS)

    for _ in range(3):
        change_source()
        write_rows(source, 10)
        assert request_new_counts(network)["site-01"] == ("s1", 10)

    change_source()
    network.kill_node(network.get_leader("site-01"))
    write_rows(source, 10)
    assert request_new_counts(network)["site-01"] == ("s1", 10)


def test_source_that_only_a_follower_reads_refuses_the_next_release(
    create_network, tmp_path, monkeypatch
):
    network = create_network(
        site_count=1, schema_path=write_schema(tmp_path), budget=BUDGET, hosts=HOSTS
    )
    holder = network.get_followers("site-01")[0]
    network.stop_node(holder)
    monkeypatch.chdir(tmp_path)  # Only processes that start from now on resolve `source`.
    network.start_all()
    source = write_rows(Path("/proc/self/cwd/follower-only.csv"), 10)
    network.publish("site-01", "s1", source)
    for _ in range(5):
        assert request_new_counts(network)["site-01"] == ("s1", 10)
        write_rows(source, 11)
        assert_drift_refusal(network)
        assert get_drifted_hosts(network) == [network.nodes[holder].host]
        write_rows(source, 10)
    assert request_new_counts(network)["site-01"] == ("s1", 10)

    run_command(
        "site", "policy", network.directory / "site-01", "--dataset", "people", "--require-source"
    )
    for stop_node, start_node in (
        (network.pause_node, network.resume_node),
        (network.kill_node, network.start_node),
    ):
        stop_node(holder)
        source.write_bytes(source.read_bytes().replace(b"9,9", b"9,8"))
        statistics = assert_release_waits(network, network.nodes[holder].host)
        start_node(holder)
        assert_drift_refusal(network, statistics)
        write_rows(source, 10)
        assert request_new_counts(network)["site-01"] == ("s1", 10)

    network.kill_node(holder)
    statistics = assert_release_waits(network, host := network.nodes[holder].host)
    options = ("--dataset", "people", "--host", host, "--yes")
    run_command("site", "unwatch", network.directory / "site-01", *options)
    assert get_counts(network.request_release(statistics))["site-01"] == ("s1", 10)
    wait_for_problem(network, "no replica can read the source files of people")


def wait_for_problem(network, text):
    def list_problems():
        statuses = get_cluster_status(network.directory / "site-01")
        return [item for status in statuses for item in status.details.get("problems", ())]

    wait_until(lambda: any(text in problem for problem in list_problems()))


def assert_release_waits(network, host):
    statistics = [create_new_count()]
    network.request_release(statistics, wait_s=0)
    wait_for_problem(network, f"releases wait until host {host} has checked")

    def is_waiting_for_the_site():
        response = network.request_release(statistics, wait_s=1)
        assert response.status == 202
        return response.json()["waiting_for"] == ["site-01"]

    wait_until(is_waiting_for_the_site)
    return statistics


def test_source_that_no_replica_can_read_needs_the_unwatched_option(network, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    source = write_rows(Path("/proc/self/cwd/steward-only.csv"), 11)
    directory, options = network.directory / "site-01", ("--dataset", "people")
    arguments = ("site", "publish", directory, *options, "--snapshot", "s2", source)
    result = run_command(*arguments, check=False)
    assert result.returncode == 1 and "no replica can read the source files" in result.stderr
    assert request_new_counts(network)["site-01"] == ("s1", 10)
    run_command(*arguments, "--unwatched")
    assert request_new_counts(network)["site-01"] == ("s2", 11)
    assert "not watched" in run_command("site", "snapshots", directory, *options).stderr


def test_added_file_is_drift_only_until_it_is_removed_even_after_the_export_was_deleted(
    network, tmp_path
):
    directory = tmp_path / "export"
    directory.mkdir()
    export = write_rows(directory / "rows.csv", 10)
    network.publish("site-01", "s2", directory)
    export.unlink()
    other = write_rows(directory / "other.csv", 3)
    assert_drift_refusal(network)
    network.kill_node(*network.get_names("site-01"))
    other.unlink()
    network.start_all()
    assert request_new_counts(network)["site-01"] == ("s2", 10)
