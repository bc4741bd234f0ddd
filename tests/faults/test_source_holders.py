"""P5 under load and faults, with the source on one, two or three of a site's machines.

Each replica has a mount namespace, in which the export directory is that machine's own.
"""

import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from stickystats.cluster import processes
from stickystats.steward.operations import publish_snapshot
from stickystats.steward.source_checks import UnreadableSources
from tests.faults.machines import create_private_directory, relay_group
from tests.support import ages
from tests.support.network import wait_until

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
