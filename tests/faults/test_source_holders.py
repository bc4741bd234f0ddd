"""P5 under load and faults, with the source on one, two or three of a site's machines.

Each replica has a mount namespace, in which the export directory is that machine's own.
"""

import json
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from stickystats.cluster import processes
from stickystats.cluster.monitoring.metrics import format_metrics
from stickystats.steward.operations import publish_snapshot
from stickystats.steward.source_checks import UnreadableSources
from tests.faults.machines import create_private_directory, relay_group
from tests.support import ages
from tests.support.network import run_command, wait_until

SITE = "site-01"
HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
THREAD_COUNT = 3
MOUNT_COMMAND = ["unshare", "-rm", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"']


@contextmanager
def record_load(network):
    """Yield the start, end and status of each finished request."""
    calls, is_finished = [], threading.Event()

    def request_counts():
        while not is_finished.wait(0.05):
            start_s = time.monotonic()
            status = network.request_release([ages.create_new_count()], wait_s=3).status
            calls.append((start_s, time.monotonic(), status))

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(request_counts) for _ in range(THREAD_COUNT)]
        try:
            yield calls
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def wait_for_new_call(calls, *statuses):
    now_s = time.monotonic()
    wait_until(lambda: any(call[0] > now_s and call[2] in statuses for call in calls))


def run_site_command(network, verb, *arguments):
    return run_command("site", verb, network.directory / SITE, "--dataset", "people", *arguments)


def list_statuses_since(calls, start_s):
    """Wait for a few requests that start after `start_s`."""
    wait_until(lambda: sum(call[0] > start_s for call in calls) > THREAD_COUNT)
    return {call[2] for call in calls if call[0] > start_s}


def get_skipped_host_count(network):
    pattern = r"^stickystats_skipped_source_hosts\{.* (\d+)\.0$"
    return max(map(int, re.findall(pattern, format_metrics(network.directory / SITE), re.M)))


@pytest.fixture
def export_directory(tmp_path, monkeypatch):
    """Each replica sees `tmp_path / its name` there."""
    (export_directory := tmp_path / "export").mkdir()
    probe = [*MOUNT_COMMAND, tmp_path, export_directory, "true"]
    if not shutil.which("unshare") or subprocess.run(probe).returncode:
        pytest.skip("needs a mount namespace")

    def get_node_command(config_path, *arguments, get_command=processes.get_node_command):
        (directory := tmp_path / config_path.parent.name).mkdir(exist_ok=True)
        return [*MOUNT_COMMAND, directory, export_directory, *get_command(config_path, *arguments)]

    monkeypatch.setattr(processes, "get_node_command", get_node_command)
    return export_directory


def test_replicas_of_one_host_must_see_the_same_source(create_network, tmp_path, export_directory):
    options = {"schema_path": ages.write_schema(tmp_path), "budget": ages.BUDGET}
    network = create_network(site_count=1, coordinator_count=1, **options)
    source = ages.write_rows(export_directory / "rows.csv", 10)
    for name in network.get_names(SITE):
        with pytest.raises(UnreadableSources, match=r"share the host|no replica can read"):
            publish_snapshot(network.directory / SITE, "people", "s1", [source])
        ages.write_rows(tmp_path / name / "rows.csv", 10)
    assert publish_snapshot(network.directory / SITE, "people", "s1", [source]).source_hosts


# Not strict, since another leader would see the change.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="source reports are by host")
def test_change_is_refused_if_a_replica_of_the_host_has_lost_its_mount(
    create_network, tmp_path, export_directory
):
    options = {"schema_path": ages.write_schema(tmp_path), "budget": ages.BUDGET}
    network = create_network(site_count=1, coordinator_count=1, **options)
    paths = {name: tmp_path / name / "rows.csv" for name in network.get_names(SITE)}
    for path in [*paths.values(), source := export_directory / "rows.csv"]:
        ages.write_rows(path, 10)
    publish_snapshot(network.directory / SITE, "people", "s1", [source])
    paths.pop(network.get_leader(SITE)).unlink()
    for path in paths.values():
        ages.write_rows(path, 11)
    assert network.request_release([ages.create_new_count()]).status == 409


@pytest.mark.parametrize("holder_count", [1, 2, 3])
def test_no_release_is_served_while_the_source_is_changed(
    create_network, tmp_path, export_directory, holder_count
):
    """The policy requires the check of an only holder. Others have the default policy."""
    options = {"schema_path": ages.write_schema(tmp_path), "budget": ages.BUDGET, "hosts": HOSTS}
    network = create_network(site_count=1, coordinator_count=1, **options)
    holders = [network.get_leader(SITE), *network.get_followers(SITE)][:holder_count]

    def write_copies(row_count):
        for name in holders:
            ages.write_rows(tmp_path / name / "rows.csv", row_count)

    write_copies(10)
    source = ages.write_rows(export_directory / "rows.csv", 10)
    publication = publish_snapshot(network.directory / SITE, "people", "s1", [source])
    assert len(publication.source_hosts) == holder_count
    if holder_count == 1:
        run_site_command(network, "policy", "--require-source")
    with relay_group(network, SITE) as isolate_node:
        network.start_all()
        with record_load(network) as calls:
            for start_fault, end_fault in (
                (network.pause_node, network.resume_node),
                (isolate_node, lambda _: isolate_node(None)),
                (network.kill_node, network.start_node),
            ):
                wait_for_new_call(calls, 200)
                start_fault(holders[0])
                if holder_count > 1:
                    wait_for_new_call(calls, 200)
                write_copies(11)
                changed_s = time.monotonic()
                wait_for_new_call(calls, 200, 409 if holder_count > 1 else 202)
                end_fault(holders[0])
                wait_for_new_call(calls, 409)
                assert {call[2] for call in calls if call[0] > changed_s} <= {202, 409}
                write_copies(10)
                network.start_all()
            wait_for_new_call(calls, 200)

            # Every copy is deleted, and other rows appear while one holder's replica is down.
            for name in holders:
                (tmp_path / name / "rows.csv").unlink()
            wait_for_new_call(calls, 200)
            network.kill_node(holders[0])
            if holder_count > 1:
                wait_for_new_call(calls, 200)
            write_copies(11)
            changed_s = time.monotonic()
            wait_until(lambda: sum(call[0] > changed_s for call in calls) > THREAD_COUNT)
            network.start_node(holders[0])
            wait_for_new_call(calls, 409)
            assert {call[2] for call in calls if call[0] > changed_s} <= {202, 409}


@pytest.mark.parametrize("is_leader", [True, False], ids=["leader", "follower"])
@pytest.mark.parametrize("fault", ["pause", "isolate", "kill"])
def test_only_holder_is_skipped_while_it_is_down(
    create_network, tmp_path, export_directory, fault, is_leader
):
    options = {"schema_path": ages.write_schema(tmp_path), "budget": ages.BUDGET, "hosts": HOSTS}
    network = create_network(site_count=1, coordinator_count=1, **options)
    with relay_group(network, SITE) as isolate_node:
        network.start_all()
        holder = network.get_leader(SITE) if is_leader else network.get_followers(SITE)[0]
        path = ages.write_rows(tmp_path / holder / "rows.csv", 10)
        source = ages.write_rows(export_directory / "rows.csv", 10)
        publish_snapshot(network.directory / SITE, "people", "s1", [source])
        start_fault, end_fault = {
            "pause": (network.pause_node, network.resume_node),
            "isolate": (isolate_node, lambda _: isolate_node(None)),
            "kill": (network.kill_node, network.start_node),
        }[fault]
        with record_load(network) as calls:
            wait_for_new_call(calls, 200)
            start_fault(holder)
            ages.write_rows(path, 11)
            wait_for_new_call(calls, 200)
            assert ages.request_new_counts(network)[SITE] == ("s1", 10)
            assert get_skipped_host_count(network) == 1
            status = run_command("cluster", "status", network.directory / SITE, check=False)
            assert f"do not wait for host {network.nodes[holder].host}" in status.stdout

            end_fault(holder)
            network.start_all()
            assert list_statuses_since(calls, returned_s := time.monotonic()) <= {202, 409}
            wait_until(lambda: get_skipped_host_count(network) == 0)

            # The drift is now observed, so another outage of the holder does not end the refusals.
            wait_for_new_call(calls, 409)
            start_fault(holder)
            wait_for_new_call(calls, 409)
            assert list_statuses_since(calls, returned_s) <= {202, 409}
            ages.write_rows(path, 10)
            end_fault(holder)
            wait_for_new_call(calls, 200)
        audit = run_site_command(network, "audit", "--kind", "steward", "--json").stdout
    kinds = [json.loads(line)["kind"] for line in audit.splitlines()]
    kinds = [kind for kind in kinds if kind.startswith(("source_", "drift_"))]
    assert kinds[0] == "source_skip_started" and {"source_skip_ended", "drift_detected"} < {*kinds}


def test_releases_wait_for_a_holder_that_answers_but_cannot_read(
    create_network, tmp_path, export_directory
):
    options = {"schema_path": ages.write_schema(tmp_path), "budget": ages.BUDGET, "hosts": HOSTS}
    network = create_network(site_count=1, coordinator_count=1, **options)
    holder = network.get_followers(SITE)[0]
    path = ages.write_rows(tmp_path / holder / "rows.csv", 10)
    source = ages.write_rows(export_directory / "rows.csv", 10)
    publish_snapshot(network.directory / SITE, "people", "s1", [source])
    (link := tmp_path / holder / "link").symlink_to(path.name)
    link.replace(path)  # A link to itself, which even root cannot read.
    statistics = [ages.create_new_count()]
    assert network.request_release(statistics, wait_s=3).status == 202
    network.stop_node(holder)
    assert ages.get_counts(network.request_release(statistics))[SITE] == ("s1", 10)


def test_releases_continue_while_only_the_link_from_leader_to_holder_is_cut(
    create_network, tmp_path
):
    holder = f"{SITE}-r3"
    options = {"schema_path": ages.write_schema(tmp_path), "budget": ages.BUDGET, "hosts": HOSTS}
    with create_private_directory(tmp_path / "private", holder) as directory:
        network = create_network(site_count=1, coordinator_count=1, **options)
        source = ages.write_rows(directory / "rows.csv", 10)
        publication = publish_snapshot(network.directory / SITE, "people", "s1", [source])
        assert len(publication.source_hosts) == 1
        with relay_group(network, SITE) as isolate_node:
            network.start_all()
            isolate_node(holder)
            wait_until(lambda: network.get_leader(SITE) != holder)
            isolate_node(network.get_leader(SITE), holder)
            with record_load(network) as calls:
                wait_for_new_call(calls, 200)
                ages.write_rows(source, 11)
                changed_s = time.monotonic()
                wait_for_new_call(calls, 409)
                assert {call[2] for call in calls if call[0] > changed_s} <= {202, 409}
                ages.write_rows(source, 10)
                wait_for_new_call(calls, 200)
