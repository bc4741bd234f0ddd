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
from tests.faults.machines import relay_group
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


@pytest.mark.parametrize("holder_count", [1, 2, 3])
def test_no_release_is_served_while_the_source_is_changed(
    create_network, tmp_path, monkeypatch, holder_count
):
    (export_directory := tmp_path / "export").mkdir()
    probe = [*MOUNT_COMMAND, tmp_path, export_directory, "true"]
    if not shutil.which("unshare") or subprocess.run(probe).returncode:
        pytest.skip("needs a mount namespace")

    def get_node_command(config_path, *arguments, get_command=processes.get_node_command):
        (directory := tmp_path / config_path.parent.name).mkdir(exist_ok=True)
        return [*MOUNT_COMMAND, directory, export_directory, *get_command(config_path, *arguments)]

    monkeypatch.setattr(processes, "get_node_command", get_node_command)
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
